"""Queues a node's transfers of log entries, so that a burst ends in order instead of all late."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager
from weakref import WeakValueDictionary

from stickymoe.errors import BusyError, UnavailableError

MAX_CALLS_PER_NODE = 32
MAX_LARGE_READS = 4
MAX_LARGE_READS_PER_TENANT = 3
QUEUE_TIMEOUT_S = 5.0


class TransferQueueError(BusyError, UnavailableError):
    """Clients get `busy`. Callers that tolerate an unavailable log also tolerate this error."""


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
    """Each limit raises TransferQueueError after a wait of QUEUE_TIMEOUT_S."""

    def __init__(self) -> None:
        self._call_semaphores = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_CALLS_PER_NODE)
        )
        self._large_read_semaphore = asyncio.Semaphore(MAX_LARGE_READS)
        self._tenant_semaphores = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_LARGE_READS_PER_TENANT)
        )
        self._activities = WeakValueDictionary[str, TransferActivity]()

    def get_activity(self, key: str) -> TransferActivity:
        return self._activities.setdefault(key, TransferActivity())

    @asynccontextmanager
    async def limit_calls(self, node: str, key: str) -> AsyncIterator[None]:
        semaphore = self._call_semaphores[node]
        with self.get_activity(key).track_transfer():
            await _acquire_semaphore(semaphore, f"transfers of turns with node {node}")
            try:
                yield
            finally:
                semaphore.release()

    @asynccontextmanager
    async def limit_large_reads(self, key: str) -> AsyncIterator[None]:
        """`key` begins with its tenant's name and a slash."""
        tenant_semaphore = self._tenant_semaphores[key.partition("/")[0]]
        with ExitStack() as cleanup:
            with self.get_activity(key).track_transfer():
                await _acquire_semaphore(tenant_semaphore, "large reads of the tenant")
                cleanup.callback(tenant_semaphore.release)
                await _acquire_semaphore(self._large_read_semaphore, "reads of large dialogues")
                cleanup.callback(self._large_read_semaphore.release)
            yield


async def _acquire_semaphore(semaphore: asyncio.Semaphore, description: str) -> None:
    try:
        async with asyncio.timeout(QUEUE_TIMEOUT_S):
            await semaphore.acquire()
    except TimeoutError:
        raise TransferQueueError(f"too many {description} are waiting") from None
