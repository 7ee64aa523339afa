"""Processes and disks that return after the cluster has moved on without them."""

import shutil

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster, LogNode
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import bootstrap_cluster, rebalance_until_complete


async def test_old_process_that_never_caught_up_does_not_fence_its_successor(
    cluster, tmp_path, monkeypatch
):
    old = cluster.nodes[0]
    await old.stop()
    start_transport = Transport.start

    async def start_isolated(transport):
        await start_transport(transport)
        cluster.isolate_node(old)

    with monkeypatch.context() as patch:
        patch.setattr(Transport, "start", start_isolated)
        await old.start()
    assert old.log.catching_up_shards
    old.release_address()
    successor = LogNode(replace(old.config, data_dir=tmp_path / "successor"), old.timeouts)
    cluster.nodes.append(successor)
    await successor.start()
    await wait_until(lambda: not successor.log.catching_up_shards)

    old.transport.set_blocked_sites([])

    await wait_until(lambda: old.log.is_fenced or successor.log.is_fenced)
    assert (old.log.is_fenced, successor.log.is_fenced) == (True, False)


async def test_fenced_process_rejoins_when_its_peers_reach_it_again(cluster, tmp_path):
    old, peer, *_ = cluster.nodes
    successor = await cluster.replace_process(old, tmp_path / "successor")
    await peer.append_payloads("tenant/dialogue", [b"saved"])
    old.transport.set_blocked_sites([])
    await wait_until(lambda: old.log.is_fenced)

    await successor.stop()
    await old.transport.start()

    await wait_until(lambda: not old.log.is_fenced, WAIT_TIMEOUT_S)
    await cluster.wait_until_caught_up()
    assert (await old.read_dialogue("tenant/dialogue")).payloads == [b"saved"]


async def test_restarted_peer_raises_no_fence_while_the_address_is_silent(cluster):
    node, peer, *_ = cluster.nodes
    await node.stop()
    await peer.stop()
    await peer.start()

    with pytest.raises(UnavailableError, match="needs an answer"):
        await peer.log._server._addresses.is_at_address(node.name, 1, may_reuse_connection=True)


async def test_restored_node_gets_the_map_although_its_old_peers_are_gone(tmp_path):
    cluster = LogCluster(create_node_configs(tmp_path, create_topology(6, log_replicas=3)))
    old_nodes, new_nodes = cluster.nodes[:3], cluster.nodes[3:]
    restored = old_nodes[0]
    try:
        await bootstrap_cluster(old_nodes)
        await restored.stop()
        backup_directory = shutil.copytree(restored.config.data_dir, tmp_path / "backup")
        for node in (restored, *new_nodes):
            await node.start(is_joining=True)
        old_sites = [node.site for node in old_nodes]
        status = await rebalance_until_complete(
            new_nodes[0], timeout_s=300, retiring_sites=old_sites
        )
        for node in old_nodes:
            await node.wipe_disk()
        backup_directory.rename(restored.config.data_dir)

        await restored.start(is_joining=True)

        await wait_until(lambda: restored.log.shard_map.version == status.map_version)
    finally:
        await cluster.stop()
