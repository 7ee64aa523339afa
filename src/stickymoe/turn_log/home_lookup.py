"""Reads a dialogue's home hint from one replica."""

import asyncio
from contextlib import suppress

from stickymoe.turn_log.core.messages import Read, Vote
from stickymoe.turn_log.node_environment import NodeEnvironment


async def find_home(
    environment: NodeEnvironment, key: str, margin_s: float, fallback_timeout_s: float
) -> str | None:
    """Ask the nearest replica, and all of them if it is `margin_s` late."""
    members = sorted(environment.shard_map.get_members(key), key=environment.get_distance)
    if not members:
        return None
    _, rtt_s = environment.get_distance(members[0])
    timeout_s = rtt_s + margin_s
    with suppress(TimeoutError):
        async with (
            asyncio.timeout(timeout_s + 2 * fallback_timeout_s),
            environment.reads.acquire_slot(frozenset(members)),
        ):
            vote = await _request_first_vote(environment, key, members[:1], timeout_s)
            vote = vote or await _request_first_vote(environment, key, members, fallback_timeout_s)
            return vote.head.home if vote else None
    return None


async def _request_first_vote(
    environment: NodeEnvironment, key: str, nodes: list[str], timeout_s: float
) -> Vote | None:
    def find_vote(votes: list[Vote]) -> Vote | None:
        return next((vote for vote in votes if vote.generation is not None), None)

    requests = dict.fromkeys(
        nodes,
        Read(
            key, None, timeline=environment.shard_map.timeline, period=environment.shard_map.period
        ),
    )
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            return find_vote(
                await environment.broadcast(requests, lambda votes: find_vote(votes) is not None)
            )
    return None
