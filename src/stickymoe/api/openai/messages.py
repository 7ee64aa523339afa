"""Converts a list of role-tagged messages to a system message, a history and a new message."""

import itertools
import operator
import reprlib
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

from stickymoe.errors import InvalidRequestError
from stickymoe.model.chat_input import PARAGRAPH_SEPARATOR
from stickymoe.schema import MAX_HISTORY_EXCHANGES, Exchange

SYSTEM_ROLES = ("system", "developer")


class TextPart(Struct):
    type: Literal["text", "input_text", "output_text"]
    text: str


class Message(Struct, kw_only=True):
    """Other fields, such as the `id` and `status` of an echoed reply, are ignored."""

    type: Literal["message", "item_reference"] = "message"
    role: Literal["system", "developer", "user", "assistant"] | None = None
    content: str | list[TextPart] | None = None
    tool_calls: object = None
    function_call: object = None
    audio: object = None

    def __post_init__(self) -> None:
        if self.type != "message":
            raise ValueError(
                f"type={self.type!r} is not supported; "
                "send the message's text, or use previous_response_id"
            )
        if self.role is None:
            raise ValueError("role is required")
        for name in ("tool_calls", "function_call", "audio"):
            if value := getattr(self, name):
                raise ValueError(f"{name}={reprlib.repr(value)} is not supported")
        if self.content is None and self.role != "assistant":
            raise ValueError(f"content is required for role={self.role!r}")

    def get_text(self) -> str:
        if isinstance(self.content, list):
            return "\n".join(part.text for part in self.content)
        return self.content or ""


Messages = Annotated[list[Message], Meta(min_length=1, max_length=2 * MAX_HISTORY_EXCHANGES)]


class Transcript(NamedTuple):
    system: str | None
    history: tuple[Exchange, ...]
    message: str


def build_transcript(field_name: str, messages: list[Message]) -> Transcript:
    """Join consecutive messages of one role, and pair each user message with its reply."""
    system_messages = list(itertools.takewhile(lambda item: item.role in SYSTEM_ROLES, messages))
    _check_roles(field_name, messages, len(system_messages))
    dialogue_messages = messages[len(system_messages) :]
    texts = [
        PARAGRAPH_SEPARATOR.join(map(Message.get_text, group))
        for _, group in itertools.groupby(dialogue_messages, operator.attrgetter("role"))
    ]
    if dialogue_messages[0].role == "assistant":
        texts.insert(0, "")
    system_texts = list(map(Message.get_text, system_messages))
    system = PARAGRAPH_SEPARATOR.join(system_texts) if system_texts else None
    return Transcript(system, tuple(map(Exchange, texts[::2], texts[1::2])), texts[-1])


def _check_roles(field_name: str, messages: list[Message], system_message_count: int) -> None:
    if messages[-1].role != "user":
        raise InvalidRequestError(
            f"{field_name} must end with role='user', not role={messages[-1].role!r}"
        )
    for index, message in enumerate(messages):
        if message.role in SYSTEM_ROLES and index >= system_message_count:
            raise InvalidRequestError(
                f"{field_name}[{index}].role={message.role!r} is supported only before "
                "the first user or assistant message"
            )
