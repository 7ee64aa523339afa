"""An id or an idempotency key is usable again once its tombstone has expired, and only then."""

import time

import openai
import pytest

from stickymoe.errors import NotFoundError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.core.expiry import advance_period
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.service import SECONDS_PER_DAY
from tests.support.configs import create_nearest_home_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until
from tests.turn_log.test_rebalance import rebalance_until_complete

KEY = "alice/a"


@pytest.fixture
async def cluster(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        yield cluster


async def end_period(log):
    """Expire the tombstones of all earlier periods, once the replicas agree on them."""
    while not await advance_period(log._environment, time.time(), lifetime_s=0):
        pass


async def expire_tombstones(nodes):
    log = nodes[0].log
    last_period = log.shard_map.period
    while log.shard_map.first_period <= last_period:
        await end_period(log)
    await wait_until(lambda: all(node.log.shard_map.first_period > last_period for node in nodes))


async def list_ids(node, user):
    return [item.id for item in (await node.client.list_dialogues(PageQuery(user))).data]


async def count_heads(node, key):
    query = "SELECT count(*) FROM heads WHERE key = ?"
    worker = node.log._worker
    return await worker.run_job(
        lambda _: worker.store.connection.execute(query, [key]).fetchone()[0]
    )


async def test_tombstone_lasts_its_lifetime_and_then_leaves_every_disk(tmp_path, timeouts):
    timeouts.log.min_expiry_interval_s = 0.1
    lifetime_s = 3
    topology = create_nearest_home_topology(3, tombstone_days=lifetime_s / SECONDS_PER_DAY)
    async with run_dialogue_cluster(tmp_path, topology, timeouts) as cluster:
        node = cluster.nodes[0]
        await node.put_turn("a", 0, "first")
        start_s = time.time()
        await node.client.delete_dialogue("a")

        while sum([await count_heads(item, KEY) for item in cluster.nodes]):
            period = node.log.shard_map.period
            await wait_until(lambda period=period: node.log.shard_map.period > period)

        assert time.time() - start_s > lifetime_s
        await node.put_turn("a", 0, "second")
        assert [turn.message for turn in (await node.client.get_dialogue("a")).turns] == ["second"]


async def test_status_shows_that_tombstones_wait_for_a_replica(tmp_path, timeouts):
    timeouts.log.min_expiry_interval_s = 0.1
    topology = create_nearest_home_topology(3, tombstone_days=3 / SECONDS_PER_DAY)
    async with run_dialogue_cluster(tmp_path, topology, timeouts) as cluster:
        absent, *others = cluster.nodes

        def is_blocked():
            return any(node.log.get_statistics().is_expiry_blocked for node in others)

        absent.set_isolated(True)
        await wait_until(is_blocked)
        period = others[0].log.shard_map.period

        absent.set_isolated(False)

        await wait_until(lambda: others[0].log.shard_map.period > period and not is_blocked())


async def test_reused_id_is_listed_and_erased_with_its_caches(cluster):
    first, second, *_ = nodes = cluster.nodes
    for message in ("first", "second", "third"):
        await first.put_turn("a", 0, message, user="ann")
        assert await list_ids(second, "ann") == ["a"]
        assert [turn.message for turn in (await second.client.get_dialogue("a")).turns] == [message]

        await second.client.erase_dialogues("ann")

        with pytest.raises(NotFoundError):
            await first.put_turn("a", 0, message)
        assert await list_ids(first, "ann") == []
        await wait_until(lambda: not any(KEY in node.engine.caches for node in nodes))
        await expire_tombstones(nodes)


async def test_erasure_leaves_an_id_that_another_end_user_has_reused(cluster):
    node = cluster.nodes[0]
    await node.put_turn("a", 0, user="ann")
    await node.client.erase_dialogues("ann")
    await expire_tombstones(cluster.nodes)
    await node.put_turn("a", 0, user="bob")

    await node.client.erase_dialogues("ann")

    assert (await list_ids(node, "ann"), await list_ids(node, "bob")) == ([], ["a"])


async def test_idempotency_key_is_free_again_and_its_new_turn_is_erased(cluster):
    node, headers = cluster.nodes[0], {"Idempotency-Key": "key"}

    def send_request(text):
        return TurnSender("chat", False).send(node, build_messages(text), 12, headers, user="ann")

    for text in ("first", "second"):
        await send_request(text)
        assert len(await list_ids(node, "ann")) == 1
        await node.client.erase_dialogues("ann")
        with pytest.raises(openai.NotFoundError):
            await send_request(text)
        await expire_tombstones(cluster.nodes)


async def test_home_that_was_away_drops_the_cache_and_the_turns(cluster):
    home, *others = cluster.nodes
    await home.put_turn("a", 0, "deleted")
    home.set_isolated(True)
    await rebalance_until_complete(others[0], lost_sites=[home.site])
    await others[0].client.delete_dialogue("a")
    await expire_tombstones(others)
    assert KEY in home.engine.caches

    home.set_isolated(False)

    await wait_until(lambda: KEY not in home.engine.caches)
    with pytest.raises(NotFoundError):
        await home.client.get_dialogue("a")
    await home.put_turn("a", 0, "new")
    assert [turn.message for turn in (await home.client.get_dialogue("a")).turns] == ["new"]


async def test_expiry_of_older_tombstones_fails_no_deletion(cluster, monkeypatch):
    log, try_purge = cluster.nodes[0].log, Proposer._try_purge
    await end_period(log)

    async def purge_and_end_period(proposer):
        monkeypatch.setattr(Proposer, "_try_purge", try_purge)
        is_purged = await try_purge(proposer)
        await end_period(log)
        return is_purged

    monkeypatch.setattr(Proposer, "_try_purge", purge_and_end_period)
    await (view := log.open_dialogue(KEY)).delete()

    assert view.is_deleted and log.shard_map.first_period == 1
