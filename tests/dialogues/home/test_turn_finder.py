"""A turn is found, followed and cancelled with its tokens while it has no working home."""

import asyncio
import math

import openai
import pytest

from stickymoe.api.entry import LIST_ROUTED_CALLS
from stickymoe.dialogues.entry.turn_control import TurnControl
from stickymoe.errors import NotFoundError, UnavailableError
from tests.support.openai_clients import MODEL_NAME, create_client
from tests.support.waiting import wait_until

REPLY = b"a longer reply"


def select_first_home(cluster, monkeypatch):
    """Return the home of every new dialogue, an entry node, and the third node."""
    names = [node.config.name for node in cluster.nodes]

    def select_home(_key, _index, excluded_nodes):
        return next(name for name in names if name not in excluded_nodes)

    for node in cluster.nodes:
        monkeypatch.setattr(node.dialogues.balancer, "select_home", select_home)
    return cluster.nodes


def hold_replacement(entry, monkeypatch):
    """Return two events: `entry` has noticed its home's failure, and it may select another."""
    resolver, is_held, may_continue = entry.dialogues._resolver, *create_events()
    resolve_home = resolver._resolve_home

    async def resolve_later(call, hint, failed_nodes, is_first_attempt):
        if failed_nodes:
            is_held.set()
            await may_continue.wait()
        return await resolve_home(call, hint, failed_nodes, is_first_attempt)

    monkeypatch.setattr(resolver, "_resolve_home", resolve_later)
    return is_held, may_continue


def create_events():
    return asyncio.Event(), asyncio.Event()


async def fail_home(home, fault):
    if fault == "crash":
        await home.stop()
    else:
        home.engine.failure = UnavailableError("no expert")


async def start_response(cluster, client, token_count, **fields):
    cluster.configure_engines(token_limit=token_count, forced_reply=REPLY)
    stream = await client.responses.create(
        model=MODEL_NAME, input="hello", max_output_tokens=len(REPLY), stream=True, **fields
    )
    response_id = (await anext(stream)).response.id
    await read_text(stream, token_count)
    return stream, response_id


async def read_text(stream, character_count):
    while character_count:
        character_count -= len(getattr(await anext(stream), "delta", ""))


@pytest.mark.parametrize("fault", ["crash", "error"])
@pytest.mark.parametrize(("is_streamed", "token_count"), [(True, 3), (True, 0), (False, 3)])
async def test_background_turn_is_followed_between_two_homes(
    cluster, monkeypatch, fault, is_streamed, token_count
):
    home, entry, other = select_first_home(cluster, monkeypatch)
    is_held, may_continue = hold_replacement(entry, monkeypatch)
    cluster.configure_engines(token_limit=token_count)
    turn = entry.put_turn("d", 0, background=True, stream=is_streamed)
    running_turns = home.dialogues.home._running
    await wait_until(lambda: any(item.is_streaming for item in running_turns.values()))
    await fail_home(home, fault)
    await is_held.wait()
    cluster.configure_engines(token_limit=math.inf, failure=None)
    followed = await other.client.follow_turn("d", 0)
    may_continue.set()
    assert (await turn).reply == followed.reply


async def test_turn_is_followed_although_another_nodes_entry_has_exited(cluster, monkeypatch):
    async def raise_exit_error(_request):
        raise UnavailableError("a process of this node has exited")

    home, entry, other = select_first_home(cluster, monkeypatch)
    is_held, may_continue = hold_replacement(entry, monkeypatch)
    cluster.configure_engines(token_limit=3)
    turn = entry.put_turn("d", 0, background=True)
    await turn.wait_for_tokens(3)
    await fail_home(home, "error")
    await is_held.wait()
    (channel,) = home.entries._channels
    channel._handlers.register(LIST_ROUTED_CALLS, raise_exit_error)
    cluster.configure_engines(token_limit=math.inf, failure=None)
    followed = await other.client.follow_turn("d", 0)
    may_continue.set()
    assert (await turn).reply == followed.reply


