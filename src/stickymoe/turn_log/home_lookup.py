"""Reads a dialogue's home hint from one replica."""

import asyncio
from contextlib import suppress

from stickymoe.turn_log.broadcast import Broadcast
from stickymoe.turn_log.core.messages import Read, Vote
from stickymoe.turn_log.node_environment import NodeEnvironment

# One of any three replicas votes, unless the shard has no quorum.
MAX_CALL_COUNT = 3


async def find_home(
    environment: NodeEnvironment, key: str, margin_s: float, fallback_timeout_s: float
) -> str | None:
    """Ask the nearest replica, and two more if it is `margin_s` late or does not vote."""
    shard_map = environment.shard_map
    distances = sorted(
        (environment.get_distance(node), node) for node in shard_map.get_members(key)
    )
    if not distances:
        return None
    members, (_, rtt_s) = [node for _, node in distances], distances[0][0]
    fallback_nodes = [node for (is_down, _), node in distances[1:MAX_CALL_COUNT] if not is_down]
    delay_s = environment.compute_hedge_delay_s(rtt_s, margin_s)
    request = Read(key, None, timeline=shard_map.timeline, period=shard_map.period)
    calls = Broadcast[Vote](
        lambda node, on_outcome: environment.start_vote(node, request, on_outcome),
        lambda votes, _pending_nodes: _find_vote(votes) is not None,
    )
    with suppress(TimeoutError):
        async with (
            asyncio.timeout(delay_s + 2 * fallback_timeout_s),
            environment.reads.acquire_slot(frozenset(members)),
        ):
            votes = await calls.collect_responses(members[:1], fallback_nodes, delay_s)
            return vote.head.home if (vote := _find_vote(votes)) else None
    return None


def _find_vote(votes: list[Vote]) -> Vote | None:
    return next((vote for vote in votes if vote.generation is not None), None)
