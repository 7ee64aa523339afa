"""Forecasts how near its admitted turns bring a node to saturation (journal/admission.md)."""

from typing import NamedTuple

from stickymoe.capacity.interface import SMOOTHING, TARGET_TOKEN_GAP_S, Sample

_SATURATED_UTILIZATION = 0.8
"""Below this, a node's own turns are not the main cause of its slow tokens."""
_LONG_SMOOTHING = 1 / 16
"""The weight of a sample in the second average, which then covers about 10 s."""
_MAX_EVENT_LOOP_DELAY_S = 0.1
"""A first token waits for several iterations, so with this mean delay no turn meets the SLO."""


class _Averages(NamedTuple):
    pass_s: float = 0.0
    utilization: float = 0.0
    cost_s: float = 0.0
    event_loop_delay_s: float = 0.0


def _update_averages(averages: _Averages, latest: _Averages, weight: float) -> _Averages:
    return _Averages(
        *(old + weight * (new - old) for old, new in zip(averages, latest, strict=True))
    )


class ComputeLoad:
    """The load passes 1 once a node is both slow and busy, over both 2 s and 10 s.

    So it does while the event loop runs late, which delays turns but not their passes.
    The long average ignores a stall, and the short one ends the refusals as soon as their cause.
    A cost is the time that turns add to a decode pass.
    """

    def __init__(self) -> None:
        self._short = self._long = _Averages()
        self._tokens_per_pass = 1.0

    def record_sample(self, sample: Sample, cost_s: float) -> None:
        delay_s = min(sample.event_loop_delay_s, 2 * _MAX_EVENT_LOOP_DELAY_S)  # It may be a pause.
        latest = _Averages(cost_s=cost_s, event_loop_delay_s=delay_s)
        self._short = _update_averages(self._short, latest, SMOOTHING)._replace(
            pass_s=sample.pass_s, utilization=sample.utilization
        )
        self._long = _update_averages(self._long, self._short, _LONG_SMOOTHING)
        self._tokens_per_pass = sample.tokens_per_pass

    def forecast_load(self, cost_s: float) -> float:
        """Measurements lag admissions, so each is corrected by the cost that it has not seen."""
        loads = []
        for pass_s, utilization, mean_cost_s, _ in self._short, self._long:
            extra_s = cost_s - mean_cost_s
            loads.append((pass_s + extra_s) / self._tokens_per_pass / TARGET_TOKEN_GAP_S)
            extra_utilization = extra_s / max(pass_s, TARGET_TOKEN_GAP_S)
            loads.append((utilization + extra_utilization) / _SATURATED_UTILIZATION)
        delay_s = min(self._short.event_loop_delay_s, self._long.event_loop_delay_s)
        return max(min(loads), delay_s / _MAX_EVENT_LOOP_DELAY_S)
