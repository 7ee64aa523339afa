"""Orders an end user's dialogues by their last turn. Each page reads all of them."""

import re
import reprlib
from collections.abc import AsyncIterable, Sequence

from stickymoe.dialogues.storage.records import decode_record
from stickymoe.errors import InvalidRequestError
from stickymoe.schema import DialoguePage, DialogueSummary, PageQuery

MAX_TITLE_CHARACTERS = 80
_CURSOR_PATTERN = re.compile(r"r([0-9]{1,16})-(.+)")


def summarize_dialogue(public_id: str, payloads: Sequence[bytes]) -> DialogueSummary:
    messages = decode_record(payloads[0]).turn_input.messages
    title = next((item.content for item in messages if item.role == "user" and item.content), "")
    updated_at_s = decode_record(payloads[-1]).get_completion_time_s() or 0.0
    return DialogueSummary(public_id, len(payloads), updated_at_s, title[:MAX_TITLE_CHARACTERS])


async def select_recent_page(
    summaries: AsyncIterable[DialogueSummary], query: PageQuery
) -> DialoguePage:
    start_rank = _parse_cursor(query.after)
    items = [item async for item in summaries if not start_rank or _get_rank(item) < start_rank]
    items.sort(key=_get_rank, reverse=True)
    if len(items) <= query.limit:
        return DialoguePage(items, has_more=False, next_cursor=None)
    time_ms, public_id = _get_rank(items[query.limit - 1])
    return DialoguePage(items[: query.limit], has_more=True, next_cursor=f"r{time_ms}-{public_id}")


def _get_rank(summary: DialogueSummary) -> tuple[int, str]:
    return round(1000 * (summary.updated_at or 0)), summary.id


def _parse_cursor(cursor: str | None) -> tuple[int, str] | None:
    if cursor is None:
        return None
    if (match := _CURSOR_PATTERN.fullmatch(cursor)) is None:
        raise InvalidRequestError(
            f"after={reprlib.repr(cursor)} is not a next_cursor of order=recent"
        )
    return int(match[1]), match[2]
