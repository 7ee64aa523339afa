"""Tool calls and their results, through the SDK's validating client and stream helpers."""

import json

import openai
import pytest

from stickymoe.engine.interface import GenerationResult
from tests.support.openai_clients import MODEL_NAME, build_messages, create_client

FUNCTION = {"name": "get_bill", "description": "A bill.", "parameters": {"type": "object"}}
CHAT_FIELDS = {"model": MODEL_NAME, "tools": [{"type": "function", "function": FUNCTION}]}
RESPONSE_FIELDS = {"model": MODEL_NAME, "tools": [{"type": "function", **FUNCTION}]}
CALLS = '<tool_call>[{"name":"get_bill","arguments":{"month":1}},{"name":"get_bill"}]'
ARGUMENTS = ['{"month": 1}', "{}"]


@pytest.fixture
async def clients(cluster):
    first, second = (create_client(node.url) for node in cluster.nodes[:2])
    async with first, second:
        yield first, second


def set_reply(cluster, text):
    cluster.configure_engines(forced_reply=text.encode(), requests=[])


@pytest.fixture(autouse=True)
def end_replies_with_the_end_token(monkeypatch):
    """The SDK's stream helper raises for a reply with tools that is cut off."""
    monkeypatch.setattr(
        "tests.support.fake_engine.GenerationResult",
        lambda token_ids, _reason, *fields: GenerationResult(token_ids, "stop", *fields),
    )


def get_prompt(cluster):
    request = next(request for node in cluster.nodes for request in node.engine.requests)
    return bytes(request.prompt_token_ids.tolist())


async def create_completion(client, messages, is_streamed):
    if not is_streamed:
        return await client.chat.completions.create(messages=messages, **CHAT_FIELDS)
    options = {"include_usage": True}
    stream = client.chat.completions.stream(
        messages=messages, stream_options=options, **CHAT_FIELDS
    )
    async with stream as events:
        return await events.get_final_completion()


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("content", ["", "One <moment>. "])
async def test_chat_returns_calls_and_continues_on_their_cache(
    cluster, clients, content, is_streamed
):
    set_reply(cluster, content + CALLS)
    messages = build_messages("My bill?", system="Be brief.")
    first = await create_completion(clients[0], messages, is_streamed)
    message = first.choices[0].message
    assert (first.choices[0].finish_reason, message.content or "") == ("tool_calls", content)
    assert [call.function.arguments for call in message.tool_calls] == ARGUMENTS
    definitions = json.dumps(CHAT_FIELDS["tools"], indent=4).encode()
    assert get_prompt(cluster) == b"\xfcBe brief.\xfc%b\xfdMy bill?\xfe" % definitions

    set_reply(cluster, "12 euros")
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": f"result {index}"}
        for index, call in enumerate(message.tool_calls)
    ]
    second = await create_completion(clients[1], [*messages, message, *results[::-1]], is_streamed)
    assert second.choices[0].message.content == "12 euros"
    assert get_prompt(cluster).endswith(b'"get_bill"}]\xff\xfdresult 0\xfdresult 1\xfe')
    assert second.usage.prompt_tokens_details.cached_tokens > first.usage.prompt_tokens


@pytest.mark.parametrize("uses_previous_id", [False, True])
@pytest.mark.parametrize("content", ["", "One <moment>. "])
async def test_response_returns_calls_and_continues_on_their_cache(
    cluster, clients, content, uses_previous_id
):
    set_reply(cluster, content + CALLS)
    fields, items = RESPONSE_FIELDS | {"instructions": "Be brief."}, build_messages("My bill?")
    async with clients[0].responses.stream(input=items, **fields) as stream:
        first = await stream.get_final_response()
    calls = [item for item in first.output if item.type == "function_call"]
    assert ([call.arguments for call in calls], first.output_text) == (ARGUMENTS, content)
    assert len(first.output) == 2 + bool(content) and first.tools[0].name == "get_bill"
    first_prompt = get_prompt(cluster)

    set_reply(cluster, "12 euros")
    results = [
        {"type": "function_call_output", "call_id": call.call_id, "output": f"result {index}"}
        for index, call in enumerate(calls)
    ][::-1]
    if uses_previous_id:
        fields |= {"previous_response_id": first.id, "input": results}
    else:
        fields |= {"input": [*items, *first.output, *results]}
    second = await clients[1].responses.create(**fields)
    prompt = get_prompt(cluster)
    assert prompt.startswith(first_prompt) and prompt.count(b"<tool_call>") == 1
    assert prompt.endswith(b"\xff\xfdresult 0\xfdresult 1\xfe") and second.output_text == "12 euros"
    assert second.usage.input_tokens_details.cached_tokens > first.usage.input_tokens


@pytest.mark.parametrize("reply", [CALLS, "Wait. " + CALLS, "a <tool_call>[{", "", "a <tool"])
async def test_response_stream_resumes_after_any_event(cluster, clients, reply):
    set_reply(cluster, reply)
    stream = await clients[0].responses.create(input="hello", stream=True, **RESPONSE_FIELDS)
    events = [event async for event in stream]
    response = events[-1].response
    assert await clients[1].responses.retrieve(response.id) == response

    def summarize_events(events):
        deltas = [event.delta for event in events if event.type == "response.output_text.delta"]
        others = [event for event in events if event.type != "response.output_text.delta"]
        return "".join(deltas), others

    assert summarize_events(events)[0] == response.output_text == reply.removesuffix(CALLS)
    for count, event in enumerate(events, 1):
        options = {"stream": True, "starting_after": event.sequence_number}
        resumed = [
            item async for item in await clients[1].responses.retrieve(response.id, **options)
        ]
        assert summarize_events(resumed) == summarize_events(events[count:])


@pytest.mark.parametrize("fields", [{"model": MODEL_NAME}, CHAT_FIELDS | {"tool_choice": "none"}])
async def test_reply_is_only_text_without_tools(cluster, clients, fields):
    set_reply(cluster, CALLS)
    completion = await clients[0].chat.completions.create(messages=build_messages("a"), **fields)
    assert completion.choices[0].message.content == CALLS and get_prompt(cluster) == b"\xfda\xfe"


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"tool_choice": {"type": "function", "function": {"name": "x"}}}, "tool_choice=.'x'"),
        ({"tool_choice": {"type": "custom"}}, "tool_choice="),
        ({"tools": [{"type": "web_search"}]}, "web_search"),
        ({"messages": [{"role": "tool", "tool_call_id": "x", "content": ""}]}, "call id 'x'"),
    ],
)
async def test_what_cannot_be_honoured_is_refused_by_name(clients, fields, expected):
    with pytest.raises(openai.BadRequestError, match=expected):
        await clients[0].chat.completions.create(
            **CHAT_FIELDS | {"messages": build_messages("a")} | fields
        )
