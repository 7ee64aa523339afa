"""Parameters, message lists, models and error statuses."""

import json

import msgspec
import openai
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from openai.types import ErrorObject

from stickymoe.api.openai.chat_completions import ChatRequest
from stickymoe.api.openai.parameters import NEUTRAL_VALUES, decode_parameters
from stickymoe.api.openai.responses import ResponseRequest
from stickymoe.errors import InvalidRequestError
from stickymoe.model.chat_input import ChatInput, to_chat_input, to_turn
from stickymoe.schema import Exchange, Message, TurnInput
from tests.support.openai_clients import MODEL_NAME, TurnSender, build_messages, create_client

HELLO = build_messages("hello")


def decode_chat(**fields):
    body = json.dumps({"messages": HELLO} | fields).encode()
    return decode_parameters(body, ChatRequest).to_turn_input()


@pytest.mark.parametrize(
    ("fields", "fragment"),
    [
        ({"n": 2}, "n=2 is not supported"),
        ({"presence_penalty": 2.5}, "presence_penalty=2.5"),
        ({"logit_bias": {"a": 1}}, "logit_bias="),
        ({"logprobs": True, "top_logprobs": 21}, "top_logprobs=21"),
        ({"top_k": -2}, "top_k=-2"),
        ({"response_format": {"type": "json_object"}, "ignore_eos": True}, "ignore_eos=True"),
        ({"tool_choice": "required"}, "tool_choice='required'"),
        ({"tools": [{"type": "function"}]}, "tools="),
        ({"response_format": {"type": "json_schema"}}, "response_format="),
        ({"truncation": "auto"}, "truncation='auto'"),
        ({"best_of": 3}, "'best_of'=3"),
        ({"temperature": -1}, "temperature=-1"),
        ({"max_completion_tokens": 0}, "max_completion_tokens=0"),
        ({"seed": 1 << 64}, "seed="),
        ({"stop": ""}, "stop="),
        ({"stop": ["x"] * 17}, "stop="),
        ({"messages": []}, "messages=[]"),
        ({"messages": [*HELLO, {"role": "assistant", "reasoning": "x"}]}, "[1]: reasoning='x'"),
        ({"messages": build_messages([{"type": "text", "text": "", "a": "x"}])}, "[0]: a='x'"),
        ({"messages": build_messages([{"type": "text"}])}, "text is required"),
        ({"messages": [{"role": "tool", "content": ""}]}, "call id None"),
        ({"messages": [{"role": "assistant", "tool_calls": [1]}]}, "at messages[0].tool_calls[0]"),
        ({"messages": [{"type": "item_reference", "id": "msg"}]}, "send the message's text"),
        ({"messages": [{"type": "message", "content": ""}]}, "role"),
        ({"messages": [{"role": "user"}]}, "content is required"),
        ({"messages": build_messages([{"type": "image_url"}])}, "image_url"),
        ({"messages": build_messages("\ud800")}, "messages has invalid Unicode"),
    ],
    ids=ascii,
)
def test_refusal_names_the_parameter(fields, fragment):
    with pytest.raises(InvalidRequestError) as error:
        decode_chat(**fields)
    assert fragment in error.value.message


def test_neutral_null_and_ignored_parameters_do_not_change_the_turn():
    fields = {
        "n": 1,
        "frequency_penalty": 0.0,
        "tools": [],
        "seed": None,
        "stop": [],
        "user": "u",
        "moderation": None,
        "future_field": None,
    }
    assert decode_chat(**fields) == to_chat_input(TurnInput(message="hello"))


def test_consecutive_messages_and_content_parts_are_joined():
    parts = [{"type": "text", "text": text} for text in "de"]
    roles = ["system", "developer", "assistant", "user", "user"]
    messages = [
        {"role": role, "content": content}
        for role, content in zip(roles, ["a", "b", "c", parts, "f"], strict=True)
    ]
    expected = TurnInput(system="a\n\nb", history=(Exchange("", "c"),), message="d\ne\n\nf")
    assert to_chat_input(to_turn(decode_chat(messages=messages))) == to_chat_input(expected)


