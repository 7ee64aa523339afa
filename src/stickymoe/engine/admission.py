"""Decides whether a node takes a turn, and the deadlines of the turn's prefill.

A prefill that can meet the first-token SLO is *interactive*: it precedes decode, shortest first.
A longer one, such as a rebuild, runs in the *background*: it gets idle time, and a guaranteed share
of the cores in arrival order. Each class has a backlog limit. Decode is limited by the measured
token gap, and by a forecast that catches a burst before any measurement can.
"""

import time
from dataclasses import dataclass

from stickymoe.engine.allocation import MAX_NUM_SEQS
from stickymoe.engine.costs import TurnCosts
from stickymoe.engine.interface import EngineLoad, GenerationRequest
from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.errors import BusyError
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig

_PREFILL_PASS_S = 0.12
_MAX_DECODE_DELAY_S = 0.3
"""How far interactive prefills may push decode back; the jitter buffer hides most of it."""
_MAX_INTERACTIVE_PREFILL_S = 0.2
_MAX_INTERACTIVE_BACKLOG_S = 0.4
_MAX_BACKGROUND_BACKLOG_S = 4.0
_BACKGROUND_CORE_SHARE = 0.08
_MAX_TOKEN_GAP_S = 0.145
_SATURATED_UTILIZATION = 0.85
_MAX_DECODE_PASS_S = 0.15


@dataclass(frozen=True)
class PrefillSchedule:
    """Chunk `c` should finish layer `l` by `deadline_ns + (c + l) * layer_budget_ns`."""

    deadline_ns: int
    layer_budget_ns: int


@dataclass(eq=False)
class Reservation:
    """The compute that an admitted turn still needs, in seconds of all the node's cores."""

    schedule: PrefillSchedule
    is_interactive: bool
    prefill_s: float
    decode_pass_s: float


class AdmissionController:
    def __init__(self, config: ModelConfig, core_count: int, monitor: LoadMonitor) -> None:
        self._layer_count = config.num_layers
        self._costs = TurnCosts(config)
        self._core_count = core_count
        self._monitor = monitor
        self._prefilling: set[Reservation] = set()
        self._decode_pass_s = 0.0
        self.running_count = 0

    def reserve(self, request: GenerationRequest, num_cached_tokens: int) -> Reservation:
        """Admit the turn, or raise `BusyError`."""
        if self._is_overloaded():
            raise BusyError(f"the home is at capacity with {self.running_count} running turns", 2)
        prompt_length = len(request.prompt_token_ids)
        prefill_s = self._costs.estimate_prefill_s(num_cached_tokens, prompt_length)
        prefill_s *= self._monitor.slowdown / self._core_count
        is_interactive = (
            request.new_token_count > 0
            and prefill_s <= _MAX_INTERACTIVE_PREFILL_S
            and prefill_s + self._get_backlog_s(True) <= _MAX_INTERACTIVE_BACKLOG_S
        )
        delay_s, budget_s = prefill_s / 2 - _MAX_DECODE_DELAY_S, _PREFILL_PASS_S
        if not is_interactive:
            backlog_s = self._get_backlog_s(False)
            # Without a waiting user, a rebuild starts only when no other is running.
            if backlog_s > (_MAX_BACKGROUND_BACKLOG_S if request.new_token_count else 0):
                raise BusyError(f"the home has {backlog_s:.1f} s of prefill queued", 2)
            delay_s = backlog_s / _BACKGROUND_CORE_SHARE
            budget_s = _PREFILL_PASS_S + prefill_s / _BACKGROUND_CORE_SHARE
        step_count = self._layer_count + (prompt_length - num_cached_tokens) // MAX_BATCH_ROWS
        schedule = PrefillSchedule(
            time.monotonic_ns() + int(delay_s * 1e9), int(budget_s / step_count * 1e9)
        )
        decode_pass_s = self._costs.estimate_decode_token_s(prompt_length) / self._core_count
        reservation = Reservation(schedule, is_interactive, prefill_s, decode_pass_s)
        self._prefilling.add(reservation)
        self._decode_pass_s += decode_pass_s
        self.running_count += 1
        return reservation

    def finish_prefill(self, reservation: Reservation) -> None:
        self._prefilling.discard(reservation)

    def release(self, reservation: Reservation) -> None:
        self._prefilling.discard(reservation)
        self._decode_pass_s -= reservation.decode_pass_s
        self.running_count -= 1

    def get_load(self) -> EngineLoad:
        return EngineLoad(
            utilization=self._monitor.utilization,
            running_count=self.running_count,
            prefill_backlog_s=self._get_backlog_s(True) + self._get_backlog_s(False),
            is_overloaded=self._is_overloaded(),
        )

    def _get_backlog_s(self, is_interactive: bool) -> float:
        return sum(
            reservation.prefill_s
            for reservation in self._prefilling
            if reservation.is_interactive == is_interactive
        )

    def _is_overloaded(self) -> bool:
        """This ignores the size of the new turn, so that long dialogues are not starved."""
        is_saturated = self._monitor.utilization > _SATURATED_UTILIZATION
        return self.running_count > 0 and (
            self.running_count >= MAX_NUM_SEQS
            or self._decode_pass_s > _MAX_DECODE_PASS_S
            or (is_saturated and self._monitor.token_gap_s > _MAX_TOKEN_GAP_S)
        )
