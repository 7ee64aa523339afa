"""Answers reads of recently written heads without the store, and so without its thread or queue.

A write or a new fence takes effect for other nodes when a response shows it. The owner applies
each update here before it releases such a response, so a cached vote equals that of the replica
just before its unreleased jobs.
"""

from collections.abc import Iterable
from typing import NamedTuple

from stickymoe.lru import LruCache
from stickymoe.turn_log.core.messages import Read, Vote
from stickymoe.turn_log.core.records import EMPTY_HEAD, Head
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap

MAX_HEAD_COUNT = 32_768


class VoterSnapshot(NamedTuple):
    """`votes` has a vote without a head for each shard in which the replica votes on every key."""

    shard_map: ShardMap
    votes: dict[int, Vote]


NO_VOTERS = VoterSnapshot(UNKNOWN_SHARD_MAP, {})


class HeadCache:
    def __init__(self) -> None:
        self._heads = LruCache[Head](MAX_HEAD_COUNT)
        self._voters = NO_VOTERS

    def apply_update(self, voters: VoterSnapshot, heads: Iterable[tuple[str, Head]]) -> None:
        """`heads` are durable. Pass NO_VOTERS after a write of unknown outcome."""
        if voters is not self._voters:  # The file may be another one.
            self._heads, self._voters = LruCache(MAX_HEAD_COUNT), voters
            heads = _hide_expired_heads(heads, voters.shard_map.first_period)
        for key, head in heads:
            if head == EMPTY_HEAD:
                self._heads.discard(key)
            else:
                self._heads.put(key, head)

    def get_head(self, key: str) -> Head | None:
        return self._heads.get(key) if self._voters.votes else None

    def find_vote(self, request: Read) -> Vote | None:
        """Return None if the caller may lack entries."""
        shard_map, votes = self._voters
        if (head := self._heads.get(request.key)) is None or request.timeline != shard_map.timeline:
            return None
        if request.period != shard_map.period:
            return None
        if request.start_index is not None and request.start_index < head.length:
            return None
        if (vote := votes.get(shard_map.get_shard(request.key))) is None:
            return None
        return Vote(vote.node, vote.epoch, vote.generation, vote.fences, True, head)


def _hide_expired_heads(
    heads: Iterable[tuple[str, Head]], first_period: int
) -> list[tuple[str, Head]]:
    """One batch can write a tombstone, and then install the map that expires it."""
    return [(key, EMPTY_HEAD if head.is_expired(first_period) else head) for key, head in heads]
