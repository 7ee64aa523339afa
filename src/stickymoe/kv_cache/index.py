"""Bookkeeping of the memory and disk tiers, free of I/O and clocks.

While the disk has space, every idle cache is written behind, so its memory can be reused at once.
When the disk is full, recently used caches give up their disk copies, and only enough idle
caches are written to keep a reserve of reusable memory. The capacity is then nearly the sum of
both budgets. Only beyond it does the eviction policy discard a cache.
"""

import heapq
import itertools
import math
import random
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.block_allocator import BlockAllocator
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    SpillFile,
    TokenIds,
    count_blocks,
    round_down_to_block,
)
from stickymoe.kv_cache.eviction import EvictionPolicy
from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix

# The reserve covers two of the largest leases: a lease that exceeds it discards unsaved caches.
_MIN_RESERVE_FRACTION, _MAX_RESERVE_FRACTION = 1 / 16, 1 / 3
# Keeping a cache that is idle for longer is not worth writing whole caches instead of new blocks.
_ABANDONED_AFTER_S = 1200
# While a node gets no turn at all, as in an outage, idle time does not show that a dialogue ended.
_MAX_COUNTED_PAUSE_S = 60
# A copy that displaced a cache in use would cause more copying, or a rebuild.
_MIN_IDLE_S_DISPLACED_BY_COPY = 300
_MAX_DISCARDED_BLOCKS_DURING_WRITE = 16
_STANDBY_EVICTION_FACTOR = 4
# A ranking reads every entry on the event loop, so it selects this fraction of them as victims.
_RANKED_VICTIM_FRACTION = 1 / 32


@dataclass(slots=True)
class SpillWrite:
    """A write of `block_ids` to `file` from block index `first_block`.

    Writes do not pin their blocks. Reusing one lowers `token_count`, the prefix that is intact.
    """

    entry: CacheEntry
    file: SpillFile
    first_block: int
    block_ids: list[int]
    intact_count: NDArray[np.int64]
    """Holds `token_count`, for the thread that writes."""

    @property
    def token_count(self) -> int:
        return int(self.intact_count[0])

    @token_count.setter
    def token_count(self, token_count: int) -> None:
        self.intact_count[0] = token_count


