"""JSON types of the dialogue API, shared by the server, the client and the tools."""

import json
import re
import reprlib
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from stickymoe.errors import ContextLengthExceededError, InvalidRequestError

MAX_BODY_BYTES = 4 << 20
DEFAULT_MAX_TOKENS = 256
SEED_RANGE = range(-(1 << 63), 1 << 64)

FinishReason = Literal["stop", "length"]
RequestT = TypeVar("RequestT", bound=Struct)


class TurnInput(Struct, frozen=True, kw_only=True):
    """The fields that, with the model and the saved history, determine a reply.

    `max_tokens=None` selects the default of `resolve_max_tokens`. `seed` is taken modulo 2**64.
    """

    message: str
    system: str | None = None
    max_tokens: Annotated[int, Meta(ge=1, le=(1 << 63) - 1)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=1e6)] = 1.0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    seed: int = 0
    ignore_eos: bool = False

    def __post_init__(self) -> None:
        if self.seed not in SEED_RANGE:
            raise ValueError("Expected a signed or unsigned 64-bit `int` - at `$.seed`")


class TurnRequest(TurnInput, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Body of `PUT /v1/dialogues/{id}/turns/{index}`."""

    stream: bool = True


class Turn(TurnInput, frozen=True, kw_only=True):
    """A turn of `GET /v1/dialogues/{id}`, or of `reference` input, where outputs may be missing.

    `reply_token_ids` is present only if encoding `reply` would give different ids.
    """

    index: int | None = None
    reply: str | None = None
    finish_reason: FinishReason | None = None
    state_digest: str | None = None
    reply_token_ids: list[int] | msgspec.UnsetType = msgspec.UNSET


class Dialogue(Struct, frozen=True):
    """Body of the response to `GET /v1/dialogues/{id}`."""

    id: str
    model: str
    turns: list[Turn]


class TokenEvent(Struct, frozen=True, gc=False):
    """Provisional reply text. `text` is empty while a character is incomplete."""

    text: str
    token_count: int


class Usage(Struct, frozen=True):
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int


class CompleteEvent(Struct, frozen=True):
    """A saved turn. `home` and `saved_on` are site names."""

    index: int
    reply: str
    finish_reason: FinishReason
    state_digest: str
    home: str
    saved_on: list[str]
    usage: Usage


class ShardAssignment(Struct, frozen=True):
    """Response to `GET /admin/shards`. `nodes` hold at least one log shard each."""

    map_version: int
    nodes: list[str]


class RebalanceRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Body of `POST /admin/shards/rebalance`."""

    retiring_sites: tuple[str, ...] = ()
    lost_sites: tuple[str, ...] = ()


class ErrorDetail(Struct, frozen=True):
    code: str
    message: str


class ErrorEvent(Struct, frozen=True):
    """Body of an error response, and data of an `error` event."""

    error: ErrorDetail


class DrainStatus(Struct, frozen=True):
    """Body of the response to `PUT /admin/drain`."""

    draining: bool
    remaining_dialogues: int
    moved_dialogues: int


def resolve_max_tokens(max_tokens: int | None, prompt_tokens: int, context_limit: int) -> int:
    """Apply the default to `max_tokens`, and check that the reply fits after `prompt_tokens`."""
    remaining_tokens = context_limit - prompt_tokens
    if max_tokens is None:
        max_tokens = max(1, min(DEFAULT_MAX_TOKENS, remaining_tokens))
    if max_tokens > remaining_tokens:
        raise ContextLengthExceededError(
            f"history and message ({prompt_tokens} tokens) plus max_tokens={max_tokens} "
            f"exceed the context limit of {context_limit} tokens"
        )
    return max_tokens


def decode_request(body: bytes, request_type: type[RequestT]) -> RequestT:
    """Parse a request body. Raises InvalidRequestError naming the invalid field and its value."""
    try:
        # Unlike msgspec.json, this parser accepts a BOM and keeps invalid values for the message.
        fields = json.loads(body.decode("utf-8-sig", "surrogateescape"))
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"body={reprlib.repr(body)} is not JSON: {error}") from None
    if not isinstance(fields, dict):
        raise InvalidRequestError(f"body={reprlib.repr(fields)} is not a JSON object")
    for name, value in fields.items():
        if name not in request_type.__struct_fields__:
            raise InvalidRequestError(f"unknown field {reprlib.repr(name)}={reprlib.repr(value)}")
        if isinstance(value, str):
            _check_unicode(name, value)
    try:
        return msgspec.convert(fields, request_type)
    except msgspec.ValidationError as error:
        match = re.fullmatch(r"(.*) - at `\$\.(\w+)`", str(error))
        if match is None:
            raise InvalidRequestError(str(error)) from None
        reason, name = match.groups()
        raise InvalidRequestError(f"{name}={reprlib.repr(fields[name])}: {reason}") from None


def _check_unicode(name: str, text: str) -> None:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise InvalidRequestError(
            f"{name} has invalid Unicode {text[error.start]!a} at index {error.start}"
        ) from None
