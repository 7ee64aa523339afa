"""Turns for clients that name a history, or the previous turn, instead of a dialogue and an index.

A dialogue belongs to one conversation. A request extends it only if it names its last turn, or
resends a history that no other conversation can have received. Any other request starts a branch.
Only a retry with the same idempotency key joins or replays a turn.
"""

import asyncio
import contextlib
import reprlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.branches import BranchBuilder, PreviousTurn, TurnPlan, remove_context
from stickymoe.dialogues.history_index import History, HistoryIndex
from stickymoe.dialogues.messages import DELETED_DURING_TURN, TextSink, TurnCall, TurnOrigin
from stickymoe.dialogues.record_keys import build_dialogue_key, compute_digest
from stickymoe.dialogues.records import decode_context, decode_record
from stickymoe.dialogues.request_claims import (
    Claim,
    ClaimLog,
    Position,
    create_request_id,
    may_extend_dialogue,
)
from stickymoe.dialogues.service import DialogueService
from stickymoe.errors import NotFoundError, TurnConflictError, TurnOutOfOrderError
from stickymoe.schema import DEFAULT_MAX_TOKENS, CompleteEvent, Exchange, TurnInput

FRESH_SEED = -1


class ReplyStream(Protocol):
    @property
    def is_started(self) -> bool: ...

    def write_text(self, text: str, token_count: int) -> None: ...


@dataclass
class ChatCall:
    """One request. `position` is final once `stream` has started or the turn is saved."""

    tenant: Tenant
    turn_input: TurnInput
    has_seed: bool
    user_keys: tuple[str, ...]
    idempotency_key: bytes
    stream: ReplyStream | None = None
    position: Position = field(init=False)
    branch: TurnPlan | None = field(init=False, default=None)

    @property
    def needs_fresh_seed(self) -> bool:
        return self.turn_input.seed == FRESH_SEED if self.has_seed else bool(self.idempotency_key)

    def build_history(self, turn_input: TurnInput) -> History:
        return History(self.tenant, self.user_keys, turn_input.system, turn_input.history or ())

    def get_sink(self) -> TextSink | None:
        return None if self.stream is None else self.stream.write_text


@dataclass(frozen=True)
class _Context:
    """What precedes a request. The request extends `last_turn`, if that is set and still last."""

    previous: PreviousTurn | None
    last_turn: Position | None
    build_branch: Callable[[], Awaitable[TurnPlan]]
    saved_history: Awaitable[History] | None = None


