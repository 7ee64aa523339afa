"""An adaptive limit on the decode work of a node's running turns (journal/overload.md).

The token gap responds to an admission only seconds later, and under overload hundreds of clients
retry within that time. So the gap does not gate admissions itself. It scales a limit that follows
the recent average load, and a turn is admitted when another has made room.
"""

from stickymoe.engine.load_monitor import SAMPLE_INTERVAL_S, LoadMonitor

# A refused turn is as bad as a slow one, so the first refusals start near the SLO. Once many of
# the requests are refused anyway, the admitted ones get a margin. A margin that grew from the first
# refusal would cause more of them, and sustain itself after the load had passed.
_MAX_TARGET_GAP_S, _MIN_TARGET_GAP_S = 0.145, 0.118
_MARGIN_REFUSED_FRACTION = 0.2
_GAIN = 3.0
_TIME_CONSTANT_S = 5.0
_REFUSAL_SMOOTHING = 0.01
# Refusals do not shorten the wait for experts, so the target leaves at least this time to compute.
_MIN_COMPUTE_S = 0.035
_MIN_LIMIT_S, _MAX_LIMIT_S = 0.015, 0.15


class DecodeLimiter:
    """`load_s` is the forecast time for all cores to decode one token of every running turn."""

    def __init__(self) -> None:
        self.load_s = 0.0
        self.limit_s = _MAX_LIMIT_S
        self.refused_fraction = 0.0
        """Of roughly the last hundred requests."""
        self._mean_load_s = self._mean_gap_s = self._mean_compute_s = 0.0

    def record_request(self, is_refused: bool) -> None:
        self.refused_fraction += _REFUSAL_SMOOTHING * (is_refused - self.refused_fraction)

    def update_limit(self, monitor: LoadMonitor) -> None:
        """Call every `SAMPLE_INTERVAL_S`."""
        weight = SAMPLE_INTERVAL_S / _TIME_CONSTANT_S
        compute_s = monitor.pass_s - monitor.expert_wait_s
        # A stream whose drafts are rejected waits a whole pass, longer than the mean gap.
        token_gap_s = (monitor.token_gap_s + monitor.pass_s) / 2
        # One stall, such as a dead peer's timeout, must not close the node for many seconds.
        token_gap_s = min(token_gap_s, 1.25 * _MAX_TARGET_GAP_S)
        self._mean_load_s += weight * (self.load_s - self._mean_load_s)
        self._mean_gap_s += weight * (token_gap_s - self._mean_gap_s)
        self._mean_compute_s += weight * (compute_s - self._mean_compute_s)
        overload = (self.refused_fraction - _MARGIN_REFUSED_FRACTION) / _MARGIN_REFUSED_FRACTION
        margin_s = min(max(overload, 0), 1) * (_MAX_TARGET_GAP_S - _MIN_TARGET_GAP_S)
        headroom = 1 - min(
            self._mean_gap_s / (_MAX_TARGET_GAP_S - margin_s), self._mean_compute_s / _MIN_COMPUTE_S
        )
        limit_s = self._mean_load_s * (1 + _GAIN * headroom)
        self.limit_s = min(max(limit_s, _MIN_LIMIT_S), _MAX_LIMIT_S)
