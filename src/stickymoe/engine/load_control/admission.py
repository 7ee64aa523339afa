"""Decides whether a node takes a turn.

Each class of background prefill has a backlog limit. `OverloadGate` limits the pressure on decode
time and KV memory. Rebuilds are rationed apart: their refusals are no sign of overload.
`StarvationGuard` exempts a turn from these limits once they have refused it for long.
"""

import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from stickymoe.engine.interface import NEARLY_FULL_PRESSURE, EngineLoad, GenerationRequest
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.load_control.decode_limiter import DecodeLimiter
from stickymoe.engine.load_control.load_monitor import LoadMonitor
from stickymoe.engine.load_control.overload import OverloadGate, RebuildWaiters
from stickymoe.engine.load_control.prefill_planning import (
    PrefillClass,
    PrefillPlan,
    PrefillPlanner,
    select_queue,
)
from stickymoe.engine.load_control.starvation import StarvationGuard
from stickymoe.engine.step_loop.allocation import MAX_NUM_SEQS
from stickymoe.errors import BusyError
from stickymoe.model.config import ModelConfig

_MAX_BACKGROUND_BACKLOG_S = 4.0
_MAX_FULL_QUEUES = 4
"""So many queues of a class may each have that backlog. More of them share it."""
_MAX_PRESSURE_FOR_PRIORITY = 1.25
_MAX_SHORT_REPLY_TOKENS = 1024
_MAX_LONG_REPLY_FRACTION = 0.5
"""A lease covers all of `max_tokens`, and is never preempted. So a tenant's longer replies may
reserve only this fraction of the KV memory that those of other tenants leave.
"""
_TOKEN_OVERHEAD_S = 0.0005
"""Frames, cold weights and streaming. Without it, many short contexts would count as no load."""
_MAX_LEASED_FRACTION = 0.95
_MAX_LEASED_FRACTION_FOR_REBUILD = 0.75
"""A rebuild holds its lease for seconds before it decodes, and is late in any case."""


@dataclass(eq=False)
class Reservation:
    """The compute that an admitted turn still needs, in seconds of all the node's cores."""

    request: GenerationRequest
    prefill: PrefillPlan
    decode_pass_s: float
    has_priority: bool


