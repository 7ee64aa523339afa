"""The log replaces the replicas of failed nodes, and takes the nodes back, without an operator."""

import pytest

from stickymoe.turn_log import abstentions
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEYS = [f"tenant/dialogue-{index}" for index in range(20)]
TIMEOUT_S = 180


@pytest.fixture
async def create_cluster(tmp_path):
    clusters = []

    async def create_cluster(site_count):
        topology = create_topology(site_count, replace_after_s=3, log_shards=32)
        clusters.append(cluster := LogCluster(create_node_configs(tmp_path, topology)))
        await cluster.start()
        await cluster.wait_until_caught_up()
        await append_turns(cluster.nodes[0], b"first")
        return cluster

    yield create_cluster
    for cluster in clusters:
        await cluster.stop()


async def append_turns(node, payload):
    for key in KEYS:
        await node.append_payloads(key, [payload])


async def assert_turns(node, expected):
    for key in KEYS:
        assert (await node.read_dialogue(key)).payloads == expected


async def wait_for_holders(nodes):
    def is_settled(node):
        shard_map = node.log.shard_map
        is_moving = shard_map.count_moving_shards() or node.log.catching_up_shards
        return shard_map.locations.keys() == {item.name for item in nodes} and not is_moving

    await wait_until(lambda: all(map(is_settled, nodes)), TIMEOUT_S)


async def test_seven_sites_lose_two_heal_and_lose_two_more(create_cluster):
    cluster = await create_cluster(7)
    shard_map = cluster.nodes[0].log.shard_map
    first_members = shard_map.get_members(shard_map.log_key)[:2]
    nodes = sorted(cluster.nodes, key=lambda node: node.name not in first_members)
    for node in nodes[:2]:
        await node.wipe_disk()
    await append_turns(nodes[-1], b"second")

    await wait_for_holders(nodes[2:])
    for node in nodes[2:4]:
        await node.wipe_disk()

    await append_turns(nodes[-1], b"third")
    await assert_turns(nodes[-2], [b"first", b"second", b"third"])
    await wait_until(
        lambda: any(
            "at least 5 sites" in (node.log.get_statistics().healing_error or "")
            for node in nodes[4:]
        ),
        TIMEOUT_S,
    )


async def test_replaced_node_returns_but_a_retired_one_does_not(create_cluster):
    *others, replaced, retired = (await create_cluster(5)).nodes
    await rebalance_until_complete(others[0], retiring_sites=[retired.site])
    await replaced.stop()
    await wait_for_holders(others)

    await replaced.start()

    await wait_for_holders([*others, replaced])
    await assert_turns(replaced, [b"first"])


async def test_node_that_cannot_write_is_replaced(create_cluster, monkeypatch):
    monkeypatch.setattr(abstentions, "MIN_DURATION_S", 0)
    failed, *others = (await create_cluster(4)).nodes

    (failed.config.data_dir / LOG_FILE_NAME).unlink()

    await wait_for_holders(others)
    await assert_turns(others[0], [b"first"])
