"""States the demands of the engine's turns to `capacity.admission`, and applies its decisions."""

import asyncio
import time
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from stickymoe.capacity.admission import Admission
from stickymoe.capacity.interface import Demand, Refused
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.load_control.load_monitor import LoadMonitor
from stickymoe.engine.load_control.prefill_planning import (
    PrefillClass,
    PrefillPlan,
    PrefillPlanner,
)
from stickymoe.engine.step_loop.allocation import MAX_NUM_SEQS
from stickymoe.errors import BusyError
from stickymoe.experts.exchange.allocation import KV_STREAM_COUNT
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import count_blocks
from stickymoe.model.config import ModelConfig

_HEADROOM_TOKENS = 2 * BLOCK_SIZE
"""A lease covers at most this many future tokens, and the rest of their last block."""
_TOKEN_OVERHEAD_S = 0.0005
"""Frames, cold weights and streaming. Without it, many short contexts would count as no load."""


class Reservations:
    """Implements `capacity.interface.TurnControl`."""

    def __init__(
        self,
        config: ModelConfig,
        core_count: int,
        block_count: int,
        monitor: LoadMonitor,
        planner: PrefillPlanner,
    ) -> None:
        # Each segment that is computed for a peer has a sequence too.
        self.admission = Admission(block_count, MAX_NUM_SEQS - KV_STREAM_COUNT, self)
        self.planner = planner
        self.by_demand: dict[Demand, Reservation] = {}
        self._costs = TurnCosts(config)
        self._core_count = core_count
        self._monitor = monitor

    def reserve_turn(
        self, request: GenerationRequest, num_cached_tokens: int, is_resumed: bool = False
    ) -> "Reservation":
        """Admit or queue the turn, or raise `BusyError`."""
        context_length = len(request.get_context_ids([]))
        token_s = self._costs.estimate_decode_token_s(context_length) + _TOKEN_OVERHEAD_S
        demand = Demand(
            key=request.waiter_key,
            tenant=request.tenant_name,
            end_user=request.end_user,
            pass_cost_s=token_s * self._monitor.slowdown / self._core_count,
            block_count=count_blocks(_count_leased_tokens(request, context_length)),
            shared_blocks=request.shared_prefix.whole_block_hashes,
            has_waiting_user=request.new_token_count > 0,
            is_resumed=is_resumed,
        )
        reservation = Reservation(self, request, demand, context_length, num_cached_tokens)
        self.by_demand[demand] = reservation
        decision = self.admission.request_admission(demand, time.monotonic())
        if isinstance(decision, Refused):
            del self.by_demand[demand]
            raise BusyError(decision.reason, decision.retry_after_s)
        return reservation

    def start_turn(self, demand: Demand) -> None:
        reservation = self.by_demand[demand]
        self.planner.start_plan(reservation.plan)
        reservation.start_event.set()

    def preempt_turn(self, demand: Demand) -> None:
        reservation = self.by_demand[demand]
        reservation.is_preempted = True
        reservation.on_preempted()


class Reservation:
    """One turn's claim on prefill time and KV blocks."""

    def __init__(
        self,
        owner: Reservations,
        request: GenerationRequest,
        demand: Demand,
        context_length: int,
        num_cached_tokens: int,
    ) -> None:
        self.request = request
        self.start_event = asyncio.Event()
        self.is_preempted = False
        self.on_preempted: Callable[[], None] = lambda: None
        self._owner = owner
        self._queue = owner.admission.queue
        self._demand = demand
        self._context_length = context_length
        # The rows of forced tokens must be sampled here, and a peer returns only KV.
        self.plan = self._plan_prefill(num_cached_tokens, not request.forced_token_ids)
        demand.prefill_s = _get_background_s(self.plan)
        demand.is_rebuild = self.plan.queue.is_rebuild

    @property
    def token_count(self) -> int:
        """The tokens that the turn's lease may cover."""
        return self._demand.block_count * BLOCK_SIZE

    def start_prefill(self, num_cached_tokens: int) -> bool:
        """Update `plan` to the lease. False: the cache was lost, and the rebuild must be queued."""
        if num_cached_tokens == self.plan.num_cached_tokens and not self._demand.prefill_s:
            return True
        self._owner.planner.finish_plan(self.plan)
        may_use_peers = bool(self.plan.segments and self._demand.prefill_s)
        self.plan = self._plan_prefill(num_cached_tokens, may_use_peers)
        if _get_background_s(self.plan) and not self._demand.prefill_s:
            return False
        self._owner.planner.start_plan(self.plan)
        return True

    def finish_prefill(self) -> None:
        self._owner.planner.finish_plan(self.plan)
        self._queue.finish_prefill(self._demand, time.monotonic())

    def grow_turn(self, context_length: int) -> bool:
        """Return whether `token_count` now covers the next part of the reply."""
        if self.token_count >= min(context_length + BLOCK_SIZE, self.request.max_length):
            return True
        block_count = count_blocks(_count_leased_tokens(self.request, context_length))
        return self._queue.grow_turn(self._demand, block_count)

    def suspend_turn(self) -> None:
        """Give up the start of a turn that has no lease, until `requeue_turn`."""
        self._owner.planner.finish_plan(self.plan)
        self.start_event.clear()
        self._queue.suspend_turn(self._demand, time.monotonic())

    def requeue_turn(self, context_ids: NDArray[np.int32], num_cached_tokens: int) -> None:
        """Wait for another start, after the lease was released."""
        self._owner.planner.finish_plan(self.plan)
        self.start_event.clear()
        self.is_preempted, self._context_length = False, len(context_ids)
        self.plan = self._plan_prefill(num_cached_tokens, may_use_peers=False)
        self._demand.is_rebuild = self.plan.queue.is_rebuild
        block_count = count_blocks(_count_leased_tokens(self.request, len(context_ids)))
        prefill_s = _get_background_s(self.plan)
        self._queue.requeue_turn(self._demand, block_count, prefill_s, time.monotonic())

    def release(self) -> None:
        self.on_preempted = lambda: None  # Breaks a reference cycle.
        self._owner.planner.finish_plan(self.plan)
        del self._owner.by_demand[self._demand]
        self._owner.admission.release_turn(self._demand, time.monotonic())

    def _plan_prefill(self, num_cached_tokens: int, may_use_peers: bool) -> PrefillPlan:
        return self._owner.planner.plan_turn(
            self.request,
            range(num_cached_tokens, self._context_length),
            may_use_peers,
            throttles_rebuilds=self._owner.admission.has_rebuild_backlog(),
        )


def _count_leased_tokens(request: GenerationRequest, context_length: int) -> int:
    return min(context_length + _HEADROOM_TOKENS, request.max_length)


def _get_background_s(plan: PrefillPlan) -> float:
    return 0.0 if plan.prefill_class is PrefillClass.INTERACTIVE else plan.duration_s
