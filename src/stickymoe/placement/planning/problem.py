"""The input of the planners: the live sites of one placement group, as arrays."""

import functools
import time
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from stickymoe.slo import MAX_TTFT_S

BoolArray: TypeAlias = NDArray[np.bool_]
FloatArray: TypeAlias = NDArray[np.float64]
IntArray: TypeAlias = NDArray[np.int64]

Placement: TypeAlias = NDArray[np.bool_]
"""The experts of several sites, with shape [site, layer, expert]."""

COHORT_ROW_COUNT = 64
PREFILL_ROW_COUNT = 256
_INELIGIBLE_HOME_WEIGHT = 1e-4
_CENTRAL_DELAY_RATIO = 1.2
_MOSTLY_LOCAL_FRACTION = 0.6


@dataclass(frozen=True)
class PlacementProblem:
    """Limits, delays and demand. One-dimensional arrays are indexed by site."""

    slot_limits: IntArray
    layer_limits: IntArray
    core_counts: FloatArray
    delays_s: FloatArray
    """The duration of one expert call, with shape [home, site]."""
    popularity: FloatArray
    """Each expert's share of its layer's calls, with shape [layer, expert]."""
    num_experts_per_tok: int
    needs_second_copy: bool
    """Whether a second copy of every expert takes priority over latency."""

    @property
    def shape(self) -> tuple[int, int, int]:
        layer_count, expert_count = self.popularity.shape
        return len(self.slot_limits), layer_count, expert_count

    @functools.cached_property
    def is_central(self) -> BoolArray:
        """Which sites have a neighbor within about the median delay. Others only add replicas."""
        median_s = np.median(np.sort(self.delays_s)[:, len(self.slot_limits) // 2])
        return self._get_nearest_delays_s(axis=0) <= (median_s * _CENTRAL_DELAY_RATIO or np.inf)

    @functools.cached_property
    def home_weights(self) -> FloatArray:
        """Each site's expected share of dialogues: by cores, if any placement can meet the SLO."""
        _, layer_count, expert_count = self.shape
        local_layers = (self.layer_limits >= expert_count) * (self.slot_limits // expert_count)
        nearest_s = np.minimum(self._get_nearest_delays_s(axis=1), MAX_TTFT_S)
        is_eligible = (layer_count - local_layers) * nearest_s < MAX_TTFT_S
        weights = self.core_counts * np.where(is_eligible, 1.0, _INELIGIBLE_HOME_WEIGHT)
        return np.asarray(weights / weights.sum())

    @property
    def holds_most_experts(self) -> BoolArray:
        return self.slot_limits >= _MOSTLY_LOCAL_FRACTION * self.popularity.size

    @property
    def cohort_sizes(self) -> IntArray:
        """Decode rows per batch under load. They travel alone at a home with most experts."""
        return np.where(self.holds_most_experts, 1, COHORT_ROW_COUNT)

    def _get_nearest_delays_s(self, axis: int) -> FloatArray:
        is_local = np.eye(len(self.slot_limits), dtype=bool)
        return np.asarray(np.where(is_local, np.inf, self.delays_s).min(axis))


def release_gil() -> None:
    """Let the event loop run. Otherwise a planning thread keeps the GIL for 5 ms at a time."""
    time.sleep(1e-6)
