"""A plain HTTP/1.1 client for the timed streams, which times data by the kernel's receive time.

A stall of this process therefore delays no token's timestamp, unless the stream's next event
arrives during it: the kernel reports the time of the last segment of a read. A timestamp is never
earlier than its data. All sockets are polled together every `POLL_INTERVAL_S`, so that an event
costs no wakeup. journal/load-generator.md compares it with aiohttp.
"""

import asyncio
import select
import socket
import struct
import time
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import Any
from urllib.parse import urlsplit

from stickymoe.client import CONNECT_TIMEOUT_S, ConnectionFailedError, SilenceTimeoutError

POLL_INTERVAL_S = 0.005
IDLE_CONNECTION_TIMEOUT_S = 15.0
MAX_READ_BYTES = 1 << 16
_SO_TIMESTAMPNS = 35  # Python's `socket` has no name for it.
_TIMESPEC = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)

BodyCallback = Callable[[bytes], object]


class Response:
    """Parses one response. `on_body` gets the parts of its body, and may raise to abort it."""

    def __init__(self, on_body: BodyCallback, on_error_body: BodyCallback) -> None:
        self.status = 0
        self.headers: dict[str, str] = {}
        self.is_complete = False
        self.receive_unix_s = time.time()
        """When the kernel received the latest data."""
        self._on_body, self._on_error_body = on_body, on_error_body
        self._buffer = b""

    def feed_data(self, data: bytes) -> None:
        """Raises ValueError if the data is not HTTP."""
        buffer = self._buffer + data
        if not self.status and b"\r\n\r\n" in buffer:
            head, _, buffer = buffer.partition(b"\r\n\r\n")
            status_line, *lines = head.decode("latin-1").split("\r\n")
            fields = (line.partition(":") for line in lines)
            self.headers = {name.lower(): value.strip() for name, _, value in fields}
            self.status = int(status_line.partition(" ")[2][:3])
            if self.status != HTTPStatus.OK:
                self._on_body = self._on_error_body
        if "transfer-encoding" in self.headers:
            buffer = self._read_chunks(buffer)
        elif self.status and len(buffer) >= int(self.headers.get("content-length", "")):
            self._on_body(buffer)
            self.is_complete = True
        self._buffer = buffer

    def _read_chunks(self, buffer: bytes) -> bytes:
        while (line_end := buffer.find(b"\r\n")) >= 0:
            size = int(buffer[:line_end], 16)
            if len(buffer) < (chunk_end := line_end + size + 4):
                break
            self._on_body(buffer[line_end + 2 : chunk_end - 2])
            self.is_complete, buffer = not size, buffer[chunk_end:]
        return buffer


class TimestampedHttpClient:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._is_polling = False
        self._addresses: dict[tuple[str, int], list[tuple[int, Any]]] = {}
        self._streams: dict[int, tuple[socket.socket, Response, asyncio.Future[None]]] = {}
        self._idle_sockets = defaultdict[str, deque[tuple[socket.socket, float]]](deque)

    async def send_request(
        self,
        url: str,
        request_line: str,
        headers: Mapping[str, str],
        body: bytes,
        response: Response,
        silence_timeout_s: float,
    ) -> None:
        """Return once `response` is complete. Raises ConnectionFailedError or its error."""
        fields = {**headers, "Host": urlsplit(url).netloc, "Content-Length": len(body)}
        lines = f"{request_line} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())
        connection = None
        try:
            connection = self._take_idle_socket(url) or await self._connect_socket(url)
            async with asyncio.timeout(silence_timeout_s):
                await self._loop.sock_sendall(
                    connection, "\r\n".join([*lines, "", ""]).encode() + body
                )
            await self._read_response(connection, response, silence_timeout_s)
        except TimeoutError:
            raise SilenceTimeoutError(f"{url}: no response for {silence_timeout_s:g} s") from None
        except (OSError, ValueError) as error:
            raise ConnectionFailedError(f"{url}: {error}") from None
        finally:
            if (
                connection
                and response.is_complete
                and response.headers.get("connection") != "close"
            ):
                self._idle_sockets[url].append((connection, time.monotonic()))
            elif connection:
                connection.close()

    def _take_idle_socket(self, url: str) -> socket.socket | None:
        idle_sockets = self._idle_sockets[url]
        while idle_sockets and time.monotonic() - idle_sockets[0][1] > IDLE_CONNECTION_TIMEOUT_S:
            idle_sockets.popleft()[0].close()
        while idle_sockets:
            connection, poller = idle_sockets.pop()[0], select.poll()
            poller.register(connection, select.POLLIN)
            if not poller.poll(0):  # A readable one has been closed by the server.
                return connection
            connection.close()
        return None

    async def _connect_socket(self, url: str) -> socket.socket:
        """Try the host's addresses in order."""
        parts = urlsplit(url)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            addresses = await self._resolve_host(parts.hostname or "", parts.port or 80)
            for family, address in addresses:
                connection = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                try:
                    connection.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    await self._loop.sock_connect(connection, address)
                    break
                except BaseException as error:
                    connection.close()
                    if not isinstance(error, OSError) or address == addresses[-1][1]:
                        raise
        return connection

    async def _resolve_host(self, host: str, port: int) -> list[tuple[int, Any]]:
        if (host, port) not in self._addresses:
            results = await self._loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
            self._addresses[host, port] = [(result[0], result[4]) for result in results]
        return self._addresses[host, port]

    async def _read_response(
        self, connection: socket.socket, response: Response, silence_timeout_s: float
    ) -> None:
        outcome: asyncio.Future[None] = self._loop.create_future()
        self._streams[connection.fileno()] = connection, response, outcome
        self._epoll.register(connection, select.EPOLLIN)
        if not self._is_polling:
            self._poll_sockets()
        try:
            while not outcome.done():
                if (remaining_s := response.receive_unix_s + silence_timeout_s - time.time()) <= 0:
                    raise TimeoutError
                await asyncio.wait([outcome], timeout=remaining_s)
            outcome.result()
        finally:
            self._epoll.unregister(connection)
            del self._streams[connection.fileno()]

    def _poll_sockets(self) -> None:
        self._is_polling = bool(self._streams)
        if not self._is_polling:
            return
        self._loop.call_later(POLL_INTERVAL_S, self._poll_sockets)
        for descriptor, _ in self._epoll.poll(0):
            connection, response, outcome = self._streams[descriptor]
            if outcome.done():
                continue
            try:
                data, ancillary, _, _ = connection.recvmsg(MAX_READ_BYTES, _ANCILLARY_BYTES)
                if not data:
                    raise ConnectionError("the server closed the connection")
                if ancillary:
                    seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
                    response.receive_unix_s = seconds + nanoseconds / 1e9
                else:  # The kernel turns timestamps on asynchronously, for the first such socket.
                    response.receive_unix_s = time.time()
                response.feed_data(data)
            except Exception as error:
                outcome.set_exception(error)
            else:
                if response.is_complete:
                    outcome.set_result(None)
