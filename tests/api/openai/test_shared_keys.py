"""Two people send one `Idempotency-Key`, and the first request stops before it is saved."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.errors import NotFoundError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.service import DialogueLog
from tests.support.dialogue_cluster import verify_history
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


async def test_deletion_precedes_a_delayed_append_of_a_former_home(cluster, monkeypatch):
    client, append = cluster.nodes[2].client, DialogueLog.append
    is_appending, may_append = asyncio.Event(), asyncio.Event()

    async def append_later(*arguments):
        is_appending.set()
        await may_append.wait()
        return await append(*arguments)

    async with run_at_two_homes(cluster, monkeypatch) as (stream, other_request):
        monkeypatch.setattr(DialogueLog, "append", append_later)
        monkeypatch.setattr(cluster.nodes[0].dialogues.home, "purge", lambda _key: None)
        cluster.nodes[0].engine.token_limit = math.inf
        await is_appending.wait()
        public_id = stream.response.headers["X-Dialogue-Id"]
        await client.delete_dialogue(public_id)
        may_append.set()
        with pytest.raises(openai.APIError, match="deleted"):
            [event async for event in stream]
        with pytest.raises(NotFoundError):
            await client.get_dialogue(public_id)
        cluster.configure_engines(token_limit=math.inf)
        await client.get_dialogue((await other_request).dialogue_id)


async def test_unreachable_former_home_neither_delays_a_deletion_nor_saves_the_turn(
    cluster, monkeypatch
):
    client, former_home = cluster.nodes[2].client, cluster.nodes[0]
    async with run_at_two_homes(cluster, monkeypatch) as (stream, other_request):
        public_id = stream.response.headers["X-Dialogue-Id"]
        former_home.set_isolated(True)
        await client.delete_dialogue(public_id)
        former_home.set_isolated(False)
        await cluster.wait_until_converged()
        former_home.engine.token_limit = math.inf
        with pytest.raises(openai.APIError, match="deleted"):
            [event async for event in stream]
        await wait_until(lambda: not former_home.engine.caches)
        cluster.configure_engines(token_limit=math.inf)
        await client.get_dialogue((await other_request).dialogue_id)


async def prepare_deletion(cluster, is_erasure):
    """Stop a request of ann, and return a function that deletes its id or erases her."""
    public_id, client = await stop_request(cluster, user="ann"), cluster.nodes[2].client
    return lambda: (
        client.erase_dialogues("ann") if is_erasure else client.delete_dialogue(public_id)
    )


async def check_stopped_request_is_deleted(cluster):
    with pytest.raises(openai.NotFoundError):
        await stop_request(cluster, user="ann")


@pytest.mark.parametrize("is_erasure", [False, True])
async def test_deletion_does_not_stop_the_running_turn_of_another_request(cluster, is_erasure):
    delete = await prepare_deletion(cluster, is_erasure)
    task = await start_request(cluster, user="ben")
    await delete()
    cluster.configure_engines(token_limit=math.inf)
    saved = await task
    await delete()
    await cluster.nodes[0].client.get_dialogue(saved.dialogue_id)
    await check_stopped_request_is_deleted(cluster)


@pytest.mark.parametrize("is_erasure", [False, True])
async def test_deleted_request_is_not_saved_after_the_other_one_stops(cluster, is_erasure):
    delete = await prepare_deletion(cluster, is_erasure)
    task = await start_request(cluster, user="ben")
    await delete()
    task.cancel()
    await cluster.wait_until_idle()
    await check_stopped_request_is_deleted(cluster)


@pytest.mark.parametrize("is_erasure", [False, True])
async def test_deleting_a_stopped_request_leaves_its_key_to_another(cluster, sender, is_erasure):
    delete, node = await prepare_deletion(cluster, is_erasure), cluster.nodes[1]
    await delete()
    assert not any(item.engine.caches for item in cluster.nodes)
    await check_stopped_request_is_deleted(cluster)
    fields = {"headers": KEY, "user": "ben" if is_erasure else "ann"}
    saved = await sender.send(node, HELLO, **fields)
    assert await sender.send(cluster.nodes[0], HELLO, **fields) == saved
    await node.put_turn(saved.dialogue_id, 1)
    await verify_history(node, saved.dialogue_id, 2)


async def test_later_turn_of_an_erased_end_user_is_erased_again(cluster):
    delete, node = await prepare_deletion(cluster, is_erasure=True), cluster.nodes[1]
    await delete()
    saved = await TurnSender("chat", is_streamed=False).send(node, HELLO, headers=KEY)
    await node.put_turn(saved.dialogue_id, 1, user="ann")
    await delete()
    with pytest.raises(NotFoundError):
        await node.client.get_dialogue(saved.dialogue_id)


async def test_deleted_previous_response_leaves_the_key_to_another_request(cluster):
    node, sender = cluster.nodes[1], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "first")
    await stop_request(cluster, extra_body={"previous_response_id": first.id})
    await node.client.delete_dialogue(first.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await stop_request(cluster, extra_body={"previous_response_id": first.id})
    await sender.send(node, HELLO, headers=KEY)
