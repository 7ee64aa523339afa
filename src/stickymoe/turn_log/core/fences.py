"""Generations order the processes that have run one replica. A fence is the highest one known."""

from stickymoe.turn_log.core.records import Record


class Generation(Record, frozen=True, order=True):
    """`join_version` is the map version that gave the node the shard, and names the replica.

    Each process takes a higher `round` than its peers know. `incarnation` breaks ties.
    """

    join_version: int = 0
    round: int = 0
    incarnation: int = 0


NO_GENERATION = Generation()

Fences = dict[str, Generation]
"""The fences of one shard, by node name. A value is replaced and never modified."""

FenceTable = dict[int, Fences]


def merge_fences(first: Fences, second: Fences) -> Fences:
    return first | {
        node: fence for node, fence in second.items() if fence > first.get(node, NO_GENERATION)
    }
