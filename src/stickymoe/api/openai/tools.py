"""Function tools: their definitions in a request, and the calls in a reply."""

import json
import re
import reprlib
from typing import Annotated, Any, Literal, NamedTuple

from msgspec import Meta, Struct

from stickymoe.errors import InvalidRequestError
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.tool_calls import ContentFilter, ToolCall, parse_reply, render_definitions
from stickymoe.schema import CompleteEvent, Message

MAX_TOOL_COUNT = 128
_CALL_ID_PATTERN = re.compile(r"call_[0-9a-f]+_([0-9]{1,9})")


class Function(Struct, kw_only=True, omit_defaults=True):
    name: str = ""
    description: str | None = None
    parameters: dict[str, object] | None = None
    strict: bool | None = None


class Tool(Function, kw_only=True):
    """Chat completions nest the function's fields, and responses do not."""

    type: Literal["function"]
    function: Function | None = None

    def __post_init__(self) -> None:
        if not self.get_function().name:
            raise ValueError("name is required")

    def get_function(self) -> Function:
        return self.function or self

    def to_definition(self) -> dict[str, object]:
        function = self.get_function()
        values = ((name, getattr(function, name)) for name in ("name", "description", "parameters"))
        return {"type": "function", "function": {k: v for k, v in values if v is not None}}


Tools = Annotated[list[Tool], Meta(max_length=MAX_TOOL_COUNT)]


def create_tools_message(tools: list[Tool]) -> Message:
    try:
        return Message("tools", render_definitions([tool.to_definition() for tool in tools]))
    except RecursionError:
        raise InvalidRequestError("tools is nested too deeply") from None


def list_functions(turn_input: ChatInput) -> list[dict[str, Any]]:
    messages = (message for message in turn_input.messages if message.role == "tools")
    return [tool["function"] for message in messages for tool in json.loads(message.content)]


def get_call_index(call_id: str | None, known_ids: list[str]) -> int:
    """Return the index in its reply of the call that a result answers.

    `known_ids` is empty if that reply is a previous response, whose ids hold their index.
    """
    if call_id in known_ids:
        return known_ids.index(call_id)
    if known_ids or (match := _CALL_ID_PATTERN.fullmatch(call_id or "")) is None:
        raise InvalidRequestError(
            f"the tool result with call id {reprlib.repr(call_id)} does not follow that call"
        )
    return int(match[1])


class Output(NamedTuple):
    content: str
    unsent_content: str
    calls: dict[str, ToolCall]
    """By call id."""


class OutputParser:
    """Separates the content of a reply from its tool calls, if the request has tools."""

    def __init__(self, turn_input: ChatInput) -> None:
        self.functions = list_functions(turn_input)
        self._filter = ContentFilter()

    def add_text(self, text: str) -> str:
        """Return the content that may be sent now. Only a request with tools needs this."""
        return self._filter.add_text(text)

    def parse_output(self, event: CompleteEvent) -> Output:
        if not self.functions:
            return Output(event.reply, "", {})
        reply = parse_reply(event.reply, {function["name"] for function in self.functions})
        calls = {
            f"call_{event.state_digest[:24]}_{index}": call
            for index, call in enumerate(reply.calls)
        }
        return Output(reply.content, self._filter.get_unsent_content(reply), calls)
