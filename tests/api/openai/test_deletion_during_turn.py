"""A request whose dialogue is deleted while it runs does not save its history in a branch."""

import asyncio
import math

import openai
import pytest

from stickymoe.dialogues.prompt_log import PromptLogs
from stickymoe.errors import UnavailableError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.watch_client import WatchClient
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until

SENDER = TurnSender("chat", is_streamed=False)


@pytest.fixture(params=[None, {"Idempotency-Key": "key"}], ids=["unkeyed", "keyed"])
def fields(request):
    return {"headers": request.param, "user": "ann"}


@pytest.fixture
async def first(cluster, monkeypatch):
    """A turn at the last node, which gets no notification of its deletion."""
    home = cluster.nodes[2]
    monkeypatch.setattr(WatchClient, "add_watch", lambda *_: None)
    monkeypatch.setattr(home.dialogues.balancer, "select_home", lambda *_: home.config.name)
    return await SENDER.send(home, build_messages("hello"), user="ann")


def start_next_turn(node, first, fields):
    messages = build_messages("hello", first.text, "next")
    return asyncio.create_task(SENDER.send(node, messages, **fields))


async def wait_until_generating(home):
    await wait_until(lambda: any(t.is_streaming for t in home.dialogues.home._running.values()))


async def assert_ends_as_deleted(node, request):
    (outcome,) = await asyncio.gather(request, return_exceptions=True)
    assert isinstance(outcome, openai.NotFoundError)
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_deletion_at_the_home(cluster, first, fields):
    home = cluster.nodes[2]
    home.engine.token_limit = 1
    request = start_next_turn(home, first, fields)
    await wait_until_generating(home)
    await home.client.delete_dialogue(first.dialogue_id)
    home.engine.token_limit = math.inf
    await assert_ends_as_deleted(home, request)
    assert home.dialogues._router.counters["home_failures"] == 0


async def test_deletion_before_the_stream_entry_is_written(cluster, first, monkeypatch):
    home, is_writing, add_stream = cluster.nodes[2], asyncio.Event(), PromptLogs.add_stream

    async def block_once(*arguments):
        if not is_writing.is_set():
            is_writing.set()
            await asyncio.Event().wait()
        return await add_stream(*arguments)

    monkeypatch.setattr(PromptLogs, "add_stream", block_once)
    messages = build_messages("hello", first.text, "next")
    request = asyncio.create_task(TurnSender("chat", True).send(home, messages, user="ann"))
    await is_writing.wait()
    await cluster.nodes[0].client.delete_dialogue(first.dialogue_id)
    home.dialogues.home.purge(f"alice/{first.dialogue_id}")
    await assert_ends_as_deleted(home, request)


async def test_deletion_before_the_home_fails(cluster, first, fields):
    node, _, home = cluster.nodes
    home.engine.token_limit = 0
    request = start_next_turn(node, first, fields)
    await wait_until_generating(home)
    await node.client.delete_dialogue(first.dialogue_id)
    home.engine.failure = UnavailableError("no expert")
    await assert_ends_as_deleted(node, request)


async def test_request_after_a_deletion_branches_although_a_home_fails(
    cluster, first, fields, monkeypatch
):
    node = cluster.nodes[0]
    await node.client.delete_dialogue(first.dialogue_id)
    call_home = node.dialogues._router._call_home

    async def fail_once(*_arguments):
        monkeypatch.setattr(node.dialogues._router, "_call_home", call_home)
        raise UnavailableError("the home is lost")

    monkeypatch.setattr(node.dialogues._router, "_call_home", fail_once)
    assert (await start_next_turn(node, first, fields)).index == 0
