import random

import pytest

from stickymoe.transport.membership.starvation import (
    RECOVERY_DURATION_S,
    StarvationDetector,
    TimerSample,
)

HEALTHY_NEIGHBORS = (0.0, 0.1, 0.2)


def run_samples(detector, duration_s, late_probability, usage=0.1, neighbors=HEALTHY_NEIGHBORS):
    """Return the values that `is_slow` had."""
    rng, values = random.Random(0), set()
    for _ in range(round(duration_s / 0.06)):
        lateness_s = 0.005 * (rng.random() < late_probability)
        detector.record_sample(TimerSample(lateness_s, 0.06, usage), neighbors)
        values.add(detector.is_slow)
    return values


def test_a_starved_node_is_slow_until_it_has_been_healthy_for_a_while():
    detector = StarvationDetector()
    run_samples(detector, 10, 0.85)
    assert run_samples(detector, 60, 0.85) == {True}
    assert run_samples(detector, RECOVERY_DURATION_S, 0) == {True}
    run_samples(detector, 4, 0)
    assert not detector.is_slow


@pytest.mark.parametrize(
    ("late_probability", "usage", "neighbors"),
    [
        pytest.param(0.55, 0.1, HEALTHY_NEIGHBORS, id="moderate steal"),
        pytest.param(1, 0.9, HEALTHY_NEIGHBORS, id="overload"),
        pytest.param(1, 0.1, (0.9, 0.6, 0.1), id="a shared machine"),
        pytest.param(1, 0.1, (0.0,), id="one neighbor"),
    ],
)
def test_other_causes_of_late_timers_make_no_node_slow(late_probability, usage, neighbors):
    assert run_samples(StarvationDetector(), 120, late_probability, usage, neighbors) == {False}


def test_a_pause_is_neither_slow_nor_saturated():
    detector = StarvationDetector()
    for _ in range(5):
        detector.record_sample(TimerSample(30, 30, 0), HEALTHY_NEIGHBORS)
        assert not (detector.is_slow or detector.is_saturated)
        run_samples(detector, 1, 0)


def test_a_backlog_is_found_in_five_samples_and_ends_with_one():
    detector = StarvationDetector()
    for _ in range(5):
        detector.record_sample(TimerSample(2, 2, 0.1), HEALTHY_NEIGHBORS)
    assert detector.is_slow and detector.is_saturated
    run_samples(detector, 0.06, 1)
    assert detector.is_slow and not detector.is_saturated


@pytest.mark.parametrize(("neighbor_usage", "expected"), [(0.28, False), (0.9, True)])
def test_late_neighbors_are_healthy_only_if_they_get_their_cores(neighbor_usage, expected):
    neighbor, detector = StarvationDetector(), StarvationDetector()
    run_samples(neighbor, 20, 0.9, neighbor_usage)
    run_samples(detector, 20, 0.9, 0.15, [neighbor.reported_fraction] * 3)
    assert detector.is_slow == expected


def test_a_backlog_on_a_shared_machine_refuses_no_request():
    detector = StarvationDetector()
    for _ in range(20):
        detector.record_sample(TimerSample(2, 2, 0.1), (0.9, 0.9, 0.9))
    assert not (detector.is_slow or detector.is_saturated)
