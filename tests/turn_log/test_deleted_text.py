"""Deleted text leaves the disks that the deleting proposer did not reach."""

import shutil
import time
from unittest.mock import AsyncMock

import pytest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.expiry import advance_period
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.replica import Replica
from tests.support.waiting import wait_until
from tests.turn_log.simulation.cluster import ignore_marks
from tests.turn_log.test_rebalance import rebalance_until_complete

KEY = "tenant/dialogue"


@pytest.fixture(autouse=True)
def shorten_intervals(timeouts):
    timeouts.log.sweep_interval_s = 0.1
    timeouts.log.moved_shard_interval_s = 0.1


@pytest.mark.parametrize("restarts_cluster", [False, True])
async def test_replicas_complete_an_interrupted_deletion(cluster, monkeypatch, restarts_cluster):
    view = await cluster.nodes[0].append_payloads(KEY, [b"confidential"])
    with monkeypatch.context() as patch:
        patch.setattr(Proposer, "_try_purge", AsyncMock(side_effect=UnavailableError("crash")))
        with pytest.raises(UnavailableError, match="crash"):
            await view.delete()
        if restarts_cluster:
            await cluster.stop()
            await cluster.start()
        assert any(b"confidential" in node.read_disk_bytes() for node in cluster.nodes)

    await wait_until(lambda: all(b"confidential" not in n.read_disk_bytes() for n in cluster.nodes))


def erase_nothing(_replica):
    time.sleep(0.01)
    return True


async def test_erasure_does_not_suspend_repair(cluster, monkeypatch):
    former_holder, client, _ = cluster.get_replicas(KEY)
    await client.append_payloads(KEY, [b"moved"])
    await former_holder.wait_until_stored(KEY, [b"moved"])
    monkeypatch.setattr(Replica, "erase_moved_shards", erase_nothing)
    await rebalance_until_complete(client, lost_sites=[former_holder.site])
    fetch_map = AsyncMock()

    monkeypatch.setattr(former_holder.log._synchronizer, "_fetch_shard_map", fetch_map)

    await wait_until(lambda: fetch_map.await_count >= 5)


async def test_deletion_overtakes_the_erasure_at_a_former_holder(cluster, monkeypatch):
    former_holder, client, _ = cluster.get_replicas(KEY)
    await client.append_payloads(KEY, [b"confidential"])
    await former_holder.wait_until_stored(KEY, [b"confidential"])
    monkeypatch.setattr(Replica, "erase_moved_shards", erase_nothing)
    await rebalance_until_complete(client, lost_sites=[former_holder.site])
    assert b"confidential" in former_holder.read_disk_bytes()
    await wait_until(lambda: former_holder.log.get_statistics().has_residue)

    await client.log.open_dialogue(KEY).delete()

    await wait_until(lambda: b"confidential" not in former_holder.read_disk_bytes())


@pytest.mark.parametrize("is_same_directory", [True, False])
async def test_old_copy_is_erased_although_the_tombstone_has_expired(
    cluster, tmp_path, timeouts, is_same_directory
):
    timeouts.log.quarantine_interval_s = 0.05
    key, text = "tenant/expired", b"text of an expired deletion"
    node, peer, _ = replicas = cluster.get_replicas(key)
    view = await peer.append_payloads(key, [text])
    await node.wait_until_stored(key, [text])
    # A copy from period 0 stays, because its map does not name the cluster's first cold start.
    while not peer.log.shard_map.period:
        await advance_period(peer.log._environment, time.time(), lifetime_s=0)
    await wait_until(lambda: node.log.shard_map.period)
    await node.stop()
    backup = shutil.copytree(node.config.data_dir, tmp_path / "backup")
    await node.start()
    await view.delete()
    while peer.log.shard_map.first_period < 2:
        await advance_period(peer.log._environment, time.time(), lifetime_s=0)
    await node.stop()
    if not is_same_directory:
        node.config.data_dir.rename(tmp_path / "former")
    shutil.copytree(backup, node.config.data_dir, dirs_exist_ok=True)

    with ignore_marks():
        await node.start()
        await cluster.wait_until_caught_up()

    await wait_until(lambda: all(text not in item.read_disk_bytes() for item in replicas))
    assert (await node.read_dialogue(key)).payloads == []
