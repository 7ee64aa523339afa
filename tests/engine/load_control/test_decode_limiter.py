"""The limiter in a closed loop with a model of a node, whose gap is linear in its load."""

from types import SimpleNamespace

import numpy as np
import pytest

from stickymoe.engine.interface import NEARLY_FULL_PRESSURE
from stickymoe.engine.load_control.decode_limiter import TARGET_TOKEN_GAP_S, DecodeLimiter
from stickymoe.engine.load_control.load_monitor import SAMPLE_INTERVAL_S

MEAN_TURN_LOAD_S = 0.0003
MEAN_REPLY_TOKENS = 350


def create_monitor(
    token_gap_s, pass_s, expert_wait_s, slow_gap_fraction=0.0, decode_utilization=0.8
):
    return SimpleNamespace(**locals())


def simulate_node(limiter, requests_per_s, seed, network_gap_s=0.07, max_smooth_gap_s=0.14):
    """Return the token gaps and the refused fraction of the last 200 of 260 seconds."""
    rng = np.random.default_rng(seed)
    turns, gaps_s, refusals = [], [], []
    for sample_index in range(round(260 / SAMPLE_INTERVAL_S)):
        if sample_index == round(60 / SAMPLE_INTERVAL_S):
            gaps_s, refusals = [], []
        for _ in range(rng.poisson(requests_per_s * SAMPLE_INTERVAL_S)):
            refusals.append(limiter.get_pressure() > 1)
            if not refusals[-1]:
                turns.append(tuple(rng.exponential([MEAN_TURN_LOAD_S, MEAN_REPLY_TOKENS])))
                limiter.load_s += turns[-1][0]
        gaps_s.append(network_gap_s + 1.5 * limiter.load_s)
        decoded_count = SAMPLE_INTERVAL_S / gaps_s[-1]
        turns = [(load, count - decoded_count) for load, count in turns if count > decoded_count]
        limiter.load_s = sum(load for load, _ in turns)
        slow_fraction = max(0, gaps_s[-1] / max_smooth_gap_s - 1)
        limiter.record_sample(create_monitor(gaps_s[-1], gaps_s[-1], network_gap_s, slow_fraction))
    return gaps_s, np.mean(refusals)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("requests_per_s", [10, 100])
def test_overloaded_node_stays_nearly_full_and_within_the_slo(requests_per_s, seed):
    gaps_s, _ = simulate_node(DecodeLimiter(), requests_per_s, seed)
    assert min(gaps_s) > 0.93 * TARGET_TOKEN_GAP_S and max(gaps_s) < 1.03 * TARGET_TOKEN_GAP_S


@pytest.mark.parametrize("seed", range(3))
def test_nothing_is_refused_below_capacity_after_an_overload(seed):
    limiter = DecodeLimiter()
    simulate_node(limiter, 100, seed)
    assert simulate_node(limiter, 2, seed)[1] == 0


def test_a_lightly_loaded_node_on_a_slow_network_neither_refuses_nor_attracts_turns():
    limiter = DecodeLimiter()
    assert simulate_node(limiter, 0.2, 0, network_gap_s=0.4)[1] == 0
    assert limiter.get_gap_ratio() >= NEARLY_FULL_PRESSURE


@pytest.mark.parametrize("seed", range(3))
def test_slow_gaps_set_the_limit_of_a_node_that_fails_below_the_target_mean(seed):
    gaps_s, _ = simulate_node(DecodeLimiter(), 10, seed, 0.04, max_smooth_gap_s=0.09)
    assert 0.085 < np.mean(gaps_s) < 0.095 and max(gaps_s) < 0.11


def test_a_stall_of_one_second_refuses_nothing():
    limiter = DecodeLimiter()
    limiter.load_s = 0.04
    for monitor in [create_monitor(0.09, 0.19, 0.11, 0.002)] * 400 + [
        create_monitor(1, 1, 0, 1)
    ] * 4:
        limiter.record_sample(monitor)
    assert limiter.get_pressure() < 1


@pytest.mark.parametrize(
    ("expert_wait_s", "utilization", "is_full"),
    [(0.11, 0.8, True), (0.16, 0.8, False), (0.11, 0.6, False)],
)
def test_a_margin_fills_only_a_node_whose_gaps_depend_on_its_load(
    expert_wait_s, utilization, is_full
):
    limiter = DecodeLimiter()
    limiter.load_s = 0.04
    for _ in range(400):
        limiter.record_sample(
            create_monitor(0.1, 0.19, expert_wait_s, decode_utilization=utilization)
        )
    assert limiter.get_pressure() == pytest.approx(0.1 / TARGET_TOKEN_GAP_S)
    assert (limiter.get_pressure(margin=0.3) > 1) == is_full


def test_long_passes_that_yield_several_tokens_leave_headroom():
    limiter = DecodeLimiter()
    limiter.load_s = 0.04
    for _ in range(400):
        limiter.record_sample(create_monitor(token_gap_s=0.11, pass_s=0.19, expert_wait_s=0.11))
    assert limiter.get_pressure() == pytest.approx(0.11 / TARGET_TOKEN_GAP_S)
    limiter.load_s *= 2
    assert limiter.get_pressure() > 1
