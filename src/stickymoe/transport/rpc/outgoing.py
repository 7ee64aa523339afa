"""The calling side of a connection: connects, tracks pending calls, and pings."""

import asyncio
import itertools
import math
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

import msgspec

from stickymoe.errors import ERROR_TYPES, RetryableError
from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.connection import (
    IDLE_TIMEOUT_S,
    KEEP_ALIVE_INTERVAL_S,
    SILENCE_TIMEOUT_S,
    TICK_INTERVAL_S,
    Connection,
    ConnectionContext,
)
from stickymoe.transport.rpc.methods import (
    ConnectionLostError,
    ItemCallback,
    Method,
    OutcomeCallback,
    PeerUnavailableError,
    RequestT,
    ResponseT,
)
from stickymoe.transport.rpc.peer import Peer
from stickymoe.transport.rpc.resolver import Resolver
from stickymoe.transport.rpc.tls import authenticate_peer

_RTT_REFRESH_INTERVAL_S = 20.0
_UNREACHABLE_TIMEOUT_S = 1.3


@dataclass(slots=True)
class _PendingCall:
    method: Method[Any, Any]
    on_item: ItemCallback | None
    outcome: asyncio.Future[bytes | Exception]
    has_backlog: Callable[[], bool] | None


@dataclass(slots=True)
class _CallbackCall:
    method: Method[Any, Any]
    deadline_s: float
    on_outcome: OutcomeCallback[Any]
    on_item: None = None
    has_backlog: None = None


