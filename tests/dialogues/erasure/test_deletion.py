"""A deleted dialogue leaves no state, also on nodes that its log does not name as homes."""

import asyncio
import math

import pytest

from stickymoe.errors import NotFoundError
from stickymoe.turn_log.service import DialogueLog, TurnLog
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until

KEY = "alice/d"


def has_state(node):
    return bool(node.engine.caches or node.dialogues.home.list_dialogues())


async def test_a_turn_that_is_cancelled_before_its_takeover(cluster, monkeypatch):
    first, second, _ = cluster.nodes
    first.engine.token_limit = 0
    with monkeypatch.context() as patch:
        patch.setattr(DialogueLog, "take_over", lambda _view: asyncio.Future())
        turn = first.put_turn("d", 0)
        await wait_until(lambda: first.engine.caches)
        turn.task.cancel()
        await cluster.wait_until_idle()
    assert (await second.put_turn("d", 0)).home == second.site
    await second.client.delete_dialogue("d")
    await wait_until(lambda: not any(map(has_state, cluster.nodes)))


async def test_a_home_that_loses_its_slot_to_another(cluster):
    loser, winner, _ = cluster.nodes
    loser.engine.token_limit = 0
    turn = loser.put_turn("d", 0)
    await wait_until(lambda: loser.dialogues.get_status()["active_dialogues"])  # Its takeover.
    await winner.log.open_dialogue(KEY).take_over()
    await winner.put_turn("d", 0)
    loser.engine.token_limit = math.inf
    assert (await turn).home == winner.site
    await winner.client.delete_dialogue("d")
    await wait_until(lambda: not any(map(has_state, cluster.nodes)))


async def test_a_new_home_that_saves_a_turn_during_the_deletion(cluster, monkeypatch):
    old_home, new_home, entry = cluster.nodes
    await old_home.put_turn("d", 0)

    async def move_and_delete(view):
        await new_home.log.open_dialogue(KEY).take_over()
        assert (await new_home.put_turn("d", 1)).home == new_home.site
        await delete(view)

    delete = DialogueLog.delete
    monkeypatch.setattr(DialogueLog, "delete", move_and_delete)
    await entry.client.delete_dialogue("d")
    await wait_until(lambda: not any(map(has_state, cluster.nodes)))


async def test_a_copy_at_a_node_that_the_log_never_named(cluster):
    home, target, entry = cluster.nodes
    await home.put_turn("d", 0)
    assert await home.copier.send_cache(target.config.name, KEY)
    entry.transport.set_blocked_sites([target.site])
    await entry.client.delete_dialogue("d")
    await entry.stop()
    await wait_until(lambda: not any(map(has_state, cluster.nodes)))


async def test_a_running_first_turn_is_aborted(cluster):
    home, entry, _ = cluster.nodes
    home.engine.token_limit = 1
    turn = home.put_turn("d", 0)
    await turn.wait_for_tokens(1)
    await entry.client.delete_dialogue("d")
    with pytest.raises(NotFoundError, match="deleted"):
        await turn
    assert not has_state(home)


async def test_a_purge_that_precedes_the_quorum_read_reports_an_earlier_deletion(
    cluster, monkeypatch
):
    home = cluster.nodes[0]
    await home.client.delete_dialogue("d")
    monkeypatch.setattr(DialogueLog, "read", lambda _view: asyncio.Future())
    with pytest.raises(NotFoundError, match=r"was deleted$"):
        await home.put_turn("d", 0)


async def cancel_first_turn(cluster, home):
    home.engine.token_limit = 1
    turn = home.put_turn("d", 0)
    await turn.wait_for_tokens(1)
    turn.task.cancel()
    await cluster.wait_until_idle()
    home.engine.token_limit = math.inf


async def test_a_home_keeps_the_cache_of_a_cancelled_first_turn_for_its_retry(cluster, timeouts):
    timeouts.dialogues.release_delay_s = 0
    timeouts.dialogues.unsaved_cache_ttl_s = 3
    home = cluster.nodes[0]
    await cancel_first_turn(cluster, home)
    await asyncio.sleep(0.2)
    assert (await home.put_turn("d", 0)).usage.cached_tokens > 0
    await asyncio.sleep(3)
    assert KEY in home.engine.caches


@pytest.mark.parametrize("is_isolated", [False, True])
async def test_the_cache_of_a_dialogue_that_is_never_saved_expires(cluster, timeouts, is_isolated):
    timeouts.dialogues.release_delay_s = 0.2
    timeouts.dialogues.unsaved_cache_ttl_s = 0.5
    home = cluster.nodes[0]
    await cancel_first_turn(cluster, home)
    home.set_isolated(is_isolated)
    await wait_until(lambda: not has_state(home))


async def test_a_retired_node_drops_its_standby_copies_when_drained(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(4)) as cluster:
        home, standby, *_ = cluster.nodes
        await home.put_turn("d", 0)
        assert await home.copier.send_cache(standby.config.name, KEY, is_standby=True)
        standby.dialogues.drainer.set_draining(True)
        async with asyncio.timeout(120):
            while not (await home.log.rebalance_shards([standby.site])).is_complete:
                await asyncio.sleep(0.05)
        await wait_until(lambda: not standby.engine.caches)
        assert KEY in home.engine.caches


async def test_a_fenced_process_drops_its_caches(cluster, monkeypatch):
    """Its successor gets the notifications of later deletions."""
    home = cluster.nodes[0]
    await home.put_turn("d", 0)
    assert has_state(home)
    monkeypatch.setattr(TurnLog, "is_fenced", property(lambda log: log is home.log))
    await wait_until(lambda: not has_state(home))
