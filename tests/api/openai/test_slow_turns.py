"""Unkeyed requests whose log operations are slow, as they are at overloaded log replicas."""

import asyncio
import json
import math

import aiohttp
import pytest

from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.errors import BusyError, ContextLengthExceededError
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender, build_messages, get_transcript

CLIENT_SILENCE_TIMEOUT_S = 15
# Below `padding_interval_s`, after which every unstreamed turn gets its headers.
HEADER_TIMEOUT_S = 40
# Outlasts an `unkeyed_silence_s` of 0, whose timer starts earlier on the same event loop.
LATE_REFUSAL_DELAY_S = 0.5

pytestmark = pytest.mark.parametrize("is_streamed", [True, False])


class MethodBarrier:
    """Blocks each call of a coroutine method until `may_continue` is set."""

    def __init__(self, monkeypatch, owner, method_name):
        self.is_reached, self.may_continue = asyncio.Event(), asyncio.Event()
        method = getattr(owner, method_name)

        async def call_after_event(*arguments):
            self.is_reached.set()
            await self.may_continue.wait()
            return await method(*arguments)

        monkeypatch.setattr(owner, method_name, call_after_event)


@pytest.fixture
def assume_earlier_disconnect(timeouts):
    timeouts.http.disconnect_ttl_s = math.inf


@pytest.fixture
def expire_silence_timeout(timeouts, assume_earlier_disconnect):
    timeouts.http.unkeyed_silence_s = 0
    timeouts.dialogues.keep_alive_interval_s = 0.01


def start_request(cluster, is_streamed, *texts, node_index=0):
    return asyncio.ensure_future(
        cluster.session.post(
            f"{cluster.nodes[node_index].url}/v1/chat/completions",
            json={"messages": build_messages(*texts), "stream": is_streamed, "max_tokens": 12},
            headers={"Authorization": "Bearer alice"},
        )
    )


async def send_turn(cluster, *texts):
    return await TurnSender("chat", False).send(cluster.nodes[0], build_messages(*texts))


@pytest.mark.usefixtures("assume_earlier_disconnect")
async def test_request_gets_a_byte_during_a_slow_lookup(cluster, monkeypatch, is_streamed):
    barrier = MethodBarrier(monkeypatch, ConversationHints, "fetch_home")
    request = start_request(cluster, is_streamed, "a", "b", "c")
    await barrier.is_reached.wait()
    finished_requests, _ = await asyncio.wait([request], timeout=CLIENT_SILENCE_TIMEOUT_S)
    barrier.may_continue.set()
    async with await request as response:
        assert finished_requests and response.status == 200
        assert b'"finish_reason":"' in await response.read()


@pytest.mark.parametrize("slow_method", ["take_over", "append"])
async def test_slow_retry_is_kept_alive_and_saved_where_its_headers_say(
    cluster, monkeypatch, expire_silence_timeout, is_streamed, slow_method
):
    texts = ["a", "b", "c"]
    original = await send_turn(cluster, *texts)
    barrier = MethodBarrier(monkeypatch, DialogueLog, slow_method)
    request = start_request(cluster, is_streamed, *texts)
    await barrier.is_reached.wait()
    async with asyncio.timeout(HEADER_TIMEOUT_S), await request as response:
        for _ in range(3):
            assert await response.content.readany()
        barrier.may_continue.set()
        await response.read()
    dialogue_id = response.headers["X-Dialogue-Id"]
    assert dialogue_id != original.dialogue_id
    assert await get_transcript(cluster.nodes[0], dialogue_id) == [*texts, original.text]


async def read_late_refusal(cluster, monkeypatch, is_streamed, error_type):
    async def refuse_turn(*_):
        raise error_type("refused")

    monkeypatch.setattr(DialogueService, "route_turn", refuse_turn)
    barrier = MethodBarrier(monkeypatch, DialogueService, "route_turn")
    async with await start_request(cluster, is_streamed, "a") as response:
        barrier.may_continue.set()
        [body] = await asyncio.gather(response.read(), return_exceptions=True)
    return body


@pytest.mark.parametrize("error_type", [BusyError, ContextLengthExceededError])
async def test_refusal_after_the_headers_is_not_a_reply(
    cluster, monkeypatch, expire_silence_timeout, is_streamed, error_type
):
    body = await read_late_refusal(cluster, monkeypatch, is_streamed, error_type)
    if error_type is BusyError and not is_streamed:
        assert isinstance(body, aiohttp.ClientPayloadError)
    else:
        prefix = b"data: " if is_streamed else b"error: "
        assert json.loads(body.partition(prefix)[2])["error"]["code"] == error_type.code


async def test_late_refusal_is_an_explicit_busy(cluster, monkeypatch, timeouts, is_streamed):
    async def refuse_turn(*_):
        await asyncio.sleep(LATE_REFUSAL_DELAY_S)
        raise BusyError("refused")

    timeouts.http.unkeyed_silence_s = 0
    monkeypatch.setattr(DialogueService, "route_turn", refuse_turn)
    for _ in range(2):
        async with await start_request(cluster, is_streamed, "a") as response:
            assert response.status == (200 if is_streamed else 429)
            assert b'"busy"' in await response.read()


async def test_retry_after_a_disconnect_is_kept_alive(cluster, monkeypatch, timeouts, is_streamed):
    outcomes = asyncio.Queue()

    async def delay_turn(_service, call, *_):
        await asyncio.sleep(LATE_REFUSAL_DELAY_S)
        if call.turn_input.messages[-1].content == "other":
            raise BusyError("refused")
        outcomes.put_nowait("silent")
        try:
            await asyncio.Event().wait()
        finally:
            outcomes.put_nowait("cancelled")

    timeouts.http.unkeyed_silence_s = 0
    monkeypatch.setattr(DialogueService, "route_turn", delay_turn)
    attempt = start_request(cluster, False, "a")
    assert await outcomes.get() == "silent"
    assert attempt.cancel()
    assert await outcomes.get() == "cancelled"
    async with await start_request(cluster, False, "other") as response:
        assert response.status == 429
    async with asyncio.timeout(HEADER_TIMEOUT_S):
        async with await start_request(cluster, is_streamed, "a") as response:
            assert response.status == 200 and await response.content.readany()


async def test_retry_at_another_node_is_kept_alive(
    request, cluster, monkeypatch, timeouts, is_streamed
):
    async def refuse_turn(*_):
        await asyncio.sleep(LATE_REFUSAL_DELAY_S)
        if not is_silent.is_set():
            is_silent.set()
            await asyncio.Event().wait()
        raise BusyError("refused")

    if not is_streamed:
        reason = "journal/bugs/silent-history-lookup.md"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    is_silent = asyncio.Event()
    timeouts.http.unkeyed_silence_s = 0
    monkeypatch.setattr(DialogueService, "route_turn", refuse_turn)
    attempt = start_request(cluster, False, "a")
    await is_silent.wait()
    attempt.cancel()
    async with await start_request(cluster, is_streamed, "a", node_index=1) as response:
        assert response.status == 200  # Only a keep-alive sends it before the refusal.
