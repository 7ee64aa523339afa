"""Calls between a node and one of its entries, in either direction.

The two ends live and die together, so unlike `Transport` a channel has no TLS, timeouts,
reconnection or link emulation. Calls and notifications start in the order in which they were sent.
Cancelling a call cancels its handler.
"""

import asyncio
import enum
import itertools
import logging
import socket
import struct
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, NamedTuple, Self, cast

import msgspec

from stickymoe.errors import ERROR_TYPES, RetryableError, ServiceError, UnavailableError, UsageError
from stickymoe.transport.rpc.methods import ItemCallback, Method, RequestT, ResponseT

MAX_UNREAD_BYTES = 256 << 20
"""Calls are refused while the other process, which may be stopped, leaves this much unread."""

_USAGE_ERROR_CODE = "usage"
_LENGTH = struct.Struct("<I")

logger = logging.getLogger(__name__)


class HandlerTable(dict[str, tuple[Method[Any, Any], Callable[..., Any]]]):
    """One end's methods and handlers by name. A handler may raise ServiceError or UsageError."""

    def register(
        self,
        method: Method[RequestT, ResponseT],
        handler: Callable[[RequestT], Awaitable[ResponseT]],
    ) -> None:
        self[method.name] = method, handler

    def register_stream(
        self,
        method: Method[RequestT, ResponseT],
        handler: Callable[[RequestT, ItemCallback], Awaitable[ResponseT]],
    ) -> None:
        self[method.name] = method, handler

    def register_notification(
        self, method: Method[RequestT, None], handler: Callable[[RequestT], None]
    ) -> None:
        self[method.name] = method, handler


class Channel(ABC):
    @abstractmethod
    async def call(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        on_item: ItemCallback | None = None,
    ) -> ResponseT:
        """Return the handler's response, or raise its error. A stream needs `on_item`."""

    @abstractmethod
    def send_notification(self, method: Method[RequestT, None], value: RequestT) -> None: ...


class DirectChannel(Channel):
    """To `handlers` in this process. Values are passed without a copy."""

    def __init__(self, handlers: HandlerTable) -> None:
        self._handlers = handlers

    async def call(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        on_item: ItemCallback | None = None,
    ) -> ResponseT:
        _, handler = self._handlers[method.name]
        return cast(ResponseT, await (handler(request, on_item) if on_item else handler(request)))

    def send_notification(self, method: Method[RequestT, None], value: RequestT) -> None:
        self._handlers[method.name][1](value)


class _Kind(enum.IntEnum):
    ITEM, CALL, STREAM, NOTIFICATION, CANCEL, RESPONSE, FAILURE = range(7)


class _Failure(msgspec.Struct, array_like=True):
    code: str
    message: str
    retry_after_s: float = 1.0


class _PendingCall(NamedTuple):
    method: Method[Any, Any]
    on_item: ItemCallback | None
    outcome: "asyncio.Future[bytes | _Failure | Exception]"


_encode = msgspec.msgpack.Encoder().encode
# Kind, call id, method name and payload.
_decode_messages = msgspec.msgpack.Decoder(list[tuple[_Kind, int, str, bytes]]).decode
_CLOSED = _Failure(UnavailableError.code, "a process of this node has exited")


