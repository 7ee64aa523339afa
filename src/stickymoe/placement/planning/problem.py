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
_MAX_MEAN_LINK_UTILIZATION = 0.5


@dataclass(frozen=True)
class PlacementProblem:
    """Limits, delays and demand. One-dimensional arrays are indexed by site."""

    slot_limits: IntArray
    layer_limits: IntArray
    core_counts: FloatArray
    delays_s: FloatArray
    """The duration of one expert call, with shape [home, site]."""
    request_row_s: FloatArray
    response_row_s: FloatArray
    """The time for which one row of a call occupies its link, with shape [home, site]."""
    rows_per_core_s: float
    """The rows that a core of a fully loaded home takes through the model per second."""
    zone_indices: IntArray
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
        """Which sites may hold an only copy. Others only add replicas.

        They have a neighbor within about the median delay. If those cannot hold the model and the
        main zone can, its sites count too. So does a site that is no farther from the central ones
        than they are from each other. If the main zone holds the model, only sites near it count.
        """
        median_s = np.median(np.sort(self.delays_s)[:, len(self.slot_limits) // 2])
        is_main = self.is_in_main_zone
        is_central = self._get_nearest_delays_s() <= (median_s * _CENTRAL_DELAY_RATIO or np.inf)
        if (
            self._count_whole_layers(is_central)
            < self.shape[1]
            == self._count_whole_layers(is_main)
        ):
            is_central |= is_main
        is_central |= (
            self.delays_s[is_central].max(0) <= self.delays_s[is_central][:, is_central].max()
        )
        if self._count_whole_layers(is_main & is_central) == self.shape[1]:
            max_delay_s = _CENTRAL_DELAY_RATIO * self.delays_s[is_main][:, is_main].max()
            is_central &= self.delays_s[is_main].min(0) <= max_delay_s
        return np.asarray(is_central)

    @functools.cached_property
    def is_in_main_zone(self) -> BoolArray:
        """The main zone is the one with the most slots."""
        return np.asarray(
            self.zone_indices == np.bincount(self.zone_indices, self.slot_limits).argmax()
        )

    @functools.cached_property
    def min_cohort_waits_s(self) -> FloatArray:
        """A lower bound on each home's pass, if every layer waits for its slowest holder."""
        waits_s = []
        for delays_s in self.delays_s:
            radii_s = np.unique(delays_s)
            layer_counts = [self._count_whole_layers(delays_s <= radius_s) for radius_s in radii_s]
            waits_s.append((np.diff(layer_counts, prepend=0) * radii_s).sum())
        return np.array(waits_s)

    @functools.cached_property
    def home_weights(self) -> FloatArray:
        """Each site's expected share of dialogues: by cores, if any placement can meet the SLO."""
        is_eligible = self.min_cohort_waits_s < MAX_TTFT_S
        weights = self.core_counts * np.where(is_eligible, 1.0, _INELIGIBLE_HOME_WEIGHT)
        return np.asarray(weights / weights.sum())

    @functools.cached_property
    def row_rates(self) -> FloatArray:
        """Each home's rows per second: at full load, or at the load that the links allow."""
        total_rate = self.rows_per_core_s * self.core_counts.sum()
        row_s = (self.request_row_s + self.response_row_s)[self.is_central][:, self.is_central]
        if row_s.any():  # A row is sent about once per layer.
            link_rate = (1 / row_s[row_s > 0]).sum() / self.shape[1]
            total_rate = min(total_rate, _MAX_MEAN_LINK_UTILIZATION * link_rate)
        return np.asarray(total_rate * self.home_weights)

    @property
    def holds_most_experts(self) -> BoolArray:
        return self.slot_limits >= _MOSTLY_LOCAL_FRACTION * self.popularity.size

    @property
    def cohort_sizes(self) -> IntArray:
        """Decode rows per batch under load. They travel alone at a home with most experts."""
        return np.where(self.holds_most_experts, 1, COHORT_ROW_COUNT)

    def _get_nearest_delays_s(self) -> FloatArray:
        is_local = np.eye(len(self.slot_limits), dtype=bool)
        return np.asarray(np.where(is_local, np.inf, self.delays_s).min(0))

    def _count_whole_layers(self, is_selected: BoolArray) -> int:
        """Return of how many layers the selected sites can hold every expert."""
        _, layer_count, expert_count = self.shape
        counts = np.arange(1, layer_count + 1)
        slots = np.minimum(self.slot_limits, counts[:, None] * self.layer_limits)[:, is_selected]
        return int((slots.sum(1) >= counts * expert_count).sum())


def release_gil() -> None:
    """Let the event loop run. Otherwise a planning thread keeps the GIL for 5 ms at a time."""
    time.sleep(1e-6)
