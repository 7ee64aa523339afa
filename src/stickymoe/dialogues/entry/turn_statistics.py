"""Latencies and outcomes of the turn requests that entered at this node.

A token costs one clock read and one list append. Everything else happens when its turn ends.
"""

import asyncio
import contextlib
import time
from collections import Counter, deque
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from stickymoe.dialogues.messages import TextSink
from stickymoe.errors import RetryableError, ServiceError, UnavailableError
from stickymoe.slo import (
    SILENCE_TIMEOUT_S,
    Outcome,
    compute_slowest_tenth_gap,
    judge_stream,
    judge_unstreamed_turn,
)

# Includes the SLO's thresholds: 0.15, 0.3 and 1.
BUCKET_BOUNDS_S = np.array(
    [0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2.5, 5, 10, 20, 40, 80, 160, 640]
)
RECENT_WINDOW_S = 60.0
MAX_RECENT_TURNS = 2048


class Histogram:
    """`counts` has one element per bound of `BUCKET_BOUNDS_S`, and one for larger values."""

    def __init__(self) -> None:
        self.counts = np.zeros(len(BUCKET_BOUNDS_S) + 1, np.int64)
        self.sum_s = 0.0

    def add_value(self, value_s: float) -> None:
        self.counts[BUCKET_BOUNDS_S.searchsorted(value_s)] += 1
        self.sum_s += value_s

    def add_values(self, values_s: ArrayLike) -> None:
        indices = BUCKET_BOUNDS_S.searchsorted(values_s)
        self.counts += np.bincount(indices, minlength=len(self.counts))
        self.sum_s += float(np.sum(values_s))


class _JudgedTurn(NamedTuple):
    end_s: float
    outcome: Outcome
    ttft_s: float | None = None
    tail_gap_s: float | None = None


class RecentTurns(msgspec.Struct, frozen=True):
    """Turns of the last minute. A tail gap is a turn's slowest tenth."""

    outcome_counts: dict[Outcome, int]
    ttft_p95_s: float | None
    tail_gap_p95_s: float | None


class ExportedStatistics(msgspec.Struct, frozen=True):
    """A `TurnStatistics` on its way from an entry to its node."""

    histograms: list[tuple[list[int], float]]
    failure_counts: dict[str, int]
    outcome_counts: dict[Outcome, int]
    recent_turns: list[_JudgedTurn]


