"""Collects two votes that may be counted together."""

from collections.abc import Mapping
from contextlib import suppress
from itertools import combinations

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.catch_up import exchange_maps
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import Vote, VoteRequest

Quorum = tuple[Vote, Vote]


def agree_on_incarnations(first: Vote, second: Vote) -> bool:
    """Return whether each voter knows the other's incarnation.

    The third replica's is not compared: if it crashes after registering at only one of the two,
    they must still form a quorum.
    """
    return all(
        first.incarnations.get(node) == second.incarnations.get(node)
        for node in (first.node, second.node)
    )


def find_quorum(votes: list[Vote]) -> Quorum | None:
    for first, second in combinations([vote for vote in votes if vote.incarnations], 2):
        if first.map_version == second.map_version and agree_on_incarnations(first, second):
            return first, second
    return None


def is_decided(quorum: Quorum) -> bool:
    """Return whether the two heads prove that their last entry is decided.

    An accept below the promise proves nothing: catch-up may have copied it after that promise.
    """
    first, second = (vote.head for vote in quorum)
    return first.rank == second.rank and first.promised == second.promised == first.accepted


async def request_quorum(
    environment: Environment, requests: Mapping[str, VoteRequest]
) -> Quorum | None:
    """Return the first quorum, granted or not. Without one, update stale maps for the retry."""
    version = environment.shard_map.version

    def is_sufficient(votes: list[Vote]) -> bool:
        return find_quorum(votes) is not None or any(vote.map_version > version for vote in votes)

    votes = await environment.broadcast(requests, is_sufficient)
    quorum = find_quorum(votes)
    for vote in votes:
        is_newer = vote.map_version > environment.shard_map.version
        if is_newer or (quorum is None and vote.map_version < version):
            with suppress(UnavailableError):
                await exchange_maps(environment, vote.node)
    return quorum if quorum and quorum[0].map_version == version else None
