"""Chooses how much decode latency a node trades for less work (journal/batching.md).

Each cohort sends its own frames and reads its experts' weights from memory. Both cost more than a
row's arithmetic, so the number of cohorts must not grow with load.
"""

import math
from typing import NamedTuple

from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.experts.allocation import HOME_BATCH_COUNT, LARGE_EXPERT_BYTES
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig
from stickymoe.placement.forecast import Forecast

_MAX_UNBATCHED_SEQUENCES = 8
_COHORT_COUNT = 4
_FULL_ROWS = 0.6 * MAX_BATCH_ROWS
"""Cohorts grow to twice `cohort_size` before they split, and a full one has no room for drafts."""
_MAX_COHORT_WAIT_NS = 40_000_000
_MAX_EXPERT_WAIT_S = 0.11
_INTERVAL_PER_SEQUENCE_NS = 300_000
_MAX_INTERVAL_NS = 4_000_000
_MIN_SMALL_COHORT_COUNT = 12


class BatchingParameters(NamedTuple):
    """Fields of the same names in `Scheduler`."""

    cohort_size: int
    max_cohort_wait_ns: int = 8_000_000
    send_interval_ns: int = 0
    max_cohort_count: int = HOME_BATCH_COUNT


def choose_batching(
    config: ModelConfig,
    running_count: int,
    monitor: LoadMonitor,
    forecast: Forecast | None,
) -> BatchingParameters:
    """Return the parameters for `running_count` sequences.

    A large model's time goes to reading its weights, so all sequences share one cohort. Where a
    small model's rows wait at most layers anyway, they travel in a fixed number of cohorts. Where
    most layers are local, each further row adds waits, so cohorts are small and share writes.
    """
    if config.expert_bytes >= LARGE_EXPERT_BYTES:
        return BatchingParameters(MAX_BATCH_ROWS, max_cohort_wait_ns=0, max_cohort_count=1)
    if running_count <= _MAX_UNBATCHED_SEQUENCES:
        return BatchingParameters(1)
    if forecast is None or not forecast.is_mostly_local:
        cohort_size = min(
            running_count // _COHORT_COUNT, int(_FULL_ROWS / monitor.rows_per_sequence)
        )
        return BatchingParameters(cohort_size, _MAX_COHORT_WAIT_NS)
    max_cohort_size = _get_max_row_count(forecast) / monitor.rows_per_sequence
    cohort_size = max(1, int(min(max_cohort_size, running_count / _MIN_SMALL_COHORT_COUNT)))
    send_interval_ns = min(running_count * _INTERVAL_PER_SEQUENCE_NS, _MAX_INTERVAL_NS)
    return BatchingParameters(cohort_size, send_interval_ns=send_interval_ns // cohort_size)


def _get_max_row_count(forecast: Forecast) -> float:
    """Return how many rows wait `_MAX_EXPERT_WAIT_S` together, if each waits at random layers."""
    if forecast.cohort_token_gap_s <= _MAX_EXPERT_WAIT_S:
        return math.inf
    cohort_log, row_log = (
        math.log1p(-wait_s / forecast.cohort_token_gap_s)
        for wait_s in (_MAX_EXPERT_WAIT_S, forecast.token_gap_s)
    )
    return cohort_log / row_log
