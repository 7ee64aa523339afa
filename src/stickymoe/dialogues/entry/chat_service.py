"""Turns for clients that send a history, or the id of a response, instead of a dialogue and index.

Each request is turn 0 of its own dialogue, and holds its whole history. Only a retry with the same
idempotency key joins or replays it. Its text selects nothing but a home and a cache.
"""

import asyncio
import contextlib
import reprlib
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.keys import (
    build_dialogue_key,
)
from stickymoe.dialogues.messages import TextSink, TraceIds, TurnCall, TurnOrigin
from stickymoe.dialogues.storage.key_aliases import KeyAlias, decode_alias, is_alias
from stickymoe.dialogues.storage.record_keys import compute_digest
from stickymoe.dialogues.storage.records import HistoryCodec, collect_user_keys, decode_record
from stickymoe.dialogues.storage.released_keys import ReleasedTurnLocator
from stickymoe.dialogues.storage.request_ids import (
    Position,
    build_claim_key,
    create_attempt_id,
    create_request_id,
    derive_dialogue_id,
    derive_request_id,
    derive_seed,
    get_request_tag,
)
from stickymoe.dialogues.storage.turn_record import TurnRecord
from stickymoe.errors import NotFoundError, TurnConflictError
from stickymoe.model.chat_input import ChatInput, ResponseFields, insert_tools, merge_messages
from stickymoe.schema import CompleteEvent, Message

FRESH_SEED = -1
MISSING_TURN = "the turn does not exist"


class PreviousTurn(NamedTuple):
    """The turn that a request follows."""

    position: Position
    request_tag: str
    instructions_length: int = 0
    """Releases saved `instructions` and a separator as the start of the system message."""


@dataclass
class ChatCall:
    """One request. `position` and `request_tag` change only for the replay of a `KeyAlias`."""

    tenant: Tenant
    turn_input: ChatInput
    has_seed: bool
    user_keys: tuple[str, ...]
    idempotency_key: bytes
    previous: PreviousTurn | None = None
    cache_salt: str = ""
    busy_message: str | None = None
    """Names the limit that the request has exceeded, if any."""
    trace_ids: TraceIds | None = None
    has_client_secret: bool = False
    """Its keys, caches and previous responses are then those of its one end user."""
    created_at_s: int = field(default_factory=lambda: int(time.time()))
    request_digest: str = field(init=False)
    request_id: str = field(init=False)
    position: Position = field(init=False)
    request_tag: str = field(init=False)

    def __post_init__(self) -> None:
        messages = tuple(merge_messages(self.turn_input.messages))
        turn_input = replace(self.turn_input, messages=messages, response_fields=None)
        metadata_json = (self.turn_input.response_fields or ResponseFields()).metadata_json
        request = turn_input, self.previous, self.user_keys, self.needs_fresh_seed, metadata_json
        self.request_digest = compute_digest(self.tenant.name, *request)
        if self.idempotency_key:
            dialogue_id = derive_dialogue_id(self.build_claim_key())
            self.request_id = derive_request_id(dialogue_id, self.request_digest)
        else:
            dialogue_id = self.request_id = create_request_id()
        self.position, self.request_tag = Position(dialogue_id, 0), get_request_tag(self.request_id)

    @property
    def needs_fresh_seed(self) -> bool:
        if self.has_seed:
            return self.turn_input.seed == FRESH_SEED
        return bool(self.idempotency_key) or self.tenant.draws_fresh_seeds

    def build_claim_key(self) -> str:
        # No header has a newline.
        scope = f"{self.user_keys[0]}\n".encode() if self.has_client_secret else b""
        return build_claim_key(self.tenant.name, scope + self.idempotency_key)


