"""Finds workers and replies that have stopped making progress, without the scheduler's lock."""

from collections import Counter
from collections.abc import Hashable, Iterable
from typing import Generic, TypeVar

StateT = TypeVar("StateT", bound=Hashable)

WORKER_TIMEOUT_S = 5.0
"""A step takes milliseconds, and an idle worker that is not parked wakes every second."""
POLL_TIMEOUT_S = 1.5
"""The poller is then woken: its own timeout does not advance while a signal stops the process."""
DECODE_TIMEOUT_S = 30.0
"""Longer than the expert exchange retries a call, after which the reply fails by itself."""
DECODE_SAMPLE_INTERVAL_S = 3.0
"""A sample reads every running reply."""


class StallDetector(Generic[StateT]):
    """Time advances by samples, so a pause of the whole process is no stall."""

    def __init__(self, timeout_s: float, sample_interval_s: float) -> None:
        self._max_sample_count = round(timeout_s / sample_interval_s)
        self._sample_counts = Counter[StateT]()

    def find_stalled(self, states: Iterable[StateT]) -> set[StateT]:
        """Return the `states` that have been in every sample for the whole timeout."""
        self._sample_counts = Counter({state: self._sample_counts[state] + 1 for state in states})
        return {
            state for state, count in self._sample_counts.items() if count > self._max_sample_count
        }
