"""The measurements, requests and decisions of load control."""

from dataclasses import dataclass

SAMPLE_INTERVAL_S = 0.25
TARGET_TOKEN_GAP_S = 0.11
"""The longest mean time per token, before pacing, at which streams still meet the SLO."""
BUSY_UTILIZATION = 0.7
"""Below this utilization, a node's own turns are not the cause of its slow tokens."""


@dataclass(frozen=True, slots=True)
class Sample:
    """A node's averages over about 2 s. An idle node gives its forecast for `pass_s`."""

    pass_s: float = 0.0
    """From the end of one decode pass of a sequence to the end of its next."""
    tokens_per_pass: float = 1.0
    worker_utilization: float = 0.0
    """Without spinning and prefill attention, which fills all idle time during rebuilds."""
    event_loop_utilization: float = 0.0

    @property
    def token_gap_s(self) -> float:
        return self.pass_s / self.tokens_per_pass

    @property
    def utilization(self) -> float:
        return max(self.worker_utilization, self.event_loop_utilization)
