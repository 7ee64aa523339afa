"""Reloads leases from their spill files, and copies the blocks of a cache out of either tier."""

import asyncio
import logging
import os
import time
from collections import Counter
from collections.abc import Callable

from stickymoe.errors import UnavailableError
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_jobs import COPY_BLOCKS, BlockCopy
from stickymoe.kv_cache.disk_queue import DiskQueue
from stickymoe.kv_cache.entry import CacheEntry, CacheLease, LoadProgress, Pool, count_blocks
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.spill_store import SpillStore, describe_blocks
from stickymoe.native.job_threads import BACKGROUND_NICENESS

logger = logging.getLogger(__name__)

_LOAD_THREAD_COUNT, _COPY_THREAD_COUNT = 4, 2


class SpillReader:
    """Used from one event loop. A turn's reads wait neither for writes nor for copies to peers."""

    def __init__(
        self,
        store: SpillStore,
        pool: Pool,
        counters: Counter[str],
        leases: LeaseManager,
        is_disk_stalled: Callable[[], bool],
    ) -> None:
        self.queue = DiskQueue("kv-reader", _LOAD_THREAD_COUNT)
        self.load_tasks: dict[CacheLease, asyncio.Task[bool]] = {}
        self._background_queue = DiskQueue("kv-copier", _COPY_THREAD_COUNT, BACKGROUND_NICENESS)
        self._store = store
        self._leases = leases
        self._pool = pool
        self._counters = counters
        self._is_disk_stalled = is_disk_stalled
        # Each lease that a thread writes to, with the blocks that its release left to that thread.
        self._running_reads: dict[CacheLease, list[int]] = {}

    @property
    def is_stalled(self) -> bool:
        return self.queue.is_stalled or self._background_queue.is_stalled

    async def close(self) -> None:
        if self.load_tasks:
            await asyncio.wait(self.load_tasks.values())
        self.queue.close()
        self._background_queue.close()

    async def load_lease(self, lease: CacheLease, progress: LoadProgress | None) -> bool:
        read = self._start_read(lease, progress)
        task = self.load_tasks[lease] = asyncio.create_task(self._finish_load(lease, read))
        return await asyncio.shield(task)

    def detach_stalled_blocks(self, lease: CacheLease) -> None:
        """Call before the release of `lease`, whose load may have timed out."""
        if lease in self._running_reads:
            self._running_reads[lease] = self._leases.detach_blocks(lease)

    async def copy_blocks(
        self, entry: CacheEntry, indices: range, layers: range, target: Pool, is_background: bool
    ) -> None:
        """Fill `target`, and zero the positions beyond the tokens of `entry`. Raises OSError.

        After an exception, a thread may still write to `target`.
        """
        queue = self._background_queue if is_background else self.queue
        version, token_count = entry.version, len(entry.token_ids) - indices.start * BLOCK_SIZE
        while entry.version == version:
            resident_ids = entry.block_ids[indices.start : indices.stop]
            if missing := range(len(resident_ids), len(indices)):
                if count_blocks(entry.saved_token_count) < indices.stop or entry.file is None:
                    raise OSError("the cache is neither in memory nor on disk")
                if self._is_disk_stalled():
                    raise OSError("the disk is stalled")
                run = describe_blocks(target, missing, layers.start)
                read = self._store.plan_read(entry.file, indices[missing.start], run)
                await queue.submit_job(read, target.size)
            if resident_ids or token_count < len(indices) * BLOCK_SIZE:
                copy = BlockCopy(
                    kind=COPY_BLOCKS,
                    source=describe_blocks(self._pool, resident_ids),
                    target=describe_blocks(target, range(len(indices)), layers.start),
                    token_count=token_count,
                    byte_positions=self._store.byte_positions,
                )
                await queue.submit_job(copy)
            # The blocks are not pinned: after an eviction, the copy may hold another cache's KV.
            current_ids = entry.block_ids[indices.start :][: len(resident_ids)]
            if entry.version == version and current_ids == resident_ids:
                return
        raise OSError("the cache changed during the read")

    def _start_read(
        self, lease: CacheLease, progress: LoadProgress | None
    ) -> asyncio.Future[None] | None:
        if lease.entry.file is None or self._is_disk_stalled():
            return None
        # A stalled read may outlive the caller's descriptor, whose number would then be reused.
        progress = progress and LoadProgress(progress.kv_lengths, os.dup(progress.wakeup_fd))
        first_block, token_count = len(lease.entry.block_ids), lease.num_cached_tokens
        block_ids = lease.block_table[first_block : count_blocks(token_count)].tolist()
        target = describe_blocks(self._pool, block_ids)
        read = self._store.plan_read(lease.entry.file, first_block, target, progress, token_count)
        byte_count, start_ns = len(block_ids) * self._pool[:, :1].size, time.monotonic_ns()

        def finish_read() -> None:
            if progress:
                os.close(progress.wakeup_fd)
            self._leases.free_detached_blocks(self._running_reads.pop(lease))
            if not read.status:
                self._counters["loaded_bytes"] += byte_count
                lease.load_times_ns = read.first_layer_ns - start_ns, read.last_layer_ns - start_ns

        result = self.queue.submit_job(read, byte_count, finish_read)
        self._running_reads[lease] = []
        return result

    async def _finish_load(self, lease: CacheLease, read: asyncio.Future[None] | None) -> bool:
        is_intact = False
        try:
            if read is None:
                raise OSError("the cache was dropped, or the disk is stalled")
            await read
            is_intact = True
        except OSError as error:
            if not lease.is_dropped:
                self._counters["failed_loads"] += 1
                logger.warning("spilled cache is unusable", extra={"error": str(error)})
            if lease in self._running_reads:
                raise UnavailableError(f"the home cannot load the cache: {error}") from None
        finally:
            del self.load_tasks[lease]
            self._leases.finish_load(lease, is_intact)
        return is_intact
