"""The clock of one measured window, and the measurements of one process during it."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from stickymoe.api.admin.process_status import read_cpu_times
from stickymoe.bench.histogram import add_durations, create_histogram
from stickymoe.bench.results import ProcessResult, TurnRecord
from stickymoe.slo import Outcome

LOOP_PROBE_INTERVAL_S = 0.02


class Window(msgspec.Struct, frozen=True):
    start_unix_s: float
    lead_in_s: float
    duration_s: float


class WindowClock:
    """Monotonic seconds since the start of a window; wall clocks are compared only once."""

    def __init__(self, window: Window) -> None:
        self.window = window
        self._origin = time.monotonic() + window.start_unix_s - time.time()

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def is_measured(self, time_s: float) -> bool:
        return 0 <= time_s < self.window.duration_s

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(time_s - self.get_time())


class StepRecorder:
    def __init__(self, window: Window) -> None:
        self.clock = WindowClock(window)
        self.outcome_counts: Counter[Outcome] = Counter()
        self.total_token_count = 0
        self._turns: list[TurnRecord] = []
        self._measured_token_count = 0
        self._gap_histogram = create_histogram()
        self._loop_lag_histogram = create_histogram()
        self._cpu_seconds = 0.0
        self._start_cpu_times = read_cpu_times()

    def add_turn(self, record: TurnRecord, token_times: Sequence[float] = ()) -> None:
        """Record a turn. `token_times` are those of its first attempt."""
        self._turns.append(record)
        if self.clock.is_measured(record.due_s):
            self.outcome_counts[record.outcome] += 1
            add_durations(self._gap_histogram, np.diff(token_times))

    def add_tokens(self, token_times: Sequence[float]) -> None:
        first, last = np.searchsorted(token_times, [0, self.clock.window.duration_s])
        self._measured_token_count += int(last - first)
        self.total_token_count += len(token_times)

    async def monitor_process(self) -> None:
        """Measure this process's CPU time and event loop lag until the window ends."""
        await self.clock.sleep_until(0)
        start_cpu_s = time.process_time()
        probe_s = 0.0
        while probe_s < self.clock.window.duration_s:
            # Probes keep a fixed schedule, so that a long stall is weighted by its duration.
            await self.clock.sleep_until(probe_s)
            add_durations(self._loop_lag_histogram, self.clock.get_time() - probe_s)
            probe_s += LOOP_PROBE_INTERVAL_S
            self._cpu_seconds = time.process_time() - start_cpu_s

    def get_result(self, home_counts: dict[str, int], live_context_tokens: int) -> ProcessResult:
        times = {key: value - self._start_cpu_times[key] for key, value in read_cpu_times().items()}
        return ProcessResult(
            self._turns,
            self._measured_token_count,
            self._gap_histogram.tolist(),
            self._loop_lag_histogram.tolist(),
            self._cpu_seconds,
            home_counts,
            live_context_tokens,
            times["steal"] / (sum(times.values()) or 1),
        )
