"""Operator commands report the truth, and work without a terminal and with a node down."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys

import pytest
import typer
from msgspec.structs import replace

from stickymoe.cli import status as status_command
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import KeyEditor
from stickymoe.cluster.local import LocalCluster
from stickymoe.cluster.manifest import has_changed_sites, update_manifest
from stickymoe.cluster.process import build_command, start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, RunningCluster
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import create_node_configs, create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

# The fields that 4ef07f7 sends and `status` reads.
RELEASED_STATUS = {
    "state": "ready",
    "catching_up_shards": 0,
    "unreachable_nodes": [],
    "forecast": {},
    "load": {"utilization": 0},
    "running_turns": 0,
    "active_dialogues": 0,
    "experts": {},
    "kv_cache": {"memory_used_bytes": 0, "memory_bytes": 0, "disk_used_bytes": 0, "disk_bytes": 0},
}
READY_STATUS = RELEASED_STATUS | {
    "turn_log": {"is_fenced": False, "write_error": None, "is_full": False},
    "shard_map_version": 0,
    "shard_holders": ["a", "b"],
    "configured_nodes": ["a", "b"],
}
DOWN_STATUS = {"state": "down", "error": "refused"}


def create_options(root, topology, base_port):
    topology_file = write_topology_file(root / "topology.toml", topology)
    return f"--topology={topology_file}", f"--data-dir={root}", f"--base-port={base_port}"


def run_status(tmp_path, monkeypatch, statuses):
    async def fetch_statuses(_cluster):
        return statuses

    create_node_configs(tmp_path)
    monkeypatch.setattr(status_command, "_fetch_statuses", fetch_statuses)
    try:
        status_command.print_status(tmp_path)
    except typer.Exit as error:
        return error.exit_code
    return 0


def test_status_names_a_node_of_an_earlier_release(tmp_path, monkeypatch, capsys):
    assert run_status(tmp_path, monkeypatch, {"a": RELEASED_STATUS}) == 0
    assert "a: runs an earlier version" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("fields", "other_statuses", "expected_exit_code"),
    [
        ({"unreachable_nodes": ["added"]}, {"added": DOWN_STATUS}, 0),
        ({"unreachable_nodes": ["removed"]}, {}, 0),
        ({"unreachable_nodes": ["b"]}, {}, 1),
        ({}, {"b": DOWN_STATUS}, 1),
        ({"unconnected_expert_nodes": ["b"]}, {}, 1),
        ({"forecast": None}, {}, 1),
        ({"configured_nodes": ["a"]}, {}, 1),
    ],
)
def test_exit_code_of_status(tmp_path, monkeypatch, fields, other_statuses, expected_exit_code):
    statuses = {"a": READY_STATUS | fields, "b": READY_STATUS} | other_statuses
    assert run_status(tmp_path, monkeypatch, statuses) == expected_exit_code


async def test_a_site_change_is_checked_and_its_cluster_can_start_empty(tmp_path):
    """The sites cannot hold the model without edge-1."""
    topology, base_port = create_topology(4, {"expert_slots": 400}), reserve_ports(12)
    sites = (replace(topology.sites[0], expert_slots=1152), *topology.sites[1:])

    def configure_sites(site_count, *arguments):
        options = create_options(tmp_path, replace(topology, sites=sites[:site_count]), base_port)
        result = run_command("init", *options, *arguments)
        assert result.returncode == 0, result.stderr
        local_cluster = LocalCluster(ClusterDirectory(tmp_path), load_cluster_file(tmp_path))
        cleanup.callback(local_cluster.kill_nodes, local_cluster.nodes)
        return RunningCluster(local_cluster)

    def run_rebalance(*arguments):
        return run_command("rebalance", "--cluster", tmp_path, *arguments, timeout=TIMEOUT_S)

    with contextlib.ExitStack() as cleanup:
        configure_sites(3).local.start_cluster()
        cluster = configure_sites(4, "--change-sites")
        await wait_until(lambda: not run_command("status", "--cluster", tmp_path).returncode, 120)
        assert_usage_error(run_rebalance(), "node edge-1-0", "edge-4-0")

        cluster.wipe(*cluster.sites[:3])
        await cluster.restart(*cluster.sites)
        await cluster.wait_until_caught_up()
        async with cluster.connect() as client:
            await client.put_turn("d", 0, TurnRequest(message="hello", max_tokens=2))
        assert_usage_error(run_rebalance("--retire=edge-1"), "edge-1", "expert_slots")
        assert (await cluster.get_status("edge-2"))["shard_map_version"] == 0
        assert run_rebalance("--retire=edge-4").returncode == 0
        assert_usage_error(run_rebalance("--retire=edge-3"), "retired site edge-4")


@pytest.mark.usefixtures("leased_cpus")
async def test_up_keeps_its_nodes_when_its_output_is_closed(tmp_path):
    options = create_options(tmp_path, create_topology(), reserve_ports(9))
    process = start_child(build_command("up", *options), subprocess.PIPE, subprocess.STDOUT)
    try:
        with process.stdout as output:
            assert any(line.startswith(b"In another terminal") for line in output)
        killed, *others = load_cluster_file(tmp_path).nodes
        os.kill(killed.pid, signal.SIGKILL)
        await wait_until(lambda: not os.access(f"/proc/{killed.pid}", os.F_OK))
        await asyncio.sleep(1)  # `up` reports a node's exit directly after reaping it.
        assert process.poll() is None and (tmp_path / "cluster.json").exists()
        assert all(os.access(f"/proc/{node.pid}", os.F_OK) for node in others)
    finally:
        process.kill()
        process.wait()


def test_a_refused_up_keeps_the_cluster_file_of_init(tmp_path):
    base_port = reserve_ports(12)
    run_command("init", *create_options(tmp_path, create_topology(3), base_port), check=True)
    cluster = load_cluster_file(tmp_path)
    result = run_command("up", *create_options(tmp_path, create_topology(4), base_port))
    assert_usage_error(result, "different topology")
    assert load_cluster_file(tmp_path) == cluster
    assert not (tmp_path / "reserve").exists()


async def test_drain_reaches_the_other_nodes_of_a_site_and_outlasts_a_restart(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(3, {"node_count": 2})) as cluster:
        stopped, sibling = cluster.nodes[:2]

        async def run_drain(*options):
            arguments = "drain", stopped.site, "--cluster", tmp_path, *options
            return await asyncio.to_thread(run_command, *arguments, timeout=TIMEOUT_S)

        def is_draining():
            return sibling.dialogues.drainer.get_status().draining

        await stopped.stop()
        result = await run_drain("--timeout=0")
        assert result.returncode == 1 and stopped.config.name in result.stdout and is_draining()
        assert_usage_error(await run_drain("--cancel"), stopped.config.name)
        assert not is_draining()
        drain = asyncio.create_task(run_drain())
        await wait_until(is_draining, TIMEOUT_S)
        await stopped.start()
        assert (await drain).returncode == 0


def test_drain_times_out_on_a_node_that_never_answers(tmp_path):
    address = create_node_configs(tmp_path)[0].address
    with socket.create_server((address.host, address.http_port)):
        result = run_command("drain", address.site, "--cluster", tmp_path, "--timeout=1")
    assert result.returncode == 1 and f"No answer from {address.name}" in result.stdout


@pytest.mark.parametrize(("handler", "expected_output"), [("SIG_DFL", "1"), ("SIG_IGN", "0")])
def test_bench_turns_hangups_into_one_interrupt_unless_under_nohup(handler, expected_output):
    script = f"""
import signal
from stickymoe.bench.load.faults import revert_faults_on_stop_signals
signal.signal(signal.SIGHUP, signal.{handler})
revert_faults_on_stop_signals()
interrupt_count = 0
for _ in range(2):
    try:
        signal.raise_signal(signal.SIGHUP)
    except KeyboardInterrupt:
        interrupt_count += 1
print(interrupt_count, end="")
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == expected_output


@pytest.mark.parametrize(
    ("file_name", "load"),
    [
        ("cluster.json", lambda directory: load_cluster_file(directory.root)),
        ("manifest.json", has_changed_sites),
        ("secrets/operator-keys.json", KeyEditor),
    ],
)
def test_an_unknown_key_in_a_generated_file_is_refused(tmp_path, file_name, load):
    directory, path = ClusterDirectory(tmp_path), tmp_path / file_name
    create_node_configs(tmp_path)
    update_manifest(directory, create_topology(), "fingerprint")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"misspelled": 1}))
    with pytest.raises(UsageError, match="misspelled"):
        load(directory)
