import numpy as np
import pytest

from stickymoe.dialogues.relay.pacer import SLOT_NS, ReleaseSchedule, get_nearest_slot
from stickymoe.slo import MAX_SLOWEST_TENTH_GAP_S, MAX_TTFT_S, ON_TIME_TOKEN_INTERVAL_S
from stickymoe.ticks import MAX_BUFFERED_TOKENS, get_tick_phase_ns


def drain_buffer(first_token_s, token_count):
    """Return the release time of each token, since the request."""
    schedule, times_s = ReleaseSchedule(get_tick_phase_ns()), []
    slot = get_nearest_slot(get_tick_phase_ns() + int(first_token_s * 1e9))
    while len(times_s) < token_count:
        times_s += [slot * SLOT_NS / 1e9] * schedule.plan_release(token_count - len(times_s), slot)
        slot = schedule.next_slot
    return np.array(times_s)


def test_a_late_reply_slows_down_as_its_buffer_drains_and_keeps_a_margin():
    gaps_s = np.diff(drain_buffer(0.5, MAX_BUFFERED_TOKENS)).round(4).tolist()
    assert gaps_s == [0.1] * (MAX_BUFFERED_TOKENS - 8) + [0.1125] * 3 + [0.125] * 4
    assert max(gaps_s) <= MAX_SLOWEST_TENTH_GAP_S - 0.025


@pytest.mark.parametrize("first_token_s", [0.05, 0.2, 0.28])
def test_buffering_makes_no_token_of_an_on_time_reply_late(first_token_s):
    times_s = drain_buffer(first_token_s, MAX_BUFFERED_TOKENS)
    assert (times_s < MAX_TTFT_S + ON_TIME_TOKEN_INTERVAL_S * np.arange(len(times_s))).all()


def test_a_full_buffer_leaves_a_margin_for_a_late_timer():
    times_s = drain_buffer(0.2, MAX_BUFFERED_TOKENS)
    margins_s = MAX_TTFT_S + ON_TIME_TOKEN_INTERVAL_S * np.arange(len(times_s)) - times_s
    assert margins_s[:-4].min() > 0.07


def test_a_token_that_arrives_at_an_empty_buffer_is_not_made_late():
    schedule = ReleaseSchedule(get_tick_phase_ns())
    slot = get_nearest_slot(get_tick_phase_ns() + 200_000_000)
    for index in range(1, 20):
        assert schedule.plan_release(1, slot) == 1
        slot = schedule.next_slot
        assert slot * SLOT_NS / 1e9 < MAX_TTFT_S + ON_TIME_TOKEN_INTERVAL_S * index


def test_an_excess_of_tokens_leaves_within_a_second():
    times_s = drain_buffer(0.5, 200)
    assert times_s[-MAX_BUFFERED_TOKENS - 1] - times_s[0] < 1
    assert len(set(times_s[-MAX_BUFFERED_TOKENS:])) == MAX_BUFFERED_TOKENS
