"""Sends a turn's reply as one JSON body, also through a proxy that times out silent requests."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec
from aiohttp import web

from stickymoe.api.http.protocol import (
    TIMEOUTS_KEY,
    create_json_response,
    send_chunked_headers,
    to_error_event,
    to_service_error,
)
from stickymoe.errors import RetryableError

# Makes the body invalid JSON, since an SDK returns any JSON with status 200 as a success.
LATE_ERROR_PREFIX = b"error: "

logger = logging.getLogger(__name__)


async def send_unstreamed_reply(
    request: web.Request,
    build_body: Coroutine[Any, Any, object],
    get_headers: Callable[[], dict[str, str] | None] = dict,
    wait_for_early_padding: Callable[[], Coroutine[Any, Any, object]] | None = None,
) -> web.StreamResponse:
    """Run the turn in `build_body`. `get_headers` returns None while they are unknown.

    Padding also starts when `wait_for_early_padding` returns. The headers must then be known.
    """
    interval_s = request.app[TIMEOUTS_KEY].http.padding_interval_s
    turn = asyncio.create_task(build_body)
    triggers = [asyncio.create_task(wait_for_early_padding())] if wait_for_early_padding else []
    try:
        while not turn.done():
            await asyncio.wait(
                [turn, *triggers], timeout=interval_s, return_when=asyncio.FIRST_COMPLETED
            )
            if not turn.done() and get_headers() is not None:
                return await _send_padded_body(request, turn, get_headers)
        response = create_json_response(await turn)
        response.headers.update(get_headers() or {})
        return response
    finally:
        for trigger in triggers:
            trigger.cancel()
        turn.cancel()
        del turn  # Its exception's traceback refers to this frame: leave no reference cycle.


async def _send_padded_body(
    request: web.Request,
    turn: asyncio.Task[object],
    get_headers: Callable[[], dict[str, str] | None],
) -> web.StreamResponse:
    """Send 200 and whitespace, which JSON ignores. Most failures break the connection."""
    headers = get_headers() or {}
    response = web.StreamResponse(
        headers={"Content-Type": "application/json", "X-Accel-Buffering": "no"} | headers
    )
    await send_chunked_headers(request, response)
    while not turn.done():
        with contextlib.suppress(ConnectionError):
            await response.write(b" ")
        await asyncio.wait(
            [turn], timeout=request.app[TIMEOUTS_KEY].dialogues.keep_alive_interval_s
        )
    try:
        body: bytes | None = msgspec.json.encode(turn.result())
    except Exception as error:
        failure = to_service_error(error)
        logger.info("padded response interrupted", extra={"code": failure.code})
        # A client retries a broken connection, and a POST would save its deleted history again.
        is_final = not isinstance(failure, RetryableError) and request.method == "POST"
        body = (
            LATE_ERROR_PREFIX + msgspec.json.encode(to_error_event(failure)) if is_final else None
        )
    if body is None or get_headers() != headers:
        request.protocol.force_close()
    else:
        with contextlib.suppress(ConnectionError):
            await response.write_eof(body)
    return response
