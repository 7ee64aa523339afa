"""A node's KV cache: owns the block pool, its index, and the reader and writer of spill files."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kernels.memory import map_anonymous_pages
from stickymoe.kv_cache.block_mask import zero_block_tails
from stickymoe.kv_cache.disk_planner import DiskPlanner
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    LoadProgress,
    Pool,
    SpillFile,
    TokenIds,
    count_blocks,
    hash_tokens,
)
from stickymoe.kv_cache.eviction import get_cost_aware_weight
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.lease_manager import LeaseManager
from stickymoe.kv_cache.prefault import Prefaulter
from stickymoe.kv_cache.provenance import NO_SITES, Provenance, Sites
from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix
from stickymoe.kv_cache.spill_reader import SpillReader
from stickymoe.kv_cache.spill_store import SpillStore, describe_blocks
from stickymoe.kv_cache.spill_writer import SpillWriter
from stickymoe.model.config import ModelConfig

__all__ = ["CacheLease", "CacheUsage", "KvCacheManager"]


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
        self._store = store = SpillStore(directory, model_config, fingerprint)
        self.layer_groups = store.layer_groups
        self._index = index = CacheIndex(block_count, get_cost_aware_weight, self._delete_file)
        self._leases = LeaseManager(index)
        self._disk = DiskPlanner(index, disk_bytes, store.get_file_bytes)
        self._counters: Counter[str] = Counter()
        parts = store, self.pool, self._counters
        self._reader: SpillReader = SpillReader(*parts, self._leases, lambda: self.is_disk_stalled)
        self._writer = SpillWriter(
            *parts, index, self._disk, self.create_tag, lambda: self._reader.is_stalled
        )
        self.provenance = Provenance()
        self.epoch = 0
        """Changes with each integrity failure that may have reached a running or paused turn."""
        self.peer_sites = NO_SITES
        self._leased_sites: set[str] = set()
        self.is_log_disk_full: Callable[[], bool] = lambda: False
        """While this is true, spill files are deleted to make space for the turn log."""

    @property
    def is_disk_stalled(self) -> bool:
        return self._writer.is_disk_stalled

    async def start(self) -> None:
        """Recover the caches that an earlier process spilled. Call it before the first lease."""
        for entry in await asyncio.to_thread(self._store.recover_entries, self.provenance):
            self._index.add_recovered_entry(entry)
            if entry.file and entry.file.prefix:
                self.provenance.add_local_sites(entry.source_sites)
        self._disk.free_disk_space(0, time.monotonic(), kept_file=None)
        self.prefaulter.extend_resident_range(0)
        await self.prefaulter.wait_until_resident()
        self._reader.start()
        await self._writer.start(lambda: self.is_log_disk_full())

    async def close(self) -> None:
        """Write the recent caches, so that the next process finds them on disk."""
        await self._writer.close()
        await self._reader.close()
        await asyncio.to_thread(self.prefaulter.executor.shutdown)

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

    def set_history(self, key: str, turn_count: int, history_ids: TokenIds) -> None:
        """Record the tokens that precede the next turn. Copies of the cache take them along."""
        if entry := self.get_entry(key):
            entry.set_history(turn_count, history_ids)

    def get_history(self, key: str, turn_count: int) -> TokenIds | None:
        """Return the recorded history if the cache has nearly all of it. It may be wrong."""
        entry = self.get_entry(key)
        return entry.get_history(turn_count) if entry else None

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
        if lease := self._leases.acquire(key, prompt_token_ids, *arguments):
            self.provenance.add_local_sites(self.peer_sites)
            self._leased_sites |= lease.entry.source_sites
            if prefix.hashes:
                self.provenance.add_local_sites(lease.entry.source_sites)
            self._prefault_blocks(lease)
            self._copy_partial_prefix_block(lease)
        self._writer.start_writes()
        return lease

    def share_prefix(self, lease: CacheLease, token_count: int) -> None:
        """Let other caches use the prefix of `lease`, whose first `token_count` tokens have KV."""
        self._leases.share_prefix(lease, token_count)

    def extend_lease(self, lease: CacheLease, total_token_count: int) -> bool:
        """Append blocks to `lease.block_table`, or return False if there is no space."""
        is_extended = self._leases.extend_lease(lease, total_token_count, time.monotonic())
        self._prefault_blocks(lease)
        self._writer.start_writes()
        return is_extended

    async def load(self, lease: CacheLease, progress: LoadProgress | None = None) -> bool:
        """Reload a lease that `needs_load`. False: it is damaged or dropped, and stays cut short.

        An I/O thread reports each layer to `progress`. Until then, the caller must not write to
        that layer either: the block of the first new position is loaded whole.

        Raises UnavailableError if that thread is stalled. The caller must then release `lease`.
        """
        return await self._reader.load_lease(lease, lease.entry.file, progress)

    def find_saved_prefix(self, key: str, token_count: int, digest: bytes) -> SpillFile | None:
        """Return the file of `key` if its first `token_count` tokens have that `hash_tokens`."""
        entry = self.get_entry(key)
        if entry is None or not 0 < token_count <= entry.saved_token_count or self.is_disk_stalled:
            return None
        return entry.file if hash_tokens(entry.token_ids[:token_count]) == digest else None

    async def load_prefix(
        self, lease: CacheLease, file: SpillFile, token_count: int, progress: LoadProgress
    ) -> bool:
        """Like `load`, from another cache's file into a lease that is released without tokens."""
        lease.num_cached_tokens = token_count
        return await self._reader.load_lease(lease, file, progress)

    def release(self, lease: CacheLease, computed_token_ids: TokenIds) -> None:
        """Keep the KV of `computed_token_ids` (counted from position 0) and free the rest."""
        if task := self._reader.load_tasks.get(lease):
            # An I/O thread still writes to the blocks, and decides which tokens are valid.
            task.add_done_callback(lambda _task: self.release(lease, lease.entry.token_ids))
        else:
            self._reader.detach_stalled_blocks(lease)
            self._leases.release(lease, np.array(computed_token_ids, np.int32), time.monotonic())
            self._writer.start_writes()

    def drop(self, key: str) -> None:
        """Remove a cache from memory and disk. Leased blocks are freed at their release."""
        self._index.drop(key)
        self._writer.start_writes()

    def rename(self, key: str, new_key: str, token_count: int) -> bool:
        """Keep the first `token_count` tokens as `new_key`. False: `key` is missing or leased."""
        if not self._index.rename(key, new_key, token_count):
            return False
        if entry := self.get_entry(new_key):
            self._writer.rewrite_manifest(entry)
        self._writer.start_writes()
        return True

    def set_peer_sites(self, sites: Sites) -> None:
        """Set the sites whose results a lease may get from now on, this node's included."""
        self.peer_sites = sites
        if self._index.leases:
            self.provenance.add_local_sites(sites)

    def create_tag(self, key: str) -> str:
        entry = self._index.entries.get(key)
        return self.provenance.create_tag(entry.source_sites if entry else NO_SITES)

    def discard_suspect_caches(self, failures: Mapping[str, int]) -> int:
        """Return how many caches had a source with a new failure. See `update_failures`."""
        provenance, index = self.provenance, self._index
        failed_sites = provenance.update_failures(failures)
        is_local = bool(failed_sites & provenance.local_sites)
        if is_local or failed_sites & self._leased_sites:
            self.epoch += 1
        if is_local:
            index.allocator.prefixes.clear()
            provenance.local_sites = NO_SITES
        keys = [
            key
            for key, entry in index.entries.items()
            if is_local or failed_sites & entry.source_sites
        ]
        for key in keys:
            index.drop(key)
        return len(keys)

    def get_entry(self, key: str) -> CacheEntry | None:
        lease = self._index.leases.get(key)
        return None if lease and lease.is_dropped else self._index.entries.get(key)

    def has_room_for_copy(self, key: str, token_count: int) -> bool:
        return self._disk.has_room_for_copy(key, count_blocks(token_count), time.monotonic())

    async def append_blocks(
        self,
        key: str,
        token_ids: TokenIds,
        blocks: Pool,
        is_standby: bool,
        source_sites: Sites = NO_SITES,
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
            return await self._writer.append_to_file(
                key, token_ids, blocks, is_standby, source_sites
            )
        kept_ids = token_ids[: first_block * BLOCK_SIZE + 1]  # A lease never reuses the last token.
        if (lease := self.acquire(key, kept_ids, len(token_ids))) is None:
            return False
        self.pool[:, lease.block_table[first_block:]] = blocks
        lease.entry.is_standby = is_standby
        lease.entry.add_source_sites(source_sites)
        self.release(lease, token_ids)
        return True

    async def read_blocks(self, entry: CacheEntry, block_indices: range, layers: range) -> Pool:
        """Return a copy of `layers` of a run of blocks, from either tier. Raises OSError.

        Positions beyond the tokens of `entry` are zero.
        """
        self.provenance.add_local_sites(entry.source_sites)
        shape = len(layers), len(block_indices), self.pool.shape[2]
        blocks = map_anonymous_pages(math.prod(shape)).reshape(shape)
        await self._reader.copy_blocks(entry, block_indices, layers, blocks, is_background=False)
        return blocks

    async def export_blocks(self, entry: CacheEntry, block_indices: range, blocks: Pool) -> None:
        """Like `read_blocks` for all layers, at a low priority. `blocks` is page-aligned."""
        layers = range(len(self.pool))
        await self._reader.copy_blocks(entry, block_indices, layers, blocks, is_background=True)

    def zero_unused_positions(self, lease: CacheLease, token_count: int) -> None:
        """Zero the rest of the block in which the first `token_count` positions end."""
        block_index, used_count = divmod(token_count, BLOCK_SIZE)
        if used_count:
            block = describe_blocks(self.pool, [lease.block_table[block_index]])
            zero_block_tails(block, self._store.byte_positions, used_count)

    def get_leased_fraction(self) -> float:
        return self._index.leased_block_count * self._stride_bytes / self.pool.size

    def get_usage(self) -> CacheUsage:
        index = self._index
        return CacheUsage(
            memory_bytes=self.pool.size,
            memory_used_bytes=self.pool.size - index.allocator.free_count * self._stride_bytes,
            leased_bytes=index.leased_block_count * self._stride_bytes,
            disk_bytes=self._disk.disk_limit_bytes,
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

    def _delete_file(self, file: SpillFile) -> None:
        self._writer.delete_file(file)
