"""Turns for clients that name a history, or the previous turn, instead of a dialogue and an index.

A dialogue belongs to one conversation. A request extends it only if it names its last turn, or
resends a history that no other conversation can have received. Any other request starts a branch.
Only a retry with the same idempotency key joins or replays a turn.
"""

import asyncio
import contextlib
import dataclasses
import reprlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from stickymoe.config.api_keys import Tenant
from stickymoe.dialogues.branches import (
    MISSING_TURN,
    BranchBuilder,
    PreviousTurn,
    TurnPlan,
    remove_context,
)
from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.history_index import History, HistoryIndex, HistoryRecord
from stickymoe.dialogues.home.lifecycle import DELETED_BEFORE_TURN
from stickymoe.dialogues.legacy_index import LegacyIndex
from stickymoe.dialogues.messages import (
    DELETED_DURING_TURN,
    TextSink,
    TurnCall,
    TurnOrigin,
)
from stickymoe.dialogues.request_claims import (
    REQUEST_ID_PATTERN,
    Claim,
    ClaimLog,
    Position,
    build_claim_key,
    create_request_id,
    get_request_tag,
    has_user_tag,
    may_extend_dialogue,
)
from stickymoe.dialogues.storage.busy_errors import report_busy_as_unavailable
from stickymoe.dialogues.storage.index_rebuild import RebuildProgress
from stickymoe.dialogues.storage.record_keys import build_dialogue_key, compute_digest
from stickymoe.dialogues.storage.records import decode_context, decode_record, resolve_user_keys
from stickymoe.errors import (
    BusyError,
    ContextLengthExceededError,
    InvalidRequestError,
    NotFoundError,
    RequestTooLargeError,
    ServiceError,
    TurnConflictError,
    TurnOutOfOrderError,
    UnavailableError,
)
from stickymoe.model.chat_input import to_chat_input
from stickymoe.schema import DEFAULT_MAX_TOKENS, CompleteEvent, Exchange, TurnInput

FRESH_SEED = -1
# An attempt that ends with one of these errors has saved nothing.
REFUSALS = (BusyError, ContextLengthExceededError, InvalidRequestError, RequestTooLargeError)


class ReplyStream(Protocol):
    @property
    def is_started(self) -> bool: ...

    def write_text(self, text: str, token_count: int) -> None: ...


@dataclass
class ChatCall:
    """One request. `position` and `request_tag` are final once it streams or is saved."""

    tenant: Tenant
    turn_input: TurnInput
    has_seed: bool
    user_keys: tuple[str, ...]
    idempotency_key: bytes
    busy_message: str | None = None
    """Names the limit that the request has exceeded, if any."""
    stream: ReplyStream | None = None
    position: Position = field(init=False)
    request_tag: str = field(init=False, default="")
    branch: TurnPlan | None = field(init=False, default=None)
    attempt_id: str = field(init=False)
    is_position_committed: bool = field(init=False, default=False)
    may_commit_position: asyncio.Event = field(init=False, default_factory=asyncio.Event)
    """Clear while a home has yet to confirm that `position` is its dialogue's next one."""

    def __post_init__(self) -> None:
        self.attempt_id = create_request_id(self.user_keys)
        self.may_commit_position.set()

    async def commit_position(self) -> None:
        """Make the position of an unkeyed request final. If its lookup is running, it branches."""
        while not self.may_commit_position.is_set():
            await self.may_commit_position.wait()
        self.is_position_committed = True
        if not hasattr(self, "position"):
            self.position = Position(self.attempt_id, 0)
            self.request_tag = get_request_tag(self.attempt_id)

    def apply_claim(self, claim: Claim) -> Position:
        self.position = claim.get_turn_position()
        self.request_tag = get_request_tag(claim.request_id)
        return self.position

    @property
    def needs_fresh_seed(self) -> bool:
        return self.turn_input.seed == FRESH_SEED if self.has_seed else bool(self.idempotency_key)

    def build_history(self, turn_input: TurnInput) -> History:
        return History(self.tenant, self.user_keys, turn_input.system, turn_input.history or ())

    def build_claim_key(self) -> str | None:
        key = self.idempotency_key
        return build_claim_key(self.tenant.name, key) if key else None

    def get_sink(self) -> TextSink | None:
        return None if self.stream is None else self.stream.write_text


@dataclass(frozen=True)
class _Context:
    """What precedes a request. The request extends `last_turn`, if that is set and still last."""

    previous: PreviousTurn | None
    last_turn: Position | None
    last_request_tag: str
    build_branch: Callable[[], Awaitable[TurnPlan]]
    sink: TextSink


