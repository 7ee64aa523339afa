"""Converts the messages of both endpoints. A field is put in the prompt, refused, or metadata."""

import reprlib
from collections.abc import Container
from typing import Annotated, Literal

from msgspec import Meta, Struct

from stickymoe.errors import InvalidRequestError
from stickymoe.schema import MAX_HISTORY_EXCHANGES, Message

# Clients echo or add these. None has text of the conversation that `content` lacks.
METADATA_FIELDS = frozenset(
    {
        "annotations",
        "cache_control",
        "created_at",
        "id",
        "index",
        "logprobs",
        "metadata",
        "parsed",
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


class RequestMessage(Struct, kw_only=True):
    type: Literal["message", "item_reference"] = "message"
    role: Literal["system", "developer", "user", "assistant"] | None = None
    content: str | list[TextPart] | None = None
    name: str | None = None
    refusal: str | None = None

    def __post_init__(self) -> None:
        if self.type != "message":
            raise ValueError(
                f"type={self.type!r} is not supported; "
                "send the message's text, or use previous_response_id"
            )
        if self.role is None:
            raise ValueError("role is required")
        if self.content is None and self.role != "assistant":
            raise ValueError(f"content is required for role={self.role!r}")

    def to_message(self) -> Message:
        assert self.role is not None
        content = self.content or ""
        if isinstance(content, list):
            texts = (text for part in content for text in (part.text, part.refusal))
            content = "\n".join(text for text in texts if text is not None)
        role = "system" if self.role == "developer" else self.role
        return Message(role, content, self.name or None, self.refusal or None)


Messages = Annotated[list[RequestMessage], Meta(min_length=1, max_length=2 * MAX_HISTORY_EXCHANGES)]

_MESSAGE_FIELDS = METADATA_FIELDS.union(RequestMessage.__struct_fields__)
_PART_FIELDS = METADATA_FIELDS.union(TextPart.__struct_fields__)


def refuse_unknown_fields(field_name: str, messages: object) -> None:
    """Raise InvalidRequestError for a value in valid `messages` that the prompt would lack."""
    for index, message in enumerate(messages if isinstance(messages, list) else ()):
        _check_fields(message, _MESSAGE_FIELDS, field_name, index)
        content = message.get("content")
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
