"""Construction of valid placements: one copy of every expert, then replicas in spare slots."""

from collections import deque

import numpy as np

from stickymoe.config.policies import PlacementPolicy
from stickymoe.placement.planning.problem import (
    BoolArray,
    FloatArray,
    IntArray,
    Placement,
    PlacementProblem,
    release_gil,
)


def construct_placement(
    problem: PlacementProblem, policy: PlacementPolicy, current: Placement
) -> Placement:
    """Return a placement with the most experts that fit, which keeps what it can of `current`."""
    chunk_size = problem.shape[2] if policy == "latency" else 1
    placement = cover_experts(problem, current, chunk_size)
    if policy == "latency":
        placement = complete_layers(problem, placement, current)
    placement = add_replicas(problem, placement, current, ~problem.is_central)
    lacks_copies = problem.needs_second_copy and placement.sum(0).min() < 2
    # Otherwise central spare slots stay empty: the search fills them better.
    if policy == "eplb" or lacks_copies or current.any():
        placement = add_replicas(problem, placement, current, problem.is_central)
    return placement


def cover_experts(problem: PlacementProblem, current: Placement, chunk_size: int) -> Placement:
    """Return one copy of as many experts as the limits allow, reusing copies in `current`.

    Central sites are filled first, from the main zone. Missing experts go to the least occupied
    site, `chunk_size` at a time: 1 stripes each layer, and a large value concentrates it on few.
    """
    placement = np.zeros_like(current)
    is_central = problem.is_central
    site_sets = [is_central, np.ones_like(is_central)]
    if chunk_size > 1 and not current.any():
        site_sets.insert(0, is_central & problem.is_in_main_zone)
    for is_usable in site_sets:
        _fill_sites(problem, placement, current, is_usable, chunk_size)
    return placement


def complete_layers(
    problem: PlacementProblem, placement: Placement, current: Placement
) -> Placement:
    """Fill each minor zone of several sites with whole layers, at which its homes call no other.

    The search cannot find this, because a layer gains nothing until its last expert has arrived.
    """
    placement = placement.copy()
    for zone in np.unique(problem.zone_indices[~problem.is_in_main_zone]):
        is_usable = (problem.zone_indices == zone) & ~problem.holds_most_experts
        if is_usable.sum() > 1:
            zone_placement = placement & is_usable[:, None, None]
            _fill_sites(problem, zone_placement, current, is_usable, problem.shape[2])
            placement |= zone_placement
    return placement


def _fill_sites(
    problem: PlacementProblem,
    placement: Placement,
    current: Placement,
    is_usable: BoolArray,
    chunk_size: int,
) -> None:
    """Add the experts that `placement` lacks to the `is_usable` sites, as far as they fit."""
    _reuse_copies(problem, placement, current & is_usable[:, None, None])
    _apply_quotas(placement, _assign_quotas(problem, placement.sum(2), is_usable, chunk_size))


def add_replicas(
    problem: PlacementProblem, placement: Placement, preferred: Placement, is_selected: BoolArray
) -> Placement:
    """Fill the spare slots of the `is_selected` sites, nearest first.

    The order is: second copies if the problem needs them, `preferred` experts, hot experts.
    """
    placement, is_pending = placement.copy(), is_selected.copy()
    site_order = np.argsort(problem.home_weights @ problem.delays_s, kind="stable")
    for site in site_order[is_selected[site_order]]:
        is_pending[site] = False
        priorities = problem.popularity + preferred[site]
        if problem.needs_second_copy:
            # A pending site cannot replicate its own experts, so they go first.
            is_single = (placement.sum(0) < 2) & ~placement[site]
            ranks = _rank_experts(is_single * (1 + priorities + 2 * placement[is_pending].any(0)))
            priorities += 2 * is_single * (is_single.sum(1, keepdims=True) - ranks)
        priorities[placement[site]] = np.inf
        is_allowed = _rank_experts(priorities) < problem.layer_limits[site]
        order = np.argsort(np.where(is_allowed, -priorities, 1), axis=None, kind="stable")
        placement[site].flat[order[: min(problem.slot_limits[site], is_allowed.sum())]] = True
        release_gil()
    return placement


