"""Queues a burst of reads at their own node, where they wait without a vote's timeout."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager

from stickymoe.timeouts import LogTimeouts

MAX_RUNNING_READS = 256


class ReadQueue:
    """Grants slots round-robin among replica sets, and in FIFO order within each.

    `last_success_s` has the loop time at which a quorum read of each replica set last succeeded.
    """

    def __init__(self, timeouts: LogTimeouts) -> None:
        self._timeouts = timeouts
        self.last_success_s: dict[frozenset[str], float] = {}
        self._free_slot_count = MAX_RUNNING_READS
        self._waiters: dict[frozenset[str], deque[asyncio.Future[None]]] = {}

    @asynccontextmanager
    async def acquire_slot(self, members: frozenset[str]) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        if self._free_slot_count:
            self._free_slot_count -= 1
        else:
            await self._wait_for_slot(members)
        with ExitStack() as slot:
            slot.callback(self._release_slot)
            slot.callback(loop.call_later(self._timeouts.read_slot_s, slot.close).cancel)
            yield

    async def _wait_for_slot(self, members: frozenset[str]) -> None:
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(members, deque()).append(waiter)
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():  # The slot was granted before the cancellation.
                self._release_slot()
            raise

    def _release_slot(self) -> None:
        while self._waiters:
            members = next(iter(self._waiters))
            waiters = self._waiters.pop(members)
            while waiters and waiters[0].cancelled():
                waiters.popleft()
            if waiters:
                waiters.popleft().set_result(None)
                self._waiters[members] = waiters
                return
        self._free_slot_count += 1
