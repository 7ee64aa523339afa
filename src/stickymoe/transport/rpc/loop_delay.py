"""How late an event loop runs its timers, and what failure detection allows for that.

A loop that is behind answers late and also notices an answer late. Without an allowance, a busy
cluster reports failures, whose handling keeps it busy. See journal/membership.md.
"""

_ALLOWANCE_FACTOR = 4
_MAX_DELAY_S = 2.2
_DECAY_PER_SAMPLE = 0.85


class LoopDelay:
    """`delay_s` is the decaying maximum of the recent samples."""

    def __init__(self) -> None:
        self.delay_s = 0.0

    def add_sample(self, delay_s: float) -> None:
        self.delay_s = min(max(delay_s, self.delay_s * _DECAY_PER_SAMPLE), _MAX_DELAY_S)


def get_timeout_allowance_s(local_delay_s: float, peer_delay_s: float = 0.0) -> float:
    """Return what to add to a timeout between two event loops with these delays."""
    return _ALLOWANCE_FACTOR * min(max(local_delay_s, peer_delay_s), _MAX_DELAY_S)
