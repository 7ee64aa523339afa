"""Serves turns at a dialogue's home, by the steps of turn_steps.py, and holds their state."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.events import EventSink, Saved, TurnOutcome
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.checkpoints import CheckpointIndex
from stickymoe.dialogues.home.duplicates import classify_running_turn, find_saved_turn
from stickymoe.dialogues.home.hints import ConversationHints
from stickymoe.dialogues.home.history_matcher import HistoryMatch, HistoryMatcher
from stickymoe.dialogues.home.prefix_finder import PrefixExtent, PrefixFinder
from stickymoe.dialogues.home.prompt_encoder import PromptEncoder
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.home.turn_saver import TurnSaver
from stickymoe.dialogues.home.turn_steps import Progress, Running, Situation, Step, choose_step
from stickymoe.dialogues.keys import (
    DialogueKey,
    build_dialogue_key,
    get_tenant_name,
    parse_dialogue_keys,
)
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.key_aliases import is_alias
from stickymoe.dialogues.storage.records import HistoryCodec, count_context_tokens, decode_record
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.engine.interface import GenerationRequest, InferenceEngine
from stickymoe.errors import (
    ContextLengthExceededError,
    InvalidRequestError,
    NotFoundError,
    RetryableError,
    ServiceError,
    TurnConflictError,
    UnavailableError,
)
from stickymoe.lru import LruCache
from stickymoe.model.arrays import Int32Array
from stickymoe.model.chat_input import ChatInput
from stickymoe.model.sampling import SamplingParams
from stickymoe.tasks import TaskSet
from stickymoe.turn_log.service import DialogueLog, HistoryToken, TurnLog

# About 1,000 dialogues of the standard workload. An evicted view costs one more quorum read.
VIEW_CACHE_BYTES_PER_CORE = 24 << 20
VIEW_OVERHEAD_BYTES = 4096
CACHED_TOKEN_BYTES = 2
# At shutdown, lets the last outcomes reach their entry nodes before the transport closes.
RELAY_DELIVERY_TIME_S = 0.1
# A move stalls its stream for a prefill, so a leaving node first lets most replies end.
MOVE_DELAY_S = 10.0
# Lets another node finish a takeover, and a retry return, before the log is read.
RELEASE_DELAY_S = 2.0
# The client of an unsaved first turn may retry it, but may have no id with which to delete it.
UNSAVED_CACHE_TTL_S = 60.0
SOURCE_CHECK_INTERVAL_S = 10.0
DELETED_DIALOGUE = "the dialogue was deleted"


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


class Home:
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
        tasks: TaskSet,
    ) -> None:
        self.codec = codec
        self.user_index = UserIndex(turn_log)
        self.checkpoints = checkpoints
        self.hints = hints
        self.saver = TurnSaver(config.address, codec, turn_log, self.user_index, clock)
        self._encoder = PromptEncoder(codec)
        self._prefixes = PrefixFinder(codec, self._encoder)
        self._matcher = HistoryMatcher(
            config.name, self._encoder, checkpoints, caches, hints, balancer, standby
        )
        self._node_name = config.name
        self._engine = engine
        self._caches = caches
        self._turn_log = turn_log
        self._balancer = balancer
        self._standby = standby
        self._clock = clock
        self._tasks = tasks
        self._release_tasks: dict[DialogueKey, asyncio.Task[None]] = {}
        self._views = LruCache[DialogueLog](VIEW_CACHE_BYTES_PER_CORE * config.site.cores_per_node)
        self._running: dict[DialogueKey, RunningTurn] = {}
        self._is_stopping = False

    @property
    def running_turn_count(self) -> int:
        return len(self._running)

    def list_dialogues(self) -> list[DialogueKey]:
        """Return the keys that have a primary cache or a view here, most recently used first."""
        names = self._caches.list_primary_keys() + self._views.list_keys()
        return parse_dialogue_keys(dict.fromkeys(names))

    def is_home_of(self, key: DialogueKey) -> bool:
        return key in self._running or self._views.get(key) is not None

    def has_running_turn(self, key: DialogueKey) -> bool:
        return key in self._running

    def get_running_turn(self, key: DialogueKey) -> RunningTurn | None:
        return self._running.get(key)

    def open_view(self, key: DialogueKey) -> DialogueLog:
        return self._views.get(key) or self._turn_log.open_dialogue(key)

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

    async def wait_for_turn(self, key: DialogueKey) -> None:
        """Wait until the dialogue's running turn, if any, has an outcome."""
        if (turn := self._running.get(key)) is not None:
            await asyncio.wait([turn.outcome])

    async def finish_or_move_turn(self, key: DialogueKey) -> bool:
        """Like `wait_for_turn`, but sends a long turn to another node. Returns whether it did."""
        turn = self._running.get(key)
        while turn is not None and not turn.outcome.done():
            await asyncio.wait([turn.outcome], timeout=MOVE_DELAY_S)
            if self._balancer.has_admitting_node({self._node_name}) and turn.redirect_clients():
                return True
        return False

    def register_idle_dialogue(self, key: DialogueKey, view: DialogueLog) -> None:
        """Date a recovered or adopted dialogue by its last saved turn: it may have ended."""
        finished_at_s = decode_record(view.payloads[-1]).finished_at_s
        idle_s = max(0.0, self._clock.get_time() - finished_at_s)
        self._caches.set_standby(key, False)
        self._caches.mark_used(key, idle_s)
        self.hints.announce_home(self.add_checkpoint(key, view))
        if idle_s < ACTIVE_WINDOW_S:
            self._retain_view(key, view, idle_s)

    def add_checkpoint(self, key: DialogueKey, view: DialogueLog) -> str:
        """Let requests that resend the saved history find the cache `key`. Returns its digest."""
        payloads = view.payloads
        origin = decode_record(payloads[-1]).origin
        history = self.checkpoints.get_history_hash(key).add_payloads(payloads)
        digest = history.compute_digest(key, origin)
        if self._caches.count_tokens(key):
            placement = history.compute_placement(key, origin) if origin.request_id else None
            self.checkpoints.add_checkpoint(key, digest, history, placement)
        return digest

    def release(self, key: DialogueKey, keeps_standby_copy: bool = False) -> None:
        """Drop this node's state for a dialogue that is deleted or homed elsewhere."""
        self._drop_view(key)
        is_standby = self._caches.count_tokens(key) > 0 and not self._caches.has_primary_cache(key)
        if not (is_standby and keeps_standby_copy):
            self._engine.drop_cache(key)
            self.checkpoints.remove_cache(key)

    def release_to_mirror(self, key: DialogueKey) -> None:
        """Like `release`, but the cache stays as the mirror of its former mirror."""
        self._caches.set_standby(key, True)
        self.release(key, keeps_standby_copy=True)

    def discard_paused_turn(self, key: DialogueKey) -> None:
        """Drop the tokens and KV of an aborted turn, with the rest of the dialogue's cache."""
        if key not in self._running:
            self._engine.drop_cache(key)

    def purge(self, key: DialogueKey) -> None:
        """Fail the running turn of a deleted dialogue, and drop its state."""
        turn = self._running.get(key)
        if turn is not None and not turn.outcome.done():
            turn.abort_generation()
            turn.outcome.set_exception(NotFoundError(DELETED_DIALOGUE))
        self.release(key)

    async def finish_running_turns(self, timeout_s: float) -> None:
        """Send new and long turns to other nodes, and fail those that remain after `timeout_s`."""
        self._is_stopping = True
        self._balancer.set_draining(True)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                if any(await asyncio.gather(*map(self.finish_or_move_turn, self._running))):
                    await asyncio.sleep(RELEASE_DELAY_S)  # The new homes may fetch their caches.
        for turn in self._running.values():
            if not turn.outcome.done():
                turn.outcome.set_exception(UnavailableError("the home node is shutting down"))
        await asyncio.sleep(RELAY_DELIVERY_TIME_S)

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
                    await view.delete_if_length(0)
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
            other_home = self._standby.find_standby_home(call, call.key, home, *token_counts)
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
            is_deleted=view.is_deleted,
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
        )
        turn = RunningTurn(
            call,
            resolved_input,
            generation_request,
            self._engine,
            self.codec.tokenizer,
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
            is_unsaved = self.checkpoints.is_unsaved(call.key)
            if turn.was_admitted and (is_unsaved or not self._has_saved_last_turn(view)):
                self.checkpoints.mark_aborted(call)
                if (retry_key := call.get_long_retry_key()) is not None:
                    self.hints.announce_home(retry_key)
                self._schedule_release(turn, match)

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
        self._balancer.committed_load.record(call.key, len(turn.request.prompt_token_ids))
        await self.saver.stream_and_save(turn, view, history)
        if not view.is_deleted:
            self._retain_view(call.key, view)
            digest = self.add_checkpoint(call.key, view)
            self.hints.announce_home(digest, is_lookup_likely=bool(call.origin.request_id))
            self._standby.update_copies(call.key, count_context_tokens(view.payloads))
        # If a competing home decided the slot, its record is a duplicate or a conflict.
        saved = self._find_saved_turn(call, view)
        assert saved is not None
        if not call.origin.request_id:
            self.codec.cache_saved_turn(view, call.index, turn.request.prompt_token_ids)
            self._caches.set_history(call.key, len(view.payloads), self.codec.get_history(view))
        return saved

    def _retain_view(self, key: DialogueKey, view: DialogueLog, idle_s: float = 0.0) -> None:
        payloads = view.payloads
        token_count = count_context_tokens(payloads)
        size = VIEW_OVERHEAD_BYTES + sum(map(len, payloads)) + CACHED_TOKEN_BYTES * token_count
        self._views.put(key, view, size)
        self._balancer.committed_load.record(key, token_count, idle_s)

    def _drop_view(self, key: DialogueKey) -> None:
        self._views.discard(key)
        self._balancer.committed_load.remove(key)

    def _has_saved_last_turn(self, view: DialogueLog) -> bool:
        payloads = view.payloads
        if not payloads or is_alias(payloads):
            return False
        return decode_record(payloads[-1]).home_node == self._node_name

    def _schedule_release(self, turn: RunningTurn, match: HistoryMatch) -> None:
        """Release an aborted turn's state later, unless this node is then its dialogue's home."""
        key, origin = turn.call.key, turn.call.origin
        if (task := self._release_tasks.get(key)) is not None:
            task.cancel()
        sources = {
            self.checkpoints.get_saved_key(key) or (match.cache.key if match.cache else None),
            build_dialogue_key(get_tenant_name(key), origin.source_id)
            if origin.source_id
            else None,
        }
        is_erasable = turn.is_indexed or not origin.user_keys
        release = self._release_unless_home(key, list(filter(None, sources)), is_erasable)
        self._release_tasks[key] = self._tasks.spawn_task(release)

    async def _wait_for_deletion(self, keys: list[DialogueKey]) -> None:
        while True:
            for view in map(self.open_view, keys):
                with contextlib.suppress(RetryableError):
                    await view.read()
                if view.is_deleted:
                    return
            await asyncio.sleep(SOURCE_CHECK_INTERVAL_S)

    async def _release_unless_home(
        self, key: DialogueKey, source_keys: list[DialogueKey], may_keep_cache: bool
    ) -> None:
        """The cache holds the text of `source_keys`, whose deletion no watch reports."""
        await asyncio.sleep(RELEASE_DELAY_S)
        view = self.open_view(key)
        with contextlib.suppress(RetryableError):
            await view.read()
        is_unsaved = view.home == self._node_name and not (view.payloads or view.is_deleted)
        if is_unsaved and may_keep_cache:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(UNSAVED_CACHE_TTL_S - RELEASE_DELAY_S):
                    await self._wait_for_deletion(source_keys)
        while key in self._running:
            await self.wait_for_turn(key)
        view = self._views.get(key) or view
        if saved_key := self.checkpoints.restore_name(key):
            self._balancer.committed_load.record(saved_key, self._caches.count_tokens(saved_key))
        is_home = view.home == self._node_name and view.payloads and not is_alias(view.payloads)
        if not is_home or saved_key or self.checkpoints.is_unsaved(key):
            self.release(key, keeps_standby_copy=bool(view.payloads))
        del self._release_tasks[key]
