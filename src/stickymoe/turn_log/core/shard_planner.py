"""Computes the first shard map, and its successors from the replicas' reports.

Each shard advances by itself, so a blocked one delays no other.
"""

from collections.abc import Collection, Mapping
from functools import reduce

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.directory_claims import compute_claim_round
from stickymoe.turn_log.core.fences import Generation, merge_fences
from stickymoe.turn_log.core.messages import ReplicaReport
from stickymoe.turn_log.core.shard_allocator import ShardAllocator
from stickymoe.turn_log.core.shard_map import (
    DEFAULT_SHARD_COUNT,
    QUORUM_SIZE,
    REPLICA_COUNT,
    Location,
    ReplicaSet,
    ShardMap,
    exclude_nodes,
)
from stickymoe.turn_log.core.shard_state import Role, ShardReport


def create_shard_map(
    nodes: Mapping[str, Location], shard_count: int = DEFAULT_SHARD_COUNT
) -> ShardMap:
    """Return version 0."""
    locations = dict(sorted(nodes.items()))
    allocator = ShardAllocator(locations, locations, ())
    shards = {}
    for shard in range(shard_count):
        members: list[str] = []
        for _ in range(REPLICA_COUNT):
            members.append(allocator.select_node(members))
            allocator.add_load(members[-1], 1)
        shards[shard] = ReplicaSet(tuple(members), epoch=0)
    cluster_id = xxh3_64_intdigest(msgspec.msgpack.encode(locations))
    return ShardMap(cluster_id, 0, locations, shards, shard_count=shard_count)


def plan_next_map(
    current: ShardMap,
    targets: Mapping[str, Location],
    failed: Collection[str],
    reports: Mapping[str, ReplicaReport],
) -> ShardMap | None:
    """Return the next map on the way to a balance over `targets`, or None if nothing can change.

    `failed` nodes are replaced first, and before their replacements have a copy. Every step is safe
    whatever `targets` and `failed` say, but `reports` must be on the version of `current`.
    """
    locations = {**current.locations, **targets}
    allocator = ShardAllocator(targets, locations, current.shards.values())
    planner = _StepPlanner(current.version + 1, allocator, failed, reports)
    shards = {shard: planner.plan_shard(shard, old) for shard, old in current.shards.items()}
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
    ) -> None:
        self._version = version
        self._allocator = allocator
        self._failed = failed
        self._reports = reports

    def plan_shard(self, shard: int, replicas: ReplicaSet) -> ReplicaSet:
        reports = {
            node: self._reports[node].shards[shard]
            for node in replicas.holders
            if node in self._reports
        }
        if replicas.is_transitional:
            planned = self._finish_replacement(replicas, reports)
        elif replicas.learner is None:
            planned = self._add_learner(replicas)
        elif self._is_obsolete(replicas):
            planned = replace(replicas, learner=None, outgoing=None)
        else:
            planned = self._promote_learner(replicas, replicas.learner, reports)
        if any(report.role is Role.VOTER for report in reports.values()):
            planned = replace(planned, merged_recovery_epoch=planned.recovery_epoch)
        fences = {node: fence for node, fence in planned.fences.items() if node in planned.holders}
        return replace(planned, fences=fences)

    def _list_outgoing_candidates(self, replicas: ReplicaSet) -> Collection[str]:
        members, targets = replicas.members, self._allocator.targets
        failed_members = [node for node in members if node in self._failed]
        return failed_members or exclude_nodes(members, targets) or members

    def _is_obsolete(self, replicas: ReplicaSet) -> bool:
        is_candidate = replicas.outgoing in self._list_outgoing_candidates(replicas)
        return not is_candidate or replicas.learner not in self._allocator.targets

    def _add_learner(self, replicas: ReplicaSet) -> ReplicaSet:
        allocator, options = self._allocator, []
        for old in self._list_outgoing_candidates(replicas):
            others = exclude_nodes(replicas.members, [old])
            new = allocator.select_node(others)
            options.append((allocator.compute_gain(old, new, others), old, new))
        gain, old, new = max(options)
        if gain <= (0, 0, 0):
            return replicas
        allocator.add_load(old, -1)
        allocator.add_load(new, 1)
        fences = replicas.fences | {new: Generation(self._version)}
        return replace(replicas, learner=new, outgoing=old, joining=(), fences=fences)

    def _promote_learner(
        self, replicas: ReplicaSet, learner: str, reports: Mapping[str, ShardReport]
    ) -> ReplicaSet:
        """Wait until the two staying members can serve the shard alone."""
        staying = exclude_nodes(replicas.members, [replicas.outgoing])
        if not all(node in reports and reports[node].role is Role.VOTER for node in staying):
            return replicas
        if learner not in reports or not (
            reports[learner].is_ready or replicas.outgoing in self._failed
        ):
            return replicas
        report = self._reports[learner]
        first_generation = Generation(
            replicas.get_join_version(learner),
            0 if report.directory_id is None else compute_claim_round(0, report.directory_id),
            report.incarnation,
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
        """Once two members hold every write of the old epoch, so does every quorum."""
        seals = [report.fences for report in reports.values() if report.is_ready]
        if len(seals) < QUORUM_SIZE:
            return replicas
        fences = reduce(merge_fences, seals, replicas.fences)
        return replace(replicas, outgoing=None, joining=(), epoch=self._version, fences=fences)