class ChatService:
    def __init__(self, dialogues: DialogueService, codec: HistoryCodec) -> None:
        self.token_bytes = codec.tokenizer.token_bytes
        self._codec = codec
        self._dialogues = dialogues

    async def run_turn(self, call: ChatCall, sink: TextSink | None) -> CompleteEvent:
        """Like `DialogueService.run_turn`. Raises NotFoundError if `call.previous` is missing."""
        turn_call = _build_turn_call(call, is_streamed=sink is not None)
        run, replay = partial(self._run, call, turn_call), partial(self._replay, call, turn_call)
        return await self._dialogues.run_within_limits(
            call.tenant, call.user_keys, run, replay, sink, call.busy_message
        )

    async def _run(self, call: ChatCall, turn_call: TurnCall, sink: TextSink) -> CompleteEvent:
        if call.idempotency_key:
            await self._dialogues.convert_claim(call.build_claim_key())
        try:
            if call.previous is not None:
                turn_call = await self._prepend_previous_turns(call, turn_call, call.previous)
            return await self._dialogues.route_turn(turn_call, sink)
        except (TurnConflictError, NotFoundError) as error:
            if call.idempotency_key and (saved := await self._replay(call, turn_call, sink)):
                return saved
            if isinstance(error, TurnConflictError):
                raise _create_key_conflict(call) from None
            raise

    async def _replay(
        self, call: ChatCall, turn_call: TurnCall, sink: TextSink
    ) -> CompleteEvent | None:
        if not call.idempotency_key:
            return None
        await self._dialogues.convert_claim(call.build_claim_key())
        with contextlib.suppress(TurnConflictError):
            return await self._dialogues.replay_turn(turn_call, sink)
        view = await self._dialogues.read_view(call.tenant, call.position.dialogue_id)
        if not is_alias(view.payloads):
            raise _create_key_conflict(call)
        event = await self._replay_alias(call, decode_alias(view.payloads))
        sink(event.reply, event.usage.completion_tokens)
        return event

    async def _replay_alias(self, call: ChatCall, alias: KeyAlias) -> CompleteEvent:
        if (position := alias.position or await self._find_released_turn(call, alias)) is None:
            raise _create_key_conflict(call)
        view = await self._dialogues.read_view(call.tenant, position.dialogue_id)
        request_tag = get_request_tag(alias.request_id)
        payloads = _select_payloads(view.payloads, position, request_tag)
        messages = await asyncio.to_thread(self._codec.list_messages, payloads)
        user_keys = call.user_keys if alias.position else ()  # 4ef07f7 ignored `user`.
        record = decode_record(payloads[-1])
        if not _is_released_request(self._codec, call, user_keys, record, messages[:-1]):
            raise _create_key_conflict(call)
        call.position, call.request_tag = position, request_tag
        return record.to_complete_event(position.turn_index, view.saved_on)

    async def _find_released_turn(self, call: ChatCall, alias: KeyAlias) -> Position | None:
        read_log = partial(self._dialogues.read_view, call.tenant)
        locator = ReleasedTurnLocator(
            call.tenant.name,
            call.idempotency_key,
            self._codec,
            read_log,
            self._dialogues.list_indexed_ids,
        )
        previous, _, length = call.previous or (None, "", 0)
        return await locator.find_position(call.turn_input, previous, length, alias.request_digest)

    async def _prepend_previous_turns(
        self, call: ChatCall, turn_call: TurnCall, previous: PreviousTurn
    ) -> TurnCall:
        """The copy belongs to every end user of its source, so each one's erasure deletes it."""
        source_id = previous.position.dialogue_id
        view = await self._dialogues.read_view(call.tenant, source_id)
        if view.is_deleted and call.idempotency_key:  # An earlier attempt may be running.
            return replace(turn_call, may_start=False)
        payloads = _select_payloads(view.payloads, previous.position, previous.request_tag)
        if call.has_client_secret and collect_user_keys(view.payloads) != set(call.user_keys):
            raise NotFoundError(MISSING_TURN)
        user_keys = collect_user_keys(payloads) or set(call.user_keys)
        if not user_keys.issuperset(call.user_keys):
            raise NotFoundError(MISSING_TURN)
        saved = await asyncio.to_thread(self._codec.list_messages, payloads)
        sent, fields = turn_call.turn_input, turn_call.turn_input.response_fields
        instruction_count = int(fields is not None and fields.has_instructions)
        tools = [message for message in sent.messages if message.role == "tools"]
        messages = [
            *sent.messages[:instruction_count],
            *_remove_instructions(saved, previous.instructions_length),
            *(message for message in sent.messages[instruction_count:] if message.role != "tools"),
        ]
        origin = replace(turn_call.origin, user_keys=tuple(sorted(user_keys)), source_id=source_id)
        turn_input = replace(sent, messages=tuple(insert_tools(messages, tools)))
        return replace(turn_call, turn_input=turn_input, origin=origin, history_home=view.home)


