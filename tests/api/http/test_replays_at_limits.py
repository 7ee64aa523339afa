"""A tenant at its limit on requests or body bytes still gets its replays, and nothing else."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.api.http import request_limiter
from stickymoe.errors import BusyError
from tests.support.openai_clients import TurnSender
from tests.support.waiting import wait_until

MESSAGE = "x" * 3000


@pytest.fixture(params=["serial", "alice"], ids=["requests", "bytes"])
def key(request, monkeypatch):
    if request.param == "alice":
        monkeypatch.setattr(request_limiter, "MAX_TENANT_BODY_BYTES", 2 * len(MESSAGE))
    return request.param


@contextlib.asynccontextmanager
async def reach_limit(cluster, key):
    cluster.configure_engines(token_limit=2)
    running_turn = cluster.nodes[0].put_turn("running", 0, MESSAGE, key)
    await running_turn.wait_for_tokens(2)
    yield
    cluster.configure_engines(token_limit=math.inf)
    await running_turn


async def try_put_turn(node, *arguments):
    return (await asyncio.gather(node.put_turn(*arguments).task, return_exceptions=True))[0]


async def test_replay_is_not_refused_at_the_request_limit(cluster, key):
    node = cluster.nodes[0]
    saved = await node.put_turn("saved", 0, MESSAGE, key)
    async with reach_limit(cluster, key):
        replay = await try_put_turn(node, "saved", 0, MESSAGE, key)
        new_turn = await try_put_turn(node, "saved", 1, MESSAGE, key)
    assert not isinstance(replay, BusyError) and replay.reply == saved.reply
    assert isinstance(new_turn, BusyError) and cluster.count_generations() == 2
    await node.put_turn("saved", 1, MESSAGE, key)


@pytest.mark.parametrize("endpoint", ["chat", "responses"])
async def test_only_a_saved_idempotency_key_passes_the_limit(cluster, key, endpoint):
    node, sender = cluster.nodes[0], TurnSender(endpoint, is_streamed=False, key=key)
    saved = await sender.send(
        node, messages := [{"role": "user", "content": MESSAGE}], headers={"Idempotency-Key": "a"}
    )
    async with reach_limit(cluster, key):
        assert await sender.send(node, messages, headers={"Idempotency-Key": "a"}) == saved
        for headers in ({}, {"Idempotency-Key": "b"}):
            with pytest.raises(openai.RateLimitError):
                await sender.send(node, messages, headers=headers)
    assert cluster.count_generations() == 2


async def send_behind_held_requests(cluster, monkeypatch, held_message):
    """Return the outcomes of a new turn and a replay, while two requests exceed the limit."""
    node, held_calls, may_read = cluster.nodes[0], [], asyncio.Event()
    await node.put_turn("saved", 0, key="serial")
    replay_turn = node.entry.service.replay_turn

    async def hold_read(call, sink):
        assert call.key != "serial/excess", "a request beyond the allowance was parsed"
        if call.key == "serial/held":
            held_calls.append(call)
            await may_read.wait()
        return await replay_turn(call, sink)

    monkeypatch.setattr(node.entry.service, "replay_turn", hold_read)
    async with reach_limit(cluster, "serial"):
        held = asyncio.gather(
            *(try_put_turn(node, "held", 0, held_message, "serial") for _ in "ab")
        )
        await wait_until(lambda: len(held_calls) == 2)
        new_turn = await try_put_turn(node, "excess", 0, held_message, "serial")
        replay = await try_put_turn(node, "saved", 0, "hello", "serial")
        may_read.set()
        await held
        await node.put_turn("saved", 0, key="serial")
    return new_turn, replay


@pytest.mark.parametrize("limit", [("MAX_REPLAY_REQUESTS", 4), ("MAX_REPLAY_BODY_BYTES", 100_000)])
async def test_large_requests_over_the_limit_are_bounded_and_block_no_small_replay(
    cluster, monkeypatch, limit
):
    monkeypatch.setattr(request_limiter, *limit)
    new_turn, replay = await send_behind_held_requests(cluster, monkeypatch, "x" * 20_000)
    assert isinstance(new_turn, BusyError) and replay.index == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/replay-at-request-limit.md"
)
async def test_replay_is_not_refused_while_the_allowance_is_full(cluster, monkeypatch):
    monkeypatch.setattr(request_limiter, "MAX_REPLAY_REQUESTS", 2)
    _, replay = await send_behind_held_requests(cluster, monkeypatch, "hello")
    assert not isinstance(replay, BusyError)
