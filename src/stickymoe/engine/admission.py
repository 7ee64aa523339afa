"""Decides whether a node takes a turn, and the deadlines of the turn's prefill.

A prefill that can meet the first-token SLO is *interactive*: it precedes decode, shortest first.
A longer one, such as a rebuild, runs in the *background*: it gets idle time, and a guaranteed share
of the cores in arrival order. Short and long background prefills queue separately, because the
longest costs 25 times the mean. Each class has a backlog limit; `DecodeLimiter` limits decode.
"""

import enum
import time
from collections.abc import Callable
from dataclasses import dataclass

from stickymoe.engine.allocation import MAX_NUM_SEQS
from stickymoe.engine.costs import TurnCosts
from stickymoe.engine.decode_limiter import DecodeLimiter
from stickymoe.engine.interface import EngineLoad, GenerationRequest
from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.errors import BusyError
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig


class PrefillClass(enum.Enum):
    INTERACTIVE = enum.auto()
    SHORT = enum.auto()
    LONG = enum.auto()


_PREFILL_PASS_S = 0.12
_MAX_DECODE_DELAY_S = 0.3
"""How far interactive prefills may push decode back; the jitter buffer hides most of it."""
_MAX_INTERACTIVE_PREFILL_S = 0.2
_MAX_INTERACTIVE_BACKLOG_S = 0.4
_MAX_BACKGROUND_BACKLOG_S = 4.0
_MAX_SHORT_PREFILL_S = 2.0
_CORE_SHARES = {PrefillClass.SHORT: 0.08, PrefillClass.LONG: 0.04}
_MAX_LEASED_FRACTION = 0.95
_MAX_QUEUEING_LEASED_FRACTION = 0.7
_MAX_RETRY_AFTER_S = 6.0


@dataclass(frozen=True)
class PrefillSchedule:
    """Chunk `c` should finish layer `l` by `deadline_ns + (c + l) * layer_budget_ns`."""

    deadline_ns: int
    layer_budget_ns: int


@dataclass(frozen=True)
class PrefillPlan:
    schedule: PrefillSchedule
    prefill_class: PrefillClass
    duration_s: float
    num_cached_tokens: int


@dataclass(eq=False)
class Reservation:
    """The compute that an admitted turn still needs, in seconds of all the node's cores."""

    prefill: PrefillPlan
    decode_pass_s: float


