"""The request parameters that both endpoints share: supported, ignored and refused."""

import reprlib
from typing import Annotated, TypeVar

from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from stickymoe.api.http.request_decoding import convert_fields, decode_fields
from stickymoe.api.openai.constraints import AnyToolChoice, OutputFormat, build_request_grammar
from stickymoe.api.openai.messages import refuse_unknown_fields
from stickymoe.api.openai.tools import Tools, create_tools_message
from stickymoe.errors import InvalidRequestError
from stickymoe.model.chat_input import ChatInput, insert_tools, to_chat_input
from stickymoe.schema import Decoding, EndUser, Message, TurnInput

MAX_LOGIT_BIASES = 1024
_DEFAULT_DECODING = Decoding()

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
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include": ([], ["reasoning.encrypted_content"]),
    "logprobs": (False,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "moderation": (),
    "n": (1,),
    "prompt": (),
    "reasoning": ({}, {"effort": "none"}),
    "reasoning_effort": ("none",),
    "response_format": ({"type": "text"},),
    "text": ({}, {"format": {"type": "text"}}),
    "truncation": ("disabled",),
    "verbosity": ("medium",),
    "web_search_options": (),
}


class StreamOptions(Struct):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class CommonRequest(Struct, kw_only=True):
    """`TurnInput` and `Decoding` have the defaults and ranges of the sampling parameters."""

    model: str | None = None
    stream: bool = False
    stream_options: StreamOptions | None = None
    temperature: float | None = None
    top_p: float | None = None
    seed: int | None = None
    ignore_eos: bool | None = None
    stop: str | list[str] | None = None
    top_k: int | None = None
    min_p: float | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    repetition_penalty: float | None = None
    logit_bias: Annotated[dict[str, float], Meta(max_length=MAX_LOGIT_BIASES)] | None = None
    top_logprobs: int | None = None
    user: EndUser | None = None
    safety_identifier: EndUser | None = None
    cache_salt: str = ""
    tools: Tools = field(default_factory=list)
    tool_choice: AnyToolChoice = "auto"
    parallel_tool_calls: bool = True

    def build_turn_input(
        self,
        messages: list[Message],
        max_tokens: int | None,
        output_format: OutputFormat | None,
        has_logprobs: bool,
    ) -> ChatInput:
        if self.tools and self.tool_choice != "none":
            messages = insert_tools(messages, [create_tools_message(self.tools)])
        stop = [self.stop] if isinstance(self.stop, str) else self.stop
        fields = asdict(self) | {"message": "", "stop": stop, "max_tokens": max_tokens}
        sampling = to_chat_input(convert_fields(_remove_nulls(fields), TurnInput))
        decoding = self._build_decoding(output_format, has_logprobs)
        return replace(sampling, messages=tuple(messages), decoding=decoding)

    def _build_decoding(
        self, output_format: OutputFormat | None, has_logprobs: bool
    ) -> Decoding | None:
        try:
            grammar, has_optional_calls = build_request_grammar(
                output_format, self.tools, self.tool_choice, self.parallel_tool_calls
            )
        except RecursionError:
            raise InvalidRequestError("the JSON schema is nested too deeply") from None
        if grammar and self.ignore_eos:
            raise InvalidRequestError("ignore_eos=True cannot end a constrained reply")
        if self.top_logprobs and not has_logprobs:
            raise InvalidRequestError(f"top_logprobs={self.top_logprobs} requires logprobs=true")
        fields = {name: getattr(self, name, None) for name in Decoding.__struct_fields__}
        fields |= {
            "grammar": grammar,
            "has_optional_calls": has_optional_calls,
            "logit_bias": sorted((self.logit_bias or {}).items()),
            "top_k": None if self.top_k == -1 else self.top_k,
            "top_logprobs": self.top_logprobs or 0 if has_logprobs else None,
        }
        decoding = convert_fields(_remove_nulls(fields), Decoding, is_strict=False)
        return None if decoding == _DEFAULT_DECODING else decoding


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
