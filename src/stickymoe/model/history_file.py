"""The JSON Lines format of `stickymoe reference`: one `{"turns": [...]}` per line."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import msgspec

from stickymoe.documents import parse_json_lines
from stickymoe.model.reference import OPTIONAL_OUTPUT_FIELDS, OUTPUT_FIELDS
from stickymoe.schema import Turn


class _FileTurn(Turn, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Adds the fields of a request and of a `complete` event that never affect a reply."""

    stream: object = None
    resumable: object = None
    background: object = None
    user: object = None
    home: object = None
    saved_on: object = None
    usage: object = None
    expert_sites: object = None
    created_at: object = None
    completed_at: object = None
    remaining_tokens: object = None
    replayed: object = None
    trace: object = None


class _History(msgspec.Struct, forbid_unknown_fields=True):
    turns: list[_FileTurn]
    model: str | None = None
    id: object = None
    user: object = None

    def __post_init__(self) -> None:
        for index, turn in enumerate(self.turns):
            if turn.index not in (None, index):
                raise ValueError(
                    f"turns[{index}] has index={turn.index}; expected every turn from 0, in order"
                )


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
            for field in OPTIONAL_OUTPUT_FIELDS:
                if (value := getattr(turn, field)) is not msgspec.UNSET:
                    merged[field] = value
                elif fields.get("reply") is None:
                    merged.pop(field, None)  # It belongs to a reply that was removed.
            turns.append(merged)
        return msgspec.json.encode(self.fields | {"turns": turns})


def parse_history_lines(lines: Iterable[bytes]) -> list[HistoryLine]:
    """Parse and validate every line before any is run."""
    return [
        HistoryLine(line_number, history.model, list(history.turns), fields)
        for line_number, fields, history in parse_json_lines(lines, _History)
    ]
