"""Calls with large payloads, whose bytes touch neither the event loop nor the GIL.

Each connection has a thread of low priority and one buffer, and carries one call at a time. A call
wakes each end's event loop once. See journal/cache-copies.md.
"""

import asyncio
import contextlib
import mmap
import select
import socket
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable

import numpy as np
import xxhash
from numpy.typing import NDArray

from stickymoe.native.atomic import create_lock
from stickymoe.native.job_threads import BACKGROUND_NICENESS, JobThreads
from stickymoe.tasks import TaskSet
from stickymoe.transport.emulation.site_link import SiteLink
from stickymoe.transport.sessions.bulk_io import (
    HEADER_BYTES,
    BulkExchange,
    LinkPacer,
    serve_bulk_exchanges,
)
from stickymoe.transport.sessions.endpoint import Session, SessionService
from stickymoe.transport.sessions.openssl import get_session_address
from stickymoe.transport.transport import Transport

MAX_METADATA_BYTES = 1 << 20
SILENCE_TIMEOUT_S = 5.0
IDLE_TIMEOUT_S = 10.0
"""An idle connection holds a thread, and the pages of its largest payload."""

BulkHandler = Callable[[str, memoryview, NDArray[np.uint8]], Awaitable[bytes]]
"""Maps a peer's name, metadata and payload to the response. The next call overwrites both."""


class BulkConnection:
    """Owns the socket of `session`. `payload` is page-aligned."""

    def __init__(
        self, session: Session, pacer: LinkPacer, max_payload_bytes: int, timeout_s: float
    ) -> None:
        self.is_closed = False
        self.payload = _map_pages(max_payload_bytes)
        self._tls = session.tls
        self._socket = socket.socket(fileno=session.tcp_socket.detach())
        self._header = _map_pages(HEADER_BYTES + MAX_METADATA_BYTES)
        self._sizes = self._header[:HEADER_BYTES].view(np.int64)
        self._metadata = self._header[HEADER_BYTES:].data
        self._timeout_s = timeout_s
        self._exchange = BulkExchange(
            fd=self._socket.fileno(),
            session_address=get_session_address(session.tls),
            pacer=pacer,
            header=self._header,
            max_metadata_bytes=MAX_METADATA_BYTES,
            payload=self.payload,
            max_payload_bytes=max_payload_bytes,
            timeout_ms=round(1000 * timeout_s),
            arguments=np.zeros(2, np.int32),
        )
        self._result: asyncio.Future[None] | None = None
        self._thread = JobThreads(
            "bulk", serve_bulk_exchanges, niceness=BACKGROUND_NICENESS, on_exit=self._free_session
        )
        self._thread.start()

    def close(self) -> None:
        """The thread may still use the descriptor, so it is the one that closes it."""
        if not self.is_closed:
            self.is_closed = True
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
            self._thread.close()
            self._finish_exchange()

    def is_closed_by_peer(self) -> bool:
        """Between two calls, the peer sends nothing else."""
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        return bool(poller.poll(0))

    async def exchange_messages(
        self, metadata: bytes | None, payload_bytes: int = 0, extra_timeout_s: float = 0.0
    ) -> tuple[memoryview, NDArray[np.uint8]]:
        """Send `metadata` and the start of `payload`, and return the peer's next message.

        Without `metadata`, nothing is sent. Raises ConnectionError.
        """
        if not self.is_closed:
            if metadata is not None:
                self._sizes[:] = len(metadata), payload_bytes
                self._metadata[: len(metadata)] = metadata
            self._exchange.has_output = metadata is not None
            self._exchange.response_timeout_ms = round(1000 * (self._timeout_s + extra_timeout_s))
            self._result = asyncio.get_running_loop().create_future()
            self._thread.submit_job(self._exchange, self._finish_exchange)
            await self._result
        if self.is_closed or not self._exchange.is_complete:
            raise ConnectionError("the bulk connection was closed, blocked or silent")
        metadata_bytes, payload_bytes = self._sizes.tolist()
        return self._metadata[:metadata_bytes], self.payload[:payload_bytes]

    def _finish_exchange(self) -> None:
        if self._result is not None and not self._result.done():
            self._result.set_result(None)

    def _free_session(self) -> None:
        """Also ends the reference cycles that would keep the buffers until a garbage collection."""
        self._socket.close()
        del self._thread, self._tls


