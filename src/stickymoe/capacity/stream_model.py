"""Forecasts the time per token at a home whose model has large experts.

All of its streams share one pass. That takes a fixed time, to read the weights and to wait for
remote experts, and a time for each running stream. See journal/home-selection.md.
"""

import math
from typing import NamedTuple

# A live dialogue of the standard and of the support workload gets 2 to 3 tokens per second.
# About a third of the dialogues that count as active have ended.
_TOKENS_PER_DIALOGUE_S = 1.5
_DIALOGUES_PER_COHORT = 400
"""So many keep a cohort of `COHORT_ROW_COUNT` running. Waits grow with the root of the rows."""
_MAX_STABLE_LOAD = 0.9
"""Beyond it the forecast stays finite, and only orders the nodes."""


class StreamModel(NamedTuple):
    """Every time is for all cores of the node."""

    fixed_pass_s: float
    """That of a single row."""
    token_s: float
    position_s: float
    """What each token of a context adds to `token_s`."""
    cohort_wait_s: float = 0.0
    """What a cohort adds to `fixed_pass_s`, since it waits for remote experts in more layers."""

    def forecast_token_gap_s(
        self, dialogue_count: int, context_tokens: int, cache_fraction: float
    ) -> float:
        """Slower passes keep more streams running. Full caches count as a full processor."""
        work_s = dialogue_count * self.token_s + context_tokens * self.position_s
        load = max(_TOKENS_PER_DIALOGUE_S * work_s, cache_fraction)
        excess = max(load / _MAX_STABLE_LOAD, 1.0)
        cohort_fraction = math.sqrt(min(dialogue_count / _DIALOGUES_PER_COHORT, 1.0))
        pass_s = self.fixed_pass_s + cohort_fraction * self.cohort_wait_s
        return pass_s * excess / (1 - min(load, _MAX_STABLE_LOAD))
