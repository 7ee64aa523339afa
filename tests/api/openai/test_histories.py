"""Resent histories: retries, isolation and failures."""

import asyncio
import random

import openai
import pytest

from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.errors import BusyError, NotFoundError, UnavailableError
from stickymoe.turn_log.service import DialogueLog
from tests.support.dialogue_cluster import MODEL, verify_history
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.waiting import wait_until

HELLO = build_messages("hello")
KEY = {"Idempotency-Key": "key"}


def encode_context(*texts, system=None):
    """Return the expected prompt ids. A reply may be given as bytes, which are its token ids."""
    tokenizer, token_ids = MODEL.tokenizer, []
    for index, text in enumerate(texts):
        if index % 2 == 0:
            token_ids += tokenizer.encode_prompt(text, system, index == 0).tolist()
        else:
            token_ids += text if isinstance(text, bytes) else text.encode()
            token_ids += tokenizer.reply_suffix_token_ids.tolist()
    return token_ids


def get_last_context(cluster, reply):
    requests = [request for node in cluster.nodes for request in node.engine.requests]
    dialogue_id, _ = parse_public_id(reply.dialogue_id)
    requests = [request for request in requests if request.cache_key.endswith(dialogue_id)]
    return max((request.prompt_token_ids.tolist() for request in requests), key=len)


async def test_resent_text_is_tokenized_whatever_is_cached(cluster, sender):
    cluster.configure_engines(forced_reply=" é歪🙂".encode() + b"\xf0\x9f")
    first = await sender.send(cluster.nodes[0], HELLO)
    assert first.text == " é歪🙂\ufffd"
    for node, resent in zip(cluster.nodes, [first.text, first.text, first.text[1:]], strict=True):
        reply = await sender.send(node, build_messages("hello", resent, "next"))
        assert get_last_context(cluster, reply) == encode_context("hello", resent, "next")


async def test_random_edits_run_on_the_sent_history_and_apply_once(cluster):
    generator, sender = random.Random(0), TurnSender("chat", is_streamed=True)
    histories, replies = [()], {}
    for _ in range(60):
        texts = [*generator.choice(histories[-4:]), generator.choice(["a", "b"])]
        if generator.random() < 0.3:
            texts[generator.randrange(len(texts))] = generator.choice(["", "a", "ab"])
        system, seed = generator.choice([None] * 8 + ["", "s"]), generator.randrange(2)
        messages = build_messages(*texts, system=system)
        request_key = (system, seed, *texts)
        fields = {"seed": seed, "headers": {"Idempotency-Key": repr(request_key)}}
        reply = await sender.send(generator.choice(cluster.nodes), messages, **fields)
        if request_key not in replies:
            assert get_last_context(cluster, reply) == encode_context(*texts, system=system)
        assert replies.setdefault(request_key, reply) == reply
        histories.append((*texts, reply.text))
    for (system, seed, *texts), reply in replies.items():
        messages = build_messages(*texts, system=system)
        retry = await sender.send(generator.choice(cluster.nodes), messages, seed=seed)
        assert retry.text == reply.text
    assert len({reply.id for reply in replies.values()}) == len(replies)


async def test_concurrent_requests_apply_once_each(cluster, streaming_sender):
    first = await streaming_sender.send(cluster.nodes[0], HELLO)
    replies = await asyncio.gather(
        *(
            streaming_sender.send(
                node,
                build_messages("hello", first.text, message),
                headers={"Idempotency-Key": message},
            )
            for message in "ab"
            for node in cluster.nodes
        )
    )
    assert replies == [replies[0]] * 3 + [replies[3]] * 3
    assert replies[0].dialogue_id != replies[3].dialogue_id
    await verify_history(cluster.nodes[0], first.dialogue_id, 1)


async def test_overload_refuses_new_turns_and_replays_saved_ones(cluster, sender):
    first = await sender.send(cluster.nodes[0], HELLO, headers=KEY)
    cluster.configure_engines(refusal=BusyError("at capacity"))
    assert await sender.send(cluster.nodes[1], HELLO, headers=KEY) == first
    with pytest.raises(openai.RateLimitError) as error:
        await sender.send(cluster.nodes[1], build_messages("hello", first.text, "next"))
    assert (error.value.code, error.value.response.headers["Retry-After"]) == ("busy", "1")
    await verify_history(cluster.nodes[0], first.dialogue_id, 1)


