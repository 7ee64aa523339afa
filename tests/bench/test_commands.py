"""The commands, run as a user runs them, on real node processes."""

import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from stickymoe.cluster.locks import find_lock_owner
from stickymoe.cluster.process import build_command
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.files import write_json_file
from tests.support.cluster import run_cluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.mock_cluster import create_cluster_file
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

REPOSITORY_ROOT = Path(__file__).parents[2]
WORKLOAD = """
duration_s = 4
turn_count = { mean = 6, sigma = 0.5, max = 20 }
message_tokens = { mean = 30, sigma = 1.0, max = 300 }
reply_tokens = { mean = 8, sigma = 0.5, max = 20 }
think_time_s = { mean = 1, sigma = 0.5, max = 2 }
roam_fraction = 0.2
retry_fraction = 0.2
disconnect_fraction = 0.2
"""
FAULT = '[[faults]]\nat_s = 1\nduration_s = {}\naction = "{}"\ntarget = "busiest-edge"\n'
MEASURED_FIELDS = (
    "dialogues",
    "server_cores",
    "offered_turns",
    "good_fraction",
    "busy_fraction",
    "tokens_per_core_s",
    "cpu_ms_per_token",
    "remote_call_fraction",
    "remote_waits_per_token",
    "top5_expert_share",
)


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path / "cluster", create_topology(3)) as cluster:
        yield cluster


def build_arguments(directory, cluster_file, workload=WORKLOAD):
    (directory / "workload.toml").write_text(workload)
    return (
        f"--cluster={cluster_file}",
        f"--workload={directory / 'workload.toml'}",
        f"--output={directory / 'report.json'}",
        "--lead-in=1",
    )


def read_report(directory, result):
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((directory / "report.json").read_text())
    assert report["violations"] == 0
    assert report["verified_turns"] == report["saved_turns"] > 0
    assert result.stdout.splitlines()[-1].startswith("SLO ")
    assert "<svg" in (directory / "report.html").read_text()
    return report


def test_capacity_search_reports_every_measure(tmp_path, cluster):
    arguments = build_arguments(tmp_path, cluster.cluster_file)
    result = run_command("capacity", *arguments, "--start=3", "--step=3", "--max=6")
    report = read_report(tmp_path, result)
    assert all(report[name] >= 0 for name in MEASURED_FIELDS)
    assert report["ttft_ms"]["p99"] > 0 and report["itl_ms"]["p99"] >= 0
    assert "nodes are not confined to their cores" in report["run"]["contract_deviations"]


