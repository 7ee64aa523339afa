import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.bench.histogram import add_durations, compute_percentile, create_histogram
from stickymoe.bench.history import DialogueRecord, Violation
from stickymoe.bench.load.read_back import draw_verification_sample
from stickymoe.bench.load.sender import LiveDialogue
from stickymoe.bench.load.server_usage import NodeCounters, UsageAccumulator
from stickymoe.bench.report.html_report import render_html
from stickymoe.bench.report.json_report import build_report
from stickymoe.bench.report.summary import format_conclusion, format_step
from stickymoe.bench.results import (
    Audit,
    FaultEvent,
    NodeUsage,
    ProcessResult,
    RunDescription,
    RunResult,
    ServerUsage,
    StepResult,
    TurnRecord,
    merge_shards,
)
from stickymoe.bench.workload import Burst
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.errors import UsageError
from stickymoe.slo import Outcome

ZONES = {"a1": "a", "a2": "a", "b1": "b"}
DESCRIPTION = RunDescription(
    "model", "0", "<w>.toml", "0", 1, 100.0, 10.0, None, (), 2, ZONES, 1, ()
)


def create_turn(outcome=Outcome.GOOD, **fields):
    return replace(TurnRecord("d", 5.0, 100, 500, "a1", "a1", outcome=outcome), **fields)


def build_histogram(durations_s):
    histogram = create_histogram()
    add_durations(histogram, durations_s)
    return histogram.tolist()


def create_step(turns, dialogue_count=10, faults=(), loop_lag_s=0.001, cpu_seconds=10.0):
    gaps, lags = build_histogram([0.05]), build_histogram([loop_lag_s])
    process = ProcessResult(turns, 4000, gaps, lags, cpu_seconds, {"a1": dialogue_count})
    server = ServerUsage([NodeUsage("a1-0", "a1", 2, 50.0)], [[0]])
    return StepResult(dialogue_count, 1.0, [process], server, list(faults))


def create_run(*steps, violations=()):
    return RunResult(DESCRIPTION, 0, list(steps), Audit(violations=list(violations)), [])


def test_only_turns_due_in_the_window_are_offered():
    turns = [
        create_turn(Outcome.BUSY, due_s=-0.1),
        create_turn(Outcome.BUSY, due_s=100.0),
        create_turn(due_s=0.0, message_tokens=128, prompt_tokens=16_000),
        create_turn(is_roaming=True),
        create_turn(Outcome.BUSY, message_tokens=129, entry_site="b1"),
        create_turn(Outcome.UNAVAILABLE, prompt_tokens=16_001),
    ]
    report = build_report(create_run(create_step(turns)))
    assert (report.offered_turns, report.good_fraction) == (4, 0.5)
    assert (report.busy_fraction, report.refused_fraction) == (0.25, 0.5)
    assert (report.tokens_per_core_s, report.cpu_ms_per_token) == (20, 12.5)
    assert report.nodes[0].cpu_utilization == 0.25
    breakdowns = report.breakdowns
    assert [group.offered_turns for group in breakdowns.by_message_tokens.values()] == [3, 1, 0, 0]
    assert breakdowns.long_context == breakdowns.by_context_tokens["16001+"]
    assert (breakdowns.long_context.good_fraction, breakdowns.roaming.good_fraction) == (0, 1)
    assert breakdowns.worst_site.site == "b1"


def test_capacity_is_the_highest_passing_load_unless_a_promise_was_violated():
    outcomes = {10: Outcome.GOOD, 30: Outcome.TTFT, 20: Outcome.GOOD}
    steps = [create_step([create_turn(outcome)], count) for count, outcome in outcomes.items()]
    report = build_report(create_run(*steps))
    assert (report.dialogues, report.slo_capacity_per_core) == (20, 10)
    assert [step.dialogues for step in report.steps] == [10, 20, 30]
    assert "live dialogues" in render_html(report)
    report = build_report(create_run(*steps, violations=[Violation("lost", "d", 0, "")]))
    assert (report.violations, report.meets_slo, report.slo_capacity_per_core) == (1, False, None)
    assert not any(step.meets_slo for step in report.steps)


