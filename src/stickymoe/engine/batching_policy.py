"""Chooses how much decode latency a node trades for fewer frames (journal/batching.md).

A frame costs more CPU time than a row's attention, so the frame rate must not grow with load.
"""

from typing import NamedTuple

from stickymoe.experts.allocation import LARGE_EXPERT_BYTES
from stickymoe.model.config import ModelConfig

_BASE_COHORT_COUNT = 6
_MIN_COHORT_WAIT_FRACTION = 0.5
_INTERVAL_PER_SEQUENCE_NS = 300_000
_MAX_INTERVAL_NS = 6_000_000


class BatchingParameters(NamedTuple):
    """Fields of the same names in `Scheduler`."""

    cohort_size: int
    send_interval_ns: int


def choose_batching(
    config: ModelConfig, running_count: int, core_count: int, remote_waits_per_row: float
) -> BatchingParameters:
    """Return the parameters for `running_count` sequences.

    A large model's time goes to reading its weights, which two cohorts do twice per token. For a
    small one the cost is frames. Where rows wait at most layers anyway, they travel in a fixed
    number of cohorts. Where most layers are local, a cohort would wait at every one, so rows
    travel alone and share socket writes.
    """
    if config.expert_bytes >= LARGE_EXPERT_BYTES:
        return BatchingParameters(max(1, running_count // 2), 0)
    cohort_count = _BASE_COHORT_COUNT + core_count
    if running_count <= cohort_count:
        return BatchingParameters(1, 0)
    if remote_waits_per_row >= _MIN_COHORT_WAIT_FRACTION * config.num_layers:
        return BatchingParameters(running_count // cohort_count, 0)
    return BatchingParameters(1, min(running_count * _INTERVAL_PER_SEQUENCE_NS, _MAX_INTERVAL_NS))
