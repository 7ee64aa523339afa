"""Chooses how probable a draft token must be to get a row (journal/speculative-decoding.md)."""

from typing import NamedTuple

from stickymoe.config.policies import SpeculationPolicy
from stickymoe.engine.costs import estimate_draft_row_s
from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.model.config import ModelConfig

_MIN_WAIT_FRACTION = 0.5
_IDLE_UTILIZATION, _BUSY_UTILIZATION = 0.2, 0.6
_SHORT_GAP_S, _LONG_GAP_S = 0.06, 0.12
"""Drafts lengthen a pass, and the SLO allows 150 ms for the slowest tenth of the gaps."""
_SCARCE_LEASED_FRACTION = 0.4
_IDLE_PROBABILITY = 0.02
_BREAK_EVEN_PROBABILITY = 0.5
"""A draft row costs about this fraction of the CPU time of a row in a pass of its own."""


class SpeculationParameters(NamedTuple):
    """Fields of the same names in `Drafter`."""

    is_enabled: bool
    min_probability: float = 1.0
    min_probability_per_position: float = 0.0


def choose_speculation(
    policy: SpeculationPolicy,
    config: ModelConfig,
    monitor: LoadMonitor,
    is_paced: bool,
    leased_fraction: float,
) -> SpeculationParameters:
    """Return the parameters for the node's current load.

    Where most layers are local, a draft row adds as many waits as it can save. Elsewhere a row must
    save more time than it adds to the pass, and the threshold rises with utilization until drafts
    save as much CPU time as they cost. Under "auto" it also rises with the gap between passes,
    unless the jitter buffer spreads their tokens evenly (`is_paced`).
    A node short of KV memory, by `leased_fraction`, spends more of its idle time on drafts: a reply
    that ends sooner frees its lease sooner (journal/memory-growth.md).
    """
    memory_pressure = max(leased_fraction - _SCARCE_LEASED_FRACTION, 0)
    utilization = monitor.utilization - min(memory_pressure, 1 - _BUSY_UTILIZATION)
    load = (utilization - _IDLE_UTILIZATION) / (_BUSY_UTILIZATION - _IDLE_UTILIZATION)
    limits_passes = policy == "auto" and not is_paced
    if limits_passes:
        load = max(load, (monitor.pass_s - _SHORT_GAP_S) / (_LONG_GAP_S - _SHORT_GAP_S))
    if (
        policy == "off"
        or (limits_passes and monitor.pass_s >= _LONG_GAP_S)
        or monitor.remote_waits_per_row < _MIN_WAIT_FRACTION * config.num_layers
        or monitor.pass_s == 0
    ):
        return SpeculationParameters(is_enabled=False)
    growth = (_BREAK_EVEN_PROBABILITY / _IDLE_PROBABILITY) ** min(max(load, 0), 1)
    row_s, position_s = estimate_draft_row_s(config)
    return SpeculationParameters(
        True, _IDLE_PROBABILITY * growth + row_s / monitor.pass_s, position_s / monitor.pass_s
    )
