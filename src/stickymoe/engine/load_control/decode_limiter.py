"""Forecasts how near a node's running turns bring it to the token-gap SLO (journal/overload.md).

Measured gaps respond to an admission only seconds later, and under overload hundreds of clients
retry within that time. So the measurements are averaged, and corrected at once by the difference
between the present load and the load of the same period.

The mean gap grows smoothly with load, and so shows headroom. The fraction of slow gaps stays near 0
until the jitter buffers run empty or the event loop lags, and so shows where the limit really is.
"""

import math

import numpy as np

from stickymoe.engine.load_control.load_monitor import SAMPLE_INTERVAL_S, LoadMonitor

TARGET_TOKEN_GAP_S = 0.122
"""Just under the slowest pace of a jitter buffer, one token in two ticks."""
TARGET_SLOW_GAP_FRACTION = 0.02
_SLOW_GAP_EXPONENT = 1 / 8
"""Maps the fraction of slow gaps to the scale of the mean gap, which grows far less steeply."""
_LOAD_ELASTICITY = 0.5
"""The relative growth of the mean gap, per relative growth of the load."""
_TIME_CONSTANT_S = 5.0
# One stall, such as a dead peer's timeout, must not close the node for many seconds.
_MAX_SAMPLED_GAP_S = 1.25 * TARGET_TOKEN_GAP_S
_MAX_SAMPLED_SLOW_GAP_FRACTION = 2.5 * TARGET_SLOW_GAP_FRACTION
# Refusals do not shorten the wait for experts, so a pass may always compute for this long.
_MIN_COMPUTE_S = 0.035
_MIN_LIMIT_S, _MAX_LIMIT_S = 0.025, 0.15
# Refusals do little for a node with idle cores, so a margin grows from 0 over these utilizations.
_MARGIN_UTILIZATIONS = (0.5, 0.8)


class DecodeLimiter:
    """`load_s` is the forecast time for all cores to decode one token of every running turn."""

    def __init__(self) -> None:
        self.load_s = 0.0
        self._mean_load_s = self._mean_gap_s = self._mean_compute_s = self._slow_fraction = 0.0
        self._utilization = 0.0

    def record_sample(self, monitor: LoadMonitor) -> None:
        """Call every `SAMPLE_INTERVAL_S`."""
        weight = SAMPLE_INTERVAL_S / _TIME_CONSTANT_S
        token_gap_s = min(monitor.token_gap_s, _MAX_SAMPLED_GAP_S)
        slow_fraction = min(monitor.slow_gap_fraction, _MAX_SAMPLED_SLOW_GAP_FRACTION)
        compute_s = monitor.pass_s - monitor.expert_wait_s
        self._mean_load_s += weight * (self.load_s - self._mean_load_s)
        self._mean_gap_s += weight * (token_gap_s - self._mean_gap_s)
        self._slow_fraction += weight * (slow_fraction - self._slow_fraction)
        self._mean_compute_s += weight * (compute_s - self._mean_compute_s)
        self._utilization += weight * (monitor.decode_utilization - self._utilization)

    def get_pressure(self, margin: float = 0.0) -> float:
        """Return the forecast token gaps relative to their targets. Above 1, the node is full.

        `margin` is the fraction by which the gaps of a busy node count as longer.
        """
        margin = float(np.interp(self._utilization, _MARGIN_UTILIZATIONS, (0, margin)))
        measured = min(self.get_gap_ratio() * (1 + margin), self._mean_compute_s / _MIN_COMPUTE_S)
        growth = (self.load_s - self._mean_load_s) / max(self._mean_load_s, _MIN_LIMIT_S)
        forecast = measured * (1 + _LOAD_ELASTICITY * growth)
        return min(max(forecast, self.load_s / _MAX_LIMIT_S), self.load_s / _MIN_LIMIT_S)

    def get_gap_ratio(self) -> float:
        """Return the measured gaps relative to their targets, whatever their cause."""
        return max(
            self._mean_gap_s / TARGET_TOKEN_GAP_S,
            math.pow(self._slow_fraction / TARGET_SLOW_GAP_FRACTION, _SLOW_GAP_EXPONENT),
        )
