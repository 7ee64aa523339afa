"""A barrier over TCP, which keeps the shards of one run in the same phase.

Shard 0 listens, and every other shard keeps one connection to it. A message is one line with an
integer: a waiting shard sends its index, and shard 0 releases all of them with its Unix time in
nanoseconds. A shard that exits closes its connection, which fails the others at their next wait,
unless they tolerate failures. Without shard 0, each of them then continues by its own clock.
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator, Iterator

from stickymoe.bench.progress import print_status
from stickymoe.errors import UsageError

CONNECT_TIMEOUT_S = 600.0
TOLERANT_CONNECT_TIMEOUT_S = 30.0
_REDIAL_DELAY_S = 0.2
# A machine that is lost without closing its connection fails it after 20 s.
_KEEPALIVE_OPTIONS = {
    socket.TCP_KEEPIDLE: 5,
    socket.TCP_KEEPINTVL: 5,
    socket.TCP_USER_TIMEOUT: 20_000,
}

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class ShardBarrier:
    """With no connections, as in an unsharded run, it never blocks."""

    def __init__(
        self, shard_index: int, connections: list[_Connection], tolerates_failures: bool = False
    ) -> None:
        self._shard_index = shard_index
        self._connections = connections.copy()
        self._tolerates_failures = tolerates_failures

    async def wait_for_shards(self) -> float:
        """Block until every shard waits. Return the same Unix time, by shard 0's clock, to all."""
        if self._shard_index == 0:
            return await self._release_shards() / 1e9
        await self._send_integer(self._shard_index)
        return next(iter(await self._receive_integers()), time.time_ns()) / 1e9

    async def _release_shards(self) -> int:
        indices = sorted([0, *await self._receive_integers()])
        if indices != list(range(len(indices))) and not self._tolerates_failures:
            raise UsageError(f"--barrier: expected each shard once, but got shards {indices}")
        release_ns = time.time_ns()
        await self._send_integer(release_ns)
        return release_ns

    async def _send_integer(self, value: int) -> None:
        for connection in self._connections.copy():
            with self._handle_failure(connection):
                if connection[1].is_closing():
                    raise ConnectionError
                connection[1].write(b"%d\n" % value)
                await connection[1].drain()

    async def _receive_integers(self) -> list[int]:
        values = []
        for connection in self._connections.copy():
            with self._handle_failure(connection):
                values.append(int(await connection[0].readline()))
        return values

    @contextlib.contextmanager
    def _handle_failure(self, connection: _Connection) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError):
            message = "--barrier: another shard has exited or sent invalid data"
            if not self._tolerates_failures:
                raise UsageError(message) from None
            print_status(f"Warning: {message}")
            self._connections.remove(connection)


@contextlib.asynccontextmanager
async def open_barrier(
    address: tuple[str, int] | None,
    shard_index: int,
    shard_count: int,
    tolerates_failures: bool = False,
) -> AsyncIterator[ShardBarrier]:
    """Connect all shards, which may start in any order. `address` is shard 0's host and port."""
    if address is None:
        yield ShardBarrier(0, [])
        return
    connections: list[_Connection] = []
    timeout_s = TOLERANT_CONNECT_TIMEOUT_S if tolerates_failures else CONNECT_TIMEOUT_S
    try:
        try:
            async with asyncio.timeout(timeout_s):
                if shard_index == 0:
                    await _accept_shards(address, shard_count - 1, connections)
                else:
                    connections.append(await _dial_first_shard(address))
        except TimeoutError:
            message = f"--barrier: shards missing after {timeout_s:g} s"
            if not tolerates_failures:
                raise UsageError(message) from None
            print_status(f"Warning: {message}")
        except OSError as error:
            raise UsageError(f"cannot use --barrier={address[0]}:{address[1]}: {error}") from None
        for _, writer in connections:
            _enable_keepalive(writer.get_extra_info("socket"))
        yield ShardBarrier(shard_index, connections, tolerates_failures)
    finally:
        for _, writer in connections:
            writer.close()


def _enable_keepalive(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):  # The peer has closed it already.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEPALIVE_OPTIONS.items():
            connection.setsockopt(socket.IPPROTO_TCP, name, value)


async def _accept_shards(
    address: tuple[str, int], peer_count: int, connections: list[_Connection]
) -> None:
    accepted = asyncio.Queue[_Connection]()
    server = await asyncio.start_server(lambda *streams: accepted.put_nowait(streams), *address)
    with contextlib.closing(server):
        for _ in range(peer_count):
            connections.append(await accepted.get())


async def _dial_first_shard(address: tuple[str, int]) -> _Connection:
    while True:
        try:
            return await asyncio.open_connection(*address)
        except ConnectionError:
            await asyncio.sleep(_REDIAL_DELAY_S)
