"""Finds the shards that cannot replace their lost nodes safely, and plans their recovery."""

from collections.abc import Collection, Mapping

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.messages import ReplicaReport
from stickymoe.turn_log.core.shard_allocator import ShardAllocator
from stickymoe.turn_log.core.shard_map import (
    Location,
    ReplicaSet,
    ShardMap,
    exclude_nodes,
)
from stickymoe.turn_log.core.shard_state import CATCH_UP_ROLES

# Begins a new log of the map, above any version that the lost nodes may have decided.
RECOVERY_VERSION_STEP = 100_000


def check_lost_nodes(shard_map: ShardMap, lost: Collection[str]) -> None:
    """Raise UsageError if a quorum of the `lost` nodes may have saved a turn together."""
    for replicas in shard_map.shards.values():
        if lost_quorum := _find_lost_quorum(replicas, lost):
            raise UsageError(
                f"lost nodes {lost_quorum} replicate the same shard and may hold the only copies "
                "of saved turns; start one of them first, or give those turns up with "
                "--accept-data-loss"
            )


def plan_recovery_map(
    current: ShardMap,
    targets: Mapping[str, Location],
    lost: Collection[str],
    reports: Mapping[str, ReplicaReport],
    recover_all_shards: bool = False,
    time_us: int = 0,
) -> ShardMap | None:
    """Continue each blocked shard from its surviving sources. Returns None if none is blocked.

    A shard whose disks were all emptied or restored is not blocked, so only `recover_all_shards`
    ends its earlier history. That history may have had later maps, which `time_us` exceeds.
    """
    blocked_shards = [
        shard
        for shard, replicas in current.shards.items()
        if recover_all_shards
        or _find_lost_quorum(replicas, lost)
        or find_awaited_lost_nodes(shard, replicas, lost, reports)
        or _needs_confirmation(shard, replicas, reports)
    ]
    if not blocked_shards:
        return None
    version = current.version + 1
    if (
        current.get_shard(current.log_key) in blocked_shards
    ):  # The survivors may lack slots of that log.
        version = current.version + RECOVERY_VERSION_STEP
    if recover_all_shards and not lost:  # Equal commands must give new members equal versions.
        version = max(version, time_us)
    locations = {**current.locations, **targets}
    allocator = ShardAllocator(targets, locations, current.shards.values(), current.replica_count)
    shards = current.shards | {
        shard: _remove_lost_nodes(current.shards[shard], lost, allocator, version)
        for shard in blocked_shards
    }
    return current.create_successor(version, locations, shards)


def _find_lost_quorum(replicas: ReplicaSet, lost: Collection[str]) -> list[str]:
    for voters in (replicas.members, replicas.old_members):
        if len(lost_voters := [node for node in voters if node in lost]) >= replicas.quorum_size:
            return lost_voters
    return []


def find_awaited_lost_nodes(
    shard: int, replicas: ReplicaSet, lost: Collection[str], reports: Mapping[str, ReplicaReport]
) -> list[str]:
    """A damaged replica must catch up too, after its salvage."""
    sources = {node: reports[node] for node in reports.keys() & replicas.sources}
    abstaining = {
        node
        for node, report in sources.items()
        if report.shards[shard].role in CATCH_UP_ROLES
        or (shard in report.damaged_shards and node not in lost)
    }
    is_blocked = abstaining and any(
        len(exclude_nodes(members, {*lost, *abstaining})) < replicas.quorum_size
        for members in replicas.memberships
    )
    return [node for node in replicas.sources if node in lost] if is_blocked else []


def _needs_confirmation(
    shard: int, replicas: ReplicaSet, reports: Mapping[str, ReplicaReport]
) -> bool:
    nodes = reports.keys() & replicas.sources
    return any(reports[node].shards[shard].needs_confirmation for node in nodes)


def _remove_lost_nodes(
    replicas: ReplicaSet, lost: Collection[str], allocator: ShardAllocator, version: int
) -> ReplicaSet:
    """In a recovery epoch every source catches up again, so all continue on one history.

    A surviving learner becomes a member, because it may have the only copy of a turn.
    """
    has_learner = replicas.learner is not None and replicas.learner not in lost
    members = exclude_nodes(replicas.planned_members if has_learner else replicas.members, lost)
    while len(members) < len(replicas.members):
        members = (*members, allocator.select_node(members))
        allocator.add_load(members[-1], 1)
    extra_sources = exclude_nodes(replicas.sources, [*members, *lost])
    fences = {
        node: Generation(replicas.get_join_version(node) if node in replicas.holders else version)
        for node in (*members, *extra_sources)
    }
    outgoing = extra_sources[0] if extra_sources else None
    return ReplicaSet(
        members,
        outgoing=outgoing,
        epoch=version,
        fences=fences,
        recovery_epoch=version,
        merged_recovery_epoch=replicas.merged_recovery_epoch,
    )
