"""A client connection: malformed requests, and the memory of bytes without a valid key."""

import asyncio
import contextlib
import logging
import resource
import socket
from typing import Any, cast

from aiohttp import StreamReader, web
from aiohttp.http import HttpProcessingError, RawRequestMessage
from aiohttp.streams import EMPTY_PAYLOAD

from stickymoe.api.http.protocol import MAX_WRITE_BYTES, create_error_response, has_valid_key
from stickymoe.api.http.slow_node_limiter import REFUSAL_BYTES, SlowNodeLimiter
from stickymoe.config.api_keys import KeyStore
from stickymoe.errors import InvalidRequestError

MAX_UNAUTHENTICATED_BYTES = 64 << 20
# What a connection counts as while it has no authenticated request.
MIN_CONNECTION_BYTES = 4 << 10
MIN_TLS_CONNECTION_BYTES = 16 << 10
# Keep-alive ends after this many unauthenticated bytes, so that probes never fill the budget.
MAX_KEEP_ALIVE_BYTES = 64 << 10

logger = logging.getLogger(__name__)


class UnauthenticatedBudget:
    """Bounds the bytes that connections have received since their last authenticated request."""

    def __init__(self, has_tls: bool) -> None:
        # Idle connections get at most half of the file descriptors.
        max_file_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._connection_bytes = max(
            MIN_TLS_CONNECTION_BYTES if has_tls else MIN_CONNECTION_BYTES,
            2 * MAX_UNAUTHENTICATED_BYTES // max_file_count,
        )
        self.byte_counts: dict[HttpConnection, int] = {}
        self._total_bytes = 0

    def add_bytes(self, connection: "HttpConnection", byte_count: int) -> None:
        """Abort the connections that were counted first, until the total is within the limit."""
        if connection not in self.byte_counts:
            self._total_bytes += self._connection_bytes
        self.byte_counts[connection] = self.byte_counts.get(connection, 0) + byte_count
        self._total_bytes += byte_count
        while self._total_bytes > MAX_UNAUTHENTICATED_BYTES:
            oldest_connection = next(iter(self.byte_counts))
            self.release_bytes(oldest_connection)
            oldest_connection.abort_connection()

    def release_bytes(self, connection: "HttpConnection") -> None:
        if connection in self.byte_counts:
            self._total_bytes -= self._connection_bytes + self.byte_counts.pop(connection)


class HttpConnection(web.RequestHandler):
    """Reads aiohttp's private queue of requests, so pyproject.toml bounds aiohttp's version."""

    __slots__ = (
        "_budget",
        "_is_authenticated",
        "_key_store",
        "_last_body",
        "_limiter",
        "_open_transport",
        "handshake_socket",
    )

    def __init__(
        self,
        server: web.Server,
        key_store: KeyStore,
        budget: UnauthenticatedBudget,
        limiter: SlowNodeLimiter,
        **options: Any,
    ) -> None:
        # aiohttp would also inflate the body of a refused request.
        super().__init__(server, auto_decompress=False, **options)
        self.handshake_socket: socket.socket | None = None
        # `force_close` clears `transport`, although a TLS shutdown can outlast it by minutes.
        self._open_transport: asyncio.Transport | None = None
        self._key_store = key_store
        self._budget = budget
        self._limiter = limiter
        self._last_body: StreamReader = EMPTY_PAYLOAD
        self._is_authenticated = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.handshake_socket, self._open_transport = None, cast(asyncio.Transport, transport)
        self._open_transport.set_write_buffer_limits(MAX_WRITE_BYTES)  # 512 KiB by default in TLS.
        self._budget.add_bytes(self, 0)

    def abort_connection(self) -> None:
        if self._open_transport is not None:
            self._open_transport.abort()
            # Until `connection_lost`, this iteration may read from hundreds of other connections.
            self.force_close()
            self._parser = None
        elif self.handshake_socket is not None:
            with contextlib.suppress(OSError):
                self.handshake_socket.shutdown(socket.SHUT_RDWR)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._budget.release_bytes(self)
        self._open_transport = None
        self._last_body = EMPTY_PAYLOAD  # It refers to this connection.
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._limiter.should_refuse_data(data) and self._try_send_refusal():
            return
        self._is_authenticated &= self._is_receiving_body()
        queued_count = len(self._messages)
        super().data_received(data)
        for message, body in list(self._messages)[queued_count:]:
            if isinstance(message, RawRequestMessage):
                self._last_body = body
                # No tenant's limit counts a pipelined request until it leaves the queue.
                self._is_authenticated = len(self._messages) == 1 and has_valid_key(
                    message.headers, self._key_store
                )
            elif self._is_receiving_body():
                # aiohttp queues a parser error behind the request whose body it interrupts.
                self._last_body.set_exception(web.RequestPayloadError(_get_reason(message.message)))
        if not self._is_authenticated:
            if data:
                self._budget.add_bytes(self, len(data))
        elif len(self._messages) > queued_count:  # A body can also follow its error response.
            self._budget.release_bytes(self)

    def _try_send_refusal(self) -> bool:
        """A TLS connection stays open, because a new handshake costs more than a middleware."""
        transport, is_idle = self.transport, self._waiter is not None and not self._waiter.done()
        if transport is None or not is_idle or transport.get_extra_info("ssl_object") is not None:
            return False
        transport.write(REFUSAL_BYTES)
        self.force_close()
        return True

    def _is_receiving_body(self) -> bool:
        return not (self._last_body.is_eof() or self._last_body.exception())

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        byte_count = self._budget.byte_counts.get(self, 0)
        if byte_count > MAX_KEEP_ALIVE_BYTES or request.content.exception() is not None:
            resp.force_close()
        result = await super().finish_response(request, resp, start_time)
        # The next request may have arrived already.
        if self.transport is not None and not (self._messages and self._is_authenticated):
            self._budget.add_bytes(self, 0)
        return result

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """A parser error quotes the request, which can hold a key or a message: log its type."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        logger.debug("malformed HTTP request", extra={"error_type": type(exc).__name__})
        error = InvalidRequestError(f"the HTTP request is malformed: {_get_reason(exc.message)}")
        response = create_error_response(error)
        response.force_close()
        return response

    def log_exception(self, *args: Any, **kw: Any) -> None:
        """aiohttp reads the rest of a body after the response, and would log its parser error."""
        if not isinstance(kw.get("exc_info"), web.RequestPayloadError | HttpProcessingError):
            super().log_exception(*args, **kw)


def _get_reason(parser_message: str) -> str:
    """Omit the parser's multi-line excerpt of the request."""
    return " ".join(parser_message.partition(":\n\n")[0].split())[:200]
