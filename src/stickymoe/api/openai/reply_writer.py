"""Sends a turn's reply as one JSON body or as an event stream, in either endpoint's format."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Protocol

from aiohttp import web

from stickymoe.api.http.event_stream import EventStream
from stickymoe.api.http.protocol import TIMEOUTS_KEY, to_error_event, to_service_error
from stickymoe.api.http.response_headers import IS_REPLAY_KEY
from stickymoe.api.http.unstreamed_reply import send_unstreamed_reply
from stickymoe.dialogues.entry.chat_service import ChatCall
from stickymoe.dialogues.messages import TextSink
from stickymoe.dialogues.storage.request_ids import Position, build_public_id
from stickymoe.lru import LruCache
from stickymoe.schema import CompleteEvent, ErrorDetail

# For how many unstreamed requests a node remembers that the client disconnected.
DISCONNECT_CACHE_CAPACITY = 10_000

TurnRunner = Callable[[ChatCall, TextSink | None], Awaitable[CompleteEvent]]


class ReplyEncoder(Protocol):
    """A stream is `encode_start`, any number of `encode_text`, and `encode_end` or an error."""

    def build_body(self, event: CompleteEvent) -> dict[str, object]: ...

    def encode_start(self) -> bytes: ...

    def encode_text(self, text: str, token_count: int, /) -> bytes: ...

    def encode_end(self, event: CompleteEvent) -> bytes: ...

    def encode_error(self, detail: ErrorDetail) -> bytes: ...


def build_position_headers(position: Position, request_tag: str) -> dict[str, str]:
    public_id = build_public_id(position.dialogue_id, request_tag)
    return {"X-Dialogue-Id": public_id, "X-Turn-Index": str(position.turn_index)}


class ReplyWriter:
    """Creates the encoder only when the turn's position, which its ids contain, is final."""

    def __init__(
        self,
        request: web.Request,
        call: ChatCall,
        create_encoder: Callable[[Position, str], ReplyEncoder],
        disconnect_times_s: LruCache[float],
    ) -> None:
        self._request = request
        self._timeouts = request.app[TIMEOUTS_KEY]
        self._call = call
        self._disconnect_times_s = disconnect_times_s
        self._request_digest: str | None = None
        self._create_encoder = create_encoder
        self._encoder: ReplyEncoder | None = None

    async def send_reply(self, run_turn: TurnRunner, is_streamed: bool) -> web.StreamResponse:
        if is_streamed:
            return await self._send_stream(run_turn)
        try:
            return await send_unstreamed_reply(
                self._request,
                self._build_body(run_turn),
                self._build_headers,
                None if self._call.idempotency_key else self._wait_for_slow_retry,
            )
        except asyncio.CancelledError:
            if self._request_digest is not None:
                self._disconnect_times_s.put(self._request_digest, time.monotonic())
            raise

    async def _wait_for_slow_retry(self) -> None:
        """Never returns unless the client of an equal request disconnected from a slow attempt.

        Padding needs status 200, so any other client keeps the status of a late error instead.
        """
        await asyncio.sleep(self._timeouts.http.unkeyed_silence_s)
        self._request_digest = self._call.request_digest
        disconnect_time_s = self._disconnect_times_s.get(self._request_digest) or -math.inf
        if time.monotonic() - disconnect_time_s > self._timeouts.http.disconnect_ttl_s:
            await asyncio.Event().wait()

    async def _run_with_keep_alives(
        self, run_turn: TurnRunner, stream: EventStream
    ) -> CompleteEvent:
        async def send_keep_alives() -> None:
            await asyncio.sleep(self._timeouts.http.unkeyed_silence_s)
            while True:
                stream.write_text("", 0)
                await asyncio.sleep(self._timeouts.dialogues.keep_alive_interval_s)

        if self._call.idempotency_key:
            return await run_turn(self._call, stream.write_text)
        keep_alive_task = asyncio.create_task(send_keep_alives())
        try:
            return await run_turn(self._call, stream.write_text)
        finally:
            keep_alive_task.cancel()

    async def _build_body(self, run_turn: TurnRunner) -> dict[str, object]:
        event = await run_turn(self._call, None)
        self._request[IS_REPLAY_KEY] = event.replayed
        encoder = self._create_encoder(self._call.position, self._call.request_tag)
        return encoder.build_body(event)

    async def _send_stream(self, run_turn: TurnRunner) -> web.StreamResponse:
        stream = EventStream(self._request, self._encode_text, self._build_headers)
        try:
            event = await self._run_with_keep_alives(run_turn, stream)
        except Exception as error:
            if not stream.is_started:
                raise
            detail = to_error_event(to_service_error(error)).error
            text_events = stream.take_pending_events()
            encoder = self._encoder or self._create_encoder(
                self._call.position, self._call.request_tag
            )
            return await stream.finish(text_events + encoder.encode_error(detail))
        self._request[IS_REPLAY_KEY] = (
            event.replayed
        )  # A saved reply arrives whole, before headers.
        # Events are numbered in the order of their encoding. An empty reply has not started yet.
        text_events = stream.take_pending_events() or (
            b"" if self._encoder else self._encode_text("", 0)
        )
        assert self._encoder is not None
        return await stream.finish(text_events + self._encoder.encode_end(event))

    def _build_headers(self) -> dict[str, str]:
        return build_position_headers(self._call.position, self._call.request_tag)

    def _encode_text(self, text: str, token_count: int) -> bytes:
        if self._encoder is not None:
            return self._encoder.encode_text(text, token_count)
        self._encoder = self._create_encoder(self._call.position, self._call.request_tag)
        return self._encoder.encode_start() + self._encoder.encode_text(text, token_count)
