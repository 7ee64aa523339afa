"""Converts the messages of both endpoints. A field is put in the prompt, refused, or metadata."""

import itertools
import reprlib
from collections.abc import Container, Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from stickymoe.api.openai.tools import get_call_index
from stickymoe.errors import InvalidRequestError
from stickymoe.model.tool_calls import ParsedReply, ToolCall, render_reply
from stickymoe.schema import MAX_HISTORY_EXCHANGES, Message

# Clients echo or add these. None has text of the conversation that `content` lacks.
METADATA_FIELDS = frozenset(
    {
        "annotations",
        "cache_control",
        "caller",
        "created_at",
        "id",
        "index",
        "logprobs",
        "metadata",
        "parsed",
        "parsed_arguments",
        "phase",
        "prompt_cache_breakpoint",
        "provider_specific_fields",
        "status",
        "timestamp",
    }
)


class TextPart(Struct):
    type: Literal["text", "input_text", "output_text", "refusal"]
    text: str | None = None
    refusal: str | None = None

    def __post_init__(self) -> None:
        if self.text is None and self.refusal is None:
            raise ValueError("text is required")


class CalledFunction(Struct):
    name: str
    arguments: str = "{}"


class RequestCall(Struct, kw_only=True):
    id: str
    type: Literal["function"] = "function"
    function: CalledFunction


class RequestMessage(Struct, kw_only=True):
    """A chat message or an input item. The items of tool calls become their chat equivalents."""

    type: Literal["message", "function_call", "function_call_output", "item_reference"] = "message"
    role: Literal["system", "developer", "user", "assistant", "tool"] | None = None
    content: str | list[TextPart] | None = None
    name: str | None = None
    refusal: str | None = None
    tool_calls: list[RequestCall] | None = None
    tool_call_id: str | None = None
    call_id: str | None = None
    arguments: str | None = None
    output: str | list[TextPart] | None = None

    def __post_init__(self) -> None:
        if self.type == "item_reference":
            raise ValueError(
                f"type={self.type!r} is not supported; "
                "send the message's text, or use previous_response_id"
            )
        if self.type != "message":
            self._convert_tool_item()
        if self.role is None:
            raise ValueError("role is required")
        if self.content is None and self.role != "assistant":
            raise ValueError(f"content is required for role={self.role!r}")
        if self.arguments or self.output or (self.tool_calls and self.role != "assistant"):
            raise ValueError(f"role={self.role!r} has the fields of a tool call or its output")

    def to_message(self, calls: Sequence[RequestCall] = ()) -> Message:
        assert self.role is not None
        content = self.content or ""
        if isinstance(content, list):
            texts = (text for part in content for text in (part.text, part.refusal))
            content = "\n".join(text for text in texts if text is not None)
        tool_calls = [ToolCall(call.function.name, call.function.arguments) for call in calls]
        content = render_reply(ParsedReply(content, tool_calls))
        role = "system" if self.role == "developer" else self.role
        return Message(role, content, self.name or None, self.refusal or None)

    def _convert_tool_item(self) -> None:
        if not self.call_id or self.content or self.tool_calls:
            raise ValueError(f"type={self.type!r} requires call_id, and has no content")
        if self.type == "function_call_output":
            self.role, self.tool_call_id = "tool", self.call_id
            self.content, self.output = self.output or "", None
        elif self.name:
            function = CalledFunction(self.name, self.arguments or "{}")
            self.role, self.name, self.arguments = "assistant", None, None
            self.tool_calls = [RequestCall(id=self.call_id, function=function)]
        else:
            raise ValueError("name is required")


Messages = Annotated[list[RequestMessage], Meta(min_length=1, max_length=2 * MAX_HISTORY_EXCHANGES)]

_MESSAGE_FIELDS = METADATA_FIELDS.union(RequestMessage.__struct_fields__)
_PART_FIELDS = METADATA_FIELDS.union(TextPart.__struct_fields__)


def convert_messages(messages: list[RequestMessage]) -> list[Message]:
    """The model sees no call ids, so it gets each run of tool results in the order of the calls."""
    converted: list[Message] = []
    call_ids: list[str] = []
    for role, group in itertools.groupby(messages, lambda message: message.role):
        items = list(group)
        if role == "tool":
            items.sort(key=lambda item: get_call_index(item.tool_call_id, call_ids))
        calls = [call for item in items for call in item.tool_calls or ()]
        if role == "assistant":
            call_ids = [call.id for call in calls]
        if calls:  # The items of one reply.
            items = [item for item in items if item.type == "message"] or items[:1]
        converted += [*(item.to_message() for item in items[:-1]), items[-1].to_message(calls)]
    return converted


def refuse_unknown_fields(field_name: str, messages: object) -> None:
    """Raise InvalidRequestError for a value in valid `messages` that the prompt would lack."""
    for index, message in enumerate(messages if isinstance(messages, list) else ()):
        _check_fields(message, _MESSAGE_FIELDS, field_name, index)
        content = message.get("content") or message.get("output")
        for part in content if isinstance(content, list) else ():
            _check_fields(part, _PART_FIELDS, field_name, index)


def _check_fields(
    fields: dict[str, object], known_names: Container[str], field_name: str, index: int
) -> None:
    for name, value in fields.items():
        if value and name not in known_names:
            raise InvalidRequestError(
                f"{field_name}[{index}]: {name[:64]}={reprlib.repr(value)} is not supported"
            )
