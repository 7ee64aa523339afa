"""The future work that a home has accepted: its recently active dialogues and their contexts."""

import time
from collections.abc import Callable

# About 94% of the standard workload's turns follow their predecessor within this time.
ACTIVE_WINDOW_S = 300.0
# The cost of a turn that does not depend on its context (experts, frames, streaming), expressed as
# the context length whose attention costs the same.
DIALOGUE_BASE_TOKENS = 6000


class CommittedLoad:
    """Totals over the dialogues that had a turn within `ACTIVE_WINDOW_S`."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._dialogues: dict[str, tuple[float, int]] = {}
        self.context_tokens = 0

    @property
    def dialogue_count(self) -> int:
        return len(self._dialogues)

    @property
    def committed_tokens(self) -> int:
        return self.context_tokens + DIALOGUE_BASE_TOKENS * self.dialogue_count

    def list_keys(self) -> list[str]:
        return list(self._dialogues)

    def record(self, key: str, context_tokens: int, idle_s: float = 0.0) -> None:
        self.remove(key)
        self._dialogues[key] = (self._clock() - idle_s, context_tokens)
        self.context_tokens += context_tokens

    def remove(self, key: str) -> None:
        if (entry := self._dialogues.pop(key, None)) is not None:
            self.context_tokens -= entry[1]

    def remove_expired(self) -> None:
        cutoff = self._clock() - ACTIVE_WINDOW_S
        for key in [key for key, (time_s, _) in self._dialogues.items() if time_s < cutoff]:
            self.remove(key)
