"""Which nodes replicate which keys. A key hashes to a bucket; a shard is a range of buckets."""

import zlib

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.records import Record

SHARD_COUNT = 1024
BUCKETS_PER_SHARD = 64


def get_bucket(key: str) -> int:
    return xxh3_64_intdigest(key.encode()) % (SHARD_COUNT * BUCKETS_PER_SHARD)


def get_shard(key: str) -> int:
    return get_bucket(key) // BUCKETS_PER_SHARD


class Location(Record, frozen=True):
    site: str
    zone: str


class ReplicaSet(Record, frozen=True):
    """The nodes of one shard. Only `members` vote; they are at distinct sites.

    Replacing C with D takes three versions of the map:

        members   learner  outgoing  joining
        A B C     D        C                   D copies the shard while C still votes
        A B D              C         D         C stops voting; D catches up from A, B and C
        A B D                                  C deletes its copy
    """

    members: tuple[str, ...]
    learner: str | None = None
    outgoing: str | None = None
    joining: tuple[str, ...] = ()

    @property
    def sources(self) -> tuple[str, ...]:
        """The nodes that may hold an acknowledged write. Catch-up reads from all of them."""
        if self.outgoing is None or self.outgoing in self.members:
            return self.members
        return (*self.members, self.outgoing)

    @property
    def holders(self) -> tuple[str, ...]:
        return self.sources if self.learner is None else (*self.sources, self.learner)

    @property
    def incoming_nodes(self) -> tuple[str, ...]:
        """The nodes that must catch up before the next stage of a replacement."""
        return self.joining if self.learner is None else (self.learner,)


class ShardMap(Record, frozen=True):
    """One version of the assignment. `cluster_id` is a hash of the nodes of version 0."""

    cluster_id: int
    version: int
    locations: dict[str, Location]
    shards: dict[int, ReplicaSet]

    def get_members(self, key: str) -> tuple[str, ...]:
        replica_set = self.shards.get(get_shard(key))
        return replica_set.members if replica_set else ()

    def count_moving_shards(self) -> int:
        return sum(bool(replicas.incoming_nodes) for replicas in self.shards.values())


UNKNOWN_SHARD_MAP = ShardMap(cluster_id=0, version=-1, locations={}, shards={})


def encode_shard_map(shard_map: ShardMap) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(shard_map))


def decode_shard_map(data: bytes) -> ShardMap:
    """Raises zlib.error if `data` fails its checksum."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=ShardMap)
