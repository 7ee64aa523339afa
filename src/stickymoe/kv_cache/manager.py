"""A node's KV cache: owns the block pool, and runs the disk I/O that `CacheIndex` plans."""

import asyncio
import contextlib
import logging
import math
import os
import shutil
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.errors import UnavailableError
from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kv_cache.block_mask import BlockMask
from stickymoe.kv_cache.block_reader import BlockReader
from stickymoe.kv_cache.direct_io import map_anonymous_pages
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    LoadProgress,
    Pool,
    SpillFile,
    TokenIds,
    count_blocks,
)
from stickymoe.kv_cache.eviction import get_cost_aware_weight
from stickymoe.kv_cache.index import CacheIndex, SpillWrite
from stickymoe.kv_cache.io_watchdog import IoWatchdog
from stickymoe.kv_cache.prefault import Prefaulter
from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix
from stickymoe.kv_cache.spill_store import SpillStore
from stickymoe.model.config import ModelConfig
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s

__all__ = ["CacheLease", "CacheUsage", "KvCacheManager"]

logger = logging.getLogger(__name__)

DISK_RETRY_INTERVAL_S = 30.0
DELETE_RETRY_INTERVAL_S = 10.0
DISK_CHECK_INTERVAL_S = 2.0
# Spill files leave the lesser of these free, for the growth of the turn log.
MIN_FREE_BYTES, MIN_FREE_FRACTION = 256 << 20, 0.1

_CLOSE_TIMEOUT_S = 5.0


class CacheUsage(msgspec.Struct, frozen=True):
    """Current sizes, then counters since the start. `memory_used_bytes` includes the leases."""

    memory_bytes: int
    memory_used_bytes: int
    leased_bytes: int
    disk_bytes: int
    disk_used_bytes: int
    cache_count: int
    lease_count: int
    shared_bytes: int
    discarded_tokens: int
    written_bytes: int = 0
    loaded_bytes: int = 0
    failed_writes: int = 0
    failed_loads: int = 0
    received_bytes: int = 0