def test_displaced_dialogues_are_those_whose_home_was_the_failed_site():
    turns = [
        create_turn(dialogue_id="ended", due_s=1.0, end_s=9.0),
        create_turn(dialogue_id="moved", due_s=1.0, end_s=9.0, home="b1"),
        create_turn(dialogue_id="moved", due_s=30.0, end_s=31.0, previous_home="b1"),
        create_turn(Outcome.GAPS, dialogue_id="neighbor", due_s=30.0, previous_home="a2"),
        create_turn(Outcome.TTFT, dialogue_id="fast", due_s=30.0, recovery_s=2.0, home="b1"),
        create_turn(dialogue_id="fast", due_s=40.0, previous_home="b1"),
        create_turn(Outcome.BUSY, dialogue_id="slow", due_s=15.0, recovery_s=20.0, home="b1"),
        create_turn(dialogue_id="new", due_s=60.0, previous_home=None),
    ]
    report = build_report(create_run(create_step(turns, faults=[FaultEvent("kill", "a1", 20, 50)])))
    (fault,) = report.faults
    assert (fault.displaced_dialogues, fault.new_homes) == (2, {"b1": 2})
    assert (fault.recovered_fraction, fault.recovered_within_15_s_fraction) == (1, 0.5)
    assert (fault.displaced.good_fraction, fault.not_displaced.good_fraction) == (0.5, 0.5)
    assert fault.not_displaced_same_zone.good_fraction == 0
    assert fault.unaffected.offered_turns == 0 and fault.after_return.offered_turns == 1
    assert report.breakdowns.displaced.offered_turns == 3
    assert "Fault: kill a1" in render_html(report)


def test_fair_shares_follow_the_cores_of_the_surviving_homes():
    homes = ["a2", "b1", "b1", "b1", "a1"]
    turns = [
        create_turn(dialogue_id=str(index), due_s=30.0, home=home)
        for index, home in enumerate(homes)
    ]
    step = create_step(turns, faults=[FaultEvent("kill", "a1", 20, 50)])
    step.server.nodes = [
        NodeUsage(f"{site}-0", site, core_count, has_failed=site != "b1")
        for site, core_count in {"a1": 2, "a2": 6, "b1": 2}.items()
    ]
    (fault,) = build_report(create_run(step)).faults
    assert (fault.max_fair_share_ratio, fault.other_failed_nodes) == (3, ["a2-0"])


def test_refusals_are_counted_by_message_without_its_numbers():
    turns = [create_turn(Outcome.BUSY, refusal_message=f"{size} s queued") for size in (4.5, 12)]
    assert build_report(create_run(create_step(turns))).refusal_reasons == {"N s queued": 2}


@pytest.mark.parametrize(
    ("fields", "expected"), [({}, False), ({"loop_lag_s": 0.1}, True), ({"cpu_seconds": 95}, True)]
)
def test_a_saturated_generator_is_reported(fields, expected):
    report = build_report(create_run(create_step([create_turn()], **fields)))
    assert report.generator.is_bottleneck == bool(report.warnings) == expected
    assert ("BOTTLENECK" in format_step(report)) == expected


def test_a_run_without_turns_renders_self_contained_escaped_html():
    report = build_report(create_run(create_step([])))
    assert format_conclusion(report).splitlines()[-1].startswith("SLO missed")
    html = render_html(report)
    assert "&lt;w&gt;.toml" in html and "<svg" in html
    assert not any(text in html for text in ("<script", "<link", "src=", "http"))


def test_merge_refuses_missing_repeated_and_foreign_shards():
    first = replace(create_run(create_step([])), description=replace(DESCRIPTION, shard_count=2))
    foreign = replace(first, shard_index=1, description=replace(first.description, seed=2))
    for shards, expected in ([first], "once"), ([first, first], "once"), ([first, foreign], "seed"):
        with pytest.raises(UsageError, match=expected):
            merge_shards(shards)
    with pytest.raises(UsageError, match=r"--dialogues is each of \[2, 10\]"):
        merge_shards([first, replace(first, shard_index=1, steps=[create_step([], 2)])])


