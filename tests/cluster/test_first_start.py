"""A new cluster tolerates a crash as soon as its last node has started."""

import asyncio
import json

import pytest

from stickymoe.cluster.local import LocalCluster
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.configs import create_topology
from tests.support.waiting import wait_until

REQUEST = TurnRequest(message="hello", max_tokens=1)


def list_log_times(cluster, site, message):
    lines = cluster.read_log(site).split("\n")[:-1]
    return [json.loads(line)["time"] for line in lines if f'"message": "{message}"' in line]


async def start_site(cluster, site):
    cluster.local.start_nodes(cluster.local.get_node_names(site))
    await wait_until(lambda: list_log_times(cluster, site, "node started"), TIMEOUT_S)


@pytest.mark.parametrize("crashed_index", [0, -1])
async def test_crash_right_after_start_leaves_every_shard_available(
    tmp_path, monkeypatch, crashed_index
):
    monkeypatch.setattr(LocalCluster, "start_cluster", lambda _cluster: None)
    with run_cluster(tmp_path, create_topology(5, log_shards=1024)) as cluster:
        for site in cluster.sites:
            await start_site(cluster, site)
        cluster.kill(cluster.sites[crashed_index])

        [start_time] = list_log_times(cluster, cluster.sites[-1], "node started")
        for site in cluster.sites:
            catch_up_times = list_log_times(cluster, site, "turn log caught up")
            assert catch_up_times and max(catch_up_times) <= start_time, site
        async with cluster.connect(cluster.sites[1]) as client:
            await asyncio.gather(*(client.put_turn(f"key-{i}", 0, REQUEST) for i in range(50)))
