"""Forecasts the time per token at a home whose model has large experts.

All of its streams share one pass. That takes a fixed time, to read the weights and to wait for
remote experts, and a time for each running stream. See journal/home-selection.md.
"""

from typing import NamedTuple

# A live dialogue of the standard and of the support workload gets 2 to 3 tokens per second.
# About a third of the dialogues that count as active have ended.
_TOKENS_PER_DIALOGUE_S = 1.5
_MAX_STABLE_LOAD = 0.9
"""Beyond it the forecast stays finite, and only orders the nodes."""


class StreamModel(NamedTuple):
    """Every time is for all cores of the node."""

    fixed_pass_s: float
    token_s: float
    position_s: float
    """What each token of a context adds to `token_s`."""

    def forecast_token_gap_s(
        self, dialogue_count: int, context_tokens: int, cache_fraction: float
    ) -> float:
        """Slower passes keep more streams running. Full caches count as a full processor."""
        work_s = dialogue_count * self.token_s + context_tokens * self.position_s
        load = max(_TOKENS_PER_DIALOGUE_S * work_s, cache_fraction)
        excess = max(load / _MAX_STABLE_LOAD, 1.0)
        return self.fixed_pass_s * excess / (1 - min(load, _MAX_STABLE_LOAD))
