"""Forecasts how near its admitted turns bring a node to saturation (journal/admission.md)."""

from stickymoe.capacity.interface import SMOOTHING, TARGET_TOKEN_GAP_S, Sample

_SATURATED_UTILIZATION = 0.8
"""Below this, a node's own turns are not the main cause of its slow tokens."""
_LONG_SMOOTHING = 1 / 16
"""The weight of a sample in the second average, which then covers about 10 s."""


class ComputeLoad:
    """The load passes 1 once a node is both slow and busy, over both 2 s and 10 s.

    The long average ignores a stall, and the short one ends the refusals as soon as their cause.
    A cost is the time that turns add to a decode pass.
    """

    def __init__(self) -> None:
        self._short = self._long = (0.0, 0.0, 0.0)
        self._tokens_per_pass = 1.0

    def record_sample(self, sample: Sample, cost_s: float) -> None:
        mean_cost_s = self._short[2] + SMOOTHING * (cost_s - self._short[2])
        self._short = sample.pass_s, sample.utilization, mean_cost_s
        pass_s, utilization, mean_cost_s = (
            old + _LONG_SMOOTHING * (new - old)
            for old, new in zip(self._long, self._short, strict=True)
        )
        self._long = pass_s, utilization, mean_cost_s
        self._tokens_per_pass = sample.tokens_per_pass

    def forecast_load(self, cost_s: float) -> float:
        """Measurements lag admissions, so each is corrected by the cost that it has not seen."""
        loads = []
        for pass_s, utilization, mean_cost_s in self._short, self._long:
            extra_s = cost_s - mean_cost_s
            loads.append((pass_s + extra_s) / self._tokens_per_pass / TARGET_TOKEN_GAP_S)
            extra_utilization = extra_s / max(pass_s, TARGET_TOKEN_GAP_S)
            loads.append((utilization + extra_utilization) / _SATURATED_UTILIZATION)
        return min(loads)
