"""One `Idempotency-Key` saves one turn, and a valid retry gets it after any refusal or fault."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.errors import BusyError, TurnConflictError, UnavailableError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender, build_messages, create_client
from tests.support.paused_responses import run_paused_response, wait_until_held, wait_until_started
from tests.support.waiting import wait_until

HELLO = build_messages("hello")
KEY = {"Idempotency-Key": "key"}


async def raise_unavailable(*_arguments):
    raise UnavailableError("no quorum")


async def test_retry_joins_a_running_branch_after_its_parent_is_deleted(cluster, sender):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"\xff")  # The text does not determine the token id.
    first = await sender.send(node, HELLO)
    cluster.configure_engines(forced_reply=None, token_limit=50)
    if sender.endpoint == "chat":
        messages, fields = build_messages("hello", first.text, "next"), {}
    else:
        messages, fields = "next", {"previous_response_id": first.id}
    await sender.send(node, messages, **fields)
    original_sender = TurnSender(sender.endpoint, is_streamed=True)
    original = asyncio.create_task(original_sender.send(node, messages, 100, KEY, **fields))
    await wait_until(lambda: original_sender.deltas)
    await node.client.delete_dialogue(first.dialogue_id)
    retry = asyncio.create_task(sender.send(cluster.nodes[1], messages, 100, KEY, **fields))
    await wait_until_held(cluster)
    cluster.configure_engines(token_limit=math.inf)
    assert await retry == await original


async def test_not_found_is_final_for_a_branch_whose_first_attempt_is_delayed(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello")
    is_imported, may_route = asyncio.Event(), asyncio.Event()

    async def route_later(call, sink):
        is_imported.set()
        await may_route.wait()
        return await TurnRouter.run_turn(node.entry._router, call, sink)

    monkeypatch.setattr(node.entry._router, "run_turn", route_later)
    fields = {"previous_response_id": first.id, "instructions": "new", "headers": KEY}
    original = asyncio.create_task(sender.send(node, "next", **fields))
    await is_imported.wait()
    await node.client.delete_dialogue(first.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await sender.send(cluster.nodes[1], "next", **fields)
    may_route.set()
    with pytest.raises(openai.NotFoundError):
        await original


async def test_refused_requests_leave_their_key_free(cluster, sender):
    cluster.configure_engines(refusal=BusyError("at capacity"))
    for node in cluster.nodes:
        with pytest.raises(openai.RateLimitError):
            await sender.send(node, HELLO, 100, KEY)
    cluster.configure_engines(refusal=None)
    with pytest.raises(openai.BadRequestError, match="context limit"):
        await sender.send(node, HELLO, 100_000, KEY)
    await sender.send(node, HELLO, 12, KEY)
    with pytest.raises(openai.ConflictError):
        await sender.send(node, HELLO, 100, KEY)


async def test_refusal_keeps_a_key_that_another_attempt_has_used(cluster, sender, monkeypatch):
    node, is_claimed, may_refuse = cluster.nodes[0], asyncio.Event(), asyncio.Event()

    async def refuse_later(*_arguments):
        is_claimed.set()
        await may_refuse.wait()
        raise BusyError("at capacity")

    monkeypatch.setattr(node.entry._router, "run_turn", refuse_later)
    original = asyncio.create_task(sender.send(node, HELLO, headers=KEY))
    await is_claimed.wait()
    saved = await sender.send(cluster.nodes[1], HELLO, headers=KEY)
    may_refuse.set()
    with pytest.raises(openai.RateLimitError):
        await original
    with pytest.raises(openai.ConflictError):
        await sender.send(cluster.nodes[1], HELLO, 5, KEY)
    assert await sender.send(cluster.nodes[2], HELLO, headers=KEY) == saved


async def test_replay_and_request_over_a_limit_write_nothing(cluster, sender, monkeypatch):
    sender.key = "metered"
    first = await sender.send(cluster.nodes[0], HELLO)
    messages = build_messages("hello", first.text, "next")
    saved = await sender.send(cluster.nodes[1], messages, headers=KEY)
    for method in ("append", "take_over"):
        monkeypatch.setattr(DialogueLog, method, raise_unavailable)
    for node in cluster.nodes:
        assert await sender.send(node, messages, headers=KEY) == saved
    with pytest.raises(openai.RateLimitError):
        await sender.send(cluster.nodes[0], HELLO, headers={"Idempotency-Key": "new"})


async def test_default_max_tokens_is_replayed_after_the_context_limit_changes(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        for node in cluster.nodes:
            patch.setattr(node.dialogues.home.codec, "context_limit", 100)
        saved = await node.put_turn("d", 0, max_tokens=None)
        await node.put_turn("explicit", 0, max_tokens=12)
    assert (await node.put_turn("d", 0, max_tokens=None)).reply == saved.reply
    with pytest.raises(TurnConflictError):
        await node.put_turn("explicit", 0, max_tokens=None)


async def test_retry_of_a_stopped_turn_does_not_wait_for_another_reply(cluster, sender):
    node = cluster.nodes[0]
    first = await sender.send(node, HELLO)
    messages = build_messages("hello", first.text, "next")
    cluster.configure_engines(token_limit=1)
    stopped = asyncio.create_task(sender.send(node, messages, headers=KEY))
    await wait_until(lambda: cluster.count_generations() == 2)
    stopped.cancel()
    await cluster.wait_until_idle()
    async with run_paused_response(cluster, build_messages("hello", first.text, "long")):
        assert (await sender.send(node, messages, headers=KEY)).index == 0


async def test_retry_joins_its_turn_after_another_conversation_repeats_the_history(cluster, sender):
    first = await sender.send(cluster.nodes[0], HELLO)
    messages = build_messages("hello", first.text, "next")
    cluster.configure_engines(token_limit=50)
    original = asyncio.create_task(sender.send(cluster.nodes[0], messages, 100, KEY))
    await wait_until_started(cluster)  # Until the log names its home, a retry may select another.
    await sender.send(cluster.nodes[2], HELLO)
    retry = asyncio.create_task(sender.send(cluster.nodes[1], messages, 100, KEY))
    await wait_until_held(cluster)
    cluster.configure_engines(token_limit=math.inf)
    assert await original == await retry


async def test_saved_turn_never_gets_busy(cluster, monkeypatch):
    append = DialogueLog.append

    async def refuse_afterwards(*arguments):
        await append(*arguments)
        raise BusyError("too many transfers")

    monkeypatch.setattr(DialogueLog, "append", refuse_afterwards)
    with contextlib.suppress(openai.InternalServerError):
        await TurnSender("responses", is_streamed=False).send(cluster.nodes[0], "hello")


async def test_different_request_gets_a_conflict_while_the_key_is_running(cluster, sender):
    async with run_paused_response(cluster, "hello", extra_headers=KEY):
        with pytest.raises(openai.ConflictError, match="Idempotency-Key='key'"):
            await sender.send(cluster.nodes[1], HELLO, headers=KEY)


async def test_id_of_a_stopped_response_does_not_name_the_next_turn_of_its_key(cluster):
    async with run_paused_response(cluster, "stopped", extra_headers=KEY) as stopped_id:
        pass
    sender = TurnSender("responses", is_streamed=False)
    saved = await sender.send(cluster.nodes[0], "saved", headers=KEY)
    async with create_client(cluster.nodes[1].url) as client:
        for operation in (client.responses.retrieve, client.responses.delete):
            with pytest.raises(openai.NotFoundError):
                await operation(stopped_id)
        assert (await client.responses.retrieve(saved.id)).output_text == saved.text


async def test_attempts_at_two_homes_save_one_turn(cluster, monkeypatch):
    sender, homes = TurnSender("responses", is_streamed=False), cluster.nodes[:2]
    cluster.configure_engines(token_limit=1)
    attempts = []
    for node in homes:
        name, balancer = node.config.name, node.dialogues.balancer
        monkeypatch.setattr(balancer, "select_home", lambda *_, name=name: name)
        monkeypatch.setattr(balancer, "can_follow_hint", lambda hint, _, name=name: hint == name)
        attempts.append(asyncio.create_task(sender.send(node, "hello", headers=KEY, user="ann")))
        await wait_until(lambda node=node: node.engine.running_count)
    cluster.configure_engines(token_limit=math.inf)
    first, second = await asyncio.gather(*attempts)
    assert first == second
    assert len((await node.client.list_dialogues(PageQuery("ann"))).data) == 1


@pytest.mark.parametrize("context", ["none", "history", "response"])
async def test_retry_of_a_deleted_turn_needs_no_write(cluster, monkeypatch, context):
    sender = TurnSender("responses", is_streamed=False, key="metered")  # One turn at each node.
    first = await sender.send(cluster.nodes[0], "hello")
    messages = build_messages("hello", first.text, "next") if context == "history" else "next"
    fields = {"previous_response_id": first.id if context == "response" else None, "headers": KEY}
    saved = await sender.send(cluster.nodes[1], messages, **fields)
    await cluster.nodes[0].connect("metered").delete_dialogue(saved.dialogue_id)
    for method in ("append", "take_over"):
        monkeypatch.setattr(DialogueLog, method, raise_unavailable)
    retries = (sender.send(node, messages, **fields) for node in cluster.nodes)
    outcomes = await asyncio.gather(*retries, return_exceptions=True)
    assert set(map(type, outcomes)) == {openai.NotFoundError}


async def test_saved_turn_is_replayed_after_its_previous_response_is_deleted(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello")
    fields = {"previous_response_id": first.id, "headers": KEY}
    saved = await sender.send(node, "next", **fields)
    await node.client.delete_dialogue(first.dialogue_id)
    for node in cluster.nodes:
        assert await sender.send(node, "next", **fields) == saved


async def test_deleted_previous_response_leaves_the_key_free(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello")
    await node.client.delete_dialogue(first.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await sender.send(node, "next", previous_response_id=first.id, headers=KEY)
    await sender.send(node, "next", headers=KEY)
