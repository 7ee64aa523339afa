"""The tooling for many machines, with a directory and its processes as each machine."""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import pytest

from benchmarks.fleet import machine
from benchmarks.fleet.bundle import archive_staging_directory
from benchmarks.fleet.layout import LayoutOptions, plan_layout, write_configuration
from benchmarks.fleet.report import list_machine_rows, write_reports
from stickymoe.errors import UsageError
from stickymoe.native.compiler import get_kernel_directory
from tests.support.commands import write_topology_file
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports

REPOSITORY_ROOT = Path(__file__).parents[2]
DUNMERE = REPOSITORY_ROOT / "scenarios/dunmere.toml"
SERVER_COUNT, MACHINE_COUNT = 3, 6
WORKLOAD = """
duration_s = 2
turn_count = { mean = 6, sigma = 0.5, max = 20 }
message_tokens = { mean = 30, sigma = 1.0, max = 300 }
reply_tokens = { mean = 8, sigma = 0.5, max = 20 }
think_time_s = { mean = 0.5, sigma = 0.5, max = 1 }
"""
FAULT = '[[faults]]\nat_s = 1\nduration_s = 0.5\naction = "wipe"\ntarget = "busiest-edge"\n'


def list_hosts(count):
    return [f"host-{index}" for index in range(count)]


def test_a_resized_topology_keeps_each_cores_budgets_and_bandwidth():
    topology, layout = plan_layout(LayoutOptions(DUNMERE, list_hosts(88), 2, 2, cores_per_node=4))
    site = topology["sites"][0]
    assert (site["hosts"], site["kv_memory_mib"]) == (["host-0", "host-43"], 2048)
    assert {link["bandwidth_mbps"] for link in topology["links"]} == {250}
    assert layout["machines"][43]["nodes"] == ["edge-a1-1"]
    assert [len(item["nodes"]) for item in layout["machines"][-3:]] == [1, 0, 0]


def test_link_scale_overrides_the_share_of_the_cores():
    options = LayoutOptions(DUNMERE, list_hosts(88), 2, 2, cores_per_node=2, link_scale=0.5)
    assert {link["bandwidth_mbps"] for link in plan_layout(options)[0]["links"]} == {500}


def test_nodes_that_share_a_machine_are_of_one_zone_and_different_sites():
    options = LayoutOptions(DUNMERE, list_hosts(5), 1, 2, None, 5, ["metro-b", "region-a"])
    topology, layout = plan_layout(options)
    assert layout["machines"][2]["nodes"] == [f"edge-b{number}-1" for number in range(1, 6)]
    assert layout["machines"][3]["nodes"] == ["cloud-a-1"]
    assert len(topology["links"]) == 11


def test_a_wrong_host_count_is_refused():
    with pytest.raises(UsageError, match="lists 50 machines, expected 172 servers and 4 gen"):
        plan_layout(LayoutOptions(DUNMERE, list_hosts(50), 4))


def test_machine_rows_cover_the_window_of_servers_only():
    def create_samples(nodes, steal_rate):
        rates = {"busy": 4, "idle": 4 - steal_rate, "iowait": 0, "steal": steal_rate}
        rates |= {"disk_busy_s": 0.05, "sent_bytes": 1e6, "sent_packets": 100}
        return [
            {
                "time": time_s,
                "nodes": nodes,
                "counters": {name: rate * time_s for name, rate in rates.items()},
                "round_trips_ms": [3.0 if 10 <= time_s <= 20 else 500.0],
            }
            for time_s in range(0, 40, 5)
        ]

    rows = list_machine_rows([create_samples(["a"], 2), create_samples([], 4)], 10, 20)
    expected = ["25/25/25", "5/5/5", "8/8/8", "100/100/100", "mean 3.0; 3.0/3.0/3.0"]
    assert [row.measured for row in rows] == expected


