"""Turns for clients that name a history, or the previous turn, instead of a dialogue and an index.

A turn follows the saved turn that ends its history. If there is none, or a different request
follows it, the turn starts a branch: a new dialogue whose turn 0 imports the history. The id of
a new dialogue is a hash of its request, so a retry resolves to the same position at any node.
"""

import asyncio
import reprlib
import uuid
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Protocol

from msgspec import UNSET
from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.history_index import HistoryIndex, Position
from stickymoe.dialogues.record_keys import compute_digest
from stickymoe.dialogues.service import DialogueService
from stickymoe.errors import (
    NotFoundError,
    TurnConflictError,
    TurnOutOfOrderError,
    UnavailableError,
)
from stickymoe.schema import DEFAULT_MAX_TOKENS, CompleteEvent, Exchange, Turn, TurnInput

# Deleted ids are never reused. A request whose dialogue was deleted this often gets a random id.
MAX_DERIVED_IDS = 16
PARAGRAPH_SEPARATOR = "\n\n"


class ReplyStream(Protocol):
    @property
    def is_started(self) -> bool: ...

    def write_text(self, text: str, token_count: int) -> None: ...


@dataclass
class ChatCall:
    """One request. `position` is final once `stream` has started or the turn is saved."""

    tenant: Tenant
    turn_input: TurnInput
    idempotency_key: bytes = b""
    stream: ReplyStream | None = None
    position: Position = field(init=False)


@dataclass(frozen=True)
class PreviousTurn:
    """The turn that a request follows.

    If `replaced_length` is set, the request's `system` replaces that many leading characters of
    the saved system message, and the rest follows as another paragraph.
    """

    position: Position
    replaced_length: int | None = None


class ChatService:
    def __init__(self, dialogues: DialogueService, index: HistoryIndex) -> None:
        self._dialogues = dialogues
        self._index = index

    async def continue_history(self, call: ChatCall) -> CompleteEvent:
        """Run a turn whose `system` and `history` are its whole context."""
        tenant, turn_input = call.tenant, call.turn_input
        history = turn_input.history or ()
        last_turn, _ = await asyncio.gather(
            self._find_last_turn(call, history), self._claim_idempotency_key(call, None)
        )
        event = None if last_turn is None else await self._try_append(call, last_turn)
        if event is None:
            event = await self._start_branch(call, last_turn)
        exchanges = (*history, Exchange(turn_input.message, event.reply))
        await self._index.add_history(tenant, turn_input.system, exchanges, call.position)
        return event

    async def continue_turn(self, call: ChatCall, previous: PreviousTurn) -> CompleteEvent:
        """Run a turn whose `history`, if any, follows `previous`. Raises NotFoundError."""
        turn_input = call.turn_input
        await self._claim_idempotency_key(call, previous)
        can_append = previous.replaced_length is None and not turn_input.history
        if can_append and (event := await self._try_append(call, previous.position)) is not None:
            return event
        saved_turns = await self._read_turns(call.tenant, previous.position)
        if not saved_turns:
            raise NotFoundError("the turn does not exist")
        system = saved_turns[0].system
        if previous.replaced_length is not None:
            remainder = (system or "")[previous.replaced_length :]
            system = join_paragraphs(turn_input.system, remainder or None)
        history = (*_list_exchanges(saved_turns), *(turn_input.history or ()))
        turn_input = replace(turn_input, system=system, history=history)
        return await self._start_dialogue(call, turn_input, previous.position.dialogue_id)

    async def _start_branch(self, call: ChatCall, last_turn: Position | None) -> CompleteEvent:
        """Import the sent history, with the sampled token ids of the replies that are saved."""
        turn_input, history = call.turn_input, call.turn_input.history or ()
        # Clients alter the last reply by stripping it, or by resending a part of it.
        last_turn = last_turn or await self._find_last_turn(call, history[:-1])
        if last_turn is None:
            return await self._start_dialogue(call, turn_input, None)
        saved_exchanges = _list_exchanges(await self._read_turns(call.tenant, last_turn))
        turn_input = replace(turn_input, history=saved_exchanges + history[len(saved_exchanges) :])
        return await self._start_dialogue(call, turn_input, last_turn.dialogue_id)

    async def _find_last_turn(
        self, call: ChatCall, history: tuple[Exchange, ...]
    ) -> Position | None:
        system = call.turn_input.system
        return await self._index.find_last_turn(call.tenant, system, history) if history else None

    async def _claim_idempotency_key(self, call: ChatCall, previous: PreviousTurn | None) -> None:
        if not (key := call.idempotency_key):
            return
        request_digest = compute_digest(_apply_default_max_tokens(call.turn_input), previous)
        if not await self._index.claim_idempotency_key(call.tenant, key, request_digest):
            text = reprlib.repr(key.decode(errors="replace"))
            raise TurnConflictError(f"Idempotency-Key={text} was used for a different request")

    async def _read_turns(self, tenant: Tenant, last_turn: Position) -> list[Turn]:
        """Return the turns through `last_turn`, or none if it does not exist."""
        turn_count = last_turn.index + 1
        try:
            turns = await self._dialogues.get_turns(tenant, last_turn.dialogue_id, turn_count)
        except NotFoundError:
            return []
        return turns if len(turns) == turn_count else []

    async def _try_append(self, call: ChatCall, last_turn: Position) -> CompleteEvent | None:
        position = Position(last_turn.dialogue_id, last_turn.index + 1)
        turn_input = replace(call.turn_input, system=None, history=UNSET)
        return await self._try_position(call, position, turn_input, None)

    async def _start_dialogue(
        self, call: ChatCall, turn_input: TurnInput, parent_id: str | None
    ) -> CompleteEvent:
        dialogue_id = compute_digest(
            call.tenant.name, call.idempotency_key, _apply_default_max_tokens(turn_input)
        )
        for attempt_count in range(1, MAX_DERIVED_IDS + 2):
            position = Position(dialogue_id, 0)
            if event := await self._try_position(call, position, turn_input, parent_id):
                return event
            is_derived = attempt_count < MAX_DERIVED_IDS
            dialogue_id = compute_digest(dialogue_id) if is_derived else uuid.uuid4().hex
        raise UnavailableError("no unused dialogue id was found")

    async def _try_position(
        self, call: ChatCall, position: Position, turn_input: TurnInput, parent_id: str | None
    ) -> CompleteEvent | None:
        """Run, join or replay the turn at `position`. Returns None if it cannot be saved there."""
        call.position = position
        sink = None if call.stream is None else call.stream.write_text
        try:
            return await self._dialogues.put_turn(
                call.tenant, position.dialogue_id, position.index, turn_input, sink, parent_id
            )
        except (NotFoundError, TurnConflictError, TurnOutOfOrderError):
            if call.stream is not None and call.stream.is_started:
                raise
            return None


def join_paragraphs(*texts: str | None) -> str | None:
    """Join the texts that are not None, or return None if all are."""
    present_texts = [text for text in texts if text is not None]
    return PARAGRAPH_SEPARATOR.join(present_texts) if present_texts else None


def _apply_default_max_tokens(turn_input: TurnInput) -> TurnInput:
    return replace(turn_input, max_tokens=turn_input.max_tokens or DEFAULT_MAX_TOKENS)


def _list_exchanges(turns: Iterable[Turn]) -> tuple[Exchange, ...]:
    exchanges: list[Exchange] = []
    for turn in turns:
        exchanges += turn.history or ()
        exchanges.append(Exchange(turn.message, turn.reply or "", turn.reply_token_ids))
    return tuple(exchanges)
