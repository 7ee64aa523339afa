"""The JSON Lines format of `stickymoe reference`: one `{"turns": [...]}` per line."""

import codecs
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import msgspec

from stickymoe.errors import UsageError
from stickymoe.model.reference import OUTPUT_FIELDS
from stickymoe.schema import Turn


class _History(msgspec.Struct):
    turns: list[Turn]
    model: str | None = None


@dataclass(frozen=True)
class HistoryLine:
    """`fields` is the line as written, so that the output keeps keys that `Turn` does not have."""

    line_number: int
    model: str | None
    turns: list[Turn]
    fields: dict[str, Any]

    def encode_with_outputs(self, completed_turns: list[Turn]) -> bytes:
        turns = []
        for fields, turn in zip(self.fields["turns"], completed_turns, strict=True):
            merged = fields | {field: getattr(turn, field) for field in OUTPUT_FIELDS}
            if turn.reply_token_ids is not msgspec.UNSET:
                merged["reply_token_ids"] = turn.reply_token_ids
            elif fields.get("reply") is None:
                merged.pop("reply_token_ids", None)  # They belong to a reply that was removed.
            turns.append(merged)
        return msgspec.json.encode(self.fields | {"turns": turns})


def parse_history_lines(lines: Iterable[bytes]) -> list[HistoryLine]:
    """Parse and validate every line before any is run. Blank lines and a BOM are ignored."""
    histories = []
    for line_number, line in enumerate(lines, 1):
        if not (content := line.removeprefix(codecs.BOM_UTF8).strip()):
            continue
        try:
            fields = msgspec.json.decode(content)
            history = msgspec.convert(fields, _History)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise UsageError(f"line {line_number}: {error}") from error
        histories.append(HistoryLine(line_number, history.model, history.turns, fields))
    return histories