class BulkService:
    """Both ends of the connections for `protocol`, between nodes of equal fingerprints."""

    def __init__(
        self, transport: Transport, protocol: str, max_payload_bytes: int, handler: BulkHandler
    ) -> None:
        self._transport = transport
        self._max_payload_bytes = max_payload_bytes
        self._handler = handler
        name = f"{protocol}/{xxhash.xxh3_128_hexdigest(transport.fingerprint.encode())}"
        self._service = SessionService([name.encode()], self._serve_session, TaskSet())
        self._pacers: dict[str, LinkPacer] = {}
        self._incoming: set[BulkConnection] = set()
        self._outgoing: dict[str, BulkConnection] = {}
        self._idle_timers: dict[str, asyncio.TimerHandle] = {}
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._is_running = False
        transport.subscribe_incoming_close(self._close_incoming_connections)
        transport.subscribe_reachability(self._close_if_unreachable)

    async def start(self) -> None:
        self._transport.sessions.add_service(self._service)
        self._is_running = True

    async def close(self) -> None:
        self._is_running = False
        for node in list(self._outgoing):
            self._close_outgoing_connection(node)
        await self._transport.sessions.remove_service(self._service)

    @contextlib.asynccontextmanager
    async def acquire_connection(self, node: str) -> AsyncIterator[BulkConnection]:
        """Callers take turns. An exception closes the connection, whose buffer may be in use."""
        async with self._locks[node]:
            if timer := self._idle_timers.pop(node, None):
                timer.cancel()
            try:
                if node not in self._outgoing or self._outgoing[node].is_closed_by_peer():
                    self._close_outgoing_connection(node)
                    await self._connect_to_node(node)
                yield self._outgoing[node]
            except BaseException:
                self._close_outgoing_connection(node)
                raise
            self._idle_timers[node] = asyncio.get_running_loop().call_later(
                IDLE_TIMEOUT_S, self._close_outgoing_connection, node
            )

    async def _connect_to_node(self, node: str) -> None:
        try:
            link = self._transport.get_link_state(self._transport.config.get_node(node).site)
        except KeyError:
            raise ConnectionError(f"node {node!r} is not in the cluster") from None
        if link.is_emulated:
            await asyncio.sleep(2 * link.rtt_ns / 1e9)  # The handshakes of TCP and TLS.
        session = await self._transport.sessions.open_session(node, self._service)
        with session.tcp_socket:
            if not self._is_running:
                raise ConnectionError("the bulk service is not running")
            self._outgoing[node] = self._create_connection(session)

    def _create_connection(self, session: Session) -> BulkConnection:
        transport, config = self._transport, self._transport.config
        site = config.get_node(session.peer_name).site
        link = SiteLink(transport.get_link_state(site))
        if site not in self._pacers:
            fragment_bytes = 0 if site == config.address.site else link.fragment_bytes
            self._pacers[site] = LinkPacer(
                link=link.state, fragment_bytes=fragment_bytes, lock=create_lock()
            )
        allowance_s = transport.get_timeout_allowance_s([session.peer_name])
        timeout_s = SILENCE_TIMEOUT_S + link.max_response_delay_s + allowance_s
        return BulkConnection(session, self._pacers[site], self._max_payload_bytes, timeout_s)

    async def _serve_session(self, session: Session) -> None:
        connection, response = self._create_connection(session), None
        self._incoming.add(connection)
        try:
            with contextlib.suppress(ConnectionError):
                while True:
                    request = await connection.exchange_messages(response, 0, IDLE_TIMEOUT_S)
                    response = await self._handler(session.peer_name, *request)
        finally:
            self._incoming.remove(connection)
            connection.close()

    def _close_incoming_connections(self) -> None:
        for connection in self._incoming:
            connection.close()

    def _close_if_unreachable(self, node: str, is_reachable: bool) -> None:
        if not is_reachable:
            self._close_outgoing_connection(node)

    def _close_outgoing_connection(self, node: str) -> None:
        if timer := self._idle_timers.pop(node, None):
            timer.cancel()
        if connection := self._outgoing.pop(node, None):
            connection.close()


def _map_pages(byte_count: int) -> NDArray[np.uint8]:
    """Return memory that becomes resident on first use."""
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    return np.frombuffer(mmap.mmap(-1, byte_count, flags=flags), np.uint8)