@pytest.mark.usefixtures("leased_cpus")
def test_the_short_run_starts_its_own_cluster(tmp_path):
    topology = create_topology(3)
    _, *bench_arguments = build_arguments(tmp_path, cluster_file=None)
    command = [
        sys.executable,
        REPOSITORY_ROOT / "benchmarks" / "short_run.py",
        f"--topology={write_topology_file(tmp_path / 'topology.toml', topology)}",
        f"--base-port={reserve_ports(count_ports(topology))}",
        "--dialogues-per-core=1",
        "--duration=2",
        "--verify-fraction=1",
        *bench_arguments,
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert read_report(tmp_path, result)["dialogues"] == 3


def test_a_sequence_runs_each_workload_on_one_population(tmp_path, cluster):
    workloads = {
        "plain": WORKLOAD,
        "other": WORKLOAD.replace("mean = 6", "mean = 7"),
        "loss": WORKLOAD + FAULT.format(2, "kill"),
    }
    lines = ["missing.toml 3"]
    for index, (name, text) in enumerate(workloads.items()):
        (tmp_path / f"{name}.toml").write_text(text)
        lines.append(f"{tmp_path / name}.toml {6 - index} --lead-in 1")
    command = [sys.executable, "-m", "benchmarks.workload_sequence", "--seed=5"]
    command += [f"--cluster={cluster.cluster_file}", f"--output-directory={tmp_path}"]
    result = subprocess.run(
        command, input="\n".join(lines), capture_output=True, text=True, cwd=REPOSITORY_ROOT
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "missing.toml" in result.stderr and "turn_count" in result.stderr
    plain, loss = (
        json.loads((tmp_path / name).read_text()) for name in ("1-plain.json", "3-loss.json")
    )
    assert (plain["dialogues"], plain["run"]["seed"], plain["faults"]) == (6, 5, [])
    assert (loss["dialogues"], len(loss["faults"]), loss["violations"]) == (4, 1, 0)
    assert plain["verified_turns"] == loss["verified_turns"] == loss["saved_turns"] > 0
    assert plain["live_kv_over_memory"] > 0


@pytest.mark.parametrize("action", ["kill", "wipe", "pause", "partition"])
def test_a_fault_is_applied_and_reverted_without_a_violation(tmp_path, cluster, action):
    for node in cluster.nodes:
        (Path(node.data_dir) / "marker").touch()
    arguments = build_arguments(tmp_path, cluster.cluster_file, WORKLOAD + FAULT.format(3, action))
    report = read_report(tmp_path, run_command("bench", *arguments, "--dialogues=8"))
    assert report["good_fraction"] < 1
    for old, new in zip(cluster.nodes, load_cluster_file(cluster.cluster_file).nodes, strict=True):
        is_target = new.site == report["faults"][0]["site"]
        assert (new.pid != old.pid) == (is_target and action in ("kill", "wipe"))
        assert (Path(new.data_dir) / "marker").exists() != (is_target and action == "wipe")
        assert find_lock_owner(Path(new.data_dir)) == new.pid


async def test_sigterm_reverts_the_active_fault(tmp_path, cluster):
    def count_running_nodes():
        return sum(find_lock_owner(Path(node.data_dir)) is not None for node in cluster.nodes)

    arguments = build_arguments(
        tmp_path, cluster.cluster_file, WORKLOAD + FAULT.format(900, "kill")
    )
    command = build_command("bench", *arguments, "--dialogues=2", "--duration=900")
    with subprocess.Popen(command) as process:
        try:
            await wait_until(lambda: count_running_nodes() == 2)
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode != 0
    await wait_until(lambda: count_running_nodes() == 3)


def test_shard_files_merge_into_one_report(tmp_path, cluster):
    arguments = build_arguments(tmp_path, cluster.cluster_file)
    barrier = f"--barrier=127.0.0.1:{reserve_ports(1)}"
    command = build_command("bench", *arguments, "--dialogues=3", barrier)
    paths = [tmp_path / f"shard-{index}.json" for index in range(2)]
    processes = [
        subprocess.Popen([*command, f"--shard={index}/2", f"--output={path}"])
        for index, path in enumerate(paths)
    ]
    assert [process.wait() for process in processes] == [0, 0]
    output = f"--output={tmp_path / 'report.json'}"
    report = read_report(tmp_path, run_command("bench-merge", *paths, output))
    assert (report["dialogues"], report["generator"]["process_count"]) == (3, 2)
    assert_usage_error(run_command("bench-merge", paths[0], output), "each of 2 shards")


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], "--dialogues is required"),
        (["--dialogues=1"], "no node answers"),
        (["--dialogues=1", "--shard=2/2"], "--shard='2/2'"),
        (["--dialogues=1", "--shard=0/2"], "needs --barrier or --start-at"),
        (["--dialogues=1", "--barrier=127.0.0.1:65536"], "is not HOST:PORT"),
        (["--dialogues=1", "--barrier=127.0.0.1:65536", "--start-at=60"], "mutually exclusive"),
        (["--dialogues=1", "--start-at=60"], "in the past"),
        (["--dialogues=1", "--output=report.html"], "JSON report"),
    ],
)
def test_unusable_options_get_one_message(tmp_path, options, expected):
    cluster_file = tmp_path / "cluster.json"
    url = f"http://127.0.0.1:{reserve_ports(1)}"
    write_json_file(cluster_file, create_cluster_file({"edge-1": url}))
    result = run_command("bench", *build_arguments(tmp_path, cluster_file), *options)
    assert_usage_error(result, expected)


def test_bench_drives_and_audits_both_openai_endpoints(cluster, tmp_path):
    for api in "chat", "responses":
        arguments = *build_arguments(tmp_path, cluster.cluster_file), "--dialogues=6", "--api", api
        read_report(tmp_path, run_command("bench", *arguments))
        report = json.loads((tmp_path / "report.json").read_text())
        assert report["run"]["api"] == api and report["outcomes"]["error"] == 0
        assert report["ms_per_token"]["p50"] > 0 and report["saved_turns"] > 6
