"""The measurements, requests and decisions of load control."""

from dataclasses import dataclass
from typing import Protocol

SAMPLE_INTERVAL_S = 0.25
SMOOTHING = 0.25
"""The weight of each sample in an average, which then covers about 2 s."""
TARGET_TOKEN_GAP_S = 0.11
"""The longest mean time per token, before pacing, at which streams still meet the SLO."""
SATURATED_UTILIZATION = 0.8
"""Above this utilization, more turns add no throughput."""
MAX_SHORT_PREFILL_S = 2.0
"""Longer background prefills queue apart, because the longest costs 25 times the mean."""


@dataclass(frozen=True, slots=True)
class Sample:
    """A node's averages over about 2 s. An idle node gives its forecast for `pass_s`."""

    pass_s: float = 0.0
    """From the end of one decode pass of a sequence to the end of its next."""
    tokens_per_pass: float = 1.0
    queue_s: float = 0.0
    """The part of `pass_s` that is spent waiting for a cohort, or for a worker here or at peers."""
    worker_utilization: float = 0.0
    """Without spinning and prefill attention, which fills all idle time during rebuilds."""
    event_loop_utilization: float = 0.0
    event_loop_delay_s: float = 0.0
    """How late this one sample was taken."""
    link_utilization: float = 0.0
    """Of the busiest link."""
    prefill_share: float = 1.0
    """The fraction of the node's time that is idle or spent on prefill. It is positive."""

    @property
    def token_gap_s(self) -> float:
        return self.pass_s / self.tokens_per_pass

    @property
    def utilization(self) -> float:
        return max(self.worker_utilization, self.event_loop_utilization, self.link_utilization)


@dataclass(eq=False, slots=True)
class Demand:
    """What one turn needs. The object identifies that turn until it is released."""

    key: str
    """Common to the attempts of one request."""
    tenant: str
    end_user: str
    """Empty if the request names none."""
    pass_cost_s: float
    """The time that the turn adds to a decode pass of the whole node."""
    block_count: int
    """KV blocks for its context and the next part of its reply."""
    shared_blocks: tuple[bytes, ...] = ()
    """Identifies those of them that take memory once, however many turns use them."""
    prefill_s: float = 0.0
    """The time of the whole node for a background prefill. 0 for one that precedes decode."""
    is_rebuild: bool = False
    has_waiting_user: bool = True
    is_resumed: bool = False
    """It continues a reply that was admitted before, or a dialogue whose home is lost."""


@dataclass(frozen=True, slots=True)
class Admitted:
    """The turn starts now."""


@dataclass(frozen=True, slots=True)
class Queued:
    """The turn starts later, and is never refused."""


@dataclass(frozen=True, slots=True)
class Refused:
    reason: str
    retry_after_s: float


Decision = Admitted | Queued | Refused


class TurnControl(Protocol):
    """Admission calls these in the middle of an update, so they must not call it back."""

    def start_turn(self, demand: Demand) -> None: ...

    def preempt_turn(self, demand: Demand) -> None:
        """Make the turn free its KV blocks, and then call `requeue_turn` or `release_turn`."""
