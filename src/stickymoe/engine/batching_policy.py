"""Chooses how much decode latency a node trades for fewer frames (journal/batching.md).

A frame costs more CPU time than a row's attention, so the frame rate must not grow with load.
"""

import math
from typing import NamedTuple

import numpy as np

from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.experts.allocation import LARGE_EXPERT_BYTES
from stickymoe.model.config import ModelConfig

_MAX_UNBATCHED_SEQUENCES = 8
# Larger cohorts cost less CPU per row but take longer, which a home near its experts can afford.
_EXPERT_WAITS_S, _EXTRA_COHORT_COUNTS = (0.08, 0.115), (3, 6)
_MIN_COHORT_WAIT_FRACTION = 0.5
_INTERVAL_PER_SEQUENCE_NS = 300_000
_MAX_INTERVAL_NS = 6_000_000
_WORKERS_PER_COHORT_ROW = 3
"""Single-row steps saturate the lock beyond about this many workers (journal/scaling.md)."""
_MIN_SMALL_COHORT_COUNT = 24


class BatchingParameters(NamedTuple):
    """Fields of the same names in `Scheduler`."""

    cohort_size: int
    send_interval_ns: int


def choose_batching(
    config: ModelConfig, running_count: int, core_count: int, monitor: LoadMonitor
) -> BatchingParameters:
    """Return the parameters for `running_count` sequences.

    A large model's time goes to reading its weights, which two cohorts do twice per token. For a
    small one the cost is frames. Where rows wait at most layers anyway, they travel in a fixed
    number of cohorts. Where most layers are local, a cohort would wait at every one, so rows
    travel alone, or in the smallest cohorts that the lock allows, and share socket writes.
    """
    if config.expert_bytes >= LARGE_EXPERT_BYTES:
        return BatchingParameters(max(1, running_count // 2), 0)
    if running_count <= _MAX_UNBATCHED_SEQUENCES:
        return BatchingParameters(1, 0)
    if monitor.remote_waits_per_row >= _MIN_COHORT_WAIT_FRACTION * config.num_layers:
        extra_count = np.interp(monitor.expert_wait_s, _EXPERT_WAITS_S, _EXTRA_COHORT_COUNTS)
        return BatchingParameters(max(1, int(running_count / (core_count + extra_count))), 0)
    max_cohort_size = math.ceil(core_count / _WORKERS_PER_COHORT_ROW)
    cohort_size = max(1, min(max_cohort_size, running_count // _MIN_SMALL_COHORT_COUNT))
    send_interval_ns = min(running_count * _INTERVAL_PER_SEQUENCE_NS, _MAX_INTERVAL_NS)
    return BatchingParameters(cohort_size, send_interval_ns // cohort_size)
