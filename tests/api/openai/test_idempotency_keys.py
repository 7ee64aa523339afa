"""One `Idempotency-Key` saves one turn, and a valid retry gets it after any refusal or fault."""

import asyncio
import contextlib
import math

import openai
import pytest

from stickymoe.dialogues import prompt_log
from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.dialogues.history_index import HistoryIndex
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.request_claims import ClaimLog
from stickymoe.dialogues.storage.records import HistoryCodec
from stickymoe.errors import BusyError, TurnConflictError, TurnOutOfOrderError, UnavailableError
from stickymoe.schema import PageQuery
from stickymoe.turn_log.service import DialogueLog
from tests.support.dialogue_cluster import MODEL
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.paused_responses import run_paused_response, wait_until_held
from tests.support.waiting import wait_until

HELLO = build_messages("hello")
KEY = {"Idempotency-Key": "key"}


async def raise_unavailable(*_arguments):
    raise UnavailableError("no quorum")


async def test_retry_that_misses_the_running_previous_response_saves_no_copy(cluster, monkeypatch):
    async def raise_out_of_order(*_arguments):
        raise TurnOutOfOrderError("the answer of a node that is cut off from the home")

    sender, (node, cut_off_node, _) = TurnSender("responses", is_streamed=False), cluster.nodes
    async with run_paused_response(cluster, "hello", user="ann") as running_id:
        fields = {"previous_response_id": running_id, "headers": KEY, "user": "ann"}
        original = asyncio.create_task(sender.send(node, "next", **fields))
        await wait_until_held(cluster)
        monkeypatch.setattr(cut_off_node.dialogues._router, "run_turn", raise_out_of_order)
        with pytest.raises(openai.NotFoundError):
            await sender.send(cut_off_node, "next", **fields)
        cluster.configure_engines(token_limit=math.inf)
        await asyncio.wait([original])
    retry = await sender.send(node, "next", **fields)
    assert len((await node.client.list_dialogues(PageQuery("ann"))).data) == 1
    assert retry == await original


async def test_retry_branches_if_its_dialogue_was_deleted_before_it_ran(
    cluster, sender, monkeypatch
):
    first = await sender.send(cluster.nodes[0], HELLO)
    await cluster.nodes[0].client.delete_dialogue(first.dialogue_id)
    messages = build_messages("hello", first.text, "next")
    with monkeypatch.context() as patch:
        patch.setattr(TurnRouter, "run_turn", raise_unavailable)
        with pytest.raises(openai.InternalServerError):
            await sender.send(cluster.nodes[0], messages, headers=KEY)
    replies = {await sender.send(node, messages, headers=KEY) for node in cluster.nodes}
    assert [reply.index for reply in replies] == [0]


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

    async def route_later(call, sink, *arguments):
        is_imported.set()
        await may_route.wait()
        return await TurnRouter.run_turn(node.dialogues._router, call, sink, *arguments)

    monkeypatch.setattr(node.dialogues._router, "run_turn", route_later)
    fields = {"previous_response_id": first.id, "instructions": "new", "headers": KEY}
    original = asyncio.create_task(sender.send(node, "next", **fields))
    await is_imported.wait()
    await node.client.delete_dialogue(first.dialogue_id)
    with pytest.raises(openai.NotFoundError):
        await sender.send(cluster.nodes[1], "next", **fields)
    may_route.set()
    with pytest.raises(openai.NotFoundError):
        await original


