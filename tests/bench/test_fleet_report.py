"""The result files of a load test on many machines, and the attribution of its bad turns."""

from msgspec.structs import replace

from benchmarks.fleet import causes
from benchmarks.fleet.report import group_shards, merge_step
from benchmarks.fleet.result_files import load_result, save_result
from stickymoe.bench.results import Audit, NodeInterval, NodeUsage, ServerUsage
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.slo import Outcome
from tests.bench.report.test_report import DESCRIPTION, create_run, create_step, create_turn

NODES = {
    name: ClusterNode(name=name, site=name[:2], kind="edge", url="", zone="a")
    for name in ("a1-0", "a2-0")
}


def test_a_result_file_keeps_every_field_to_the_millisecond(tmp_path):
    turns = [
        create_turn(Outcome.BUSY, due_s=-59.999, refusal_s=0.02, refusal_message="full"),
        create_turn(due_s=299.001, ttft_s=0.3, home_node="a1-0", is_on_time=True),
    ]
    for run in create_run(create_step(turns)), create_run(create_step([])):
        save_result(run, tmp_path / "step.xz")
        assert load_result(tmp_path / "step.xz") == run


def test_a_step_with_a_missing_shard_is_reported_as_no_contract_run(tmp_path):
    for start_s, shard_index in (0, 0), (0, 1), (200, 0):
        run = create_run(replace(create_step([create_turn()]), start_unix_s=start_s))
        run = replace(run, shard_index=shard_index, description=replace(DESCRIPTION, shard_count=2))
        save_result(run, tmp_path / f"step-{start_s}-shard-{shard_index}.xz")
    runs = [merge_step(shards, Audit(), []) for shards in group_shards(list(tmp_path.iterdir()))]
    deviations = [run.description.contract_deviations for run in runs]
    assert deviations == [(), ("shards [1] are missing",)]


def test_each_turn_is_charged_to_the_first_condition_of_its_own_time():
    def create_served_turn(outcome, due_s, home="a1-0", **fields):
        fields = {"entry_node": "a2-0", "previous_home_node": home, "engine_s": 0.1} | fields
        return create_turn(outcome, due_s=due_s, home_node=home, **fields)

    turns = [
        create_served_turn(Outcome.GOOD, 5),
        create_served_turn(Outcome.GAPS, 55),
        create_served_turn(Outcome.TTFT, 55, message_tokens=3000),
        create_served_turn(Outcome.BUSY, 55, "a2-0", previous_home_node="a1-0", engine_s=None),
        create_served_turn(Outcome.TTFT, 55, "a2-0"),
    ]
    usages = [
        NodeUsage(
            name, name[:2], 8, intervals=[NodeInterval(50, 0, 0), NodeInterval(100, steal, 0)]
        )
        for name, steal in zip(NODES, (0.5, 0.0), strict=True)
    ]
    step = replace(create_step(turns), server=ServerUsage(usages, [[0]]))
    assert causes.render_causes(causes.TurnTable(DESCRIPTION, step, NODES)).splitlines()[2:] == [
        "| Message over 2,048 tokens | 1 | 0.0 | 20.00 | 20.00 | 0.00 | 0.00 | 0.00 | 20.00 |",
        "| Home's steal over 25% | 2 | 0.0 | 40.00 | 0.00 | 20.00 | 20.00 | 0.00 | 40.00 |",
        "| Worst peers' steal over 25% | 1 | 0.0 | 20.00 | 20.00 | 0.00 | 0.00 | 0.00 | 20.00 |",
        "| None of these | 1 | 100.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |",
        "| All | 5 | 20.0 | 80.00 | 40.00 | 20.00 | 20.00 | 0.00 |  |",
    ]
