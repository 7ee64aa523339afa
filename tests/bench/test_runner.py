"""Whole runs, with real generator processes, against a mock of the dialogue API."""

import asyncio
import itertools
import time
from collections import Counter, defaultdict
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import build_report
from stickymoe.bench.results import merge_shards
from stickymoe.bench.runner import run_benchmark
from stickymoe.bench.workload import Fault, TraceDialogue, TraceWorkload, TurnShape
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.errors import BusyError, UnauthorizedError, UnavailableError, UsageError
from stickymoe.slo import Outcome
from tests.support.mock_cluster import REPLY_FRAMING_TOKENS, count_context_tokens, run_mock_cluster
from tests.support.workloads import create_constant, create_short_workload


@pytest.fixture
async def cluster(tmp_path):
    async with run_mock_cluster(tmp_path) as cluster:
        yield cluster


class FixedSteps(LoadSteps):
    """Measures `start` and then `maximum`, whatever the machine's speed."""

    def choose_next_load(self, is_met_by_load):
        return next(
            (count for count in (self.start, self.maximum) if count not in is_met_by_load), None
        )


async def run_steps(cluster, workload, load_steps, **fields):
    fields = {"lead_in_s": 0.0, "verify_fraction": 0.0} | fields
    options = BenchOptions(cluster_path=cluster.cluster_path, workload_path=Path("w"), **fields)
    return await run_benchmark(options, workload, load_steps)


async def measure_load(cluster, workload, dialogue_count, **fields):
    load_steps = LoadSteps.create_single(dialogue_count)
    return build_report(await run_steps(cluster, workload, load_steps, **fields))


async def replay_dialogue(cluster, shapes, **fields):
    dialogue = TraceDialogue(0.0, shapes)
    trace = TraceWorkload(dialogues=[dialogue], duration_s=dialogue.end_s)
    return await measure_load(cluster, trace, 1, **fields)


def count_timed_turns(report):
    """Count the turns whose first attempt streamed, however slow this machine is."""
    outcomes = Outcome.GOOD, Outcome.TTFT, Outcome.GAPS, Outcome.STALL, Outcome.COMMIT
    return sum(report.outcomes[outcome] for outcome in outcomes)


async def test_every_scheduled_turn_is_offered_and_checked(cluster):
    report = await measure_load(cluster, create_short_workload(), 9, lead_in_s=0.5, process_count=2)
    assert report.offered_turns == count_timed_turns(report) == 36
    assert (report.violations, report.server_cores, report.generator.process_count) == (0, 4, 2)
    assert report.saved_turns == sum(map(len, cluster.dialogues.values()))
    assert (report.remote_call_fraction, report.remote_waits_per_token) == (0.75, 20)
    assert report.top5_expert_share == 0.25
    assert report.run.contract_deviations == ("lead_in_s=0.5", "verify_fraction=0.0")
    assert all(request.site.startswith("edge") for request in cluster.requests)
    assert all(request.body.ignore_eos for request in cluster.requests)
    assert len({request.body.seed for request in cluster.requests}) == len(cluster.requests)


async def test_history_load_is_bounded_and_reaches_the_planned_context(cluster):
    running_count = peak_count = 0

    async def count_history_loads(request):
        nonlocal running_count, peak_count
        if request.body.max_tokens == 1:
            running_count += 1
            peak_count = max(peak_count, running_count)
            await asyncio.sleep(0.02)
            running_count -= 1

    cluster.before_turn = count_history_loads
    workload = create_short_workload(duration_s=0.1, message_tokens=create_constant(93))
    await measure_load(cluster, workload, 30, history_concurrency=3)
    assert peak_count <= 3
    first_turns = [turns[0] for turns in cluster.dialogues.values() if turns]
    contexts = [count_context_tokens([turn]) for turn in first_turns if turn.max_tokens == 1]
    assert len(contexts) == 30 and set(contexts) == {100, 200, 300, 400, 500, 600}


async def test_a_trace_is_replayed_on_its_schedule(cluster):
    start_time = time.monotonic()
    report = await replay_dialogue(cluster, [TurnShape(7, 20, 1.0), TurnShape(900, 3, 50.0)])
    sizes = [(len(request.body.message), request.body.max_tokens) for request in cluster.requests]
    assert sizes == [(7, 20), (900, 3)]
    assert cluster.requests[1].arrival_time - start_time > 2.0
    assert (report.offered_turns, report.saved_turns) == (2, 2)


async def test_consecutive_dialogues_of_a_trace_are_not_live_at_once(cluster):
    dialogues = [TraceDialogue(0.1 * index, [TurnShape(5, 2)]) for index in range(20)]
    trace = TraceWorkload(dialogues=dialogues, duration_s=2.0)
    report = await measure_load(cluster, trace, 20, process_count=2)
    assert (report.dialogues, report.peak_dialogues, report.dialogues_per_core) == (1, 1, 0.25)


