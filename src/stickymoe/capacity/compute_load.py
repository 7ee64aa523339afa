"""Forecasts how near its admitted turns bring a node to saturation (journal/admission.md)."""

import numpy as np

from stickymoe.capacity.interface import SATURATED_UTILIZATION, SMOOTHING, Sample

_UTILIZATIONS, _MAX_TOKEN_GAPS_S = (0.0, 0.75, 0.9), (0.135, 0.112, 0.095)
"""The limit by utilization. Only a node without idle time gains no throughput from more streams,
and only then do fewer slow gaps make up for the refusals (journal/variants.md).
"""
_MIN_PASS_S = 0.095
_SATURATED_QUEUE_FRACTION = 0.1
"""Below it and `SATURATED_UTILIZATION`, fewer turns would not shorten the slow passes."""
_MAX_EVENT_LOOP_DELAY_S = 0.1
"""A first token waits for several iterations, so with this mean delay no turn meets the SLO."""
_LONG_SMOOTHING = 1 / 16
"""The weight of a sample in averages of about 10 s, which a short stall barely changes."""


class ComputeLoad:
    """The load passes 1 once a node is both slow and busy, or its event loop runs late.

    Stalled machines work in bursts, so their passes queue at half utilization. That counts as busy.
    A cost is the time that turns add to a decode pass.
    """

    def __init__(self) -> None:
        self._pass_s = self._queue_s = self._utilization = self._event_loop_delay_s = 0.0
        self._sample_cost_s = self._mean_cost_s = 0.0
        self._tokens_per_pass = 1.0

    def record_sample(self, sample: Sample, cost_s: float) -> None:
        self._sample_cost_s += SMOOTHING * (cost_s - self._sample_cost_s)  # Lags as `sample`.
        self._mean_cost_s += _LONG_SMOOTHING * (self._sample_cost_s - self._mean_cost_s)
        self._pass_s += _LONG_SMOOTHING * (sample.pass_s - self._pass_s)
        self._queue_s += _LONG_SMOOTHING * (sample.queue_s - self._queue_s)
        self._utilization += _LONG_SMOOTHING * (sample.utilization - self._utilization)
        delay_s = min(sample.event_loop_delay_s, 2 * _MAX_EVENT_LOOP_DELAY_S)  # It may be a pause.
        self._event_loop_delay_s += _LONG_SMOOTHING * (delay_s - self._event_loop_delay_s)
        # Drafts shrink while jitter buffers are full, so a short fall is no sign of slow streams.
        self._tokens_per_pass += _LONG_SMOOTHING * (sample.tokens_per_pass - self._tokens_per_pass)
        self._tokens_per_pass = max(self._tokens_per_pass, sample.tokens_per_pass)

    def forecast_load(self, cost_s: float) -> float:
        """Measurements lag admissions, so correct them by the cost that they have not seen."""
        extra_s = cost_s - self._mean_cost_s
        pass_s = max(self._pass_s, _MIN_PASS_S)
        utilization = self._utilization + extra_s / pass_s
        # Queueing grows with the square of the cost, but at most triples after an idle period.
        extra_queue_s = 2 * self._queue_s * extra_s / max(cost_s, self._mean_cost_s)
        token_gap_s = (self._pass_s + extra_s + extra_queue_s) / self._tokens_per_pass
        # Far more queueing than the node's own turns cost is caused by stalls, or by other nodes.
        queue_s = min(self._queue_s + extra_queue_s, 2 * cost_s)
        busy_ratio = max(
            utilization / SATURATED_UTILIZATION, queue_s / pass_s / _SATURATED_QUEUE_FRACTION
        )
        max_gap_s = float(np.interp(utilization, _UTILIZATIONS, _MAX_TOKEN_GAPS_S))
        return max(
            min(token_gap_s / max_gap_s, busy_ratio),
            self._event_loop_delay_s / _MAX_EVENT_LOOP_DELAY_S,
        )
