"""JSON types of the dialogue API, shared by the server, the client and the tools."""

import reprlib
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from stickymoe.errors import ContextLengthExceededError, InvalidRequestError

MAX_BODY_BYTES = 4 << 20
DEFAULT_MAX_TOKENS = 256
MAX_HISTORY_EXCHANGES = 8192
SEED_RANGE = range(-(1 << 63), 1 << 64)

FinishReason = Literal["stop", "length", "cancelled"]
MaxTokens = Annotated[int, Meta(ge=1, le=(1 << 63) - 1)]
StopString = Annotated[str, Meta(min_length=1, max_length=256)]
TokenId = Annotated[int, Meta(ge=0, lt=1 << 31)]
Penalty = Annotated[float, Meta(ge=-2, le=2)]
# Per reply token: its id and log probability, and then those of the most probable tokens.
Logprobs = list[list[tuple[int, float]]]
# The percent-encoded form of 512 characters fits in a request line. Empty means no end user.
EndUser = Annotated[str, Meta(max_length=512)]
UserName = Annotated[EndUser, Meta(min_length=1)]
MAX_SECRET_TTL_S = 86_400


class Exchange(Struct, frozen=True, forbid_unknown_fields=True):
    """A message and a reply that a dialogue imports as given, instead of generating the reply."""

    message: str
    reply: str
    reply_token_ids: list[TokenId] | UnsetType = UNSET


