"""Background turns, and following or cancelling a turn from another node."""

import asyncio
import math

import pytest

from stickymoe.client import EventCursor
from stickymoe.errors import (
    BusyError,
    InvalidRequestError,
    NotFoundError,
    TurnConflictError,
    UnavailableError,
)
from stickymoe.schema import TurnRequest
from tests.support.dialogue_cluster import verify_history
from tests.support.event_streams import create_follower_cursor, join_text, read_events
from tests.support.waiting import wait_until

PATH = "/v1/dialogues/d/turns/0"
REQUEST = TurnRequest(message="hello", max_tokens=12)


async def start_turn(cluster, token_count, node=None, **fields):
    cluster.configure_engines(token_limit=token_count)
    turn = (node or cluster.nodes[0]).put_turn("d", 0, **fields)
    await turn.wait_for_tokens(token_count)
    return turn


async def disconnect(cluster, turn):
    """Close the client's connection, and wait until its entry node has noticed."""
    turn.task.cancel()
    await asyncio.wait([turn.task])
    servers = [node.server._runner.server for node in cluster.nodes]
    await wait_until(
        lambda: not any(c._request_in_progress for s in servers for c in s.connections)
    )


async def test_background_turn_is_saved_without_its_client_and_keeps_its_limit(cluster):
    node = cluster.nodes[0]
    await disconnect(cluster, await start_turn(cluster, 3, key="limited", background=True))
    with pytest.raises(BusyError):
        await node.put_turn("other", 0, key="limited")
    cluster.configure_engines(token_limit=math.inf)
    await cluster.wait_until_idle()
    (saved,) = (await node.connect("limited").get_dialogue("d")).turns
    assert (await node.put_turn("d", 0, key="limited")).reply == saved.reply
    assert cluster.count_generations() == 1


async def start_relayed_background_turn(cluster):
    home, entry, other = cluster.nodes
    await home.put_turn("d", 0)
    cluster.configure_engines(token_limit=3)
    turn = entry.put_turn("d", 1, background=True)
    await turn.wait_for_tokens(3)
    await disconnect(cluster, turn)
    assert home.engine.running_count == 1
    return home, entry, other


async def test_background_turn_outlives_its_entry_node(cluster):
    home, entry, other = await start_relayed_background_turn(cluster)
    await entry.stop()
    await wait_until(lambda: not home.dialogues.home._running["alice/d"]._client_count)
    home.engine.token_limit = math.inf
    await wait_until(lambda: not home.dialogues.home.running_turn_count)
    await verify_history(other, "d", 2)


async def test_entry_node_moves_a_background_turn_off_a_lost_home(cluster):
    home, entry, other = await start_relayed_background_turn(cluster)
    await home.stop()
    await wait_until(lambda: entry.engine.requests or other.engine.requests)
    cluster.configure_engines(token_limit=math.inf)
    await cluster.wait_until_idle()
    await verify_history(other, "d", 2)


async def test_failed_background_turn_is_not_found(cluster):
    await disconnect(cluster, await start_turn(cluster, 3, background=True))
    await cluster.nodes[1].client.delete_dialogue("d")
    await cluster.wait_until_idle()
    with pytest.raises(NotFoundError):
        await cluster.nodes[1].client.follow_turn("d", 0)


async def test_follower_gets_a_running_and_a_saved_turn(cluster):
    cluster.configure_engines(forced_reply=b"abEN cdEND e")
    turn, events = await start_turn(cluster, 4, stop=("END",), user="ann"), []
    cursor = create_follower_cursor(TurnRequest(message="hello", stop=("END",)), 1)
    follower = asyncio.create_task(
        cluster.nodes[1].client.follow_turn("d", 0, events.append, cursor)
    )
    await wait_until(lambda: events or follower.done())
    assert (await read_events(cluster.nodes[2], "GET", PATH))[0] == 404
    cluster.configure_engines(token_limit=math.inf)
    saved = await turn
    assert (await follower).reply == saved.reply == "abEN cd"
    assert "".join(event.text for event in events) == saved.reply[1:]

    _, replay = await read_events(cluster.nodes[2], "GET", PATH + "?stream=true", last_event_id=3)
    assert join_text(replay) == saved.reply and {event.id for event in replay} == {None}
    assert (await read_events(cluster.nodes[2], "GET", PATH))[1]["reply"] == saved.reply
    assert cluster.count_generations() == 1


async def follow_until_disconnect(cluster, token_count, **fields):
    """Return a follower's cursor and text after it and the turn's client have disconnected."""
    turn, cursor, events = await start_turn(cluster, token_count, **fields), EventCursor(), []
    follower = asyncio.create_task(
        cluster.nodes[1].client.follow_turn("d", 0, events.append, cursor)
    )
    await wait_until(lambda: sum(event.token_count for event in events) == token_count)
    follower.cancel()
    await disconnect(cluster, turn)
    await cluster.wait_until_idle()
    return cursor, "".join(event.text for event in events)


