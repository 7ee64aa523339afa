import itertools

import pytest

from stickymoe.bench.load import turn_classifier as judge
from stickymoe.bench.load.sender import Attempt, PlannedDisconnectError
from stickymoe.bench.results import TurnRecord
from stickymoe.client import ConnectionFailedError
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.slo import Outcome, meets_slo


def create_attempt(ttft_s=0.1, gaps=(), commit_s=0.0, error=None):
    token_times = list(itertools.accumulate([ttft_s, *gaps]))
    return Attempt(token_times, token_times[-1] + commit_s, error)


@pytest.mark.parametrize(
    ("attempt", "expected"),
    [
        (create_attempt(0.299, [0.149] * 50, 0.999), Outcome.GOOD),
        (create_attempt(0.301), Outcome.TTFT),
        (create_attempt(commit_s=1.001), Outcome.COMMIT),
        (create_attempt(gaps=[0.151]), Outcome.GAPS),
        (create_attempt(gaps=[0.01] * 90 + [0.16] * 10), Outcome.GAPS),
        (create_attempt(gaps=[0.05] * 99 + [0.99]), Outcome.GOOD),
        (create_attempt(gaps=[0.01] * 999 + [1.01]), Outcome.STALL),
        (create_attempt(gaps=([0.2] + [0] * 19) * 5), Outcome.GOOD),
        (create_attempt(gaps=[0.2, 0, 0, 0] * 25), Outcome.GAPS),
        (create_attempt(gaps=[0.1], error=PlannedDisconnectError()), Outcome.GOOD),
        (create_attempt(gaps=[0.2], error=PlannedDisconnectError()), Outcome.GAPS),
        (create_attempt(error=ConnectionFailedError()), Outcome.ERROR),
        (Attempt([], 0.01, BusyError("")), Outcome.BUSY),
        (Attempt([], 0.01, UnavailableError("")), Outcome.UNAVAILABLE),
    ],
)
def test_only_the_first_attempt_decides_the_outcome(attempt, expected):
    for retry in create_attempt(0.2), create_attempt(5.0):
        assert judge.judge_turn([attempt, retry], 0.0, False, False) is expected


def test_held_up_and_unfinished_turns_are_not_good():
    attempts = [create_attempt()]
    assert judge.judge_turn(attempts, 0, is_held_up=True, is_unfinished=False) == "held_up"
    assert judge.judge_turn(attempts, 0, is_held_up=False, is_unfinished=True) == "unfinished"


def test_silence_counts_before_between_and_after_tokens_and_across_attempts():
    assert not judge.was_silent([create_attempt(9, [9], 9)], 0)
    assert judge.was_silent([create_attempt(11)], 0)
    assert judge.was_silent([create_attempt(gaps=[11])], 0)
    assert judge.was_silent([create_attempt(commit_s=11)], 0)
    assert judge.was_silent([Attempt([], 6, ConnectionFailedError()), create_attempt(11)], 0)


def test_tokens_that_a_retry_repeats_count_once():
    assert judge.collect_first_deliveries([Attempt([1, 2]), Attempt([5, 6, 7])]) == [1, 2, 7]


@pytest.mark.parametrize("retry", [Attempt([5, 6, 7], 8), Attempt([7], 8, token_offset=2)])
def test_resuming_takes_until_the_first_new_token(retry):
    record = TurnRecord("d", 0, 1, 1, "a", None, end_s=8)
    judge.set_latencies(record, [Attempt([1, 2], 2, PlannedDisconnectError()), retry], 0)
    assert (record.resume_s, record.save_s) == (5, 1)


@pytest.mark.parametrize(
    ("attempt", "expected"),
    [
        (create_attempt(0.29, [0.1] * 50), True),
        (create_attempt(0.1, [0.01] * 20 + [1.5]), True),
        (create_attempt(0.29, [0.12] * 50), False),
        (create_attempt(0.31), False),
        (create_attempt(error=ConnectionFailedError()), False),
        (Attempt([], 0.01, BusyError("")), False),
    ],
)
def test_on_time_is_independent_of_even_gaps(attempt, expected):
    record = TurnRecord(
        "d", 0, 1, 1, "a", None, outcome=judge.judge_turn([attempt], 0, False, False)
    )
    judge.set_latencies(record, [attempt], 0)
    assert record.is_on_time == expected


def test_each_slo_threshold_is_enforced():
    assert meets_slo(0.95, 0.8, 0.01) and meets_slo(0.95, None, 0)
    for fractions in (0.949, 1, 0), (1, 0.79, 0), (0.98, 1, 0.011), (None, None, 0), (1, 0, 0):
        assert not meets_slo(*fractions)
