"""Turns the workers' cumulative counters into recent averages."""

import time
from collections.abc import Callable

from stickymoe.capacity.interface import SAMPLE_INTERVAL_S, Sample

__all__ = ["SAMPLE_INTERVAL_S", "LoadMonitor"]

_SMOOTHING = 0.25
_MAX_SERVING_FRACTION = 0.5
_MIN_CALIBRATION_NS = 20_000_000
_MAX_SLOWDOWN_RATIO = 3.0
"""Clips a sample relative to the estimate: a pause of the process counts as attention time."""
_PASS_COUNTERS = (
    "decode_rows",
    "drafted_tokens",
    "accepted_tokens",
    "decode_expert_wait_ns",
    "decode_latency_ns",
)


class LoadMonitor:
    def __init__(
        self, get_counters: Callable[[], dict[str, int]], core_count: int, position_ns: float
    ) -> None:
        """`position_ns` is the cost model's time for one position of prefill attention."""
        self._get_counters = get_counters
        self._core_count = core_count
        self._position_ns = position_ns
        self._previous = self._read_counters()
        self.utilization = 0.0
        self.decode_utilization = 0.0
        """Excludes prefill attention, which fills any idle time during a rebuild."""
        self.event_loop_utilization = 0.0
        self.token_gap_s = 0.0
        """A stream's mean time per token. Decays while idle."""
        self.slow_gap_fraction = 0.0
        """Of the last sample's token gaps, those over the SLO."""
        self.pass_s = 0.0
        """The mean duration of a decode pass, which yields one or more tokens."""
        self.rows_per_sequence = self.tokens_per_pass = 1.0
        self.expert_wait_s = 0.0
        """The part of a decode pass that is spent waiting for experts."""
        self.slowdown = 1.0
        """Measured prefill time over the cost model's estimate."""
        self._serving_fraction = 0.0
        self._pass_totals = dict.fromkeys(_PASS_COUNTERS, 0.0)

    @property
    def prefill_speed(self) -> float:
        """Estimated core-seconds of prefill per second. Experts and their I/O take precedence."""
        return self._core_count * (1 - self._serving_fraction) / self.slowdown

    def get_sample(self, forecast_pass_s: float) -> Sample:
        """`forecast_pass_s` replaces the measured pass once no recent one remains."""
        is_idle = self._pass_totals["decode_rows"] < _SMOOTHING
        return Sample(
            pass_s=forecast_pass_s if is_idle else self.pass_s,
            tokens_per_pass=self.tokens_per_pass,
            worker_utilization=self.decode_utilization,
            event_loop_utilization=self.event_loop_utilization,
        )

    def record_sample(self) -> None:
        """Call it from the event loop's thread."""
        current = self._read_counters()
        change = {name: value - self._previous[name] for name, value in current.items()}
        self._previous = current
        # Workers count time in which they were preempted; the process counts the event loop.
        busy_ns = max(change["busy_ns"], change["process_ns"] - change["spin_ns"])
        utilization = min(1.0, busy_ns / (change["wall_ns"] * self._core_count))
        loop_utilization = change["event_loop_ns"] / change["wall_ns"]
        self.event_loop_utilization += _SMOOTHING * (loop_utilization - self.event_loop_utilization)
        gap_count = max(1, change["token_gaps"])
        token_gap_s = change["token_gap_ns"] / gap_count / 1e9
        self.slow_gap_fraction = change["slow_token_gaps"] / gap_count
        self.utilization += _SMOOTHING * (utilization - self.utilization)
        utilization -= change["prefill_attention_ns"] / (change["wall_ns"] * self._core_count)
        self.decode_utilization += _SMOOTHING * (utilization - self.decode_utilization)
        self.token_gap_s += _SMOOTHING * (token_gap_s - self.token_gap_s)
        serving_ns = change["expert_ns"] + change["send_ns"] + change["receive_ns"]
        serving_fraction = min(
            serving_ns / change["wall_ns"] / self._core_count, _MAX_SERVING_FRACTION
        )
        self._serving_fraction += _SMOOTHING * (serving_fraction - self._serving_fraction)
        self._record_passes(change)
        estimated_ns = change["prefill_attention_positions"] * self._position_ns
        if estimated_ns > _MIN_CALIBRATION_NS:
            slowdown = change["prefill_attention_ns"] / estimated_ns
            slowdown = min(slowdown, _MAX_SLOWDOWN_RATIO * self.slowdown)
            self.slowdown += _SMOOTHING * (slowdown - self.slowdown)

    def _record_passes(self, change: dict[str, int]) -> None:
        """A sample may hold only a few short passes, so ratios are taken of decayed totals."""
        totals = self._pass_totals
        for name, total in totals.items():
            totals[name] = (1 - _SMOOTHING) * total + change[name]
        if not change["decode_rows"]:
            return
        self.tokens_per_pass = 1 + totals["accepted_tokens"] / totals["decode_rows"]
        row_count = totals["decode_rows"] + totals["drafted_tokens"]
        self.expert_wait_s = totals["decode_expert_wait_ns"] / row_count / 1e9
        self.rows_per_sequence = row_count / totals["decode_rows"]
        self.pass_s = totals["decode_latency_ns"] / totals["decode_rows"] / 1e9

    def _read_counters(self) -> dict[str, int]:
        return self._get_counters() | {
            "wall_ns": time.monotonic_ns(),
            "process_ns": time.process_time_ns(),
            "event_loop_ns": time.thread_time_ns(),
        }