def _remove_instructions(messages: list[Message], length: int) -> list[Message]:
    """Even an empty system message follows the separator, which `length` includes."""
    if not length or messages[0].role != "system":
        return messages
    system, *others = messages
    has_remainder = len(system.content) >= length
    return [Message("system", system.content[length:]), *others] if has_remainder else others


def _build_turn_call(call: ChatCall, is_streamed: bool) -> TurnCall:
    seed = derive_seed(call.request_id) if call.needs_fresh_seed else call.turn_input.seed
    fields = call.turn_input.response_fields
    cache_salt = call.cache_salt and compute_digest(call.cache_salt)
    if call.has_client_secret:
        cache_salt = compute_digest(cache_salt, call.user_keys)
    return TurnCall(
        build_dialogue_key(call.tenant.name, call.position.dialogue_id),
        0,
        replace(call.turn_input, seed=seed),
        is_streamed,
        origin=TurnOrigin(
            call.user_keys,
            call.request_id,
            cache_salt=cache_salt,
            created_at_s=call.created_at_s,
            attempt_id=create_attempt_id(),
        ),
        is_background=fields is not None and fields.is_background,
        retry_key=None if call.idempotency_key else call.request_digest,
        trace_ids=call.trace_ids,
    )


def _select_payloads(payloads: list[bytes], position: Position, request_tag: str) -> list[bytes]:
    """Return the payloads through a response's. A stopped request's slot may hold another."""
    if position.turn_index >= len(payloads) or is_alias(payloads):
        raise NotFoundError(MISSING_TURN)
    origin = decode_record(payloads[position.turn_index]).origin
    if get_request_tag(origin.request_id) != request_tag:
        raise NotFoundError(MISSING_TURN)
    return payloads[: position.turn_index + 1]


def _is_released_request(
    codec: HistoryCodec,
    call: ChatCall,
    user_keys: tuple[str, ...],
    record: TurnRecord,
    context: list[Message],
) -> bool:
    """Return whether `call` repeats the request that a release saved as `record` on `context`."""
    sent, saved = call.turn_input, record.turn_input
    seed = saved.seed if call.needs_fresh_seed else sent.seed
    sampling = replace(sent, messages=saved.messages, seed=seed)
    if not codec.is_duplicate(sampling, saved, record.usage.prompt_tokens, record.context_limit):
        return False
    sent_texts, saved_texts = _list_texts(sent.messages), _list_texts(context)
    if call.previous is not None:  # The rest of `context`, and its end users, were inherited.
        sent_texts = [text for text in sent_texts if text[0] != "system"]
        saved_texts = saved_texts[-len(sent_texts) :]
        user_keys = user_keys or record.origin.user_keys
    return (sent_texts, user_keys) == (saved_texts, record.origin.user_keys)


def _list_texts(messages: Sequence[Message]) -> list[tuple[str, str]]:
    """Releases dropped names and refusals, and put an empty user message before a leading reply."""
    merged = merge_messages(Message(item.role, item.content) for item in messages)
    return [(item.role, item.content) for item in merged if item.content]


def _create_key_conflict(call: ChatCall) -> TurnConflictError:
    text = reprlib.repr(call.idempotency_key.decode(errors="replace"))
    return TurnConflictError(f"Idempotency-Key={text} was used for a different request")
