"""A barrier over TCP, which keeps the shards of one run in the same phase.

Shard 0 listens, and every other shard keeps one connection to it. A message is one line with an
integer: a waiting shard sends its index, and shard 0 releases all of them with its Unix time in
nanoseconds. A shard that exits closes its connection, which fails the others at their next wait.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from stickymoe.errors import UsageError

CONNECT_TIMEOUT_S = 600.0
_REDIAL_DELAY_S = 0.2

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class ShardBarrier:
    """With no connections, as in an unsharded run, it never blocks."""

    def __init__(self, shard_index: int, connections: list[_Connection]) -> None:
        self._shard_index = shard_index
        self._connections = connections

    async def wait_for_shards(self) -> float:
        """Block until every shard waits. Return the same Unix time, by shard 0's clock, to all."""
        try:
            if self._shard_index == 0:
                return await self._release_shards() / 1e9
            await self._send_integer(self._shard_index)
            return (await self._receive_integers())[0] / 1e9
        except (OSError, ValueError):
            raise UsageError("--barrier: another shard has exited or sent invalid data") from None

    async def _release_shards(self) -> int:
        indices = sorted([0, *await self._receive_integers()])
        if indices != list(range(len(indices))):
            raise UsageError(f"--barrier: expected each shard once, but got shards {indices}")
        release_ns = time.time_ns()
        await self._send_integer(release_ns)
        return release_ns

    async def _send_integer(self, value: int) -> None:
        for _, writer in self._connections:
            writer.write(b"%d\n" % value)
            await writer.drain()

    async def _receive_integers(self) -> list[int]:
        return [int(await reader.readline()) for reader, _ in self._connections]


@contextlib.asynccontextmanager
async def open_barrier(
    address: tuple[str, int] | None, shard_index: int, shard_count: int
) -> AsyncIterator[ShardBarrier]:
    """Connect all shards, which may start in any order. `address` is shard 0's host and port."""
    if address is None:
        yield ShardBarrier(0, [])
        return
    connections: list[_Connection] = []
    try:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                if shard_index == 0:
                    await _accept_shards(address, shard_count - 1, connections)
                else:
                    connections.append(await _dial_first_shard(address))
        except TimeoutError:
            raise UsageError(f"--barrier: shards missing after {CONNECT_TIMEOUT_S:g} s") from None
        except OSError as error:
            raise UsageError(f"cannot use --barrier={address[0]}:{address[1]}: {error}") from None
        yield ShardBarrier(shard_index, connections)
    finally:
        for _, writer in connections:
            writer.close()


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
