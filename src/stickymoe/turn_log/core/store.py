"""What a replica needs from its storage."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Protocol

from stickymoe.turn_log.core.records import Entry, Head
from stickymoe.turn_log.core.shard_map import BUCKETS_PER_SHARD, ShardMap


class RangeDigests:
    """A two-level hash tree: the XOR of the head checksums of each bucket and of each shard."""

    def __init__(self) -> None:
        self.shards: dict[int, int] = {}
        self.buckets: defaultdict[int, dict[int, int]] = defaultdict(dict)

    def toggle_checksum(self, bucket: int, checksum: int) -> None:
        """Add `checksum`, or remove it if it was added before. Empty ranges have no item."""
        shard = bucket // BUCKETS_PER_SHARD
        for digests, index in ((self.shards, shard), (self.buckets[shard], bucket)):
            if digest := digests.pop(index, 0) ^ checksum:
                digests[index] = digest


class Store(Protocol):
    """The caller of the replica makes writes durable before it releases any later response."""

    shard_map: ShardMap
    digests: RangeDigests

    def get_head(self, key: str) -> Head:
        """Return EMPTY_HEAD for an unknown `key`."""

    def get_entries(self, key: str, start_index: int) -> list[Entry]: ...

    def list_heads(self, bucket: int, after_key: str, limit: int) -> list[tuple[str, Head]]:
        """Return the first `limit` heads of `bucket` whose keys sort after `after_key`."""

    def put_head(self, key: str, head: Head, last_entries: Sequence[Entry] = ()) -> None:
        """Store `head`, and make its log end with `last_entries` at `head.length`.

        Entries past that length are erased. Storing EMPTY_HEAD removes `key`.
        """

    def commit_shard_map(self, shard_map: ShardMap) -> None:
        """Replace `shard_map` durably, before returning."""
