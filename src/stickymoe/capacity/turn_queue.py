"""Starts admitted turns as background prefill time and KV blocks become free.

Prefills wait in *lanes*, one per tenant, size class and kind, which share the cores. In a lane the
shortest goes first, and an end user's earlier prefills count against its next.

KV blocks go by *seniority*: the oldest turn, then those of tenants within their share of the
memory, then the rest, each by age. A turn that lacks blocks takes them from junior turns, which
pause. So the oldest can always finish, and each turn becomes the oldest in the end.
"""

from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

from stickymoe.capacity.interface import MAX_SHORT_PREFILL_S, Demand, TurnControl
from stickymoe.capacity.shares import Shares

MAX_WAIT_S = 8.0
"""Bounds the predicted wait of a new turn, and the time for which later turns may overtake it."""
_MAX_STARTED_LANES = 8


class Lane(NamedTuple):
    tenant: str
    is_rebuild: bool
    is_long: bool


def get_lane(demand: Demand) -> Lane:
    return Lane(demand.tenant, demand.is_rebuild, demand.prefill_s > MAX_SHORT_PREFILL_S)


@dataclass(slots=True)
class _Turn:
    demand: Demand
    arrival_s: float
    queued_s: float = 0.0
    rank_s: float = 0.0
    """Queued turns start in this order."""
    started_s: float = 0.0


