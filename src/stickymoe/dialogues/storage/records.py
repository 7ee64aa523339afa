"""Converts the turn log's payloads to records, token ids and the turns of the dialogue API."""

import logging
from collections.abc import Sequence
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
import xxhash
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, replace
from numpy.typing import ArrayLike

from stickymoe.config.node_config import ModelReference
from stickymoe.dialogues.storage.released_records import ReleasedRecord
from stickymoe.dialogues.storage.turn_record import (
    CompressedContent,
    ModelIdentity,
    TurnContent,
    TurnRecord,
    compress_content,
)
from stickymoe.errors import InvalidRequestError
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_input import ChatInput, to_turn
from stickymoe.model.prompt import encode_foreign_turn, encode_messages, remove_token_ids
from stickymoe.model.registry import Model
from stickymoe.schema import (
    DEFAULT_MAX_TOKENS,
    AccountedTurn,
    CompleteEvent,
    Logprobs,
    Message,
    Turn,
    resolve_max_tokens,
)
from stickymoe.turn_log.service import DialogueLog

logger = logging.getLogger(__name__)

_decoder = msgspec.msgpack.Decoder(TurnRecord | ReleasedRecord)


def encode_record(record: TurnRecord) -> bytes:
    """Raises InvalidRequestError for a record that `decode_record` would refuse."""
    payload = msgspec.msgpack.encode(record)
    try:
        _ = decode_record(payload).content  # msgspec checks types only when it decodes.
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"the turn cannot be saved: {error}") from None
    return payload


def decode_record(payload: bytes) -> TurnRecord:
    record: TurnRecord | ReleasedRecord = _decoder.decode(payload)
    return record if isinstance(record, TurnRecord) else record.to_record()


def count_context_tokens(payloads: Sequence[bytes]) -> int:
    """Return the length of the KV cache after the last saved reply was sampled.

    `build_history` can exceed it, and the context limit: a stopped reply is tokenized again.
    """
    if not payloads:
        return 0
    usage = decode_record(payloads[-1]).usage
    return usage.prompt_tokens + usage.completion_tokens


def count_content_bytes(payloads: Sequence[bytes]) -> int:
    return sum(decode_record(item).compressed_content.uncompressed_size for item in payloads)


def collect_user_keys(payloads: Sequence[bytes]) -> set[str]:
    return {key for payload in payloads for key in decode_record(payload).origin.user_keys}


def _unpack_foreign_ids(record: TurnRecord) -> list[int] | UnsetType:
    """The token count gives the width of an id. `reference` regenerates a reply with `stop`."""
    packed_ids, token_count = record.content.packed_sampled_ids, record.usage.completion_tokens
    if packed_ids and not record.turn_input.stop:
        for byte_count in 1, 2, 4:
            if len(packed_ids) == byte_count * token_count:
                return list(np.frombuffer(packed_ids, f"<u{byte_count}").tolist())
    return UNSET