class CacheIndex:
    """`get_file_bytes` maps a block count to a file size. `delete_file` gets each unused file."""

    def __init__(
        self,
        block_count: int,
        disk_bytes: int,
        policy: EvictionPolicy,
        get_file_bytes: Callable[[int], int],
        delete_file: Callable[[SpillFile], object],
    ) -> None:
        self.entries: dict[str, CacheEntry] = {}
        self.on_key_added: Callable[[str], None] = lambda _key: None
        self.on_key_removed: Callable[[str], None] = lambda _key: None
        self.leases: dict[str, CacheLease] = {}
        self.allocator = BlockAllocator(block_count)
        self.disk_limit_bytes = disk_bytes
        self.disk_used_bytes = 0
        self.discarded_token_count = 0
        self._reserve_block_count = block_count * _MIN_RESERVE_FRACTION
        self._max_reserve_block_count = block_count * _MAX_RESERVE_FRACTION
        self._policy = policy
        self._get_file_bytes = get_file_bytes
        self._delete_file = delete_file
        # The idle entries that hold blocks, in the order in which they became clean or dirty.
        self._clean_entries: dict[str, CacheEntry] = {}
        self._dirty_entries: dict[str, CacheEntry] = {}
        self._write: SpillWrite | None = None
        self._last_activity_s = -math.inf
        # The next victims' keys and `last_used_s` when they were ranked, in reverse order.
        self._ranked_victims: list[tuple[str, float]] = []

    @property
    def leased_block_count(self) -> int:
        return self.allocator.count_pinned_blocks()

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
        if key in self.leases:
            return None
        entry, allocator = self.entries.get(key) or CacheEntry(key), self.allocator
        block_count = count_blocks(total_token_count)
        cached_count = self._count_reusable_tokens(entry, prompt_token_ids)
        shared_ids = allocator.prefixes.find_blocks(prefix.whole_block_hashes)
        kept_ids = shared_ids + entry.block_ids[len(shared_ids) : count_blocks(cached_count)]
        added_count = block_count - allocator.count_pinned_blocks(kept_ids)
        if not self._has_capacity(added_count, entry, may_discard):
            return None
        self._discount_pause(now_s)
        reserve_block_count = min(2 * block_count, self._max_reserve_block_count)
        self._reserve_block_count = max(self._reserve_block_count, reserve_block_count)
        entry.truncate_tokens(cached_count)
        entry.version, entry.is_standby = random.getrandbits(63), False
        self._limit_write(entry, round_down_to_block(cached_count))
        self._replace_blocks(entry, shared_ids)
        if cached_count < len(shared_ids) * BLOCK_SIZE:
            cached_count = len(shared_ids) * BLOCK_SIZE
            entry.token_ids = prompt_token_ids[:cached_count].copy()
        self._free_blocks(entry, count_blocks(cached_count))
        for block_id in entry.block_ids[cached_count // BLOCK_SIZE :]:
            allocator.prefixes.truncate_block(block_id, cached_count % BLOCK_SIZE)
        self._dequeue_entry(entry)
        new_block_ids = self._allocate_blocks(block_count - len(entry.block_ids), now_s)
        block_table = np.array(entry.block_ids + new_block_ids, np.int32)
        lease = self.leases[key] = CacheLease(entry, block_table, cached_count, prefix)
        self._add_entry(entry)
        allocator.pin_blocks(block_table)
        return lease

    def extend_lease(self, lease: CacheLease, total_token_count: int, now_s: float) -> bool:
        """Append blocks to `lease`, or return False if there is no space."""
        added_count = count_blocks(total_token_count) - len(lease.block_table)
        if not self._has_capacity(added_count, lease.entry, may_discard=True):
            return False
        block_ids = np.array(self._allocate_blocks(added_count, now_s), np.int32)
        lease.block_table = np.concatenate([lease.block_table, block_ids])
        self.allocator.pin_blocks(block_ids)
        return True

    def share_prefix(self, lease: CacheLease, token_count: int) -> None:
        """Let other caches use the prefix of `lease`, whose first `token_count` tokens have KV."""
        if not lease.is_dropped:
            self.allocator.prefixes.add_blocks(lease.prefix, lease.block_table, token_count)

    def finish_load(self, lease: CacheLease, is_intact: bool) -> None:
        entry = lease.entry
        if not is_intact:
            lease.num_cached_tokens = len(entry.block_ids) * BLOCK_SIZE
            entry.truncate_tokens(lease.num_cached_tokens)
            self._remove_file(entry)
        entry.block_ids = lease.block_table[: count_blocks(lease.num_cached_tokens)].tolist()

    def release(self, lease: CacheLease, computed_token_ids: TokenIds, now_s: float) -> None:
        entry, allocator = lease.entry, self.allocator
        del self.leases[entry.key]
        allocator.unpin_blocks(lease.block_table)
        if not lease.needs_load:
            entry.truncate_tokens(len(computed_token_ids))
            self._limit_write(entry, round_down_to_block(len(computed_token_ids)))
            entry.token_ids = computed_token_ids
            entry.block_ids = lease.block_table[: count_blocks(len(computed_token_ids))].tolist()
            self.share_prefix(lease, len(computed_token_ids))
        allocator.free_blocks(lease.block_table[len(entry.block_ids) :])
        # The turn may have loaded or computed its own copy of blocks that are shared by now.
        hashes = lease.prefix.whole_block_hashes[: len(entry.block_ids)]
        self._replace_blocks(entry, allocator.prefixes.find_blocks(hashes))
        entry.shared_block_count = allocator.count_shared_blocks(entry.block_ids[: len(hashes)])
        entry.last_used_s = self._last_activity_s = now_s
        if lease.is_dropped:
            self.drop(entry.key)
        else:
            self._requeue_entry(entry)

    def detach_blocks(self, lease: CacheLease) -> list[int]:
        """Take the blocks of a failed load. They count as leased until `free_detached_blocks`."""
        block_ids: list[int] = lease.block_table.tolist()
        lease.block_table, lease.is_dropped = lease.block_table[:0], True
        return block_ids

    def free_detached_blocks(self, block_ids: list[int]) -> None:
        self.allocator.unpin_blocks(block_ids)
        self.allocator.free_blocks(block_ids)

    def drop(self, key: str) -> None:
        """Remove `key` from both tiers. Leased blocks are freed at their release."""
        if lease := self.leases.get(key):
            lease.is_dropped = True
            self._remove_file(lease.entry)
        elif entry := self.entries.pop(key, None):
            self._dequeue_entry(entry)
            self._free_blocks(entry, 0)
            self._remove_file(entry)
            self.on_key_removed(key)

    def start_append(
        self, key: str, first_block: int, block_count: int, now_s: float
    ) -> CacheEntry | None:
        """Cut the idle cache `key` to `first_block` saved blocks, and size its file for more.

        Return None if the file lacks those blocks, or the disk has no room for `block_count`.
        """
        entry = self.entries.get(key) or CacheEntry(key)
        kept_count = first_block * BLOCK_SIZE
        if entry.saved_token_count < kept_count or (self._write and self._write.entry is entry):
            return None
        entry.last_used_s = now_s
        file = entry.file or SpillFile(uuid.uuid4().hex)
        added_bytes = max(0, self._get_file_bytes(block_count) - file.size_bytes)
        while self.disk_used_bytes + added_bytes > self.disk_limit_bytes:
            victim = self._find_disk_victim(now_s)
            if not victim or _get_weighted_idle_s(victim, now_s) < _MIN_IDLE_S_DISPLACED_BY_COPY:
                return None
            self.discarded_token_count += len(victim.token_ids)
            self.drop(victim.key)
        entry.file, entry.version = file, random.getrandbits(63)
        file.size_bytes += added_bytes
        self.disk_used_bytes += added_bytes
        entry.truncate_tokens(kept_count)
        self._free_blocks(entry, first_block)
        self._dequeue_entry(entry)
        if entry.block_ids:
            self._clean_entries[key] = entry
        self._add_entry(entry)
        return entry

    def rename(self, key: str, new_key: str, token_count: int) -> bool:
        """Keep the first `token_count` tokens of an idle entry, replacing any idle `new_key`."""
        if key not in self.entries or key in self.leases or new_key in self.leases:
            return False
        self.drop(new_key)
        entry = self.entries.pop(key)
        self._dequeue_entry(entry)
        self.on_key_removed(key)
        entry.key, entry.version = new_key, random.getrandbits(63)
        if token_count < len(entry.token_ids):
            entry.truncate_tokens(token_count)
            self._limit_write(entry, round_down_to_block(token_count))
            self._free_blocks(entry, count_blocks(token_count))
        self._add_entry(entry)
        self._requeue_entry(entry)
        return True

    def add_recovered_entry(self, entry: CacheEntry) -> None:
        """Add an entry that is only on disk, replacing any other of the same key."""
        assert entry.file is not None
        self.drop(entry.key)
        self._add_entry(entry)
        self.disk_used_bytes += entry.file.size_bytes
        self._last_activity_s = max(self._last_activity_s, entry.last_used_s)
        self._requeue_entry(entry)

    def set_standby(self, key: str, is_standby: bool) -> None:
        if entry := self.entries.get(key):
            entry.is_standby = is_standby
            self._requeue_entry(entry)

    def is_writing(self, entry: CacheEntry) -> bool:
        return self._write is not None and self._write.entry is entry

    def require_writes(self) -> None:
        """Make every unsaved cache due for a write, at the expense of the idlest files."""
        self._reserve_block_count = math.inf

    def start_write(self, now_s: float) -> SpillWrite | None:
        """Reserve disk space for the next write, if one is due. One write runs at a time."""
        for entry in self._dirty_entries.values():
            size_bytes = self._get_file_bytes(len(entry.block_ids))
            if size_bytes <= self.disk_limit_bytes:
                break
        else:
            return None
        file = entry.file or SpillFile(uuid.uuid4().hex)
        added_bytes = max(0, size_bytes - file.size_bytes)
        if self.disk_used_bytes + added_bytes > self.disk_limit_bytes:
            has_reserve = self._count_reusable_blocks() >= self._reserve_block_count
            if has_reserve or not self.free_disk_space(added_bytes, now_s, file):
                return None
        entry.file = file
        file.size_bytes += added_bytes
        self.disk_used_bytes += added_bytes
        file.token_count = round_down_to_block(file.token_count)
        first = file.token_count // BLOCK_SIZE
        intact_count = np.array([len(entry.token_ids)], np.int64)
        self._write = SpillWrite(entry, file, first, entry.block_ids[first:], intact_count)
        return self._write

    def finish_write(self, write: SpillWrite) -> None:
        """Mark the first `write.token_count` tokens as saved. The file is cut to that length."""
        self._write = None
        if write.entry.file is not write.file:
            return
        if write.token_count == 0:
            self._remove_file(write.entry)
        else:
            size_bytes = self._get_file_bytes(count_blocks(write.token_count))
            self.disk_used_bytes += size_bytes - write.file.size_bytes
            write.file.size_bytes, write.file.token_count = size_bytes, write.token_count
        self._requeue_entry(write.entry)

    def free_disk_space(self, byte_count: int, now_s: float, kept_file: SpillFile | None) -> bool:
        """Delete files until `byte_count` more bytes fit. Return False if they cannot."""
        redundant_copies = self._iterate_redundant_copies(kept_file)
        while self.disk_used_bytes + byte_count > self.disk_limit_bytes:
            victim = self._find_disk_victim(now_s)
            is_abandoned = victim is not None and _is_abandoned(victim, now_s)
            if not is_abandoned and (redundant := next(redundant_copies, None)):
                self._remove_file(redundant)
            elif victim is not None:
                self.discarded_token_count += len(victim.token_ids)
                self.drop(victim.key)
            else:
                return False
        return True

    def _find_disk_victim(self, now_s: float) -> CacheEntry | None:
        def is_candidate(entry: CacheEntry) -> bool:
            return entry.key not in self.leases and entry.key not in self._dirty_entries

        while self._ranked_victims:
            key, last_used_s = self._ranked_victims[-1]
            entry = self.entries.get(key)
            if entry and entry.last_used_s == last_used_s and is_candidate(entry):
                return entry
            self._ranked_victims.pop()
        if len(self.entries) == len(self.leases) + len(self._dirty_entries):
            return None
        victims = heapq.nlargest(
            math.ceil(len(self.entries) * _RANKED_VICTIM_FRACTION),
            filter(is_candidate, self.entries.values()),
            key=lambda entry: (_is_abandoned(entry, now_s), _get_eviction_score(entry, now_s)),
        )
        self._ranked_victims = [(entry.key, entry.last_used_s) for entry in reversed(victims)]
        return victims[0]

    def _add_entry(self, entry: CacheEntry) -> None:
        if entry.key not in self.entries:
            self.entries[entry.key] = entry
            self.on_key_added(entry.key)

    def _discount_pause(self, now_s: float) -> None:
        """Call before a lease starts. Subtracts the time without leases from all idle times."""
        pause_s = now_s - self._last_activity_s - _MAX_COUNTED_PAUSE_S
        if pause_s > 0 and not self.leases:
            for entry in self.entries.values():
                entry.last_used_s = min(entry.last_used_s + pause_s, now_s)

    def _iterate_redundant_copies(self, kept_file: SpillFile | None) -> Iterator[CacheEntry]:
        """Yield the entries whose files do not make their memory reusable, most recent first."""
        leased_entries = [lease.entry for lease in self.leases.values()]
        for entry in itertools.chain(leased_entries, reversed(self._dirty_entries.values())):
            if entry.file and entry.file is not kept_file and entry.is_resident:
                yield entry

    def _count_reusable_tokens(self, entry: CacheEntry, prompt_token_ids: TokenIds) -> int:
        """A turn cannot continue in the middle of a block that other caches use."""
        token_count = entry.count_reusable_tokens(prompt_token_ids)
        last_ids = entry.block_ids[token_count // BLOCK_SIZE : count_blocks(token_count)]
        is_shared = self.allocator.count_shared_blocks(last_ids)
        return round_down_to_block(token_count) if is_shared else token_count

    def _count_unleased_blocks(self) -> int:
        return self.allocator.block_count - self.leased_block_count

    def _count_reusable_blocks(self) -> int:
        """Count the blocks that no lease and no unsaved cache needs, but for shared ones."""
        unsaved_count = sum(map(_count_own_blocks, self._dirty_entries.values()))
        return self._count_unleased_blocks() - unsaved_count

    def _has_capacity(self, block_count: int, entry: CacheEntry, may_discard: bool) -> bool:
        """Return whether the lease of `entry` may pin `block_count` more blocks."""
        if self._write and not may_discard:
            own_count = _count_own_blocks(entry) if entry.key in self._dirty_entries else 0
            missing_count = block_count - own_count - self._count_reusable_blocks()
            if missing_count > _MAX_DISCARDED_BLOCKS_DURING_WRITE:
                return False  # a retry after the write costs less than a rebuild
        return block_count <= self._count_unleased_blocks()

    def _allocate_blocks(self, block_count: int, now_s: float) -> list[int]:
        """Take blocks from the free list, then from the ends of clean and of dirty entries."""
        dirty_victims = self._iterate_dirty_victims(now_s)
        while (missing_count := block_count - self.allocator.free_count) > 0:
            victim = next(iter(self._clean_entries.values()), None)
            victim = victim or next(dirty_victims)
            self._free_blocks(victim, max(0, len(victim.block_ids) - missing_count))
            self._requeue_entry(victim)
        return self.allocator.allocate_blocks(block_count)

    def _iterate_dirty_victims(self, now_s: float) -> Iterator[CacheEntry]:
        entries = self._dirty_entries.values()
        for entry in sorted(entries, key=lambda entry: -_get_eviction_score(entry, now_s)):
            while entry.key in self._dirty_entries:  # A shared block is not freed by one cache.
                yield entry

    def _replace_blocks(self, entry: CacheEntry, shared_ids: list[int]) -> None:
        """Make `shared_ids`, which hold the KV of the same tokens, the first blocks of `entry`."""
        own_ids = entry.block_ids[: len(shared_ids)]
        if own_ids != shared_ids:
            self._limit_write(entry, 0)
            self.allocator.add_references(shared_ids)
            self.allocator.free_blocks(own_ids)
            entry.block_ids[: len(shared_ids)] = shared_ids

    def _free_blocks(self, entry: CacheEntry, kept_count: int) -> None:
        self._limit_write(entry, kept_count * BLOCK_SIZE)
        self.allocator.free_blocks(entry.block_ids[kept_count:])
        del entry.block_ids[kept_count:]

    def _limit_write(self, entry: CacheEntry, token_count: int) -> None:
        if self._write and self._write.entry is entry:
            intact_count = max(token_count, entry.saved_token_count)
            self._write.token_count = min(self._write.token_count, intact_count)

    def _remove_file(self, entry: CacheEntry) -> None:
        if entry.file:
            self.disk_used_bytes -= entry.file.size_bytes
            self._delete_file(entry.file)
            entry.file = None

    def _dequeue_entry(self, entry: CacheEntry) -> None:
        self._clean_entries.pop(entry.key, None)
        self._dirty_entries.pop(entry.key, None)

    def _requeue_entry(self, entry: CacheEntry) -> None:
        """Cut an idle entry to the tokens that a tier still holds, and put it in its queue."""
        if entry.key in self.leases:
            return
        stored_count = max(len(entry.block_ids) * BLOCK_SIZE, entry.saved_token_count)
        self.discarded_token_count += max(0, len(entry.token_ids) - stored_count)
        entry.truncate_tokens(stored_count)
        entry.eviction_weight = self._policy(len(entry.token_ids))
        if entry.is_standby and not entry.is_dirty:
            entry.eviction_weight *= _STANDBY_EVICTION_FACTOR
            self._free_blocks(entry, 0)
        if len(entry.token_ids) == 0:
            self.drop(entry.key)
        elif not entry.block_ids:
            self._dequeue_entry(entry)
        else:
            queue = self._dirty_entries if entry.is_dirty else self._clean_entries
            if entry.key not in queue:
                self._dequeue_entry(entry)
                queue[entry.key] = entry


def _count_own_blocks(entry: CacheEntry) -> int:
    return max(0, len(entry.block_ids) - entry.shared_block_count)


def _is_abandoned(entry: CacheEntry, now_s: float) -> bool:
    return _get_weighted_idle_s(entry, now_s) > _ABANDONED_AFTER_S


def _get_weighted_idle_s(entry: CacheEntry, now_s: float) -> float:
    return (now_s - entry.last_used_s) * (_STANDBY_EVICTION_FACTOR if entry.is_standby else 1)


def _get_eviction_score(entry: CacheEntry, now_s: float) -> float:
    return (now_s - entry.last_used_s) * entry.eviction_weight
