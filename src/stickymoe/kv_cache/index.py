"""Which caches a node has, and in which tier, free of I/O and clocks.

`LeaseManager` assigns the memory, and `DiskPlanner` the disk.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.block_allocator import BlockAllocator
from stickymoe.kv_cache.entry import (
    CacheEntry,
    CacheLease,
    PrefixFile,
    SpillFile,
    count_blocks,
    round_down_to_block,
)
from stickymoe.kv_cache.eviction import EvictionPolicy

STANDBY_EVICTION_FACTOR = 4
# While a node gets no turn at all, as in an outage, idle time does not show that a dialogue ended.
_MAX_COUNTED_PAUSE_S = 60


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
    prefix_block_ids: list[int]
    """To be written to `file.prefix` first, if that is new."""

    @property
    def is_empty(self) -> bool:
        return self.token_count <= self.file.first_own_block * BLOCK_SIZE

    @property
    def token_count(self) -> int:
        return int(self.intact_count[0])

    @token_count.setter
    def token_count(self, token_count: int) -> None:
        self.intact_count[0] = token_count


class CacheIndex:
    """`delete_file` gets each unused file."""

    def __init__(
        self, block_count: int, policy: EvictionPolicy, delete_file: Callable[[SpillFile], object]
    ) -> None:
        self.entries: dict[str, CacheEntry] = {}
        self.on_key_added: Callable[[str], None] = lambda _key: None
        self.on_key_removed: Callable[[str], None] = lambda _key: None
        self.leases: dict[str, CacheLease] = {}
        # The idle entries that hold blocks, in the order in which they became clean or dirty.
        self.clean_entries: dict[str, CacheEntry] = {}
        self.dirty_entries: dict[str, CacheEntry] = {}
        self.allocator = BlockAllocator(block_count)
        # The files that further caches may refer to, by `block_hash`.
        self.prefix_files: dict[bytes, PrefixFile] = {}
        self.write: SpillWrite | None = None
        self.disk_used_bytes = 0
        self.discarded_token_count = 0
        self.max_lease_block_count = 0
        self.last_activity_s = -math.inf
        self._policy = policy
        self._delete_file = delete_file

    @property
    def leased_block_count(self) -> int:
        return self.allocator.count_pinned_blocks()

    def drop(self, key: str) -> None:
        """Remove `key` from both tiers. Leased blocks are freed at their release."""
        if lease := self.leases.get(key):
            lease.is_dropped = True
            self.remove_file(lease.entry)
        elif entry := self.entries.pop(key, None):
            self.dequeue_entry(entry)
            self.free_blocks(entry, 0)
            self.remove_file(entry)
            self.on_key_removed(key)

    def rename(self, key: str, new_key: str, token_count: int) -> bool:
        """Keep the first `token_count` tokens of an idle entry, replacing any idle `new_key`."""
        if key not in self.entries or key in self.leases or new_key in self.leases:
            return False
        self.drop(new_key)
        entry = self.entries.pop(key)
        self.dequeue_entry(entry)
        self.on_key_removed(key)
        entry.key, entry.version = new_key, random.getrandbits(63)
        if token_count < len(entry.token_ids):
            entry.truncate_tokens(token_count)
            self.limit_write(entry, round_down_to_block(token_count))
            self.free_blocks(entry, count_blocks(token_count))
        self.add_entry(entry)
        self.requeue_entry(entry)
        return True

    def add_recovered_entry(self, entry: CacheEntry) -> None:
        """Add an entry that is only on disk, replacing any other of the same key."""
        assert entry.file is not None
        if entry.file.prefix:
            self.add_prefix_reference(entry.file.prefix)
        self.drop(entry.key)
        self.add_entry(entry)
        self.disk_used_bytes += entry.file.size_bytes
        self.last_activity_s = max(self.last_activity_s, entry.last_used_s)
        self.requeue_entry(entry)

    def set_standby(self, key: str, is_standby: bool) -> None:
        if entry := self.entries.get(key):
            entry.is_standby = is_standby
            self.requeue_entry(entry)

    def add_entry(self, entry: CacheEntry) -> None:
        if entry.key not in self.entries:
            self.entries[entry.key] = entry
            self.on_key_added(entry.key)

    def discount_pause(self, now_s: float) -> None:
        """Call before a lease starts. Subtracts the time without leases from all idle times."""
        pause_s = now_s - self.last_activity_s - _MAX_COUNTED_PAUSE_S
        if pause_s > 0 and not self.leases:
            for entry in self.entries.values():
                entry.last_used_s = min(entry.last_used_s + pause_s, now_s)

    def count_unleased_blocks(self) -> int:
        return self.allocator.block_count - self.leased_block_count

    def count_reusable_blocks(self) -> int:
        """Count the blocks that no lease and no unsaved cache needs, but for shared ones."""
        unsaved_count = sum(entry.own_block_count for entry in self.dirty_entries.values())
        return self.count_unleased_blocks() - unsaved_count

    def free_blocks(self, entry: CacheEntry, kept_count: int) -> None:
        self.limit_write(entry, kept_count * BLOCK_SIZE)
        self.allocator.free_blocks(entry.block_ids[kept_count:])
        del entry.block_ids[kept_count:]

    def limit_write(self, entry: CacheEntry, token_count: int) -> None:
        if self.write and self.write.entry is entry:
            intact_count = max(token_count, entry.saved_token_count)
            self.write.token_count = min(self.write.token_count, intact_count)

    def remove_file(self, entry: CacheEntry) -> None:
        if (file := entry.file) is None:
            return
        entry.file, unused_files = None, [file]
        if prefix := file.prefix:
            prefix.reference_count -= 1
            if not prefix.reference_count:
                self.retire_prefix_file(prefix)
                unused_files.append(prefix.file)
        for file in unused_files:
            self.disk_used_bytes -= file.size_bytes
            self._delete_file(file)

    def add_prefix_reference(self, prefix: PrefixFile) -> None:
        if not prefix.reference_count:
            self.disk_used_bytes += prefix.file.size_bytes
        prefix.reference_count += 1

    def retire_prefix_file(self, prefix: PrefixFile) -> None:
        """Let no further cache refer to `prefix`."""
        if self.prefix_files.get(prefix.block_hash) is prefix:
            del self.prefix_files[prefix.block_hash]

    def dequeue_entry(self, entry: CacheEntry) -> None:
        self.clean_entries.pop(entry.key, None)
        self.dirty_entries.pop(entry.key, None)

    def requeue_entry(self, entry: CacheEntry) -> None:
        """Cut an idle entry to the tokens that a tier still holds, and put it in its queue."""
        if entry.key in self.leases:
            return
        stored_count = max(len(entry.block_ids) * BLOCK_SIZE, entry.saved_token_count)
        self.discarded_token_count += max(0, len(entry.token_ids) - stored_count)
        entry.truncate_tokens(stored_count)
        entry.eviction_weight = self._policy(len(entry.token_ids))
        if entry.is_standby and not entry.is_dirty:
            entry.eviction_weight *= STANDBY_EVICTION_FACTOR
            self.free_blocks(entry, 0)
        if len(entry.token_ids) == 0:
            self.drop(entry.key)
        elif not entry.block_ids:
            self.dequeue_entry(entry)
        else:
            queue = self.dirty_entries if entry.is_dirty else self.clean_entries
            if entry.key not in queue:
                self.dequeue_entry(entry)
                queue[entry.key] = entry
