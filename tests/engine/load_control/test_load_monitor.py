import pytest

from stickymoe.engine.load_control.load_monitor import QUEUE_COUNTERS, LoadMonitor
from stickymoe.engine.step_loop.state import EngineStatistics


def measure_slowdown(sample_slowdowns):
    counters = EngineStatistics().get_fields() | dict.fromkeys(QUEUE_COUNTERS, 0)
    counters["decode_expert_wait_ns"] = 0
    monitor = LoadMonitor(lambda: counters, core_count=1, position_ns=1.0)
    for slowdown in sample_slowdowns:
        counters["prefill_attention_positions"] += 10**8
        counters["prefill_attention_ns"] += slowdown * 10**8
        monitor.record_sample()
    return monitor.slowdown


def test_one_pause_during_prefill_barely_changes_the_slowdown():
    assert measure_slowdown([1, 600]) < 2


def test_a_lasting_slowdown_is_measured():
    assert measure_slowdown([20] * 30) == pytest.approx(20, rel=0.01)


def test_token_gap_is_the_pass_over_its_tokens_and_the_forecast_when_idle():
    counters = EngineStatistics().get_fields() | dict.fromkeys(QUEUE_COUNTERS, 0)
    counters["decode_expert_wait_ns"] = 0
    monitor = LoadMonitor(lambda: counters, core_count=1, position_ns=1.0)
    assert monitor.get_sample(forecast_pass_s=0.06).token_gap_s == 0.06
    counters.update(decode_rows=10, accepted_tokens=10, decode_latency_ns=2 * 10**9)
    counters.update(pass_cohort_home_queue_ns=2 * 10**8, pass_urgent_peer_queue_ns=10**8)
    monitor.record_sample()
    assert monitor.get_sample(forecast_pass_s=0.06).queue_s == pytest.approx(0.03)
    assert monitor.get_sample(forecast_pass_s=0.06).token_gap_s == pytest.approx(0.1)
    for _ in range(20):
        monitor.record_sample()
    assert monitor.get_sample(forecast_pass_s=0.06).pass_s == 0.06


@pytest.mark.parametrize(("prefill_tokens", "expected_speed"), [(0, 0.5), (1000, 1.0)])
def test_only_the_expert_calls_of_other_work_slow_a_prefill(prefill_tokens, expected_speed):
    counters = EngineStatistics().get_fields() | dict.fromkeys(QUEUE_COUNTERS, 0)
    counters["decode_expert_wait_ns"] = 0
    monitor = LoadMonitor(lambda: counters, core_count=1, position_ns=1.0, token_ns=1e9)
    for _ in range(30):
        counters["expert_ns"] += 10**12
        counters["prefill_tokens"] += prefill_tokens
        monitor.record_sample()
    assert monitor.prefill_speed == pytest.approx(expected_speed, rel=0.01)
