"""Real logs with five replicas."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEYS = [f"tenant/dialogue-{index}" for index in range(40)]


@pytest.fixture
async def cluster(tmp_path):
    cluster = LogCluster(create_node_configs(tmp_path, create_topology(site_count=7)))
    await cluster.start()
    await cluster.wait_until_caught_up()
    views = await asyncio.gather(*(cluster.nodes[0].append_payloads(key, [b"x"]) for key in KEYS))
    assert {len(set(view.saved_on)) for view in views} == {3}
    yield cluster
    await cluster.stop()


async def assert_all_turns(node):
    for key in KEYS:
        assert (await node.read_dialogue(key)).payloads == [b"x"]


@pytest.mark.parametrize(
    ("site_count", "log_replicas", "expected_count"),
    [(5, None, 3), (6, None, 5), (5, 5, 5), (7, 3, 3)],
)
def test_replica_count_follows_the_topology(site_count, log_replicas, expected_count):
    topology = create_topology(site_count, log_replicas=log_replicas)
    assert topology.get_log_replicas() == expected_count


def test_five_replicas_need_five_sites():
    with pytest.raises(ValueError, match="at least 5 sites"):
        create_topology(4, log_replicas=5)


async def test_nodes_restart_while_a_site_is_down(cluster):
    await cluster.nodes[0].stop()
    for node in cluster.nodes[1:4]:
        await node.stop()
        node.config = replace(node.config, topology=replace(node.config.topology, log_replicas=3))
        await node.start()
        await wait_until(lambda node=node: not node.log.catching_up_shards, WAIT_TIMEOUT_S)
        assert node.log.shard_map.replica_count == 5
        await assert_all_turns(node)


async def test_two_sites_are_wiped_together(cluster):
    for node in cluster.nodes[:2]:
        await node.wipe_disk()
    await assert_all_turns(cluster.nodes[2])

    await asyncio.gather(*(node.start(is_joining=True) for node in cluster.nodes[:2]))
    await cluster.wait_until_caught_up()

    for node in cluster.nodes[2:4]:
        await node.stop()
    await assert_all_turns(cluster.nodes[0])


async def test_two_lost_sites_are_replaced(cluster):
    lost, coordinator = cluster.nodes[:2], cluster.nodes[2]
    for node in lost:
        await node.stop()

    await rebalance_until_complete(coordinator, lost_sites=[node.site for node in lost])

    assert not {node.name for node in lost} & coordinator.log.shard_map.locations.keys()
    await assert_all_turns(coordinator)
