"""Chooses the class, the chunk size, the deadlines and the peers of each prefill.

A prefill that can meet the first-token SLO is *interactive*: it precedes decode, shortest first.
A longer one runs in the *background*: it gets idle time, and a guaranteed share of the cores in
arrival order. Short and long background prefills queue separately, because the longest costs 25
times the mean. Unlike a rebuild, a long message also takes decode's *slack*: it precedes each pass
that can still keep its streams' pace (journal/long-messages.md).
"""

import enum
import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

from stickymoe.capacity.interface import MAX_SHORT_PREFILL_S
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.load_control.costs import TurnCosts
from stickymoe.engine.load_control.prefill_split import (
    MAX_CHUNK_S,
    PrefillNode,
    Segment,
    split_prefill,
)
from stickymoe.engine.step_loop.batching import PASS_BUDGET_NS
from stickymoe.experts.exchange.state import NEVER_NS
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig


class PrefillClass(enum.Enum):
    INTERACTIVE = enum.auto()
    SHORT = enum.auto()
    LONG = enum.auto()


_PREFILL_PASS_S = 0.12
_MAX_LEAD_S, _LEAD_LOSS_PER_DOUBLING_S, _SMALL_PROMPT_S = 1.5, 0.25, 0.017
"""An interactive prefill precedes decode by a lead that falls with its whole prompt's duration."""
_MAX_INTERACTIVE_PREFILL_S = 0.26
_MAX_INTERACTIVE_BACKLOG_S = 0.5
_CORE_SHARES = {PrefillClass.SHORT: 0.08, PrefillClass.LONG: 0.04}
MIN_BACKGROUND_SHARE = sum(_CORE_SHARES.values())
_SLACK_TOKEN_GAP_S = 0.08
"""A long message may slow decode to this time per token, which admission does not yet refuse at."""
_MIN_CHUNK_ROWS = 16
_MAX_PIPELINED_CHUNKS, _MAX_THROTTLED_CHUNKS = 48, 4
"""Each chunk in flight delays other turns' expert calls, and takes a slot from their prompts."""


class PrefillQueue(NamedTuple):
    """A background prefill waits only for those of its own class and queue."""

    tenant_name: str = ""
    is_rebuild: bool = False


_DEFAULT_QUEUE = PrefillQueue()


def select_queue(request: GenerationRequest, num_cached_tokens: int) -> PrefillQueue:
    history_length = len(request.prompt_token_ids) - request.new_token_count
    return PrefillQueue(request.tenant_name, num_cached_tokens < history_length - MAX_BATCH_ROWS)


class PrefillSchedule(NamedTuple):
    """Fields of the same names in `Sequence`."""

    num_scheduled_tokens: int
    chunk_row_count: int
    deadline_ns: int
    chunk_budget_ns: int
    layer_budget_ns: int
    max_pipelined_chunks: int = _MAX_PIPELINED_CHUNKS
    deadline_horizon_ns: int = NEVER_NS // 2


@dataclass(frozen=True, eq=False)
class PrefillPlan:
    schedule: PrefillSchedule
    prefill_class: PrefillClass
    duration_s: float
    """The time for all of this node's cores to compute its own part."""
    prompt_work_s: float
    """The core-seconds of all nodes' parts together."""
    num_cached_tokens: int
    segments: tuple[Segment, ...]
    """The parts that peers compute, between the cached tokens and this node's part."""
    queue: PrefillQueue
    layer_timeout_s: float
    """The longest that one layer of this node's part should take, with its guaranteed share."""


