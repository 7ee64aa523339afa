"""Adding, retiring and replacing sites on real nodes while clients append."""

import asyncio
from contextlib import asynccontextmanager, suppress

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.log_cluster import WAIT_TIMEOUT_S
from tests.support.log_histories import recover_cluster
from tests.support.waiting import wait_until


async def rebalance_until_complete(node, timeout_s=WAIT_TIMEOUT_S, **arguments):
    async with asyncio.timeout(timeout_s):
        while not (status := await node.log.rebalance_shards(**arguments)).is_complete:
            await asyncio.sleep(0.05)
    return status


async def read_when_available(node, key):
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while True:
            with suppress(UnavailableError):
                return (await node.read_dialogue(key)).payloads


@asynccontextmanager
async def append_concurrently(cluster, home):
    """Append during the block, and then check that every replica has every saved payload."""
    saved = {f"key-{index}": [b"confidential"] for index in range(20)}
    is_stopping = asyncio.Event()

    async def append_until_stopped(dialogue, payloads):
        while True:
            with suppress(UnavailableError):
                assert await dialogue.append(len(payloads), b"turn %d" % len(payloads))
                payloads.append(b"turn %d" % len(payloads))
                if is_stopping.is_set():
                    return
            await asyncio.sleep(0.1)

    async with asyncio.TaskGroup() as clients:
        for key, payloads in saved.items():
            dialogue = await home.append_payloads(key, payloads)
            clients.create_task(append_until_stopped(dialogue, payloads))
        yield
        is_stopping.set()
    running = [node for node in cluster.nodes if node.log]
    await wait_until(lambda: len({node.log.shard_map.version for node in running}) == 1)
    for key, payloads in saved.items():
        assert (await home.read_dialogue(key)).payloads == payloads
        for replica in cluster.get_replicas(key):
            await replica.wait_until_stored(key, payloads)


async def bootstrap_cluster(initial_nodes):
    """Create the logs from `initial_nodes` alone, then restart them with the full list of nodes."""
    addresses = tuple(node.config.address for node in initial_nodes)
    for node in initial_nodes:
        full_config, node.config = node.config, replace(node.config, nodes=addresses)
        await node.start()
        await node.stop()
        node.config = full_config
        await node.start(is_joining=True)


async def test_added_sites_receive_shards(stopped_cluster):
    cluster, nodes = stopped_cluster, stopped_cluster.nodes
    await bootstrap_cluster(nodes[:3])
    for node in nodes[3:]:
        await node.start(is_joining=True)

    async with append_concurrently(cluster, nodes[4]):
        await asyncio.gather(*map(rebalance_until_complete, nodes[2:4]))

    assert set(nodes[0].log.shard_map.locations) == {node.name for node in nodes}


async def test_retired_site_erases_its_copies(cluster):
    retired, home, wiped = cluster.nodes[:3]
    async with append_concurrently(cluster, home):
        await rebalance_until_complete(retired, retiring_sites=[retired.site])
        assert b"confidential" not in retired.read_disk_bytes()
        await retired.stop()
        await wiped.wipe_disk()
        await wiped.start()
        await cluster.wait_until_caught_up()


async def test_dead_site_is_replaced_only_when_declared_lost(cluster):
    dead, home = cluster.nodes[:2]
    async with append_concurrently(cluster, home):
        await dead.wipe_disk()
        for _ in range(3):
            status = await home.log.rebalance_shards(retiring_sites=[dead.site])
        assert not status.is_complete
        assert dead.name in status.waiting_for

        await rebalance_until_complete(home, lost_sites=[dead.site])

    assert dead.name not in home.log.shard_map.locations


