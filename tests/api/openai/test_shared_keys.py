"""Two people send one `Idempotency-Key`, and the first request stops before it is saved."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.errors import NotFoundError, UnavailableError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import MODEL_NAME, TurnSender, build_messages, create_client
from tests.support.waiting import wait_until

HELLO = build_messages("hello")
KEY = {"Idempotency-Key": "key"}


def has_indexed_turn(cluster):
    homes = [node.dialogues.home for node in cluster.nodes]
    return any(turn.is_indexed for home in homes for turn in home._running.values())


async def stop_request(cluster, **fields):
    """Return the `X-Dialogue-Id` of a stream whose client disconnects in mid-reply."""
    cluster.configure_engines(token_limit=50)
    async with (
        create_client(cluster.nodes[0].url) as client,
        await client.responses.create(
            model=MODEL_NAME,
            input="stopped",
            max_output_tokens=100,
            stream=True,
            extra_headers=KEY,
            **fields,
        ) as stream,
    ):
        await anext(stream)
        if fields.get("user"):
            await wait_until(lambda: has_indexed_turn(cluster))
    await cluster.wait_until_idle()
    return stream.response.headers["X-Dialogue-Id"]


async def start_request(cluster, **fields):
    sender = TurnSender("chat", is_streamed=True)
    task = asyncio.create_task(sender.send(cluster.nodes[1], HELLO, 100, KEY, **fields))
    await wait_until(lambda: sender.deltas)
    return task


async def check_id_is_unusable(node, public_id):
    with pytest.raises(NotFoundError):
        await node.client.get_dialogue(public_id)
    with pytest.raises(NotFoundError):
        await node.put_turn(public_id, 1)
    for index in range(2):
        with pytest.raises(NotFoundError):
            await node.client.follow_turn(public_id, index)
    await node.client.delete_dialogue(public_id)


@pytest.mark.parametrize("has_users", [False, True])
async def test_stopped_id_does_not_reach_the_saved_turn(cluster, sender, has_users):
    node = cluster.nodes[2]
    stopped_id = await stop_request(cluster, user="ann" if has_users else None)
    fields = {"headers": KEY, "user": "ben" if has_users else None}
    saved = await sender.send(node, HELLO, **fields)
    await node.put_turn(saved.dialogue_id, 1)
    for public_id in (stopped_id, parse_public_id(stopped_id)[0]):
        await check_id_is_unusable(node, public_id)
    await node.client.erase_dialogues("ann")
    assert len((await node.client.get_dialogue(saved.dialogue_id)).turns) == 2
    assert await sender.send(node, HELLO, **fields) == saved
    listed_ids = [item.id for item in (await node.client.list_dialogues(PageQuery("ben"))).data]
    assert listed_ids == [saved.dialogue_id] * has_users
    await node.client.delete_dialogue(saved.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await sender.send(node, HELLO, **fields)


async def test_stopped_id_does_not_reach_the_running_turn(cluster):
    stopped_id = await stop_request(cluster)
    task = await start_request(cluster)
    for node in cluster.nodes:
        await check_id_is_unusable(node, stopped_id)
    cluster.configure_engines(token_limit=math.inf)
    await node.client.get_dialogue((await task).dialogue_id)


@contextlib.asynccontextmanager
async def run_at_two_homes(cluster, monkeypatch):
    """Yield a stream at node 0, and the task of another request that has taken over at node 1."""
    for node in cluster.nodes[:2]:
        name, balancer = node.config.name, node.dialogues.balancer
        monkeypatch.setattr(balancer, "select_home", lambda *_, name=name: name)
        monkeypatch.setattr(balancer, "can_follow_hint", lambda hint, _, name=name: hint == name)
    cluster.configure_engines(token_limit=50)
    async with (
        create_client(cluster.nodes[0].url) as client,
        await client.responses.create(
            model=MODEL_NAME, input="deleted", max_output_tokens=100, stream=True, extra_headers=KEY
        ) as stream,
    ):
        yield stream, await start_request(cluster)


async def test_deletion_stops_a_request_at_a_former_home(cluster, monkeypatch):
    client = cluster.nodes[2].client
    async with run_at_two_homes(cluster, monkeypatch) as (stream, other_request):
        await client.delete_dialogue(stream.response.headers["X-Dialogue-Id"])
        cluster.nodes[0].engine.token_limit = math.inf
        with pytest.raises(openai.APIError, match="deleted"):
            [event async for event in stream]
        assert not cluster.nodes[0].engine.caches
        cluster.configure_engines(token_limit=math.inf)
        await client.get_dialogue((await other_request).dialogue_id)


async def test_deletion_waits_for_the_append_of_a_former_home(cluster, monkeypatch):
    client, append = cluster.nodes[2].client, DialogueLog.append
    is_appending, may_append = asyncio.Event(), asyncio.Event()

    async def append_later(*arguments):
        is_appending.set()
        await may_append.wait()
        return await append(*arguments)

    async with run_at_two_homes(cluster, monkeypatch) as (stream, other_request):
        monkeypatch.setattr(DialogueLog, "append", append_later)
        cluster.nodes[0].engine.token_limit = math.inf
        await is_appending.wait()
        home = cluster.nodes[0].dialogues.home
        get_running_turn = home.get_running_turn
        monkeypatch.setattr(
            home, "get_running_turn", lambda key: may_append.set() or get_running_turn(key)
        )
        public_id = stream.response.headers["X-Dialogue-Id"]
        await client.delete_dialogue(public_id)
        may_append.set()
        await wait_until(lambda: not home.running_turn_count)
        with pytest.raises(NotFoundError):
            await client.get_dialogue(public_id)
        cluster.configure_engines(token_limit=math.inf)
        await asyncio.gather(other_request, return_exceptions=True)


async def test_deletion_is_refused_while_a_former_home_is_unreachable(cluster, monkeypatch):
    client = cluster.nodes[2].client
    async with run_at_two_homes(cluster, monkeypatch) as (stream, other_request):
        public_id = stream.response.headers["X-Dialogue-Id"]
        cluster.nodes[0].set_isolated(True)
        with pytest.raises(UnavailableError, match="Idempotency-Key"):
            await client.delete_dialogue(public_id)
        cluster.nodes[1].engine.token_limit = math.inf
        saved = await other_request
        await client.delete_dialogue(public_id)
        await client.get_dialogue(saved.dialogue_id)


async def test_erasure_does_not_stop_the_running_turn_of_another_end_user(cluster):
    client = cluster.nodes[0].client
    await stop_request(cluster, user="ann")
    task = await start_request(cluster, user="ben")
    with pytest.raises(UnavailableError, match="Idempotency-Key"):
        await client.erase_dialogues("ann")
    cluster.configure_engines(token_limit=math.inf)
    saved = await task
    await client.erase_dialogues("ann")
    await client.get_dialogue(saved.dialogue_id)


async def test_deleted_id_of_a_stopped_request_is_never_saved(cluster):
    await cluster.nodes[1].client.delete_dialogue(await stop_request(cluster))
    with pytest.raises(openai.NotFoundError):
        await stop_request(cluster)


@pytest.mark.xfail(strict=True, raises=openai.NotFoundError, reason="the tombstone covers the key")
async def test_deleting_a_stopped_id_leaves_its_key_to_another_request(cluster):
    await cluster.nodes[1].client.delete_dialogue(await stop_request(cluster))
    await TurnSender("chat", is_streamed=False).send(cluster.nodes[0], HELLO, headers=KEY)