class PrefillPlanner:
    """`on_start` gets the duration of each plan that starts."""

    def __init__(
        self,
        config: ModelConfig,
        get_home: Callable[[], PrefillNode],
        list_peers: Callable[[], Sequence[PrefillNode]],
        on_start: Callable[[float], None] = lambda _duration_s: None,
    ) -> None:
        self._active_plans: set[PrefillPlan] = set()
        self._on_start = on_start
        self._layer_count = config.num_layers
        self._costs = TurnCosts(config)
        self._get_home = get_home
        self._list_peers = list_peers

    def plan_turn(
        self,
        request: GenerationRequest,
        positions: range,
        may_use_peers: bool,
        throttles_rebuilds: bool = False,
    ) -> PrefillPlan:
        """Plan the uncached `positions`. A throttled rebuild gets only spare time, and no peers."""
        start, end, queue = positions.start, positions.stop, select_queue(request, positions.start)
        if throttles_rebuilds and queue.is_rebuild:
            plan = self.plan_range(start, end, False, queue)
            schedule = plan.schedule._replace(max_pipelined_chunks=_MAX_THROTTLED_CHUNKS)
            return replace(plan, schedule=schedule)
        has_waiting_user = request.new_token_count > 0
        peers = self._list_peers() if may_use_peers and has_waiting_user else ()
        home = self._get_home()
        contention = 1 + self.get_backlog_s(PrefillClass.INTERACTIVE) / _MAX_INTERACTIVE_PREFILL_S
        home = home._replace(speed=home.speed / contention)
        segments = split_prefill(self._costs, start, end, home, peers)
        plan = self.plan_range(start, end, has_waiting_user, queue, segments)
        if segments and queue.is_rebuild and plan.prefill_class is not PrefillClass.INTERACTIVE:
            return self.plan_range(start, end, has_waiting_user, queue)
        return plan

    def plan_range(
        self,
        num_cached_tokens: int,
        end_position: int,
        has_waiting_user: bool,
        queue: PrefillQueue = _DEFAULT_QUEUE,
        segments: tuple[Segment, ...] = (),
        min_prompt_work_s: float = 0.0,
    ) -> PrefillPlan:
        """`min_prompt_work_s` applies where the range is a segment of another node's prompt."""
        range_work_s = self._costs.estimate_prefill_s(num_cached_tokens, end_position)
        prompt_work_s = max(range_work_s, min_prompt_work_s)
        positions = range(
            segments[-1].end_position if segments else num_cached_tokens, end_position
        )
        work_s = self._costs.estimate_prefill_s(positions.start, end_position)
        duration_s = work_s / self._get_home().speed
        prefill_class = self._classify_prefill(duration_s, has_waiting_user)
        if prefill_class is PrefillClass.INTERACTIVE:
            schedule = self._schedule_interactive(positions, prompt_work_s)
        else:
            schedule = self._schedule_background(positions, duration_s, prefill_class, queue)
            if has_waiting_user and not queue.is_rebuild:
                pass_ns = int(_SLACK_TOKEN_GAP_S * self._get_home().tokens_per_pass * 1e9)
                schedule = schedule._replace(deadline_horizon_ns=max(PASS_BUDGET_NS - pass_ns, 0))
        return PrefillPlan(
            schedule,
            prefill_class,
            duration_s,
            prompt_work_s,
            num_cached_tokens,
            segments,
            queue,
            layer_timeout_s=duration_s / MIN_BACKGROUND_SHARE / self._layer_count,
        )

    def start_plan(self, plan: PrefillPlan) -> None:
        self._active_plans.add(plan)
        self._on_start(plan.duration_s)

    def finish_plan(self, plan: PrefillPlan) -> None:
        self._active_plans.discard(plan)

    def get_backlog_s(self, *prefill_classes: PrefillClass) -> float:
        plans = self._active_plans
        return sum(plan.duration_s for plan in plans if plan.prefill_class in prefill_classes)

    def _get_backlogs_s(self, prefill_class: PrefillClass) -> defaultdict[PrefillQueue, float]:
        backlogs_s = defaultdict[PrefillQueue, float](float)
        for plan in self._active_plans:
            if plan.prefill_class is prefill_class:
                backlogs_s[plan.queue] += plan.duration_s
        return backlogs_s

    def _classify_prefill(self, duration_s: float, has_waiting_user: bool) -> PrefillClass:
        interactive_backlog_s = self.get_backlog_s(PrefillClass.INTERACTIVE)
        if (
            has_waiting_user
            and duration_s <= _MAX_INTERACTIVE_PREFILL_S
            and duration_s + interactive_backlog_s <= _MAX_INTERACTIVE_BACKLOG_S
        ):
            return PrefillClass.INTERACTIVE
        return PrefillClass.SHORT if duration_s <= MAX_SHORT_PREFILL_S else PrefillClass.LONG

    def _schedule_interactive(self, positions: range, prompt_work_s: float) -> PrefillSchedule:
        """All chunks finish a layer before any starts the next, so the last one is never behind.

        Each chunk reads the experts' weights again, so only attention justifies smaller ones.
        """
        attention_s = self._costs.estimate_attention_s(positions.start, positions.stop)
        speed = self._get_home().speed
        chunk_count = math.ceil(attention_s / speed / MAX_CHUNK_S)
        doubling_count = math.log2(1 + prompt_work_s / speed / _SMALL_PROMPT_S)
        lead_loss_s = _LEAD_LOSS_PER_DOUBLING_S * doubling_count
        return PrefillSchedule(
            num_scheduled_tokens=positions.start,
            chunk_row_count=_count_chunk_rows(len(positions), chunk_count),
            deadline_ns=time.monotonic_ns() - int((_MAX_LEAD_S - lead_loss_s) * 1e9),
            chunk_budget_ns=1,
            layer_budget_ns=int(_PREFILL_PASS_S / self._layer_count * 1e9),
        )

    def _schedule_background(
        self, positions: range, duration_s: float, prefill_class: PrefillClass, queue: PrefillQueue
    ) -> PrefillSchedule:
        backlogs_s = self._get_backlogs_s(prefill_class)
        core_share = _CORE_SHARES[prefill_class] / len(backlogs_s.keys() | {queue})
        delay_s = backlogs_s[queue] / core_share
        step_count = self._layer_count + len(positions) // MAX_BATCH_ROWS
        step_budget_ns = int((_PREFILL_PASS_S + duration_s / core_share) / step_count * 1e9)
        return PrefillSchedule(
            num_scheduled_tokens=positions.start,
            chunk_row_count=_count_chunk_rows(len(positions), 1),
            deadline_ns=time.monotonic_ns() + int(delay_s * 1e9),
            chunk_budget_ns=step_budget_ns,
            layer_budget_ns=step_budget_ns,
        )


def _count_chunk_rows(token_count: int, min_chunk_count: int) -> int:
    chunk_count = max(min_chunk_count, math.ceil(token_count / MAX_BATCH_ROWS))
    return max(math.ceil(token_count / chunk_count), _MIN_CHUNK_ROWS)