class ChatService:
    def __init__(
        self, dialogues: DialogueService, index: HistoryIndex, legacy_index: LegacyIndex
    ) -> None:
        self._dialogues = dialogues
        self._index = index
        self._legacy_index = legacy_index
        self._branches = BranchBuilder(dialogues, index)
        self._rebuilt_version = 0

    async def continue_history(self, call: ChatCall) -> CompleteEvent:
        """Run a turn whose `system` and `history` are its whole context."""
        return await self._run_within_limits(call, None)

    async def continue_turn(self, call: ChatCall, previous: PreviousTurn) -> CompleteEvent:
        """Run a turn whose `history`, if any, follows `previous`. Raises NotFoundError."""
        call.attempt_id = create_request_id(call.user_keys, previous.position.dialogue_id)
        return await self._run_within_limits(call, previous)

    async def reindex_dialogue(self, key: str) -> None:
        """Record the history and the claim of each turn again, after a data loss. Idempotent."""
        tenant_name, _, dialogue_id = key.partition("/")
        if not REQUEST_ID_PATTERN.fullmatch(dialogue_id):
            return
        tenant = Tenant(name=tenant_name)
        if not (payloads := await self._dialogues.read_payloads(tenant, dialogue_id)):
            return
        system, exchanges = decode_context(payloads)
        imported_count = len(exchanges) - len(payloads)
        for index, payload in enumerate(payloads):
            if not (origin := decode_record(payload).origin).request_id:
                continue
            returned = exchanges[: imported_count + index + 1]
            user_keys = resolve_user_keys(origin.user_keys, payloads[:index])
            history = History(tenant, user_keys, system, returned)
            position, request_tag = Position(dialogue_id, index), get_request_tag(origin.request_id)
            await self._index.refresh_logs(history)
            await self._index.add_turn(history, position, self._branches.read_prefix, request_tag)
            await self._record_sent_end_users(history, origin.user_keys, dialogue_id)
            if origin.claim_key is not None:
                claim = Claim(
                    origin.request_digest,
                    origin.request_id,
                    position if index else None,
                    is_pinned=True,
                )
                await ClaimLog(self._index.turn_log.open_dialogue(origin.claim_key)).restore_claim(
                    claim
                )

    async def _read_rebuilt_version(self) -> int:
        """Return the last data loss after which every dialogue is known to be indexed again."""
        turn_log = self._index.turn_log
        if self._rebuilt_version != turn_log.get_recovery_version():
            progress = RebuildProgress(turn_log)
            with contextlib.suppress(UnavailableError):
                if not await progress.read_pending_shards():
                    self._rebuilt_version = progress.version
        return self._rebuilt_version

    async def _read_record(self, history: History) -> HistoryRecord:
        rebuilt_version = await self._read_rebuilt_version()
        record = await self._index.read_record(history)
        is_complete = rebuilt_version == self._index.turn_log.get_recovery_version()
        is_exclusive = (
            record.is_exclusive
            and is_complete
            # Releases without tags recorded no suffixes, and `LegacyIndex` adds only saved ones.
            and bool(record.request_tag)
            # Releases through 29e2305 recorded a turn that inherited its end user under none.
            and has_user_tag(record.turns[0].dialogue_id, history.user_keys)
            and not await self._branches.may_have_truncated_reply(record)
        )
        return dataclasses.replace(record, is_exclusive=is_exclusive)

    def _check_claim_is_rebuilt(self, call: ChatCall, rebuilt_version: int) -> None:
        shard_map, key = self._index.turn_log.shard_map, call.build_claim_key()
        if key is not None and shard_map.get_replicas(key).recovery_epoch > rebuilt_version:
            raise UnavailableError("idempotency keys are being restored after a data loss")

    async def _run_within_limits(
        self, call: ChatCall, previous: PreviousTurn | None
    ) -> CompleteEvent:
        claim_log = self._index.open_claim_log(call.tenant, call.idempotency_key)

        async def run(sink: TextSink) -> CompleteEvent:
            rebuilt_version = await self._read_rebuilt_version()
            context, claim = await asyncio.gather(
                self._read_context(call, previous, sink), claim_log.read_claim()
            )
            if claim and (event := await self._replay_claim(call, claim_log, claim, context)):
                return event
            self._check_claim_is_rebuilt(call, rebuilt_version)
            return await self._run_and_record(call, claim_log, context)

        async def replay(sink: TextSink) -> CompleteEvent | None:
            if (claim := await claim_log.read_claim()) is None:
                return None
            context = await self._read_context(call, previous, sink)
            return await self._replay_claim(call, claim_log, claim, context)

        return await self._dialogues.run_within_limits(
            call.tenant, run, replay, call.get_sink(), call.busy_message
        )

    async def _read_context(
        self, call: ChatCall, previous: PreviousTurn | None, sink: TextSink
    ) -> _Context:
        sent = call.build_history(call.turn_input)
        if previous is None:
            record = await self._read_record(sent)
            last_turn = record.first_turn if record.is_exclusive else None
            build_branch = partial(self._branches.import_history, call.turn_input, record)
            return _Context(None, last_turn, record.request_tag, build_branch, sink)
        must_branch = previous.replaced_length is not None or sent.exchanges
        last_turn = None if must_branch else previous.position
        build_branch = partial(self._branches.import_turns, call.turn_input, sent, previous)
        return _Context(previous, last_turn, previous.request_tag or "", build_branch, sink)

    async def _run_and_record(
        self, call: ChatCall, claim_log: ClaimLog, context: _Context
    ) -> CompleteEvent:
        if context.previous is None or context.last_turn is None:
            event = await self._run_request(call, claim_log, context)
            history = None if context.previous else call.build_history(call.turn_input)
        else:
            reading = asyncio.create_task(self._try_read_history(call, context.last_turn))
            try:
                event = await self._run_request(call, claim_log, context)
                is_extension = call.position == context.last_turn.get_successor()
                history = await reading if is_extension else None
            finally:
                reading.cancel()
        await self._dialogues.openai_tenants.add_tenant(call.tenant.name)
        if (plan := call.branch) is not None:
            system, exchanges = plan.turn_input.system, plan.turn_input.history or ()
            history = History(call.tenant, plan.user_keys, system, exchanges)
        if history is None:
            await self._record_saved_turn(call)
            return event
        exchanges = (*history.exchanges, Exchange(call.turn_input.message, event.reply))
        history = History(call.tenant, history.user_keys, history.system, exchanges)
        await self._record_history(call, history)
        return event

    async def _try_read_history(self, call: ChatCall, last_turn: Position) -> History | None:
        """Returns None if the read fails, or if `last_turn` is still running."""
        try:
            payloads = await self._read_payloads_through(call, last_turn)
        except ServiceError:
            return None
        user_keys = resolve_user_keys(call.user_keys, payloads)
        return History(call.tenant, user_keys, *decode_context(payloads))

    async def _read_payloads_through(self, call: ChatCall, last_turn: Position) -> list[bytes]:
        return await self._dialogues.read_leading_payloads(
            call.tenant, last_turn.dialogue_id, last_turn.index + 1
        )

    async def _record_saved_turn(self, call: ChatCall) -> None:
        with report_busy_as_unavailable():
            payloads = await self._read_payloads_through(call, call.position)
        user_keys = resolve_user_keys(decode_record(payloads[-1]).origin.user_keys, payloads)
        history = History(call.tenant, user_keys, *decode_context(payloads))
        await self._index.refresh_logs(history)
        await self._record_history(call, history)

    async def _record_history(self, call: ChatCall, history: History) -> None:
        read_prefix = self._branches.read_prefix
        with report_busy_as_unavailable():
            await self._index.add_turn(history, call.position, read_prefix, call.request_tag)
            await self._record_sent_end_users(history, call.user_keys, call.position.dialogue_id)

    async def _record_sent_end_users(
        self, history: History, user_keys: tuple[str, ...], dialogue_id: str
    ) -> None:
        """A client whose turn inherited its end users may also resend `history` without them."""
        if user_keys != history.user_keys:
            history = dataclasses.replace(history, user_keys=user_keys)
            await self._index.refresh_logs(history)
            await self._index.add_suffixes(history, dialogue_id)

    async def _replay_claim(
        self, call: ChatCall, claim_log: ClaimLog, claim: Claim, context: _Context
    ) -> CompleteEvent | None:
        """Return the turn that an earlier attempt saved. Raises for a different request's claim."""
        if claim.is_released:
            return None
        if not claim.request_id:
            return await self._replay_legacy_claim(call, claim_log, claim, context)
        _check_digest(call, claim, _create_claim(call, context).request_digest)
        try:
            event = await self._replay_position(call, claim, context)
        except NotFoundError:
            if await self._is_claim_deleted(call, claim_log, context):
                raise NotFoundError(DELETED_BEFORE_TURN) from None
            return None
        try:
            with report_busy_as_unavailable():
                await self._record_saved_turn(call)
        except UnavailableError:
            # A tagged turn's stream entry already keeps its history out of other conversations.
            if not call.request_tag:
                raise
        return event

    async def _is_claim_deleted(
        self, call: ChatCall, claim_log: ClaimLog, context: _Context
    ) -> bool:
        """Return whether a deletion at `call.position` has ended the request. Writes nothing."""
        if not await self._dialogues.is_deleted(call.tenant, call.position.dialogue_id):
            return False
        claim = await claim_log.read_claim()  # Another attempt may have branched meanwhile.
        if claim is None or claim.is_released or claim.get_turn_position() != call.position:
            return False
        if claim.position is None or context.previous is not None:
            return True
        return await self._may_have_started(call, claim)

    async def _replay_position(
        self, call: ChatCall, claim: Claim, context: _Context
    ) -> CompleteEvent:
        position = call.apply_claim(claim)
        event = await self._dialogues.get_complete_event(
            call.tenant, position.dialogue_id, position.index, claim.request_id.__eq__
        )
        context.sink(event.reply, event.usage.completion_tokens)
        return event

    async def _run_request(
        self, call: ChatCall, claim_log: ClaimLog, context: _Context
    ) -> CompleteEvent:
        proposal = _create_claim(call, context)
        if (legacy_claim := claim_log.get_claim()) and not legacy_claim.request_id:
            await claim_log.update_claim(proposal)  # Its turn was never saved.
        claim = await claim_log.acquire_claim(proposal)
        _check_digest(call, claim, proposal.request_digest)
        was_proposed = claim.may_be_proposed
        try:
            while claim.position is not None:
                if (event := await self._try_extend(call, claim, context)) is not None:
                    return event
                claim = await claim_log.update_claim(replace(claim, position=None))
            return await self._run_branch(call, claim, context)
        except REFUSALS:
            if claim.position is not None and claim.may_be_proposed and not was_proposed:
                with report_busy_as_unavailable():  # A failed home may still save this attempt.
                    raise
            await claim_log.release_claim(proposal.attempt_id)
            raise

    async def _try_extend(
        self, call: ChatCall, claim: Claim, context: _Context
    ) -> CompleteEvent | None:
        """Run, join or replay the turn. Returns None if it can never be saved at its position."""
        turn = TurnPlan(remove_context(call.turn_input), call.user_keys)
        call.may_commit_position.clear()
        try:
            return await self._put_turn(call, claim, context, turn)
        except (NotFoundError, TurnConflictError, TurnOutOfOrderError) as error:
            if isinstance(error, TurnOutOfOrderError) and context.previous is not None:
                # An unreachable home may still save that turn, and then this request after it.
                raise NotFoundError(MISSING_TURN) from None
            # A branch would save the deleted text again.
            is_turn_deleted = isinstance(error, NotFoundError) and (
                error.message == DELETED_DURING_TURN
                or (
                    context.previous is None
                    and claim.is_pinned
                    and await self._may_have_started(call, claim)
                )
            )
            if is_turn_deleted:
                raise
            # The response's ids name this position.
            if call.is_position_committed or (call.stream is not None and call.stream.is_started):
                if isinstance(error, NotFoundError):
                    raise
                raise UnavailableError(f"the request must be sent again: {error}") from None
            return None

    async def _may_have_started(self, call: ChatCall, claim: Claim) -> bool:
        """Return whether an earlier attempt may have run at `call.position` before its deletion."""
        history, message = call.build_history(call.turn_input), call.turn_input.message
        return await self._index.may_have_started(history, message, claim)

    async def _run_branch(self, call: ChatCall, claim: Claim, context: _Context) -> CompleteEvent:
        call.apply_claim(claim)
        call.may_commit_position.set()
        try:
            call.branch = await context.build_branch()
        except NotFoundError:
            assert context.previous is not None
            parent_id = context.previous.position.dialogue_id
            if not (claim.is_pinned and await self._dialogues.is_deleted(call.tenant, parent_id)):
                raise
            # Another attempt may have imported the dialogue before its deletion.
            turn = TurnPlan(call.turn_input, call.user_keys)
            return await self._put_turn(call, claim, context, turn, may_start=False)
        return await self._put_turn(call, claim, context, call.branch)

    async def _put_turn(
        self,
        call: ChatCall,
        claim: Claim,
        context: _Context,
        turn: TurnPlan,
        may_start: bool = True,
    ) -> CompleteEvent:
        position = call.apply_claim(claim)
        seed = claim.derive_seed() if call.needs_fresh_seed else call.turn_input.seed
        parent_id, previous = turn.prefix.dialogue_id, context.previous
        source_id = "" if previous is None or position.index else previous.position.dialogue_id
        turn_call = TurnCall(
            build_dialogue_key(call.tenant.name, position.dialogue_id),
            position.index,
            to_chat_input(replace(turn.turn_input, seed=seed)),
            is_streamed=call.stream is not None,
            parent_key=parent_id and build_dialogue_key(call.tenant.name, parent_id),
            parent_token_count=turn.prefix.token_count,
            origin=TurnOrigin(
                turn.user_keys,
                claim.request_id,
                call.build_claim_key(),
                claim.request_digest,
                source_id,
            ),
            may_wait=claim.may_be_proposed or claim.position is None,
            # A streamed retry with the same key can join an unstreamed turn.
            needs_stream_entry=call.stream is not None or bool(call.idempotency_key),
            previous_request_tag=claim.previous_request_tag if position.index else None,
            may_start=may_start,
            retry_key=None if position.index else _compute_retry_key(call, context),
        )
        text_parts: list[str] = []

        def write_text(text: str, token_count: int) -> None:
            text_parts.append(text)
            context.sink(text, token_count)

        event = await self._dialogues.route_turn(
            turn_call, write_text, call.may_commit_position.set
        )
        # Two attempts import different token ids if the parent is deleted between them.
        if "".join(text_parts) != event.reply:
            raise UnavailableError("another attempt of this request saved a different reply")
        return event

    async def _replay_legacy_claim(
        self, call: ChatCall, claim_log: ClaimLog, claim: Claim, context: _Context
    ) -> CompleteEvent | None:
        _check_digest(call, claim, _compute_input_digest(call, context))
        if claim.position is not None:
            return await self._replay_position(call, claim, context)
        try:
            event = await self._replay_legacy_turn(call, context)
        except NotFoundError:
            branch_id = await self._legacy_index.find_branch_id(
                call.tenant.name, call.idempotency_key, _apply_default_max_tokens(call.turn_input)
            )
            if branch_id is None:
                raise
            claim = replace(claim, position=Position(branch_id, 0))
            event = await self._replay_position(call, claim, context)
        if event is not None and context.previous is not None:
            # The id of a legacy branch cannot be derived after its parent's deletion.
            await claim_log.try_update_claim(replace(claim, position=call.position))
        return event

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
            turn_call = TurnCall(
                key, call.position.index, to_chat_input(turn_input), is_streamed=False
            )
            with contextlib.suppress(TurnConflictError):
                if event := await self._dialogues.replay_turn(turn_call, context.sink):
                    return event
        call.branch = None
        return None


