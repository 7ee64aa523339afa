"""Collects a quorum of votes that may be counted together."""

from collections.abc import Mapping
from contextlib import suppress
from itertools import combinations, starmap

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.fences import NO_GENERATION
from stickymoe.turn_log.core.mark_exchange import exchange_maps
from stickymoe.turn_log.core.messages import Vote, VoteRequest
from stickymoe.turn_log.core.shard_map import ReplicaSet

Quorum = tuple[Vote, ...]


def is_superseded(vote: Vote, witness: Vote) -> bool:
    """Return whether `witness` knows a later process of the replica that cast `vote`.

    The fences of other replicas are not compared: if one crashes after registering at only one of
    the two, their votes must still count together.
    """
    assert vote.generation is not None
    return witness.fences.get(vote.node, NO_GENERATION) > vote.generation


def can_pair_votes(first: Vote, second: Vote) -> bool:
    is_fenced = is_superseded(first, second) or is_superseded(second, first)
    return first.epoch == second.epoch and not is_fenced


def find_quorum(votes: list[Vote], size: int) -> Quorum | None:
    """Return `size` votes of which every two may be counted together."""
    for group in combinations([vote for vote in votes if vote.generation is not None], size):
        if all(starmap(can_pair_votes, combinations(group, 2))):
            return group
    return None


def is_decided(quorum: Quorum) -> bool:
    """Return whether the heads prove that their last entry is decided.

    An accept below the promise counts only if it came first: catch-up may have copied it later.
    """
    rank = quorum[0].head.rank
    return all(
        vote.head.rank == rank
        and (vote.head.promised == vote.head.accepted or vote.is_accept_before_promise)
        for vote in quorum
    )


async def request_votes(
    environment: Environment, replicas: ReplicaSet, requests: Mapping[str, VoteRequest]
) -> tuple[list[Vote], Quorum | None]:
    """Collect votes from the members of `replicas` until some form a quorum, granted or not.

    Stale maps are updated for the retry.
    """
    epoch, size = replicas.epoch, replicas.quorum_size

    def is_sufficient(votes: list[Vote]) -> bool:
        return find_quorum(votes, size) is not None or any(vote.epoch > epoch for vote in votes)

    votes = await environment.broadcast(requests, is_sufficient)
    quorum = find_quorum(votes, size)
    for vote in votes:
        is_newer = vote.epoch > environment.shard_map.version
        if is_newer or (quorum is None and vote.epoch < epoch):
            with suppress(UnavailableError):
                await exchange_maps(environment, vote.node)
    return votes, quorum
