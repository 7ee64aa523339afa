"""JSON output, constrained tool calls and log probabilities, with the SDK on real nodes."""

import asyncio
import json
from typing import Literal

import openai
import pydantic
import pytest

from stickymoe.schema import PageQuery
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology
from tests.support.openai_clients import MODEL_NAME, build_messages, create_client

HELLO = build_messages("hello")


class Account(pydantic.BaseModel):
    number: str = pydantic.Field(pattern=r"^A-[0-9]{4}$")
    plan: Literal["basic", "pro"]


class Bill(pydantic.BaseModel):
    account: Account
    is_paid: bool


CHAT_TOOLS = [openai.pydantic_function_tool(model) for model in (Account, Bill)]
RESPONSE_TOOLS = [{"type": "function", **tool["function"]} for tool in CHAT_TOOLS]


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("nodes"), create_nearest_home_topology(3)) as cluster:
        yield cluster


@pytest.fixture
async def client(nodes, request):
    """After the test, every turn of the client must equal the reference."""
    user = request.node.name
    async with create_client(nodes.nodes[0].url, nodes.api_key) as client:
        client.fields = {"model": MODEL_NAME, "user": user}
        client.max_retries = 20
        yield client
    await verify_dialogues(nodes, user)


async def verify_dialogues(cluster, user):
    async with cluster.connect() as client:
        page = await client.list_dialogues(PageQuery(user))
        dialogues = [await client.get_dialogue(item.id) for item in page.data]
    assert dialogues
    for backend in ("numpy", "fast"):
        assert_equal_to_reference(dialogues, backend)


async def test_both_endpoints_return_an_instance_of_the_schema(client):
    completions, fields = client.chat.completions, client.fields
    completion = await completions.parse(messages=HELLO, response_format=Bill, **fields)
    bill = completion.choices[0].message.parsed
    async with client.responses.stream(input=HELLO, text_format=Bill, **fields) as stream:
        response = await stream.get_final_response()
    assert isinstance(bill, Bill) and response.output_parsed == bill
    retrieved = await client.responses.retrieve(response.id)
    assert (retrieved.text.format.name, retrieved.text.format.strict) == ("Bill", True)
    biases = {str(ord(character)): 100 for character in '"}'}
    completion = await completions.create(
        messages=HELLO, response_format={"type": "json_object"}, logit_bias=biases, **fields
    )
    assert isinstance(json.loads(completion.choices[0].message.content), dict)

    invalid_format = {"type": "json_schema", "json_schema": {"schema": {"type": "text"}}}
    with pytest.raises(openai.BadRequestError, match=r"response_format.*unusable"):
        await completions.create(messages=HELLO, response_format=invalid_format, **fields)
    with pytest.raises(openai.BadRequestError, match="logit_bias has the unknown token id 256"):
        await completions.create(messages=HELLO, logit_bias={"256": 1}, **fields)


async def test_tool_choice_determines_the_calls(client):
    for name, model in ("Account", Account), ("Bill", Bill):
        choice = {"type": "function", "function": {"name": name}}
        completion = await client.chat.completions.parse(
            messages=HELLO, tools=CHAT_TOOLS, tool_choice=choice, **client.fields
        )
        (call,) = completion.choices[0].message.tool_calls
        assert isinstance(call.function.parsed_arguments, model)
    allowed = {
        "type": "allowed_tools",
        "mode": "required",
        "tools": [{"type": "function", "name": "Bill"}],
    }
    for choice in "required", allowed, {"type": "function", "name": "Bill"}:
        response = await client.responses.create(
            input=HELLO,
            tools=RESPONSE_TOOLS,
            tool_choice=choice,
            parallel_tool_calls=False,
            **client.fields,
        )
        (call,) = response.output
        {"Account": Account, "Bill": Bill}[call.name].model_validate_json(call.arguments)
        assert call.name == "Bill" or choice == "required"
        assert response.to_dict()["tool_choice"] == choice and response.tools[0].strict
        assert await client.responses.retrieve(response.id) == response


async def test_logprobs_spell_the_reply_on_both_endpoints(client):
    fields = client.fields | {
        "top_logprobs": 3,
        "temperature": 0,
        "extra_body": {"ignore_eos": True},
    }
    options = {"messages": HELLO, "max_tokens": 20, "logprobs": True}
    (choice,) = (await client.chat.completions.create(**options, **fields)).choices
    tokens = choice.logprobs.content
    assert "".join(item.token for item in tokens) == choice.message.content
    for item in tokens:
        first, _, last = item.top_logprobs
        assert (item.bytes, item.logprob) == (
            first.bytes,
            first.logprob,
        ) and last.logprob <= first.logprob < 0
    stream = await client.chat.completions.create(stream=True, **options, **fields)
    chunks = [chunk.choices[0].logprobs async for chunk in stream]
    assert [item for chunk in chunks if chunk for item in chunk.content] == tokens
    response = await client.responses.create(input=HELLO, max_output_tokens=20, **fields)
    returned = response.output[0].content[0].logprobs
    assert [item.to_dict() for item in returned] == [item.to_dict() for item in tokens]
    assert await client.responses.retrieve(response.id) == response


async def test_constrained_reply_continues_after_its_home_is_killed(tmp_path):
    schema = {"type": "string", "pattern": "^[a-z]{3000}$"}
    fields = {"model": MODEL_NAME, "user": "ann", "frequency_penalty": 0.1, "stream": True}
    fields["response_format"] = {"type": "json_schema", "json_schema": {"schema": schema}}
    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        home, entry = (create_client(node.url, cluster.api_key) for node in cluster.nodes[:2])
        async with home, entry:
            fields["extra_headers"] = {"Idempotency-Key": "key"}
            home.max_retries = entry.max_retries = 20
            first = await home.chat.completions.create(messages=HELLO, **fields)
            text = ""
            async for chunk in await entry.chat.completions.create(messages=HELLO, **fields):
                if not text and chunk.choices[0].delta.content:
                    await asyncio.to_thread(cluster.kill, cluster.nodes[0].site)
                text += chunk.choices[0].delta.content or ""
            await first.close()
        assert len(json.loads(text)) == 3000
        await verify_dialogues(cluster, "ann")
