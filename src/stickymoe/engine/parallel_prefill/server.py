"""A peer's side of parallel prefill: computes a segment in a temporary KV lease."""

import asyncio
import time
import uuid
from collections.abc import Callable

import numpy as np

from stickymoe.engine.executor import Executor, RunningSequence
from stickymoe.engine.interface import GenerationRequest, check_token_ids
from stickymoe.engine.load_control.prefill_planning import PrefillClass, PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.engine.parallel_prefill.messages import (
    COMPUTE_SEGMENT,
    GET_OFFER,
    MAX_DURATION_S,
    NOTIFY_PREFILL,
    SEGMENT_TIMEOUT_S,
    PrefillNotice,
    PrefillOffer,
    SegmentProgress,
    SegmentRequest,
)
from stickymoe.engine.parallel_prefill.progress import wait_while_progressing
from stickymoe.engine.step_loop.control import abort_sequence
from stickymoe.errors import BusyError, InvalidRequestError, UnavailableError
from stickymoe.kv_cache.entry import CacheLease, LoadProgress
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.sampling import SamplingParams
from stickymoe.transport.rpc.methods import ItemCallback
from stickymoe.transport.transport import Transport

_MIN_NOTICE_S = 0.05
_SUBSCRIPTION_S = 60.0


class SegmentServer:
    def __init__(
        self,
        transport: Transport,
        executor: Executor,
        planner: PrefillPlanner,
        kv_cache: KvCacheManager,
        get_local_node: Callable[[], PrefillNode],
        is_available: Callable[[], bool],
        list_sites: Callable[[int], tuple[str, ...]],
    ) -> None:
        self._transport = transport
        self._subscription_ends_s: dict[str, float] = {}
        self._executor = executor
        self._planner = planner
        self._kv_cache = kv_cache
        self._get_local_node = get_local_node
        self._is_available = is_available
        self._list_sites = list_sites
        transport.register(GET_OFFER, self._get_offer)
        transport.register_stream(COMPUTE_SEGMENT, self._compute_segment)

    def notify_clients(self, duration_s: float) -> None:
        """Tell the nodes that hold an offer that this one has started a prefill of `duration_s`."""
        if duration_s >= _MIN_NOTICE_S:
            notice, now_s = PrefillNotice(min(duration_s, MAX_DURATION_S)), time.monotonic()
            for node, end_s in self._subscription_ends_s.items():
                if now_s < end_s:
                    self._transport.send_notification(node, NOTIFY_PREFILL, notice)

    def _check_availability(self) -> None:
        if not self._is_available():
            raise BusyError("the node is overloaded, or cannot reach every expert")

    def _validate_request(self, request: SegmentRequest) -> None:
        """Kernels index with these values unchecked."""
        check_token_ids(np.array(request.token_ids), self._executor.scheduler.decoder.vocab_size)
        if request.start_position + len(request.token_ids) > MAX_CONTEXT_TOKENS:
            raise InvalidRequestError(f"the segment ends beyond position {MAX_CONTEXT_TOKENS}")
        if request.prefix.token_count >= max(request.start_position, 1):
            raise InvalidRequestError(f"the prefix reaches position {request.start_position}")

    async def _get_offer(self, peer: str, _request: None) -> PrefillOffer:
        self._subscription_ends_s[peer] = time.monotonic() + _SUBSCRIPTION_S
        self._check_availability()
        node = self._get_local_node()
        backlog_s = self._planner.get_backlog_s(*PrefillClass)
        return PrefillOffer(node.speed, node.expert_wait_s, backlog_s)

    async def _compute_segment(
        self, _peer: str, request: SegmentRequest, send_item: ItemCallback
    ) -> None:
        self._validate_request(request)
        self._check_availability()
        positions = range(request.start_position, request.start_position + len(request.token_ids))
        plan = self._planner.plan_range(
            positions.start,
            positions.stop,
            has_waiting_user=True,
            min_prompt_work_s=request.prompt_work_s,
        )
        backlog_s = self._planner.get_backlog_s(*PrefillClass)
        if plan.prefill_class is not PrefillClass.INTERACTIVE and backlog_s > plan.duration_s:
            raise BusyError(f"the node has {backlog_s:.2f} s of prefill before this segment")
        # The KV before the segment comes from the home, so its token ids are never read.
        token_ids = np.pad(np.array(request.token_ids, np.int32), (positions.start, 0))
        key = uuid.uuid4().hex
        lease = self._kv_cache.acquire(key, token_ids, positions.stop)
        if lease is None:
            raise BusyError(f"the node cannot reserve KV memory for {positions.stop} tokens")
        self._kv_cache.zero_unused_positions(lease, positions.stop)  # Streams send whole blocks.
        prompt = GenerationRequest(key, token_ids, len(positions), SamplingParams(max_tokens=0))
        sequence = self._executor.start_sequence(
            prompt, lease.block_table, plan.schedule, lambda _token_ids: None
        )
        self._planner.start_plan(plan)
        sequence.status.add_done_callback(lambda _status: self._planner.finish_plan(plan))
        try:
            timeout_s = SEGMENT_TIMEOUT_S + plan.layer_timeout_s
            await self._stream_kv(sequence, request, lease, positions, timeout_s, send_item)
        finally:
            if not sequence.status.done():
                abort_sequence(self._executor.scheduler, sequence.state)
            sequence.status.add_done_callback(
                lambda _status: self._kv_cache.release(lease, token_ids[:0])
            )

    async def _stream_kv(
        self,
        sequence: RunningSequence,
        request: SegmentRequest,
        lease: CacheLease,
        positions: range,
        timeout_s: float,
        send_item: ItemCallback,
    ) -> None:
        """A mirror reads most of the context from its own disk."""
        prefix, kv_cache = request.prefix, self._kv_cache
        file = kv_cache.find_saved_prefix(prefix.cache_key, prefix.token_count, prefix.digest)
        received_positions = range(prefix.token_count if file else 0, positions.start)
        with self._executor.open_kv_stream(
            sequence, request.stream_id, positions, received_positions
        ):
            source_sites = kv_cache.peer_sites
            if file and (entry := kv_cache.get_entry(prefix.cache_key)):
                source_sites |= kv_cache.provenance.local_sites | entry.source_sites
            send_item(SegmentProgress(has_prefix=file is not None, source_sites=source_sites))
            progress = LoadProgress(
                sequence.kv_lengths, self._executor.scheduler.exchange.wakeup_fd
            )
            if file and not await kv_cache.load_prefix(lease, file, prefix.token_count, progress):
                if not kv_cache.has_primary_cache(prefix.cache_key):
                    kv_cache.drop(prefix.cache_key)
                raise UnavailableError("the node cannot read its copy of the cache")
            if await wait_while_progressing(sequence, [sequence.status], timeout_s):
                send_item(SegmentProgress(self._list_sites(sequence.used_peers)))
                await asyncio.sleep(timeout_s)  # The last layers may still be on their way.