def _create_claim(call: ChatCall, context: _Context) -> Claim:
    last_turn, position, request_digest = context.last_turn, None, ""
    if (
        last_turn is not None
        and may_extend_dialogue(last_turn.dialogue_id, call.user_keys)
        and not call.is_position_committed
    ):
        position = last_turn.get_successor()
    if call.idempotency_key:
        input_digest = _compute_input_digest(call, context)
        request_digest = compute_digest(input_digest, call.user_keys, call.needs_fresh_seed)
    return Claim(
        request_digest,
        call.attempt_id,
        position,
        attempt_id=call.attempt_id,
        may_be_proposed=False,
        previous_request_tag=context.last_request_tag,
        may_have_unlisted_stream=False,
    )


def _check_digest(call: ChatCall, claim: Claim, request_digest: str) -> None:
    if claim.request_digest != request_digest:
        text = reprlib.repr(call.idempotency_key.decode(errors="replace"))
        raise TurnConflictError(f"Idempotency-Key={text} was used for a different request")


def _compute_input_digest(call: ChatCall, context: _Context) -> str:
    return compute_digest(_apply_default_max_tokens(call.turn_input), context.previous)


def _compute_retry_key(call: ChatCall, context: _Context) -> str | None:
    """Without an idempotency key, each attempt at turn 0 has a new dialogue id."""
    if call.idempotency_key:
        return None
    return compute_digest(call.tenant.name, call.user_keys, _compute_input_digest(call, context))


def _apply_default_max_tokens(turn_input: TurnInput) -> TurnInput:
    return replace(turn_input, max_tokens=turn_input.max_tokens or DEFAULT_MAX_TOKENS)
