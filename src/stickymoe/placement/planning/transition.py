"""Splits a placement change into steps during which every expert stays served.

All sites execute a step at once, each dropping before it loads. A site drops only to free slots,
and only experts that another site holds both before and after the step. Full sites that need each
other's only copies would wait forever; a temporary copy on a third site breaks that cycle.
"""

import numpy as np

from stickymoe.placement.interface import ExpertMask
from stickymoe.placement.planning.problem import BoolArray, Placement, PlacementProblem, release_gil


def plan_step(problem: PlacementProblem, current: Placement, target: Placement) -> Placement:
    """Return the next placement on the way to `target`; equal to `current` if there is none."""
    # A copy on a distant site keeps an expert available but slow, so only a repair relies on it.
    for is_substitute in (problem.is_central, np.ones_like(problem.is_central)):
        step = _Step(problem, current, target, is_substitute)
        if step.load_first_copies() or step.load_temporary_copies():
            return step.placement
        if not (target.any(0) & ~current.any(0)).any():
            break
    for site in range(len(target)):
        step.load_experts(site, target[site], ~target[site])
    return step.placement


class _Step:
    """A step under construction. Copies on `is_substitute` sites can replace any other copy."""

    def __init__(
        self,
        problem: PlacementProblem,
        current: Placement,
        target: Placement,
        is_substitute: BoolArray,
    ) -> None:
        self.placement = current.copy()
        self._problem, self._current, self._target = problem, current, target
        self._is_counted = is_substitute[:, None, None] | ~target[is_substitute].any(0)
        self._is_at_target = (current & target & self._is_counted).any(0)

    def load_first_copies(self) -> bool:
        """Load the experts that none of their target sites holds. Return whether any fit."""
        for site, target in enumerate(self._target):
            self.load_experts(site, target & ~self._is_at_target, ~target)
        return not np.array_equal(self.placement, self._current)

    def load_temporary_copies(self) -> bool:
        """Replace replicas with second copies of experts that must move. Return whether any fit."""
        for site in range(len(self._target)):
            is_single = (self.placement & self._is_counted).sum(0) == 1
            blocked = is_single & ~self._is_at_target & self._is_counted[site]
            final_copies = self._get_retained_copies(site) & self._target & self._is_counted
            self.load_experts(site, blocked, np.asarray(final_copies.any(0)))
        return not np.array_equal(self.placement, self._current)

    def load_experts(self, site: int, requested: ExpertMask, evictable: ExpertMask) -> None:
        """Add `requested` experts to `site`, hottest first, evicting the coldest where needed."""
        held, problem = self.placement[site], self._problem
        retained = self._get_retained_copies(site) & (self._is_counted | ~self._is_counted[site])
        victims: list[list[int]] = [[] for _ in held]
        for layer, expert in self._sort_experts(held & evictable & retained.any(0)):
            victims[layer].append(expert)
        free_slots = int(problem.slot_limits[site] - held.sum())
        free_layer_slots = (problem.layer_limits[site] - held.sum(1)).tolist()
        release_gil()
        for layer, expert in self._sort_experts(requested & ~held):
            if free_slots <= 0 or free_layer_slots[layer] <= 0:
                victim_layer = layer
                if free_layer_slots[layer] > 0 and not victims[layer] and any(victims):
                    # A layer's replicas shorten a cohort's wait only while all of them remain.
                    victim_layer = victims.index(min(filter(None, victims), key=len))
                if not victims[victim_layer]:
                    continue
                held[victim_layer, victims[victim_layer].pop()] = False
                free_slots += 1
                free_layer_slots[victim_layer] += 1
            held[layer, expert] = True
            free_slots -= 1
            free_layer_slots[layer] -= 1
        release_gil()

    def _get_retained_copies(self, excluded_site: int) -> Placement:
        retained = self._current & self.placement
        retained[excluded_site] = False
        return retained

    def _sort_experts(self, mask: ExpertMask) -> list[list[int]]:
        """Return the (layer, expert) pairs of `mask`, hottest first."""
        order = np.argsort(-self._problem.popularity[mask], kind="stable")
        return list(np.argwhere(mask)[order].tolist())
