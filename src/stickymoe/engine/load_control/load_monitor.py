"""Turns the workers' cumulative counters into recent averages."""

import time
from collections.abc import Callable

from stickymoe.capacity.interface import SMOOTHING, Sample
from stickymoe.engine.load_control.prefill_planning import MIN_BACKGROUND_SHARE

_MAX_SERVING_FRACTION = 0.5
_MIN_CALIBRATION_NS = 20_000_000
_MAX_SLOWDOWN_RATIO = 3.0
"""Clips a sample relative to the estimate: a pause of the process counts as attention time."""
_MAX_SAMPLE_TOKENS_PER_PASS = 2.2
"""Larger drafts hide slow passes from the token gaps, but not from the first token."""
QUEUE_COUNTERS = tuple(
    f"pass_{pass_class}_{part}_ns"
    for pass_class in ("cohort", "urgent")
    for part in ("start_wait", "home_queue", "link_backlog", "peer_queue")
)
_PASS_COUNTERS = (
    "decode_batches",
    "decode_rows",
    "drafted_tokens",
    "accepted_tokens",
    "decode_expert_wait_ns",
    "decode_latency_ns",
    "decode_queue_ns",
)


class LoadMonitor:
    def __init__(
        self,
        get_counters: Callable[[], dict[str, int]],
        core_count: int,
        position_ns: float,
        token_ns: float = 0.0,
    ) -> None:
        """The cost model's prefill takes `token_ns` per token, and `position_ns` per position."""
        self._token_ns = token_ns
        self._prefill_fraction = 0.0
        self._get_counters = get_counters
        self.core_count = core_count
        self._position_ns = position_ns
        self._previous = self._read_counters()
        self.utilization = 0.0
        self.decode_utilization = 0.0
        """Excludes prefill attention, which fills any idle time during a rebuild."""
        self.event_loop_utilization = self.link_utilization = 0.0
        self.pass_s = 0.0
        """The mean duration of a decode pass, which yields one or more tokens."""
        self._queue_s = 0.0
        self.rows_per_sequence = self.tokens_per_pass = 1.0
        self.cohort_size = 1.0
        self.expert_wait_s = 0.0
        """The part of a decode pass that is spent waiting for experts."""
        self.slowdown = 1.0
        """Measured prefill time over the cost model's estimate."""
        self._serving_fraction = 0.0
        self._pass_totals = dict.fromkeys(_PASS_COUNTERS, 0.0)

    @property
    def prefill_speed(self) -> float:
        """Estimated core-seconds of prefill per second. Experts and their I/O take precedence."""
        return self.core_count * (1 - self._serving_fraction) / self.slowdown

    def get_sample(self, forecast_pass_s: float) -> Sample:
        """`forecast_pass_s` replaces the measured pass once no recent one remains."""
        is_idle = self._pass_totals["decode_rows"] < SMOOTHING
        spare_fraction = 1 - self.utilization + self._prefill_fraction
        return Sample(
            pass_s=forecast_pass_s if is_idle else self.pass_s,
            tokens_per_pass=min(self.tokens_per_pass, _MAX_SAMPLE_TOKENS_PER_PASS),
            queue_s=0.0 if is_idle else self._queue_s,
            worker_utilization=self.decode_utilization,
            event_loop_utilization=self.event_loop_utilization,
            link_utilization=self.link_utilization,
            prefill_share=min(max(spare_fraction, MIN_BACKGROUND_SHARE), 1.0),
        )

    def record_sample(self, link_utilization: float = 0.0) -> None:
        """Call it from the event loop's thread."""
        current = self._read_counters()
        change = {name: value - self._previous[name] for name, value in current.items()}
        self._previous = current
        # Workers count time in which they were preempted; the process counts the event loop.
        busy_ns = max(change["busy_ns"], change["process_ns"] - change["spin_ns"])
        utilization = min(1.0, busy_ns / (change["wall_ns"] * self.core_count))
        loop_utilization = change["event_loop_ns"] / change["wall_ns"]
        self.event_loop_utilization += SMOOTHING * (loop_utilization - self.event_loop_utilization)
        self.link_utilization += SMOOTHING * (link_utilization - self.link_utilization)
        self.utilization += SMOOTHING * (utilization - self.utilization)
        utilization -= change["prefill_attention_ns"] / (change["wall_ns"] * self.core_count)
        self.decode_utilization += SMOOTHING * (utilization - self.decode_utilization)
        serving_ns = change["expert_ns"] + change["send_ns"] + change["receive_ns"]
        # The cost of a prefill includes its own expert calls.
        serving_ns = max(serving_ns - int(change["prefill_tokens"] * self._token_ns), 0)
        serving_fraction = min(
            serving_ns / change["wall_ns"] / self.core_count, _MAX_SERVING_FRACTION
        )
        self._serving_fraction += SMOOTHING * (serving_fraction - self._serving_fraction)
        self._record_passes(change)
        estimated_ns = change["prefill_attention_positions"] * self._position_ns
        prefill_ns = estimated_ns + change["prefill_tokens"] * self._token_ns
        prefill_fraction = prefill_ns / change["wall_ns"] / self.prefill_speed
        self._prefill_fraction += SMOOTHING * (prefill_fraction - self._prefill_fraction)
        if estimated_ns > _MIN_CALIBRATION_NS:
            slowdown = change["prefill_attention_ns"] / estimated_ns
            slowdown = min(slowdown, _MAX_SLOWDOWN_RATIO * self.slowdown)
            self.slowdown += SMOOTHING * (slowdown - self.slowdown)

    def _record_passes(self, change: dict[str, int]) -> None:
        """A sample may hold only a few short passes, so ratios are taken of decayed totals."""
        totals = self._pass_totals
        for name, total in totals.items():
            totals[name] = (1 - SMOOTHING) * total + change[name]
        if not change["decode_rows"]:
            return
        self.tokens_per_pass = 1 + totals["accepted_tokens"] / totals["decode_rows"]
        row_count = totals["decode_rows"] + totals["drafted_tokens"]
        self.expert_wait_s = totals["decode_expert_wait_ns"] / row_count / 1e9
        self.rows_per_sequence = row_count / totals["decode_rows"]
        self._queue_s = totals["decode_queue_ns"] / totals["decode_rows"] / 1e9
        self.cohort_size = totals["decode_rows"] / max(totals["decode_batches"], 1.0)
        self.pass_s = totals["decode_latency_ns"] / totals["decode_rows"] / 1e9

    def _read_counters(self) -> dict[str, int]:
        counters = self._get_counters()
        return counters | {
            "decode_queue_ns": sum(counters[name] for name in QUEUE_COUNTERS),
            "wall_ns": time.monotonic_ns(),
            "process_ns": time.process_time_ns(),
            "event_loop_ns": time.thread_time_ns(),
        }
