"""A reply survives the reset of the connection between its entry node and its home."""

import math

import pytest

from stickymoe.dialogues.events import Tokens
from stickymoe.dialogues.relay.reply_stream import ReplyStream
from tests.support.dialogue_cluster import verify_history
from tests.support.waiting import wait_until


async def start_relayed_turn(cluster, **fields):
    home = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    entry = next(node for node in cluster.nodes if node is not home)
    home.engine.token_limit = 5
    turn = entry.put_turn("d", 1, **fields)
    await wait_until(lambda: home.engine.running_count)
    return home, entry, turn


@pytest.mark.parametrize("is_paced", [False, True])
async def test_a_reset_link_rejoins_the_same_generation(cluster, is_paced):
    cluster.configure_engines(is_paced=is_paced)
    home, entry, turn = await start_relayed_turn(cluster)
    for token_count in (5, 7, 9):
        home.engine.token_limit = token_count
        await turn.wait_for_tokens(token_count)
        home.transport.close_incoming_connections("a test's reset")
    home.engine.token_limit = math.inf
    assert (await turn).home == home.site
    assert cluster.count_generations() == 2
    assert entry.dialogues.get_turn_counts()["home_failures"] == 0
    await verify_history(entry, "d", 2)


async def test_a_home_ends_the_turn_of_an_entry_node_that_does_not_rejoin(cluster):
    home, entry, turn = await start_relayed_turn(cluster)
    await turn.wait_for_tokens(5)
    await entry.transport.close()
    await wait_until(lambda: not home.engine.running_count)
    turn.task.cancel()
    await verify_history(home, "d", 1)


async def test_a_new_home_gets_the_tokens_that_the_lost_one_has_sent(cluster):
    home, entry, turn = await start_relayed_turn(cluster)
    await turn.wait_for_tokens(5)
    await home.stop()
    complete = await turn
    (request,) = cluster.get_node(complete.home).engine.requests
    assert bytes(request.forced_token_ids).decode() == complete.reply[:5]
    await verify_history(entry, "d", 2)


async def test_a_second_client_gets_all_but_the_last_batch_at_once(cluster, monkeypatch):
    cluster.configure_engines(is_paced=True)
    _, entry, turn = await start_relayed_turn(cluster)
    await turn.wait_for_tokens(5)
    events, handle_event = [], ReplyStream.handle_event
    monkeypatch.setattr(
        ReplyStream, "handle_event", lambda *call: (events.append(call[1]), handle_event(*call))
    )
    duplicate = entry.put_turn("d", 1)
    await duplicate.wait_for_tokens(5)
    (batch,) = (event for event in events if isinstance(event, Tokens))
    assert (len(batch.token_ids), batch.is_paced, batch.repeated_count) == (5, True, 4)
    cluster.configure_engines(token_limit=math.inf)
    assert (await duplicate).reply == (await turn).reply
