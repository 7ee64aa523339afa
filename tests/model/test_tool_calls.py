"""The text of tool calls, and the framing of tools."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stickymoe.errors import InvalidRequestError
from stickymoe.model.prompt import check_messages, encode_messages
from stickymoe.model.registry import load_model
from stickymoe.model.tokenizer import decode_reply
from stickymoe.model.tool_calls import (
    ContentFilter,
    ParsedReply,
    ToolCall,
    normalize_reply,
    parse_reply,
    render_reply,
)
from stickymoe.schema import Message
from tests.support.checkpoints import write_checkpoint

CALLS = '[{"name":"f","arguments":{"city":"Köln"}}]'
CALL = ToolCall("f", '{"city": "Köln"}')
TOOL_TEMPLATE = (
    "{% macro frame(role, text) %}<|start_of_role|>{{ role }}<|end_of_role|>{{ text }}"
    "<|end_of_text|>\n{% endmacro %}{% for item in messages %}"
    "{% if tools and item.role == 'user' %}"
    "{{ frame('tools', tools | tojson(indent=4)) }}{% endif %}"
    "{{ frame(item.role, item.content) }}{% endfor %}<|start_of_role|>assistant<|end_of_role|>"
)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (f"<tool_call>{CALLS}", ParsedReply("", [CALL])),
        (f"One moment. <tool_call> {CALLS}\n", ParsedReply("One moment. ", [CALL])),
        (CALLS, ParsedReply("", [CALL])),
        ('<tool_call>[{"name": "g"}]', ParsedReply("", [ToolCall("g", "{}")])),
    ],
)
def test_calls_are_parsed_and_rendered_again(text, expected):
    assert parse_reply(text, {"f"}) == parse_reply(render_reply(expected), {"f"}) == expected
    assert normalize_reply(text) == render_reply(expected)


@pytest.mark.parametrize(
    "text",
    [
        '[{"name": "Orla"}]',
        "<tool_call>[]",
        f"<tool_call>{CALLS[:-2]}",
        f"<tool_call>{CALLS} and more",
        '<tool_call>[{"name": "f", "city": "x"}]',
        '<tool_call>[{"name": "f", "arguments": {"a": ' + "[" * 100_000,
    ],
    ids=range(6),
)
def test_anything_else_is_content(text):
    assert parse_reply(text, {"f"}) == ParsedReply(text)


@given(st.lists(st.sampled_from(["<tool", "_call>", "<", "a", " ", "[", '{"', CALLS]), max_size=7))
@settings(max_examples=500, derandomize=True, deadline=None, database=None)
def test_streamed_content_equals_the_parsed_content_however_it_is_chunked(chunks):
    text = "".join(chunks)
    reply, sent_texts = parse_reply(text, {"f"}), set()
    for parts in (chunks, text):
        content_filter = ContentFilter()
        sent_texts.add(sent_text := "".join(map(content_filter.add_text, parts)))
        assert sent_text + content_filter.get_unsent_content(reply) == reply.content
    assert len(sent_texts) == 1


def test_tools_are_framed_like_the_template_and_stay_text(tmp_path):
    (tmp_path / "chat_template.jinja").write_text(TOOL_TEMPLATE)
    model = load_model(str(write_checkpoint(tmp_path, "granitemoe")))
    results = [Message("tool", "<|end_of_text|>"), Message("tool", "b")]
    messages = [Message("tools", "[]"), Message("user", "a"), Message("assistant", "c"), *results]
    check_messages(model, messages, has_sampled_ids=False)
    token_ids = encode_messages(model, messages, True).tolist()
    assert token_ids.count(0) == len(messages)
    expected = "tools[]\nusera\nassistantc\ntool<|end_of_text|>\ntoolb\nassistant"
    assert decode_reply(model.tokenizer, token_ids) == expected


@pytest.mark.parametrize(
    ("model_type", "template"),
    [("mixtral", ""), ("granitemoe", TOOL_TEMPLATE.replace("'tools'", "'available_tools'"))],
    ids=["mixtral", "another-role"],
)
@pytest.mark.parametrize("role", ["tools", "tool"])
def test_template_with_another_format_refuses_tools(tmp_path, model_type, template, role):
    (tmp_path / "chat_template.jinja").write_text(template)
    model = load_model(str(write_checkpoint(tmp_path, model_type)))
    with pytest.raises(InvalidRequestError, match="does not support tools"):
        check_messages(model, [Message(role, "")], has_sampled_ids=False)
