"""Parses the dialogue API's server-sent events and error bodies."""

from collections.abc import Callable

import aiohttp
import msgspec

from stickymoe.errors import ERROR_TYPES, RetryableError, ServiceError
from stickymoe.schema import (
    CompleteEvent,
    ErrorEvent,
    TokenEvent,
)

TokenCallback = Callable[[TokenEvent], object]

_token_decoder = msgspec.json.Decoder(TokenEvent)


class EventCursor(msgspec.Struct):
    last_event_id: str = ""


class TurnEventParser:
    """Parses a turn's server-sent events, and raises an `error` event as its ServiceError."""

    def __init__(self, on_token: TokenCallback | None, cursor: EventCursor | None = None) -> None:
        self.complete_event: CompleteEvent | None = None
        self._on_token = on_token
        self._cursor = cursor
        self._partial_line = self._event_name = self._event_id = b""

    def feed_data(self, data: bytes) -> None:
        *lines, self._partial_line = (self._partial_line + data).split(b"\n")
        for line in lines:
            field, _, value = line.partition(b":")
            if field == b"event":
                self._event_name = value.strip()
            elif field == b"id":
                self._event_id = value
            elif field != b"data":
                continue
            elif self._event_name == b"token":
                if self._cursor is not None:
                    self._cursor.last_event_id = self._event_id.strip().decode()
                if self._on_token is not None:
                    self._on_token(_token_decoder.decode(value))
            elif self._event_name == b"complete":
                self.complete_event = msgspec.json.decode(value, type=CompleteEvent)
                return
            elif self._event_name == b"error":
                raise decode_error(value)


async def read_events(
    stream: aiohttp.StreamReader, on_token: TokenCallback | None, cursor: EventCursor | None = None
) -> CompleteEvent:
    parser = TurnEventParser(on_token, cursor)
    while chunk := await stream.readany():
        parser.feed_data(chunk)
        if parser.complete_event is not None:
            return parser.complete_event
    raise aiohttp.ClientPayloadError("the stream ended before its `complete` event")


def decode_error(body: bytes, retry_after: str | None = None) -> ServiceError:
    detail = msgspec.json.decode(body, type=ErrorEvent).error
    if detail.code not in ERROR_TYPES:
        raise msgspec.ValidationError(f"unknown error code {detail.code!r}: {detail.message}")
    error = ERROR_TYPES[detail.code](detail.message)
    if isinstance(error, RetryableError) and retry_after is not None and retry_after.isdecimal():
        error.retry_after_s = float(retry_after)
    return error