class TurnStatistics:
    def __init__(self) -> None:
        self.time_to_first_token = Histogram()
        self.inter_token_latency = Histogram()
        self.time_per_output_token = Histogram()
        self.decode_time = Histogram()
        self.commit_time = Histogram()
        self.request_latency = Histogram()
        self.failure_counts = Counter(busy=0, unavailable=0, disconnected=0)
        self.outcome_counts = Counter({Outcome.GOOD: 0})
        self._recent_turns = deque[_JudgedTurn](maxlen=MAX_RECENT_TURNS)

    def export_values(self) -> ExportedStatistics:
        return ExportedStatistics(
            [(item.counts.tolist(), item.sum_s) for item in self._list_histograms()],
            dict(self.failure_counts),
            dict(self.outcome_counts),
            list(self._recent_turns),
        )

    def add_values(self, exported: ExportedStatistics) -> None:
        for item, (counts, sum_s) in zip(self._list_histograms(), exported.histograms, strict=True):
            item.counts += counts
            item.sum_s += sum_s
        self.failure_counts.update(exported.failure_counts)
        self.outcome_counts.update(exported.outcome_counts)
        turns = [*self._recent_turns, *exported.recent_turns]
        self._recent_turns = deque(sorted(turns, key=lambda turn: turn.end_s), MAX_RECENT_TURNS)

    def _list_histograms(self) -> list[Histogram]:
        return [value for value in vars(self).values() if isinstance(value, Histogram)]

    @contextlib.contextmanager
    def measure_turn(self, sink: TextSink | None) -> Iterator[TextSink]:
        """Yield the sink that the turn must write to. Without `sink`, tokens are not timed."""
        start_s = time.monotonic()
        token_times: list[float] = []
        unstreamed_count = 0

        def write_text(text: str, token_count: int) -> None:
            nonlocal unstreamed_count
            if sink is None:
                unstreamed_count += token_count
            else:
                if token_count == 1:
                    token_times.append(time.monotonic())
                else:
                    token_times.extend([time.monotonic()] * token_count)
                sink(text, token_count)

        try:
            yield write_text
        except asyncio.CancelledError:
            self.failure_counts["disconnected"] += 1
            if sink is not None:
                self._record_abandoned_stream(start_s, token_times)
            elif (end_s := time.monotonic()) - start_s > SILENCE_TIMEOUT_S:
                self._record_outcome(_JudgedTurn(end_s, Outcome.UNFINISHED))
            raise
        except Exception as error:
            self._record_failure(error)
            raise
        end_s = time.monotonic()
        self.request_latency.add_value(end_s - start_s)
        if token_times:
            self._record_stream(start_s, token_times, end_s)
        else:  # A stream whose reply is empty has no token either.
            outcome = judge_unstreamed_turn(end_s - start_s, unstreamed_count)
            self._record_outcome(_JudgedTurn(end_s, outcome))

    def _record_failure(self, error: Exception) -> None:
        if not isinstance(error, ServiceError):
            error = UnavailableError("internal error")
        self.failure_counts[error.code] += 1
        if isinstance(error, RetryableError):
            self._record_outcome(_JudgedTurn(time.monotonic(), Outcome(error.code)))

    def get_counters(self) -> dict[str, int]:
        histogram = self.time_to_first_token
        counters = {f"entry_outcome_{key.value}": n for key, n in self.outcome_counts.items()}
        counters["entry_first_token_count"] = int(histogram.counts.sum())
        counters["entry_first_token_total_ns"] = int(histogram.sum_s * 1e9)
        bounds = [f"{round(bound_s * 1000)}ms" for bound_s in BUCKET_BOUNDS_S] + ["inf"]
        for bound, count in zip(bounds, histogram.counts.tolist(), strict=True):
            counters[f"entry_first_token_bucket_{bound}"] = count
        return counters

    def summarize_recent_turns(self) -> RecentTurns:
        start_s = time.monotonic() - RECENT_WINDOW_S
        turns = [turn for turn in self._recent_turns if turn.end_s >= start_s]
        return RecentTurns(
            dict(Counter(turn.outcome for turn in turns)),
            _compute_p95([turn.ttft_s for turn in turns if turn.ttft_s is not None]),
            _compute_p95([turn.tail_gap_s for turn in turns if turn.tail_gap_s is not None]),
        )

    def _record_stream(self, start_s: float, token_times: list[float], end_s: float) -> None:
        ttft_s, decode_s = token_times[0] - start_s, token_times[-1] - token_times[0]
        self.time_to_first_token.add_value(ttft_s)
        self.decode_time.add_value(decode_s)
        self.commit_time.add_value(end_s - token_times[-1])
        if len(token_times) > 1:
            self.inter_token_latency.add_values(np.diff(token_times))
            self.time_per_output_token.add_value(decode_s / (len(token_times) - 1))
        outcome = judge_stream(start_s, token_times, end_s)
        tail_gap_s = compute_slowest_tenth_gap(token_times)
        self._record_outcome(_JudgedTurn(end_s, outcome, ttft_s, tail_gap_s))

    def _record_abandoned_stream(self, start_s: float, token_times: list[float]) -> None:
        """Judge it up to the disconnect. The wait for a first token counts as its lower bound."""
        end_s = time.monotonic()
        outcome = judge_stream(start_s, token_times, end_s)
        ttft_s = (token_times[0] if token_times else end_s) - start_s
        if token_times or outcome is not Outcome.GOOD:
            self.time_to_first_token.add_value(ttft_s)
            outcome = Outcome.STALL if outcome is Outcome.COMMIT else outcome
            tail_gap_s = compute_slowest_tenth_gap(token_times) if token_times else None
            self._record_outcome(_JudgedTurn(end_s, outcome, ttft_s, tail_gap_s))

    def _record_outcome(self, turn: _JudgedTurn) -> None:
        self.outcome_counts[turn.outcome] += 1
        self._recent_turns.append(turn)


def _compute_p95(values: list[float]) -> float | None:
    return sorted(values)[int(0.95 * len(values))] if values else None
