"""What clients and operators see of nodes whose replicas are full, failing or fenced."""

import asyncio
import itertools
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.process import build_command, start_child
from stickymoe.config.files import write_json_file
from stickymoe.config.node_config import load_node_config
from stickymoe.errors import NotFoundError, UnavailableError
from stickymoe.schema import TurnRequest
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import run_command, write_topology_file
from tests.support.configs import count_ports, create_topology
from tests.support.disks import limit_file_size, read_file_bytes
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path) as running_cluster:
        yield running_cluster


def create_request(dialogue_id):
    return TurnRequest(message=f"<{dialogue_id}>", max_tokens=2)


async def wait_for_state(cluster, state, *sites):
    async with asyncio.timeout(TIMEOUT_S):
        for site in sites:
            while (await cluster.get_status(site))["state"] != state:
                await asyncio.sleep(0.1)


async def assert_fault_is_reported(cluster, site, state, cause, metric):
    await wait_for_state(cluster, state, site)
    node = cluster.get_node(site)
    result = run_command("status", "--cluster", cluster.cluster_file)
    assert result.returncode == 1
    assert f"{node.name}: {cause}" in result.stdout
    async with create_session() as session, session.get(f"{node.url}/metrics") as response:
        assert f"\n{metric} 1.0\n" in await response.text()


def fill_disks(cluster):
    limits = ExitStack()
    for node in cluster.nodes:
        file_bytes = Path(node.data_dir, LOG_FILE_NAME).stat().st_size
        limits.enter_context(limit_file_size(file_bytes, node.pid))
    return limits


async def test_full_disks_refuse_only_new_turns_also_after_a_restart(cluster):
    async with cluster.connect() as client, cluster.connect(retry_timeout_s=0) as single_attempt:
        turns = {key: await client.put_turn(key, 0, create_request(key)) for key in "abc"}

        async def check_full_cluster(deleted_id):
            await client.delete_dialogue(deleted_id)
            await wait_for_state(cluster, "disk full", *cluster.sites)
            with pytest.raises(NotFoundError):
                await client.get_dialogue(deleted_id)
            for dialogue_id, index in [("new", 0), ("c", 1)]:
                with pytest.raises(UnavailableError):
                    await single_attempt.put_turn(dialogue_id, index, create_request("refused"))
            assert (await client.put_turn("c", 0, create_request("c"))).reply == turns["c"].reply
            assert len((await client.get_dialogue("c")).turns) == 1

        with fill_disks(cluster):
            with pytest.raises(UnavailableError):  # These use the pages that are allocated.
                for key in map(str, itertools.count()):
                    await single_attempt.put_turn(key, 0, create_request(key))
            await check_full_cluster("a")
        cluster.kill(*cluster.sites)
        cluster.local.start_nodes(cluster.local.nodes)
        with fill_disks(cluster):
            await asyncio.to_thread(cluster.local.wait_until_ready, cluster.local.nodes)
            await check_full_cluster("b")
            cause, metric = "the turn log's disk is full", "stickymoe_log_disk_full"
            await assert_fault_is_reported(cluster, "edge-1", "disk full", cause, metric)

        await wait_for_state(cluster, "ready", *cluster.sites)
        await client.put_turn("c", 1, create_request("c"))


async def test_failing_disk_is_reported_and_erases_deleted_text_once_it_works(cluster):
    node = cluster.get_node("edge-1")
    async with cluster.connect() as client:
        await client.put_turn("secret", 0, create_request("secret"))
        await wait_until(lambda: b"<secret>" in read_file_bytes(Path(node.data_dir)))
        with limit_file_size(0, node.pid):
            turn = await client.put_turn("other", 0, create_request("other"))
            assert set(turn.saved_on) == {"edge-2", "edge-3"}
            await client.delete_dialogue("secret")
            cause, metric = "cannot write: turn log storage", "stickymoe_log_write_failing"
            await assert_fault_is_reported(cluster, "edge-1", "disk failed", cause, metric)

    await wait_for_state(cluster, "ready", "edge-1")
    await wait_until(lambda: b"<secret>" not in read_file_bytes(Path(node.data_dir)))
    assert cluster.read_log("edge-1").count("turn log is writable again") == 1


async def test_process_at_another_address_stays_up_and_reports_that_it_is_fenced(cluster, tmp_path):
    node = cluster.get_node("edge-1")
    config = load_node_config(cluster.local.directory.get_config_file(node.name))
    port = reserve_ports(3)
    address = replace(config.address, http_port=port, peer_port=port + 1, expert_port=port + 2)
    nodes = tuple(address if other.name == node.name else other for other in config.nodes)
    config_file, data_directory = tmp_path / "second.json", tmp_path / "second"
    write_json_file(config_file, replace(config, data_dir=data_directory, nodes=nodes))
    description, request = cluster.local.description, TurnRequest(message="hello", max_tokens=4)
    second_node = replace(node, url=f"http://127.0.0.1:{port}")
    cluster_file = tmp_path / "second-cluster.json"
    write_json_file(cluster_file, replace(description, nodes=(second_node,)))

    def is_reported():
        result = run_command("status", "--cluster", cluster_file)
        return result.returncode == 1 and "another process runs under this name" in result.stdout

    with start_child(build_command("serve", str(config_file)), None, None) as second_process:
        try:
            await wait_until(is_reported, TIMEOUT_S)
            async with create_session() as session:
                async with session.get(f"{second_node.url}/metrics") as response:
                    assert "\nstickymoe_log_fenced 1.0\n" in await response.text()
                client = NodeClient(session, second_node.url, description.api_key)
                assert not await client.is_ready()
                with pytest.raises(UnavailableError, match="another process"):
                    await client.put_turn("d", 0, request)
        finally:
            second_process.kill()
    assert "turn log is fenced" not in cluster.read_log("edge-1")


RUN_TWICE_ON_A_SMALL_DISK = """
mount -t tmpfs -o size=12m tmpfs "$0"
for run in first second; do
    "$@" &
    until [ -e "$0/cluster.json" ]; do kill -0 $!; sleep 0.1; done
    cat /dev/zero >> "$0/other-program" || true
    kill $!
    wait $!
    cat /dev/zero >> "$0/other-program" || true
done
"""


@pytest.mark.usefixtures("leased_cpus")
def test_up_reopens_a_cluster_on_a_file_system_without_free_blocks(tmp_path):
    unshare = ["env", "unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "mount", "-t", "tmpfs", "tmpfs", tmp_path]).returncode:
        pytest.skip("mounting a tmpfs needs user namespaces")
    topology, root = create_topology(), tmp_path / "disk"
    root.mkdir()
    command = build_command(
        "up",
        f"--topology={write_topology_file(tmp_path / 'topology.toml', topology)}",
        f"--data-dir={root}",
        f"--base-port={reserve_ports(count_ports(topology))}",
    )
    arguments = [*unshare, "sh", "-ec", RUN_TWICE_ON_A_SMALL_DISK, root, *command]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert (result.returncode, result.stdout.count("Stopped")) == (0, 2), result.stderr
