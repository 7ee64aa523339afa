"""Gives each turn its pool blocks: its cache's, a shared prefix's and evicted ones. No I/O."""

import random
from collections.abc import Iterator

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    TokenIds,
    count_blocks,
    round_down_to_block,
)
from stickymoe.kv_cache.index import CacheIndex
from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix

_MAX_DISCARDED_BLOCKS_DURING_WRITE = 16


class LeaseManager:
    def __init__(self, index: CacheIndex) -> None:
        self._index = index

    def acquire(
        self,
        key: str,
        prompt_token_ids: TokenIds,
        total_token_count: int,
        now_s: float,
        may_discard: bool = False,
        prefix: SharedPrefix = NO_PREFIX,
    ) -> CacheLease | None:
        """Return a lease, or None, with no change, if `key` is leased or there is no space.

        Unless `may_discard`, the many blocks that a running write is about to save are no space.
        """
        index = self._index
        if key in index.leases:
            return None
        entry, allocator = index.entries.get(key) or CacheEntry(key), index.allocator
        block_count = count_blocks(total_token_count)
        cached_count = self._count_reusable_tokens(entry, prompt_token_ids)
        shared_ids = allocator.prefixes.find_blocks(prefix.whole_block_hashes)
        kept_ids = shared_ids + entry.block_ids[len(shared_ids) : count_blocks(cached_count)]
        added_count = block_count - allocator.count_pinned_blocks(kept_ids)
        if not self._has_capacity(added_count, entry, may_discard):
            return None
        index.discount_pause(now_s)
        index.max_lease_block_count = max(index.max_lease_block_count, block_count)
        entry.version, entry.is_standby = random.getrandbits(63), False
        entry.truncate_tokens(cached_count)
        index.limit_write(entry, round_down_to_block(cached_count))
        self._replace_blocks(entry, shared_ids)
        if cached_count < len(shared_ids) * BLOCK_SIZE:
            cached_count = len(shared_ids) * BLOCK_SIZE
            entry.token_ids = prompt_token_ids[:cached_count].copy()
        self._cut_blocks(entry, cached_count)
        index.dequeue_entry(entry)
        new_block_ids = self._allocate_blocks(block_count - len(entry.block_ids), now_s)
        block_table = np.array(entry.block_ids + new_block_ids, np.int32)
        lease = index.leases[key] = CacheLease(entry, block_table, cached_count, prefix)
        index.add_entry(entry)
        allocator.pin_blocks(block_table)
        return lease

    def extend_lease(self, lease: CacheLease, total_token_count: int, now_s: float) -> bool:
        """Append blocks to `lease`, or return False if there is no space."""
        added_count = count_blocks(total_token_count) - len(lease.block_table)
        if not self._has_capacity(added_count, lease.entry, may_discard=True):
            return False
        block_ids = np.array(self._allocate_blocks(added_count, now_s), np.int32)
        lease.block_table = np.concatenate([lease.block_table, block_ids])
        self._index.allocator.pin_blocks(block_ids)
        return True

    def share_prefix(self, lease: CacheLease, token_count: int) -> None:
        """Let other caches use the prefix of `lease`, whose first `token_count` tokens have KV."""
        if not lease.is_dropped:
            self._index.allocator.prefixes.add_blocks(lease.prefix, lease.block_table, token_count)

    def finish_load(self, lease: CacheLease, is_intact: bool) -> None:
        entry = lease.entry
        if not is_intact:
            lease.num_cached_tokens = len(entry.block_ids) * BLOCK_SIZE
            entry.truncate_tokens(lease.num_cached_tokens)
            if entry.file and entry.file.prefix:  # The damage may be there.
                self._index.retire_prefix_file(entry.file.prefix)
            self._index.remove_file(entry)
        entry.block_ids = lease.block_table[: count_blocks(lease.num_cached_tokens)].tolist()

    def release(self, lease: CacheLease, computed_token_ids: TokenIds, now_s: float) -> None:
        index = self._index
        entry, allocator = lease.entry, index.allocator
        del index.leases[entry.key]
        allocator.unpin_blocks(lease.block_table)
        if lease.is_file_obsolete:
            index.remove_file(entry)
        if not lease.needs_load:
            entry.truncate_tokens(len(computed_token_ids))
            index.limit_write(entry, round_down_to_block(len(computed_token_ids)))
            entry.token_ids = computed_token_ids
            entry.block_ids = lease.block_table[: count_blocks(len(computed_token_ids))].tolist()
            self.share_prefix(lease, len(computed_token_ids))
        allocator.free_blocks(lease.block_table[len(entry.block_ids) :])
        # The turn may have loaded or computed its own copy of blocks that are shared by now.
        hashes = lease.prefix.whole_block_hashes[: len(entry.block_ids)]
        self._replace_blocks(entry, allocator.prefixes.find_blocks(hashes))
        entry.shared_block_count = allocator.count_shared_blocks(entry.block_ids[: len(hashes)])
        entry.last_used_s = index.last_activity_s = now_s
        if lease.is_dropped:
            index.drop(entry.key)
        else:
            index.requeue_entry(entry)

    def detach_blocks(self, lease: CacheLease) -> list[int]:
        """Take the blocks of a failed load. They count as leased until `free_detached_blocks`."""
        block_ids: list[int] = lease.block_table.tolist()
        lease.block_table, lease.is_dropped = lease.block_table[:0], True
        return block_ids

    def free_detached_blocks(self, block_ids: list[int]) -> None:
        self._index.allocator.unpin_blocks(block_ids)
        self._index.allocator.free_blocks(block_ids)

    def _count_reusable_tokens(self, entry: CacheEntry, prompt_token_ids: TokenIds) -> int:
        """A turn cannot continue in the middle of a block that other caches use."""
        token_count = entry.count_reusable_tokens(prompt_token_ids)
        last_ids = entry.block_ids[token_count // BLOCK_SIZE : count_blocks(token_count)]
        is_shared = self._index.allocator.count_shared_blocks(last_ids)
        return round_down_to_block(token_count) if is_shared else token_count

    def _cut_blocks(self, entry: CacheEntry, token_count: int) -> None:
        """Prepare for writes to the positions from `token_count` on."""
        index = self._index
        index.free_blocks(entry, count_blocks(token_count))
        for block_id in entry.block_ids[token_count // BLOCK_SIZE :]:
            index.allocator.prefixes.truncate_block(block_id, token_count % BLOCK_SIZE)

    def _has_capacity(self, block_count: int, entry: CacheEntry, may_discard: bool) -> bool:
        """Return whether the lease of `entry` may pin `block_count` more blocks."""
        index = self._index
        if index.write and not may_discard:
            own_count = entry.own_block_count if entry.key in index.dirty_entries else 0
            missing_count = block_count - own_count - index.count_reusable_blocks()
            if missing_count > _MAX_DISCARDED_BLOCKS_DURING_WRITE:
                return False  # a retry after the write costs less than a rebuild
        return block_count <= index.count_unleased_blocks()

    def _allocate_blocks(self, block_count: int, now_s: float) -> list[int]:
        """Take blocks from the free list, then from the ends of clean and of dirty entries."""
        index = self._index
        dirty_victims = self._iterate_dirty_victims(now_s)
        while (missing_count := block_count - index.allocator.free_count) > 0:
            victim = next(iter(index.clean_entries.values()), None)
            victim = victim or next(dirty_victims)
            index.free_blocks(victim, max(0, len(victim.block_ids) - missing_count))
            index.requeue_entry(victim)
        return index.allocator.allocate_blocks(block_count)

    def _iterate_dirty_victims(self, now_s: float) -> Iterator[CacheEntry]:
        entries = self._index.dirty_entries
        for entry in sorted(entries.values(), key=lambda entry: -entry.get_eviction_score(now_s)):
            while entry.key in entries:  # A shared block is not freed by one cache.
                yield entry

    def _replace_blocks(self, entry: CacheEntry, shared_ids: list[int]) -> None:
        """Make `shared_ids`, which hold the KV of the same tokens, the first blocks of `entry`."""
        own_ids = entry.block_ids[: len(shared_ids)]
        if own_ids != shared_ids:
            self._index.limit_write(entry, 0)
            self._index.allocator.add_references(shared_ids)
            self._index.allocator.free_blocks(own_ids)
            entry.block_ids[: len(shared_ids)] = shared_ids
