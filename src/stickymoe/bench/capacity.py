"""The capacity search: raises the load until it misses the SLO, then bisects."""

from collections.abc import Mapping
from dataclasses import dataclass


@dataclass(frozen=True)
class LoadSteps:
    """Dialogue counts. The search ends once it has bracketed the capacity within `resolution`."""

    start: int
    maximum: int
    increment: int = 1
    resolution: int = 1

    @classmethod
    def create_single(cls, dialogue_count: int) -> "LoadSteps":
        return cls(dialogue_count, dialogue_count, resolution=dialogue_count)

    def choose_next_load(self, is_met_by_load: Mapping[int, bool]) -> int | None:
        """Return the next dialogue count, given whether each measured count met the SLO."""
        if not is_met_by_load:
            return self.start
        highest_pass = max((count for count, met in is_met_by_load.items() if met), default=0)
        lowest_failure = min(
            (count for count, met in is_met_by_load.items() if not met), default=None
        )
        if lowest_failure is None:
            next_count = min(highest_pass + self.increment, self.maximum)
            return next_count if next_count > highest_pass else None
        if lowest_failure - highest_pass <= self.resolution:
            return None
        return (highest_pass + lowest_failure) // 2
