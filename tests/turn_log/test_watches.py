"""Deletion watches, on real turn logs."""

import asyncio
import contextlib
import random
from functools import partial

import pytest

from stickymoe.transport.rpc.methods import PeerUnavailableError
from stickymoe.turn_log import watch_client, watch_server
from stickymoe.turn_log.watch_client import WatchClient
from stickymoe.turn_log.watch_server import UPDATE_WATCHES, WatchUpdate
from tests.support.waiting import wait_until

KEY = "alice/d"


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch, timeouts):
    timeouts.log.watch_update_interval_s = 0.02
    timeouts.log.watch_retry_interval_s = 0.02
    monkeypatch.setattr(watch_server, "MAX_KEYS_PER_MESSAGE", 3)
    monkeypatch.setattr(watch_server, "MAX_KEYS_PER_LOOKUP", 2)


class RecordingClient(WatchClient):
    def __init__(self, node):
        self.deleted_keys = set()
        self.updates = []
        call_stream = node.transport.call_stream

        async def record_update(peer, method, update, on_item):
            if method is watch_server.UPDATE_WATCHES:
                self.updates.append((peer, update))
            return await call_stream(peer, method, update, on_item)

        node.transport.call_stream = record_update
        super().__init__(
            node.transport, node.membership, lambda: node.log.shard_map, self.deleted_keys.add
        )

    async def wait_until_registered(self):
        def is_registered():
            subscriptions = self._subscriptions.values()
            return subscriptions and not any(
                item.needs_update or item.is_updating or item.server_id is None
                for item in subscriptions
            )

        await wait_until(is_registered)


@contextlib.asynccontextmanager
async def watch_keys(node, keys):
    client = RecordingClient(node)
    for key in keys:
        client.add_watch(key)
    task = asyncio.create_task(client.update_replicas_periodically())
    try:
        await client.wait_until_registered()
        yield client
    finally:
        assert task.cancel(), task.exception()


def split_nodes(cluster):
    """Return the three replicas of KEY, and the two other nodes."""
    replicas = cluster.get_replicas(KEY)
    return replicas, [node for node in cluster.nodes if node not in replicas]


async def delete_keys(node, keys):
    await asyncio.gather(*(node.log.open_dialogue(key).delete() for key in keys))


async def test_deletions_before_and_after_the_watch_are_reported(cluster):
    holder, deleter, *_ = cluster.nodes
    keys = [f"alice/{index}" for index in range(60)]
    await delete_keys(deleter, keys[:20])
    async with watch_keys(holder, keys) as client:
        await wait_until(lambda: client.deleted_keys == set(keys[:20]))
        await delete_keys(deleter, ["alice/unwatched"])
        await delete_keys(deleter, keys[20:40])
        await wait_until(lambda: client.deleted_keys == set(keys[:40]))


async def test_unchanged_watches_cause_no_traffic(cluster, timeouts):
    async with watch_keys(cluster.nodes[0], [f"alice/{index}" for index in range(60)]) as client:
        client.updates.clear()
        await asyncio.sleep(20 * timeouts.log.watch_update_interval_s)
        assert not client.updates
        client.add_watch(KEY)
        await client.wait_until_registered()
        assert [update.added_keys for _, update in client.updates] == [[KEY]] * 3


async def test_watches_survive_a_restart_of_every_replica(cluster):
    replicas, (holder, deleter) = split_nodes(cluster)
    async with watch_keys(holder, [KEY]) as client:
        for replica in replicas:
            await replica.stop()
            await replica.start()
            await cluster.wait_until_caught_up()
        await delete_keys(deleter, [KEY])
        await wait_until(lambda: client.deleted_keys == {KEY})


async def test_an_isolated_watcher_is_notified_when_it_returns(cluster):
    _, (holder, deleter) = split_nodes(cluster)
    async with watch_keys(holder, [KEY]) as client:
        cluster.isolate_node(holder)
        await delete_keys(deleter, [KEY])
        await deleter.stop()
        assert not client.deleted_keys
        holder.transport.set_blocked_sites([])
        await wait_until(lambda: client.deleted_keys == {KEY})


