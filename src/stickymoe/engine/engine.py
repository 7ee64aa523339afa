"""The engine of one node: assembles admission, the step loop and expert dispatch."""

import asyncio
import dataclasses
import functools
import logging
import os
import time
from collections.abc import Callable, Mapping

from stickymoe.capacity.interface import SAMPLE_INTERVAL_S, Sample
from stickymoe.capacity.stream_model import StreamModel
from stickymoe.config.node_config import NodeConfig
from stickymoe.engine.executor import Executor
from stickymoe.engine.generation import EngineGeneration, EngineParts
from stickymoe.engine.history_templates import fill_cache_from_template, load_enabled_templates
from stickymoe.engine.interface import (
    EngineLoad,
    Generation,
    GenerationRequest,
    GenerationResult,
    TokenCallback,
)
from stickymoe.engine.load_control.batching_policy import choose_batching, compute_headroom
from stickymoe.engine.load_control.costs import TurnCosts, estimate_costs, estimate_stream_model
from stickymoe.engine.load_control.load_monitor import LoadMonitor
from stickymoe.engine.load_control.prefill_planning import PrefillClass, PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.engine.load_control.reservation import Reservations
from stickymoe.engine.load_control.speculation_policy import choose_speculation
from stickymoe.engine.parallel_prefill.client import SegmentClient
from stickymoe.engine.parallel_prefill.server import SegmentServer
from stickymoe.engine.paused_replies import PausedReplies
from stickymoe.engine.prefix_claims import PrefixClaims
from stickymoe.engine.step_loop.allocation import create_scheduler, create_workers
from stickymoe.engine.step_loop.pacing import choose_buffer_ns
from stickymoe.engine.watchdog import (
    DECODE_SAMPLE_INTERVAL_S,
    DECODE_TIMEOUT_S,
    POLL_TIMEOUT_S,
    WORKER_TIMEOUT_S,
    StallDetector,
)
from stickymoe.errors import BusyError, UnavailableError
from stickymoe.experts.dispatcher import ExpertDispatcher
from stickymoe.experts.exchange.allocation import LARGE_EXPERT_BYTES
from stickymoe.kernels.packed_model import PackedModel
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.placement.planning.forecast import Forecast
from stickymoe.tasks import TaskSet
from stickymoe.ticks import get_aligned_delay_s, get_tick_phase_ns
from stickymoe.transport.transport import Transport

_STALL_MESSAGE = "the home's compute has stopped making progress"

logger = logging.getLogger(__name__)