class SocketChannel(Channel, asyncio.Protocol):
    """To another process. The messages of one event loop iteration share a frame and a write."""

    def __init__(self, handlers: HandlerTable) -> None:
        self._loop = asyncio.get_running_loop()
        self.closed_event = asyncio.Event()
        self._handlers = handlers
        self._outbox: list[tuple[_Kind, int, str, bytes]] = []
        self._buffer = bytearray()
        self._call_ids = itertools.count()
        self._calls: dict[int, _PendingCall] = {}
        self._handler_tasks: dict[int, asyncio.Task[None]] = {}

    @classmethod
    async def attach_socket(cls, connected_socket: socket.socket, handlers: HandlerTable) -> Self:
        channel = cls(handlers)
        await channel._loop.connect_accepted_socket(lambda: channel, connected_socket)
        return channel

    def close(self) -> None:
        self._stream.abort()

    async def call(
        self,
        method: Method[RequestT, ResponseT],
        request: RequestT,
        on_item: ItemCallback | None = None,
    ) -> ResponseT:
        if self._stream.is_closing():
            raise decode_failure(_CLOSED)
        if self._stream.get_write_buffer_size() > MAX_UNREAD_BYTES:
            raise UnavailableError("a process of this node does not read its requests")
        call_id, future = next(self._call_ids), self._loop.create_future()
        self._send(_Kind.STREAM if on_item else _Kind.CALL, call_id, request, method.name)
        self._calls[call_id] = _PendingCall(method, on_item, future)
        try:
            outcome = await future
        finally:
            if self._calls.pop(call_id, None):
                self._send(_Kind.CANCEL, call_id, None)
        if isinstance(outcome, bytes):
            return method.response_decoder.decode(outcome)
        raise decode_failure(outcome) if isinstance(outcome, _Failure) else outcome

    def send_notification(self, method: Method[RequestT, None], value: RequestT) -> None:
        self._send(_Kind.NOTIFICATION, 0, value, method.name)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._stream = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed_event.set()
        for call_id in list(self._calls):
            self._finish_call(call_id, _CLOSED)
        for task in self._handler_tasks.values():
            task.cancel()

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _LENGTH.size:
            if len(buffer) < (end := _LENGTH.size + _LENGTH.unpack_from(buffer)[0]):
                return
            messages = _decode_messages(buffer[_LENGTH.size : end])
            del buffer[:end]
            for kind, call_id, name, payload in messages:
                if kind is _Kind.ITEM:
                    self._deliver_item(call_id, payload)
                else:
                    self._handle_message(kind, call_id, name, payload)

    def _handle_message(self, kind: _Kind, call_id: int, name: str, payload: bytes) -> None:
        if kind is _Kind.RESPONSE:
            self._finish_call(call_id, payload)
        elif kind is _Kind.FAILURE:
            self._finish_call(call_id, msgspec.msgpack.decode(payload, type=_Failure))
        elif kind is _Kind.NOTIFICATION:
            method, handler = self._handlers[name]
            self._loop.call_soon(handler, method.request_decoder.decode(payload))
        elif kind is _Kind.CANCEL:
            if task := self._handler_tasks.get(call_id):
                task.cancel()
        else:
            serve = self._serve_call(call_id, name, payload, kind is _Kind.STREAM)
            task = self._handler_tasks[call_id] = self._loop.create_task(serve)
            task.add_done_callback(lambda _: self._handler_tasks.pop(call_id))

    async def _serve_call(self, call_id: int, name: str, payload: bytes, is_stream: bool) -> None:
        try:
            method, handler = self._handlers[name]
            arguments = [method.request_decoder.decode(payload)]
            if is_stream:
                arguments.append(partial(self._send, _Kind.ITEM, call_id))
            self._send(_Kind.RESPONSE, call_id, await handler(*arguments))
        except asyncio.CancelledError:  # Not only by its caller: it may await a cancelled future.
            self._send_failure(call_id, UnavailableError(f"{name} was cancelled"))
            raise
        except (ServiceError, UsageError) as error:
            self._send_failure(call_id, error)
        except Exception as error:
            logger.exception("handler failed", extra={"method": name})
            self._send_failure(call_id, UnavailableError(f"internal error: {type(error).__name__}"))

    def _send_failure(self, call_id: int, error: ServiceError | UsageError) -> None:
        self._send(_Kind.FAILURE, call_id, encode_failure(error))

    def _deliver_item(self, call_id: int, payload: bytes) -> None:
        call = self._calls.get(call_id)
        if call is None or call.on_item is None or call.outcome.cancelled():
            return
        try:
            call.on_item(call.method.item_decoder.decode(payload))
        except Exception as error:  # Raised again in the caller, whose callback failed.
            self._finish_call(call_id, error)
            self._send(_Kind.CANCEL, call_id, None)

    def _finish_call(self, call_id: int, outcome: bytes | _Failure | Exception) -> None:
        call = self._calls.get(call_id)
        if call is not None and not call.outcome.cancelled():
            del self._calls[call_id]
            call.outcome.set_result(outcome)

    def _send(self, kind: _Kind, call_id: int, value: object, name: str = "") -> None:
        self._outbox.append((kind, call_id, name, _encode(value)))
        if len(self._outbox) == 1:
            self._loop.call_soon(self._flush_outbox)

    def _flush_outbox(self) -> None:
        body, self._outbox = _encode(self._outbox), []
        if not self._stream.is_closing():
            self._stream.write(_LENGTH.pack(len(body)) + body)


def encode_failure(error: ServiceError | UsageError) -> _Failure:
    code = error.code if isinstance(error, ServiceError) else _USAGE_ERROR_CODE
    message = str(error).encode(errors="backslashreplace").decode()
    retry_after_s = float(error.retry_after_s) if isinstance(error, RetryableError) else 0.0
    return _Failure(code, message, retry_after_s)


def decode_failure(failure: _Failure) -> Exception:
    if failure.code == _USAGE_ERROR_CODE:
        return UsageError(failure.message)
    error_type = ERROR_TYPES[failure.code]
    if issubclass(error_type, RetryableError):
        return error_type(failure.message, failure.retry_after_s)
    return error_type(failure.message)
