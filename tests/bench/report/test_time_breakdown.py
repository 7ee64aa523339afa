import pytest

from stickymoe.bench.report.time_breakdown import Phase, average_phases, build_time_breakdown
from stickymoe.bench.results import NodeUsage, TurnRecord

MS = 1_000_000


def test_a_counter_belongs_to_the_phase_with_the_longest_name():
    counters = {
        "pass_first_count": 2,
        "pass_first_total_ns": 10 * MS,
        "pass_first_link_ns": 4 * MS,
        "pass_first_rows": 7,
        "pass_first_slow_count": 1,
        "pass_first_slow_total_ns": 9 * MS,
        "pass_unused_count": 0,
        "pass_unused_total_ns": 0,
        "turn_commit_count": 1,
    }
    assert average_phases(counters, "pass") == {
        "first": Phase(2, 5.0, {"link": 2.0}),
        "first_slow": Phase(1, 9.0, {}),
    }


def create_usage(name, pass_ms, steal_s, has_failed=False):
    statistics = {
        "decode_rows": 10,
        "decode_tokens": 20,
        "decode_latency_ns": 10 * pass_ms * MS,
        "spin_ns": 1000 * MS,
        "pass_cohort_count": 10,
        "pass_cohort_total_ns": 10 * pass_ms * MS,
        "pass_cohort_link_rtt_ns": 10 * 93 * MS,
        "pass_first_short_count": 1,
        "pass_first_short_home_dense_ns": 5 * MS,
        "pass_first_short_peer_compute_ns": 2 * MS,
        "pass_first_short_home_queue_ns": 30 * MS,
    }
    times = {"busy": 9.0, "idle": 11.0 - steal_s, "steal": steal_s, "event_loop": 3.0}
    return NodeUsage(name, "site", 2, 8.0, statistics, has_failed=has_failed, cpu_times=times)


def test_machines_are_ranked_by_their_passes_and_failed_ones_are_not_averaged():
    usages = [create_usage("a", 150, 0), create_usage("b", 300, 4), create_usage("c", 150, 9, True)]
    breakdown = build_time_breakdown([], usages, duration_s=10)
    assert (breakdown.pass_limit_ms, breakdown.tokens_per_pass) == (100, 2)
    assert breakdown.passes["cohort"].total_ms == 200
    assert (breakdown.pass_ms_by_node.half, breakdown.pass_ms_by_node.tail) == (150, 300)
    assert (breakdown.slowest_nodes[0].name, breakdown.slowest_nodes[0].cores["steal"]) == (
        "b",
        0.4,
    )
    states = "workers", "event_loop", "spin", "other_processes", "steal", "idle"
    cores = [breakdown.mean_cores[state] for state in states]
    assert cores == pytest.approx([0.4, 0.3, 0.1, 0.1, 0.2, 0.9])


def test_the_slowest_first_tokens_are_classified():
    turns = [TurnRecord("d", 0, 10, 10, "a", "a", "a", ttft_s=0.1) for _ in range(198)]
    turns.append(TurnRecord("d", 0, 10, 10, "a", "a", "b", ttft_s=2.0))
    turns.append(TurnRecord("d", 0, 5000, 5000, "a", "a", "a", ttft_s=1.0))
    breakdown = build_time_breakdown(turns, [create_usage("a", 150, 0)], duration_s=10)
    assert breakdown.slowest_first_tokens == {"moved": 0.5, "long_message": 0.5}
    assert breakdown.first_token_ms.half == pytest.approx(100)
