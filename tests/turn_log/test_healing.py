"""The log replaces the replicas of failed nodes, and takes the nodes back, without an operator."""

import pytest

from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from stickymoe.turn_log.disk_space import can_take_share
from stickymoe.turn_log.statistics import DiskSpace
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEYS = [f"tenant/dialogue-{index}" for index in range(20)]
TIMEOUT_S = 180


@pytest.fixture
async def create_cluster(tmp_path, timeouts):
    clusters = []

    async def create_cluster(site_count):
        topology = create_topology(site_count, replace_after_s=3, log_shards=32)
        clusters.append(cluster := LogCluster(create_node_configs(tmp_path, topology), timeouts))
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


async def test_node_that_cannot_write_is_replaced(create_cluster, timeouts):
    timeouts.log.abstention_delay_s = 0
    failed, *others = (await create_cluster(4)).nodes

    (failed.config.data_dir / LOG_FILE_NAME).unlink()

    await wait_for_holders(others)
    await assert_turns(others[0], [b"first"])


def fill_disk(node):
    """Return a function that frees the space again."""
    reserve, worker = node.log._worker.store.reserve, node.log._worker
    patch = pytest.MonkeyPatch()
    patch.setattr(reserve, "_try_allocate", lambda _byte_count: False)
    patch.setattr(worker, "measure_disk", lambda: None)
    patch.setattr(worker, "disk_space", DiskSpace(worker.disk_space.used_bytes, 0))
    return patch.undo


def list_healing_errors(nodes):
    return [error for node in nodes if (error := node.log.get_statistics().healing_error)]


async def test_full_node_is_replaced_and_returns_with_room(create_cluster):
    full, *others = (await create_cluster(4)).nodes
    free_space = fill_disk(full)

    await wait_for_holders(others)
    await append_turns(others[0], b"second")
    free_space()

    await wait_for_holders([full, *others])
    await assert_turns(full, [b"first", b"second"])


async def test_full_node_stays_if_another_disk_lacks_room(create_cluster, monkeypatch):
    full, nearly_full, *_ = nodes = (await create_cluster(5)).nodes
    monkeypatch.setattr(nearly_full.log._worker, "measure_disk", lambda: None)
    monkeypatch.setattr(nearly_full.log._worker, "disk_space", DiskSpace(1 << 20, 1 << 10))
    fill_disk(full)

    await wait_until(lambda: list_healing_errors(nodes), TIMEOUT_S)

    assert "lack room" in list_healing_errors(nodes)[0]
    assert all(node.log.shard_map.version == 0 for node in nodes)


def test_node_gets_a_share_only_with_room_for_it():
    spaces = {"a": DiskSpace(90, 0), "b": DiskSpace(90, 0), "small": DiskSpace(10, 70)}
    spaces["large"] = DiskSpace(10, 80)

    answers = [can_take_share(node, "ab", spaces) for node in ("small", "large", "silent")]

    assert answers == [False, True, False]
