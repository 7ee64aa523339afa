"""`stickymoe up` as a separate process."""

import contextlib
import json
import os
import select
import signal
import socket
import stat
import subprocess
from pathlib import Path

import pytest

from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.locks import find_lock_owner
from stickymoe.cluster.process import build_command, start_child
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import assert_usage_error, run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

PORT_COUNT = 21


@pytest.fixture
def root(tmp_path):
    return tmp_path / "data directory"


@pytest.fixture
def arguments(tmp_path, root):
    topology_file = write_topology_file(tmp_path / "topology.toml", create_topology())
    options = {"topology": topology_file, "data-dir": root, "base-port": reserve_ports(PORT_COUNT)}
    return ["up", *(f"--{name}={value}" for name, value in options.items())]


@contextlib.asynccontextmanager
async def run_up(arguments, root):
    output_file = root.with_name("up.log")
    with output_file.open("wb") as output:
        process = start_child(build_command(*arguments), output, output)
    try:
        await wait_until(
            lambda: "Ready" in output_file.read_text() or process.poll() is not None, TIMEOUT_S
        )
        assert process.poll() is None, output_file.read_text()
        yield process, load_cluster_file(root)
    finally:
        process.kill()
        process.wait()


def find_processes(root):
    """Return the pids of the live processes whose arguments mention `root`."""
    pids = []
    for command_file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if bytes(root) in command_file.read_bytes():
                pids.append(int(command_file.parent.name))
    return pids


@pytest.mark.usefixtures("leased_cpus")
async def test_up_serves_stops_and_reopens_its_data(arguments, root):
    async with create_session() as session:
        async with run_up(arguments, root) as (process, cluster):
            cluster_file = root / "cluster.json"
            assert stat.S_IMODE(cluster_file.stat().st_mode) == 0o600
            node_fields = json.loads(cluster_file.read_text())["nodes"][0].keys()
            assert node_fields >= {"name", "site", "kind", "url", "pid", "data_dir", "command"}
            for node in cluster.nodes:
                assert await NodeClient(session, node.url, "").is_ready()
                assert Path(node.data_dir).is_relative_to(root)
                assert os.sched_getaffinity(node.pid) == set(
                    node.cpu_ids or os.sched_getaffinity(0)
                )
            assert_usage_error(run_command(*arguments), f"in use by process {process.pid}")
            assert load_cluster_file(root) == cluster

            client = ClusterClient(session, [node.url for node in cluster.nodes], cluster.api_key)
            turn = await client.put_turn("saved", 0, TurnRequest(message="hello", max_tokens=8))
            process.send_signal(signal.SIGINT)
            assert process.wait() == 0
            assert not find_processes(root) and not cluster_file.exists()

        base_port = reserve_ports(count_ports(load_topology(DEFAULT_TOPOLOGY_PATH)))
        result = run_command(
            *arguments, "--topology", DEFAULT_TOPOLOGY_PATH, f"--base-port={base_port}"
        )
        assert_usage_error(result, "different topology")
        async with run_up(arguments, root):
            assert (await client.get_dialogue("saved")).turns[0].reply == turn.reply


@pytest.mark.usefixtures("leased_cpus")
async def test_dead_node_is_reported_and_its_manual_restart_stops_with_up(arguments, root):
    async with run_up(arguments, root) as (process, cluster):
        killed_node, paused_node, _ = cluster.nodes
        os.kill(killed_node.pid, signal.SIGKILL)
        report = f"node {killed_node.name} (pid {killed_node.pid}) was killed by signal 9"
        await wait_until(lambda: report in root.with_name("up.log").read_text(), TIMEOUT_S)
        assert find_lock_owner(Path(killed_node.data_dir)) is None

        restarted = start_child(killed_node.command, subprocess.DEVNULL, None)
        await wait_until(lambda: find_lock_owner(Path(killed_node.data_dir)), TIMEOUT_S)
        assert_usage_error(run_command("serve", killed_node.command[-1]), str(restarted.pid))
        os.kill(paused_node.pid, signal.SIGSTOP)
        process.terminate()
        assert process.wait() == 0
        restarted.wait(TIMEOUT_S)
        assert not find_processes(root)


@pytest.mark.usefixtures("leased_cpus")
async def test_killing_up_kills_its_nodes(arguments, root):
    async with run_up(arguments, root) as (process, cluster):
        assert len(find_processes(root)) == len(cluster.nodes) + 1
        process.kill()
        await wait_until(lambda: not find_processes(root), TIMEOUT_S)


@pytest.mark.parametrize(
    ("replacements", "expected_fragment"),
    [
        ({"kv_disk_mib": "kv_disk"}, "unknown field `kv_disk`"),
        ({'{ between = ["region-a", "region-e"]': "#"}, "missing link between sites 'cloud-a'"),
        ({"= 384": "= 200", "= 1152": "= 200"}, "too few expert_slots: the sites have 1400"),
        (
            {"layer = 32": "layer = 9", "layer = 48": "layer = 9"},
            "max_experts_per_layer totals 63",
        ),
        ({"kv_memory_mib = 512": "kv_memory_mib = 8"}, "set max_context_tokens = "),
        ({"synthetic-small": "synthetic-large"}, "raise kv_memory_mib"),
        ({"synthetic-small": "synthetic-tiny"}, "synthetic-tiny"),
    ],
)
def test_unusable_topology_gets_one_message(
    tmp_path, arguments, root, replacements, expected_fragment
):
    text = DEFAULT_TOPOLOGY_PATH.read_text()
    for old, new in replacements.items():
        text = text.replace(old, new)
    (tmp_path / "topology.toml").write_text(text)
    assert_usage_error(run_command(*arguments, timeout=TIMEOUT_S), expected_fragment)
    assert not find_processes(root)


def test_port_in_use_gets_one_message_and_removes_a_stale_cluster_file(root):
    root.mkdir()
    (root / "cluster.json").write_text("{}")
    base_port = reserve_ports(PORT_COUNT)
    with socket.create_server(("127.0.0.1", base_port + 4)):
        result = run_command("up", "--data-dir", root, "--base-port", base_port, timeout=TIMEOUT_S)
    assert_usage_error(result, f"port {base_port + 4}", "in use")
    assert not find_processes(root) and not (root / "cluster.json").exists()


def test_node_that_cannot_start_stops_the_others(arguments, root):
    (root / "nodes/edge-2-0/data/turn-log.sqlite").mkdir(parents=True)
    result = run_command(*arguments)
    assert result.returncode == 2
    assert "node edge-2-0" in result.stderr and "cannot open" in result.stderr
    assert not find_processes(root) and not (root / "cluster.json").exists()


def test_sigterm_during_compilation_leaves_no_process(arguments, tmp_path, monkeypatch):
    monkeypatch.setenv("STICKYMOE_CACHE_DIR", str(tmp_path / "cache"))
    with start_child(build_command(*arguments), subprocess.DEVNULL, subprocess.PIPE) as process:
        first_line = process.stderr.readline()
        process.terminate()
        assert process.wait() == 0 and b"compiling" in first_line
        # End of file shows that the compiling child, which shares this pipe, has exited.
        poller = select.poll()
        poller.register(process.stderr, select.POLLHUP)
        assert poller.poll(0)