class AdmissionController:
    def __init__(
        self,
        config: ModelConfig,
        core_count: int,
        monitor: LoadMonitor,
        get_leased_fraction: Callable[[], float],
    ) -> None:
        self._layer_count = config.num_layers
        self._costs = TurnCosts(config)
        self._core_count = core_count
        self._monitor = monitor
        self._get_leased_fraction = get_leased_fraction
        self._prefilling: set[Reservation] = set()
        self.decode_limiter = DecodeLimiter()
        self.running_count = 0

    def reserve(self, request: GenerationRequest, num_cached_tokens: int) -> Reservation:
        """Admit the turn, or raise `BusyError`."""
        self._check_capacity()
        prompt_length = len(request.prompt_token_ids)
        prefill = self._plan_prefill(request, num_cached_tokens)
        self._check_backlog(prefill, request)
        decode_pass_s = self._costs.estimate_decode_token_s(prompt_length) / self._core_count
        reservation = Reservation(prefill, decode_pass_s)
        self._prefilling.add(reservation)
        self.decode_limiter.load_s += decode_pass_s
        self.running_count += 1
        return reservation

    def update_prefill(
        self, reservation: Reservation, request: GenerationRequest, num_cached_tokens: int
    ) -> None:
        """Plan again if fewer tokens are cached than admission assumed.

        A rebuild with the deadlines of an interactive prefill would stall every other stream.
        """
        if num_cached_tokens < reservation.prefill.num_cached_tokens:
            reservation.prefill = self._plan_prefill(request, num_cached_tokens)

    def finish_prefill(self, reservation: Reservation) -> None:
        self._prefilling.discard(reservation)

    def release(self, reservation: Reservation) -> None:
        self._prefilling.discard(reservation)
        self.decode_limiter.load_s -= reservation.decode_pass_s
        self.running_count -= 1

    def get_load(self) -> EngineLoad:
        return EngineLoad(
            utilization=self._monitor.utilization,
            running_count=self.running_count,
            prefill_backlog_s=self._get_backlog_s(*PrefillClass),
            is_overloaded=self._find_exhausted_resource() is not None,
        )

    def _check_capacity(self) -> None:
        resource = self._find_exhausted_resource()
        self.decode_limiter.record_request(is_refused=resource is not None)
        if resource is not None:
            raise BusyError(
                f"the home's {resource} is at capacity with {self.running_count} running turns",
                max(1, _MAX_RETRY_AFTER_S * self.decode_limiter.refused_fraction),
            )

    def _find_exhausted_resource(self) -> str | None:
        """This ignores the size of the new turn, so that long dialogues are not starved."""
        if self.running_count == 0:
            return None
        limiter = self.decode_limiter
        if self.running_count >= MAX_NUM_SEQS or limiter.load_s > limiter.limit_s:
            return "compute"
        return "KV memory" if self._get_leased_fraction() > _MAX_LEASED_FRACTION else None

    def _check_backlog(self, prefill: PrefillPlan, request: GenerationRequest) -> None:
        if prefill.prefill_class is PrefillClass.INTERACTIVE:
            return
        backlog_s, limit_s = self._get_backlog_s(prefill.prefill_class), _MAX_BACKGROUND_BACKLOG_S
        history_length = len(request.prompt_token_ids) - request.new_token_count
        is_rebuild = prefill.num_cached_tokens < history_length - MAX_BATCH_ROWS
        if request.new_token_count == 0:
            backlog_s, limit_s = self._get_backlog_s(PrefillClass.SHORT, PrefillClass.LONG), 0
        elif is_rebuild and self._get_leased_fraction() > _MAX_QUEUEING_LEASED_FRACTION:
            limit_s = 0  # A queued rebuild holds a lease that a warm turn could use.
        if backlog_s > limit_s:
            raise BusyError(f"the home has {backlog_s:.1f} s of prefill queued")

    def _plan_prefill(self, request: GenerationRequest, num_cached_tokens: int) -> PrefillPlan:
        prompt_length = len(request.prompt_token_ids)
        prefill_s = self._costs.estimate_prefill_s(num_cached_tokens, prompt_length)
        prefill_s *= self._monitor.slowdown / self._core_count
        prefill_class = self._classify_prefill(prefill_s, request.new_token_count > 0)
        token_count = prompt_length - num_cached_tokens
        schedule = self._schedule_prefill(prefill_class, prefill_s, token_count)
        return PrefillPlan(schedule, prefill_class, prefill_s, num_cached_tokens)

    def _classify_prefill(self, prefill_s: float, has_waiting_user: bool) -> PrefillClass:
        interactive_backlog_s = self._get_backlog_s(PrefillClass.INTERACTIVE)
        if (
            has_waiting_user
            and prefill_s <= _MAX_INTERACTIVE_PREFILL_S
            and prefill_s + interactive_backlog_s <= _MAX_INTERACTIVE_BACKLOG_S
        ):
            return PrefillClass.INTERACTIVE
        return PrefillClass.SHORT if prefill_s <= _MAX_SHORT_PREFILL_S else PrefillClass.LONG

    def _schedule_prefill(
        self, prefill_class: PrefillClass, prefill_s: float, token_count: int
    ) -> PrefillSchedule:
        delay_s, budget_s = prefill_s / 2 - _MAX_DECODE_DELAY_S, _PREFILL_PASS_S
        if prefill_class is not PrefillClass.INTERACTIVE:
            core_share = _CORE_SHARES[prefill_class]
            delay_s = self._get_backlog_s(prefill_class) / core_share
            budget_s = _PREFILL_PASS_S + prefill_s / core_share
        step_count = self._layer_count + token_count // MAX_BATCH_ROWS
        return PrefillSchedule(
            time.monotonic_ns() + int(delay_s * 1e9), int(budget_s / step_count * 1e9)
        )

    def _get_backlog_s(self, *prefill_classes: PrefillClass) -> float:
        return sum(
            reservation.prefill.duration_s
            for reservation in self._prefilling
            if reservation.prefill.prefill_class in prefill_classes
        )