@pytest.mark.parametrize("step_count", [1, 2, 3])
async def test_one_crash_during_a_rebalance_leaves_every_dialogue_readable(
    stopped_cluster, step_count
):
    cluster = stopped_cluster
    *initial_nodes, added = cluster.nodes
    await bootstrap_cluster(initial_nodes)
    await added.start(is_joining=True)
    home, crashed, _ = cluster.get_replicas(SHARD_MAP_KEY)
    keys = [f"key-{index}" for index in range(60)]
    await asyncio.gather(*(home.append_payloads(key, [b"saved"]) for key in keys))
    for _ in range(step_count):
        await cluster.wait_until_caught_up()
        await home.log.rebalance_shards()

    await crashed.stop()
    for _ in range(3):
        await home.log.rebalance_shards()

    for key in keys:
        assert await read_when_available(home, key) == [b"saved"]


@pytest.mark.parametrize("lost_map_replica_count", [0, 2])
async def test_two_lost_replicas_need_the_data_loss_option(cluster, lost_map_replica_count):
    map_replicas = cluster.get_replicas(SHARD_MAP_KEY)
    nodes = sorted(cluster.nodes, key=lambda node: node in map_replicas)
    lost = nodes[lost_map_replica_count : lost_map_replica_count + 2]
    lost_sites = [node.site for node in lost]
    keys = (f"key-{index}" for index in range(200))
    key = next(key for key in keys if set(lost) < set(cluster.get_replicas(key)))
    (survivor,) = set(cluster.get_replicas(key)) - set(lost)
    await survivor.append_payloads(key, [b"on three sites"])
    await survivor.wait_until_stored(key, [b"on three sites"])
    cluster.isolate_node(survivor)
    await lost[0].append_payloads(key, [b"on two sites", b"on two sites"])
    for node in lost:
        await node.stop()
    survivor.transport.set_blocked_sites([])

    for _ in range(4):
        assert not (await survivor.log.rebalance_shards(lost_sites=lost_sites[:1])).is_complete
    with pytest.raises(UsageError, match="stickymoe recover"):
        await survivor.log.rebalance_shards(lost_sites=lost_sites)
    with pytest.raises(UsageError, match="accept-data-loss"):
        await recover_cluster(cluster, lost_names=lost_sites)
    await recover_cluster(cluster, lost_names=lost_sites, accept_data_loss=True)

    expected = (await survivor.append_payloads(key, [b"later"])).payloads
    assert expected == [b"on three sites", b"later"]
    await asyncio.gather(*(node.start() for node in lost))
    await rebalance_until_complete(survivor)
    for node in lost:
        assert await read_when_available(node, key) == expected
        assert b"on two sites" not in (node.config.data_dir / LOG_FILE_NAME).read_bytes()
        assert b"on two sites" in node.read_disk_bytes()  # In quarantine.


async def test_joining_node_catches_up_once_a_peer_supplies_the_map(cluster):
    joining, *others = cluster.get_replicas("key")
    await joining.append_payloads("key", [b"saved"])
    await cluster.stop()
    await joining.wipe_disk()

    await joining.start(is_joining=True)

    assert joining.log.catching_up_shards > 0
    assert await joining.log.find_home("key") is None
    with pytest.raises(UnavailableError):
        await joining.read_dialogue("key")
    await asyncio.gather(*(node.start() for node in others))
    await joining.wait_until_stored("key", [b"saved"])


async def test_retiring_too_many_sites_is_refused(cluster):
    with pytest.raises(UsageError, match="at least 3 sites"):
        await cluster.nodes[0].log.rebalance_shards([node.site for node in cluster.nodes[:3]])


async def test_node_with_another_first_map_never_votes(stopped_cluster, caplog, timeouts):
    *initial_nodes, incoming_node = stopped_cluster.nodes
    await bootstrap_cluster(initial_nodes)
    timeouts.log.sync_start_s = 1

    await incoming_node.start(is_joining=False)

    await wait_until(lambda: any("cluster_id" in getattr(r, "reason", "") for r in caplog.records))
    shards = incoming_node.log.shard_map.shards.values()
    assert incoming_node.log.catching_up_shards == sum(
        incoming_node.name in s.members for s in shards
    )