def replace_replicas(
    problem: PlacementProblem, current: Placement, is_selected: BoolArray
) -> Placement:
    """Keep only the last copies of experts on the `is_selected` sites, and refill those sites."""
    placement = current & ~is_selected[:, None, None]
    _reuse_copies(problem, placement, current)
    return add_replicas(problem, placement, np.zeros_like(current), is_selected)


def _rank_experts(priorities: FloatArray) -> IntArray:
    """Return each expert's rank in its layer; the highest priority has rank 0."""
    return np.argsort(np.argsort(-priorities, kind="stable"))


def _reuse_copies(problem: PlacementProblem, placement: Placement, copies: Placement) -> None:
    """Add one of `copies` for each expert missing from `placement`, largest holder first."""
    free_slots = problem.slot_limits - placement.sum((1, 2))
    for layer in np.flatnonzero(placement.sum((0, 2)) < problem.shape[2]):
        held = placement[:, layer]
        for site in np.lexsort((-free_slots, -copies[:, layer].sum(1))):
            limit = min(free_slots[site], problem.layer_limits[site] - held[site].sum())
            experts = np.flatnonzero(copies[site, layer] & ~held.any(0))[:limit]
            held[site, experts] = True
            free_slots[site] -= len(experts)
        release_gil()


def _assign_quotas(
    problem: PlacementProblem, quotas: IntArray, is_usable: BoolArray, chunk_size: int
) -> IntArray:
    """Raise `quotas`, the expert counts by [site, layer], to a maximum flow of layers to sites."""
    _, layer_count, expert_count = problem.shape
    slot_limits, layer_limits = problem.slot_limits * is_usable, problem.layer_limits * is_usable
    for layer in range(layer_count):
        while missing_count := expert_count - quotas[:, layer].sum():
            free_slots = slot_limits - quotas.sum(1)
            capacities = np.minimum(free_slots, layer_limits - quotas[:, layer])
            counts = np.minimum(capacities, min(chunk_size, missing_count))
            if counts.any():
                site = np.argmax((counts > 0) * (counts + free_slots / (slot_limits + 1)))
                quotas[site, layer] += counts[site]
            elif not _augment_quotas(quotas, layer, free_slots, layer_limits):
                break
            release_gil()
    return quotas


def _augment_quotas(
    quotas: IntArray, first_layer: int, free_slots: IntArray, layer_limits: IntArray
) -> bool:
    """Give `first_layer` one more slot along an augmenting path. Return False if none exists."""
    paths: dict[int, list[tuple[int, int, int]]] = {first_layer: []}
    pending = deque([first_layer])
    while pending:
        layer = pending.popleft()
        for site in np.flatnonzero(quotas[:, layer] < layer_limits).tolist():
            path = [*paths[layer], (site, layer, 1)]
            if free_slots[site] > 0:
                for path_site, path_layer, delta in path:
                    quotas[path_site, path_layer] += delta
                return True
            for evicted_layer in np.flatnonzero(quotas[site]).tolist():
                if evicted_layer not in paths:
                    paths[evicted_layer] = [*path, (site, evicted_layer, -1)]
                    pending.append(evicted_layer)
    return False


def _apply_quotas(placement: Placement, quotas: IntArray) -> None:
    """Drop and add experts until each site has its quota of each layer."""
    placement &= placement.cumsum(2) <= quotas[:, :, None]
    deficits = quotas - placement.sum(2)
    for site, layer in np.argwhere(deficits):
        missing_experts = np.flatnonzero(~placement[:, layer].any(0))
        placement[site, layer, missing_experts[: deficits[site, layer]]] = True
