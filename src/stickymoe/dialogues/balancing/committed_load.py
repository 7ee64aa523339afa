"""The future work that a home has accepted: its recently active dialogues and their contexts."""

import time
from collections import Counter
from collections.abc import Callable

from stickymoe.kv_cache.shared_prefix import NO_PREFIX, SharedPrefix

# About 94% of the standard workload's turns follow their predecessor within this time.
ACTIVE_WINDOW_S = 300.0
# The cost of a turn that does not depend on its context (experts, frames, streaming), expressed as
# the context length whose attention costs the same.
DIALOGUE_BASE_TOKENS = 6000


class CommittedLoad:
    """Totals over the dialogues that had a turn within `ACTIVE_WINDOW_S`."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock = clock
        self._dialogues: dict[str, tuple[float, int, SharedPrefix]] = {}
        self._prefix_counts = Counter[SharedPrefix]()
        self.context_tokens = 0

    @property
    def dialogue_count(self) -> int:
        return len(self._dialogues)

    @property
    def committed_tokens(self) -> int:
        return self.context_tokens + DIALOGUE_BASE_TOKENS * self.dialogue_count

    @property
    def stored_tokens(self) -> int:
        """`context_tokens`, with each shared prefix once."""
        prefixes = self._prefix_counts.items()
        return self.context_tokens - sum((count - 1) * item.token_count for item, count in prefixes)

    def list_keys(self) -> list[str]:
        return list(self._dialogues)

    def record(
        self, key: str, context_tokens: int, idle_s: float = 0.0, prefix: SharedPrefix | None = None
    ) -> None:
        """Without `prefix`, the dialogue keeps the one that it has."""
        if prefix is None:
            prefix = self._dialogues[key][2] if key in self._dialogues else NO_PREFIX
        self.remove(key)
        self._dialogues[key] = (self._clock() - idle_s, context_tokens, prefix)
        self.context_tokens += context_tokens
        self._prefix_counts[prefix] += 1

    def remove(self, key: str) -> None:
        if (entry := self._dialogues.pop(key, None)) is not None:
            _, context_tokens, prefix = entry
            self.context_tokens -= context_tokens
            self._prefix_counts[prefix] -= 1
            if not self._prefix_counts[prefix]:
                del self._prefix_counts[prefix]

    def remove_expired(self) -> None:
        cutoff = self._clock() - ACTIVE_WINDOW_S
        for key in [key for key, entry in self._dialogues.items() if entry[0] < cutoff]:
            self.remove(key)
