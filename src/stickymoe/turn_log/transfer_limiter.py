"""Queues a node's transfers of log entries, so that a burst ends in order instead of all late."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from weakref import WeakValueDictionary

from stickymoe.errors import LogQueueError
from stickymoe.timeouts import LogTimeouts

MAX_CALLS_PER_NODE = 32
MAX_LARGE_READS = 4
MAX_LARGE_READS_PER_TENANT = 3


class TransferActivity:
    """The queued and running transfers of one key, and the loop time of the last success."""

    def __init__(self) -> None:
        self.pending_count = 0
        self.last_success_s = 0.0

    @contextmanager
    def track_transfer(self) -> Iterator[None]:
        self.pending_count += 1
        try:
            yield
            self.last_success_s = asyncio.get_running_loop().time()
        finally:
            self.pending_count -= 1


class TransferLimiter:
    """Each limit raises LogQueueError after a wait of `transfer_queue_s`."""

    def __init__(self, timeouts: LogTimeouts) -> None:
        self._timeouts = timeouts
        self._call_semaphores = defaultdict[tuple[str, bool], asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_CALLS_PER_NODE)
        )
        self._large_read_tenants: list[str] = []
        self._large_read_ended = asyncio.Event()
        self._tenant_queues = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._activities = WeakValueDictionary[str, TransferActivity]()

    def get_activity(self, key: str) -> TransferActivity:
        return self._activities.setdefault(key, TransferActivity())

    @asynccontextmanager
    async def limit_calls(self, node: str, key: str, is_write: bool) -> AsyncIterator[None]:
        """Reads and writes load opposite directions of a link, so each has its own limit."""
        semaphore = self._call_semaphores[node, is_write]
        with self.get_activity(key).track_transfer():
            async with _limit_wait(
                f"transfers of turns with node {node}", self._timeouts.transfer_queue_s
            ):
                await semaphore.acquire()
            try:
                yield
            finally:
                semaphore.release()

    @asynccontextmanager
    async def limit_large_reads(self, key: str) -> AsyncIterator[None]:
        """`key` begins with its tenant's name and a slash."""
        tenant = key.partition("/")[0]
        with self.get_activity(key).track_transfer():
            async with (
                _limit_wait(
                    "of the tenant's reads of large dialogues", self._timeouts.transfer_queue_s
                ),
                self._tenant_queues[tenant],
            ):
                while not self._may_start_large_read(tenant):
                    self._large_read_ended.clear()
                    await self._large_read_ended.wait()
        self._large_read_tenants.append(tenant)
        try:
            yield
        finally:
            self._large_read_tenants.remove(tenant)
            self._large_read_ended.set()

    def _may_start_large_read(self, tenant: str) -> bool:
        """A tenant's only large read does not wait for those of other tenants."""
        tenant_count = self._large_read_tenants.count(tenant)
        has_capacity = len(self._large_read_tenants) < MAX_LARGE_READS
        return tenant_count < MAX_LARGE_READS_PER_TENANT and (has_capacity or not tenant_count)


@asynccontextmanager
async def _limit_wait(description: str, timeout_s: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise LogQueueError(f"too many {description} are waiting") from None
