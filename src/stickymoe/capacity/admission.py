"""Decides whether a node takes a turn (journal/admission.md).

One figure, the *load*, is 1 on a saturated node: one that is both slow and busy, or whose KV memory
is committed. It follows from the admitted turns and the last seconds' measurements alone, so no
refusal can cause another. A turn's own size does not count, so large turns are not refused more.
"""

import math
from collections import defaultdict

from stickymoe.capacity.compute_load import ComputeLoad
from stickymoe.capacity.interface import (
    Admitted,
    Decision,
    Demand,
    Queued,
    Refused,
    Sample,
    TurnControl,
)
from stickymoe.capacity.refusals import MAX_RETRY_AFTER_S, MIN_RETRY_AFTER_S, RefusalQueue
from stickymoe.capacity.shares import Shares
from stickymoe.capacity.turn_queue import MAX_WAIT_S, Lane, TurnQueue, get_lane

_MAX_KV_FRACTION = 0.95
"""The rest is for the growth of running replies."""
_LIMIT_STEP = 0.1
"""Separates the load limits of late turns, of first attempts, and of tenants under their share."""
_EXEMPT_FRACTION = 0.03
"""Of a saturated node's admissions, about this fraction goes to the oldest refused requests.

Each displaces a first attempt, whose dialogue then falls behind too (journal/overload-goodput.md).
"""