def test_a_run_that_deviates_from_the_contract_gives_no_capacity():
    description = replace(DESCRIPTION, contract_deviations=("lead_in_s=0",))
    report = build_report(
        replace(create_run(create_step([create_turn()])), description=description)
    )
    assert (report.meets_slo, report.slo_capacity_per_core) == (True, None)


@pytest.mark.parametrize("dialogue_count", [0, 1, 40])
def test_live_dialogues_of_a_trace_equal_a_count_at_each_second(dialogue_count):
    rng = np.random.default_rng(dialogue_count)
    turns, is_live = [], np.zeros((dialogue_count, 100), bool)
    for index in range(dialogue_count):
        due_times_s = np.sort(rng.integers(-30, 130, 2)).tolist()
        is_live[index, max(0, due_times_s[0]) : max(0, due_times_s[1] + 2)] = True
        fields = {"dialogue_id": str(index), "reply_tokens": 40, "end_s": 500.0}
        turns += [create_turn(due_s=due_s, **fields) for due_s in due_times_s]
    description = replace(DESCRIPTION, is_trace=True)
    report = build_report(replace(create_run(create_step(turns)), description=description))
    counts = is_live.sum(axis=0)
    assert (report.dialogues, report.peak_dialogues) == (counts.mean(), counts.max())


def test_histogram_percentiles_are_within_one_percent():
    values = np.random.default_rng(0).lognormal(-3, 1.5, 100_000)
    for percent in 50, 95, 99:
        expected = np.percentile(values, percent)
        assert compute_percentile(build_histogram(values), percent) == pytest.approx(expected, 0.01)
    assert compute_percentile(build_histogram([0, 0, 1e9]), 50) == 0


def test_server_counters_accumulate_across_a_restart():
    accumulator = UsageAccumulator(ClusterNode(name="n", site="s", kind="edge", url=""))
    for value in 100, 110, 3, 7:
        accumulator.add_sample(NodeCounters(1, float(value), {"calls": value}, [[value, 0]]))
    assert (accumulator.usage.cpu_seconds, accumulator.usage.statistics) == (17, {"calls": 17})
    assert accumulator.routing_counts.tolist() == [[17, 0]]


def test_a_falling_sum_of_durations_is_no_restart():
    accumulator = UsageAccumulator(ClusterNode(name="n", site="s", kind="edge", url=""))
    for count, late_ns in (100, 50), (110, 45):
        statistics = {"calls": count, "late_ns": late_ns}
        accumulator.add_sample(NodeCounters(1, float(count), statistics, [[0]]))
    assert not accumulator.usage.has_failed
    assert accumulator.usage.statistics == {"calls": 10, "late_ns": -5}


def test_the_verification_sample_includes_long_and_recovered_dialogues():
    dialogues = [LiveDialogue(DialogueRecord(str(index)), "a1") for index in range(1002)]
    dialogues[0].context_tokens, dialogues[1].is_recovered = 20_000, True
    sample = draw_verification_sample(dialogues, 0.05)
    assert len(sample) == 52 and {"0", "1"} <= sample
    assert draw_verification_sample(dialogues, 0) == set()


def test_burst_report_covers_the_burst_and_the_second_half_minute_after_it():
    turns = [
        create_turn(due_s=9.9),
        create_turn(due_s=10.0, prompt_tokens=20_000),
        create_turn(Outcome.BUSY, due_s=19.0, refusal_s=0.02),
        create_turn(Outcome.TTFT, due_s=49.9),
        create_turn(due_s=50.0),
    ]
    description = replace(DESCRIPTION, bursts=(Burst(10, 10, 3, 1), Burst(200, 10, 3, 1)))
    report = build_report(replace(create_run(create_step(turns)), description=description))
    burst, burst_after_window = report.bursts
    assert (burst.good_turns_per_s, burst.turns.good_fraction) == (0.1, 0.5)
    assert burst.long_context.good_fraction == burst.after_30_s.good_fraction == 1
    assert report.refusal_ms.p99 == burst.refusal_ms.p99 == 20
    assert (burst.good_turns_per_s_before, burst.good_turns_per_s_in_second_half) == (0.1, 0)
    assert burst_after_window.good_turns_per_s is None
