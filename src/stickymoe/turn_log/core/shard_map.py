"""Which nodes replicate which keys. A key hashes to a bucket; a shard is a range of buckets."""

import functools
import itertools
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping, Set

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.fences import NO_GENERATION, Fences
from stickymoe.turn_log.core.records import Record

BUCKET_COUNT = 1 << 16
DEFAULT_SHARD_COUNT = 1024
NO_EPOCH = -1
SHARD_MAP_KEY = "#shard-map"
# A coordinator reads a whole log, so the map then continues in a new one.
VERSIONS_PER_LOG = 32


def get_bucket(key: str) -> int:
    return xxh3_64_intdigest(key.encode()) % BUCKET_COUNT


def get_bucket_shard(bucket: int, shard_count: int) -> int:
    return bucket * shard_count // BUCKET_COUNT


@functools.cache
def _find_log_key(first_version: int) -> str:
    """All logs of the map are in one shard, so a loss affects all of them or none."""
    if not first_version:
        return SHARD_MAP_KEY
    keys = (f"{SHARD_MAP_KEY}-{first_version}-{nonce}" for nonce in itertools.count())
    get_shard = UNKNOWN_SHARD_MAP.get_shard  # Every other shard count merges whole shards of it.
    return next(key for key in keys if get_shard(key) == get_shard(SHARD_MAP_KEY))


def exclude_nodes(nodes: Iterable[str], excluded: Collection[str | None]) -> tuple[str, ...]:
    return tuple(node for node in nodes if node not in excluded)


class Location(Record, frozen=True):
    site: str
    zone: str


class ReplicaSet(Record, frozen=True):
    """The nodes of one shard. Only `members` vote; they are at distinct sites.

    With three members, replacing C with D takes these steps. With five, "two" becomes "three".

        members  learner  outgoing  joining  epoch
        A B C    D        C                  old           D copies the shard while C still votes
        A B D             C         D        transitional  two members each merge two of A, B and C
        A B D                                final         C erases its copy
    """

    members: tuple[str, ...]
    learner: str | None = None
    outgoing: str | None = None
    joining: tuple[str, ...] = ()
    epoch: int = NO_EPOCH
    """The map version that last changed `sources` or the period."""
    fences: Fences = msgspec.field(default_factory=dict)
    """Gives each node's join version, and names a new member's first process and file."""
    expired_digest: int = 0
    """The XOR of the checksums of all tombstones that have expired in this timeline."""

    @property
    def quorum_size(self) -> int:
        return len(self.members) // 2 + 1

    @property
    def is_transitional(self) -> bool:
        return self.outgoing is not None and self.outgoing not in self.members

    @property
    def sources(self) -> tuple[str, ...]:
        """The nodes that may hold an acknowledged write. Catch-up reads from them."""
        if self.outgoing is None or self.outgoing in self.members:
            return self.members
        return (*self.members, self.outgoing)

    @property
    def holders(self) -> tuple[str, ...]:
        return self.sources if self.learner is None else (*self.sources, self.learner)

    @property
    def old_members(self) -> tuple[str, ...]:
        return exclude_nodes(self.sources, self.joining)

    @property
    def memberships(self) -> tuple[tuple[str, ...], ...]:
        """The sets of nodes whose quorums may have acknowledged a write that no seal covers."""
        return (self.members, self.old_members) if self.is_transitional else (self.members,)

    @property
    def planned_members(self) -> tuple[str, ...]:
        return exclude_nodes(self.holders, [self.outgoing])

    def can_catch_up(
        self, voters: Set[str], copies: Set[str], incomplete: Set[str] = frozenset()
    ) -> bool:
        """Return whether `copies`, of which `voters` vote, have every acknowledged write.

        A member that does not vote may have lost writes, so it counts only among all members,
        and only if less than a quorum of them is `incomplete`.
        """
        return all(
            len(voters & set(members)) >= self.quorum_size
            or (copies >= set(members) and len(incomplete & set(members)) < self.quorum_size)
            for members in self.memberships
        )

    def get_join_version(self, node: str) -> int:
        return self.fences.get(node, NO_GENERATION).join_version


NO_REPLICAS = ReplicaSet(members=())


