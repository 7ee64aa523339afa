"""What a replica needs from its storage."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Protocol

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.fences import FenceTable
from stickymoe.turn_log.core.key_ranges import KeyRange
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.records import Entry, Head
from stickymoe.turn_log.core.shard_map import DEFAULT_SHARD_COUNT, ShardMap, get_bucket_shard


class DamagedEntriesError(UnavailableError):
    """The stored entries of one key are unreadable, or do not match the digest in its head."""


class DiskFullError(UnavailableError):
    """The remaining disk space is reserved for writes without payloads. Nothing was written."""


class BucketDigests:
    """A hash tree: the XOR of the head checksums of each bucket and shard."""

    def __init__(self) -> None:
        self.shards: dict[int, int] = {}
        self.buckets: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self.shard_count = DEFAULT_SHARD_COUNT

    def set_shard_count(self, shard_count: int) -> None:
        """Regroup the buckets."""
        if shard_count != self.shard_count:
            items = [item for digests in self.buckets.values() for item in digests.items()]
            self.shard_count, self.shards, self.buckets = shard_count, {}, defaultdict(dict)
            for bucket, digest in items:
                self.toggle_checksum(bucket, digest)

    def toggle_checksum(self, bucket: int, checksum: int) -> None:
        """Add `checksum`, or remove it if it was added before. Empty buckets have no item."""
        shard = get_bucket_shard(bucket, self.shard_count)
        for digests, index in ((self.shards, shard), (self.buckets[shard], bucket)):
            if digest := digests.pop(index, 0) ^ checksum:
                digests[index] = digest

    def get_bucket_digest(self, bucket: int) -> int:
        return self.buckets[get_bucket_shard(bucket, self.shard_count)].get(bucket, 0)

    def find_different_buckets(self, other: "BucketDigests") -> set[int]:
        return {
            bucket
            for shard, _ in self.shards.items() ^ other.shards.items()
            for bucket, _ in self.buckets[shard].items() ^ other.buckets[shard].items()
        }


class Store(Protocol):
    """The caller of the replica makes writes durable before it releases any later response.

    A method that finds damaged entries adds their key to `damaged_keys`, and raises
    DamagedEntriesError. The head of that key is intact, so no promise or accept is forgotten.

    A tombstone that has expired under `shard_map` is in no result, and not in `digests`.
    """

    directory_id: int
    """Differs between a data directory and its copies."""
    shard_map: ShardMap
    fences: FenceTable
    metadata: ReplicaMetadata
    digests: BucketDigests
    damaged_keys: set[str]
    damaged_shards: set[int]
    """The shards that are known to have a damaged head."""
    tombstoned_keys: set[str]
    """Gains each key whose last entry is written or read as a tombstone."""

    @property
    def is_full(self) -> bool:
        """Whether free space has fallen into the reserve, so that new turns must be refused."""

    @property
    def write_error(self) -> str | None:
        """Why commits currently fail. A DiskFullError does not set it."""

    @property
    def has_residue(self) -> bool:
        """Whether a file may still contain the payloads of erased entries."""

    def get_head(self, key: str) -> Head:
        """Return EMPTY_HEAD for an unknown `key`."""

    def get_entries(self, key: str, start_index: int, max_bytes: float = math.inf) -> list[Entry]:
        """Stop after the first entry at which the payloads reach `max_bytes`."""

    def list_intact_entries(self, key: str) -> list[Entry]:
        """Return those entries of a damaged log that match their own digests."""

    def list_ranges(self, bucket: int) -> list[KeyRange]:
        """Their digests include the expired tombstones that are not yet erased."""

    def compute_tombstone_digests(self, end_period: int) -> dict[int, int]:
        """Return by shard the XOR of the checksums of the tombstones from before `end_period`."""

    def erase_expired_keys(self, limit: int) -> bool:
        """Free the space of up to `limit` expired tombstones. Returns whether any may remain."""

    def list_heads(
        self, bucket: int, after_key: str, limit: int, key_range: KeyRange | None = None
    ) -> list[tuple[str, Head]]:
        """Return the first `limit` heads after `after_key`, in `key_range` or all of `bucket`."""

    def put_head(self, key: str, head: Head, last_entries: Sequence[Entry] = ()) -> None:
        """Store `head`, and make its log end with `last_entries` at `head.length`.

        Entries past that length are erased. Storing EMPTY_HEAD removes `key`. If `last_entries`
        is the whole log, `key` is removed from `damaged_keys`. Raises DiskFullError if there is
        no space for non-empty payloads or for a new key, except in the shard map's log. Unless
        `head` is EMPTY_HEAD, the call may commit the writes so far.
        """

    def commit(self) -> None:
        """Make all earlier writes durable, before returning."""

    def commit_shard_map(self, shard_map: ShardMap) -> None:
        """Replace `shard_map` durably, before returning."""

    def commit_fences(self, fences: FenceTable) -> None:
        """Replace `fences` durably, before returning."""

    def commit_metadata(self, metadata: ReplicaMetadata) -> None:
        """Replace `metadata` durably, before returning."""
