"""Turns leave a node that reports that it is slow."""

import math

import pytest

from stickymoe.errors import BusyError, UnavailableError
from tests.support.dialogue_cluster import verify_history
from tests.support.waiting import wait_until


async def set_slow(cluster, node, is_slow=True):
    node.membership.set_slow(is_slow)
    name = node.config.name
    await wait_until(lambda: all(n.membership.is_slow(name) == is_slow for n in cluster.nodes))


async def test_relayed_stream_continues_on_a_new_home(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 5
    turn = entry.put_turn("d", 1)
    await turn.wait_for_tokens(5)
    home.membership.set_slow(True)
    assert (await turn).home != home.site
    await verify_history(entry, "d", 2)
    await cluster.wait_until_idle()


async def test_idle_dialogue_moves_without_a_call_to_its_home_and_stays_moved(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    await set_slow(cluster, home)
    new_site = (await entry.put_turn("d", 1)).home
    assert new_site != home.site
    assert entry.dialogues.get_turn_counts()["home_failures"] == 0
    await set_slow(cluster, home, False)
    assert (await home.put_turn("d", 2)).home == new_site
    await verify_history(home, "d", 3)


@pytest.mark.parametrize("is_streamed", [True, False])
async def test_entry_node_ends_and_refuses_turns_until_it_recovers(cluster, is_streamed):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 5
    turn = entry.put_turn("d", 1, stream=is_streamed)
    await wait_until(lambda: home.engine.running_count)
    await set_slow(cluster, entry)
    for failed_turn in (turn, entry.put_turn("new", 0)):
        with pytest.raises(UnavailableError, match=f"{entry.config.name} is slow"):
            await failed_turn
    assert not await entry.client.is_ready()
    await verify_history(entry, "d", 1)
    await cluster.wait_until_idle()
    await set_slow(cluster, entry, False)
    home.engine.token_limit = math.inf
    assert await entry.client.is_ready()
    assert (await entry.put_turn("d", 1)).home == home.site


async def test_busy_after_a_shed_turn_is_reported_as_unavailable(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 0
    turn = entry.put_turn("d", 1)
    await wait_until(lambda: home.engine.running_count)
    cluster.configure_engines(refusal=BusyError("rebuild budget"))
    home.membership.set_slow(True)
    with pytest.raises(UnavailableError, match="replacement is busy"):
        await turn


async def test_restarted_node_is_not_slow(cluster):
    node, other, _ = cluster.nodes
    await set_slow(cluster, node)
    await node.stop()
    await wait_until(lambda: not other.membership.is_alive(node.config.name))
    await node.start()
    await wait_until(lambda: other.membership.is_available(node.config.name))


async def test_a_slow_entry_node_replays_a_saved_turn(cluster):
    home, entry, _ = cluster.nodes
    expected = await home.put_turn("d", 0)
    await set_slow(cluster, entry)
    assert (await entry.put_turn("d", 0)).reply == expected.reply
