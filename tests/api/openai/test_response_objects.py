"""The fields of a response, background responses, default limits and usage on every chunk."""

import asyncio
import math
import time
from types import SimpleNamespace

import openai
import pytest

from tests.support.openai_clients import MODEL_NAME, build_messages, create_client
from tests.support.waiting import wait_until

FIELDS = {"model": MODEL_NAME, "input": "hello", "max_output_tokens": 12}


@pytest.fixture
async def clients(cluster):
    async with (
        create_client(cluster.nodes[0].url) as first,
        create_client(cluster.nodes[1].url) as second,
    ):
        yield first.responses, second.responses


async def list_events(stream):
    return [event async for event in await stream]


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_retrieved_and_repeated_response_equals_the_created_one(
    clients, monkeypatch, is_streamed
):
    previous = await clients[0].create(**FIELDS)
    fields = FIELDS | {
        "instructions": "Be brief.",
        "metadata": {"topic": "rivers"},
        "previous_response_id": previous.id,
        "temperature": 0.5,
        "extra_headers": {"Idempotency-Key": "key"},
    }
    if is_streamed:
        events = await list_events(clients[0].create(**fields, stream=True))
        created = events[-1].response
        assert events[0].response.created_at == created.created_at
    else:
        created = await clients[0].create(**fields)
    assert abs(created.created_at - time.time()) < 600
    clock = SimpleNamespace(time=lambda: created.created_at + 100)
    monkeypatch.setattr("stickymoe.dialogues.entry.chat_service.time", clock)
    assert await clients[1].retrieve(created.id) == await clients[1].create(**fields) == created
    for name in ("instructions", "metadata", "previous_response_id", "temperature"):
        assert getattr(created, name) == fields[name]


async def test_key_with_other_metadata_is_a_different_request(clients):
    fields = FIELDS | {"extra_headers": {"Idempotency-Key": "key"}}
    created = await clients[0].create(**fields, metadata={"a": "1", "b": "2"})
    assert await clients[1].create(**fields, metadata={"b": "2", "a": "1"}) == created
    with pytest.raises(openai.ConflictError):
        await clients[1].create(**fields, metadata={"a": "other"})


async def test_background_response_is_polled_and_resumed(cluster, clients):
    cluster.configure_engines(token_limit=0)
    created = await clients[0].create(**FIELDS, background=True)
    assert (created.status, created.background) == ("in_progress", True)
    assert await clients[1].retrieve(created.id) == created
    stream = await clients[1].retrieve(created.id, stream=True, starting_after=6)
    cluster.configure_engines(token_limit=math.inf)
    followed = [event async for event in stream]
    saved = await clients[1].retrieve(created.id)
    replayed = await list_events(clients[1].retrieve(created.id, stream=True))
    assert followed == replayed[7:] and followed[-1].response == saved
    assert "".join(getattr(event, "delta", "") for event in followed) == saved.output_text[3:]
    assert cluster.count_generations() == 1


async def test_background_stream_continues_after_its_client_leaves(cluster, clients):
    cluster.configure_engines(token_limit=3)
    async with await clients[0].create(**FIELDS, background=True, stream=True) as stream:
        response_id = (await anext(stream)).response.id
    await asyncio.gather(*(client.retrieve(response_id) for client in clients))
    cluster.configure_engines(token_limit=math.inf)
    await cluster.wait_until_idle()
    assert (await clients[1].retrieve(response_id)).usage.output_tokens == 12


async def test_cancelled_response_keeps_its_text_and_can_be_continued(cluster, clients):
    cluster.configure_engines(token_limit=5, forced_reply=b"a longer reply")
    created = await clients[0].create(**FIELDS, background=True)
    engine = next(node.engine for node in cluster.nodes if node.engine.requests)
    await wait_until(lambda: any(bytes(ids).endswith(b"a lon") for ids in engine.caches.values()))
    cancelled = await clients[1].cancel(created.id)
    assert (cancelled.status, cancelled.output_text) == ("cancelled", "a lon")
    assert await clients[0].cancel(created.id) == await clients[0].retrieve(created.id) == cancelled
    cluster.configure_engines(token_limit=math.inf)
    following = await clients[0].create(**FIELDS, previous_response_id=created.id)
    assert following.usage.input_tokens == 2 * cancelled.usage.input_tokens + 6


async def test_running_response_can_be_deleted(cluster, clients):
    cluster.configure_engines(token_limit=1)
    created = await clients[0].create(**FIELDS, background=True)
    await clients[1].delete(created.id)
    await cluster.wait_until_idle()
    for operation in (clients[0].retrieve, clients[0].cancel):
        with pytest.raises(openai.NotFoundError):
            await operation(created.id)


async def test_refused_background_response_keeps_its_status(clients):
    with pytest.raises(openai.BadRequestError):
        await clients[0].create(**FIELDS | {"max_output_tokens": 32_768}, background=True)


async def test_reply_without_a_limit_may_use_the_whole_context(cluster, sender):
    cluster.configure_engines(forced_reply=b"x" * 300)
    reply = await sender.send(cluster.nodes[0], build_messages("hello"), max_tokens=None)
    (turn,) = (await cluster.nodes[0].client.get_dialogue(reply.dialogue_id)).turns
    assert (reply.completion_tokens, turn.max_tokens) == (300, 32_768 - reply.prompt_tokens)


async def test_every_chunk_has_the_usage_so_far(cluster):
    options = {"include_usage": True, "continuous_usage_stats": True}
    async with create_client(cluster.nodes[0].url) as client:
        chunks = await list_events(
            client.chat.completions.create(
                model=MODEL_NAME,
                messages=build_messages("a", "b", "c"),
                max_tokens=12,
                stream=True,
                stream_options=options,
            )
        )
    text = ""
    for chunk in chunks:
        text += "".join(choice.delta.content or "" for choice in chunk.choices)
        assert (chunk.usage.prompt_tokens, chunk.usage.completion_tokens) == (8, len(text))
    assert len(text) == 12
