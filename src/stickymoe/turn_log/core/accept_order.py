"""Remembers which accepts preceded a promise, so that a takeover does not hide a decision.

A head alone cannot show that order. Without it, each reader must decide the last entry again under
a ballot of its own, which preempts the home and every other reader.
"""

from stickymoe.lru import LruCache
from stickymoe.turn_log.core.fences import Fences
from stickymoe.turn_log.core.records import Ballot, Head
from stickymoe.turn_log.core.shard_state import ShardState

# A forgotten key costs its next reader one ballot.
MAX_KEY_COUNT = 16_384

_Observation = tuple[tuple[int, Ballot], int, Fences]


class AcceptOrder:
    """A record holds within one epoch and one set of fences, so it equals a delayed vote."""

    def __init__(self) -> None:
        self._observations = LruCache[_Observation](MAX_KEY_COUNT)

    def record_head(self, key: str, head: Head, state: ShardState) -> None:
        """Call with the head that preceded a prepare."""
        if head.length and head.promised == head.accepted:
            self._observations.put(key, _create_observation(head, state))

    def check_head(self, key: str, head: Head, state: ShardState) -> bool:
        """Return whether `head.accepted` preceded all higher promises. Call before every vote.

        That also removes the record of an accept whose transaction was rolled back.
        """
        if self._observations.get(key) == _create_observation(head, state):
            return True
        self._observations.discard(key)
        return False


def _create_observation(head: Head, state: ShardState) -> _Observation:
    return head.rank, state.replicas.epoch, state.fences
