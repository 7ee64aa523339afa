"""Serves turns at a dialogue's home, by the steps of turn_steps.py."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.events import EventSink, Saved, TurnOutcome
from stickymoe.dialogues.home.aborted_turns import AbortedTurns
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.checkpoints import CheckpointIndex
from stickymoe.dialogues.home.duplicates import classify_running_turn, find_saved_turn
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.dialogues.home.history_matcher import HistoryMatch, HistoryMatcher
from stickymoe.dialogues.home.prefix_finder import PrefixExtent, PrefixFinder
from stickymoe.dialogues.home.prompt_encoder import PromptEncoder
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.home.state import DELETED_DIALOGUE, HomeState
from stickymoe.dialogues.home.turn_saver import TurnSaver
from stickymoe.dialogues.home.turn_steps import Progress, Running, Situation, Step, choose_step
from stickymoe.dialogues.messages import Placement, Redirect, TurnCall
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import HistoryCodec, count_context_tokens
from stickymoe.dialogues.storage.revocations import is_revoked, revoke_call
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.engine.interface import GenerationRequest, InferenceEngine
from stickymoe.errors import (
    ContextLengthExceededError,
    InvalidRequestError,
    NotFoundError,
    ServiceError,
    TurnConflictError,
)
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.sampling import SamplingParams
from stickymoe.tasks import TaskSet
from stickymoe.timeouts import DialogueTimeouts
from stickymoe.turn_log.service import DialogueLog, HistoryToken, TurnLog


class PresumedHistory(NamedTuple):
    """Lets a mirror start a turn's prefill before it has a view of the log."""

    token_ids: Int32Array
    confirm: Callable[[DialogueLog], Awaitable[bool]]
    """Reads the view, and returns whether this node may replace `TurnCall.replaced_home`."""


@dataclass(slots=True)
class _Request:
    call: TurnCall
    sink: EventSink | None
    arrival_ns: int
    prompt_ids: Int32Array
    match: HistoryMatch
    presumed_history: PresumedHistory | None
    prefix: PrefixExtent | None = None


