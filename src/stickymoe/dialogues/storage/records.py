"""The payload that the turn log stores for one turn, and the context built from payloads."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from stickymoe.dialogues.messages import TurnOrigin
from stickymoe.errors import ContextLengthExceededError, InvalidRequestError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.registry import Model
from stickymoe.schema import (
    DEFAULT_MAX_TOKENS,
    ChatFormat,
    CompleteEvent,
    Exchange,
    FinishReason,
    Turn,
    TurnInput,
    Usage,
    resolve_max_tokens,
)


class TurnRecord(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """A saved turn. The tag is the format version, and `turn_input.max_tokens` is resolved."""

    turn_input: TurnInput
    packed_prompt_ids: bytes
    packed_reply_ids: bytes
    reply: str
    finish_reason: FinishReason
    state_digest: str
    usage: Usage
    home_node: str
    home_site: str
    expert_sites: tuple[str, ...] = ()
    finished_at_s: float = math.inf
    """Unix time by the home's `ClusterClock`. A turn without it never expires."""
    chat_format: ChatFormat = ChatFormat()
    origin: TurnOrigin = TurnOrigin()
    context_limit: int | None = None
    """The limit under which `max_tokens` was resolved. Earlier releases did not save it."""
    is_indexed: bool = False
    """Whether `TurnIndexer` has written its records for this turn and all earlier ones."""

    def to_complete_event(self, index: int, saved_on: Sequence[str]) -> CompleteEvent:
        return CompleteEvent(
            index=index,
            reply=self.reply,
            finish_reason=self.finish_reason,
            state_digest=self.state_digest,
            home=self.home_site,
            saved_on=list(saved_on),
            usage=self.usage,
            expert_sites=self.expert_sites,
        )


decode_record = msgspec.msgpack.Decoder(TurnRecord).decode


def encode_record(record: TurnRecord) -> bytes:
    """Raises InvalidRequestError for a record that `decode_record` would refuse."""
    payload = msgspec.msgpack.encode(record)
    try:
        decode_record(payload)  # msgspec checks constraints only when it decodes.
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"the turn cannot be saved: {error}") from None
    return payload


def count_context_tokens(payloads: Sequence[bytes]) -> int:
    """Return the length of the KV cache after the last saved reply was sampled.

    `build_history` can exceed it, and the context limit: a stopped reply is tokenized again.
    """
    if not payloads:
        return 0
    usage = decode_record(payloads[-1]).usage
    return usage.prompt_tokens + usage.completion_tokens


def has_complete_index(payloads: Sequence[bytes]) -> bool:
    return not payloads or decode_record(payloads[-1]).is_indexed


def collect_user_keys(payloads: Sequence[bytes]) -> set[str]:
    return {key for payload in payloads for key in decode_record(payload).origin.user_keys}


def resolve_user_keys(user_keys: tuple[str, ...], payloads: Sequence[bytes]) -> tuple[str, ...]:
    """A turn that names no end user acts for those of the turns `payloads`, which it follows."""
    return user_keys or tuple(sorted(collect_user_keys(payloads)))


def decode_context(payloads: Sequence[bytes]) -> tuple[str | None, tuple[Exchange, ...]]:
    """Return the system message and the text of all exchanges. `payloads` must not be empty."""
    records = list(map(decode_record, payloads))
    first_input = records[0].turn_input
    exchanges = (Exchange(record.turn_input.message, record.reply) for record in records)
    return first_input.system, (*(first_input.history or ()), *exchanges)


class HistoryCodec:
    """Converts between records, token ids and API turns for one model and context limit."""

    def __init__(self, model: Model, context_limit: int) -> None:
        self.model = model
        self.tokenizer = model.tokenizer
        self.context_limit = model.config.get_context_limit(context_limit)
        self._chat_format = model.chat_format
        self._token_dtype = np.min_scalar_type(model.config.vocab_size - 1).newbyteorder("<")
        self._packed_suffix_ids = self.pack_token_ids(self.tokenizer.reply_suffix_token_ids)

    def pack_token_ids(self, token_ids: ArrayLike) -> bytes:
        return np.asarray(token_ids).astype(self._token_dtype).tobytes()

    def build_history(self, payloads: Sequence[bytes]) -> Int32Array:
        """Return the token ids that precede the next turn's prompt."""
        packed_ids = b"".join(
            record.packed_prompt_ids + record.packed_reply_ids + self._packed_suffix_ids
            for record in map(decode_record, payloads)
        )
        return self._unpack_token_ids(packed_ids)

    def apply_defaults(self, turn_input: TurnInput, prompt_tokens: int) -> TurnInput:
        """Resolve `max_tokens`. Raises ContextLengthExceededError."""
        max_tokens = resolve_max_tokens(turn_input.max_tokens, prompt_tokens, self.context_limit)
        return msgspec.structs.replace(turn_input, max_tokens=max_tokens)

    def is_duplicate(
        self,
        turn_input: TurnInput,
        resolved: TurnInput,
        prompt_tokens: int,
        context_limit: int | None = None,
    ) -> bool:
        """Return whether `turn_input` equals `resolved` after the defaults of `context_limit`."""
        max_tokens = turn_input.max_tokens or DEFAULT_MAX_TOKENS
        if msgspec.structs.replace(turn_input, max_tokens=max_tokens) == resolved:
            return True  # Also if the context limit was higher when `resolved` was saved.
        try:
            max_tokens = resolve_max_tokens(
                turn_input.max_tokens, prompt_tokens, context_limit or self.context_limit
            )
        except ContextLengthExceededError:
            return False
        return msgspec.structs.replace(turn_input, max_tokens=max_tokens) == resolved

    def decode_turn(self, index: int, payload: bytes) -> Turn:
        record = decode_record(payload)
        reply_ids = self._unpack_token_ids(record.packed_reply_ids)
        is_canonical = np.array_equal(self.tokenizer.encode_text(record.reply), reply_ids)
        has_current_format = record.chat_format == self._chat_format
        return Turn(
            **msgspec.structs.asdict(record.turn_input),
            index=index,
            reply=record.reply,
            finish_reason=record.finish_reason,
            state_digest=record.state_digest,
            reply_token_ids=msgspec.UNSET if is_canonical else reply_ids.tolist(),
            chat_format=msgspec.UNSET if has_current_format else record.chat_format,
        )

    def get_sampled_token_ids(self, record: TurnRecord) -> list[int]:
        return list(self._unpack_token_ids(record.packed_reply_ids).tolist())

    def _unpack_token_ids(self, packed_ids: bytes) -> Int32Array:
        return np.frombuffer(packed_ids, self._token_dtype).astype(np.int32)
