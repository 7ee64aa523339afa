"""A deleted dialogue leaves no state, also on nodes that its log does not name as homes."""

import asyncio
import math

import pytest

from stickymoe.turn_log.service import DialogueLog
from tests.support.waiting import wait_until

KEY = "alice/d"


@pytest.fixture(autouse=True)
def disable_standby_purges(monkeypatch):
    """With three nodes, a purge of the standby nodes would hide a missed one."""
    monkeypatch.setattr("stickymoe.dialogues.selection.select_standby_nodes", lambda *_: [])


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
    assert not any(map(has_state, cluster.nodes))


async def test_a_home_keeps_the_cache_of_a_cancelled_first_turn(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.RELEASE_DELAY_S", 0)
    home = cluster.nodes[0]
    home.engine.token_limit = 1
    turn = home.put_turn("d", 0)
    await turn.wait_for_tokens(1)
    turn.task.cancel()
    await cluster.wait_until_idle()
    await asyncio.sleep(0.2)
    assert KEY in home.engine.caches