async def test_deviations_come_from_the_running_nodes_and_not_from_cluster_json(cluster):
    description = load_cluster_file(cluster.cluster_path)
    write_json_file(cluster.cluster_path, replace(description, nodes=description.nodes[:2]))
    cluster.status_overrides = {"cpu_ids": [0, 1], "max_context_tokens": 4096}
    workload = create_short_workload(duration_s=0.5, faults=(Fault(900, 1, "kill", "random-edge"),))
    report = await measure_load(cluster, workload, 1, seed=7, external_faults=True)
    assert report.run.contract_deviations == (
        "lead_in_s=0.0",
        "verify_fraction=0.0",
        "at_s=900 is after the window",
        "nodes are not confined to their cores",
        "max_context_tokens=4096",
        "cluster.json lists 2 of 4 server cores",
    )


async def test_a_refusal_honours_retry_after_and_invalidates_the_turns_that_it_holds_up(cluster):
    async def refuse_first_request(request):
        if len(cluster.requests) == 1:
            raise BusyError("overloaded")

    cluster.before_turn = refuse_first_request
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 3)
    assert +Counter(report.outcomes) == {Outcome.BUSY: 1, Outcome.HELD_UP: 2}
    assert cluster.requests[1].arrival_time - cluster.requests[0].arrival_time >= 1.0
    assert (report.saved_turns, report.violations) == (3, 0)


async def test_a_slow_predecessor_does_not_invalidate_its_successor(cluster):
    async def delay_first_turn(request):
        await asyncio.sleep(0.5 if request.index == 0 else 0)

    cluster.before_turn = delay_first_turn
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 2)
    assert report.outcomes[Outcome.TTFT] >= 1 and count_timed_turns(report) == 2


async def test_a_client_whose_entry_site_fails_retries_at_another(cluster):
    async def fail_first_site(request):
        if request.site == cluster.requests[0].site:
            raise UnavailableError("no quorum")

    cluster.before_turn = fail_first_site
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 2)
    sites = [request.site for request in cluster.requests]
    assert sites[0] != sites[1] == sites[2]
    assert (report.refused_fraction, report.busy_fraction, report.saved_turns) == (0.5, 0, 2)


async def test_a_turn_past_its_busy_timeout_is_offered_again_and_saved_once(cluster):
    timed_requests = []

    async def refuse_first_two_requests(request):
        if request.index > 0:  # Turn 0 is the untimed history load.
            timed_requests.append(request)
        if request.index > 0 and len(timed_requests) <= 2:
            raise BusyError("at capacity", retry_after_s=60)

    cluster.before_turn = refuse_first_two_requests
    workload = replace(
        create_short_workload(), duration_s=4, think_time_s=create_constant(0.1), busy_timeout_s=0
    )
    report = await measure_load(cluster, workload, 1)
    assert report.outcomes[Outcome.BUSY] == 2 and report.refusal_ms.p50 > 0
    assert count_timed_turns(report) >= 1 and report.violations == 0


async def test_turns_that_never_end_are_still_offered(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.bench.load.coordinator.DRAIN_TIMEOUT_S", 0.5)
    cluster.before_turn = lambda request: asyncio.Event().wait()
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 3)
    assert (report.offered_turns, report.good_fraction, report.violations) == (3, 0, 0)


@pytest.mark.parametrize(("drain_s", "is_finished"), [(None, False), (60.0, True)])
async def test_explicit_drain_waits_for_a_turn_that_cannot_be_good(
    cluster, monkeypatch, drain_s, is_finished
):
    monkeypatch.setattr("stickymoe.bench.load.coordinator.FAILING_DRAIN_TIMEOUT_S", 0.0)

    async def refuse_first_request(request):
        if request is cluster.requests[0]:
            raise BusyError("at capacity", retry_after_s=5)

    cluster.before_turn = refuse_first_request
    report = await replay_dialogue(cluster, [TurnShape(5, 2)], drain_s=drain_s)
    assert (report.offered_turns, report.outcomes[Outcome.BUSY], report.violations) == (1, 1, 0)
    assert (report.turn_ms.p50 is not None) == is_finished


@pytest.mark.parametrize("key", ["retry_fraction", "disconnect_fraction"])
async def test_duplicated_and_dropped_turns_are_sent_twice(cluster, key):
    cluster.token_gap_s = 0.01
    report = await measure_load(cluster, create_short_workload(**{key: 1.0}), 3)
    counts = Counter(request.body for request in cluster.requests if request.body.max_tokens > 1)
    assert max(counts.values()) == 2
    assert (count_timed_turns(report), report.violations) == (12, 0)


@pytest.mark.parametrize("resumes_streams", [True, False])
async def test_a_dropped_stream_resumes_after_its_last_token(cluster, resumes_streams):
    workload = create_short_workload(disconnect_fraction=1.0)
    report = await measure_load(cluster, workload, 3, resumes_streams=resumes_streams)
    assert any(request.last_event_id for request in cluster.requests) == resumes_streams
    assert all(bool(request.body.resumable) == resumes_streams for request in cluster.requests)
    assert report.resume_ms.p50 > 0 and report.violations == 0