class Home(HomeState):
    """Serves turns as the home of their dialogues."""

    def __init__(
        self,
        config: NodeConfig,
        codec: HistoryCodec,
        engine: InferenceEngine,
        caches: LocalCaches,
        turn_log: TurnLog,
        balancer: HomeBalancer,
        standby: StandbyCaches,
        hints: ConversationHints,
        checkpoints: CheckpointIndex,
        clock: ClusterClock,
        timeouts: DialogueTimeouts,
        tasks: TaskSet,
    ) -> None:
        super().__init__(
            config, engine, caches, turn_log, balancer, hints, checkpoints, clock, timeouts
        )
        self.codec = codec
        self.user_index = UserIndex(turn_log)
        self.saver = TurnSaver(config.address, codec, turn_log, self.user_index, clock)
        self._encoder = PromptEncoder(codec)
        self._prefixes = PrefixFinder(codec, self._encoder)
        self._matcher = HistoryMatcher(
            config.name, self._encoder, checkpoints, caches, hints, balancer, standby
        )
        self._standby = standby
        self._aborted_turns = AbortedTurns(config.name, self, tasks)

    async def run_turn(
        self, call: TurnCall, sink: EventSink | None, history: PresumedHistory | None = None
    ) -> TurnOutcome:
        """Run, join or replay the turn, or redirect the caller. Raises ServiceError."""
        arrival_ns = time.monotonic_ns()
        try:
            prompt_ids = await self._encode_prompt(call)
        except (InvalidRequestError, ContextLengthExceededError):
            # The turn may have been valid when it was saved.
            if (saved := await self._read_earlier_attempt(call)) is None:
                raise
            return saved
        match: HistoryMatch | Redirect = HistoryMatch(len(prompt_ids))
        if call.index == 0:
            may_redirect = not self.is_home_of(call.key)
            match = await self._matcher.match_history(call, len(prompt_ids), may_redirect)
        if isinstance(match, Redirect):
            return match
        request = _Request(call, sink, arrival_ns, prompt_ids, match, history)
        outcome = await self._run_steps(request, self.open_view(call.key), None)
        assert outcome is not None
        return outcome

    async def count_prompt_tokens(self, turn_input: ChatInput) -> int:
        """Return the context of a turn 0 before its reply. Raises ServiceError if it is invalid."""
        return len(await self._encoder.encode_prompt(turn_input, True, has_sampled_ids=True))

    async def read_saved_turn(self, call: TurnCall) -> Saved | None:
        """Replay the turn if it is saved. Raises if its index conflicts or is deleted."""
        view = self.open_view(call.key)
        await view.read()
        return self._find_saved_turn(call, view)

    async def _encode_prompt(self, call: TurnCall) -> Int32Array:
        # At the OpenAI endpoints, the token ids in a history come from saved turns only.
        has_sampled_ids = bool(call.origin.request_id)
        return await self._encoder.encode_prompt(call.turn_input, call.index == 0, has_sampled_ids)

    async def _read_earlier_attempt(self, call: TurnCall) -> Saved | None:
        is_first_attempt = call.has_random_id and not call.excluded_nodes
        return None if is_first_attempt else await self.read_saved_turn(call)

    async def _run_steps(
        self,
        request: _Request,
        view: DialogueLog,
        own_turn: RunningTurn | None,
        progress: Progress = Progress.NONE,
    ) -> TurnOutcome | None:
        """Returns None only for `own_turn`, once its history is confirmed."""
        call = request.call
        while True:
            match choose_step(call, self._describe_situation(request, view, progress, own_turn)):
                case Step.READ_LOG:
                    await view.read()
                    progress = Progress.READ
                case Step.TAKE_OVER:
                    await view.take_over()
                    progress = Progress.TOOK_OVER
                case Step.REPLAY:
                    return self._find_saved_turn(call, view)
                case Step.TOMBSTONE:
                    await revoke_call(call, view)
                case Step.JOIN:
                    return await self._running[call.key].join(call, request.sink)
                case Step.WAIT:
                    await self._running[call.key].wait_for_outcome()
                    view, progress = self.open_view(call.key), Progress.NONE
                case Step.START if request.prefix is None and request.presumed_history is None:
                    await self._encoder.cache_history(view)
                    request.prefix = await self._prefixes.find_prefix(
                        call, view, request.prompt_ids
                    )
                    await self._standby.restore_cache(call.key, view.payloads)
                case Step.START:
                    return await self._start_turn(request, view)
                case Step.RAISE_REFUSAL:
                    assert own_turn is not None
                    own_turn.require_generation()
                case Step.CONFIRM:
                    self._retain_view(call.key, view)
                    if own_turn is not None:
                        return None
                    progress = Progress.NONE
                case Redirect() as redirect:
                    if redirect.home is not None and not self.checkpoints.is_unsaved(call.key):
                        self.release(call.key, keeps_standby_copy=True)
                    return redirect
                case ServiceError() as error:
                    try:
                        raise error
                    finally:
                        del error  # Its traceback refers to this frame: leave no reference cycle.

    def _describe_situation(
        self, request: _Request, view: DialogueLog, progress: Progress, own_turn: RunningTurn | None
    ) -> Situation:
        call, payloads, home = request.call, view.payloads, view.home
        if is_alias(payloads):
            raise TurnConflictError("index=0 holds a different request")
        is_home = home == self._node_name
        other_home = None
        if not is_home and self._balancer.can_follow_hint(home, call.excluded_nodes):
            other_home = home
        elif not is_home and own_turn is None and call.index == len(payloads):
            token_counts = count_context_tokens(payloads), self._caches.count_tokens(call.key)
            placement = Placement(call.key, call.key)
            other_home = self._standby.find_standby_home(call, placement, home, *token_counts)
        # A draining node serves the conversations that it has yet to move, and no others.
        has_state = (
            self._views.get(call.key) is not None
            or (bool(payloads) and self._caches.has_primary_cache(call.key))
            or request.match.is_resident
        )
        if own_turn is None:
            running = classify_running_turn(self.codec, call, self._running.get(call.key))
        else:
            running = Running.OWN if own_turn.was_admitted else Running.OWN_REFUSED
        is_presumed = request.presumed_history is not None and progress is Progress.NONE
        return Situation(
            progress=progress,
            running=running,
            turn_count=max(len(payloads), call.index if is_presumed else 0),
            is_deleted=view.is_deleted or is_revoked(call, view),
            has_full_replica=view.has_full_replica,
            is_home=is_home,
            is_replacing_home=is_presumed,
            has_home=home is not None,
            other_home=other_home,
            is_stopping=self._is_stopping,
            is_declining=not has_state and self._balancer.is_declining(call.excluded_nodes),
        )

    def _find_saved_turn(self, call: TurnCall, view: DialogueLog) -> Saved | None:
        """Return the saved turn at `call.index`. Raises if it differs or was deleted."""
        if view.is_deleted:
            self.release(call.key)
            raise NotFoundError(DELETED_DIALOGUE)
        return find_saved_turn(self.codec, call, view)

    async def _start_turn(self, request: _Request, view: DialogueLog) -> TurnOutcome:
        call, match, prefix = request.call, request.match, request.prefix or PrefixExtent()
        presumed = request.presumed_history
        history_ids = presumed.token_ids if presumed else self.codec.get_history(view)
        context_ids = np.concatenate((history_ids, request.prompt_ids))
        try:
            resolved_input = self.codec.apply_defaults(
                call.turn_input, len(context_ids), runs_to_end=bool(call.origin.request_id)
            )
        except ContextLengthExceededError:
            await self._read_earlier_attempt(call)  # A conflict or a deletion takes precedence.
            raise
        claim = self.checkpoints.claim_cache(call, match.cache, match.token_count)
        generation_request = GenerationRequest(
            call.key,
            context_ids,
            match.new_token_count,
            msgspec.convert(resolved_input, SamplingParams, from_attributes=True),
            parent_cache_key=None if match.cache is None or claim.former_key else match.cache.key,
            parent_token_count=match.token_count,
            shared_token_count=prefix.token_count,
            cache_salt=prefix.cache_salt,
            retry_key=call.retry_key,
            end_user=min(call.origin.user_keys, default=""),
            is_displaced=not all(map(self._balancer.is_available, call.excluded_nodes)),
        )
        turn = RunningTurn(
            call,
            resolved_input,
            generation_request,
            self._engine,
            self.codec.tokenizer,
            self.timeouts,
            request.arrival_ns,
        )
        if not turn.was_admitted:
            self.checkpoints.undo_claim(call.key, claim)
        elif claim.former_key is not None:
            self._drop_view(claim.former_key)
        history = view.get_history_token()
        task = asyncio.create_task(
            turn.resolve_with(lambda: self._complete_turn(request, turn, view, history))
        )

        def clean_up(_: object) -> None:
            del self._running[call.key]
            task.cancel()
            turn.abort_generation()
            self._aborted_turns.record_end(turn, view, match)

        self._running[call.key] = turn
        turn.outcome.add_done_callback(clean_up)
        return await turn.join(call, request.sink)

    async def _complete_turn(
        self, request: _Request, turn: RunningTurn, view: DialogueLog, history: HistoryToken
    ) -> TurnOutcome:
        call, progress = request.call, Progress.NONE
        if presumed := request.presumed_history:
            if not (turn.was_admitted and await presumed.confirm(view)):
                return Redirect(call.replaced_home)
            history, progress = view.get_history_token(), Progress.READ
            await self._encoder.cache_history(view)
            if not np.array_equal(self.codec.get_history(view), presumed.token_ids):
                return Redirect(call.replaced_home)
        if (outcome := await self._run_steps(request, view, turn, progress)) is not None:
            return outcome
        view.check_history(history)
        turn.report_start()
        self._balancer.committed_load.record(
            call.key, len(turn.request.prompt_token_ids), prefix=turn.request.shared_prefix
        )
        await self.saver.stream_and_save(turn, view, history)
        is_mirrored = False
        if view.payloads:
            self._retain_view(call.key, view)
            digest = self.add_checkpoint(call.key, view)
            self.hints.announce_home(digest, is_lookup_likely=bool(call.origin.request_id))
            is_mirrored = self._standby.update_copies(call.key, count_context_tokens(view.payloads))
        # If a competing home decided the slot, its record is a duplicate or a conflict.
        saved = self._find_saved_turn(call, view)
        assert saved is not None
        if not call.origin.request_id:
            self.codec.cache_saved_turn(view, call.index, turn.request.prompt_token_ids)
            self._caches.set_history(call.key, len(view.payloads), self.codec.get_history(view))
        trace = turn.create_trace(self._node_name)
        return msgspec.structs.replace(saved, trace=trace, is_mirrored=is_mirrored)
