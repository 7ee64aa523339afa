"""Collects two votes that may be counted together."""

from collections.abc import Mapping
from contextlib import suppress
from itertools import combinations

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.catch_up import exchange_maps
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.messages import Vote, VoteRequest

Quorum = tuple[Vote, Vote]


def is_superseded(vote: Vote, witness: Vote) -> bool:
    """Return whether `witness` knows a later process of the replica that cast `vote`.

    The third replica's fence is not compared: if it crashes after registering at only one of the
    two, they must still form a quorum.
    """
    assert vote.generation is not None
    return witness.fences.get(vote.node, NO_GENERATION) > vote.generation


def can_pair_votes(first: Vote, second: Vote) -> bool:
    is_fenced = is_superseded(first, second) or is_superseded(second, first)
    return first.epoch == second.epoch and not is_fenced


def find_quorum(votes: list[Vote]) -> Quorum | None:
    pairs = combinations([vote for vote in votes if vote.generation is not None], 2)
    return next((pair for pair in pairs if can_pair_votes(*pair)), None)


def is_decided(quorum: Quorum) -> bool:
    """Return whether the two heads prove that their last entry is decided.

    An accept below the promise counts only if it came first: catch-up may have copied it later.
    """
    first, second = quorum
    return first.head.rank == second.head.rank and all(
        vote.head.promised == vote.head.accepted or vote.is_accept_before_promise for vote in quorum
    )


async def request_votes(
    environment: Environment, epoch: int, requests: Mapping[str, VoteRequest]
) -> list[Vote]:
    """Collect votes from the members of `epoch` until two form a quorum, granted or not.

    Stale maps are updated for the retry.
    """

    def is_sufficient(votes: list[Vote]) -> bool:
        return find_quorum(votes) is not None or any(vote.epoch > epoch for vote in votes)

    votes = await environment.broadcast(requests, is_sufficient)
    quorum = find_quorum(votes)
    for vote in votes:
        is_newer = vote.epoch > environment.shard_map.version
        if is_newer or (quorum is None and vote.epoch < epoch):
            with suppress(UnavailableError):
                await exchange_maps(environment, vote.node)
    return votes
