"""Finds the shards that cannot replace their lost nodes safely."""

from collections.abc import Collection, Mapping

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.messages import ReplicaReport
from stickymoe.turn_log.core.shard_map import (
    ReplicaSet,
    ShardMap,
    exclude_nodes,
)
from stickymoe.turn_log.core.shard_state import CATCH_UP_ROLES


def check_lost_nodes(shard_map: ShardMap, lost: Collection[str]) -> None:
    """Raise UsageError if a quorum of the `lost` nodes may have saved a turn together."""
    for replicas in shard_map.shards.values():
        if lost_quorum := _find_lost_quorum(replicas, lost):
            raise UsageError(
                f"lost nodes {lost_quorum} replicate the same shard and may hold the only copies "
                "of saved turns; start one of them first, or continue without them with "
                "`stickymoe recover --lost`"
            )


def find_blocked_shards(shard_map: ShardMap, lost: Collection[str]) -> set[int]:
    """Return the shards for which `check_lost_nodes` raises."""
    return {shard for shard, item in shard_map.shards.items() if _find_lost_quorum(item, lost)}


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
