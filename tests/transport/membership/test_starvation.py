import pytest

from stickymoe.transport.membership.starvation import WINDOW_COUNT, StarvationDetector

HEALTHY_DELAYS_S = (0.0001, 0.0002, 0.0008)
THROTTLED_DELAY_S = 0.005
BACKLOG_S = 1.0


def record_windows(detector, count, delay_s, loop_delay_s=0.0, neighbor_delays_s=HEALTHY_DELAYS_S):
    """Return the values that `is_slow` had."""
    values = set()
    for _ in range(count):
        detector.record_window(delay_s, loop_delay_s, neighbor_delays_s)
        values.add(detector.is_slow)
    return values


@pytest.mark.parametrize("delay_s", [THROTTLED_DELAY_S, 0.1])
def test_starved_node_without_a_backlog_is_only_degraded(delay_s):
    detector = StarvationDetector()
    assert record_windows(detector, 60, delay_s, loop_delay_s=0.1) == {False}
    assert detector.is_degraded
    record_windows(detector, 5, 0.0001)
    assert not detector.is_degraded


def test_short_backlogs_make_no_degraded_node_slow():
    detector = StarvationDetector()
    for _ in range(10):
        assert record_windows(detector, 4, THROTTLED_DELAY_S, BACKLOG_S) == {False}
        assert record_windows(detector, WINDOW_COUNT - 4, THROTTLED_DELAY_S) == {False}


def test_starved_node_with_a_backlog_is_slow_until_its_starvation_ends():
    detector = StarvationDetector()
    record_windows(detector, 5, THROTTLED_DELAY_S, BACKLOG_S)
    assert detector.is_slow
    assert record_windows(detector, 60, THROTTLED_DELAY_S) == {True}
    assert record_windows(detector, 4, 0.0001) == {True}
    assert record_windows(detector, 1, 0.0001) == {False}


def test_starved_node_is_found_on_a_busy_machine_and_beside_a_starved_neighbor():
    detector = StarvationDetector()
    record_windows(detector, 5, 0.025, BACKLOG_S, (0.0008, 0.0015, 0.025))
    assert detector.is_slow


@pytest.mark.parametrize(
    ("delay_s", "neighbor_delays_s"),
    [
        pytest.param(0.002, (0.0001, 0.0001), id="overload"),
        pytest.param(THROTTLED_DELAY_S, (0.005, 0.004, 0.0001), id="a shared machine"),
        pytest.param(2.0, (1.0, 1.0, 1.0), id="a stalled shared machine"),
        pytest.param(THROTTLED_DELAY_S, (0.0001,), id="one neighbor"),
    ],
)
def test_other_causes_of_a_backlog_mark_no_node(delay_s, neighbor_delays_s):
    detector = StarvationDetector()
    assert record_windows(detector, 60, delay_s, BACKLOG_S, neighbor_delays_s) == {False}
    assert not detector.is_degraded


def test_repeated_pauses_make_no_node_slow():
    detector = StarvationDetector()
    for _ in range(10):
        assert record_windows(detector, 1, 0.1, 1.5) | record_windows(detector, 2, 0.0001) == {
            False
        }


def test_neighbors_that_report_a_common_slowdown_late_make_no_node_slow():
    detector = StarvationDetector()
    assert record_windows(detector, 4, 0.5, BACKLOG_S) == {False}
    assert record_windows(detector, 60, 0.5, BACKLOG_S, (0.5,) * 3) == {False}