class OutgoingConnection(Connection):
    """Connects in the background. Messages sent meanwhile are queued."""

    def __init__(
        self,
        context: ConnectionContext,
        peer: Peer,
        tls_context: ssl.SSLContext,
        resolver: Resolver,
        has_priority: bool,
    ) -> None:
        super().__init__(context)
        self.peer = peer
        self._calls: dict[int, _PendingCall | _CallbackCall] = {}
        self._call_ids = itertools.count()
        self._idle_s = 0.0
        self._last_ping_s = -math.inf
        self._is_ping_pending = False
        self._is_queued = True
        self._connect_task = context.tasks.spawn_task(
            self._open_connection(tls_context, resolver, has_priority)
        )
        context.connections.add(self)

    async def call(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        on_item: ItemCallback | None,
        has_backlog: Callable[[], bool] | None = None,
    ) -> ResponseT:
        payload = frames.encode_payload(request)
        call_id = next(self._call_ids)
        call = _PendingCall(method, on_item, self._loop.create_future(), has_backlog)
        self._calls[call_id] = call
        self._record_use()
        try:
            if len(payload) > frames.MAX_UNFRAGMENTED_BYTES:
                await self._send_fragments(call_id, payload)
                payload = b""
            self.send_message(frames.Request(call_id, method.name, payload), len(payload))
            outcome = await call.outcome
        finally:
            if self._calls.pop(call_id, None):
                self._fragments.pop_payload(call_id)
                self.send_message(frames.Cancel(call_id))
        if isinstance(outcome, Exception):
            try:
                raise outcome
            finally:
                del call, outcome  # The traceback refers to this frame: leave no reference cycle.
        try:
            return method.response_decoder.decode(outcome)
        except msgspec.DecodeError as error:
            raise self._create_error(f"invalid response to {method.name}: {error}") from None

    def start_call(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        deadline_s: float,
        on_outcome: OutcomeCallback[ResponseT],
    ) -> None:
        """The call fails at the first tick after `deadline_s`, by `time.monotonic`."""
        payload, call_id = (
            frames.encode_payload(request, frames.MAX_ITEM_BYTES),
            next(self._call_ids),
        )
        self._calls[call_id] = _CallbackCall(method, deadline_s, on_outcome)
        self._record_use()
        self.send_message(frames.Request(call_id, method.name, payload), len(payload))

    def count_pending_calls(self) -> int:
        return len(self._calls)

    def send_notification(self, method_name: str, payload: bytes) -> None:
        self._record_use()
        self.send_message(frames.Notification(method_name, payload), len(payload))

    def send_ping(self) -> None:
        self._idle_s = 0.0
        self._last_ping_s = time.monotonic()
        self._is_ping_pending = True
        self.send_message(frames.Ping(self._context.loop_delay.delay_s))

    def check_timeouts(self) -> None:
        for call_id, call in list(self._calls.items()):
            if isinstance(call, _CallbackCall) and time.monotonic() > call.deadline_s:
                self._finish_call(call_id, self._create_error(f"{call.method.name} timed out"))
        if self._is_queued:
            return
        self._idle_s += TICK_INTERVAL_S
        if not self._calls and not self._is_ping_pending:
            if self._idle_s > IDLE_TIMEOUT_S:
                self.close("idle")
            return
        if self._silence_s > 0 and not self._is_frame_needed():
            self._silence_s = 0.0
        was_silent = self._silence_s > 0
        self._silence_s += TICK_INTERVAL_S
        overdue_s = self._get_overdue_s()
        if overdue_s > _UNREACHABLE_TIMEOUT_S:
            self.peer.set_reachable(False)
            self._fail_streams()
        if overdue_s > SILENCE_TIMEOUT_S:
            self.close(f"no frame received for {self._silence_s:.1f} s")
        elif self._calls and (
            was_silent or time.monotonic() - self._last_ping_s > KEEP_ALIVE_INTERVAL_S
        ):
            self.send_ping()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        try:
            if (name := authenticate_peer(self._context.config, transport)) != self.peer.name:
                raise ConnectionError(f"its certificate names {name!r}")
        except ConnectionError as error:
            self._reject_peer(frames.ProtocolError(str(error)))
        if self.is_closed:
            cast(asyncio.Transport, transport).abort()
        else:
            self._attach_stream(transport)

    async def _open_connection(
        self, tls_context: ssl.SSLContext, resolver: Resolver, has_priority: bool
    ) -> None:
        host, port = self.peer.address.host, self.peer.address.peer_port
        connect = partial(self._loop.create_connection, lambda: self, port=port, ssl=tls_context)
        try:
            async with self._context.handshakes.acquire_slot(has_priority):
                self._is_queued = False
                # TCP and TLS take two round trips before the first frame's one-way delay.
                self._last_delivery_ns = time.monotonic_ns() + self.peer.link.state.rtt_ns * 5 // 2
                await resolver.connect_to_host(host, connect)
        except ssl.SSLCertVerificationError as error:
            self._reject_peer(frames.ProtocolError(str(error)))
        except OSError as error:
            self.peer.set_reachable(False)
            self.close(f"cannot connect to {host}:{port}: {error!r}")

    def _is_frame_needed(self) -> bool:
        return self._is_ping_pending or not all(
            call.has_backlog and call.has_backlog() for call in self._calls.values()
        )

    def _fail_streams(self) -> None:
        """A client is waiting for each, so they end sooner than the connection and other calls."""
        for call_id, call in list(self._calls.items()):
            if call.on_item is not None:
                reason = f"no frame received for {self._silence_s:.1f} s"
                self._finish_call(call_id, self._create_error(reason))
                self.send_message(frames.Cancel(call_id))

    def _record_use(self) -> None:
        self._idle_s = 0.0
        if time.monotonic() - self._last_ping_s > _RTT_REFRESH_INTERVAL_S:
            self.send_ping()

    def _handle_message(self, message: frames.Message, frame: frames.Frame) -> None:
        if isinstance(message, frames.Item):
            self._deliver_item(message)
        elif isinstance(message, frames.Response):
            payload = self._fragments.pop_payload(message.call_id, message.payload)
            self._finish_call(message.call_id, payload)
        elif isinstance(message, frames.Pong):
            self._record_pong(message)
        elif isinstance(message, frames.Fragment):
            if message.call_id in self._calls:
                self._fragments.add_fragment(message)
        elif isinstance(message, frames.Failure):
            self._finish_call(message.call_id, self._decode_failure(message))
        else:
            raise frames.ProtocolError(f"unexpected {type(message).__name__} from a server")

    def _record_pong(self, pong: frames.Pong) -> None:
        self._is_ping_pending = False
        self.peer.loop_delay_s = pong.loop_delay_s
        self.peer.rtt_samples_ns.append(time.monotonic_ns() - pong.ping_sent_ns)
        self.peer.clock = self._clock
        if pong.needs_clock_bound:
            self.send_ping()

    def _deliver_item(self, item: frames.Item) -> None:
        call = self._calls.get(item.call_id)
        if call is None or call.on_item is None or call.outcome.cancelled():
            return
        try:
            call.on_item(call.method.item_decoder.decode(item.payload))
        except Exception as error:  # raised again in the caller, whose callback failed
            self._finish_call(item.call_id, error)
            self.send_message(frames.Cancel(item.call_id))

    def _finish_call(self, call_id: int, outcome: bytes | Exception) -> None:
        call = self._calls.pop(call_id, None)
        if isinstance(call, _CallbackCall):
            if isinstance(outcome, bytes):
                try:
                    outcome = call.method.response_decoder.decode(outcome)
                except msgspec.DecodeError as error:
                    outcome = self._create_error(f"invalid response to {call.method.name}: {error}")
            call.on_outcome(outcome)
        elif call is not None and not call.outcome.cancelled():
            call.outcome.set_result(outcome)

    def _abort_calls(self, reason: str) -> None:
        self._connect_task.cancel()
        was_working = self._has_received_hello and self.peer.is_reachable
        error_type = ConnectionLostError if was_working else PeerUnavailableError
        for call_id in list(self._calls):
            self._finish_call(call_id, self._create_error(reason, error_type))

    def _decode_failure(self, failure: frames.Failure) -> Exception:
        error_type = ERROR_TYPES.get(failure.code or "")
        if error_type is None:
            return self._create_error(failure.message)
        if issubclass(error_type, RetryableError):
            return error_type(failure.message, failure.retry_after_s)
        return error_type(failure.message)

    def _create_error(
        self, reason: str, error_type: type[PeerUnavailableError] = PeerUnavailableError
    ) -> PeerUnavailableError:
        return error_type(f"node {self.peer.name} is unavailable: {reason}")
