"""Decides whether a node can serve its clients, for `/health` and the node's state."""

from stickymoe.dialogues.balancer import HomeBalancer
from stickymoe.turn_log.core.shard_map import SHARD_COUNT, ShardMap

# A few unavailable shards fail at every node, so they must not empty a load balancer's pool.
MIN_REACHABLE_SHARD_COUNT = SHARD_COUNT // 4


def describe_outage(shard_map: ShardMap, balancer: HomeBalancer) -> str | None:
    """Return why most turns that enter at this node must fail, or None if they need not."""
    live_nodes = set(filter(balancer.is_alive, shard_map.locations))
    reachable_count = sum(
        2 * len(live_nodes.intersection(replicas.members)) > len(replicas.members)
        for replicas in shard_map.shards.values()
    )
    if reachable_count < MIN_REACHABLE_SHARD_COUNT:
        return f"reaches a quorum of only {reachable_count} of {SHARD_COUNT} log shards"
    if not balancer.has_node_with_coverage():
        return "reaches no home that can call every expert"
    return None
