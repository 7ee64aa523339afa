"""Computes the first shard map and its successors: distinct sites, then zones, then equal load."""

import bisect
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.shard_map import SHARD_COUNT, Location, ReplicaSet, ShardMap

REPLICA_COUNT = 3


def create_shard_map(nodes: Mapping[str, Location]) -> ShardMap:
    """Return version 0. Every initial node computes it alone, so it is part of the format."""
    locations = dict(sorted(nodes.items()))
    allocator = _Allocator(locations, locations, ())
    shards = {}
    for shard in range(SHARD_COUNT):
        members: list[str] = []
        for _ in range(REPLICA_COUNT):
            members.append(allocator.select_node(members))
            allocator.add_load(members[-1], 1)
        shards[shard] = ReplicaSet(tuple(members))
    return ShardMap(xxh3_64_intdigest(msgspec.msgpack.encode(locations)), 0, locations, shards)


def plan_next_map(
    current: ShardMap, targets: Mapping[str, Location], lost: Collection[str], is_caught_up: bool
) -> ShardMap | None:
    """Return the next map on the way to a balance over `targets`, or None if nothing can change.

    `lost` nodes are replaced at once and never read again. `is_caught_up` says that every
    incoming node of `current` has caught up.
    """
    locations = {**current.locations, **targets}
    replica_sets = current.shards.values()
    allocator = _Allocator(targets, locations, replica_sets)
    if any(node in lost for replicas in replica_sets for node in replicas.holders):
        planned = [_replace_lost_nodes(replicas, lost, allocator) for replicas in replica_sets]
    elif not current.count_moving_shards():
        planned = [_start_replacement(replicas, allocator) for replicas in replica_sets]
    elif is_caught_up:
        planned = [_advance_replacement(replicas) for replicas in replica_sets]
    else:
        return None
    shards = dict(zip(current.shards, planned, strict=True))
    if shards == current.shards:
        return None
    locations = {node: locations[node] for replicas in planned for node in replicas.holders}
    return ShardMap(current.cluster_id, current.version + 1, locations, shards)


class _Allocator:
    """Keeps the target nodes sorted by their number of shards."""

    def __init__(
        self,
        targets: Mapping[str, Location],
        locations: Mapping[str, Location],
        replica_sets: Iterable[ReplicaSet],
    ) -> None:
        sites = sorted({location.site for location in targets.values()})
        if len(sites) < REPLICA_COUNT:
            raise UsageError(f"the turn log needs at least {REPLICA_COUNT} sites, got {sites}")
        self.targets = targets
        self._locations = locations
        self._loads = Counter(node for replicas in replica_sets for node in replicas.members)
        self._queue = sorted(self._get_sort_key(node) for node in targets)

    def _get_sort_key(self, node: str) -> tuple[int, int, str]:
        # Ties are reshuffled at each load, which spreads a node's shards over many peers.
        load = self._loads[node]
        return load, xxh3_64_intdigest(f"{node}/{load}".encode()), node

    def add_load(self, node: str, shard_count: int) -> None:
        if node in self.targets:
            self._queue.remove(self._get_sort_key(node))
            self._loads[node] += shard_count
            bisect.insort(self._queue, self._get_sort_key(node))

    def _shares_zone(self, node: str, others: Collection[str]) -> bool:
        return any(self._locations[node].zone == self._locations[other].zone for other in others)

    def select_node(self, others: Collection[str]) -> str:
        """Return the least loaded node outside the sites, and if possible zones, of `others`."""
        sites = {self._locations[other].site for other in others}
        same_zone_nodes = []
        for _, _, node in self._queue:
            if self._locations[node].site not in sites:
                if not self._shares_zone(node, others):
                    return node
                same_zone_nodes.append(node)
        return same_zone_nodes[0]

    def compute_gain(self, old: str, new: str, others: Collection[str]) -> tuple[int, int, int]:
        """Return a value above (0, 0, 0) if `new` should replace `old` beside `others`."""
        return (
            old not in self.targets,
            self._shares_zone(old, others) - self._shares_zone(new, others),
            self._loads[old] - self._loads[new] - 1,
        )


def _exclude_nodes(nodes: Iterable[str], excluded: Collection[str | None]) -> tuple[str, ...]:
    return tuple(node for node in nodes if node not in excluded)


def _start_replacement(replicas: ReplicaSet, allocator: _Allocator) -> ReplicaSet:
    options = []
    for old in replicas.members:
        others = _exclude_nodes(replicas.members, [old])
        new = allocator.select_node(others)
        options.append((allocator.compute_gain(old, new, others), old, new))
    gain, old, new = max(options)
    if gain <= (0, 0, 0):
        return replicas
    allocator.add_load(old, -1)
    allocator.add_load(new, 1)
    return ReplicaSet(replicas.members, learner=new, outgoing=old)


def _advance_replacement(replicas: ReplicaSet) -> ReplicaSet:
    if replicas.learner is None:
        return ReplicaSet(replicas.members)
    members = (*_exclude_nodes(replicas.members, [replicas.outgoing]), replicas.learner)
    return ReplicaSet(members, outgoing=replicas.outgoing, joining=(replicas.learner,))


def _replace_lost_nodes(
    replicas: ReplicaSet, lost: Collection[str], allocator: _Allocator
) -> ReplicaSet:
    if not any(node in lost for node in replicas.holders):
        return replicas
    lost_sources = [node for node in replicas.sources if node in lost]
    if len(lost_sources) > 1:
        raise UsageError(
            f"lost nodes {lost_sources} replicate the same shard and may hold the only copies of "
            "saved turns; start one of them first"
        )
    members = _exclude_nodes(replicas.members, lost)
    joining = _exclude_nodes(replicas.joining, lost)
    if len(members) < REPLICA_COUNT:
        new = allocator.select_node(members)
        allocator.add_load(new, 1)
        members, joining = (*members, new), (*joining, new)
    is_source = replicas.outgoing not in lost and replicas.outgoing not in members
    return ReplicaSet(members, outgoing=replicas.outgoing if is_source else None, joining=joining)
