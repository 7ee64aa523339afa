"""Decides whether a node can serve its clients, for `/health` and the node's state."""

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.turn_log.service import TurnLog

# A few unavailable shards fail at every node, so they must not empty a load balancer's pool.
MIN_REACHABLE_SHARD_FRACTION = 1 / 4


def count_reachable_shards(turn_log: TurnLog, balancer: HomeBalancer) -> int:
    """Return the number of log shards of which this node reaches a quorum of voters."""
    live_nodes = filter(balancer.is_alive, turn_log.shard_map.locations)
    voting_masks = {node: ~turn_log.abstentions.get_shard_mask(node) for node in live_nodes}
    return sum(
        sum(voting_masks.get(node, 0) >> shard & 1 for node in replicas.members)
        >= replicas.quorum_size
        for shard, replicas in turn_log.shard_map.shards.items()
    )


def describe_outage(turn_log: TurnLog, balancer: HomeBalancer) -> str | None:
    """Return why most turns that enter at this node must fail, or None if they need not."""
    reachable_count = count_reachable_shards(turn_log, balancer)
    shard_count = turn_log.shard_map.shard_count
    if reachable_count < MIN_REACHABLE_SHARD_FRACTION * shard_count:
        return f"reaches a quorum of only {reachable_count} of {shard_count} log shards"
    if not balancer.has_node_with_coverage():
        return "reaches no home that can call every expert"
    return None
