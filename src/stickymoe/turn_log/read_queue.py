"""Queues a burst of reads at their own node, where they wait without a vote's timeout."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager

MAX_RUNNING_READS = 256
# A read of an unavailable shard then no longer delays those of other shards.
MAX_SLOT_TIME_S = 1.0


class ReadQueue:
    """`last_success_s` is the loop time at which a quorum read last succeeded."""

    def __init__(self) -> None:
        self.last_success_s = 0.0
        self._semaphore = asyncio.Semaphore(MAX_RUNNING_READS)

    @asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        await self._semaphore.acquire()
        with ExitStack() as slot:
            slot.callback(self._semaphore.release)
            slot.callback(loop.call_later(MAX_SLOT_TIME_S, slot.close).cancel)
            yield
