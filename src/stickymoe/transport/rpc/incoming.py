"""The serving side of a connection: authenticates the peer and runs handlers."""

import asyncio
import functools
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from stickymoe.errors import BusyError, ServiceError
from stickymoe.transport.rpc import frames
from stickymoe.transport.rpc.connection import (
    IDLE_TIMEOUT_S,
    KEEP_ALIVE_INTERVAL_S,
    SILENCE_TIMEOUT_S,
    TICK_INTERVAL_S,
    Connection,
    ConnectionContext,
)
from stickymoe.transport.rpc.methods import PeerUnavailableError, Registration
from stickymoe.transport.rpc.peer import Peer
from stickymoe.transport.rpc.tls import authenticate_peer

logger = logging.getLogger(__name__)

MAX_CONCURRENT_CALLS = 8192

_MAX_ERROR_CHARACTERS = 4096
_STREAM_TIMEOUT_S = KEEP_ALIVE_INTERVAL_S + SILENCE_TIMEOUT_S


@dataclass
class Handlers:
    """A node's handlers by method name."""

    calls: dict[str, Registration] = field(default_factory=dict)
    notifications: dict[str, Callable[[str, bytes], None]] = field(default_factory=dict)


class IncomingConnection(Connection):
    """`get_peer` raises PeerUnavailableError for a name that is not in the cluster."""

    def __init__(
        self, context: ConnectionContext, handlers: Handlers, get_peer: Callable[[str], Peer]
    ) -> None:
        super().__init__(context)
        self._handlers = handlers
        self._get_peer = get_peer
        self._call_count = 0
        self._cancellable_tasks: dict[int, asyncio.Task[None]] = {}
        self._cancel_delays_s: dict[int, float] = {}
        # The calls that the peer still awaits, each with the task that sends its response, if any.
        self._awaited_calls: dict[int, asyncio.Task[None] | None] = {}

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        try:
            self.peer = self._get_peer(authenticate_peer(self._context.config, transport))
        except (PeerUnavailableError, ConnectionError) as error:
            logger.info("connection refused", extra={"reason": str(error)})
            self.close(str(error))
            cast(asyncio.Transport, transport).abort()
            return
        self._context.connections.add(self)
        self._attach_stream(transport)

    def check_timeouts(self) -> None:
        self._silence_s += TICK_INTERVAL_S
        # A caller sends frames while it waits, and closes an idle connection first.
        timeout_s = _STREAM_TIMEOUT_S if self._cancellable_tasks else 2 * IDLE_TIMEOUT_S
        if self._get_overdue_s() > timeout_s + TICK_INTERVAL_S:
            self.close(f"no frame received for {self._silence_s:.1f} s")

    def _handle_message(self, message: frames.Message, frame: frames.Frame) -> None:
        if isinstance(message, frames.Notification):
            self._deliver_notification(message)
        elif isinstance(message, frames.Request):
            self._start_call(message)
        elif isinstance(message, frames.Ping):
            if self._clock.has_both_bounds:
                self.peer.clock = self._clock
            # The caller may be another process of the peer, with its own event loop.
            self._peer_loop_delay_s = message.loop_delay_s
            delay_s = self._context.loop_delay.delay_s
            self.send_message(frames.Pong(frame.sent_ns, not self._clock.has_both_bounds, delay_s))
        elif isinstance(message, frames.Fragment):
            self._fragments.add_fragment(message)
        elif isinstance(message, frames.Cancel):
            self._fragments.pop_payload(message.call_id)
            sending_task = self._awaited_calls.pop(message.call_id, None)
            if task := self._cancellable_tasks.pop(message.call_id, sending_task):
                task.cancel()
        else:
            raise frames.ProtocolError(f"unexpected {type(message).__name__} from a client")

    def _deliver_notification(self, notification: frames.Notification) -> None:
        if handler := self._handlers.notifications.get(notification.method):
            try:
                handler(self.peer.name, notification.payload)
            except Exception as error:
                self._log_handler_failure(notification.method, error)

    def _start_call(self, request: frames.Request) -> None:
        call_id = request.call_id
        payload = self._fragments.pop_payload(call_id, request.payload)
        registration = self._handlers.calls.get(request.method)
        if registration is None:
            self._send_failure(call_id, None, f"method {request.method!r} is not registered")
        elif self._call_count >= MAX_CONCURRENT_CALLS:
            self._send_failure(call_id, BusyError.code, f"{self._call_count} calls are running")
        elif registration.uses_callback:
            self._call_count += 1
            respond = functools.partial(self._send_outcome, call_id, request.method)
            try:
                decoded = registration.method.request_decoder.decode(payload)
                registration.handler(self.peer.name, decoded, respond)
            except Exception as error:
                respond(error)
        else:
            task = self._context.tasks.spawn_task(self._serve_call(call_id, registration, payload))
            task.add_done_callback(functools.partial(self._remove_call, call_id))
            self._call_count += 1
            self._awaited_calls[call_id] = None
            if registration.is_stream:
                self._cancellable_tasks[call_id] = task
                self._cancel_delays_s[call_id] = registration.cancel_delay_s

    def _send_outcome(self, call_id: int, method_name: str, outcome: object) -> None:
        self._call_count -= 1
        if isinstance(outcome, Exception):
            self._send_error(call_id, method_name, outcome)
        else:
            payload = frames.encode_payload(outcome, frames.MAX_ITEM_BYTES)
            self.send_message(frames.Response(call_id, payload), len(payload))

    def _send_error(self, call_id: int, method_name: str, error: Exception) -> None:
        if isinstance(error, ServiceError):
            retry_after_s = getattr(error, "retry_after_s", 1.0)
            self._send_failure(call_id, error.code, error.message, retry_after_s)
        else:
            self._log_handler_failure(method_name, error)
            self._send_failure(call_id, None, f"{method_name} raised {type(error).__name__}")

    def _remove_call(self, call_id: int, _task: asyncio.Task[None]) -> None:
        self._call_count -= 1
        self._awaited_calls.pop(call_id, None)
        self._cancellable_tasks.pop(call_id, None)
        self._cancel_delays_s.pop(call_id, None)

    async def _serve_call(self, call_id: int, registration: Registration, payload: bytes) -> None:
        method = registration.method
        try:
            arguments = [self.peer.name, method.request_decoder.decode(payload)]
            if registration.is_stream:
                arguments.append(functools.partial(self._send_item, call_id))
            payload = frames.encode_payload(await registration.handler(*arguments))
        except asyncio.CancelledError:
            self._send_failure(call_id, None, f"{method.name} was cancelled")
            raise
        except Exception as error:
            self._send_error(call_id, method.name, error)
        else:
            if call_id in self._awaited_calls:
                if len(payload) > frames.MAX_UNFRAGMENTED_BYTES:
                    self._awaited_calls[call_id] = asyncio.current_task()
                    await self._send_fragments(call_id, payload)
                    payload = b""
                self.send_message(frames.Response(call_id, payload), len(payload))

    def _send_item(self, call_id: int, item: object) -> None:
        payload = frames.encode_payload(item, frames.MAX_ITEM_BYTES)
        self.send_message(frames.Item(call_id, payload), len(payload))

    def _send_failure(
        self, call_id: int, code: str | None, message: str, retry_after_s: float = 1.0
    ) -> None:
        encoded = message[:_MAX_ERROR_CHARACTERS].encode(errors="backslashreplace")
        failure = frames.Failure(call_id, code, encoded.decode(), float(retry_after_s))
        self.send_message(failure, len(encoded))

    def _log_handler_failure(self, method_name: str, error: Exception) -> None:
        fields = {"peer": self.peer.name, "method": method_name}
        logger.error("handler failed", extra=fields, exc_info=error)

    def _abort_calls(self, reason: str) -> None:
        for call_id, task in self._cancellable_tasks.items():
            self._loop.call_later(self._cancel_delays_s[call_id], task.cancel, reason)
