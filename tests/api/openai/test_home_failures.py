"""A request whose home fails waits for no other conversation, and is saved once."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.dialogues.request_claims import ClaimLog
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.schema import PageQuery
from tests.support.openai_clients import TurnSender
from tests.support.paused_responses import run_paused_response, wait_until_held
from tests.support.waiting import wait_until

KEY = {"Idempotency-Key": "key"}
SENDER = TurnSender("responses", is_streamed=False)


@contextlib.asynccontextmanager
async def lose_home_and_index(cluster, monkeypatch, is_proposed=False, **fields):
    """Yield a request whose home has failed, while another request runs at its index."""
    _, entry_node, home = cluster.nodes
    monkeypatch.setattr(home.dialogues.balancer, "select_home", lambda *_: home.config.name)
    first = await SENDER.send(home, "hello", user="ann")
    second = await SENDER.send(entry_node, "next", previous_response_id=first.id)
    call_stream, may_detect_failure = entry_node.transport.call_stream, asyncio.Event()

    async def delay_failure(*arguments):
        try:
            return await call_stream(*arguments)
        except UnavailableError:
            await may_detect_failure.wait()
            raise

    monkeypatch.setattr(entry_node.transport, "call_stream", delay_failure)
    home.engine.token_limit = 0
    request = asyncio.create_task(
        SENDER.send(entry_node, "short", previous_response_id=second.id, **fields)
    )
    await wait_until(lambda: home.engine.running_count)
    if is_proposed:
        (origin,) = (turn.call.origin for turn in home.dialogues.home._running.values())
        await ClaimLog(home.log.open_dialogue(origin.claim_key)).mark_proposed(origin.request_id)
    await home.stop()
    await wait_until(
        lambda: not any(node.membership.is_alive(home.config.name) for node in cluster.nodes[:2])
    )
    async with run_paused_response(cluster, "long", previous_response_id=second.id):
        may_detect_failure.set()
        yield request


async def finishes_without_waiting(cluster, request):
    held = asyncio.create_task(wait_until_held(cluster))
    finished, _ = await asyncio.wait([request, held], return_when=asyncio.FIRST_COMPLETED)
    held.cancel()
    cluster.configure_engines(token_limit=math.inf)
    await asyncio.wait([request])
    return request in finished


@pytest.mark.parametrize("fields", [{"headers": KEY}, {"max_retries": 1}])
async def test_request_whose_home_fails_does_not_wait_for_another_conversation(
    cluster, monkeypatch, fields
):
    async with lose_home_and_index(cluster, monkeypatch, **fields) as request:
        assert await finishes_without_waiting(cluster, request)
    assert (await request).index == 0
    assert len((await cluster.nodes[0].client.list_dialogues(PageQuery("ann"))).data) == 2


async def test_request_without_a_key_gets_an_unknown_outcome_and_no_copy(cluster, monkeypatch):
    async with lose_home_and_index(cluster, monkeypatch) as request:
        assert await finishes_without_waiting(cluster, request)
    assert request.exception().code == "unavailable"
    assert len((await cluster.nodes[0].client.list_dialogues(PageQuery("ann"))).data) == 1


async def test_proposed_request_neither_branches_nor_gets_busy(cluster, monkeypatch):
    async with lose_home_and_index(cluster, monkeypatch, is_proposed=True, headers=KEY) as request:
        await wait_until_held(cluster)
        cluster.configure_engines(refusal=BusyError("at capacity"))
    with pytest.raises(openai.InternalServerError):
        await request
    with pytest.raises(openai.ConflictError):
        await SENDER.send(cluster.nodes[0], "another request", headers=KEY)