class KvCacheManager:
    """Used from one event loop. `pool` has the shape [layer, block, block bytes]."""

    def __init__(
        self,
        model_config: ModelConfig,
        fingerprint: str,
        memory_bytes: int,
        disk_bytes: int,
        directory: Path,
    ) -> None:
        block_bytes = get_block_bytes(model_config)
        self._stride_bytes = model_config.num_layers * block_bytes
        block_count = memory_bytes // self._stride_bytes
        memory = map_anonymous_pages(block_count * self._stride_bytes)
        self.pool: Pool = memory.reshape(model_config.num_layers, block_count, block_bytes)
        self.prefaulter = Prefaulter(self.pool)
        self._directory = directory
        self._disk_bytes = self._max_disk_bytes = disk_bytes
        self._mask = BlockMask(model_config)
        self._store = store = SpillStore(directory, model_config, fingerprint)
        self.layer_groups = store.layer_groups
        self._index = CacheIndex(
            block_count, disk_bytes, get_cost_aware_weight, store.get_file_bytes, self._delete_file
        )
        # One thread keeps writes and deletions in order. Reloads do not wait behind them.
        self._writer = ThreadPoolExecutor(1, "kv-writer")
        self._reader = BlockReader()
        self._write_task: asyncio.Task[None] | None = None
        self._load_tasks: dict[CacheLease, asyncio.Task[bool]] = {}
        self._counters: Counter[str] = Counter()
        self._is_closed = False
        self.epoch = ""
        """Identifies the known integrity failures. KV from another epoch may be wrong."""
        self.is_log_disk_full: Callable[[], bool] = lambda: False
        """While this is true, spill files are deleted to make space for the turn log."""
        self._restore_timer: asyncio.TimerHandle | None = None
        self._are_writes_paused = False
        self._watchdog = IoWatchdog()
        self._stalled_reads: dict[CacheLease, Future[None]] = {}
        self._tasks = TaskSet()

    @property
    def is_disk_stalled(self) -> bool:
        return self._watchdog.is_stalled

    async def start(self) -> None:
        """Recover the caches that an earlier process spilled. Call it before the first lease."""
        loop = asyncio.get_running_loop()
        entries = await loop.run_in_executor(self._writer, self._store.recover_entries, self.epoch)
        for entry in entries:
            self._index.add_recovered_entry(entry)
        self._index.free_disk_space(0, time.monotonic(), kept_file=None)
        self.prefaulter.extend_resident_range(0)
        await self.prefaulter.wait_until_resident()
        self._reader.start()
        await self._fit_limit_to_disk()
        self._tasks.spawn_essential_task(self._free_space_for_log())

    async def close(self) -> None:
        """Write the recent caches, so that the next process finds them on disk."""
        self._index.require_writes()
        self._start_writes()
        if self._write_task:
            await asyncio.wait([self._write_task], timeout=_CLOSE_TIMEOUT_S)
        self._is_closed = True
        await asyncio.gather(*filter(None, [self._write_task, *self._load_tasks.values()]))
        with contextlib.suppress(OSError, RuntimeError):  # RuntimeError: it is already closed.
            await self._watchdog.wait_for_io(self._writer.submit(int))  # Follows all deletions.
        await self._tasks.cancel_tasks()
        self._reader.close()
        for executor in (self._writer, self.prefaulter.executor):
            await asyncio.to_thread(executor.shutdown, wait=not self.is_disk_stalled)

    def subscribe_keys(
        self, on_added: Callable[[str], None], on_removed: Callable[[str], None]
    ) -> None:
        """Report each key whose cache is created, by any means, or removed. Precedes `start`."""
        self._index.on_key_added, self._index.on_key_removed = on_added, on_removed

    def count_cached_tokens(self, key: str, prompt_token_ids: TokenIds) -> int:
        entry = self.get_entry(key)
        return entry.count_reusable_tokens(prompt_token_ids) if entry else 0

    def count_shared_tokens(self, prefix: SharedPrefix) -> int:
        """Return how many tokens of `prefix` a lease would get from other caches' memory."""
        return prefix.count_tokens(len(self._index.allocator.prefixes.find_blocks(prefix.hashes)))

    def count_tokens(self, key: str) -> int:
        entry = self.get_entry(key)
        return len(entry.token_ids) if entry else 0

    def has_primary_cache(self, key: str) -> bool:
        """Return whether `key` has tokens here, other than in a standby copy."""
        entry = self.get_entry(key)
        return entry is not None and len(entry.token_ids) > 0 and not entry.is_standby

    def list_primary_keys(self) -> list[str]:
        """Return the keys for which `has_primary_cache` is true, most recently used first."""
        entries = self._index.entries
        keys = filter(self.has_primary_cache, entries)
        return sorted(keys, key=lambda key: entries[key].last_used_s, reverse=True)

    def list_standby_keys(self) -> list[str]:
        return [key for key, entry in self._index.entries.items() if entry.is_standby]

    def mark_used(self, key: str, idle_s: float = 0.0) -> None:
        """Set the idle time by which eviction ranks the cache."""
        if entry := self.get_entry(key):
            entry.last_used_s = time.monotonic() - idle_s

    def set_standby(self, key: str, is_standby: bool) -> None:
        self._index.set_standby(key, is_standby)

    def acquire(
        self,
        key: str,
        prompt_token_ids: TokenIds,
        total_token_count: int,
        may_discard: bool = False,
        prefix: SharedPrefix = NO_PREFIX,
    ) -> CacheLease | None:
        """Reserve blocks for `total_token_count` tokens. None: no space, or `key` is leased.

        `prefix` is that of `prompt_token_ids`, and ends before their last token.
        """
        arguments = total_token_count, time.monotonic(), may_discard, prefix
        if lease := self._index.acquire(key, prompt_token_ids, *arguments):
            self._prefault_blocks(lease)
            self._copy_partial_prefix_block(lease)
        self._start_writes()
        return lease

    def share_prefix(self, lease: CacheLease, token_count: int) -> None:
        """Let other caches use the prefix of `lease`, whose first `token_count` tokens have KV."""
        self._index.share_prefix(lease, token_count)

    def extend_lease(self, lease: CacheLease, total_token_count: int) -> bool:
        """Append blocks to `lease.block_table`, or return False if there is no space."""
        is_extended = self._index.extend_lease(lease, total_token_count, time.monotonic())
        self._prefault_blocks(lease)
        self._start_writes()
        return is_extended

    async def load(self, lease: CacheLease, progress: LoadProgress | None = None) -> bool:
        """Reload a lease that `needs_load`. False: it is damaged or dropped, and stays cut short.

        An I/O thread reports each layer to `progress`. Until then, the caller must not write to
        that layer either: the block of the first new position is loaded whole.

        Raises UnavailableError if that thread is stalled. The caller must then release `lease`.
        """
        first_block = len(lease.entry.block_ids)
        block_ids = lease.block_table[first_block : count_blocks(lease.num_cached_tokens)].tolist()
        read = self._start_read(lease, block_ids, progress)
        task = asyncio.create_task(self._finish_load(lease, read, len(block_ids)))
        self._load_tasks[lease] = task
        return await asyncio.shield(task)

    def release(self, lease: CacheLease, computed_token_ids: TokenIds) -> None:
        """Keep the KV of `computed_token_ids` (counted from position 0) and free the rest."""
        if task := self._load_tasks.get(lease):
            # An I/O thread still writes to the blocks, and decides which tokens are valid.
            task.add_done_callback(lambda _task: self.release(lease, lease.entry.token_ids))
        else:
            if read := self._stalled_reads.pop(lease, None):
                block_ids = self._index.detach_blocks(lease)
                self._tasks.spawn_task(self._free_blocks_after_read(read, block_ids))
            self._index.release(lease, np.array(computed_token_ids, np.int32), time.monotonic())
            self._start_writes()

    def drop(self, key: str) -> None:
        """Remove a cache from memory and disk. Leased blocks are freed at their release."""
        self._index.drop(key)
        self._start_writes()

    def rename(self, key: str, new_key: str, token_count: int) -> bool:
        """Keep the first `token_count` tokens as `new_key`. False: `key` is missing or leased."""
        if not self._index.rename(key, new_key, token_count):
            return False
        entry = self.get_entry(new_key)
        if entry and (file := entry.file) and not self._index.is_writing(entry):
            # Otherwise the running write ends with a manifest.
            arguments = file, new_key, entry.token_ids[: file.token_count], self.epoch
            write = self._writer.submit(self._store.write_manifest, *arguments)
            self._tasks.spawn_task(self._drop_unless_written(entry, write))
        self._start_writes()
        return True

    def start_epoch(self, epoch: str) -> None:
        self.epoch = epoch
        self._index.allocator.prefixes.clear()
        for key in list(self._index.entries):
            self._index.drop(key)

    def get_entry(self, key: str) -> CacheEntry | None:
        lease = self._index.leases.get(key)
        return None if lease and lease.is_dropped else self._index.entries.get(key)

    async def append_blocks(
        self, key: str, token_ids: TokenIds, blocks: Pool, is_standby: bool
    ) -> bool:
        """Store a peer's KV of the last blocks of `token_ids`, in the tier that has those before.

        A new standby copy goes to disk. False: `key` is leased, lacks that prefix or has no room.
        """
        first_block = count_blocks(len(token_ids)) - blocks.shape[1]
        entry = self._index.entries.get(key) or CacheEntry(key)
        has_prefix = 0 <= first_block * BLOCK_SIZE <= entry.count_common_tokens(token_ids)
        if key in self._index.leases or not has_prefix:
            return False
        self._counters["received_bytes"] += blocks.size
        if first_block > len(entry.block_ids) or (is_standby and not entry.block_ids):
            return await self._append_to_file(key, token_ids, blocks, is_standby)
        kept_ids = token_ids[: first_block * BLOCK_SIZE + 1]  # A lease never reuses the last token.
        if (lease := self.acquire(key, kept_ids, len(token_ids))) is None:
            return False
        self.pool[:, lease.block_table[first_block:]] = blocks
        lease.entry.is_standby = is_standby
        self.release(lease, token_ids)
        return True

    async def read_blocks(self, entry: CacheEntry, block_indices: range, layers: range) -> Pool:
        """Return a copy of `layers` of a run of blocks, from either tier. Raises OSError.

        Positions beyond the tokens of `entry` are zero.
        """
        token_count = len(entry.token_ids) - block_indices.start * BLOCK_SIZE
        blocks = await self._copy_blocks(entry, block_indices, layers)
        self._mask.zero_unused_positions(blocks, token_count)
        return blocks

    def zero_unused_positions(self, lease: CacheLease, token_count: int) -> None:
        """Zero the rest of the block in which the first `token_count` positions end."""
        block_index, used_count = divmod(token_count, BLOCK_SIZE)
        if used_count:
            block_id = lease.block_table[block_index]
            self._mask.zero_unused_positions(self.pool[:, block_id : block_id + 1], used_count)

    async def _append_to_file(
        self, key: str, token_ids: TokenIds, blocks: Pool, is_standby: bool
    ) -> bool:
        block_count = count_blocks(len(token_ids))
        first_block = block_count - blocks.shape[1]
        if not self._can_write():
            return False
        entry = self._index.start_append(key, first_block, block_count, time.monotonic())
        if entry is None or (file := entry.file) is None:
            return False
        version, epoch, entry.is_standby = entry.version, self.epoch, is_standby
        appended = SpillFile(file.name, checksums=file.checksums)

        def write_file() -> None:
            appended.checksums = self._store.write_blocks(
                appended, first_block, blocks, range(blocks.shape[1]), token_ids.__len__
            )
            self._store.write_manifest(appended, key, token_ids, epoch)

        try:
            await self._watchdog.wait_for_io(self._writer.submit(write_file), blocks.size)
            self._counters["written_bytes"] += blocks.size
            if is_stored := entry.version == version and entry.file is file:  # No turn or drop.
                entry.token_ids = token_ids.copy()
                file.token_count, file.checksums = len(token_ids), appended.checksums
            return is_stored
        except OSError as error:
            self._counters["failed_writes"] += 1
            logger.warning("cannot write a copied cache", extra={"error": str(error)})
            self._reduce_disk_limit()
            return False
        finally:
            if entry.version == version and entry.file is file:
                self._index.set_standby(key, is_standby)  # Also drops an entry without tokens.

    async def _copy_blocks(self, entry: CacheEntry, block_indices: range, layers: range) -> Pool:
        resident_ids = entry.block_ids[block_indices.start : block_indices.stop]
        resident = self.pool[layers.start : layers.stop].take(resident_ids, axis=1)
        if len(resident_ids) == len(block_indices):
            return resident
        if entry.file is None:
            raise OSError("the cache is neither in memory nor on disk")
        shape = len(layers), len(block_indices), self.pool.shape[2]
        blocks = map_anonymous_pages(math.prod(shape)).reshape(shape)
        missing = range(len(resident_ids), len(block_indices))
        arguments = entry.file, block_indices[missing.start], blocks, missing, layers
        self._watchdog.raise_if_stalled()
        read = self._reader.submit_read(self._store.plan_read(*arguments))
        await self._watchdog.wait_for_io(read, blocks.size)
        blocks[:, : missing.start] = resident
        return blocks

    def get_leased_fraction(self) -> float:
        return self._index.leased_block_count * self._stride_bytes / self.pool.size

    def get_usage(self) -> CacheUsage:
        index = self._index
        return CacheUsage(
            memory_bytes=self.pool.size,
            memory_used_bytes=self.pool.size - index.allocator.free_count * self._stride_bytes,
            leased_bytes=index.leased_block_count * self._stride_bytes,
            disk_bytes=index.disk_limit_bytes,
            disk_used_bytes=index.disk_used_bytes,
            cache_count=len(index.entries),
            lease_count=len(index.leases),
            shared_bytes=index.allocator.count_shared_blocks() * self._stride_bytes,
            discarded_tokens=index.discarded_token_count,
            **self._counters,
        )

    def _copy_partial_prefix_block(self, lease: CacheLease) -> None:
        prefix = lease.prefix
        if lease.num_cached_tokens >= prefix.token_count or lease.needs_load:
            return
        source_ids = self._index.allocator.prefixes.find_blocks(prefix.hashes)
        if len(source_ids) == len(prefix.hashes):
            for layer in self.pool:  # One assignment to the pool would copy through a buffer.
                layer[lease.block_table[len(source_ids) - 1]] = layer[source_ids[-1]]
            lease.num_cached_tokens = prefix.token_count

    def _prefault_blocks(self, lease: CacheLease) -> None:
        self.prefaulter.extend_resident_range(int(lease.block_table.max(initial=0)) + 1)

    async def _free_space_for_log(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(DISK_CHECK_INTERVAL_S))
            if self._index.disk_used_bytes and self.is_log_disk_full():
                self._reduce_disk_limit()
            await self._fit_limit_to_disk()

    async def _fit_limit_to_disk(self) -> None:
        """The writer's thread measures, so that the queued writes and deletions are included."""
        index, used_bytes = self._index, self._index.disk_used_bytes
        try:
            self._watchdog.raise_if_stalled()
            measurement = self._writer.submit(shutil.disk_usage, self._directory)
            usage = await self._watchdog.wait_for_io(measurement)
        except OSError:
            return
        spare_bytes = usage.free - min(MIN_FREE_BYTES, int(usage.total * MIN_FREE_FRACTION))
        is_reduced = index.disk_limit_bytes < self._disk_bytes
        self._disk_bytes = min(max(used_bytes + spare_bytes, 0), self._max_disk_bytes)
        if not is_reduced or self._disk_bytes < index.disk_limit_bytes:
            index.disk_limit_bytes = self._disk_bytes
            index.free_disk_space(0, time.monotonic(), kept_file=None)

    async def _free_blocks_after_read(self, read: Future[None], block_ids: list[int]) -> None:
        await asyncio.gather(asyncio.wrap_future(read), return_exceptions=True)
        self._index.free_detached_blocks(block_ids)

    def _start_read(
        self, lease: CacheLease, block_ids: list[int], progress: LoadProgress | None
    ) -> Future[None] | None:
        if lease.entry.file is None or self.is_disk_stalled:
            return None
        # A stalled read may outlive the caller's descriptor, whose number would then be reused.
        progress = progress and LoadProgress(progress.kv_lengths, os.dup(progress.wakeup_fd))
        read = self._store.plan_read(
            lease.entry.file,
            len(lease.entry.block_ids),
            self.pool,
            block_ids,
            range(len(self.pool)),
            progress,
            lease.num_cached_tokens,
        )
        future = self._reader.submit_read(read)
        if progress:
            future.add_done_callback(lambda _future: os.close(progress.wakeup_fd))
        return future

    async def _finish_load(
        self, lease: CacheLease, read: Future[None] | None, block_count: int
    ) -> bool:
        is_intact = False
        try:
            if read is None:
                raise OSError("the cache was dropped, or the disk is stalled")
            await self._watchdog.wait_for_io(read, block_count * self._stride_bytes)
            self._counters["loaded_bytes"] += block_count * self._stride_bytes
            is_intact = True
        except OSError as error:
            if not lease.is_dropped:
                self._counters["failed_loads"] += 1
                logger.warning("spilled cache is unusable", extra={"error": str(error)})
            if read is not None and not read.done():
                self._stalled_reads[lease] = read
                raise UnavailableError(f"the home cannot load the cache: {error}") from None
        finally:
            del self._load_tasks[lease]
            self._index.finish_load(lease, is_intact)
        return is_intact

    def _plan_write(self) -> SpillWrite | None:
        return self._index.start_write(time.monotonic()) if self._can_write() else None

    def _can_write(self) -> bool:
        return not (self._is_closed or self._are_writes_paused or self.is_disk_stalled)

    def _start_writes(self) -> None:
        if self._write_task is None and (write := self._plan_write()):
            self._write_task = asyncio.create_task(self._run_writes(write))

    async def _run_writes(self, write: SpillWrite | None) -> None:
        try:
            while write:
                try:
                    await self._write_cache(write)
                except Exception as error:
                    self._counters["failed_writes"] += 1
                    logger.warning("cannot spill a cache", extra={"error": str(error)})
                    # If the lower limit has not helped, further attempts would delete every file.
                    self._are_writes_paused = self._index.disk_limit_bytes < self._disk_bytes
                    if not self._are_writes_paused:
                        self._reduce_disk_limit()
                write = self._plan_write()
        finally:
            self._write_task = None

    async def _write_cache(self, write: SpillWrite) -> None:
        byte_count = len(write.block_ids) * self._stride_bytes
        store, entry, file = self._store, write.entry, write.file
        if entry.file is not file:  # its deletion is already queued
            self._index.finish_write(write)
            return
        try:
            operation = self._writer.submit(
                store.write_blocks,
                file,
                write.first_block,
                self.pool,
                write.block_ids,
                lambda: write.token_count,
            )
            file.checksums = await self._watchdog.wait_for_io(operation, byte_count)
        except BaseException:
            write.token_count = 0
            raise
        finally:
            self._index.finish_write(write)
        self._counters["written_bytes"] += byte_count
        # Only now is it known which blocks stayed unchanged while they were written.
        if entry.file is file:
            saved_token_ids = entry.token_ids[: file.token_count]
            arguments = file, entry.key, saved_token_ids, self.epoch
            await self._watchdog.wait_for_io(self._writer.submit(store.write_manifest, *arguments))

    async def _drop_unless_written(self, entry: CacheEntry, write: Future[None]) -> None:
        """No deletion would reach a file that has a former key, or tokens that were cut."""
        try:
            await self._watchdog.wait_for_io(write)
        except OSError:
            if self.get_entry(entry.key) is entry:
                self.drop(entry.key)

    def _reduce_disk_limit(self) -> None:
        """Lower the limit below the current use for a while, to leave space for the turn log."""
        self._index.disk_limit_bytes = self._index.disk_used_bytes * 9 // 10
        self._index.free_disk_space(0, time.monotonic(), kept_file=None)
        if self._restore_timer is not None:
            self._restore_timer.cancel()
        loop = asyncio.get_running_loop()
        self._restore_timer = loop.call_later(DISK_RETRY_INTERVAL_S, self._restore_disk_limit)

    def _restore_disk_limit(self) -> None:
        self._index.disk_limit_bytes = self._disk_bytes
        self._are_writes_paused = False
        self._start_writes()

    def _delete_file(self, file: SpillFile) -> None:
        if self._is_closed and self._write_task is None:
            self._store.delete_file(file)
            return

        async def retry_if_failed() -> None:
            with contextlib.suppress(OSError):
                if await self._watchdog.wait_for_io(deletion):
                    return
            asyncio.get_running_loop().call_later(DELETE_RETRY_INTERVAL_S, self._delete_file, file)

        deletion = self._writer.submit(self._store.delete_file, file)
        self._tasks.spawn_task(retry_if_failed())
