"""Decides whether a node takes a turn.

Each class of background prefill has a backlog limit. `OverloadGate` limits the pressure on decode
time and KV memory. Rebuilds are rationed apart: their refusals are no sign of overload.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass

from stickymoe.engine.allocation import MAX_NUM_SEQS
from stickymoe.engine.costs import TurnCosts
from stickymoe.engine.decode_limiter import DecodeLimiter
from stickymoe.engine.interface import NEARLY_FULL_PRESSURE, EngineLoad, GenerationRequest
from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.engine.overload import OverloadGate, RebuildWaiters
from stickymoe.engine.prefill_planning import PrefillClass, PrefillPlan, PrefillPlanner
from stickymoe.errors import BusyError
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig

_MAX_BACKGROUND_BACKLOG_S = 4.0
_TOKEN_OVERHEAD_S = 0.0005
"""Frames, cold weights and streaming. Without it, many short contexts would count as no load."""
_MAX_LEASED_FRACTION = 0.95
_MAX_LEASED_FRACTION_FOR_REBUILD = 0.75
"""A rebuild holds its lease for seconds before it decodes, and is late in any case."""


@dataclass(eq=False)
class Reservation:
    """The compute that an admitted turn still needs, in seconds of all the node's cores."""

    cache_key: str
    prefill: PrefillPlan
    decode_pass_s: float


class AdmissionController:
    def __init__(
        self,
        config: ModelConfig,
        core_count: int,
        monitor: LoadMonitor,
        planner: PrefillPlanner,
        get_leased_fraction: Callable[[], float],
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

    def reserve(self, request: GenerationRequest, num_cached_tokens: int) -> Reservation:
        """Admit the turn, or raise `BusyError`."""
        prompt_length = len(request.prompt_token_ids)
        is_rebuild = num_cached_tokens < prompt_length - request.new_token_count - MAX_BATCH_ROWS
        admit = self._admit_rebuild if is_rebuild else self._admit_warm_turn
        prefill = admit(request, num_cached_tokens)
        token_s = self._costs.estimate_decode_token_s(prompt_length) + _TOKEN_OVERHEAD_S
        decode_pass_s = token_s / self._core_count
        reservation = Reservation(request.cache_key, prefill, decode_pass_s)
        self._planner.start_plan(prefill)
        self._limiter.load_s += decode_pass_s
        self.running_count += 1
        return reservation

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
        self._planner.finish_plan(reservation.prefill)

    def release(self, reservation: Reservation) -> None:
        self.finish_prefill(reservation)
        self._limiter.load_s -= reservation.decode_pass_s
        self.running_count -= 1
        self._gate.record_end(reservation.cache_key, time.monotonic())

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
        )

    def _admit_warm_turn(self, request: GenerationRequest, num_cached_tokens: int) -> PrefillPlan:
        def get_pressure(margin: float) -> float:
            return self._find_scarcest_resource(False, margin)[0]

        now_s = time.monotonic()
        retry_after_s = self._gate.request_admission(request.cache_key, get_pressure, now_s)
        if retry_after_s is not None:
            _, resource = self._find_scarcest_resource(False, self._gate.get_margin(now_s))
            raise BusyError(self._describe_shortage(resource), retry_after_s)
        prefill = self._planner.plan_turn(request, num_cached_tokens, may_use_peers=True)
        self._check_backlog(prefill, request)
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
        classes, limit_s = [prefill.prefill_class], _MAX_BACKGROUND_BACKLOG_S
        if request.new_token_count == 0:  # No user waits for it.
            classes, limit_s = [PrefillClass.SHORT, PrefillClass.LONG], 0
        if (backlog_s := self._planner.get_backlog_s(*classes)) > limit_s:
            raise BusyError(f"the home has {backlog_s:.1f} s of prefill queued")
