"""A drain or a stop moves a long reply to another home, which continues after its tokens."""

import asyncio
import math

import pytest

from stickymoe.dialogues.home import lifecycle
from stickymoe.errors import BusyError
from tests.support.dialogue_cluster import verify_history
from tests.support.openai_clients import MODEL_NAME, TurnSender, build_messages, create_client
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def move_at_once(timeouts):
    timeouts.dialogues.move_delay_s = 0.01


def get_forced_counts(cluster):
    requests = (request for node in cluster.nodes[1:] for request in node.engine.requests)
    return [len(request.forced_token_ids) for request in requests]


async def wait_until_generated(home, token_count):
    def count_tokens():
        turns = home.dialogues.home._running.values()
        return sum(len(turn._token_ids) for turn in turns if turn.is_streaming)

    await wait_until(lambda: count_tokens() == token_count)


@pytest.mark.parametrize("is_streamed", [True, False])
@pytest.mark.parametrize("entry_index", [0, 1], ids=["local", "relayed"])
@pytest.mark.parametrize("action", ["drain", "stop"])
async def test_turn_continues_at_another_home(cluster, action, entry_index, is_streamed):
    home = cluster.nodes[0]
    await home.put_turn("d", 0, "x" * 1000)
    home.engine.token_limit = 5
    turn = cluster.nodes[entry_index].put_turn("d", 1, stream=is_streamed)
    await wait_until_generated(home, 5)
    if action == "drain":
        home.dialogues.drainer.set_draining(True)
        await wait_until(lambda: not home.dialogues.drainer.get_status().remaining_dialogues)
    else:
        await home.stop(is_graceful=True)
    event = await turn
    assert event.home != home.site and event.usage.cached_tokens > 1000
    assert get_forced_counts(cluster) == [5]
    await verify_history(cluster.nodes[1], "d", 2)


async def test_openai_request_moves_with_its_cache(cluster):
    home, sender = cluster.nodes[0], TurnSender("chat", is_streamed=True)
    first = await sender.send(home, build_messages("x" * 1000))
    home.engine.token_limit = 5
    messages = build_messages("x" * 1000, first.text, "next")
    turn = asyncio.create_task(sender.send(cluster.nodes[1], messages))
    await wait_until_generated(home, 5)
    home.dialogues.drainer.set_draining(True)
    reply = await turn
    assert get_forced_counts(cluster) == [5]
    assert sum(node.dialogues.home.saver.cached_token_count for node in cluster.nodes) > 1000
    await verify_history(cluster.nodes[1], reply.dialogue_id, 1)
    await wait_until(lambda: not home.engine.caches)


@pytest.mark.parametrize("paused_method", ["run_turn", "_complete_turn"])
async def test_background_response_is_found_while_it_moves(
    cluster, monkeypatch, timeouts, paused_method
):
    home, is_paused, may_continue = cluster.nodes[0], asyncio.Event(), asyncio.Event()
    original = getattr(lifecycle.Home, paused_method)

    async def run_later(new_home, *arguments):
        if paused_method == "_complete_turn":
            await arguments[2].take_over()
        is_paused.set()
        await may_continue.wait()
        return await original(new_home, *arguments)

    timeouts.dialogues.move_ttl_s = 600
    home.engine.token_limit = 5
    async with create_client(home.url) as client:
        created = await client.responses.create(
            model=MODEL_NAME, input="hello", max_output_tokens=12, background=True
        )
        await wait_until_generated(home, 5)
        monkeypatch.setattr(lifecycle.Home, paused_method, run_later)
        home.dialogues.drainer.set_draining(True)
        await is_paused.wait()
        assert await client.responses.retrieve(created.id) == created
        may_continue.set()
        events = [event async for event in await client.responses.retrieve(created.id, stream=True)]
    assert events[-1].response.usage.output_tokens == 12


async def test_turn_stays_while_no_other_node_admits_it(cluster):
    home, *others = cluster.nodes
    home.engine.token_limit = 5
    turn = home.put_turn("d", 0)
    await turn.wait_for_tokens(5)
    for node in others:
        node.engine.refusal, node.engine.pressure = BusyError("full"), 2.0
    await wait_until(lambda: not home.dialogues.balancer.has_admitting_node({home.config.name}))
    leaving = asyncio.create_task(home.dialogues.home.finish_or_move_turn("alice/d"))
    assert not (await asyncio.wait([leaving], timeout=0.1))[0]
    home.engine.token_limit = math.inf
    assert ((await turn).home, await leaving) == (home.site, False)
