"""Server-sent events, written to the socket synchronously from the token callback."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
from aiohttp import web

from stickymoe.api.http.protocol import send_chunked_headers

HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-cache",
    "X-Accel-Buffering": "no",
}
MAX_WRITE_BUFFER_BYTES = 16 << 10
KEEP_ALIVE_COMMENT = b": keep-alive\n\n"


def encode_event(name: bytes, data: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name, msgspec.json.encode(data))


def escape_line_separators(events: bytes) -> bytes:
    """Escape the characters that JSON allows in a string, but at which `str.splitlines` splits."""
    if events.isascii():
        return events
    events = events.replace(b"\xe2\x80\xa8", rb"\u2028").replace(b"\xe2\x80\xa9", rb"\u2029")
    return events.replace(b"\xc2\x85", rb"\u0085")


class EventStream:
    """A response whose headers are sent with the first write, so earlier errors keep their status.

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
        self._open_task: asyncio.Task[None] | None = None
        self._transport: asyncio.Transport | None = None
        self._pending_text = ""
        self._pending_token_count = 0

    @property
    def is_started(self) -> bool:
        """Whether the status is committed, so that an error must be sent as an event."""
        return self._open_task is not None

    def write_text(self, text: str, token_count: int) -> None:
        """Send a text event, or a comment if there is neither text nor a token."""
        transport = self._transport
        if (
            transport is None
            or transport.is_closing()
            or transport.get_write_buffer_size() > MAX_WRITE_BUFFER_BYTES
        ):
            self._pending_text += text
            self._pending_token_count += token_count
            self._open_task = self._open_task or asyncio.create_task(self._open_response())
            return
        if self._pending_token_count or self._pending_text:
            text, token_count = self._pending_text + text, self._pending_token_count + token_count
            self._pending_text, self._pending_token_count = "", 0
        event = self._encode_text(text, token_count) if token_count or text else b""
        if not (event and event.isascii()):
            event = escape_line_separators(event) or KEEP_ALIVE_COMMENT
        transport.write(b"%x\r\n%b\r\n" % (len(event), event))

    def take_pending_events(self) -> bytes:
        """Encode the text that has not been sent, if any. The caller must send it."""
        text, token_count = self._pending_text, self._pending_token_count
        self._pending_text, self._pending_token_count = "", 0
        return self._encode_text(text, token_count) if text or token_count else b""

    async def finish(self, final_event: bytes) -> web.StreamResponse:
        """Send any pending text and `final_event`, and end the response."""
        await (self._open_task or self._send_headers())
        events = escape_line_separators(self.take_pending_events() + final_event)
        with contextlib.suppress(ConnectionError):
            await self._response.write_eof(events)
        return self._response

    async def _open_response(self) -> None:
        await self._send_headers()
        self._transport = self._request.transport
        if self._pending_token_count:
            self.write_text("", 0)

    async def _send_headers(self) -> None:
        self._response.headers.update(self._get_headers())
        await send_chunked_headers(self._request, self._response)
