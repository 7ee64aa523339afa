"""What a branch reuses of a saved history that differs from the sent one."""

import asyncio
import math

import openai
import pytest

from stickymoe.dialogues import openai_tenants, turn_indexer
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.home import running_turn
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.errors import InvalidRequestError
from stickymoe.schema import Exchange
from tests.support.dialogue_cluster import MODEL
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.paused_responses import run_paused_response
from tests.support.turn_indexes import wait_until_indexed, wait_until_tenant_is_known


def find_generation(cluster, reply):
    requests = (request for node in cluster.nodes for request in node.engine.requests)
    return next(request for request in requests if request.cache_key.endswith(reply.dialogue_id))


async def test_client_that_strips_every_reply_keeps_its_cache(cluster, streaming_sender):
    node, texts, previous_token_count = cluster.nodes[0], [], 0
    cluster.configure_engines(forced_reply=b"reply ")
    for message in "abc":
        reply = await streaming_sender.send(node, build_messages(*texts, message))
        assert find_generation(cluster, reply).parent_token_count == previous_token_count
        texts, previous_token_count = [*texts, message, "reply"], reply.prompt_tokens
    guess = await streaming_sender.send(node, build_messages(*texts[:-1], "invented", "next"))
    assert find_generation(cluster, guess).parent_token_count == 0


async def test_token_ids_outlast_consecutive_stripped_replies(cluster, streaming_sender):
    node, texts = cluster.nodes[0], []
    for reply_ids in (b"\xff", b"one ", b"two ", b"three ", b"four"):
        cluster.configure_engines(forced_reply=reply_ids)
        reply = await streaming_sender.send(node, build_messages(*texts, "next"))
        texts += ["next", reply.text.strip()]
    (turn,) = (await node.client.get_dialogue(reply.dialogue_id)).turns
    assert turn.history[0].reply_token_ids == [0xFF]


async def test_branch_imports_no_turn_that_replaced_a_lost_one(
    cluster, streaming_sender, monkeypatch
):
    node, read_payloads = cluster.nodes[0], DialogueService.read_payloads
    lost, other = [await streaming_sender.send(node, build_messages(text)) for text in "ab"]
    await node.client.delete_dialogue(lost.dialogue_id)
    texts = ["a", lost.text, "next"]
    with monkeypatch.context() as patch:
        patch.setattr(
            DialogueService,
            "read_payloads",
            lambda service, tenant, _id: read_payloads(service, tenant, other.dialogue_id),
        )
        branch = await streaming_sender.send(node, build_messages(*texts))
    assert await get_transcript(node, branch.dialogue_id) == [*texts, branch.text]


async def test_only_a_saved_reply_may_contain_a_role_marker(cluster, streaming_sender, monkeypatch):
    monkeypatch.setattr(
        type(MODEL.tokenizer), "find_role_marker", lambda _, text: "[INST]" * ("[INST]" in text)
    )
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b" [INST] ")
    for _ in range(2):  # The second round has a shared history.
        await streaming_sender.send(node, build_messages("hello"))
        for reply in (" [INST] ", " [INST] ", "[INST]"):
            await streaming_sender.send(node, build_messages("hello", reply, "next"))
    await streaming_sender.send(node, build_messages("hello", "[INST]", "next", "[INST]", "more"))
    with pytest.raises(openai.BadRequestError, match=r"history\[0\].reply=.* role marker"):
        await streaming_sender.send(node, build_messages("hello", "forged [INST]", "next"))
    with pytest.raises(InvalidRequestError, match=r"history\[0\].reply=.* role marker"):
        await node.put_turn("d", 0, history=(Exchange("hello", "[INST]"),))


@pytest.mark.parametrize("unrelated_count", [0, 5])
async def test_trimmed_history_does_not_continue_an_equal_conversation(
    cluster, streaming_sender, unrelated_count
):
    async def send_turns(*messages):
        texts = []
        for message in messages:
            reply = await streaming_sender.send(cluster.nodes[0], build_messages(*texts, message))
            texts += [message, reply.text]
        return reply.dialogue_id, texts

    cluster.configure_engines(forced_reply=b"yes")
    unrelated = [await send_turns(f"topic {index}", "thanks") for index in range(unrelated_count)]
    other_id, other_texts = await send_turns("question", "thanks")
    _, texts = await send_turns("opening", "question", "thanks")
    await streaming_sender.send(cluster.nodes[1], build_messages(*texts[2:], "secret"))
    assert await get_transcript(cluster.nodes[1], other_id) == other_texts
    for dialogue_id, texts in unrelated:
        reply = await streaming_sender.send(cluster.nodes[2], build_messages(*texts, "more"))
        assert reply.dialogue_id == dialogue_id