async def test_roaming_turns_enter_at_another_edge_site(cluster):
    workload = create_short_workload(roam_fraction=1.0, turn_count=create_constant(100))
    report = await measure_load(cluster, workload, 3)
    history_sites = {request.dialogue_id: request.site for request in cluster.requests[:3]}
    assert all(item.site != history_sites.get(item.dialogue_id) for item in cluster.requests[3:])
    assert report.breakdowns.roaming.offered_turns == 12


@pytest.mark.parametrize(
    ("corrupt_turns", "expected_kinds"),
    [
        (lambda turns: turns[:-1], {"lost", "rejected"}),
        (lambda turns: [*turns, replace(turns[-1], index=2)], {"doubled", "rejected"}),
        (lambda turns: [replace(turns[0], reply="other"), turns[1]], {"changed"}),
    ],
)
async def test_a_server_that_corrupts_its_history_is_caught(cluster, corrupt_turns, expected_kinds):
    async def corrupt_before_last_turn(request):
        if request.index == 2:
            turns = cluster.dialogues[request.dialogue_id]
            turns[:] = corrupt_turns(turns)

    cluster.before_turn = corrupt_before_last_turn
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 3)
    assert {violation.kind for violation in report.violation_examples} == expected_kinds
    assert not report.meets_slo


async def test_replies_that_differ_from_the_reference_are_wrong(cluster):
    report = await replay_dialogue(cluster, [TurnShape(5, 2)] * 2, verify_fraction=None)
    assert [(item.kind, item.index) for item in report.violation_examples] == [
        ("wrong", 0),
        ("wrong", 1),
    ]
    assert report.verified_turns == 2 and report.is_contract_run


async def test_unpinned_nodes_are_confined_by_the_cpu_count_of_their_machines(cluster):
    description = load_cluster_file(cluster.cluster_path)
    nodes = tuple(replace(node, cpu_ids=()) for node in description.nodes)
    write_json_file(cluster.cluster_path, replace(description, nodes=nodes))
    report = await replay_dialogue(cluster, [TurnShape(5, 2)])
    assert report.run.contract_deviations == ("verify_fraction=0.0",)


async def test_a_later_step_keeps_the_dialogues_and_loads_only_what_is_missing(cluster):
    cluster.token_gap_s = 0.05
    workload = create_short_workload(
        turn_count=create_constant(300), message_tokens=create_constant(93)
    )
    report = build_report(await run_steps(cluster, workload, FixedSteps(8, 12)))
    assert [step.offered_turns for step in report.steps] == [32, 48]
    assert report.violations == 0
    dialogue_numbers = defaultdict(list)
    for dialogue_id, turns in cluster.dialogues.items():
        *_, slot_index, number = dialogue_id.split("-")
        dialogue_numbers[slot_index].append(int(number))
        assert count_context_tokens(turns) % 100 <= REPLY_FRAMING_TOKENS
    assert len(dialogue_numbers) == 12
    assert Counter(itertools.chain(*dialogue_numbers.values()))[0] == 12


async def test_interrupted_turns_can_be_replaced_by_one_token(cluster):
    cluster.before_turn = lambda request: asyncio.sleep(60 * (request.body.max_tokens > 1))
    workload = create_short_workload(
        turn_count=create_constant(300), message_tokens=create_constant(93)
    )
    options = {"drain_s": 0.0, "shortens_interrupted_turns": True}
    run = await run_steps(cluster, workload, FixedSteps(4, 5), **options)
    assert not run.audit.violations
    histories = [[len(turn.message) for turn in turns] for turns in cluster.dialogues.values()]
    assert min(lengths[0] for lengths in histories) > 93
    assert {length for lengths in histories for length in lengths[1:]} == {1}


async def test_shards_divide_the_slots_and_merge(cluster):
    runs = await asyncio.gather(
        *(
            run_steps(
                cluster,
                create_short_workload(),
                LoadSteps.create_single(7),
                shard_index=index,
                shard_count=2,
                process_count=index + 1,
            )
            for index in range(2)
        )
    )
    report = build_report(merge_shards(runs))
    assert (report.dialogues, report.offered_turns, report.generator.process_count) == (7, 28, 3)
    assert len({request.body.seed for request in cluster.requests}) == len(cluster.requests)


async def test_a_rejected_api_key_is_a_usage_error(cluster):
    async def reject_key(request):
        raise UnauthorizedError("unknown key")

    cluster.before_turn = reject_key
    with pytest.raises(UsageError, match="unauthorized"):
        await measure_load(cluster, create_short_workload(), 2)


async def test_process_faults_need_local_nodes(cluster):
    workload = create_short_workload(faults=(Fault(0, 1, "wipe", "random-edge"),))
    with pytest.raises(UsageError, match="--external-faults"):
        await measure_load(cluster, workload, 2)
    assert not cluster.requests
    report = await measure_load(cluster, workload, 2, external_faults=True)
    assert report.faults[0].site.startswith("edge")