class Message(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One message of a turn's input. Saved turns hold it, so it must never gain a limit.

    Role `tools` holds the tool definitions, and `tool` a call's result. An assistant's `content`
    includes its tool calls, as the model writes them.
    """

    role: Literal["system", "tools", "user", "assistant", "tool"]
    content: str = ""
    name: str | None = None
    refusal: str | None = None
    token_ids: list[int] | UnsetType = UNSET
    """The ids of an assistant's `content`, if encoding it would give different ones."""


class Decoding(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The options of a `Sampler`. Saved turns hold them, so no limit may become stricter."""

    logit_bias: tuple[tuple[TokenId, Annotated[float, Meta(ge=-100, le=100)]], ...] = ()
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    frequency_penalty: Penalty = 0.0
    presence_penalty: Penalty = 0.0
    grammar: str = ""
    """In llguidance's Lark syntax."""
    has_optional_calls: bool = False
    """The grammar allows JSON or tool calls. The first token without the mask selects which."""
    top_k: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    top_logprobs: Annotated[int, Meta(ge=0, le=20)] | None = None
    """None records no log probabilities."""


class TurnInput(Struct, frozen=True, kw_only=True):
    """The fields that, with the model and the saved history, determine a reply.

    `max_tokens=None` selects the default of `resolve_max_tokens`. `seed` is taken modulo 2**64.
    Released turns are decoded with this type, so a new limit belongs in the request types instead.
    """

    message: str
    system: str | None = None
    max_tokens: MaxTokens | None = None
    temperature: Annotated[float, Meta(ge=0, le=1e6)] = 1.0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    seed: int = 0
    ignore_eos: bool = False
    stop: Annotated[tuple[StopString, ...], Meta(max_length=16)] | UnsetType = UNSET
    history: tuple[Exchange, ...] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.seed not in SEED_RANGE:
            raise ValueError("Expected a signed or unsigned 64-bit `int` - at `$.seed`")
        for name in ("stop", "history"):
            if not getattr(self, name):  # An empty list equals the default.
                msgspec.structs.force_setattr(self, name, UNSET)

    def check_index(self, index: int) -> None:
        """Raise InvalidRequestError if a field is not allowed in the turn at `index`."""
        for name in ("system", "history"):
            if index > 0 and (value := getattr(self, name)) not in (None, UNSET):
                raise InvalidRequestError(
                    f"{name} is allowed in turn 0 only, but turn {index} has "
                    f"{name}={reprlib.repr(value)}"
                )


class TurnRequest(TurnInput, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Body of `PUT /v1/dialogues/{id}/turns/{index}`."""

    history: Annotated[tuple[Exchange, ...], Meta(max_length=MAX_HISTORY_EXCHANGES)] | UnsetType = (
        UNSET
    )
    stream: bool = True
    resumable: bool | UnsetType = UNSET
    background: bool | UnsetType = UNSET
    user: EndUser | UnsetType | None = UNSET


class CancelRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Body of `POST /v1/dialogues/{id}/turns/{index}/cancel`."""

    request: TurnRequest
    keep_tokens: MaxTokens


class ChatFormat(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The settings of a checkpoint that affect a reply, but that its fingerprint does not cover."""

    framing: str = "default"
    extra_end_token_ids: tuple[TokenId, ...] = ()
    max_context_tokens: MaxTokens | None = None


class Usage(Struct, frozen=True):
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int


class Turn(TurnInput, frozen=True, kw_only=True):
    """A turn of `GET /v1/dialogues/{id}`, or of `reference` input, where outputs may be missing.

    `reply_token_ids` is present only if encoding `reply` would give different ids, and
    `chat_format` only if the turn was generated with another one than the model has now.
    `messages` is present only if `system`, `history` and `message` cannot express the input, and
    `message` then repeats its last `content`. `keep_tokens` is where a cancellation cut the reply.
    `model` and `model_fingerprint` are present only if they are not the dialogue's. The token ids
    and `chat_format` of such a turn are that model's.
    """

    messages: tuple[Message, ...] | UnsetType = UNSET
    decoding: Decoding | UnsetType = UNSET
    keep_tokens: MaxTokens | UnsetType = UNSET
    index: int | None = None
    reply: str | None = None
    finish_reason: FinishReason | None = None
    state_digest: str | None = None
    reply_token_ids: list[int] | UnsetType = UNSET
    logprobs: Logprobs | UnsetType = UNSET
    chat_format: ChatFormat | UnsetType = UNSET
    model: str | UnsetType = UNSET
    model_fingerprint: str | UnsetType = UNSET

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.messages and (
            self.system is not None or self.history or self.message != self.messages[-1].content
        ):
            raise ValueError(
                "`messages` excludes `system` and `history`, and must end with `message`"
            )


class AccountedTurn(Turn, frozen=True, kw_only=True):
    """What the server sends for a `Turn`. Earlier releases may not have saved the Unix times."""

    usage: Usage | UnsetType = UNSET
    created_at: int | UnsetType = UNSET
    completed_at: float | UnsetType = UNSET


class Dialogue(Struct, frozen=True):
    """Body of the response to `GET /v1/dialogues/{id}`."""

    id: str
    model: str
    turns: list[Turn]


class DialogueQuery(Struct, frozen=True):
    """Query of `GET` and `DELETE /v1/dialogues/{id}`."""

    after: Annotated[int, Meta(ge=-1)] = -1
    user: UserName | None = None


class TurnQuery(Struct, frozen=True):
    """Query of `GET /v1/dialogues/{id}/turns/{index}`."""

    stream: bool = False
    resumable: bool = False
    user: UserName | None = None


class UserQuery(Struct, frozen=True):
    """Query of `DELETE /v1/dialogues`."""

    user: UserName


class PageQuery(Struct, frozen=True):
    """Query of `GET /v1/dialogues`. Only a client secret may omit `user`."""

    user: UserName | None = None
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100
    after: str | None = None
    order: Literal["stable", "recent"] = "stable"


class ClientSecretRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Body of `POST /v1/client_secrets`."""

    user: UserName
    expires_in_s: Annotated[int, Meta(ge=1, le=MAX_SECRET_TTL_S)] = 600


class ClientSecret(Struct, frozen=True):
    value: str
    expires_at: int


class DialogueSummary(Struct, frozen=True, omit_defaults=True):
    """Only `order=recent` sets the fields after `id`."""

    id: str
    turn_count: int | None = None
    updated_at: float | None = None
    title: str | None = None


class DialoguePage(Struct, frozen=True):
    """Body of the response to `GET /v1/dialogues`."""

    data: list[DialogueSummary]
    has_more: bool
    next_cursor: str | None


class TokenEvent(Struct, frozen=True, gc=False):
    """Provisional reply text. `text` is empty while a character is incomplete."""

    text: str
    token_count: int


class TurnTrace(Struct, frozen=True):
    """Where a request's time went. The first four are the phases at the home that saved it."""

    lookup_ms: float
    first_token_ms: float
    decode_ms: float
    commit_ms: float
    total_ms: float
    failed_homes: tuple[str, ...] = ()
    node: str = ""
    """The name of the node that was the home."""


class CompleteEvent(Struct, frozen=True, eq=False):
    """A saved turn. `home`, `saved_on` and `expert_sites` are site names.

    `replayed` and `trace` describe one request for it, and equality ignores them.
    """

    index: int
    reply: str
    finish_reason: FinishReason
    state_digest: str
    home: str
    saved_on: list[str]
    usage: Usage
    expert_sites: tuple[str, ...] = ()
    created_at: int = 0
    """Unix time at which the saved request arrived."""
    logprobs: Logprobs | UnsetType = UNSET
    remaining_tokens: int | None = None
    """Of the context, for the next turn's framing, message and reply."""
    replayed: bool = False
    trace: TurnTrace | UnsetType = UNSET

    def __eq__(self, other: object) -> bool:
        astuple = msgspec.structs.astuple
        return isinstance(other, CompleteEvent) and astuple(self)[:-2] == astuple(other)[:-2]


class ShardAssignment(Struct, frozen=True):
    """Response to `GET /admin/shards`. `nodes` hold at least one log shard each."""

    map_version: int
    nodes: list[str]


class RebalanceRequest(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Body of `POST /admin/shards/rebalance`."""

    retiring_sites: tuple[str, ...] = ()
    lost_sites: tuple[str, ...] = ()


class ErrorDetail(Struct, frozen=True):
    """`type` and `param` are for OpenAI's SDKs, whose error object requires them."""

    code: str
    message: str
    type: str = "server_error"
    param: str | None = None


class ErrorEvent(Struct, frozen=True):
    """Body of an error response, and data of an `error` event."""

    error: ErrorDetail


class DrainStatus(Struct, frozen=True):
    """Body of the response to `PUT /admin/drain`."""

    draining: bool
    remaining_dialogues: int
    moved_dialogues: int


def resolve_max_tokens(
    max_tokens: int | None,
    prompt_tokens: int,
    context_limit: int,
    default: int = DEFAULT_MAX_TOKENS,
) -> int:
    """Apply the default to `max_tokens`, and check that the reply fits after `prompt_tokens`."""
    remaining_tokens = context_limit - prompt_tokens
    if max_tokens is None:
        max_tokens = max(1, min(default, remaining_tokens))
    if max_tokens > remaining_tokens:
        subject = f"history and message ({prompt_tokens} tokens) plus max_tokens={max_tokens}"
        raise create_context_error(subject, context_limit)
    return max_tokens


def create_context_error(subject: str, context_limit: int) -> ContextLengthExceededError:
    """LiteLLM and other clients recognize an overflow by the wording of the second sentence."""
    return ContextLengthExceededError(
        f"{subject} exceed the context limit of {context_limit} tokens. "
        f"This model's maximum context length is {context_limit} tokens"
    )