async def test_stream_fails_if_another_attempt_saved_a_different_reply(
    cluster, streaming_sender, monkeypatch
):
    run_turn = TurnRouter.run_turn

    async def stream_other_text(router, call, sink, *arguments):
        sink("the reply on other token ids", 1)
        return await run_turn(router, call, sink, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(TurnRouter, "run_turn", stream_other_text)
        with pytest.raises(openai.APIError, match="different reply"):
            await streaming_sender.send(cluster.nodes[0], HELLO, headers=KEY)
    assert len((await streaming_sender.send(cluster.nodes[0], HELLO, headers=KEY)).text) == 12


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

    monkeypatch.setattr(node.dialogues._router, "run_turn", refuse_later)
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


async def test_request_that_branches_after_a_conflict_counts_as_one_turn(cluster, sender):
    sender.key = "metered"  # One turn a minute at each node.
    first = await sender.send(cluster.nodes[0], HELLO)
    messages = build_messages("hello", first.text, "next")
    assert [(await sender.send(node, messages)).index for node in cluster.nodes[1:]] == [1, 0]


async def test_default_max_tokens_is_replayed_after_the_context_limit_changes(cluster, monkeypatch):
    with monkeypatch.context() as patch:
        for node in cluster.nodes:
            patch.setattr(node.dialogues.home, "codec", HistoryCodec(MODEL, context_limit=100))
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


@pytest.mark.parametrize("is_proposed", [False, True])
async def test_attempt_at_a_second_home_and_its_retry_save_one_turn(
    cluster, monkeypatch, is_proposed
):
    sender, (old_home, new_home, _) = TurnSender("responses", is_streamed=False), cluster.nodes
    for node in (old_home, new_home):
        name, balancer = node.config.name, node.dialogues.balancer
        monkeypatch.setattr(balancer, "select_home", lambda *_, name=name: name)
        monkeypatch.setattr(balancer, "can_follow_hint", lambda hint, _, name=name: hint == name)
    first = await sender.send(old_home, "hello", user="ann")
    is_paused, may_continue = asyncio.Event(), asyncio.Event()
    owner, method_name = (Home, "_create_record") if is_proposed else (ClaimLog, "mark_proposed")
    method = getattr(owner, method_name)

    async def pause_once(*arguments):
        if not is_paused.is_set():
            is_paused.set()
            await may_continue.wait()
        return await method(*arguments)

    monkeypatch.setattr(owner, method_name, pause_once)
    fields = {"previous_response_id": first.id, "user": "ann"}
    original = asyncio.create_task(sender.send(old_home, "next", headers=KEY, **fields))
    await is_paused.wait()
    new_home.engine.token_limit = 50
    other = asyncio.create_task(sender.send(new_home, "long", 100, **fields))
    await wait_until(lambda: new_home.engine.requests)
    retry = asyncio.create_task(sender.send(new_home, "next", headers=KEY, **fields))
    await (wait_until_held(cluster) if is_proposed else retry)
    may_continue.set()
    reply = await original
    other.cancel()
    assert (await retry, reply.index) == (reply, is_proposed)
    turns = (await old_home.client.get_dialogue(first.dialogue_id)).turns
    dialogues = (await old_home.client.list_dialogues(PageQuery("ann"))).data
    assert (len(turns), len(dialogues)) == ((2, 1) if is_proposed else (1, 2))


async def test_retry_joins_its_turn_after_another_conversation_repeats_the_history(cluster, sender):
    first = await sender.send(cluster.nodes[0], HELLO)
    messages = build_messages("hello", first.text, "next")
    cluster.configure_engines(token_limit=50)
    original = asyncio.create_task(sender.send(cluster.nodes[0], messages, 100, KEY))
    await wait_until(lambda: cluster.count_generations() == 2)
    await sender.send(cluster.nodes[2], HELLO)
    retry = asyncio.create_task(sender.send(cluster.nodes[1], messages, 100, KEY))
    await wait_until_held(cluster)
    cluster.configure_engines(token_limit=math.inf)
    assert (await original, (await retry).index) == (await retry, 1)


@pytest.mark.parametrize("step", [(DialogueLog, "append"), (HistoryIndex, "add_turn")])
async def test_saved_turn_never_gets_busy(cluster, monkeypatch, step):
    method = getattr(*step)

    async def refuse_afterwards(*arguments):
        result = await method(*arguments)
        if step[0] is HistoryIndex or b"hello" in arguments[-1]:
            raise BusyError("too many transfers")
        return result

    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "first")
    monkeypatch.setattr(*step, refuse_afterwards)
    with contextlib.suppress(openai.InternalServerError):
        await sender.send(node, "hello", previous_response_id=first.id)
    assert len((await node.client.get_dialogue(first.dialogue_id)).turns) == 2


async def test_often_regenerated_turn_that_was_deleted_while_it_ran_stays_deleted(cluster, sender):
    node = cluster.nodes[0]
    first = await sender.send(node, HELLO)
    messages = build_messages("hello", first.text, "next")
    for _ in range(prompt_log.MAX_ENTRY_COUNT):
        async with run_paused_response(cluster, messages):
            pass
    original_sender = TurnSender(sender.endpoint, is_streamed=True)
    original = asyncio.create_task(original_sender.send(node, messages, 100, KEY))
    await wait_until(lambda: original_sender.deltas)
    await node.client.delete_dialogue(first.dialogue_id)
    with pytest.raises(openai.APIError, match="deleted"):
        await original
    cluster.configure_engines(token_limit=math.inf)
    with pytest.raises(openai.NotFoundError):
        await sender.send(node, messages, 100, KEY)


async def test_retry_of_an_often_regenerated_turn_branches_after_a_deletion(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("chat", is_streamed=True)
    first = await sender.send(node, HELLO)
    messages = build_messages("hello", first.text, "next")
    for _ in range(5):
        await sender.send(node, messages, seed=-1)
    await node.client.delete_dialogue(first.dialogue_id)
    with monkeypatch.context() as patch, pytest.raises(openai.InternalServerError):
        patch.setattr(TurnRouter, "run_turn", raise_unavailable)
        await sender.send(node, messages, headers=KEY)
    (retry,) = await asyncio.gather(sender.send(node, messages, 12, KEY), return_exceptions=True)
    assert not isinstance(retry, openai.NotFoundError)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a decided slot excludes a proposed turn"
)
async def test_retry_of_a_proposed_turn_does_not_wait_for_another_reply(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("chat", is_streamed=False)
    first = await sender.send(node, HELLO)
    messages = build_messages("hello", first.text, "next")
    with monkeypatch.context() as patch, pytest.raises(openai.InternalServerError):
        patch.setattr(Home, "_create_record", raise_unavailable)
        await sender.send(node, messages, headers=KEY)
    may_wait_values, run_turn = [], TurnRouter.run_turn

    async def record_call(router, call, sink, *arguments):
        may_wait_values.append(call.may_wait)
        return await run_turn(router, call, sink, *arguments)

    monkeypatch.setattr(TurnRouter, "run_turn", record_call)
    await sender.send(node, messages, headers=KEY)
    assert not may_wait_values[0]
