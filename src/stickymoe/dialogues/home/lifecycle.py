"""The turn lifecycle at a dialogue's home.

    warm home:   prefill ----------------> decode, stream ---> append ---> complete
                 quorum read (confirm) --^

    other node:  quorum read ---> replay, error, redirect, or takeover and then as above

The quorum read decides every answer, so a stale log view, a stale hint or a second home costs only
time. The log's write-once slots decide between competing homes.
"""

import asyncio
import contextlib
import time

import msgspec
import numpy as np

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.events import EventSink, Saved, TurnOutcome
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.prompt_encoder import PromptEncoder
from stickymoe.dialogues.home.running_turn import RunningTurn
from stickymoe.dialogues.home.standby import StandbyCaches
from stickymoe.dialogues.messages import (
    DELETED_DURING_TURN,
    RUNNING_OTHER_REQUEST,
    Redirect,
    TurnCall,
    TurnOrigin,
)
from stickymoe.dialogues.openai_tenants import OpenAiTenants
from stickymoe.dialogues.prompt_log import PromptLogs
from stickymoe.dialogues.record_writer import RecordWriter
from stickymoe.dialogues.request_claims import ClaimLog, get_request_tag
from stickymoe.dialogues.storage.busy_errors import report_busy_as_unavailable
from stickymoe.dialogues.storage.cluster_clock import ClusterClock
from stickymoe.dialogues.storage.record_keys import build_dialogue_key
from stickymoe.dialogues.storage.records import (
    HistoryCodec,
    collect_user_keys,
    count_context_tokens,
    decode_record,
    encode_record,
    has_complete_index,
)
from stickymoe.dialogues.storage.turn_record import TurnRecord
from stickymoe.dialogues.storage.user_index import UserIndex
from stickymoe.dialogues.turn_indexer import TurnIndexer
from stickymoe.engine.interface import GenerationRequest, GenerationResult, InferenceEngine
from stickymoe.engine.turn_phases import record_phases
from stickymoe.errors import (
    ContextLengthExceededError,
    InvalidRequestError,
    NotFoundError,
    TurnConflictError,
    TurnOutOfOrderError,
    UnavailableError,
)
from stickymoe.lru import LruCache
from stickymoe.model.arrays import Int32Array
from stickymoe.model.sampling import SamplingParams
from stickymoe.schema import Usage
from stickymoe.tasks import TaskSet
from stickymoe.turn_log.service import DialogueLog, HistoryToken, TurnLog

