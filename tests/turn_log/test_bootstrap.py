"""A new shard map is created only if no node has one."""

import asyncio
from contextlib import closing

import pytest

from stickymoe.turn_log.core.recovery.messages import Commit
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP
from stickymoe.turn_log.log_file import LogFile
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import WAIT_TIMEOUT_S, LogCluster
from tests.support.log_histories import recover_cluster
from tests.support.log_stores import write_payload
from tests.support.waiting import wait_until


@pytest.mark.parametrize("has_surviving_map", [False, True])
async def test_empty_nodes_wait_for_every_other_node(
    tmp_path, monkeypatch, timeouts, has_surviving_map
):
    timeouts.log.recovery_poll_interval_s = 0.05
    cluster = LogCluster(create_node_configs(tmp_path, create_topology(3)), timeouts)
    cluster.retry_progress_requests(monkeypatch)
    first, second, last = cluster.nodes
    try:
        await asyncio.gather(first.start(is_joining=True), second.start(is_joining=True))
        task = asyncio.create_task(first.log.recovery.create_first_timeline())
        await asyncio.wait([task], timeout=0.5)
        assert not task.done() and not first.log.shard_map.shards
        await last.start(is_joining=not has_surviving_map)
        await wait_until(task.done, WAIT_TIMEOUT_S)
        assert bool(first.log.shard_map.timeline) != has_surviving_map
        if has_surviving_map:  # The two empty disks may have held turns.
            await wait_until(lambda: last.log.get_statistics().needs_recovery)
            await recover_cluster(cluster, accept_data_loss=True)
        await cluster.wait_until_caught_up()
        await second.append_payloads("alice/d", [b"turn"])
    finally:
        await cluster.stop()


async def test_only_the_last_node_of_a_new_cluster_waits_for_the_catch_up(
    tmp_path, monkeypatch, timeouts
):
    """`sync_start_s` must end neither wait."""
    timeouts.log.sync_start_s = 3600
    cluster = LogCluster(create_node_configs(tmp_path, create_topology(3)), timeouts)
    cluster.retry_progress_requests(monkeypatch)
    first, second, last = cluster.nodes
    try:
        for node in (first, second):
            await node.start(is_joining=True)
            await asyncio.wait_for(node.log.wait_for_first_syncs(), WAIT_TIMEOUT_S)
        await last.start(is_joining=True)
        task = asyncio.create_task(first.log.recovery.create_first_timeline())
        await asyncio.wait_for(last.log.wait_for_first_syncs(), WAIT_TIMEOUT_S)

        assert [node.log.catching_up_shards for node in cluster.nodes] == [0, 0, 0]
        await task
    finally:
        await cluster.stop()


@pytest.mark.parametrize("is_frozen_before_wait", [False, True])
async def test_last_node_waits_for_a_peer_that_has_not_committed_the_first_map(
    tmp_path, monkeypatch, timeouts, is_frozen_before_wait
):
    """The frozen peer refuses `GetProgress`, which must not count as being unreachable."""
    timeouts.log.sync_start_s, timeouts.log.call_s = 3600, WAIT_TIMEOUT_S
    monkeypatch.setattr("stickymoe.turn_log.recovery_service.COMMIT_POLL_INTERVAL_S", 3600)
    cluster = LogCluster(create_node_configs(tmp_path, create_topology(3)), timeouts)
    first, second, last = cluster.nodes
    may_commit = asyncio.Event()
    try:
        for node in cluster.nodes:
            await node.start(is_joining=True)
        call = first.log.recovery.call

        async def call_with_delayed_commit(name, request):
            if name == second.name and isinstance(request, Commit):
                await may_commit.wait()
            return await call(name, request)

        monkeypatch.setattr(first.log.recovery, "call", call_with_delayed_commit)
        creation = asyncio.create_task(first.log.recovery.create_first_timeline())
        if is_frozen_before_wait:
            await wait_until(lambda: last.log.shard_map.shards, WAIT_TIMEOUT_S)
        first_syncs = asyncio.create_task(last.log.wait_for_first_syncs())
        await wait_until(lambda: last.log.shard_map.shards, WAIT_TIMEOUT_S)
        await asyncio.wait([first_syncs], timeout=1)
        assert not first_syncs.done()

        may_commit.set()
        await asyncio.wait_for(first_syncs, WAIT_TIMEOUT_S)
        assert [node.log.catching_up_shards for node in cluster.nodes] == [0, 0, 0]
        await creation
    finally:
        await cluster.stop()


async def test_log_that_lost_its_map_keeps_its_turns(cluster):
    node = cluster.get_replicas("alice/d")[0]
    cluster.isolate_node(node)
    await node.run_on_store(lambda store: write_payload(store, "alice/d", b"only copy"))
    await node.stop()
    with closing(LogFile(node.config.data_dir).open_store()) as store:
        store.commit_shard_map(UNKNOWN_SHARD_MAP)

    await node.start(is_joining=True)

    await cluster.wait_until_caught_up()
    await recover_cluster(cluster, accept_data_loss=True)
    assert (await node.read_dialogue("alice/d")).payloads == [b"only copy"]