@pytest.fixture
def run_step(tmp_path):
    """Configure two builds, which are links to this checkout, and return a step's runner."""
    staging = tmp_path / "staging"
    links = {
        "builds/new": REPOSITORY_ROOT / "src",
        "builds/old": REPOSITORY_ROOT / "src",
        "libraries/benchmarks": REPOSITORY_ROOT / "benchmarks",
        "cache/kernels": get_kernel_directory(),
    }
    get_kernel_directory().mkdir(parents=True, exist_ok=True)
    for name, target in links.items():
        (staging / name).parent.mkdir(parents=True, exist_ok=True)
        (staging / name).symlink_to(target)
    (staging / "builds.json").write_text('["new", "old"]')
    archive_staging_directory(tmp_path)
    topology_path = write_topology_file(tmp_path / "topology.toml", create_topology(SERVER_COUNT))
    base_port = reserve_ports(24) + MACHINE_COUNT + 1
    options = LayoutOptions(topology_path, ["127.0.0.1"] * MACHINE_COUNT, 3, base_port=base_port)
    write_configuration(tmp_path, options)

    def run_on_machine(index, arguments):
        script = (tmp_path / machine.CONFIGURATION_PATH).with_name("machine.py")
        directories = tmp_path / f"root-{index}", tmp_path / f"outputs/{index}"
        command = sys.executable, script, index, *directories, *arguments
        return subprocess.run(list(map(str, command)), capture_output=True, text=True)

    def run_on_machines(*arguments):
        indices = range(MACHINE_COUNT)
        with ThreadPoolExecutor(MACHINE_COUNT) as executor:
            results = list(executor.map(lambda index: run_on_machine(index, arguments), indices))
        assert not any(result.returncode for result in results), [item.stderr for item in results]
        return "".join(result.stdout for result in results)

    yield run_on_machines
    for index in range(MACHINE_COUNT):
        machine.Machine(index, tmp_path / f"root-{index}", tmp_path, 60).stop_processes()


@pytest.mark.usefixtures("leased_cpus")
def test_two_builds_alternate_and_run_loads_and_a_fault(run_step, tmp_path):
    (tmp_path / "flat.toml").write_text(WORKLOAD)
    (tmp_path / "loss.toml").write_text(WORKLOAD + FAULT)
    run_step("install")
    run_step("start", "first", "old")
    assert run_step("probe", "1").count("steal") == 3
    options = "--generators=3,4", "--seed=7", "--processes=2"
    run_step("load", f"{tmp_path}/flat.toml,4", "--history-only", *options)
    assert run_step("wait", "--all-shards").count("Loaded the history of 2 dialogues") == 2
    run_step("load", f"{tmp_path}/flat.toml,4,,0", "--generators=4,5")
    assert run_step("wait", "--all-shards").count("flat: good") == 2
    shutil.copytree(tmp_path / "outputs", tmp_path / "copy")
    run_step("archive")
    assert not list(tmp_path.glob("outputs/*/first/step-*"))
    run_step("load", f"{tmp_path}/loss.toml,6,3", "--lead-in=2")
    lines = run_step("wait").splitlines()
    run_step(*lines[-2].removeprefix(machine.FAULT_PREFIX).split())
    assert run_step("wait", "--all-shards").count("loss: good") == 2
    run_step("audit", "--verify-fraction=1")
    assert run_step("wait", "--all-shards").count(machine.READ_BACK_PREFIX) == 2
    assert run_step("wait", "--all-shards").count("0 violations\nThe shard has ended") == 2
    run_step("stop")

    run_step("start", "second", "new")
    run_step("load", f"{tmp_path}/flat.toml,6,600", "--lead-in=0", "--processes=1")
    wait_for_log(tmp_path / "root-4/logs/shard.log", "The window lasts")
    machine.Machine(3, tmp_path / "root-3", tmp_path, 60).stop_processes()
    run_step("interrupt")
    run_step("wait", "--all-shards")
    run_step("load", f"{tmp_path}/flat.toml,6,,0", "--audit", "--verify-fraction=1")
    run_step("wait", "--all-shards")
    assert run_step("wait", "--all-shards").count("0 violations\nThe shard has ended") == 3
    run_step("stop")

    assert write_reports(tmp_path, [tmp_path / "copy", tmp_path / "outputs"]) == 0
    for name, shard_count in ("first-0", 2), ("first-1", 2), ("second-0", 3):
        report = json.loads((tmp_path / f"{name}.json").read_text())
        assert [shard["index"] for shard in report["shards"]] == list(range(shard_count))
        assert report["verified_turns"] == report["saved_turns"] > 0
        assert report["time_breakdown"]["mean_cores"]["event_loop"] > 0
    statuses = json.loads((tmp_path / "first-0-statuses.json").read_text())
    assert [len(pair) for pair in statuses.values()] == [2] * SERVER_COUNT
    assert ElementTree.parse(tmp_path / "first-1-good.svg").getroot().tag.endswith("svg")
    table = (tmp_path / "table.md").read_text()
    for text in "first: build old", "second: build new", "| wipe edge-", "Pass first_short":
        assert text in table
    assert "| Home or entry site lost |" in table
    assert not [path for path in tmp_path.glob("root-*/pids/*") if is_running(path)]


def wait_for_log(path, text):
    waiter = machine.Machine(0, path.parent, path.parent, timeout_s=120)
    waiter.wait_until(lambda: text in path.read_text(), text)


def is_running(pid_path):
    pid, start_time = pid_path.read_text().split()
    return machine.read_start_time(int(pid)) == start_time
