"""The request parameters that both endpoints share: supported, ignored and refused."""

import reprlib
from typing import TypeVar

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from stickymoe.api.openai.messages import refuse_unknown_fields
from stickymoe.api.openai.tools import Tools, create_tools_message
from stickymoe.errors import InvalidRequestError
from stickymoe.model.chat_input import ChatInput, insert_tools, to_chat_input
from stickymoe.schema import EndUser, Message, TurnInput, convert_fields, decode_fields

# These cannot change a reply.
IGNORED_PARAMETERS = frozenset(
    {
        "metadata",
        "max_tool_calls",
        "prediction",
        "prompt_cache_key",
        "prompt_cache_options",
        "prompt_cache_retention",
        "service_tier",
        "store",
    }
)

# Unsupported parameters, each with the values other than null that request nothing.
NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "audio": (),
    "background": (False,),
    "context_management": ([],),
    "conversation": (),
    "frequency_penalty": (0,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include": ([], ["reasoning.encrypted_content"]),
    "logit_bias": ({},),
    "logprobs": (False,),
    "min_p": (0,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "moderation": (),
    "n": (1,),
    "presence_penalty": (0,),
    "prompt": (),
    "reasoning": ({}, {"effort": "none"}),
    "reasoning_effort": ("none",),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "text": ({}, {"format": {"type": "text"}}),
    "top_k": (-1, 0),
    "top_logprobs": (0,),
    "truncation": ("disabled",),
    "verbosity": ("medium",),
    "web_search_options": (),
}


class StreamOptions(Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class CommonRequest(Struct, kw_only=True):
    """`TurnInput` has the defaults and ranges of the sampling parameters."""

    model: str | None = None
    stream: bool = False
    stream_options: StreamOptions | None = None
    temperature: float | None = None
    top_p: float | None = None
    seed: int | None = None
    ignore_eos: bool | None = None
    stop: str | list[str] | None = None
    user: EndUser | None = None
    safety_identifier: EndUser | None = None
    cache_salt: str = ""
    tools: Tools = field(default_factory=list)
    tool_choice: object = "auto"
    parallel_tool_calls: bool = True

    def build_turn_input(self, messages: list[Message], max_tokens: int | None) -> ChatInput:
        if self.tool_choice not in ("auto", "none"):
            raise InvalidRequestError(
                f"tool_choice={reprlib.repr(self.tool_choice)} is not supported; "
                "expected 'auto' or 'none'"
            )
        if self.tools and self.tool_choice == "auto":
            if not self.parallel_tool_calls:
                raise InvalidRequestError("parallel_tool_calls=False is not supported with tools")
            messages = insert_tools(messages, [create_tools_message(self.tools)])
        stop = [self.stop] if isinstance(self.stop, str) else self.stop
        fields = asdict(self) | {"message": "", "stop": stop, "max_tokens": max_tokens}
        sampling = to_chat_input(convert_fields(_remove_nulls(fields), TurnInput))
        return replace(sampling, messages=tuple(messages))


RequestT = TypeVar("RequestT", bound=CommonRequest)


def decode_parameters(body: bytes, request_type: type[RequestT]) -> RequestT:
    """Parse a body, in which null selects a default. Raises InvalidRequestError."""
    fields = _remove_nulls(decode_fields(body, None))
    for name, value in fields.items():
        if name in request_type.__struct_fields__ or name in IGNORED_PARAMETERS:
            continue
        if name not in NEUTRAL_VALUES:
            raise InvalidRequestError(f"unknown field {reprlib.repr(name)}={reprlib.repr(value)}")
        if value not in NEUTRAL_VALUES[name]:
            raise InvalidRequestError(f"{name}={reprlib.repr(value)} is not supported")
    request = convert_fields(fields, request_type)
    for name in ("messages", "input"):
        refuse_unknown_fields(name, fields.get(name))
    return request


def _remove_nulls(fields: dict[str, object]) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}