class TurnQueue:
    """A turn is queued, running, or preempted or suspended and about to be queued again."""

    def __init__(self, block_count: int, control: TurnControl) -> None:
        self.block_capacity = block_count
        self.used_block_count = 0
        self._control = control
        self._turns: dict[Demand, _Turn] = {}  # Oldest first.
        self._queued: dict[Demand, _Turn] = {}
        self._running: dict[Demand, _Turn] = {}
        self._prefilling: dict[Demand, _Turn] = {}
        self._tenant_blocks = Shares()
        self._shared_blocks = Counter[bytes]()  # By how many running turns each is used.

    @property
    def queued_count(self) -> int:
        return len(self._queued)

    def is_queued(self, demand: Demand) -> bool:
        return demand in self._queued

    def has_background_prefill(self) -> bool:
        return bool(self._prefilling or self._queued)

    def has_foreground_turn(self) -> bool:
        return len(self._running) > len(self._prefilling)

    def has_queued_rebuild(self) -> bool:
        return any(demand.is_rebuild for demand in self._queued)

    def count_committed_blocks(self, demand: Demand | None, now_s: float) -> int:
        """Count the blocks of the running turns, and of the queued ones that precede `demand`."""
        is_senior = demand is not None and not self._is_over_share(demand.tenant)
        return self.used_block_count + sum(
            self._count_added_blocks(turn.demand)
            for turn in self._queued.values()
            if not _is_overdue(turn, now_s)
            and not (is_senior and self._is_over_share(turn.demand.tenant))
        )

    def is_memory_wait_long(self, demand: Demand, now_s: float) -> bool:
        """Whether `demand` does not fit, and a turn as senior has long waited for blocks."""
        free_count = self.block_capacity - self.used_block_count
        is_junior = self._is_over_share(demand.tenant)
        return self._count_added_blocks(demand) > free_count and any(
            self._count_added_blocks(turn.demand) > free_count
            and _is_overdue(turn, now_s)
            and (is_junior or not self._is_over_share(turn.demand.tenant))
            for turn in self._queued.values()
        )

    def predict_prefill_wait_s(self, demand: Demand, prefill_share: float, now_s: float) -> float:
        """`prefill_share` is the fraction of the node's time that background prefills get."""
        lane, rank_s = get_lane(demand), self._compute_rank_s(demand, now_s)
        started = list(self._prefilling.values())
        ahead = [turn for turn in self._queued.values() if turn.rank_s <= rank_s]
        lanes = {get_lane(turn.demand) for turn in started}
        if lane in lanes or len(lanes) < _MAX_STARTED_LANES:
            prefill_share /= len(lanes | {lane})
            started = [turn for turn in started if get_lane(turn.demand) == lane]
            ahead = [turn for turn in ahead if get_lane(turn.demand) == lane]
        elapsed_s = now_s - min((turn.started_s for turn in started), default=now_s)
        started_s = sum(turn.demand.prefill_s for turn in started) / prefill_share - elapsed_s
        return max(started_s, 0) + sum(turn.demand.prefill_s for turn in ahead) / prefill_share

    def add_turn(self, demand: Demand, now_s: float) -> None:
        self._turns[demand] = _Turn(demand, now_s)
        self._tenant_blocks.add_usage(demand.tenant, demand.block_count, 1)
        self._enqueue_turn(demand, self._compute_rank_s(demand, now_s), now_s)

    def requeue_turn(
        self, demand: Demand, block_count: int, prefill_s: float, now_s: float
    ) -> None:
        """Queue a turn that has freed its blocks. It keeps its age."""
        self._stop_turn(demand)
        self._set_block_count(demand, block_count)
        demand.prefill_s = prefill_s
        self._enqueue_turn(demand, self._turns[demand].arrival_s, now_s)

    def suspend_turn(self, demand: Demand, now_s: float) -> None:
        """Free the blocks and the lane of a started turn, until `requeue_turn`."""
        self._stop_turn(demand)
        self.start_turns(now_s)

    def finish_prefill(self, demand: Demand, now_s: float) -> None:
        if self._prefilling.pop(demand, None):
            self.start_turns(now_s)

    def remove_turn(self, demand: Demand, now_s: float) -> float:
        """Return the turn's duration."""
        self._stop_turn(demand)
        self._queued.pop(demand, None)
        self._tenant_blocks.add_usage(demand.tenant, -demand.block_count, -1)
        turn = self._turns.pop(demand)
        self.start_turns(now_s)
        return now_s - turn.arrival_s

    def grow_turn(self, demand: Demand, block_count: int) -> bool:
        """Return whether the running turn may have `block_count` blocks."""
        if demand not in self._running:
            return False
        added_count = block_count - demand.block_count
        missing_count = self.used_block_count + added_count - self.block_capacity
        if not self._preempt_juniors(demand, missing_count, may_use_age=True):
            return False
        self.used_block_count += added_count
        self._set_block_count(demand, block_count)
        return True

    def start_turns(self, now_s: float) -> None:
        """A turn that waits for blocks keeps later ones waiting too, until it is overdue."""
        if not self._queued:
            return
        lane_work_s = Counter[Lane]()
        for demand in self._prefilling:
            lane_work_s[get_lane(demand)] += demand.prefill_s  # type: ignore[assignment]
        held_count = 0
        for turn in sorted(self._queued.values(), key=self._get_start_order):
            demand, lane = turn.demand, get_lane(turn.demand)
            if demand.prefill_s and not _has_lane_room(lane_work_s, lane):
                continue
            is_overdue = _is_overdue(turn, now_s)
            free_count = self.block_capacity - self.used_block_count - held_count
            added_count = self._count_added_blocks(demand)
            if not self._preempt_juniors(demand, added_count - free_count, is_overdue):
                held_count += 0 if is_overdue else added_count
                continue
            self._running[demand] = self._queued.pop(demand)
            self.used_block_count += self._count_added_blocks(demand)
            self._shared_blocks.update(demand.shared_blocks)
            if demand.prefill_s:
                self._prefilling[demand], turn.started_s = turn, now_s
                lane_work_s[lane] += demand.prefill_s  # type: ignore[assignment]
            self._control.start_turn(demand)

    def _enqueue_turn(self, demand: Demand, rank_s: float, now_s: float) -> None:
        turn = self._queued[demand] = self._turns[demand]
        turn.queued_s, turn.rank_s = now_s, rank_s
        self.start_turns(now_s)

    def _stop_turn(self, demand: Demand) -> None:
        self._prefilling.pop(demand, None)
        if self._running.pop(demand, None):
            self.used_block_count -= _release_blocks(demand, self._shared_blocks)

    def _count_added_blocks(self, demand: Demand) -> int:
        """Count the blocks of a turn that no running turn uses."""
        return demand.block_count - sum(map(self._shared_blocks.__contains__, demand.shared_blocks))

    def _set_block_count(self, demand: Demand, block_count: int) -> None:
        self._tenant_blocks.add_usage(demand.tenant, block_count - demand.block_count, 0)
        demand.block_count = block_count

    def _compute_rank_s(self, demand: Demand, now_s: float) -> float:
        user_work_s = sum(
            other.prefill_s
            for other in (*self._queued, *self._prefilling)
            if demand.end_user
            and (other.tenant, other.end_user) == (demand.tenant, demand.end_user)
        )
        return now_s + min(demand.prefill_s + user_work_s, MAX_WAIT_S)

    def _get_start_order(self, turn: _Turn) -> float:
        return turn.rank_s + MAX_WAIT_S * self._is_over_share(turn.demand.tenant)

    def _is_over_share(self, tenant: str) -> bool:
        blocks = self._tenant_blocks
        tenant_count = blocks.owner_count + (blocks.get_usage(tenant) == 0)
        return blocks.get_usage(tenant) * tenant_count > self.block_capacity

    def _get_seniority_class(self, demand: Demand) -> int:
        """Return 0 for the oldest turn, 2 for one of a tenant over its share, and otherwise 1."""
        return 0 if demand is next(iter(self._turns)) else 1 + self._is_over_share(demand.tenant)

    def _preempt_juniors(self, demand: Demand, missing_count: int, may_use_age: bool) -> bool:
        """Free `missing_count` blocks, or else change nothing and return False.

        Without `may_use_age`, only tenants over their share yield, and only to the others.
        """
        if missing_count <= 0:
            return True
        by_seniority = sorted(self._turns, key=self._get_seniority_class)
        victims, shared_blocks = [], self._shared_blocks + Counter(demand.shared_blocks)
        for junior in reversed(by_seniority[by_seniority.index(demand) + 1 :]):
            is_unfair = self._is_over_share(junior.tenant) > self._is_over_share(demand.tenant)
            if missing_count > 0 and junior in self._running and (may_use_age or is_unfair):
                victims.append(junior)
                missing_count -= _release_blocks(junior, shared_blocks)
        if missing_count > 0:
            return False
        for victim in victims:
            self._stop_turn(victim)
            self._control.preempt_turn(victim)
        return True


def _release_blocks(demand: Demand, shared_blocks: Counter[bytes]) -> int:
    """Remove the uses by `demand` from `shared_blocks`, and return how many blocks that frees."""
    shared_blocks.subtract(demand.shared_blocks)
    freed_blocks = [block for block in demand.shared_blocks if not shared_blocks[block]]
    for block in freed_blocks:
        del shared_blocks[block]
    return demand.block_count - len(demand.shared_blocks) + len(freed_blocks)


def _is_overdue(turn: _Turn, now_s: float) -> bool:
    return now_s - turn.queued_s > MAX_WAIT_S


def _has_lane_room(lane_work_s: Counter[Lane], lane: Lane) -> bool:
    if lane in lane_work_s:
        return lane_work_s[lane] < MAX_SHORT_PREFILL_S
    return len(lane_work_s) < _MAX_STARTED_LANES