async def test_idempotency_key_is_bound_to_one_request_per_tenant(cluster, streaming_sender):
    send, headers = streaming_sender.send, {"Idempotency-Key": "key-1"}
    first = await send(cluster.nodes[0], HELLO, headers=headers)
    assert await send(cluster.nodes[1], HELLO, headers=headers) == first
    with pytest.raises(openai.ConflictError, match="Idempotency-Key='key-1'") as error:
        await send(cluster.nodes[2], HELLO, headers=headers, seed=1, max_retries=2)
    assert error.value.request.headers["x-stainless-retry-count"] == "0"
    assert cluster.count_generations() == 1
    other = await send(cluster.nodes[0], HELLO, headers={"Idempotency-Key": "key-2"})
    assert other.dialogue_id != first.dialogue_id
    streaming_sender.key = "bob"
    await send(cluster.nodes[0], HELLO, headers=headers, seed=1)


async def test_tenants_share_neither_histories_nor_caches(cluster, streaming_sender):
    node = cluster.nodes[0]
    first = await streaming_sender.send(node, HELLO)
    messages = build_messages("hello", first.text, "next")
    other = await TurnSender(streaming_sender.endpoint, True, key="bob").send(node, messages)
    assert (other.index, other.cached_tokens) == (0, 0)
    with pytest.raises(NotFoundError):
        await node.connect("bob").get_dialogue(first.dialogue_id)
    assert (await streaming_sender.send(node, messages)).cached_tokens > 0


async def test_request_succeeds_after_its_dialogue_was_deleted(cluster):
    node, sender, dialogue_ids = cluster.nodes[0], TurnSender("chat", True), set()
    for _ in range(20):
        first = await sender.send(node, HELLO)
        dialogue_ids.add(first.dialogue_id)
        await node.client.delete_dialogue(first.dialogue_id)
    assert len(dialogue_ids) == 20
    texts = ("hello", first.text, "next")
    second = await sender.send(node, build_messages(*texts))
    assert get_last_context(cluster, second) == encode_context(*texts)


async def test_stream_continues_after_its_home_fails(cluster, streaming_sender):
    first = await streaming_sender.send(cluster.nodes[0], HELLO)
    home = next(node for node in cluster.nodes if node.engine.requests)
    entry_node = next(node for node in cluster.nodes if node is not home)
    home.engine.token_limit = 5
    streaming_sender.deltas.clear()
    messages = build_messages("hello", first.text, "next")
    turn = asyncio.create_task(streaming_sender.send(entry_node, messages))
    await wait_until(lambda: len("".join(streaming_sender.deltas)) == 5)
    await home.stop()
    reply = await turn
    assert (await verify_history(entry_node, reply.dialogue_id, 1))[0].reply == reply.text


async def test_failed_save_gives_an_error_instead_of_a_finish(cluster, endpoint, monkeypatch):
    def fail_write(*_arguments):
        raise UnavailableError("no quorum")

    node, sender = cluster.nodes[0], TurnSender(endpoint, is_streamed=True)
    path, field = ("chat/completions", "messages") if endpoint == "chat" else ("responses", "input")
    limit_field = "max_tokens" if endpoint == "chat" else "max_output_tokens"
    with monkeypatch.context() as patch:
        patch.setattr(DialogueLog, "append", fail_write)
        with pytest.raises(openai.APIError, match="no quorum"):
            await sender.send(node, HELLO, headers=KEY)
        async with cluster.session.post(
            f"{node.url}/v1/{path}",
            json={field: build_messages("another"), "stream": True, limit_field: 12},
            headers={"Authorization": "Bearer alice"},
        ) as response:
            body = await response.text()
    assert body.split("\n\n")[-2].startswith("event: error\n")
    assert not any(text in body for text in ('"finish_reason":"', "completed", ".done", "[DONE]"))
    provisional_text = "".join(sender.deltas)
    retry = await sender.send(cluster.nodes[1], HELLO, headers=KEY)
    assert retry.text == provisional_text
    await verify_history(node, retry.dialogue_id, 1)


@pytest.mark.parametrize(
    ("reply_ids", "stop", "expected"),
    [
        (b"one. END two", ["END", "two"], ("one. ", "stop", 8)),
        (b"END", "END", ("", "stop", 3)),
        (b"one EN", "END", ("one EN", "length", 6)),
        (b"", None, ("", "length", 0)),
    ],
)
async def test_stop_string_is_never_streamed(cluster, streaming_sender, reply_ids, stop, expected):
    cluster.configure_engines(forced_reply=reply_ids)
    reply = await streaming_sender.send(cluster.nodes[0], HELLO, headers=KEY, stop=stop)
    assert (reply.text, reply.finish_reason, reply.completion_tokens) == expected
    assert await streaming_sender.send(cluster.nodes[1], HELLO, headers=KEY, stop=stop) == reply
    texts = ("hello", reply.text, "next")
    second = await streaming_sender.send(cluster.nodes[2], build_messages(*texts))
    assert get_last_context(cluster, second) == encode_context(*texts)
