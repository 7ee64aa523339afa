"""Chooses how probable a draft token must be to get a row (journal/speculative-decoding.md)."""

from typing import NamedTuple

import numpy as np

from stickymoe.config.policies import SpeculationPolicy
from stickymoe.engine.load_control.costs import estimate_draft_row_s
from stickymoe.engine.load_control.load_monitor import LoadMonitor
from stickymoe.experts.exchange.allocation import LARGE_EXPERT_BYTES
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.forecast import Forecast

_IDLE_UTILIZATION, _BUSY_UTILIZATION = 0.3, 0.75
_SHORT_GAP_S, _LONG_GAP_S = 0.08, 0.13
"""Drafts lengthen a pass, and the SLO allows 150 ms for the slowest tenth of the gaps."""
_CONGESTED_DELAY_S = 0.08
"""A pass that waits this much longer than its network floor is queueing for links or peers."""
_IDLE_PROBABILITY = 0.09
_BREAK_EVEN_PROBABILITY = 0.35
"""A less probable draft row in a large cohort costs more CPU time than it saves."""
_IDLE_REFILL_VALUE, _BUSY_REFILL_VALUE = 36.0, 8.0
_MOSTLY_LOCAL_PROBABILITY = 0.5
_SATURATED_WAIT_FRACTION = 0.7


class SpeculationParameters(NamedTuple):
    """Fields of the same names in `Drafter`."""

    is_enabled: bool
    min_probability: float = 1.0
    row_delay: float = 0.0
    row_delay_per_position: float = 0.0
    refill_value: float = 0.0
    pass_ns: int = 0


def choose_speculation(
    policy: SpeculationPolicy,
    config: ModelConfig,
    monitor: LoadMonitor,
    forecast: Forecast | None,
    is_paced: bool,
    headroom: float,
) -> SpeculationParameters:
    """Return the parameters for the node's current load.

    A row must save more time than it adds to the pass, and the threshold rises with utilization
    until drafts save as much CPU time as they cost. With a jitter buffer (`is_paced`) it also rises
    with congestion, and without one, under "auto", with the gap between passes. Where most layers
    are local, a draft row has its own waits and expert reads, so it must be more probable. With
    large experts, all cores work on one cohort, so only the time that rows add to its pass counts.

    A paced reply drafts more if its buffer is low or passes are slow. That adds work, so it ends
    with the `headroom`.
    """
    pass_ns = int(monitor.pass_s * 1e9)
    if policy == "off" or monitor.pass_s == 0:
        return SpeculationParameters(is_enabled=False, pass_ns=pass_ns)
    load = (monitor.decode_utilization - _IDLE_UTILIZATION) / (
        _BUSY_UTILIZATION - _IDLE_UTILIZATION
    )
    load = max(load, 1 - headroom)
    refill_value = headroom * float(
        np.interp(load, (0, 1), (_IDLE_REFILL_VALUE, _BUSY_REFILL_VALUE))
    )
    if forecast is not None and is_paced:
        load = max(load, (monitor.expert_wait_s - forecast.cohort_token_gap_s) / _CONGESTED_DELAY_S)
    if policy == "auto" and not is_paced:
        load = max(load, (monitor.pass_s - _SHORT_GAP_S) / (_LONG_GAP_S - _SHORT_GAP_S))
    probability = _interpolate_probability(load)
    row_s, position_s = estimate_draft_row_s(config)
    if config.expert_bytes >= LARGE_EXPERT_BYTES:
        probability = _IDLE_PROBABILITY
        row_s, position_s = _estimate_cohort_rows_s(config, monitor)
    elif forecast is not None and _do_rows_add_waits(monitor, forecast):
        probability, refill_value = _MOSTLY_LOCAL_PROBABILITY, 0.0
    return SpeculationParameters(
        is_enabled=True,
        min_probability=probability,
        row_delay=row_s / monitor.pass_s,
        row_delay_per_position=position_s / monitor.pass_s,
        refill_value=refill_value,
        pass_ns=pass_ns,
    )


def _estimate_cohort_rows_s(config: ModelConfig, monitor: LoadMonitor) -> tuple[float, float]:
    """Return what one more row for each sequence adds to the pass of a node's only cohort."""
    row_s, position_s = estimate_draft_row_s(
        config, monitor.cohort_size * monitor.rows_per_sequence
    )
    scale = monitor.cohort_size / monitor.core_count
    return row_s * scale, position_s * scale


def _interpolate_probability(load: float) -> float:
    return float(_IDLE_PROBABILITY * (_BREAK_EVEN_PROBABILITY / _IDLE_PROBABILITY) ** min(load, 1))


def _do_rows_add_waits(monitor: LoadMonitor, forecast: Forecast) -> bool:
    is_saturated = monitor.expert_wait_s > _SATURATED_WAIT_FRACTION * forecast.cohort_token_gap_s
    return forecast.cohort_token_gap_s == 0 or (forecast.is_mostly_local and not is_saturated)