class HistoryCodec:
    """Converts between records, token ids and API turns for one model and context limit.

    A *foreign* turn is one of another model. Only its text carries over. `first_model` is the model
    of the records that name none, if that is not `model`.
    """

    def __init__(
        self, model: Model, context_limit: int, first_model: ModelReference | None = None
    ) -> None:
        self.model = model
        self.tokenizer = model.tokenizer
        self.context_limit = model.config.get_context_limit(context_limit)
        self.model_identity = ModelIdentity(model.chat_format, model.config.name, model.fingerprint)
        self._first_model = first_model or ModelReference(model.config.name, model.fingerprint)
        self._token_dtype = np.min_scalar_type(model.config.vocab_size - 1).newbyteorder("<")
        # For each open view: the payloads that were tokenized, and their packed token ids.
        self._histories = WeakKeyDictionary[DialogueLog, tuple[list[bytes], bytes]]()

    def compress_turn(
        self,
        turn_input: ChatInput,
        reply: str,
        sampled_ids: Sequence[int],
        has_stop_match: bool,
        logprobs: Logprobs | None = None,
    ) -> CompressedContent:
        packed_ids = self._pack_token_ids(sampled_ids)
        is_canonical = packed_ids == self._pack_token_ids(self.tokenizer.encode_text(reply))
        return compress_content(
            TurnContent(
                turn_input, reply, None if is_canonical else packed_ids, has_stop_match, logprobs
            )
        )

    def compute_prompt_digest(self, prompt_ids: Int32Array) -> int:
        return xxhash.xxh32_intdigest(self._pack_token_ids(prompt_ids))

    def is_foreign(self, record: TurnRecord) -> bool:
        fingerprint = record.model.fingerprint or self._first_model.fingerprint
        return fingerprint != self.model.fingerprint

    def get_sampled_token_ids(self, record: TurnRecord) -> list[int]:
        """A foreign turn has none in this model's vocabulary."""
        return [] if self.is_foreign(record) else list(self._get_sampled_ids(record).tolist())

    def to_complete_event(
        self, record: TurnRecord, index: int, saved_on: Sequence[str]
    ) -> CompleteEvent:
        """Omits a foreign turn's `logprobs`, whose ids would be spelled as other tokens."""
        event = record.to_complete_event(index, saved_on)
        return replace(event, logprobs=UNSET) if self.is_foreign(record) else event

    def build_history(self, payloads: Sequence[bytes]) -> Int32Array:
        """Return the token ids that precede the next turn's prompt."""
        return self._unpack_token_ids(self._encode_turns(payloads, 0))

    def get_history(self, view: DialogueLog) -> Int32Array:
        """Like `build_history`, but tokenizes only the turns that are new to `view`."""
        return self._unpack_token_ids(self.cache_history(view, view.payloads))

    def cache_history(self, view: DialogueLog, payloads: list[bytes]) -> bytes:
        """Tokenize `payloads`, the turns of `view`. May run in another thread."""
        turn_count, packed_ids = self._get_cached_history(view, payloads)
        packed_ids += self._encode_turns(payloads, turn_count)
        self._histories[view] = payloads, packed_ids
        return packed_ids

    def cache_saved_turn(self, view: DialogueLog, index: int, context_ids: Int32Array) -> None:
        """Spare the next turn from tokenizing turn `index`, whose reply follows `context_ids`."""
        payloads = view.payloads[: index + 1]
        reply_ids = self._get_history_ids(decode_record(payloads[index]))
        segments = context_ids, reply_ids, self.tokenizer.reply_suffix_token_ids
        self._histories[view] = payloads, b"".join(map(self._pack_token_ids, segments))

    def list_uncached_payloads(self, view: DialogueLog) -> list[bytes]:
        payloads = view.payloads
        return payloads[self._get_cached_history(view, payloads)[0] :]

    def list_messages(self, payloads: Sequence[bytes]) -> list[Message]:
        """Return the input and the reply of each turn, without `instructions` and tools."""
        messages: list[Message] = []
        for record in map(decode_record, payloads):
            fields = record.turn_input.response_fields
            inputs = record.turn_input.messages[bool(fields and fields.has_instructions) :]
            if self.is_foreign(record):
                messages += [*remove_token_ids(inputs), Message("assistant", record.reply)]
            else:
                token_ids = self._get_ambiguous_ids(record)
                messages += [*inputs, Message("assistant", record.reply, token_ids=token_ids)]
        return [message for message in messages if message.role != "tools"]

    def apply_defaults(
        self, turn_input: ChatInput, prompt_tokens: int, runs_to_end: bool = False
    ) -> ChatInput:
        """Resolve `max_tokens`: with `runs_to_end`, its default is all the remaining context.

        Raises ContextLengthExceededError.
        """
        default = self.context_limit if runs_to_end else DEFAULT_MAX_TOKENS
        max_tokens = resolve_max_tokens(
            turn_input.max_tokens, prompt_tokens, self.context_limit, default
        )
        return replace(turn_input, max_tokens=max_tokens)

    def is_duplicate(
        self,
        turn_input: ChatInput,
        resolved: ChatInput,
        prompt_tokens: int,
        context_limit: int | None,
    ) -> bool:
        """Return whether `turn_input` equals `resolved` after the defaults of `context_limit`.

        If that limit is unknown, any value that some limit would have made the default matches.
        """
        max_tokens = turn_input.max_tokens
        if max_tokens is None:
            room = resolved.max_tokens if context_limit is None else context_limit - prompt_tokens
            max_tokens = min(room or 0, DEFAULT_MAX_TOKENS)
        fields = resolved.response_fields  # They do not change the reply.
        return replace(turn_input, max_tokens=max_tokens, response_fields=fields) == resolved

    def decode_turn(self, index: int, payload: bytes) -> Turn:
        record = decode_record(payload)
        chat_format, is_cancelled = record.model.chat_format, record.finish_reason == "cancelled"
        turn = replace(
            AccountedTurn(**asdict(to_turn(record.turn_input))),
            keep_tokens=record.usage.completion_tokens if is_cancelled else UNSET,
            index=index,
            reply=record.reply,
            finish_reason=record.finish_reason,
            state_digest=record.state_digest,
            usage=record.usage,
            created_at=record.origin.created_at_s or UNSET,
            completed_at=record.get_completion_time_s() or UNSET,
            logprobs=record.content.logprobs or UNSET,
            chat_format=UNSET if chat_format == self.model_identity.chat_format else chat_format,
        )
        if not self.is_foreign(record):
            return replace(turn, reply_token_ids=self._get_ambiguous_ids(record))
        model = record.model if record.model.fingerprint else self._first_model
        return replace(
            turn,
            reply_token_ids=_unpack_foreign_ids(record),
            chat_format=chat_format,
            model=model.name,
            model_fingerprint=model.fingerprint,
        )

    def _get_cached_history(self, view: DialogueLog, payloads: list[bytes]) -> tuple[int, bytes]:
        """A deletion or an accepted data loss replaces a view's payloads."""
        cached_payloads, packed_ids = self._histories.get(view, ([], b""))
        is_prefix = payloads[: len(cached_payloads)] == cached_payloads
        return (len(cached_payloads), packed_ids) if is_prefix else (0, b"")

    def _encode_turns(self, payloads: Sequence[bytes], start_index: int) -> bytes:
        segments = []
        for index, record in enumerate(map(decode_record, payloads[start_index:]), start_index):
            model = self.model
            if self.is_foreign(record):
                messages = record.turn_input.messages
                segments.append(encode_foreign_turn(model, messages, record.reply, index == 0))
                continue
            if record.model.chat_format != self.model_identity.chat_format:
                model = model.replace_chat_format(record.model.chat_format)
            prompt_ids = encode_messages(model, record.turn_input.messages, index == 0)
            if record.prompt_digest not in (None, self.compute_prompt_digest(prompt_ids)):
                logger.warning("the tokenizer encodes saved turn %d differently than before", index)
            suffix_ids = model.tokenizer.reply_suffix_token_ids
            segments += [prompt_ids, self._get_history_ids(record), suffix_ids]
        return b"".join(map(self._pack_token_ids, segments))

    def _get_sampled_ids(self, record: TurnRecord) -> Int32Array:
        if (packed_ids := record.content.packed_sampled_ids) is None:
            return self.tokenizer.encode_text(record.reply)
        return self._unpack_token_ids(packed_ids)

    def _get_history_ids(self, record: TurnRecord) -> Int32Array:
        if record.content.has_stop_match:
            return self.tokenizer.encode_text(record.reply)
        return self._get_sampled_ids(record)

    def _get_ambiguous_ids(self, record: TurnRecord) -> list[int] | UnsetType:
        """Return the ids of the reply in later contexts, unless its text determines them."""
        token_ids = self._get_history_ids(record)
        is_canonical = np.array_equal(self.tokenizer.encode_text(record.reply), token_ids)
        return UNSET if is_canonical else token_ids.tolist()

    def _pack_token_ids(self, token_ids: ArrayLike) -> bytes:
        return np.asarray(token_ids).astype(self._token_dtype).tobytes()

    def _unpack_token_ids(self, packed_ids: bytes) -> Int32Array:
        return np.frombuffer(packed_ids, self._token_dtype).astype(np.int32)
