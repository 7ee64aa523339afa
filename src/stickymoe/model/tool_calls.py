"""The text in which a model reads tool definitions and writes tool calls, in Granite's format."""

import json
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec

CALL_MARKER = "<tool_call>"
# The model may start with a special token instead of the marker, and that token has no text.
_UNMARKED_START = '[{"'


class ToolCall(NamedTuple):
    name: str
    arguments: str
    """Normally a JSON object, which need not match the tool's schema."""


class ParsedReply(NamedTuple):
    content: str
    calls: Sequence[ToolCall] = ()


class _WrittenCall(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    arguments: dict[str, object] | str = "{}"


_decode_calls = msgspec.json.Decoder(list[_WrittenCall]).decode


def render_definitions(definitions: Sequence[object]) -> str:
    return json.dumps(definitions, ensure_ascii=False, indent=4)


def render_reply(reply: ParsedReply) -> str:
    """The inverse of `parse_reply`, apart from the order and spacing of the JSON."""
    if not reply.calls:
        return reply.content
    calls = (
        f'{{"arguments": {_embed_arguments(call.arguments)}, "name": {_dump_json(call.name)}}}'
        for call in reply.calls
    )
    return f"{reply.content}{CALL_MARKER}[{', '.join(calls)}]"


def parse_reply(text: str, tool_names: Container[str] | None = None) -> ParsedReply:
    """Anything but a well-formed list of calls is content.

    Without a marker, so is a list that calls anything but `tool_names`, unless that is None.
    """
    content, marker, body = text.partition(CALL_MARKER)
    if text.startswith(_UNMARKED_START):
        content, marker, body = "", "", text
    try:
        written = _decode_calls(body) if body else []
        calls = [ToolCall(call.name, _dump_arguments(call.arguments)) for call in written]
    except (msgspec.DecodeError, RecursionError):
        return ParsedReply(text)
    is_known = marker or tool_names is None or all(call.name in tool_names for call in calls)
    return ParsedReply(content, calls) if calls and is_known else ParsedReply(text)


def normalize_reply(text: str) -> str:
    """Return the same text for a reply as sampled, and as a client resends its parsed calls."""
    return render_reply(parse_reply(text))


class ContentFilter:
    """Withholds the part of a streamed reply that may be tool calls, however it is chunked."""

    def __init__(self) -> None:
        self._sent_length = 0
        self._withheld_text = ""

    def add_text(self, text: str) -> str:
        """Return the text that is now known to be content."""
        text = self._withheld_text + text
        if not self._sent_length and _UNMARKED_START.startswith(text[: len(_UNMARKED_START)]):
            index = 0
        elif (index := text.find(CALL_MARKER)) < 0:
            starts = range(max(0, len(text) - len(CALL_MARKER)), len(text) + 1)
            index = next(start for start in starts if CALL_MARKER.startswith(text[start:]))
        self._sent_length += index
        self._withheld_text = text[index:]
        return text[:index]

    def get_unsent_content(self, reply: ParsedReply) -> str:
        return reply.content[self._sent_length :]


def _dump_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _dump_arguments(arguments: dict[str, object] | str) -> str:
    return arguments if isinstance(arguments, str) else _dump_json(arguments)


def _embed_arguments(arguments: str) -> str:
    """A client may resend arguments with other spacing, or ones that are not a JSON object."""
    try:
        return _dump_json(msgspec.json.decode(arguments, type=dict[str, object]))
    except (msgspec.DecodeError, RecursionError):
        return _dump_json(arguments)