async def test_a_replica_reports_a_deletion_that_it_learns_by_repair(cluster):
    (lagging, *voters), (holder, deleter) = split_nodes(cluster)
    async with watch_keys(holder, [KEY]) as client:
        holder.transport.set_blocked_sites([node.site for node in voters])
        deleter.transport.set_blocked_sites([lagging.site])
        await delete_keys(deleter, [KEY])
        await wait_until(lambda: client.deleted_keys == {KEY})


async def test_watches_follow_a_shard_to_its_new_replicas(cluster):
    (remaining, *retiring), (holder, deleter) = split_nodes(cluster)
    retiring_sites = [node.site for node in retiring]
    async with watch_keys(holder, [KEY]) as client, asyncio.timeout(120):
        while not (await deleter.log.rebalance_shards(retiring_sites)).is_complete:
            await asyncio.sleep(0.05)
        for node in retiring:
            await node.stop()
        holder.transport.set_blocked_sites([remaining.site])
        await delete_keys(deleter, [KEY])
        await wait_until(lambda: client.deleted_keys == {KEY})


async def test_a_delayed_update_removes_no_watch(cluster):
    _, (holder, deleter) = split_nodes(cluster)
    async with watch_keys(holder, [KEY]) as client:
        for peer, update in list(client.updates):
            delayed = WatchUpdate(update.expected_version, removes_all=True)
            await holder.transport.call_stream(peer, UPDATE_WATCHES, delayed, print)
        await delete_keys(deleter, [KEY])
        await wait_until(lambda: client.deleted_keys == {KEY})


async def test_watches_that_a_duplicate_process_replaces_are_restored(cluster):
    replicas, (holder, deleter) = split_nodes(cluster)
    async with watch_keys(holder, [KEY]) as client:
        for replica in replicas:
            send_update = partial(holder.transport.call_stream, replica.name, UPDATE_WATCHES)
            version = (await send_update(WatchUpdate(None), print)).version
            assert (await send_update(WatchUpdate(version, removes_all=True), print)).is_applied
        await delete_keys(deleter, [KEY])
        await wait_until(lambda: client.deleted_keys == {KEY})


@pytest.mark.parametrize("seed", range(3))
async def test_replicas_converge_on_the_watched_keys_despite_lost_messages(cluster, seed):
    rng, holder = random.Random(seed), cluster.nodes[0]
    keys, watched_keys = [f"alice/{index}" for index in range(30)], set()
    call_stream = holder.transport.call_stream

    def drop_at_random():
        if rng.random() < 0.02 * seed:
            raise PeerUnavailableError("injected message loss")

    async def call_with_losses(*arguments):
        drop_at_random()
        result = await call_stream(*arguments)
        drop_at_random()
        return result

    holder.transport.call_stream = call_with_losses
    async with watch_keys(holder, []) as client:
        for _ in range(20):
            for _ in range(4):
                changed_keys, is_added = rng.sample(keys, rng.randint(1, 20)), rng.random() < 0.5
                for key in changed_keys:
                    (client.add_watch if is_added else client.remove_watch)(key)
                    (watched_keys.add if is_added else watched_keys.discard)(key)
                await asyncio.sleep(rng.choice([0, 0.002, 0.02]))
            await client.wait_until_registered()
            for node in cluster.nodes:
                server = node.log._watch_server
                unsent_removals = client._subscriptions[node.name].removed_keys
                expected = {key for key in watched_keys if node in cluster.get_replicas(key)}
                assert server._watchers[holder.name].watched_keys - unsent_removals == expected


async def test_replicas_are_updated_in_rotation(cluster, monkeypatch):
    monkeypatch.setattr(watch_client, "MIN_UPDATES_PER_INTERVAL", 1)
    client = RecordingClient(cluster.nodes[0])
    updates = asyncio.create_task(client.update_replicas_periodically())
    await client.wait_until_registered()
    client.updates.clear()

    for index in range(100):
        client.add_watch(f"alice/{index}")
    assert len(client._select_replicas()) == 1
    await client.wait_until_registered()

    updates.cancel()
    assert {peer for peer, _ in client.updates} == {node.name for node in cluster.nodes}
