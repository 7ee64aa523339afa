"""The operator's commands on a site whose log disk refuses every write."""

import asyncio

from tests.cluster.test_replica_faults import create_request, wait_for_state
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import run_command
from tests.support.configs import create_nearest_home_topology
from tests.support.disks import limit_file_size

DIALOGUE_IDS = [f"d{index}" for index in range(8)]


async def test_site_with_a_failed_disk_is_drained_and_retired(tmp_path):
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        failed_site, *other_sites = cluster.sites
        replies = {dialogue_id: [] for dialogue_id in DIALOGUE_IDS}

        async def append_turns(*entry_sites):
            homes = set()
            async with cluster.connect(*entry_sites) as client:
                for key, saved in replies.items():
                    turn = await client.put_turn(key, len(saved), create_request(key))
                    saved.append(turn.reply)
                    homes.add(turn.home)
            return homes

        async def run_on_cluster(*arguments):
            arguments += (f"--cluster={cluster.cluster_file}",)
            result = await asyncio.to_thread(run_command, *arguments, timeout=TIMEOUT_S)
            assert result.returncode == 0, result.stdout + result.stderr
            return result.stdout + result.stderr

        await append_turns(failed_site)
        with limit_file_size(0, cluster.get_node(failed_site).pid):
            await append_turns(failed_site)
            await wait_for_state(cluster, "disk failed", failed_site)

            await run_on_cluster("drain", failed_site)
            assert failed_site not in await append_turns(failed_site)
            output = await run_on_cluster("rebalance", f"--retire={failed_site}")
            assert f"the data remains on the disk of {failed_site}" in output
        cluster.wipe(failed_site)

        await append_turns(*other_sites)
        async with cluster.connect(*other_sites) as client:
            for key, expected in replies.items():
                assert [turn.reply for turn in (await client.get_dialogue(key)).turns] == expected
