"""Chooses how much decode latency a node trades for less work (journal/batching.md).

Each cohort sends its own frames and reads its experts' weights from memory. Both cost more than a
row's arithmetic, so the number of cohorts must not grow with load.
"""

import math
from typing import NamedTuple

from stickymoe.capacity.interface import Sample
from stickymoe.engine.load_control.load_monitor import LoadMonitor
from stickymoe.engine.step_loop.allocation import MAX_URGENT_COHORT_COUNT
from stickymoe.experts.exchange.allocation import HOME_BATCH_COUNT, LARGE_EXPERT_BYTES
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.forecast import Forecast

_MAX_UNBATCHED_SEQUENCES = 8
_MIN_COHORT_COUNT, _MAX_COHORT_COUNT = 4, 8
_FULL_HEADROOM_UTILIZATION, _NO_HEADROOM_UTILIZATION = 0.7, 0.9
_MAX_COHORT_WAIT_S = 0.19
_SIZE_MARGIN = 1.15
_PREFERRED_MEAN_ROWS, _MAX_MEAN_ROWS = 0.5 * MAX_BATCH_ROWS, 0.9 * MAX_BATCH_ROWS
_INTERVAL_PER_SEQUENCE_NS = 100_000
_MAX_INTERVAL_NS = 3_000_000


class BatchingParameters(NamedTuple):
    """Fields of the same names in `Scheduler`."""

    max_cohort_size: int = 1
    max_cohort_count: int = HOME_BATCH_COUNT
    send_interval_ns: int = 0
    max_urgent_cohort_count: int = MAX_URGENT_COHORT_COUNT
    merges_prompts: bool = False


def compute_headroom(sample: Sample) -> float:
    """Return the factor, from 0 to 1, on all extra work that buys latency.

    Slow passes empty the jitter buffers, and that work would then sustain a saturation.
    """
    utilization = max(sample.worker_utilization, sample.link_utilization)
    span = _NO_HEADROOM_UTILIZATION - _FULL_HEADROOM_UTILIZATION
    return min(max((_NO_HEADROOM_UTILIZATION - utilization) / span, 0.0), 1.0)


def choose_batching(
    config: ModelConfig,
    running_count: int,
    monitor: LoadMonitor,
    forecast: Forecast | None,
    core_count: int,
    headroom: float,
) -> BatchingParameters:
    """Return the parameters for `running_count` sequences.

    A large model's time goes to reading its weights, so all sequences share one cohort. Short
    prompts join it, unless they can use its waits for remote experts.

    A small model's sequences travel in four cohorts. Once those are half full, there are up to
    eight, one per core, while there is `headroom`. Each further one replaces an urgent cohort,
    except the last. Where most layers are local, each further row adds waits, so cohorts are
    smaller. Where those waits are long, sequences travel alone and share socket writes.
    """
    if config.expert_bytes >= LARGE_EXPERT_BYTES:
        has_waits = forecast is not None and forecast.token_gap_s > 0
        return BatchingParameters(MAX_BATCH_ROWS, 1, merges_prompts=not has_waits)
    if running_count <= _MAX_UNBATCHED_SEQUENCES:
        return BatchingParameters()
    extra_count = max(min(core_count, _MAX_COHORT_COUNT) - _MIN_COHORT_COUNT, 0)
    slot_count = _SIZE_MARGIN * running_count
    row_count = slot_count * monitor.rows_per_sequence
    cohort_count = min(
        max(round(row_count / _PREFERRED_MEAN_ROWS), _MIN_COHORT_COUNT),
        _MIN_COHORT_COUNT + round(headroom * extra_count),
    )
    urgent_count = round(
        headroom * max(MAX_URGENT_COHORT_COUNT + _MIN_COHORT_COUNT - cohort_count, 1)
    )
    if forecast is not None and forecast.is_mostly_local:
        if forecast.cohort_token_gap_s > _MAX_COHORT_WAIT_S:
            interval_ns = min(running_count * _INTERVAL_PER_SEQUENCE_NS, _MAX_INTERVAL_NS)
            return BatchingParameters(1, HOME_BATCH_COUNT, interval_ns, urgent_count)
        cohort_count = _MAX_COHORT_COUNT
    cohort_count = max(cohort_count, math.ceil(row_count / _MAX_MEAN_ROWS))
    return BatchingParameters(math.ceil(slot_count / cohort_count), cohort_count, 0, urgent_count)