async def test_background_turn_is_not_found_without_its_home_and_entry_node(cluster, monkeypatch):
    home, _, other = select_first_home(cluster, monkeypatch)
    cluster.configure_engines(token_limit=3)
    turn = home.put_turn("d", 0, background=True)
    await turn.wait_for_tokens(3)
    turn.task.cancel()
    home.set_isolated(True)
    with pytest.raises(NotFoundError):
        await other.client.follow_turn("d", 0)


@pytest.mark.parametrize("fault", ["crash", "error"])
@pytest.mark.parametrize("is_background", [True, False])
async def test_response_is_cancelled_between_two_homes(cluster, monkeypatch, fault, is_background):
    home, entry, other = select_first_home(cluster, monkeypatch)
    is_held, may_continue = hold_replacement(entry, monkeypatch)
    async with create_client(entry.url) as client, create_client(other.url) as other_client:
        stream, response_id = await start_response(cluster, client, 5, background=is_background)
        await fail_home(home, fault)
        await is_held.wait()
        home.engine.failure = None
        assert (await other_client.responses.cancel(response_id)).output_text == "a lon"
        may_continue.set()
        assert [event async for event in stream][-1].response.output_text == "a lon"


async def test_cancellation_keeps_the_tokens_that_a_home_sends_before_its_crash(
    cluster, monkeypatch
):
    home, entry, other = select_first_home(cluster, monkeypatch)
    is_held, may_continue = hold_replacement(entry, monkeypatch)
    is_found, may_cancel = create_events()
    follow_turn = TurnControl.follow_turn

    async def follow_later(*arguments):
        is_found.set()
        await may_cancel.wait()
        return await follow_turn(*arguments)

    monkeypatch.setattr(TurnControl, "follow_turn", follow_later)
    async with create_client(entry.url) as client, create_client(other.url) as other_client:
        stream, response_id = await start_response(cluster, client, 2)
        cancellation = asyncio.create_task(other_client.responses.cancel(response_id))
        await is_found.wait()
        home.engine.token_limit = 5
        await read_text(stream, 3)
        await home.stop()
        await is_held.wait()
        may_cancel.set()
        assert (await cancellation).output_text == "a lon"
        may_continue.set()
        await stream.close()


async def test_cancellation_keeps_the_tokens_that_a_new_home_has_yet_to_verify(
    cluster, monkeypatch
):
    home, entry, other = select_first_home(cluster, monkeypatch)
    may_verify, generate_tokens = asyncio.Event(), type(home.engine)._generate_tokens

    async def generate_later(*arguments):
        await may_verify.wait()
        return await generate_tokens(*arguments)

    def get_new_turns():
        return [turn for node in (entry, other) for turn in node.dialogues.home._running.values()]

    async with create_client(entry.url) as client, create_client(other.url) as other_client:
        stream, response_id = await start_response(cluster, client, 5)
        monkeypatch.setattr(type(home.engine), "_generate_tokens", generate_later)
        await home.stop()
        await wait_until(lambda: any(turn.has_started for turn in get_new_turns()))
        cancellation = asyncio.create_task(other_client.responses.cancel(response_id))
        await wait_until(lambda: any(turn._kept_token_count for turn in get_new_turns()))
        may_verify.set()
        assert (await cancellation).output_text == "a lon"
        await stream.close()


async def test_stopped_response_is_not_found_after_its_home_has_failed(cluster, monkeypatch):
    home, entry, other = select_first_home(cluster, monkeypatch)
    async with create_client(entry.url) as client, create_client(other.url) as other_client:
        stream, response_id = await start_response(cluster, client, 5)
        await stream.close()
        await cluster.wait_until_idle()
        await home.stop()
        with pytest.raises(openai.NotFoundError):
            await other_client.responses.cancel(response_id)
