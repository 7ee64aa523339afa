"""Runs the writes and deletions that `DiskPlanner` plans, and fits its disk limit to the disk."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from stickymoe.kv_cache.disk_jobs import BlockRun
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.disk_queue import DiskQueue
from stickymoe.kv_cache.entry import CacheEntry, Checksums, Pool, SpillFile, TokenIds, count_blocks
from stickymoe.kv_cache.index import CacheIndex, SpillWrite
from stickymoe.kv_cache.provenance import Sites
from stickymoe.kv_cache.spill_store import SpillStore, describe_blocks, get_disk_sizes
from stickymoe.native.job_threads import BACKGROUND_NICENESS
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s

logger = logging.getLogger(__name__)

DISK_RETRY_INTERVAL_S = 30.0
DELETE_RETRY_INTERVAL_S = 10.0
DISK_CHECK_INTERVAL_S = 2.0
# Spill files leave the lesser of these free, for the growth of the turn log.
MIN_FREE_BYTES, MIN_FREE_FRACTION = 256 << 20, 0.1

_CLOSE_TIMEOUT_S = 5.0


class SpillWriter:
    """Used from one event loop. One thread keeps writes and deletions in order."""

    def __init__(
        self,
        store: SpillStore,
        pool: Pool,
        counters: Counter[str],
        index: CacheIndex,
        planner: DiskPlanner,
        create_tag: Callable[[str], str],
        is_read_stalled: Callable[[], bool],
    ) -> None:
        self.queue = DiskQueue("kv-writer", 1, BACKGROUND_NICENESS)
        self._store = store
        self._index = index
        self._planner = planner
        self._pool = pool
        self._counters = counters
        self._create_tag = create_tag
        self._is_read_stalled = is_read_stalled
        self._disk_bytes = self._max_disk_bytes = self._planner.disk_limit_bytes
        self._write_task: asyncio.Task[None] | None = None
        self._restore_timer: asyncio.TimerHandle | None = None
        self._are_writes_paused = self._is_closing = self._is_closed = False
        self._tasks = TaskSet()

    @property
    def is_disk_stalled(self) -> bool:
        return self.queue.is_stalled or self._is_read_stalled()

    async def start(self, is_log_disk_full: Callable[[], bool]) -> None:
        await self._fit_limit_to_disk()
        self._tasks.spawn_essential_task(self._free_space_for_log(is_log_disk_full))

    async def close(self) -> None:
        """Write the recent caches, so that the next process finds them on disk."""
        self._planner.require_writes()
        self.start_writes()
        if self._write_task:
            await asyncio.wait([self._write_task], timeout=_CLOSE_TIMEOUT_S)
        self._is_closing = True
        await self.wait_for_writes()
        self._is_closed = True
        await self._tasks.cancel_tasks()
        self.queue.close()

    async def wait_for_writes(self) -> None:
        """Also waits for the deletions so far, unless the disk is stalled."""
        while self._write_task:
            await asyncio.wait([self._write_task])
        with contextlib.suppress(OSError):
            await self._measure_disk()

    def start_writes(self) -> None:
        if self._write_task is None and (write := self._plan_write()):
            self._write_task = asyncio.create_task(self._run_writes(write))

    def rewrite_manifest(self, entry: CacheEntry) -> None:
        """Call after a change of the key, or a cut of the tokens, of an idle cache."""
        if entry.file and not self._planner.is_writing(entry):  # A running write ends with this.
            self._tasks.spawn_task(self._drop_unless_written(entry, self._submit_manifest(entry)))

    async def append_to_file(
        self, key: str, token_ids: TokenIds, blocks: Pool, is_standby: bool, source_sites: Sites
    ) -> bool:
        """Write the last blocks of `token_ids`. After any result, the caller may reuse `blocks`."""
        block_count = count_blocks(len(token_ids))
        first_block = block_count - blocks.shape[1]
        if not self._can_write():
            return False
        entry = self._planner.start_append(key, first_block, block_count, time.monotonic())
        if entry is None or (file := entry.file) is None:
            return False
        version, entry.is_standby = entry.version, is_standby
        entry.add_source_sites(source_sites)
        source = describe_blocks(blocks, range(blocks.shape[1]))
        intact_count = np.array([len(token_ids)], np.int64)
        try:
            result, checksums = self._submit_write(file, source, key, token_ids, intact_count)
            await result
            self._counters["written_bytes"] += blocks.size
            if is_stored := entry.version == version and entry.file is file:  # No turn or drop.
                entry.token_ids = token_ids.copy()
                file.token_count, file.checksums = len(token_ids), checksums.copy()
            return is_stored
        except OSError as error:
            self._counters["failed_writes"] += 1
            logger.warning("cannot write a copied cache", extra={"error": str(error)})
            self._reduce_disk_limit()
            return False
        finally:
            intact_count[0] = 0  # After a timeout or a cancellation, the job has yet to run.
            if entry.version == version and entry.file is file:
                self._index.set_standby(key, is_standby)  # Also drops an entry without tokens.

    def delete_file(self, file: SpillFile) -> None:
        def retry_if_failed() -> None:
            if deletion.status:
                logger.warning("cannot delete a spill file", extra={"errno": deletion.status})
                loop = asyncio.get_running_loop()
                loop.call_later(DELETE_RETRY_INTERVAL_S, self.delete_file, file)

        if self._is_closed:
            self._store.delete_files(file.name)
        else:
            deletion = self._store.plan_deletion(file)
            self.queue.submit_job(deletion, on_finished=retry_if_failed).cancel()

    def _submit_write(
        self,
        file: SpillFile,
        source: BlockRun,
        key: str,
        token_ids: TokenIds,
        intact_count: NDArray[np.int64],
    ) -> tuple[asyncio.Future[None], Checksums]:
        tag = self._create_tag(key)
        job, checksums = self._store.plan_write(file, source, key, token_ids, tag, intact_count)
        return self.queue.submit_job(job, source.block_count * self._pool[:, :1].size), checksums

    def _submit_manifest(self, entry: CacheEntry) -> asyncio.Future[None]:
        assert entry.file is not None
        token_ids = entry.token_ids[: entry.file.token_count]
        source, intact_count = describe_blocks(self._pool, []), np.array([len(token_ids)], np.int64)
        return self._submit_write(entry.file, source, entry.key, token_ids, intact_count)[0]

    def _plan_write(self) -> SpillWrite | None:
        return self._planner.start_write(time.monotonic()) if self._can_write() else None

    def _can_write(self) -> bool:
        return not (self._is_closing or self._are_writes_paused or self.is_disk_stalled)

    async def _run_writes(self, write: SpillWrite | None) -> None:
        try:
            while write:
                try:
                    await self._write_cache(write)
                except Exception as error:
                    self._counters["failed_writes"] += 1
                    logger.warning("cannot spill a cache", extra={"error": str(error)})
                    # If the lower limit has not helped, further attempts would delete every file.
                    self._are_writes_paused = self._planner.disk_limit_bytes < self._disk_bytes
                    if not self._are_writes_paused:
                        self._reduce_disk_limit()
                write = self._plan_write()
        finally:
            self._write_task = None

    async def _write_cache(self, write: SpillWrite) -> None:
        entry, file = write.entry, write.file
        try:
            await self._write_prefix(write)
            if entry.file is not file or write.is_empty:  # It was dropped, or cut to nothing.
                return
            key, token_ids = entry.key, entry.token_ids[: write.token_count]
            block_ids = write.block_ids[: max(count_blocks(len(token_ids)) - write.first_block, 0)]
            await self._write_blocks(file, block_ids, key, token_ids, write)
        except BaseException:
            write.token_count = 0
            raise
        finally:
            self._planner.finish_write(write)
        if entry.file is file and (entry.key, file.token_count) != (key, len(token_ids)):
            await self._submit_manifest(entry)  # The cache was cut or renamed during the write.

    async def _write_prefix(self, write: SpillWrite) -> None:
        """If the cache is cut into its prefix meanwhile, both files are deleted."""
        entry, file = write.entry, write.file
        if file.prefix is None or entry.file is not file or write.is_empty:
            return
        prefix_file = file.prefix.file
        if write.prefix_block_ids:
            token_ids = entry.token_ids[: prefix_file.token_count]
            await self._write_blocks(prefix_file, write.prefix_block_ids, "", token_ids, write)
        if not len(file.checksums):
            file.checksums = prefix_file.checksums

    async def _write_blocks(
        self,
        file: SpillFile,
        block_ids: list[int],
        key: str,
        token_ids: TokenIds,
        write: SpillWrite,
    ) -> None:
        source = describe_blocks(self._pool, block_ids)
        result, checksums = self._submit_write(file, source, key, token_ids, write.intact_count)
        await result
        file.checksums = checksums.copy()
        self._counters["written_bytes"] += len(block_ids) * self._pool[:, :1].size

    async def _drop_unless_written(self, entry: CacheEntry, write: asyncio.Future[None]) -> None:
        """No deletion would reach a file that has a former key, or tokens that were cut."""
        try:
            await write
        except OSError:
            if self._index.entries.get(entry.key) is entry:
                self._index.drop(entry.key)

    async def _free_space_for_log(self, is_log_disk_full: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(DISK_CHECK_INTERVAL_S))
            if self._index.disk_used_bytes and is_log_disk_full():
                self._reduce_disk_limit()
            await self._fit_limit_to_disk()

    async def _measure_disk(self) -> tuple[int, int]:
        """Return the total and the free bytes after the queued writes and deletions."""
        if self._is_closed or self.is_disk_stalled:
            raise OSError("the cache is closed, or its disk is stalled")
        measurement = self._store.plan_measurement()
        await self.queue.submit_job(measurement)
        return get_disk_sizes(measurement)

    async def _fit_limit_to_disk(self) -> None:
        used_bytes = self._index.disk_used_bytes
        try:
            total_bytes, free_bytes = await self._measure_disk()
        except OSError:
            return
        spare_bytes = free_bytes - min(MIN_FREE_BYTES, int(total_bytes * MIN_FREE_FRACTION))
        is_reduced = self._planner.disk_limit_bytes < self._disk_bytes
        self._disk_bytes = min(max(used_bytes + spare_bytes, 0), self._max_disk_bytes)
        if not is_reduced or self._disk_bytes < self._planner.disk_limit_bytes:
            self._planner.disk_limit_bytes = self._disk_bytes
            self._planner.free_disk_space(0, time.monotonic(), kept_file=None)

    def _reduce_disk_limit(self) -> None:
        """Lower the limit below the current use for a while, to leave space for the turn log."""
        self._planner.disk_limit_bytes = self._index.disk_used_bytes * 9 // 10
        self._planner.free_disk_space(0, time.monotonic(), kept_file=None)
        if self._restore_timer is not None:
            self._restore_timer.cancel()
        loop = asyncio.get_running_loop()
        self._restore_timer = loop.call_later(DISK_RETRY_INTERVAL_S, self._restore_disk_limit)

    def _restore_disk_limit(self) -> None:
        self._planner.disk_limit_bytes = self._disk_bytes
        self._are_writes_paused = False
        self.start_writes()
