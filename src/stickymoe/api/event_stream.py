"""Server-sent events, written to the socket synchronously from the token callback."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
from aiohttp import HttpVersion11, web

HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-cache",
    "X-Accel-Buffering": "no",
}
MAX_WRITE_BUFFER_BYTES = 16 << 10


def encode_event(name: bytes, data: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name, msgspec.json.encode(data))


class EventStream:
    """A response whose headers are sent with the first text, so earlier errors keep their status.

    aiohttp's `write` is a coroutine, which would cost a task switch per token, so `write_text`
    frames its own HTTP chunks. Text that a slow client has not read is merged into one event:
    a stream holds at most `MAX_WRITE_BUFFER_BYTES` and its reply.
    """

    def __init__(
        self,
        request: web.Request,
        encode_text: Callable[[str, int], bytes],
        get_headers: Callable[[], dict[str, str]] = dict,
    ) -> None:
        self._request = request
        self._encode_text = encode_text
        self._get_headers = get_headers
        self._response = web.StreamResponse(headers=HEADERS)
        self._is_chunked = request.version >= HttpVersion11
        self._open_task: asyncio.Task[None] | None = None
        self._transport: asyncio.Transport | None = None
        self._pending_text = ""
        self._pending_token_count = 0

    @property
    def is_started(self) -> bool:
        """Whether the status is committed, so that an error must be sent as an event."""
        return self._open_task is not None

    def write_text(self, text: str, token_count: int) -> None:
        self._pending_text += text
        self._pending_token_count += token_count
        if self._transport is not None:
            self._flush(self._transport)
        elif self._open_task is None:
            self._open_task = asyncio.create_task(self._open())

    def take_pending_events(self) -> bytes:
        """Encode the text that has not been sent, if any. The caller must send it."""
        has_text = self._pending_text or self._pending_token_count
        return self._encode_pending_text() if has_text else b""

    async def finish(self, final_event: bytes) -> web.StreamResponse:
        """Send any pending text and `final_event`, and end the response."""
        await (self._open_task or self._open())
        with contextlib.suppress(ConnectionError):
            await self._response.write_eof(self.take_pending_events() + final_event)
        return self._response

    async def _open(self) -> None:
        self._response.headers.update(self._get_headers())
        if not self._is_chunked:
            self._response.force_close()
        with contextlib.suppress(ConnectionError):
            await self._response.prepare(self._request)
        self._transport = self._request.transport
        if self._transport is not None and self._pending_token_count:
            self._flush(self._transport)

    def _flush(self, transport: asyncio.Transport) -> None:
        if transport.is_closing() or transport.get_write_buffer_size() > MAX_WRITE_BUFFER_BYTES:
            return
        event = self._encode_pending_text()
        transport.write(b"%x\r\n%b\r\n" % (len(event), event) if self._is_chunked else event)

    def _encode_pending_text(self) -> bytes:
        event = self._encode_text(self._pending_text, self._pending_token_count)
        self._pending_text, self._pending_token_count = "", 0
        return event