class ShardMap(Record, frozen=True):
    """One version of the assignment. `cluster_id` is drawn when version 0 is created."""

    cluster_id: int
    version: int
    locations: dict[str, Location]
    shards: dict[int, ReplicaSet]
    log_start_version: int = 0
    shard_count: int = DEFAULT_SHARD_COUNT
    """A power of two, at most DEFAULT_SHARD_COUNT."""
    timeline: int = 0
    """Only a recovery changes it. Replicas of different timelines exchange nothing."""
    is_recovered: bool = False
    """Whether the timeline began with the keys of earlier files."""
    released_model: str = ""
    """The fingerprint of the model of upgraded turns, whose records name none."""
    target_nodes: tuple[str, ...] = ()
    """The nodes that the operator's last command chose. Healing gives shards to no other."""
    period: int = 0
    """New tombstones name it. See `core.expiry`."""
    first_period: int = 0
    """The tombstones of earlier periods have expired."""
    period_end_times_s: tuple[float, ...] = ()
    """The Unix times at which the periods from `first_period` on have ended."""
    cold_start_number: int = 0
    """Names the latest cold start before `period` began. See `core.quarantine`."""

    @property
    def log_key(self) -> str:
        """The log whose slot `log_index` decides the successor of this map."""
        return _find_log_key(self.log_start_version)

    def iterate_earlier_log_keys(self) -> Iterator[str]:
        """Begin with the latest. Those from before a recovery name empty logs."""
        versions = range(self.log_start_version - VERSIONS_PER_LOG, -1, -VERSIONS_PER_LOG)
        return map(_find_log_key, versions)

    @property
    def log_index(self) -> int:
        return self.version - self.log_start_version

    @property
    def replica_count(self) -> int:
        return len(next(iter(self.shards.values()), NO_REPLICAS).members)

    def get_recovery_version(self) -> int:
        """Return the timeline if it began with a recovery, or 0."""
        return self.timeline if self.is_recovered else 0

    def get_shard(self, key: str) -> int:
        return get_bucket_shard(get_bucket(key), self.shard_count)

    def get_replicas(self, key: str) -> ReplicaSet:
        return self.shards.get(self.get_shard(key), NO_REPLICAS)

    def get_members(self, key: str) -> tuple[str, ...]:
        return self.get_replicas(key).members

    def get_epochs(self, shards: Iterable[int]) -> dict[int, int]:
        return {shard: self.shards.get(shard, NO_REPLICAS).epoch for shard in shards}

    def has_same_replica(self, other: "ShardMap", shard: int, node: str) -> bool:
        """Return whether `node` holds `shard` in both maps, and in all versions between them."""
        first, second = self.shards[shard], other.shards.get(shard, NO_REPLICAS)
        is_holder = node in first.holders and node in second.holders
        return is_holder and first.get_join_version(node) == second.get_join_version(node)

    def find_missed_expiries(
        self, later: "ShardMap", tombstone_digests: Mapping[int, int]
    ) -> set[int]:
        """Return the shards in which a file with this map lacks tombstones that `later` expired.

        `tombstone_digests` are those of the file, up to `later.first_period`.
        """
        return {
            shard
            for shard, replicas in later.shards.items()
            if self.shards.get(shard, NO_REPLICAS).expired_digest ^ tombstone_digests.get(shard, 0)
            != replicas.expired_digest
        }

    def find_moving_shards(self) -> set[int]:
        return {shard for shard, replicas in self.shards.items() if replicas.outgoing is not None}

    def count_moving_shards(self) -> int:
        return len(self.find_moving_shards())

    def create_successor(
        self, version: int, locations: Mapping[str, Location], shards: dict[int, ReplicaSet]
    ) -> "ShardMap":
        used = {node: locations[node] for replicas in shards.values() for node in replicas.holders}
        is_log_full = version - self.log_start_version >= VERSIONS_PER_LOG
        start_version = version if is_log_full else self.log_start_version
        return replace(
            self, version=version, locations=used, shards=shards, log_start_version=start_version
        )


UNKNOWN_SHARD_MAP = ShardMap(cluster_id=0, version=-1, locations={}, shards={})


def encode_shard_map(shard_map: ShardMap) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(shard_map))


def decode_shard_map(data: bytes) -> ShardMap:
    """Raises zlib.error if `data` fails its checksum."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=ShardMap)