class Admission:
    """Every time is in seconds of one monotonic clock."""

    def __init__(self, block_count: int, max_turn_count: int, control: TurnControl) -> None:
        self.queue = TurnQueue(block_count, control)
        self._max_turn_count = max_turn_count
        self._sample = Sample()
        self._tenant_costs = Shares()
        self._user_costs = defaultdict[str, Shares](Shares)
        self._compute_load = ComputeLoad()
        self._mean_duration_s = 0.0
        self._load_refusals = RefusalQueue(_EXEMPT_FRACTION)
        # A background prefill is late in any case, so its retry loses nothing to a first attempt.
        self._lane_refusals = defaultdict[Lane, RefusalQueue](lambda: RefusalQueue(1.0))
        self._small_tenant_time_s = -math.inf
        self._late_turns: set[Demand] = set()
        self._late_end_times_s: dict[str, float] = {}

    @property
    def turn_count(self) -> int:
        return self._tenant_costs.turn_count

    def record_sample(self, sample: Sample, now_s: float) -> None:
        """Call it every `SAMPLE_INTERVAL_S`."""
        self._sample = sample
        self._compute_load.record_sample(sample, self._tenant_costs.total)
        for refusals in self._load_refusals, *self._lane_refusals.values():
            refusals.update_ranks(now_s)
        for lane in [lane for lane, refusals in self._lane_refusals.items() if not refusals]:
            del self._lane_refusals[lane]
        self._late_end_times_s = {
            key: end_s
            for key, end_s in self._late_end_times_s.items()
            if now_s - end_s < MIN_RETRY_AFTER_S
        }
        self.queue.start_turns(now_s)

    def get_load(self, now_s: float) -> float:
        return self._find_scarcest_resource(None, now_s)[0]

    def has_rebuild_backlog(self) -> bool:
        return self.queue.has_queued_rebuild() or any(
            lane.is_rebuild and refusals for lane, refusals in self._lane_refusals.items()
        )

    def request_admission(self, demand: Demand, now_s: float) -> Decision:
        """Unless the turn is refused, `TurnControl.start_turn` follows, now or later."""
        load, resource = self._find_scarcest_resource(demand, now_s)
        if not demand.has_waiting_user:
            if load > 1 - _LIMIT_STEP or self.queue.has_background_prefill():
                return Refused("the node has no idle time for a rebuild", MIN_RETRY_AFTER_S)
            return self._admit_turn(demand, now_s)
        key = demand.key
        is_late = key in self._load_refusals or key in self._late_end_times_s
        limit = self._choose_load_limit(demand, is_late, now_s)
        is_saturated = load > limit or self.queue.is_memory_wait_long(demand, now_s)
        is_exempt = self._load_refusals.is_exempt(key)
        if (is_saturated and not is_exempt) or self.turn_count >= self._max_turn_count:
            return self._refuse_for_load(demand, load / limit, resource, now_s)
        if demand.prefill_s and (refusal := self._check_prefill_wait(demand, now_s)):
            return refusal
        self._load_refusals.record_admission(key, was_exempted=is_saturated and is_exempt)
        if is_late:
            self._late_turns.add(demand)
        return self._admit_turn(demand, now_s)

    def release_turn(self, demand: Demand, now_s: float) -> None:
        self._add_cost(demand, -1)
        duration_s = self.queue.remove_turn(demand, now_s)
        weight = 1 / (self.turn_count + 1)
        self._mean_duration_s += weight * (duration_s - self._mean_duration_s)
        if demand in self._late_turns:
            # A turn that follows at once has waited for this one at its client, and is late too.
            self._late_turns.remove(demand)
            self._late_end_times_s[demand.key] = now_s

    def _admit_turn(self, demand: Demand, now_s: float) -> Admitted | Queued:
        self._add_cost(demand, 1)
        self.queue.add_turn(demand, now_s)
        return Queued() if self.queue.is_queued(demand) else Admitted()

    def _add_cost(self, demand: Demand, sign: int) -> None:
        self._tenant_costs.add_usage(demand.tenant, sign * demand.pass_cost_s, sign)
        users = self._user_costs[demand.tenant]
        users.add_usage(demand.end_user or demand, sign * demand.pass_cost_s, sign)
        if not users.turn_count:
            del self._user_costs[demand.tenant]

    def _find_scarcest_resource(self, demand: Demand | None, now_s: float) -> tuple[float, str]:
        """Return the load, and the resource that it is of."""
        if not self.turn_count:
            return 0.0, "compute"
        queue = self.queue
        kv_fraction = queue.count_committed_blocks(demand, now_s) / queue.block_capacity
        return max(
            (self._compute_load.forecast_load(self._tenant_costs.total), "compute"),
            (kv_fraction / _MAX_KV_FRACTION, "KV memory"),
        )

    def _choose_load_limit(self, demand: Demand, is_late: bool, now_s: float) -> float:
        if demand.is_resumed:  # Its user has already waited for an interruption.
            return 1 + 2 * _LIMIT_STEP
        users = self._user_costs.get(demand.tenant)
        is_heavy_user = users is not None and users.is_over_share(demand.end_user)
        if self._tenant_costs.is_under_share(demand.tenant):
            self._small_tenant_time_s = now_s
            return 1 + _LIMIT_STEP * (not is_heavy_user)
        # At a load of 1 many streams have slow gaps, which a tenant must not impose on another.
        has_small_tenant = now_s - self._small_tenant_time_s < MAX_RETRY_AFTER_S
        return 1 - _LIMIT_STEP * ((is_late or is_heavy_user) + has_small_tenant)

    def _refuse_for_load(
        self, demand: Demand, load_ratio: float, resource: str, now_s: float
    ) -> Refused:
        """Turns end at a known rate. The excess turns end first, and then older refusals retry."""
        duration_s = max(self._mean_duration_s, MIN_RETRY_AFTER_S)
        wait_s = duration_s * (1 - 1 / max(load_ratio, 1))
        delay_s = self._load_refusals.record_refusal(
            demand.key, wait_s, duration_s / self.turn_count, now_s
        )
        if self.queue.is_memory_wait_long(demand, now_s):
            resource = "KV memory"
        reason = f"the home's {resource} is at capacity with {self.turn_count} running turns"
        return Refused(reason, delay_s)

    def _check_prefill_wait(self, demand: Demand, now_s: float) -> Refused | None:
        # The sample lags: replies that have ended leave their time to prefills.
        share = self._sample.prefill_share if self.queue.has_foreground_turn() else 1.0
        wait_s = self.queue.predict_prefill_wait_s(demand, share, now_s)
        refusals, is_long_wait = self._lane_refusals[get_lane(demand)], wait_s > MAX_WAIT_S
        if is_long_wait and not refusals.is_exempt(demand.key):
            interval_s = demand.prefill_s / share
            delay_s = refusals.record_refusal(demand.key, wait_s - MAX_WAIT_S, interval_s, now_s)
            return Refused(f"the home has {wait_s:.1f} s of prefill queued", delay_s)
        refusals.record_admission(demand.key, was_exempted=is_long_wait)
        return None
