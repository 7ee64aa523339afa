from pathlib import Path

from stickymoe.bench.workload import load_workload
from stickymoe.config.topology import load_topology
from tests.support.commands import assert_usage_error, run_command

REPOSITORY_ROOT = Path(__file__).parents[2]


def test_a_scenario_is_selected_by_name_or_by_its_path_in_a_checkout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    expected = load_topology(REPOSITORY_ROOT / "scenarios/granite-metro.toml")
    Path("granite-metro").mkdir()  # Such as its data directory.
    assert (
        load_topology("granite-metro") == load_topology("scenarios/granite-metro.toml") == expected
    )
    assert load_workload(Path("standard-workload")) == load_workload(
        REPOSITORY_ROOT / "scenarios/standard-workload.toml"
    )
    assert_usage_error(run_command("plan", "--topology=granite"), "granite", "stickymoe show")
    assert_usage_error(run_command("plan", "--topology=granite-metro.toml"), "No such file")


def test_a_file_precedes_the_scenario_of_its_name(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("two-metros").write_text(run_command("show", "one-metro").stdout)
    assert load_topology("two-metros") == load_topology()


def test_show_prints_every_deployment_file():
    names = run_command("show").stdout.split()
    for path in (REPOSITORY_ROOT / "deploy").iterdir():
        assert path.name in names and run_command("show", path.name).stdout == path.read_text()
    assert_usage_error(run_command("show", "unit"), "'unit'", "stickymoe@.service")