class Engine:
    """Implements `interface.InferenceEngine`."""

    def __init__(
        self,
        config: NodeConfig,
        model: PackedModel,
        transport: Transport,
        kv_cache: KvCacheManager,
        get_forecast: Callable[[], Forecast | None],
    ) -> None:
        self.packed_model = model
        self._templates = load_enabled_templates(model)
        core_count = config.site.cores_per_node
        costs = estimate_costs(model.config)
        self.dispatcher = ExpertDispatcher(config, model, transport)
        self.dispatcher.subscribe_sites(kv_cache.set_peer_sites)
        self._scheduler = create_scheduler(
            model.decoder, self.dispatcher.exchange, costs, kv_cache.pool
        )
        workers = create_workers(model, core_count)
        self._executor = Executor(self._scheduler, workers, kv_cache.pool)
        token_ns = TurnCosts(model.config).estimate_prefill_s(0, 1) * 1e9
        self._monitor = LoadMonitor(
            lambda: self.get_statistics() | self.dispatcher.get_pass_counters(),
            core_count,
            costs.prefill_position_ns,
            token_ns,
        )
        self.segment_client = SegmentClient(
            transport,
            self.dispatcher,
            self._executor,
            model.config.kv_bytes_per_token,
            kv_cache.provenance,
        )
        list_peers = (
            self.segment_client.list_peers if config.topology.policies.parallel_prefill else list
        )
        planner = PrefillPlanner(
            model.config,
            self._get_prefill_node,
            list_peers,
            lambda duration_s: self.segment_server.notify_clients(duration_s),
        )
        self.segment_server: SegmentServer = SegmentServer(
            transport,
            self._executor,
            planner,
            kv_cache,
            self._get_prefill_node,
            self._can_serve_segments,
            self.dispatcher.list_sites,
        )
        self._reservations = Reservations(
            model.config, core_count, kv_cache.pool.shape[1], self._monitor, planner
        )
        self._admission = self._reservations.admission
        self._parts = EngineParts(
            self._executor,
            kv_cache,
            self.segment_client,
            self.dispatcher.list_sites,
            PausedReplies(),
            model.source,
            PrefixClaims(kv_cache),
        )
        self._workers = workers
        self._worker_stalls = StallDetector[tuple[int, int]](WORKER_TIMEOUT_S, SAMPLE_INTERVAL_S)
        self._reply_stalls = StallDetector[tuple[EngineGeneration, int | None]](
            DECODE_TIMEOUT_S, DECODE_SAMPLE_INTERVAL_S
        )
        self._long_polls = StallDetector[tuple[int, int]](POLL_TIMEOUT_S, SAMPLE_INTERVAL_S)
        self._is_hung = False
        self._node_name = config.name
        self._get_forecast = get_forecast
        self._kv_cache = kv_cache
        self._model_config = model.config
        self._policies = config.topology.policies
        self._tasks = TaskSet()
        self._last_generations: dict[str, EngineGeneration] = {}

    async def start(self) -> None:
        self.dispatcher.start()
        self._executor.start()
        self._executor.assign_cpus()
        self._tasks.spawn_essential_task(self._monitor_replies())
        self._tasks.spawn_essential_task(self._monitor_load())

    async def close(self) -> None:
        self._executor.close()
        await self._tasks.cancel_tasks()
        await self.segment_client.close()
        await self.dispatcher.close()

    def stop_workers(self) -> None:
        """Let no worker start another step. Does not wait, since a worker may never return."""
        self._scheduler.is_stopping = True

    def submit(self, request: GenerationRequest, on_tokens: TokenCallback) -> Generation:
        request.check_limits(self._model_config.max_context_tokens, self._model_config.vocab_size)
        if not self.dispatcher.has_full_coverage:
            raise UnavailableError("an expert has no reachable replica")
        fill_cache_from_template(
            self._templates, self._kv_cache, request.cache_key, request.prompt_token_ids
        )
        previous = self._last_generations.get(request.cache_key)
        if self._is_hung or (previous is not None and previous.has_failed):
            raise UnavailableError(_STALL_MESSAGE)
        predecessor = None if previous is None else previous.task
        self._kv_cache.mark_used(request.cache_key)
        cached_count = self._predict_cached_tokens(request, predecessor is not None)
        is_resumed = bool(request.forced_token_ids) or self._parts.paused_replies.has_reply(request)
        is_resumed |= request.is_displaced
        try:
            reservation = self._reservations.reserve_turn(request, cached_count, is_resumed)
        except BusyError as error:
            if not self._kv_cache.is_disk_stalled:
                raise
            # Stalled I/O keeps its KV blocks without a time limit. `busy` would keep the turn here.
            raise UnavailableError(f"{error}, and its disk is stalled") from None
        generation = EngineGeneration(reservation, on_tokens, self._parts, predecessor)
        self._tasks.add_task(generation.task)
        self._last_generations[request.cache_key] = generation
        generation.task.add_done_callback(functools.partial(self._remove_task, request.cache_key))
        return generation

    def drop_cache(self, cache_key: str) -> None:
        def drop_state(_task: object = None) -> None:
            self._kv_cache.drop(cache_key)
            self._executor.drafts.drop_residuals(cache_key)

        drop_state()
        self._parts.paused_replies.discard_reply(cache_key)
        if generation := self._last_generations.get(cache_key):
            generation.task.add_done_callback(drop_state)  # Its sequence may not have started yet.

    def rename_cache(self, cache_key: str, new_key: str, token_count: int) -> bool:
        is_idle = self._last_generations.keys().isdisjoint((cache_key, new_key))
        if not (is_idle and self._kv_cache.rename(cache_key, new_key, token_count)):
            return False
        self._executor.drafts.rename_residuals(cache_key, new_key)
        self._parts.paused_replies.discard_reply(cache_key)
        return True

    def discard_suspect_caches(self, failures: Mapping[str, int]) -> int:
        """Like the KV cache's method, and fail the turns and segments that may have used one."""
        epoch = self._kv_cache.epoch
        discarded_count = self._kv_cache.discard_suspect_caches(failures)
        if self._kv_cache.epoch != epoch:
            self._executor.abort_sequences()
        return discarded_count

    def get_load(self) -> EngineLoad:
        sample, pressure = self._get_sample(), self._admission.get_load(time.monotonic())
        return EngineLoad(
            utilization=self._monitor.utilization,
            running_count=self._admission.turn_count,
            prefill_backlog_s=self._reservations.planner.get_backlog_s(*PrefillClass),
            is_overloaded=pressure > 1,
            pressure=pressure,
            decode_utilization=sample.worker_utilization,
            token_gap_s=sample.token_gap_s,
            event_loop_utilization=sample.event_loop_utilization,
            kv_fraction=self._kv_cache.get_leased_fraction(),
            queued_count=self._admission.queue.queued_count,
            is_hung=self._is_hung,
            stream_model=self._estimate_stream_model(),
        )

    def count_waiting_sequences(self) -> int:
        """Count the admitted turns that are queued, or have prompt tokens not yet scheduled."""
        return self._admission.queue.queued_count + self._scheduler.prefill_sequences.count

    def get_statistics(self) -> dict[str, int]:
        expert_statistics = self.dispatcher.exchange.statistics
        return self._scheduler.statistics.get_fields() | expert_statistics.get_fields()

    @property
    def is_paced(self) -> bool:
        return self._scheduler.buffer_ns > 0

    def _get_prefill_node(self) -> PrefillNode:
        forecast = self._get_forecast()
        expert_wait_s = max(forecast.prefill_s if forecast else 0.0, self._monitor.expert_wait_s)
        return PrefillNode(
            self._node_name,
            self._monitor.prefill_speed,
            expert_wait_s,
            needs_peers=forecast is not None and forecast.needs_prefill_peers,
            tokens_per_pass=self._get_sample().tokens_per_pass,
        )

    def _estimate_stream_model(self) -> StreamModel | None:
        forecast, config = self._get_forecast(), self._model_config
        if forecast is None or config.expert_bytes < LARGE_EXPERT_BYTES:
            return None
        return estimate_stream_model(config, len(self._workers), forecast)

    def _get_sample(self) -> Sample:
        forecast = self._get_forecast()
        return self._monitor.get_sample(forecast.token_gap_s if forecast else 0.0)

    def _predict_cached_tokens(self, request: GenerationRequest, has_predecessor: bool) -> int:
        if has_predecessor:
            return len(request.prompt_token_ids) - request.new_token_count
        return self._parts.prefix_claims.predict_cached_tokens(request, request.prompt_token_ids)

    def _can_serve_segments(self) -> bool:
        return self._admission.get_load(time.monotonic()) < 1 and self.dispatcher.has_full_coverage

    def _remove_task(self, cache_key: str, task: asyncio.Task[GenerationResult]) -> None:
        if (generation := self._last_generations.get(cache_key)) and generation.task is task:
            del self._last_generations[cache_key]
        if not task.cancelled():
            task.exception()  # Nobody awaits an aborted generation.

    def _check_workers(self) -> None:
        steps = [(index, item.step_ns) for index, item in enumerate(self._workers) if item.step_ns]
        if self._long_polls.find_stalled(steps):
            os.eventfd_write(self.dispatcher.exchange.wakeup_fd, 1)
        is_hung = bool(self._worker_stalls.find_stalled(steps))
        if is_hung and not self._is_hung:
            logger.error("a worker thread has hung")
        self._is_hung = is_hung
        if is_hung:
            for generation in list(self._last_generations.values()):
                generation.fail(_STALL_MESSAGE)

    def _fail_stalled_replies(self) -> None:
        states = ((item, item.get_decoded_length()) for item in self._last_generations.values())
        for generation, _ in self._reply_stalls.find_stalled(state for state in states if state[1]):
            generation.fail(_STALL_MESSAGE)

    async def _monitor_replies(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(DECODE_SAMPLE_INTERVAL_S))
            self._fail_stalled_replies()

    async def _monitor_load(self) -> None:
        while True:
            due_s = time.monotonic() + (delay_s := get_aligned_delay_s(SAMPLE_INTERVAL_S))
            await asyncio.sleep(delay_s)
            self._check_workers()
            self._monitor.record_sample(self.dispatcher.sample_link_utilization())
            delay_s = max(time.monotonic() - due_s, 0.0)
            sample = dataclasses.replace(self._get_sample(), event_loop_delay_s=delay_s)
            self._admission.record_sample(sample, time.monotonic())
            forecast, headroom = self._get_forecast(), compute_headroom(sample)
            if self._policies.pacing:
                self._scheduler.buffer_ns = choose_buffer_ns(
                    self._admission.turn_count, sample.pass_s, self.is_paced
                )
                self._scheduler.tick_phase_ns = get_tick_phase_ns()
            speculation = choose_speculation(
                self._policies.speculation,
                self._model_config,
                self._monitor,
                forecast,
                is_paced=self.is_paced,
                headroom=headroom,
            )
            self._scheduler.drafter.set_fields(**speculation._asdict())
            if self._policies.batching == "cohorts":
                parameters = choose_batching(
                    self._model_config,
                    self._admission.turn_count,
                    self._monitor,
                    forecast,
                    self._scheduler.worker_count,
                    headroom,
                )
                self._scheduler.set_fields(**parameters._asdict())
