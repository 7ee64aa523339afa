"""The operations guide's steps for adding and removing sites, while a client sends turns."""

import asyncio
import contextlib

from msgspec.structs import replace

from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.local import LocalCluster
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, RunningCluster
from tests.support.commands import (
    assert_equal_to_reference,
    assert_usage_error,
    run_command,
    write_topology_file,
)
from tests.support.configs import create_topology
from tests.support.ports import reserve_ports


class Deployment:
    """A cluster made by `init`, with any subset of the sites edge-1 to edge-5."""

    def __init__(self, root, cleanup):
        self._root = root
        self._cleanup = cleanup
        self._base_port = reserve_ports(15)

    async def run_init(self, site_numbers, *options):
        topology = create_topology(5)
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
        arguments = ["rebalance", f"--cluster={self._root}", *options]
        return await asyncio.to_thread(run_command, *arguments, timeout=TIMEOUT_S)


async def restart_in_sequence(cluster, sites):
    for site in sites:
        await cluster.restart(site)
        await cluster.wait_until_caught_up(site)


async def replace_two_sites(deployment):
    cluster = await deployment.configure_sites([1, 2, 3, 4, 5], "--change-sites")
    await restart_in_sequence(cluster, cluster.sites)
    (await deployment.rebalance_shards()).check_returncode()
    assert_usage_error(await deployment.run_init([3, 4, 5], "--change-sites"), "holds log shards")
    assert_usage_error(await deployment.rebalance_shards("--retire=edge-9"), "edge-9")

    (await deployment.rebalance_shards("--retire=edge-1")).check_returncode()
    cluster.wipe("edge-1")
    cluster = await deployment.configure_sites([2, 3, 4, 5], "--change-sites")
    await restart_in_sequence(cluster, cluster.sites)

    cluster.wipe("edge-2")
    (await deployment.rebalance_shards("--lost=edge-2")).check_returncode()
    cluster = await deployment.configure_sites([3, 4, 5], "--change-sites")
    cluster.wipe("edge-3")  # No disk of the founding sites remains.
    await restart_in_sequence(cluster, ["edge-3"])


async def test_no_turn_is_lost_while_sites_are_added_retired_and_lost(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, cleanup)
        cluster = await deployment.configure_sites([1, 2, 3])
        assert_usage_error(
            await deployment.run_init([1, 2, 4], "--change-sites"), "running cluster"
        )
        cluster.local.start_cluster()
        replies = []
        async with cluster.connect() as client, asyncio.TaskGroup() as tasks:
            changes = tasks.create_task(replace_two_sites(deployment))
            while not changes.done():
                request = TurnRequest(message="hello", max_tokens=4, seed=len(replies))
                replies.append((await client.put_turn(str(len(replies)), 0, request)).reply)
                await asyncio.sleep(0.1)
            dialogues = [await client.get_dialogue(str(number)) for number in range(len(replies))]
    assert [turn.reply for dialogue in dialogues for turn in dialogue.turns] == replies
    assert_equal_to_reference(dialogues, backend="fast")
