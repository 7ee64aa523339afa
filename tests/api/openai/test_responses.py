"""`previous_response_id`, `instructions`, retrieval and the SDK's stream helpers."""

import asyncio
import math

import openai
import pytest

from tests.support.dialogue_cluster import verify_history
from tests.support.openai_clients import MODEL_NAME, TurnSender, build_messages, create_client


@pytest.fixture
def endpoint():
    return "responses"


async def test_previous_response_id_continues_retries_and_branches(cluster, sender):
    nodes = cluster.nodes
    first = await sender.send(nodes[0], "hello")

    def build_fields(key):
        return {"previous_response_id": first.id, "seed": 0, "headers": {"Idempotency-Key": key}}

    second = await sender.send(nodes[1], "next", **build_fields("next"))
    assert second.cached_tokens > first.prompt_tokens
    branch = await sender.send(nodes[2], "other", **build_fields("other"))
    assert await sender.send(nodes[0], "next", **build_fields("next")) == second
    assert await sender.send(nodes[0], "other", **build_fields("other")) == branch
    resent = await sender.send(nodes[1], build_messages("hello", first.text, "other"))
    assert resent.text == branch.text
    await verify_history(nodes[0], second.dialogue_id, 1)

    texts = ("question", "invented reply", "last")
    extended = await sender.send(nodes[0], build_messages(*texts), previous_response_id=branch.id)
    messages = build_messages("hello", first.text, "other", branch.text, *texts)
    assert (await sender.send(nodes[1], messages)).text == extended.text


@pytest.mark.parametrize("system", [None, "system"])
async def test_instructions_apply_to_one_response(cluster, system):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    reply = await sender.send(node, build_messages("hello", system=system), instructions="é")
    for instructions in ["é", "new", None, None, "é"]:
        reply = await sender.send(
            node, "next", previous_response_id=reply.id, instructions=instructions
        )
        turns = (await node.client.get_dialogue(reply.dialogue_id)).turns
        assert turns[0].system == ("\n\n".join(filter(None, [instructions, system])) or None)


async def test_empty_system_message_outlasts_the_instructions(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    messages = [{"role": "system", "content": ""}, *build_messages("hello")]
    reply = await sender.send(node, messages, instructions="first")
    for instructions, expected_system in [(None, ""), ("new", "new\n\n"), (None, "")]:
        reply = await sender.send(
            node, "next", previous_response_id=reply.id, instructions=instructions
        )
        assert (await node.client.get_dialogue(reply.dialogue_id)).turns[
            0
        ].system == expected_system


async def test_key_saves_one_turn_for_instructions_and_an_equal_system_message(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    headers = {"Idempotency-Key": "key"}
    first = await sender.send(node, "hello", headers=headers, instructions="system")
    second = await sender.send(node, build_messages("hello", system="system"), headers=headers)
    assert (second.dialogue_id, second.index, second.text) == (first.dialogue_id, 0, first.text)
    assert cluster.count_generations() == 1


async def test_unknown_deleted_and_other_tenants_responses_are_not_found(cluster, sender):
    node = cluster.nodes[0]
    first, deleted = [await sender.send(node, message) for message in "ab"]
    await node.client.delete_dialogue(deleted.dialogue_id)
    for key, response_id in [
        ("alice", "malformed"),
        ("alice", first.id[:-1] + "1"),
        ("alice", deleted.id),
        ("bob", first.id),
    ]:
        sender.key = key
        with pytest.raises(openai.NotFoundError, match="previous_response_id"):
            await sender.send(node, "next", previous_response_id=response_id)
        async with create_client(node.url, key) as client:
            with pytest.raises(openai.NotFoundError):
                await client.responses.retrieve(response_id)


async def test_delete_removes_one_response_of_its_own_tenant(cluster, sender):
    node = cluster.nodes[0]
    first = await sender.send(node, "hello")
    second = await sender.send(node, "next", previous_response_id=first.id)
    async with create_client(node.url, "bob") as outsider, create_client(node.url) as client:
        with pytest.raises(openai.NotFoundError):
            await outsider.responses.delete(first.id)
        await client.responses.delete(first.id)
        for operation in (client.responses.retrieve, client.responses.delete):
            with pytest.raises(openai.NotFoundError):
                await operation(first.id)
        assert (await client.responses.retrieve(second.id)).output_text == second.text


async def test_stream_helper_retrieval_and_echoed_output_items(cluster):
    cluster.configure_engines(forced_reply=b"a reply")
    async with create_client(cluster.nodes[0].url) as client:
        async with client.responses.stream(model=MODEL_NAME, input="hello") as stream:
            first = await stream.get_final_response()
        retrieved = await client.responses.retrieve(first.id)
        assert (retrieved.output_text, retrieved.usage) == (first.output_text, first.usage)
        async with client.responses.stream(response_id=first.id) as stream:
            assert (await stream.get_final_response()).output_text == first.output_text
        items = [*build_messages("hello"), *first.output, *build_messages("next")]
        second = await client.responses.create(model=MODEL_NAME, input=items)
    assert second.usage.input_tokens_details.cached_tokens == first.usage.total_tokens


async def test_sdk_resumes_a_stream_after_any_event(cluster):
    cluster.configure_engines(forced_reply="é🙂 ENx ok".encode(), token_limit=2)
    async with create_client(cluster.nodes[0].url) as client:
        stream = await client.responses.create(
            model=MODEL_NAME, input="hello", stream=True, extra_body={"stop": "END"}
        )
        events = []
        async for event in stream:
            events.append(event)
            if event.type == "response.output_text.delta":
                cluster.configure_engines(token_limit=math.inf)
        for count, last_event in enumerate(events[:-1], 1):
            async with client.responses.stream(
                response_id=events[0].response.id, starting_after=last_event.sequence_number
            ) as resumed:
                received = [*events[:count], *[event async for event in resumed]]
            assert "".join(getattr(event, "delta", "") for event in received) == "é🙂 ENx ok"
            assert received[-1].type == "response.completed"


async def test_replay_is_framed_like_a_live_stream(cluster):
    cluster.configure_engines(forced_reply="a\u2028b".encode())
    node = cluster.nodes[0]
    saved = await TurnSender("responses", is_streamed=False).send(node, "hello")

    async def read_body(method, version):
        address = node.config.address
        reader, writer = await asyncio.open_connection(address.host, address.http_port)
        writer.write(
            f"{method} /v1/responses/{saved.id}?stream=true HTTP/{version}\r\nHost: node\r\n"
            "Authorization: Bearer alice\r\nConnection: close\r\n\r\n".encode()
        )
        headers, _, body = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
        assert b" 200 " in headers
        return body

    body = await read_body("GET", "1.0")
    assert body.isascii() and body.endswith(b"\r\n0\r\n\r\n")
    assert await read_body("HEAD", "1.1") == b""
