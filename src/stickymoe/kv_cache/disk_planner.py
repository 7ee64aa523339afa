"""Decides which caches are written and which files are deleted, free of I/O and clocks.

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

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import (
    PREFIX_FILE_TAG,
    CacheEntry,
    PrefixFile,
    SpillFile,
    count_blocks,
    round_down_to_block,
)
from stickymoe.kv_cache.index import STANDBY_EVICTION_FACTOR, CacheIndex, SpillWrite

# The reserve covers two of the largest leases: a lease that exceeds it discards unsaved caches.
_MIN_RESERVE_FRACTION, _MAX_RESERVE_FRACTION = 1 / 16, 1 / 3
# Keeping a cache that is idle for longer is not worth writing whole caches instead of new blocks.
_ABANDONED_AFTER_S = 1200
# A copy that displaced a cache in use would cause more copying, or a rebuild.
_MIN_IDLE_S_DISPLACED_BY_COPY = 300
# A larger new copy displaces only abandoned caches, and the files of caches that are in memory.
# Otherwise the copies on a full disk would evict each other, and be sent again whole
# (journal/cache-copies.md).
_MAX_DISPLACING_COPY_BLOCKS = 16
# For this long after a cache in use was discarded, such a copy takes no resident cache's file.
_SHORTAGE_S = 30
# A ranking reads every entry on the event loop, so it selects this fraction of them as victims.
_RANKED_VICTIM_FRACTION = 1 / 32


class DiskPlanner:
    """`get_file_bytes` maps a block count to a file size."""

    def __init__(
        self, index: CacheIndex, disk_bytes: int, get_file_bytes: Callable[[int], int]
    ) -> None:
        self.disk_limit_bytes = disk_bytes
        self._index = index
        self._get_file_bytes = get_file_bytes
        self._are_writes_required = False
        self._shortage_end_s = -math.inf
        # The next victims' keys and `last_used_s` when they were ranked, in reverse order.
        self._ranked_victims: list[tuple[str, float]] = []

    def has_room_for_copy(self, key: str, block_count: int, now_s: float) -> bool:
        """Return whether an optional copy of `block_count` blocks should start or grow."""
        index = self._index
        if key in index.entries or block_count <= _MAX_DISPLACING_COPY_BLOCKS:
            return True
        missing_bytes = (
            index.disk_used_bytes + self._get_file_bytes(block_count) - self.disk_limit_bytes
        )
        entries = self._iterate_redundant_copies(None) if now_s >= self._shortage_end_s else ()
        sizes = (item.file.size_bytes for item in entries if item.file)
        if any(total >= missing_bytes for total in itertools.accumulate(sizes, initial=0)):
            return True
        victim = self._find_disk_victim(now_s)
        return victim is not None and _is_abandoned(victim, now_s)

    def start_append(
        self, key: str, first_block: int, block_count: int, now_s: float
    ) -> CacheEntry | None:
        """Cut the idle cache `key` to `first_block` saved blocks, and size its file for more.

        Return None if the file lacks those blocks, or the disk has no room for `block_count`.
        """
        index = self._index
        entry = index.entries.get(key) or CacheEntry(key)
        kept_count = first_block * BLOCK_SIZE
        if entry.saved_token_count < kept_count or (index.write and index.write.entry is entry):
            return None
        if entry.file and first_block < entry.file.first_own_block:
            index.drop(key)  # The sender's next attempt starts from the first block.
            return None
        entry.last_used_s = now_s
        file = entry.file or SpillFile(uuid.uuid4().hex)
        added_bytes = self._count_added_bytes(file, block_count)
        if not self.free_disk_space(added_bytes, now_s, file, _MIN_IDLE_S_DISPLACED_BY_COPY):
            return None
        entry.file, entry.version = file, random.getrandbits(63)
        file.size_bytes += added_bytes
        index.disk_used_bytes += added_bytes
        entry.truncate_tokens(kept_count)
        index.free_blocks(entry, first_block)
        index.dequeue_entry(entry)
        if entry.block_ids:
            index.clean_entries[key] = entry
        index.add_entry(entry)
        return entry

    def is_writing(self, entry: CacheEntry) -> bool:
        return self._index.write is not None and self._index.write.entry is entry

    def require_writes(self) -> None:
        """Make every unsaved cache due for a write, at the expense of the idlest files."""
        self._are_writes_required = True

    def start_write(self, now_s: float) -> SpillWrite | None:
        """Reserve disk space for the next write, if one is due. One write runs at a time."""
        index = self._index
        for entry in index.dirty_entries.values():
            if entry.file and entry.saved_token_count // BLOCK_SIZE < entry.file.first_own_block:
                index.remove_file(entry)
            # What is written to a prefix file instead takes no more space, but for its overhead.
            extra_bytes = (
                0 if entry.file or not entry.shared_block_count else self._get_file_bytes(0)
            )
            if self._get_file_bytes(len(entry.block_ids)) + extra_bytes <= self.disk_limit_bytes:
                break
        else:
            return None
        file = entry.file or SpillFile(uuid.uuid4().hex)
        added_bytes = self._count_added_bytes(file, len(entry.block_ids)) + extra_bytes
        is_full = index.disk_used_bytes + added_bytes > self.disk_limit_bytes
        if is_full and (self._has_reserve() or not self.free_disk_space(added_bytes, now_s, file)):
            return None
        prefix_ids = [] if entry.file else self._attach_prefix_file(entry, file)
        entry.file, added_bytes = file, self._count_added_bytes(file, len(entry.block_ids))
        file.size_bytes += added_bytes
        index.disk_used_bytes += added_bytes
        file.token_count = round_down_to_block(file.token_count)
        first = max(file.token_count // BLOCK_SIZE, file.first_own_block)
        intact_count = np.array([len(entry.token_ids)], np.int64)
        block_ids = entry.block_ids[first:]
        index.write = SpillWrite(entry, file, first, block_ids, intact_count, prefix_ids)
        return index.write

    def finish_write(self, write: SpillWrite) -> None:
        """Mark the first `write.token_count` tokens as saved. The file is cut to that length."""
        index = self._index
        index.write = None
        if write.entry.file is not write.file:
            return
        lease = index.leases.get(write.entry.key)
        if write.is_empty and lease and lease.needs_load:
            lease.is_file_obsolete = True
        elif write.is_empty:
            index.remove_file(write.entry)
        else:
            block_count = count_blocks(write.token_count) - write.file.first_own_block
            size_bytes = self._get_file_bytes(block_count)
            index.disk_used_bytes += size_bytes - write.file.size_bytes
            write.file.size_bytes, write.file.token_count = size_bytes, write.token_count
        index.requeue_entry(write.entry)

    def free_disk_space(
        self, byte_count: int, now_s: float, kept_file: SpillFile | None, min_idle_s: float = 0.0
    ) -> bool:
        """Delete files until `byte_count` more bytes fit. Return False if they cannot.

        No cache is discarded whose weighted idle time is below `min_idle_s`.
        """
        index = self._index
        redundant_copies = self._iterate_redundant_copies(kept_file)
        while index.disk_used_bytes + byte_count > self.disk_limit_bytes:
            victim = self._find_disk_victim(now_s)
            is_abandoned = victim is not None and _is_abandoned(victim, now_s)
            if not is_abandoned and (redundant := next(redundant_copies, None)):
                index.remove_file(redundant)
            elif victim is not None and _get_weighted_idle_s(victim, now_s) >= min_idle_s:
                if not is_abandoned:
                    self._shortage_end_s = now_s + _SHORTAGE_S
                index.discarded_token_count += len(victim.token_ids)
                index.drop(victim.key)
            else:
                return False
        return True

    def _count_added_bytes(self, file: SpillFile, block_count: int) -> int:
        return max(0, self._get_file_bytes(block_count - file.first_own_block) - file.size_bytes)

    def _attach_prefix_file(self, entry: CacheEntry, file: SpillFile) -> list[int]:
        """Leave the shared blocks out of the new `file`. Return them if no file has them yet."""
        index, block_count = self._index, min(entry.shared_block_count, len(entry.block_ids) - 1)
        block_ids = entry.block_ids[:block_count]
        block_hash = block_ids and index.allocator.prefixes.get_whole_block_hash(block_ids[-1])
        if not block_hash:
            return []
        if is_new := block_hash not in index.prefix_files:
            sizes = self._get_file_bytes(block_count), block_count * BLOCK_SIZE
            prefix_file = SpillFile(PREFIX_FILE_TAG + uuid.uuid4().hex, *sizes)
            index.prefix_files[block_hash] = PrefixFile(prefix_file, block_hash)
        file.prefix = index.prefix_files[block_hash]
        index.add_prefix_reference(file.prefix)
        return block_ids if is_new else []

    def _find_disk_victim(self, now_s: float) -> CacheEntry | None:
        index = self._index

        def is_candidate(entry: CacheEntry) -> bool:
            return entry.key not in index.leases and entry.key not in index.dirty_entries

        while self._ranked_victims:
            key, last_used_s = self._ranked_victims[-1]
            entry = index.entries.get(key)
            if entry and entry.last_used_s == last_used_s and is_candidate(entry):
                return entry
            self._ranked_victims.pop()
        if len(index.entries) == len(index.leases) + len(index.dirty_entries):
            return None
        victims = heapq.nlargest(
            math.ceil(len(index.entries) * _RANKED_VICTIM_FRACTION),
            filter(is_candidate, index.entries.values()),
            key=lambda entry: (_is_abandoned(entry, now_s), entry.get_eviction_score(now_s)),
        )
        self._ranked_victims = [(entry.key, entry.last_used_s) for entry in reversed(victims)]
        return victims[0]

    def _iterate_redundant_copies(self, kept_file: SpillFile | None) -> Iterator[CacheEntry]:
        """Yield the entries whose files do not make their memory reusable, most recent first."""
        leased_entries = [lease.entry for lease in self._index.leases.values()]
        for entry in itertools.chain(leased_entries, reversed(self._index.dirty_entries.values())):
            if entry.file and entry.file is not kept_file and entry.is_resident:
                yield entry

    def _has_reserve(self) -> bool:
        index, block_count = self._index, self._index.allocator.block_count
        reserve_count = min(2 * index.max_lease_block_count, block_count * _MAX_RESERVE_FRACTION)
        reserve_count = max(reserve_count, block_count * _MIN_RESERVE_FRACTION)
        return not self._are_writes_required and index.count_reusable_blocks() >= reserve_count


def _is_abandoned(entry: CacheEntry, now_s: float) -> bool:
    return _get_weighted_idle_s(entry, now_s) > _ABANDONED_AFTER_S


def _get_weighted_idle_s(entry: CacheEntry, now_s: float) -> float:
    return (now_s - entry.last_used_s) * (STANDBY_EVICTION_FACTOR if entry.is_standby else 1)