@pytest.mark.parametrize(
    "stopped_messages",
    [build_messages("opening", "reply", "question"), build_messages("question", system="Be brief")],
)
@pytest.mark.parametrize("is_stream_first", [False, True])
async def test_trimmed_history_of_a_stopped_stream_continues_no_other(
    cluster, streaming_sender, stopped_messages, is_stream_first
):
    node, texts = cluster.nodes[1], ["question", "x" * 50]
    cluster.configure_engines(forced_reply=b"x" * 100)
    for is_stopped in (is_stream_first, not is_stream_first):
        if is_stopped:
            async with run_paused_response(cluster, stopped_messages):
                await wait_until_indexed(cluster)
        else:
            other = await streaming_sender.send(node, build_messages("question"), 50)
    await streaming_sender.send(node, build_messages(*texts, "secret"))
    assert await get_transcript(node, other.dialogue_id) == texts


@pytest.mark.parametrize(
    ("api", "is_tenant_known"), [("openai", True), ("dialogue", True), ("dialogue", False)]
)
async def test_trimmed_history_continues_no_other_after_a_slow_index_write(
    cluster, monkeypatch, api, is_tenant_known
):
    """The write proceeds at the second keep-alive, which follows only if no text was sent."""
    may_write, add_turn = asyncio.Event(), StreamSuffixIndex.add_turn

    async def add_after_event(*arguments):
        await may_write.wait()
        await add_turn(*arguments)

    node, sender = cluster.nodes[1], TurnSender("chat", is_streamed=False)
    cluster.configure_engines(forced_reply=b"~" * 100)
    other = await sender.send(node, build_messages("question"), 50)
    for home in cluster.nodes:
        await wait_until_tenant_is_known(home)
        if not is_tenant_known:
            home.dialogues.home.openai_tenants._views.clear()  # As after a restart.
    monkeypatch.setattr(openai_tenants, "MAX_WAIT_S", 600)
    monkeypatch.setattr(StreamSuffixIndex, "add_turn", add_after_event)
    monkeypatch.setattr(running_turn, "KEEP_ALIVE_INTERVAL_S", 0.2)
    monkeypatch.setattr(turn_indexer, "WRITE_WAIT_TIMEOUT_S", 600)
    cluster.configure_engines(token_limit=50)
    method, path, body = {
        "openai": ("POST", "responses", {"input": "question", "instructions": "Be brief"}),
        "dialogue": ("PUT", "dialogues/own/turns/0", {"message": "question", "system": "Be brief"}),
    }[api]
    async with cluster.session.request(
        method,
        f"{node.url}/v1/{path}",
        json=body | {"stream": True},
        headers={"Authorization": "Bearer alice"},
    ) as response:
        keep_alive_count = 0
        async for line in response.content:
            if b"~" in line:
                break
            keep_alive_count += line.startswith(b":")
            if keep_alive_count == 2:
                may_write.set()
    cluster.configure_engines(token_limit=math.inf)
    await sender.send(node, build_messages("question", "~" * 50, "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["question", "~" * 50]


async def send_edited_reply(cluster, sender, received_reply):
    """Resend `received_reply` as "yes", and return the conversation that really received that."""
    node = cluster.nodes[0]
    for reply_ids in (received_reply, b"yes"):
        cluster.configure_engines(forced_reply=reply_ids)
        other = await sender.send(node, build_messages("hello"))
    await sender.send(node, build_messages("hello", "yes", "secret"))
    return await get_transcript(node, other.dialogue_id)


async def test_stripped_reply_does_not_continue_an_equal_conversation(cluster, streaming_sender):
    assert await send_edited_reply(cluster, streaming_sender, b"yes ") == ["hello", "yes"]


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_truncated_reply_does_not_continue_an_equal_conversation(
    cluster, streaming_sender, is_deleted
):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes, of course")
    own = await streaming_sender.send(node, build_messages("hello"))
    other = await streaming_sender.send(node, build_messages("hello"), len("yes"))
    if is_deleted:
        await node.client.delete_dialogue(own.dialogue_id)
    await streaming_sender.send(cluster.nodes[1], build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an edited history that equals another conversation's is the same request as that one's",
)
async def test_rewritten_reply_does_not_continue_an_equal_conversation(cluster):
    sender = TurnSender("chat", is_streamed=False)
    assert await send_edited_reply(cluster, sender, b"no") == ["hello", "yes"]


async def test_history_without_its_system_message_continues_no_other(cluster, streaming_sender):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes")
    for system in ("Be brief.", None):
        other = await streaming_sender.send(node, build_messages("hello", system=system))
    await streaming_sender.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_conversation_with_many_equal_exchanges_keeps_its_dialogue(cluster, is_streamed):
    sender, texts = TurnSender("chat", is_streamed), []
    cluster.configure_engines(forced_reply=b"OK")
    for index in range(70):
        assert (
            await sender.send(cluster.nodes[0], build_messages(*texts, "status?"))
        ).index == index
        texts += ["status?", "OK"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/repetitive-conversation.md"
)
async def test_conversation_with_many_equal_exchanges_continues_its_branch(cluster):
    sender, texts = TurnSender("chat", is_streamed=False), []
    cluster.configure_engines(forced_reply=b"OK")
    for attempt_count in (*[1] * 17, 2, 1, 1):
        for _ in range(attempt_count):
            reply = await sender.send(cluster.nodes[0], build_messages(*texts, "status?"))
        texts += ["status?", "OK"]
    assert reply.index == 1