@pytest.mark.parametrize("fields", [{"message": "other"}, {"seed": 1}, {"system": "other"}])
async def test_follower_does_not_resume_in_the_reply_of_another_request(cluster, fields):
    cursor, _ = await follow_until_disconnect(cluster, 3)
    rival, client = await start_turn(cluster, 5, **fields), cluster.nodes[2].client
    for token_limit in (5, math.inf):
        cluster.configure_engines(token_limit=token_limit)
        if token_limit == math.inf:
            await rival
        with pytest.raises(TurnConflictError, match="Last-Event-ID"):
            await client.follow_turn("d", 0, pytest.fail, cursor)
    status, body = await read_events(
        cluster.nodes[2], "GET", PATH + "?stream=true&resumable=true", last_event_id=3
    )
    assert status == 400 and "Last-Event-ID='3'" in body["error"]["message"]


async def test_follower_resumes_in_the_saved_turn_of_the_same_request(cluster):
    cursor, text = await follow_until_disconnect(cluster, 3, max_tokens=None)
    cluster.configure_engines(token_limit=math.inf)
    saved, events = await cluster.nodes[0].put_turn("d", 0, max_tokens=None), []
    await cluster.nodes[2].client.follow_turn("d", 0, events.append, cursor)
    assert text + "".join(event.text for event in events) == saved.reply


async def test_follower_starts_no_turn_and_sees_no_other_tenant(cluster):
    turn = await start_turn(cluster, 3)
    for key, dialogue_id, index in [("bob", "d", 0), ("alice", "d", 1), ("alice", "unknown", 0)]:
        with pytest.raises(NotFoundError):
            await cluster.nodes[1].connect(key).follow_turn(dialogue_id, index)
    await disconnect(cluster, turn)
    await cluster.wait_until_idle()
    with pytest.raises(NotFoundError):
        await cluster.nodes[1].client.follow_turn("d", 0)
    assert cluster.count_generations() == 1


@pytest.mark.parametrize("keep_tokens", [2, 5, 8])
async def test_cancellation_saves_the_kept_tokens(cluster, keep_tokens):
    full_reply = (await cluster.nodes[0].put_turn("control", 0, key="bob")).reply
    turn, client = await start_turn(cluster, 5, key="limited"), cluster.nodes[1].connect("limited")
    cancellation = asyncio.create_task(client.cancel_turn("d", 0, REQUEST, keep_tokens))
    if keep_tokens > 5:
        running = cluster.nodes[0].dialogues.home._running["limited/d"]
        await wait_until(lambda: running._client_count == 2)
        cluster.configure_engines(token_limit=math.inf)
    saved = await cancellation
    assert (saved.reply, saved.finish_reason) == (full_reply[:keep_tokens], "cancelled")
    if keep_tokens < 5:
        with pytest.raises(TurnConflictError, match="cancelled"):
            await turn
        with pytest.raises(TurnConflictError, match="cancelled"):
            await client.follow_turn("d", 0, cursor=create_follower_cursor(REQUEST, 5))
    else:
        assert (await turn).reply == saved.reply
    assert (await cluster.nodes[2].put_turn("d", 0, key="limited")).reply == saved.reply
    assert (await client.cancel_turn("d", 0, REQUEST, 1)).reply == saved.reply
    (stored,) = (await client.get_dialogue("d")).turns
    assert (stored.max_tokens, stored.keep_tokens) == (12, keep_tokens)


@pytest.mark.parametrize(
    ("keep_tokens", "expected"),
    [(4, ("abEN", "cancelled")), (10, ("abEN cd", "stop")), (11, ("abEN cd", "stop"))],
)
async def test_cancellation_generates_a_turn_that_is_not_running(cluster, keep_tokens, expected):
    cluster.configure_engines(forced_reply=b"abEN cdEND e")
    request = TurnRequest(message="hello", max_tokens=12, stop=("END",))
    saved = await cluster.nodes[0].client.cancel_turn("d", 0, request, keep_tokens)
    assert (saved.reply, saved.finish_reason) == expected


async def test_cancellation_of_another_request_is_refused(cluster):
    turn, client = await start_turn(cluster, 3), cluster.nodes[1].client
    for fields in ({"message": "other"}, {"message": "hello", "user": "ann"}):
        with pytest.raises(TurnConflictError):
            await client.cancel_turn("d", 0, TurnRequest(max_tokens=12, **fields), 1)
    with pytest.raises(InvalidRequestError, match="keep_tokens=0"):
        await client.cancel_turn("d", 0, REQUEST, 0)
    cluster.configure_engines(token_limit=math.inf)
    assert (await turn).finish_reason == "length"
    with pytest.raises(TurnConflictError):
        await client.cancel_turn("d", 0, TurnRequest(message="other"), 1)


async def test_background_turn_reports_a_failure_to_a_waiting_client(cluster):
    cluster.configure_engines(refusal=UnavailableError("no expert"))
    with pytest.raises(UnavailableError, match="no expert"):
        await cluster.nodes[0].put_turn("d", 0, background=True, stream=False)