# About 1,000 dialogues of the standard workload. An evicted view costs one more quorum read.
VIEW_CACHE_BYTES_PER_CORE = 24 << 20
VIEW_OVERHEAD_BYTES = 4096
CACHED_TOKEN_BYTES = 2
# At shutdown, lets the last outcomes reach their entry nodes before the transport closes.
RELAY_DELIVERY_TIME_S = 0.1
# Lets another node finish a takeover, and a retry return, before the log is read.
RELEASE_DELAY_S = 2.0
# The client of an unsaved first turn may retry it, but may have no id with which to delete it.
UNSAVED_CACHE_TTL_S = 20.0
DELETED_BEFORE_TURN = "the dialogue was deleted"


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
        clock: ClusterClock,
        tasks: TaskSet,
        record_writer: RecordWriter,
    ) -> None:
        self.codec = codec
        self._encoder = PromptEncoder(codec)
        self.user_index = UserIndex(turn_log)
        self._prompt_logs = PromptLogs(turn_log, record_writer)
        self.openai_tenants = OpenAiTenants(turn_log, tasks)
        self._turn_indexer = TurnIndexer(
            self.openai_tenants, self._prompt_logs.stream_suffixes, tasks
        )
        self.prompt_token_count = self.cached_token_count = 0
        self._address = config.address
        self._engine = engine
        self._caches = caches
        self._turn_log = turn_log
        self._balancer = balancer
        self._standby = standby
        self._clock = clock
        self._tasks = tasks
        self._release_tasks: dict[str, asyncio.Task[None]] = {}
        self._views = LruCache[DialogueLog](VIEW_CACHE_BYTES_PER_CORE * config.site.cores_per_node)
        self._running: dict[str, RunningTurn] = {}
        self._is_stopping = False

    @property
    def running_turn_count(self) -> int:
        return len(self._running)

    def list_dialogues(self) -> list[str]:
        """Return the keys that have a primary cache or a view here, most recently used first."""
        return list(dict.fromkeys(self._caches.list_primary_keys() + self._views.list_keys()))

    def is_home_of(self, key: str) -> bool:
        return key in self._running or self._views.get(key) is not None

    def has_running_turn(self, key: str) -> bool:
        return key in self._running

    def open_view(self, key: str) -> DialogueLog:
        return self._views.get(key) or self._turn_log.open_dialogue(key)

    async def run_turn(
        self, call: TurnCall, sink: EventSink | None, view: DialogueLog | None = None
    ) -> TurnOutcome:
        """Run, join or replay the turn, or redirect the caller. Raises ServiceError."""
        arrival_ns = time.monotonic_ns()
        try:
            prompt_ids = await self._encode_prompt(call)
        except (InvalidRequestError, ContextLengthExceededError):
            # The turn may have been valid when it was saved.
            if (saved := await self.read_saved_turn(call)) is None:
                raise
            return saved
        view, has_read_log = view or self.open_view(call.key), False
        may_restore_cache = True
        while True:
            if may_restore_cache and self._can_start_turn(call, view):
                may_restore_cache = False
                await self._encoder.cache_history(view)
                await self._standby.restore_cache(call.key, view.payloads)
            turn = self._running.get(call.key)
            is_next_index = call.index == len(view.payloads) and not view.is_deleted
            if turn is not None and self._can_join(turn, call):
                if has_read_log:
                    return await turn.join(call, sink)
                # Other replicas may have saved and deleted the turn before this request arrived.
                if (saved := await self.read_saved_turn(call)) is not None:
                    return saved
                view, has_read_log = self.open_view(call.key), True
            elif turn is not None and (is_next_index or _depends_on_turn(call, turn)):
                _check_may_wait(call, turn)
                await turn.wait_for_outcome()
                view = self.open_view(call.key)
            elif self._is_stopping or self._declines_branch(call):
                return Redirect(None)
            elif is_next_index and call.may_start and self._is_presumed_home(call, view):
                return await self._start_turn(call, view, prompt_ids, sink, arrival_ns)
            elif (outcome := await self._confirm_history(call, view)) is not None:
                return outcome

    async def read_saved_turn(self, call: TurnCall) -> Saved | None:
        """Replay the turn if it is saved. Raises if its index conflicts or is deleted."""
        view = self.open_view(call.key)
        await view.read()
        return self._find_saved_turn(call, view)

    async def wait_for_turn(self, key: str) -> None:
        """Wait until the dialogue's running turn, if any, has an outcome."""
        if (turn := self._running.get(key)) is not None:
            await asyncio.wait([turn.outcome])

    def register_idle_dialogue(self, key: str, view: DialogueLog) -> None:
        """Date a recovered or adopted dialogue by its last saved turn: it may have ended."""
        finished_at_s = decode_record(view.payloads[-1]).finished_at_s
        idle_s = max(0.0, self._clock.get_time() - finished_at_s)
        self._caches.set_standby(key, False)
        self._caches.mark_used(key, idle_s)
        if idle_s < ACTIVE_WINDOW_S:
            self._retain_view(key, view, idle_s)

    def release(self, key: str, keeps_standby_copy: bool = False) -> None:
        """Drop this node's state for a dialogue that is deleted or homed elsewhere."""
        self._views.discard(key)
        self._balancer.committed_load.remove(key)
        is_standby = self._caches.count_tokens(key) > 0 and not self._caches.has_primary_cache(key)
        if not (is_standby and keeps_standby_copy):
            self._engine.drop_cache(key)

    def release_to_mirror(self, key: str) -> None:
        """Like `release`, but the cache stays as the mirror of its former mirror."""
        self._caches.set_standby(key, True)
        self.release(key, keeps_standby_copy=True)

    def schedule_release(self, key: str) -> None:
        """Call `release` after a delay, unless this node is then the home of a saved dialogue."""
        if (task := self._release_tasks.get(key)) is not None:
            task.cancel()
        self._release_tasks[key] = self._tasks.spawn_task(self._release_unless_home(key))

    def purge(self, key: str) -> None:
        """Fail the running turn of a deleted dialogue, and drop its state."""
        turn = self._running.get(key)
        if turn is not None and not turn.outcome.done():
            turn.abort_generation()
            # Until its quorum read ends, a turn may have started after the deletion.
            message = DELETED_DURING_TURN if turn.has_started else DELETED_BEFORE_TURN
            turn.outcome.set_exception(NotFoundError(message))
        self.release(key)

    async def finish_running_turns(self, timeout_s: float) -> None:
        """Send new turns to other nodes, and cancel the turns still running after `timeout_s`."""
        self._is_stopping = True
        self._balancer.set_draining(True)
        if self._running:
            await asyncio.wait([turn.outcome for turn in self._running.values()], timeout=timeout_s)
        for turn in self._running.values():
            if not turn.outcome.done():
                turn.outcome.set_exception(UnavailableError("the home node is shutting down"))
        await asyncio.sleep(RELAY_DELIVERY_TIME_S)

    async def _release_unless_home(self, key: str) -> None:
        await asyncio.sleep(RELEASE_DELAY_S)
        view = self.open_view(key)
        with contextlib.suppress(UnavailableError):
            await view.read()
        if view.home == self._address.name and not (view.payloads or view.is_deleted):
            await asyncio.sleep(UNSAVED_CACHE_TTL_S - RELEASE_DELAY_S)
        while key in self._running:
            await self.wait_for_turn(key)
        view = self._views.get(key) or view
        if view.home != self._address.name or not view.payloads:
            self.release(key, keeps_standby_copy=bool(view.payloads))
        del self._release_tasks[key]

    def _has_saved_last_turn(self, view: DialogueLog) -> bool:
        payloads = view.payloads
        return bool(payloads) and decode_record(payloads[-1]).home_node == self._address.name

    async def _encode_prompt(self, call: TurnCall) -> Int32Array:
        # At the OpenAI endpoints, the token ids in a history come from saved turns only.
        return await self._encoder.encode_prompt(
            call.turn_input, call.index == 0, bool(call.origin.request_id)
        )

    def _can_join(self, turn: RunningTurn, call: TurnCall) -> bool:
        if call.index != turn.call.index or turn.outcome.done():
            return False
        prompt_tokens = len(turn.request.prompt_token_ids)
        return call.origin.is_same_request(turn.call.origin) or (
            call.origin.may_repeat(turn.call.origin)
            and self.codec.is_duplicate(
                call.turn_input, turn.resolved_input, prompt_tokens, self.codec.context_limit
            )
        )

    def _declines_branch(self, call: TurnCall) -> bool:
        """A popular history must not attract more dialogues than this node has headroom for."""
        if call.parent_key is None or not call.is_new_dialogue:
            return False
        return not self._balancer.accept_branch(call.key, call.parent_key, call.excluded_nodes)

    def _can_start_turn(self, call: TurnCall, view: DialogueLog) -> bool:
        is_next_turn = call.index == len(view.payloads) and call.key not in self._running
        return is_next_turn and not self._is_stopping and self._is_presumed_home(call, view)

    def _is_presumed_home(self, call: TurnCall, view: DialogueLog) -> bool:
        is_replaced = view.home == call.replaced_home and view.home in call.excluded_nodes
        return view.home == self._address.name or call.is_new_dialogue or is_replaced

    async def _confirm_history(
        self, call: TurnCall, view: DialogueLog, turn: RunningTurn | None = None
    ) -> TurnOutcome | None:
        """Return None if this node is now the home and `call.index` is the next index."""
        await view.read()
        if (saved := self._find_saved_turn(call, view)) is not None:
            return saved
        is_hinted_home = view.home == self._address.name
        if not is_hinted_home and self._balancer.can_follow_hint(view.home, call.excluded_nodes):
            self.release(call.key, keeps_standby_copy=True)
            return Redirect(view.home)
        if not call.may_start:
            if call.key not in self._running:  # The tombstone stops an attempt that is in transit.
                await view.delete_if_length(0)
            return self._find_saved_turn(call, view)
        if call.index > len(view.payloads):
            raise TurnOutOfOrderError(
                f"index={call.index} is out of order: the next index is {len(view.payloads)}"
            )
        # A draining node serves the dialogues that it has yet to move, and no others.
        has_state = self._views.get(call.key) or (
            view.payloads and self._caches.has_primary_cache(call.key)
        )
        if not has_state and self._balancer.is_declining(call.excluded_nodes):
            return Redirect(None)
        if is_hinted_home:
            if view.has_full_replica:
                await view.take_over()  # Raises unless two replicas have space for the turn.
            self._retain_view(call.key, view)
            return self._find_saved_turn(call, view)
        if turn is not None and (call.index == 0 or call.replaced_home is not None):
            turn.require_generation()  # After a refusal, the turn is free to start elsewhere.
        await view.take_over()
        self._retain_view(call.key, view)
        return self._find_saved_turn(call, view)

    def _find_saved_turn(self, call: TurnCall, view: DialogueLog) -> Saved | None:
        """Return the saved turn at `call.index`. Raises if it differs or was deleted."""
        if view.is_deleted:
            self.release(call.key)
            raise NotFoundError(DELETED_BEFORE_TURN)
        payloads = view.payloads
        has_predecessor = call.previous_request_tag is not None and call.index <= len(payloads)
        if has_predecessor and not _may_follow(
            call, decode_record(payloads[call.index - 1]).origin
        ):
            raise TurnConflictError(f"index={call.index - 1} holds a different request")
        if call.index >= len(payloads):
            return None
        record = decode_record(payloads[call.index])
        is_duplicate = call.origin.may_repeat(record.origin) and self.codec.is_duplicate(
            call.turn_input, record.turn_input, record.usage.prompt_tokens, record.context_limit
        )
        if not (is_duplicate or call.origin.is_same_request(record.origin)):
            raise TurnConflictError(f"index={call.index} holds a different request")
        token_ids = self.codec.get_sampled_token_ids(record)
        return Saved(record.to_complete_event(call.index, view.saved_on), token_ids)

    def _retain_view(self, key: str, view: DialogueLog, idle_s: float = 0.0) -> None:
        payloads = view.payloads
        token_count = count_context_tokens(payloads)
        size = VIEW_OVERHEAD_BYTES + sum(map(len, payloads)) + CACHED_TOKEN_BYTES * token_count
        self._views.put(key, view, size)
        self._balancer.committed_load.record(key, token_count, idle_s)

    async def _start_turn(
        self,
        call: TurnCall,
        view: DialogueLog,
        prompt_ids: Int32Array,
        sink: EventSink | None,
        arrival_ns: int,
    ) -> TurnOutcome:
        context_ids = np.concatenate((self.codec.get_history(view), prompt_ids))
        try:
            resolved_input = self.codec.apply_defaults(call.turn_input, len(context_ids))
        except ContextLengthExceededError:
            await self.read_saved_turn(call)  # A conflict or a deletion takes precedence.
            raise
        sampling = msgspec.convert(resolved_input, SamplingParams, from_attributes=True)
        request = GenerationRequest(
            call.key,
            context_ids,
            len(prompt_ids),
            sampling,
            call.parent_key,
            call.parent_token_count,
            call.retry_key,
        )
        decoder = self.codec.tokenizer.create_decoder()
        turn = RunningTurn(call, resolved_input, request, self._engine, decoder, arrival_ns)
        history = view.get_history_token()
        task = asyncio.create_task(
            turn.resolve_with(lambda: self._complete_turn(turn, view, history))
        )

        def clean_up(_: object) -> None:
            del self._running[call.key]
            task.cancel()
            turn.abort_generation()
            if turn.was_admitted and not self._has_saved_last_turn(view):
                self.schedule_release(call.key)
                if call.parent_key is not None:  # The parent's deletion would miss this copy.
                    self._engine.drop_cache(call.key)

        self._running[call.key] = turn
        turn.outcome.add_done_callback(clean_up)
        return await turn.join(call, sink)

    async def _complete_turn(
        self, turn: RunningTurn, view: DialogueLog, history: HistoryToken
    ) -> TurnOutcome:
        call = turn.call
        if (outcome := await self._confirm_history(call, view, turn)) is not None:
            return outcome
        view.check_history(history)
        turn.report_start()
        self._balancer.committed_load.record(call.key, len(turn.request.prompt_token_ids))
        index_write = None
        if turn.was_admitted and not call.origin.request_id:
            index_write = self._turn_indexer.start_indexing(call, view.payloads)
            await index_write.wait_before_streaming()
        if call.needs_stream_entry:  # The prefill is already running.
            turn.require_generation()
            is_listed = await self._prompt_logs.add_stream(call, view.payloads)
            if not is_listed and (claim_log := self._open_position_claim(call)):
                await claim_log.mark_unlisted_stream(call.origin.request_id)
        if call.origin.source_id:
            if not call.is_source_confirmed and (saved := await self._confirm_source(turn, view)):
                return saved
            turn.report_confirmed_source()
        reply, result = await self._stream_and_index(turn, view)
        commit_start_ns = time.monotonic_ns()
        is_indexed = index_write is None or await index_write.wait_for_records()
        self.prompt_token_count += len(turn.request.prompt_token_ids)
        self.cached_token_count += result.num_cached_tokens
        if claim_log := self._open_position_claim(call):
            await claim_log.mark_proposed(call.origin.request_id)
        is_indexed = is_indexed and has_complete_index(view.payloads)
        record = await self._create_record(turn, reply, result, is_indexed)
        if not view.is_deleted:  # A deletion at this node empties the shared view.
            view.check_history(history)
        with report_busy_as_unavailable():
            await view.append(call.index, encode_record(record))
        record_phases("turn_commit", total_ns=time.monotonic_ns() - commit_start_ns)
        if view.is_deleted:
            self.release(call.key)
            raise NotFoundError(DELETED_DURING_TURN)
        self._retain_view(call.key, view)
        self._standby.update_copies(call.key, count_context_tokens(view.payloads))
        # If a competing home decided the slot, its record is a duplicate or a conflict.
        saved = self._find_saved_turn(call, view)
        assert saved is not None
        return saved

    async def _confirm_source(self, turn: RunningTurn, view: DialogueLog) -> Saved | None:
        """End a branch whose source is deleted, unless another attempt has saved it.

        The index write comes first, so an erasure that deletes the source later finds the branch.
        """
        call = turn.call
        turn.require_generation()
        await self.user_index.add_dialogue(call.origin.user_keys, call.key)
        tenant_name = call.key.partition("/")[0]
        source = self.open_view(build_dialogue_key(tenant_name, call.origin.source_id))
        await source.read()
        if source.is_deleted:  # The tombstone also stops an attempt at another home.
            await view.delete_if_length(0)
        return self._find_saved_turn(call, view)

    def _open_position_claim(self, call: TurnCall) -> ClaimLog | None:
        """Returns None unless a keyed request extends a dialogue."""
        if call.origin.claim_key is None or not call.index:
            return None
        return ClaimLog(self._turn_log.open_dialogue(call.origin.claim_key))

    async def _stream_and_index(
        self, turn: RunningTurn, view: DialogueLog
    ) -> tuple[str, GenerationResult]:
        """Stream the reply, while the dialogue is added to the index of each new end user."""
        user_keys = set(turn.call.origin.user_keys) - collect_user_keys(view.payloads[-1:])
        if not user_keys or turn.call.origin.source_id:  # See `_confirm_source`.
            return await turn.stream_reply()
        turn.require_generation()  # A refused turn must not write to the log.
        indexing = asyncio.create_task(self.user_index.add_dialogue(user_keys, turn.call.key))
        try:
            return (await asyncio.gather(turn.stream_reply(), indexing))[0]
        finally:
            indexing.cancel()

    async def _create_record(
        self, turn: RunningTurn, reply: str, result: GenerationResult, is_indexed: bool
    ) -> TurnRecord:
        context_ids = turn.request.prompt_token_ids
        prompt_ids = context_ids[-turn.request.new_token_count :]
        cached_count = result.num_cached_tokens
        if turn.call.origin.request_id and turn.call.index:
            # The cache may continue with the cancelled turn of another conversation.
            cached_count = min(cached_count, len(context_ids) - len(prompt_ids))
        return TurnRecord(
            compressed_content=self.codec.compress_turn(
                turn.resolved_input, reply, result.output_token_ids, turn.has_stop_match
            ),
            prompt_digest=self.codec.compute_prompt_digest(prompt_ids),
            finish_reason="stop" if turn.has_stop_match else result.finish_reason,
            state_digest=result.state_digest,
            usage=Usage(len(context_ids), cached_count, len(result.output_token_ids)),
            model=self.codec.model_identity,
            home_node=self._address.name,
            home_site=self._address.site,
            expert_sites=result.expert_sites,
            origin=turn.call.origin,
            context_limit=self.codec.context_limit,
            is_indexed=is_indexed,
            finished_at_s=await self._clock.create_timestamp(),
        )


def _may_follow(call: TurnCall, previous: TurnOrigin) -> bool:
    return call.previous_request_tag in (None, get_request_tag(previous.request_id))


def _depends_on_turn(call: TurnCall, turn: RunningTurn) -> bool:
    is_successor = call.index == turn.call.index + 1 and _may_follow(call, turn.call.origin)
    return is_successor or call.index == turn.call.index


def _check_may_wait(call: TurnCall, turn: RunningTurn) -> None:
    is_index_taken = call.index == turn.call.index and not turn.outcome.done()
    if is_index_taken and not call.may_wait:
        raise TurnConflictError(f"index={call.index} {RUNNING_OTHER_REQUEST}")