class AdmissionController:
    def __init__(
        self,
        config: ModelConfig,
        core_count: int,
        monitor: LoadMonitor,
        planner: PrefillPlanner,
        get_leased_fraction: Callable[[], float],
        kv_capacity_tokens: int = sys.maxsize,
    ) -> None:
        self._costs = TurnCosts(config)
        self._core_count = core_count
        self._monitor = monitor
        self._get_leased_fraction = get_leased_fraction
        self._planner = planner
        self._limiter = DecodeLimiter()
        self.running_count = 0
        self._gate = OverloadGate()
        self._rebuild_waiters = RebuildWaiters()
        self._other_waiters = RebuildWaiters()
        self._guard = StarvationGuard()
        self._kv_capacity_tokens = kv_capacity_tokens
        self._long_reply_tokens = Counter[str]()
        self._long_reply_guards = defaultdict[str, StarvationGuard](StarvationGuard)
        self._priority_plans: dict[PrefillClass, PrefillPlan] = {}

    def reserve(self, request: GenerationRequest, num_cached_tokens: int) -> Reservation:
        """Admit the turn, or raise `BusyError`. Its lease then confirms or revokes the result."""
        prompt_length, key, now_s = (
            len(request.prompt_token_ids),
            request.cache_key,
            time.monotonic(),
        )
        self._other_waiters.remove_client(key, now_s)
        self._check_long_replies(request)
        prefill = self._plan_priority_turn(request, num_cached_tokens)
        has_priority = prefill is not None
        try:
            prefill = prefill or self._admit_turn(request, num_cached_tokens)
        except BusyError:
            self._record_refusal(request)
            raise
        token_s = self._costs.estimate_decode_token_s(prompt_length) + _TOKEN_OVERHEAD_S
        decode_pass_s = token_s / self._core_count
        reservation = Reservation(request, prefill, decode_pass_s, has_priority)
        self._planner.start_plan(prefill)
        self._limiter.load_s += decode_pass_s
        self.running_count += 1
        self._long_reply_tokens[request.tenant_name] += _count_long_reply_tokens(request)
        return reservation

    def confirm_reservation(self, reservation: Reservation) -> None:
        key = reservation.request.waiter_key
        self._guard.record_admission(key, reservation.has_priority, time.monotonic())

    def revoke_reservation(self, reservation: Reservation) -> float:
        """Refuse a turn that got no lease. Return its `Retry-After`."""
        request = reservation.request
        key, now_s = request.cache_key, time.monotonic()
        self._free_resources(reservation)
        self._record_refusal(request)
        if reservation.has_priority and self._guard.reserve_memory(request.waiter_key, now_s):
            return 1.0
        is_rebuild = reservation.prefill.queue.is_rebuild
        return (self._rebuild_waiters if is_rebuild else self._other_waiters).add_client(key, now_s)

    def replan_prefill(
        self, reservation: Reservation, request: GenerationRequest, num_cached_tokens: int
    ) -> None:
        """Plan again, without peers, after one has failed or the cache was not as expected.

        A rebuild with the deadlines of an interactive prefill would stall every other stream.
        """
        self.finish_prefill(reservation)
        reservation.prefill = self._planner.plan_turn(
            request, num_cached_tokens, may_use_peers=False
        )
        self._planner.start_plan(reservation.prefill)

    def finish_prefill(self, reservation: Reservation) -> None:
        plan = reservation.prefill
        self._planner.finish_plan(plan)
        if self._priority_plans.get(plan.prefill_class) is plan:
            del self._priority_plans[plan.prefill_class]

    def release(self, reservation: Reservation) -> None:
        self._free_resources(reservation)
        self._gate.record_end(reservation.request.cache_key, time.monotonic())

    def record_sample(self) -> None:
        self._limiter.record_sample(self._monitor)

    def get_load(self) -> EngineLoad:
        now_s = time.monotonic()
        pressure, _ = self._find_scarcest_resource(False, self._gate.get_margin(now_s))
        # A node that is slow because of the network, or has a backlog, has no room for peers.
        min_pressure = 1.0 if self._gate.has_backlog(now_s) else self._limiter.get_gap_ratio()
        return EngineLoad(
            utilization=self._monitor.utilization,
            decode_utilization=self._monitor.decode_utilization,
            running_count=self.running_count,
            prefill_backlog_s=self._planner.get_backlog_s(*PrefillClass),
            is_overloaded=pressure > 1,
            pressure=max(pressure, min(min_pressure, NEARLY_FULL_PRESSURE)),
            memory_pressure=self._get_leased_fraction() / _MAX_LEASED_FRACTION,
            reserving_key=self._guard.get_reserving_key(now_s),
        )

    def _free_resources(self, reservation: Reservation) -> None:
        request = reservation.request
        self.finish_prefill(reservation)
        self._limiter.load_s -= reservation.decode_pass_s
        self.running_count -= 1
        self._long_reply_tokens[request.tenant_name] -= _count_long_reply_tokens(request)

    def _record_refusal(self, request: GenerationRequest) -> None:
        if request.new_token_count:  # A user waits for it.
            self._guard.record_refusal(request.waiter_key, time.monotonic())

    def _create_refusal(self, request: GenerationRequest, message: str) -> BusyError:
        return BusyError(
            message, self._other_waiters.add_client(request.cache_key, time.monotonic())
        )

    def _check_long_replies(self, request: GenerationRequest) -> None:
        """A turn that this limit starves holds back only its own tenant's long replies."""
        if not (added_count := _count_long_reply_tokens(request)):
            return
        key, now_s = request.waiter_key, time.monotonic()
        guard = self._long_reply_guards[request.tenant_name]
        own_count = self._long_reply_tokens[request.tenant_name]
        available_count = self._kv_capacity_tokens - self._long_reply_tokens.total() + own_count
        limit = max(_MAX_LONG_REPLY_FRACTION * available_count, added_count)
        has_priority = guard.has_priority(key, now_s)
        is_held_back = guard.is_memory_reserved(now_s) and not has_priority
        if own_count + added_count <= limit and not is_held_back:
            guard.record_admission(key, has_priority, now_s)
            return
        guard.record_refusal(key, now_s)
        message = (
            f"the tenant's turns with max_tokens over {_MAX_SHORT_REPLY_TOKENS} "
            f"have reserved {own_count} tokens of the home's KV memory, or are waiting for it"
        )
        if has_priority and guard.reserve_memory(key, now_s):
            raise BusyError(message)
        raise self._create_refusal(request, message)

    def _plan_priority_turn(
        self, request: GenerationRequest, num_cached_tokens: int
    ) -> PrefillPlan | None:
        """One such prefill of each class may exceed the backlog limit."""
        now_s = time.monotonic()
        if (
            not self._guard.has_priority(request.waiter_key, now_s)
            or self._limiter.get_pressure() > _MAX_PRESSURE_FOR_PRIORITY
            or self.running_count + 1 >= MAX_NUM_SEQS
        ):
            return None
        plan = self._planner.plan_turn(request, num_cached_tokens, may_use_peers=False)
        if self._priority_plans.setdefault(plan.prefill_class, plan) is not plan:
            return None
        self._rebuild_waiters.remove_client(request.cache_key, now_s)
        self._gate.request_admission(request.cache_key, lambda _margin: 0.0, now_s)
        return plan

    def _admit_turn(self, request: GenerationRequest, num_cached_tokens: int) -> PrefillPlan:
        if self._guard.is_memory_reserved(time.monotonic()):
            raise self._create_refusal(
                request, "the home's KV memory is reserved for an older turn"
            )
        is_rebuild = select_queue(request, num_cached_tokens).is_rebuild
        admit = self._admit_rebuild if is_rebuild else self._admit_warm_turn
        return admit(request, num_cached_tokens)

    def _admit_warm_turn(self, request: GenerationRequest, num_cached_tokens: int) -> PrefillPlan:
        def get_pressure(margin: float) -> float:
            return self._find_scarcest_resource(False, margin)[0]

        now_s = time.monotonic()
        retry_after_s = self._gate.request_admission(request.cache_key, get_pressure, now_s)
        if retry_after_s is not None:
            _, resource = self._find_scarcest_resource(False, self._gate.get_margin(now_s))
            raise BusyError(self._describe_shortage(resource), retry_after_s)
        prefill = self._planner.plan_turn(request, num_cached_tokens, may_use_peers=True)
        try:
            self._check_backlog(prefill, request)
        except BusyError as error:
            raise self._create_refusal(request, error.message) from None
        return prefill

    def _admit_rebuild(self, request: GenerationRequest, num_cached_tokens: int) -> PrefillPlan:
        now_s = time.monotonic()
        if self._rebuild_waiters.has_clients(now_s):
            prefill = self._planner.plan_rationed_rebuild(request, num_cached_tokens)
        else:
            prefill = self._planner.plan_turn(request, num_cached_tokens, may_use_peers=True)
        self._rebuild_waiters.remove_client(request.cache_key, now_s)
        pressure, resource = self._find_scarcest_resource(True, self._gate.get_margin(now_s))
        try:
            if pressure > 1:
                raise BusyError(self._describe_shortage(resource))
            self._check_backlog(prefill, request)
        except BusyError as error:
            error.retry_after_s = self._rebuild_waiters.add_client(request.cache_key, now_s)
            raise
        return prefill

    def _describe_shortage(self, resource: str) -> str:
        return f"the home's {resource} is at capacity with {self.running_count} running turns"

    def _find_scarcest_resource(self, is_rebuild: bool, margin: float) -> tuple[float, str]:
        if self.running_count == 0:
            return 0.0, "compute"
        memory_limit = _MAX_LEASED_FRACTION_FOR_REBUILD if is_rebuild else _MAX_LEASED_FRACTION
        return max(
            (self._limiter.get_pressure(margin), "compute"),
            ((self.running_count + 1) / MAX_NUM_SEQS, "compute"),
            (
                self._get_leased_fraction() / memory_limit,
                "KV memory for rebuilds" if is_rebuild else "KV memory",
            ),
        )

    def _check_backlog(self, prefill: PrefillPlan, request: GenerationRequest) -> None:
        if prefill.prefill_class is PrefillClass.INTERACTIVE:
            return
        backlogs_s = self._planner.get_queue_backlogs_s(prefill.prefill_class)
        backlog_s, limit_s = backlogs_s[prefill.queue], _MAX_BACKGROUND_BACKLOG_S
        if request.new_token_count == 0:  # No user waits for it.
            backlog_s = self._planner.get_backlog_s(PrefillClass.SHORT, PrefillClass.LONG)
            limit_s = 0
        elif len(backlogs_s) > _MAX_FULL_QUEUES:
            backlog_s = sum(backlogs_s.values())
        if backlog_s > limit_s:
            raise BusyError(f"the home has {backlog_s:.1f} s of prefill queued")


def _count_long_reply_tokens(request: GenerationRequest) -> int:
    max_tokens = request.sampling.max_tokens
    return max_tokens if max_tokens > _MAX_SHORT_REPLY_TOKENS else 0
