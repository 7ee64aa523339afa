"""Reloads leases from their spill files, and copies the blocks of a cache out of either tier."""

import asyncio
import itertools
import logging
import math
import os
import time
from collections import Counter
from collections.abc import Callable

import numpy as np

from stickymoe.errors import UnavailableError
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.disk_jobs import COPY_BLOCKS, BlockCopy
from stickymoe.kv_cache.disk_queue import DiskQueue
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    LoadProgress,
    Pool,
    SpillFile,
    count_blocks,
)
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.spill_store import SpillStore, describe_blocks
from stickymoe.native.job_threads import BACKGROUND_NICENESS

logger = logging.getLogger(__name__)

_LOAD_THREAD_COUNT, _COPY_THREAD_COUNT = 4, 2
# One thread's requests leave the disk idle, so several threads share a load of at least this size.
_MIN_LARGE_LOAD_BYTES, _LARGE_LOAD_THREAD_COUNT = 32 << 20, 8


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
        self._large_load_queue = DiskQueue("kv-reader", _LARGE_LOAD_THREAD_COUNT)
        self._queues = self.queue, self._background_queue, self._large_load_queue
        self._store = store
        self._leases = leases
        self._pool = pool
        self._counters = counters
        self._is_disk_stalled = is_disk_stalled
        # Each lease that a thread writes to, with the blocks that its release left to that thread.
        self._running_reads: dict[CacheLease, list[int]] = {}

    @property
    def is_stalled(self) -> bool:
        return any(queue.is_stalled for queue in self._queues)

    def start(self) -> None:
        """A thread that failed to start later would look like a stalled disk."""
        for queue in self._queues:
            queue.threads.start()

    async def close(self) -> None:
        if self.load_tasks:
            await asyncio.wait(self.load_tasks.values())
        for queue in self._queues:
            queue.close()

    async def load_lease(
        self, lease: CacheLease, file: SpillFile | None, progress: LoadProgress | None
    ) -> bool:
        reads = self._start_reads(lease, file, progress)
        task = self.load_tasks[lease] = asyncio.create_task(self._finish_load(lease, reads))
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
                reads = []
                for run in entry.file.split_blocks(indices[missing.start :]):
                    target_ids = range(run.start - indices.start, run.stop - indices.start)
                    blocks = describe_blocks(target, target_ids, layers.start)
                    reads.append(self._store.plan_read(entry.file, run.start, blocks))
                for read in reads:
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

    def _start_reads(
        self, lease: CacheLease, file: SpillFile | None, progress: LoadProgress | None
    ) -> list[asyncio.Future[None]]:
        if file is None or self._is_disk_stalled():
            return []
        # A stalled read may outlive the caller's descriptor, whose number would then be reused.
        progress = progress and LoadProgress(progress.kv_lengths, os.dup(progress.wakeup_fd))
        indices = range(len(lease.entry.block_ids), count_blocks(lease.num_cached_tokens))
        byte_count, start_ns = len(indices) * self._pool[:, :1].size, time.monotonic_ns()
        queue, step = self.queue, len(indices)
        if byte_count >= _MIN_LARGE_LOAD_BYTES:
            queue, step = self._large_load_queue, math.ceil(step / _LARGE_LOAD_THREAD_COUNT)
        parts = file.split_blocks(indices)
        runs = [range(start, part.stop)[:step] for part in parts for start in part[::step]]
        pending_counts = np.full(len(self._pool), len(runs), np.int64)
        reads = []
        for run in runs:
            target = describe_blocks(self._pool, lease.block_table[run.start : run.stop])
            arguments = progress, lease.num_cached_tokens, pending_counts
            reads.append(self._store.plan_read(file, run.start, target, *arguments))
        finished_counts = itertools.count(1)

        def finish_read() -> None:
            if next(finished_counts) < len(reads):
                return
            if progress:
                os.close(progress.wakeup_fd)
            if detached_ids := self._running_reads.pop(lease):
                self._leases.free_detached_blocks(detached_ids)
            if not pending_counts.any():
                self._counters["loaded_bytes"] += byte_count
                lease.load_times_ns = (
                    max(read.first_layer_ns for read in reads) - start_ns,
                    max(read.last_layer_ns for read in reads) - start_ns,
                )

        self._running_reads[lease] = []
        return [queue.submit_job(read, byte_count, finish_read) for read in reads]

    async def _finish_load(self, lease: CacheLease, reads: list[asyncio.Future[None]]) -> bool:
        is_intact = False
        try:
            if not reads:
                raise OSError("the cache was dropped, or the disk is stalled")
            for result in filter(None, await asyncio.gather(*reads, return_exceptions=True)):
                raise OSError(str(result))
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