def test_names_refusals_and_role_order_are_kept():
    messages = [
        {"role": "user", "name": "Orla", "content": "a", "id": "1", "tool_calls": []},
        {"role": "assistant", "content": None, "refusal": "b"},
        {"role": "developer", "content": "c"},
        {"role": "assistant", "content": [{"type": "refusal", "refusal": "d"}]},
    ]
    assert decode_chat(messages=messages).messages == (
        Message("user", "a", name="Orla"),
        Message("assistant", refusal="b"),
        Message("system", "c"),
        Message("assistant", "d"),
    )


ANY_TEXT = st.text(st.characters(exclude_categories=()), max_size=5)
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | ANY_TEXT,
    lambda values: st.lists(values) | st.dictionaries(ANY_TEXT, values),
    max_leaves=3,
)
MESSAGE = st.fixed_dictionaries(
    {"role": st.sampled_from(["user", "assistant", "system"]), "content": st.text() | JSON_VALUES}
)


@pytest.mark.parametrize(
    ("request_type", "field"), [(ChatRequest, "messages"), (ResponseRequest, "input")]
)
@given(data=st.data())
@settings(max_examples=300, derandomize=True, deadline=None, database=None)
def test_any_body_gives_a_storable_turn_or_a_sendable_error(request_type, field, data):
    names = st.sampled_from(request_type.__struct_fields__) | st.sampled_from(list(NEUTRAL_VALUES))
    fields = {field: data.draw(st.lists(MESSAGE, max_size=3)) + HELLO}
    fields |= data.draw(st.dictionaries(names, JSON_VALUES, max_size=2))
    try:
        turn_input = decode_parameters(json.dumps(fields).encode(), request_type).to_turn_input()
    except InvalidRequestError as error:
        assert len(error.message.encode()) < 1000
    else:
        assert (
            msgspec.msgpack.decode(msgspec.msgpack.encode(turn_input), type=ChatInput) == turn_input
        )


async def test_errors_have_their_status_whether_streamed_or_not(cluster, sender):
    node = cluster.nodes[0]
    for fields, expected in [
        ({"top_logprobs": 21}, (400, "invalid_request")),
        ({"max_tokens": 32_768}, (400, "context_length_exceeded")),
        ({"model": "another-model"}, (404, "not_found")),
        ({"headers": {"Authorization": "Bearer unknown"}}, (401, "unauthorized")),
    ]:
        with pytest.raises(openai.APIStatusError) as error:
            await sender.send(node, HELLO, **fields)
        assert (error.value.status_code, error.value.code) == expected
    assert cluster.count_generations() == 0


@pytest.mark.parametrize("length", [40_000, 400_000])
async def test_context_overflow_has_the_fields_and_wording_that_clients_expect(cluster, length):
    with pytest.raises(openai.BadRequestError, match="maximum context length is 32768") as error:
        await TurnSender("chat", False).send(cluster.nodes[0], build_messages("x" * length))
    assert ErrorObject.model_validate(error.value.body).type == "invalid_request_error"


async def test_models_lists_the_served_model(cluster):
    async with create_client(cluster.nodes[0].url) as client:
        assert [model.id async for model in client.models.list()] == [MODEL_NAME]
        assert (await client.models.retrieve(MODEL_NAME)).id == MODEL_NAME
        with pytest.raises(openai.NotFoundError):
            await client.models.retrieve("owner/another-model")
        with pytest.raises(openai.AuthenticationError):
            await client.with_options(api_key="unknown").models.list()


async def test_message_from_the_chat_stream_helper_can_be_echoed(cluster):
    cluster.configure_engines(forced_reply=b"reply.")
    async with create_client(cluster.nodes[0].url) as client:
        completions = client.chat.completions
        async with completions.stream(model=MODEL_NAME, messages=HELLO, stop=".") as stream:
            message = (await stream.get_final_completion()).choices[0].message
        assert message.content == "reply"
        second = await completions.create(model=MODEL_NAME, messages=[*HELLO, message, *HELLO])
    assert second.usage.prompt_tokens_details.cached_tokens > 0
