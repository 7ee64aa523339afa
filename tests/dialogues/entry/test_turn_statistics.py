import asyncio
from types import SimpleNamespace

import pytest

from stickymoe.dialogues.entry.turn_statistics import BUCKET_BOUNDS_S, Histogram, TurnStatistics
from stickymoe.errors import BusyError, TurnConflictError


def test_bucket_bounds_are_inclusive():
    histogram = Histogram()
    histogram.add_values(BUCKET_BOUNDS_S)
    histogram.add_value(BUCKET_BOUNDS_S[-1] + 1)
    assert set(histogram.counts) == {1}


def test_turns_are_judged_by_the_slo_and_leave_the_window(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("stickymoe.dialogues.entry.turn_statistics.time", clock)
    statistics = TurnStatistics()
    for gaps_s in ([0.2, 0.1], [0.4, 0.1], [0.2, 0.2], [0.2, 1.5]):
        with statistics.measure_turn(lambda _text, _token_count: None) as sink:
            for gap_s in gaps_s:
                clock.now_s += gap_s
                sink("ab", 2)
    for error in (BusyError("busy"), TurnConflictError("conflict"), KeyError("bug")):
        with pytest.raises(type(error)), statistics.measure_turn(None):
            raise error

    recent = statistics.summarize_recent_turns()
    outcomes = ["good", "ttft", "gaps", "stall", "busy", "unavailable"]
    assert recent.outcome_counts == statistics.outcome_counts == dict.fromkeys(outcomes, 1)
    assert (recent.ttft_p95_s, recent.tail_gap_p95_s) == pytest.approx((0.4, 1.5))
    assert statistics.inter_token_latency.counts.sum() == 4 * 3
    clock.now_s += 61
    assert statistics.summarize_recent_turns().outcome_counts == {}


def test_an_abandoned_stream_is_judged_up_to_its_disconnect(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("stickymoe.dialogues.entry.turn_statistics.time", clock)
    statistics = TurnStatistics()
    for token_count, silence_s in [(0, 0.1), (0, 2), (1, 0.1), (1, 2)]:
        with (
            pytest.raises(asyncio.CancelledError),
            statistics.measure_turn(lambda *_: None) as sink,
        ):
            sink("", token_count)
            clock.now_s += silence_s
            raise asyncio.CancelledError
    assert statistics.outcome_counts == {"ttft": 1, "good": 1, "stall": 1}
    assert statistics.failure_counts["disconnected"] == 4


def test_an_unstreamed_turn_is_good_if_a_good_stream_could_take_as_long(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("stickymoe.dialogues.entry.turn_statistics.time", clock)
    statistics = TurnStatistics()
    for token_count, duration_s in [(0, 1), (101, 16), (101, 17)]:
        with statistics.measure_turn(None) as sink:
            clock.now_s += duration_s
            sink("text", token_count)
    for duration_s in 9, 11:
        with pytest.raises(asyncio.CancelledError), statistics.measure_turn(None):
            clock.now_s += duration_s
            raise asyncio.CancelledError
    assert statistics.outcome_counts == {"good": 2, "gaps": 1, "unfinished": 1}
    assert statistics.time_to_first_token.counts.sum() == 0
