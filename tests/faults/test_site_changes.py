"""The operations guide's steps for restarting and changing sites, under the fault checker."""

import asyncio
import contextlib
import random
from functools import partial

from msgspec.structs import replace

from benchmarks.audit.load import generate_load
from benchmarks.audit.nodes import check_node_logs, check_nodes_are_idle
from benchmarks.audit.recorder import open_recorder
from benchmarks.audit.runner import check_record, read_all_dialogues
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.local import LocalCluster
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.node_config import load_node_config
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, RunningCluster, run_cluster
from tests.support.commands import (
    assert_equal_to_reference,
    assert_usage_error,
    run_command,
    write_topology_file,
)
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports
from tests.support.waiting import wait_until

CLIENT_COUNT = 12


class Deployment:
    """A cluster made by `init`, with any subset of the sites edge-1 to edge-5."""

    def __init__(self, root, cleanup):
        self._root = root
        self._cleanup = cleanup
        self._base_port = reserve_ports(15)

    async def run_init(self, site_numbers, *options):
        topology = create_topology(5, log_shards=1024)
        topology = replace(topology, sites=[topology.sites[number - 1] for number in site_numbers])
        path = write_topology_file(self._root / "topology.toml", topology)
        options += (f"--data-dir={self._root}", f"--base-port={self._base_port}")
        return await asyncio.to_thread(run_command, "init", f"--topology={path}", *options)

    async def configure_sites(self, site_numbers, *options):
        result = await self.run_init(site_numbers, *options)
        assert result.returncode == 0, result.stderr
        local_cluster = LocalCluster(ClusterDirectory(self._root), load_cluster_file(self._root))
        self._cleanup.callback(local_cluster.kill_nodes, local_cluster.nodes)
        return RunningCluster(local_cluster)

    async def rebalance_shards(self, *options):
        return await self.run_admin_command("rebalance", *options)

    async def run_admin_command(self, name, *options):
        arguments = [name, f"--cluster={self._root}", *options]
        return await asyncio.to_thread(run_command, *arguments, timeout=TIMEOUT_S)


async def restart_in_sequence(cluster, sites):
    for site in sites:
        await cluster.restart(site)
        await cluster.wait_until_caught_up(site)


async def wait_for_more_turns(recorder):
    expected_count = len(recorder.completed_turns) + 2 * CLIENT_COUNT
    await wait_until(lambda: len(recorder.completed_turns) >= expected_count, TIMEOUT_S)


async def send_turns_during(cluster, operation):
    """Return the id and reply of each dialogue that a retrying client starts meanwhile."""
    replies = {}
    async with cluster.connect() as client:
        while not operation.done():
            request = TurnRequest(message="hello", max_tokens=4, seed=len(replies))
            dialogue_id = str(len(replies))
            replies[dialogue_id] = (await client.put_turn(dialogue_id, 0, request)).reply
            await asyncio.sleep(0.1)
    return replies


async def assert_replies_are_saved(cluster, replies):
    async with cluster.connect() as client:
        dialogues = [await client.get_dialogue(dialogue_id) for dialogue_id in replies]
    assert [turn.reply for item in dialogues for turn in item.turns] == list(replies.values())
    assert_equal_to_reference(dialogues, backend="fast")


async def verify_operation(cluster, run_operation):
    """Check every promise around `run_operation(recorder)`, which returns the final cluster."""
    rng = random.Random(1)
    async with open_recorder(cluster.local.description) as recorder:
        async with generate_load(recorder, rng, CLIENT_COUNT, 0.5), asyncio.TaskGroup() as tasks:
            await wait_for_more_turns(recorder)
            operation = tasks.create_task(run_operation(recorder))
            replies = await send_turns_during(cluster, operation)
            await wait_for_more_turns(recorder)
        cluster = operation.result()
        await assert_replies_are_saved(cluster, replies)
        assert await check_nodes_are_idle(cluster) == []
        await cluster.restart(*cluster.sites)  # The final reads must come from the disks.
        await cluster.wait_until_caught_up()
        await read_all_dialogues(recorder, rng)
    await assert_replies_are_saved(cluster, replies)
    assert [*check_record(recorder), *check_node_logs(cluster)] == []
    return recorder


async def replace_two_sites(deployment, recorder):
    async def change_sites(site_numbers):
        cluster = await deployment.configure_sites(site_numbers, "--change-sites")
        recorder.set_cluster(cluster.local.description)
        return cluster

    cluster = await change_sites([1, 2, 3, 4, 5])
    await restart_in_sequence(cluster, cluster.sites)
    (await deployment.rebalance_shards()).check_returncode()
    assert_usage_error(await deployment.run_init([3, 4, 5], "--change-sites"), "holds log shards")
    assert_usage_error(await deployment.rebalance_shards("--retire=edge-9"), "edge-9")
    await wait_for_more_turns(recorder)

    needless_recovery = await deployment.run_admin_command("recover")
    assert needless_recovery.returncode == 0, needless_recovery.stderr
    retirement, _ = await asyncio.gather(
        deployment.rebalance_shards("--retire=edge-1"), restart_at_next_shard_map(cluster, "edge-4")
    )
    retirement.check_returncode()
    assert (await cluster.get_status("edge-1"))["kv_cache"]["disk_used_bytes"] == 0
    cluster.wipe("edge-1")
    cluster = await change_sites([2, 3, 4, 5])
    await restart_in_sequence(cluster, cluster.sites)
    await wait_for_more_turns(recorder)

    cluster.wipe("edge-2")
    (await deployment.rebalance_shards("--lost=edge-2")).check_returncode()
    cluster = await change_sites([3, 4, 5])
    cluster.wipe("edge-3")  # No disk of the initial sites remains.
    await restart_in_sequence(cluster, ["edge-3"])
    return cluster


async def restart_at_next_shard_map(cluster, site):
    """Kill and restart `site` once a rebalance has begun to move shards."""
    version = (await cluster.get_status(site))["shard_map_version"]
    async with asyncio.timeout(TIMEOUT_S):
        while (await cluster.get_status(site))["shard_map_version"] == version:
            await asyncio.sleep(0.02)
    await cluster.restart(site)


async def test_promises_hold_while_sites_are_added_retired_lost_and_replaced(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, cleanup)
        cluster = await deployment.configure_sites([1, 2, 3])
        assert_usage_error(
            await deployment.run_init([1, 2, 4], "--change-sites"), "running cluster"
        )
        cluster.local.start_cluster()
        recorder = await verify_operation(cluster, partial(replace_two_sites, deployment))
    config = load_node_config(ClusterDirectory(tmp_path).get_config_file("edge-3-0"))
    assert config.certificate_generations == {"edge-1-0": 1, "edge-2-0": 1}
    sites = {site for item in recorder.operations if item.event for site in item.event.saved_on}
    assert len(sites) == 5


async def test_rolling_restart_fails_no_turn_of_a_retrying_client(tmp_path):
    async def restart_each_site(recorder):
        for site in cluster.sites:
            await cluster.stop(site)
            await restart_in_sequence(cluster, [site])
            await wait_for_more_turns(recorder)
        return cluster

    with run_cluster(tmp_path) as cluster:
        await verify_operation(cluster, restart_each_site)
