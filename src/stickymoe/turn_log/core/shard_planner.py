"""Computes the first shard map, and its successors from the replicas' reports.

Consecutive shards form a replica group, and have the same members. A group starts each replacement
together. Otherwise each shard advances by itself, so a blocked one delays no other group.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import reduce

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.fences import Generation, merge_fences
from stickymoe.turn_log.core.messages import ReplicaReport
from stickymoe.turn_log.core.shard_allocator import ShardAllocator
from stickymoe.turn_log.core.shard_map import (
    DEFAULT_SHARD_COUNT,
    Location,
    ReplicaSet,
    ShardMap,
    exclude_nodes,
)
from stickymoe.turn_log.core.shard_state import Role, ShardReport

# By replica count. A node then has no more peers with five replicas than with three.
SHARDS_PER_GROUP = {3: 1, 5: 4}


def create_shard_map(
    nodes: Mapping[str, Location], shard_count: int = DEFAULT_SHARD_COUNT, replica_count: int = 3
) -> ShardMap:
    """Return version 0."""
    locations = dict(sorted(nodes.items()))
    allocator = ShardAllocator(locations, locations, (), replica_count)
    shards: dict[int, ReplicaSet] = {}
    for group in _list_groups(range(shard_count), replica_count):
        members: list[str] = []
        for _ in range(replica_count):
            members.append(allocator.select_node(members))
            allocator.add_load(members[-1], len(group))
        for shard in group:  # The first member of a shard coordinates some of its work.
            shards[shard] = ReplicaSet(tuple(members), epoch=0)
            members = [*members[1:], members[0]]
    cluster_id = xxh3_64_intdigest(msgspec.msgpack.encode(locations))
    return ShardMap(
        cluster_id, 0, locations, shards, shard_count=shard_count, target_nodes=tuple(locations)
    )


def _list_groups(shards: Iterable[int], replica_count: int) -> list[list[int]]:
    groups = defaultdict(list)
    for shard in shards:
        groups[shard // SHARDS_PER_GROUP[replica_count]].append(shard)
    return list(groups.values())


def plan_next_map(
    current: ShardMap,
    targets: Mapping[str, Location],
    failed: Collection[str],
    reports: Mapping[str, ReplicaReport],
    blocked_shards: Collection[int] = (),
) -> ShardMap | None:
    """Return the next map on the way to a balance over `targets`, or None if nothing can change.

    `failed` nodes are replaced first, and before their replacements have a copy. Every step is safe
    whatever `targets` and `failed` say, but `reports` must be on the version of `current`.
    `blocked_shards` have no quorum, and get no learner.
    """
    locations = {**current.locations, **targets}
    allocator = ShardAllocator(targets, locations, current.shards.values(), current.replica_count)
    planner = _StepPlanner(current.version + 1, allocator, failed, reports, blocked_shards)
    shards: dict[int, ReplicaSet] = {}
    for group in _list_groups(current.shards, current.replica_count):
        shards |= planner.plan_group({shard: current.shards[shard] for shard in group})
    if shards == current.shards:
        return None
    return current.create_successor(current.version + 1, locations, shards)


class _StepPlanner:
    def __init__(
        self,
        version: int,
        allocator: ShardAllocator,
        failed: Collection[str],
        reports: Mapping[str, ReplicaReport],
        blocked_shards: Collection[int],
    ) -> None:
        self._blocked_shards = blocked_shards
        self._version = version
        self._allocator = allocator
        self._failed = failed
        self._reports = reports

    def plan_group(self, group: dict[int, ReplicaSet]) -> dict[int, ReplicaSet]:
        planned = {shard: self.plan_shard(shard, replicas) for shard, replicas in group.items()}
        unblocked = [shard for shard in group if shard not in self._blocked_shards]
        if all(group[shard].outgoing is None for shard in unblocked):
            # A cancelled replacement splits a group if it had promoted only some of its learners.
            by_members = defaultdict[frozenset[str], dict[int, ReplicaSet]](dict)
            for shard in unblocked:
                by_members[frozenset(planned[shard].members)][shard] = planned[shard]
            for shards in by_members.values():
                planned |= self._add_learner(shards)
        return planned

    def plan_shard(self, shard: int, replicas: ReplicaSet) -> ReplicaSet:
        reports = {
            node: self._reports[node].shards[shard]
            for node in replicas.holders
            if node in self._reports
        }
        if replicas.is_transitional:
            planned = self._finish_replacement(replicas, reports)
        elif replicas.learner is None:
            planned = replicas
        elif self._is_obsolete(replicas):
            planned = replace(replicas, learner=None, outgoing=None)
        else:
            planned = self._promote_learner(replicas, replicas.learner, reports)
        fences = {node: fence for node, fence in planned.fences.items() if node in planned.holders}
        return replace(planned, fences=fences)

    def _list_outgoing_candidates(self, replicas: ReplicaSet) -> Collection[str]:
        members, targets = replicas.members, self._allocator.targets
        failed_members = [node for node in members if node in self._failed]
        return failed_members or exclude_nodes(members, targets) or members

    def _is_obsolete(self, replicas: ReplicaSet) -> bool:
        is_candidate = replicas.outgoing in self._list_outgoing_candidates(replicas)
        return not is_candidate or replicas.learner not in self._allocator.targets

    def _add_learner(self, shards: dict[int, ReplicaSet]) -> dict[int, ReplicaSet]:
        """All of `shards` have the same members, and get the same learner or none."""
        allocator, options, first = self._allocator, [], shards[min(shards)]
        for old in self._list_outgoing_candidates(first):
            others = exclude_nodes(first.members, [old])
            new = allocator.select_node(others)
            options.append((allocator.compute_gain(old, new, others, len(shards)), old, new))
        gain, old, new = max(options)
        if gain <= (0, 0, 0):
            return shards
        allocator.add_load(old, -len(shards))
        allocator.add_load(new, len(shards))
        fence = {new: Generation(self._version)}
        return {
            shard: replace(item, learner=new, outgoing=old, joining=(), fences=item.fences | fence)
            for shard, item in shards.items()
        }

    def _promote_learner(
        self, replicas: ReplicaSet, learner: str, reports: Mapping[str, ShardReport]
    ) -> ReplicaSet:
        """Wait until the staying members can serve the shard alone."""
        staying = exclude_nodes(replicas.members, [replicas.outgoing])
        voters = [node for node in staying if node in reports and reports[node].role is Role.VOTER]
        if len(voters) < replicas.quorum_size:
            return replicas
        if learner not in reports or not (
            reports[learner].is_ready or replicas.outgoing in self._failed
        ):
            return replicas
        report = self._reports[learner]
        first_generation = Generation(
            replicas.get_join_version(learner), report.file_id, report.incarnation
        )
        return replace(
            replicas,
            members=(*staying, learner),
            learner=None,
            joining=(learner,),
            epoch=self._version,
            fences=replicas.fences | {learner: first_generation},
        )

    def _finish_replacement(
        self, replicas: ReplicaSet, reports: Mapping[str, ShardReport]
    ) -> ReplicaSet:
        """Once a quorum of members holds every write of the old epoch, so does every quorum."""
        seals = [report.fences for report in reports.values() if report.is_ready]
        if len(seals) < replicas.quorum_size:
            return replicas
        fences = reduce(merge_fences, seals, replicas.fences)
        return replace(replicas, outgoing=None, joining=(), epoch=self._version, fences=fences)