class ChatService:
    def __init__(self, dialogues: DialogueService, index: HistoryIndex) -> None:
        self._dialogues = dialogues
        self._index = index
        self._branches = BranchBuilder(dialogues, index)

    async def continue_history(self, call: ChatCall) -> CompleteEvent:
        """Run a turn whose `system` and `history` are its whole context."""
        claim_log = self._index.open_claim_log(call.tenant, call.idempotency_key)
        record, _ = await asyncio.gather(
            self._index.read_record(call.build_history(call.turn_input)), claim_log.prepare_ballot()
        )
        last_turn = record.first_turn if record.is_exclusive else None
        build_branch = partial(self._branches.import_history, call.turn_input, record)
        return await self._run_and_record(call, claim_log, _Context(None, last_turn, build_branch))

    async def continue_turn(self, call: ChatCall, previous: PreviousTurn) -> CompleteEvent:
        """Run a turn whose `history`, if any, follows `previous`. Raises NotFoundError."""
        claim_log = self._index.open_claim_log(call.tenant, call.idempotency_key)
        await claim_log.prepare_ballot()
        sent = call.build_history(call.turn_input)
        build_branch = partial(self._branches.import_turns, call.turn_input, sent, previous)
        if previous.replaced_length is not None or sent.exchanges:
            return await self._run_and_record(
                call, claim_log, _Context(previous, None, build_branch)
            )
        saved_history = asyncio.create_task(self._read_history(call, previous.position))
        context = _Context(previous, previous.position, build_branch, saved_history)
        try:
            return await self._run_and_record(call, claim_log, context)
        finally:
            saved_history.cancel()
            await asyncio.gather(saved_history, return_exceptions=True)

    async def _run_and_record(
        self, call: ChatCall, claim_log: ClaimLog, context: _Context
    ) -> CompleteEvent:
        event = await self._run_request(call, claim_log, context)
        plan = call.branch or call
        if call.branch is None and context.saved_history is not None:
            history = await context.saved_history
        else:
            history = call.build_history(plan.turn_input)
        exchanges = (*history.exchanges, Exchange(call.turn_input.message, event.reply))
        history = History(call.tenant, plan.user_keys, history.system, exchanges)
        await self._index.add_turn(history, call.position, self._branches.read_prefix)
        return event

    async def _read_history(self, call: ChatCall, last_turn: Position) -> History:
        payloads = await self._dialogues.read_leading_payloads(
            call.tenant, last_turn.dialogue_id, last_turn.index + 1
        )
        return History(call.tenant, call.user_keys, *decode_context(payloads))

    async def _run_request(
        self, call: ChatCall, claim_log: ClaimLog, context: _Context
    ) -> CompleteEvent:
        proposal = _create_claim(call, context)
        claim = await claim_log.propose_claim(proposal)
        if not claim.request_id and claim.request_digest == _compute_input_digest(call, context):
            if (event := await self._replay_legacy_turn(call, context)) is not None:
                return event
            claim = await claim_log.update_claim(proposal)
        if claim.request_digest != proposal.request_digest:
            text = reprlib.repr(call.idempotency_key.decode(errors="replace"))
            raise TurnConflictError(f"Idempotency-Key={text} was used for a different request")
        claim = await claim_log.pin_position(claim)
        while claim.position is not None:
            if (event := await self._try_extend(call, claim, claim.position)) is not None:
                return event
            claim = await claim_log.update_claim(replace(claim, position=None))
        if claim_log.is_retry:
            call.branch = await self._read_saved_branch(call, claim)
        call.branch = call.branch or await context.build_branch()
        return await self._put_turn(call, claim, Position(claim.request_id, 0), call.branch)

    async def _try_extend(
        self, call: ChatCall, claim: Claim, position: Position
    ) -> CompleteEvent | None:
        """Run, join or replay the turn at `position`. Returns None if it cannot be saved there."""
        turn = TurnPlan(remove_context(call.turn_input), call.user_keys)
        try:
            return await self._put_turn(call, claim, position, turn)
        except (NotFoundError, TurnConflictError, TurnOutOfOrderError) as error:
            # A branch would save the deleted text again.
            is_turn_deleted = isinstance(error, NotFoundError) and (
                claim.is_pinned or error.message == DELETED_DURING_TURN
            )
            if is_turn_deleted or (call.stream is not None and call.stream.is_started):
                raise
            return None

    async def _read_saved_branch(self, call: ChatCall, claim: Claim) -> TurnPlan | None:
        """The dialogue that an earlier attempt imported may have been deleted since."""
        if not (payloads := await self._dialogues.read_payloads(call.tenant, claim.request_id)):
            return None
        record = decode_record(payloads[0])
        return TurnPlan(record.turn_input, record.origin.user_keys)

    async def _put_turn(
        self, call: ChatCall, claim: Claim, position: Position, turn: TurnPlan
    ) -> CompleteEvent:
        call.position = position
        seed = claim.derive_seed() if call.needs_fresh_seed else call.turn_input.seed
        parent_id = turn.prefix.dialogue_id
        turn_call = TurnCall(
            build_dialogue_key(call.tenant.name, position.dialogue_id),
            position.index,
            replace(turn.turn_input, seed=seed),
            is_streamed=call.stream is not None,
            parent_key=parent_id and build_dialogue_key(call.tenant.name, parent_id),
            parent_token_count=turn.prefix.token_count,
            origin=TurnOrigin(turn.user_keys, claim.request_id),
            may_wait=claim.is_pinned or claim.position is None,
            # A streamed retry with the same key can join an unstreamed turn.
            needs_stream_entry=call.stream is not None or bool(call.idempotency_key),
        )
        return await self._dialogues.run_turn(call.tenant, turn_call, call.get_sink())

    async def _replay_legacy_turn(self, call: ChatCall, context: _Context) -> CompleteEvent | None:
        """A legacy claim's turn has a hash of its request as its id, or follows its history."""
        call.branch = await context.build_branch()
        turn_input = call.branch.turn_input
        dialogue_id = compute_digest(
            call.tenant.name, call.idempotency_key, _apply_default_max_tokens(turn_input)
        )
        candidates = [(Position(dialogue_id, 0), turn_input)]
        last_turn = context.last_turn
        if context.previous is None:
            history = call.build_history(turn_input)
            last_turn = (await self._branches.read_legacy_record(history)).first_turn
        if last_turn is not None:
            candidates.append((last_turn.get_successor(), remove_context(turn_input)))
        for call.position, turn_input in candidates:
            key = build_dialogue_key(call.tenant.name, call.position.dialogue_id)
            turn_call = TurnCall(key, call.position.index, turn_input, is_streamed=False)
            with contextlib.suppress(TurnConflictError):
                if event := await self._dialogues.replay_turn(turn_call, call.get_sink()):
                    return event
        call.branch = None
        return None


def _create_claim(call: ChatCall, context: _Context) -> Claim:
    last_turn, position, request_digest = context.last_turn, None, ""
    if last_turn is not None and may_extend_dialogue(last_turn.dialogue_id, call.user_keys):
        position = last_turn.get_successor()
    if call.idempotency_key:
        input_digest = _compute_input_digest(call, context)
        request_digest = compute_digest(input_digest, call.user_keys, call.needs_fresh_seed)
    return Claim(request_digest, create_request_id(call.user_keys), position)


def _compute_input_digest(call: ChatCall, context: _Context) -> str:
    return compute_digest(_apply_default_max_tokens(call.turn_input), context.previous)


def _apply_default_max_tokens(turn_input: TurnInput) -> TurnInput:
    return replace(turn_input, max_tokens=turn_input.max_tokens or DEFAULT_MAX_TOKENS)
