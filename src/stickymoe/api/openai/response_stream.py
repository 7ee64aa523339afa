"""The event stream of `GET /v1/responses/{id}`, for a saved or a running response."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from aiohttp import web

from stickymoe.api.http.event_stream import HEADERS, KEEP_ALIVE_COMMENT, escape_line_separators
from stickymoe.api.http.protocol import send_chunked_headers, to_error_event, to_service_error
from stickymoe.api.openai.response_encoder import ResponseEncoder
from stickymoe.dialogues.messages import TextSink
from stickymoe.schema import CompleteEvent

BATCH_CHARACTERS = 256


async def send_response_stream(
    request: web.Request,
    headers: dict[str, str],
    encoder: ResponseEncoder,
    follow_turn: Callable[[TextSink], Coroutine[Any, Any, CompleteEvent]],
) -> web.StreamResponse:
    """Send one delta per character, since a resuming client skips whole events by their number."""
    response = web.StreamResponse(headers=HEADERS | headers)
    if request.method == "HEAD":
        return response
    batches, has_news = deque[str](), asyncio.Event()

    def add_text(text: str, token_count: int) -> None:
        starts = range(0, len(text) or not token_count, BATCH_CHARACTERS)  # Empty: a keep-alive.
        batches.extend(text[start : start + BATCH_CHARACTERS] for start in starts)
        has_news.set()

    async def write_events(events: bytes) -> None:
        await response.write(escape_line_separators(events))
        await asyncio.sleep(0)  # `write` yields only when the socket's buffer is full.

    turn = asyncio.create_task(follow_turn(add_text))
    turn.add_done_callback(lambda _: has_news.set())
    try:
        await send_chunked_headers(request, response)
        with contextlib.suppress(ConnectionError):
            await write_events(encoder.encode_start())
            while batches or not turn.done():
                if not batches:
                    has_news.clear()
                    await has_news.wait()
                elif batch := batches.popleft():
                    await write_events(b"".join(map(encoder.encode_text, batch)))
                else:
                    await write_events(KEEP_ALIVE_COMMENT)
            await write_events(_encode_outcome(encoder, turn))
    finally:
        turn.cancel()
    return response


def _encode_outcome(encoder: ResponseEncoder, turn: asyncio.Task[CompleteEvent]) -> bytes:
    try:
        return encoder.encode_end(turn.result())
    except Exception as error:
        return encoder.encode_error(to_error_event(to_service_error(error)).error)
