"""Deterministic local search over placements, by hill climbing.

A cohort waits for a site until nearly all of that site's experts in the layer have left it, so
moves of single experts stall on plateaus. A move therefore transfers up to a whole layer's share
between two sites, evicts what no longer fits, and refills the freed slots. Every second move
swaps the holders of two experts instead. No move removes the last copy of an expert.
"""

from typing import Any

import numpy as np

from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, get_pointer
from stickymoe.native.struct import Struct
from stickymoe.placement.planning.objective import (
    SHARE_SCALE,
    Objective,
    compute_cost,
    get_offset,
    toggle_expert,
)
from stickymoe.placement.planning.problem import Placement, PlacementProblem

_MAX_TOGGLES_PER_EXPERT = 5


class _Search(Struct):
    objective: Objective
    slot_limits: Pointer[np.int64]
    layer_limits: Pointer[np.int64]
    undo_log: Pointer[np.int64]  # [toggle, (site, layer, expert)]
    toggle_count: int
    random_state: int


def optimize_placement(
    problem: PlacementProblem,
    initial: Placement,
    loaded: Placement,
    move_count: int,
    seed: int = 0,
) -> tuple[Placement, float]:
    """Return an improvement of `initial` and its cost. Experts not in `loaded` are penalized."""
    order = np.broadcast_to(np.argsort(-problem.popularity, kind="stable"), problem.shape)
    is_held = np.zeros(problem.shape, np.uint8)
    objective = _create_objective(problem)
    objective.set_fields(
        is_held=is_held, needs_load=np.take_along_axis(~loaded, order, 2).astype(np.uint8, "C")
    )
    search = _Search(
        objective=objective,
        slot_limits=problem.slot_limits,
        layer_limits=problem.layer_limits,
        undo_log=np.zeros((_MAX_TOGGLES_PER_EXPERT * max(problem.shape), 3), np.int64),
        random_state=1 + seed % 2**30,
    )
    sorted_initial = np.take_along_axis(initial, order, 2).astype(np.uint8, "C")
    cost = _run_search(search, get_pointer(sorted_initial), move_count)
    placement = np.zeros(problem.shape, bool)
    np.put_along_axis(placement, order, is_held, 2)
    return placement, cost


def _create_objective(problem: PlacementProblem) -> Objective:
    site_count, layer_count, expert_count = problem.shape
    site_order = np.argsort(problem.delays_s - np.eye(site_count), kind="stable")
    counters: dict[str, Any] = {
        "layer_usage": (site_count, layer_count),
        "slot_usage": site_count,
        "copy_counts": (layer_count, expert_count),
        "holder_bits": (layer_count, expert_count, site_count),
        "shares": (layer_count, site_count, site_count),
        "sent_rows": (layer_count, site_count, site_count),
        "sent_frames": (layer_count, site_count, site_count),
        "total_shares": (site_count, site_count),
        "total_sent_rows": (site_count, site_count),
        "total_sent_frames": (site_count, site_count),
    }
    return Objective(
        site_count=site_count,
        layer_count=layer_count,
        expert_count=expert_count,
        num_experts_per_tok=problem.num_experts_per_tok,
        needs_second_copy=problem.needs_second_copy,
        popularity=(np.sort(-problem.popularity) * -SHARE_SCALE).astype(np.int64, "C"),
        home_weights=problem.home_weights,
        cohort_sizes=problem.cohort_sizes,
        core_shares=problem.core_counts / problem.core_counts.sum(),
        ranks=np.argsort(site_order),
        ranked_delays_s=np.take_along_axis(problem.delays_s, site_order, 1),
        request_row_s=problem.request_row_s,
        response_row_s=problem.response_row_s,
        row_rates=problem.row_rates,
        layer_costs_s=np.zeros((site_count, layer_count)),
        is_layer_stale=np.zeros(layer_count, np.uint8),
        **{name: np.zeros(shape, np.int64) for name, shape in counters.items()},
    )


@kernel
def _run_search(search: _Search, initial: Pointer[np.uint8], move_count: int) -> float:
    objective = search.objective
    for site in range(objective.site_count):
        for layer in range(objective.layer_count):
            for expert in range(objective.expert_count):
                if initial[get_offset(objective, site, layer) + expert]:
                    toggle_expert(objective, site, layer, expert)
    cost = compute_cost(objective)
    for move_index in range(move_count if objective.site_count > 1 else 0):
        search.toggle_count = 0
        if _swap_holders(search) if move_index % 2 else _move_experts(search):
            new_cost = compute_cost(objective)
            if new_cost <= cost:
                cost = new_cost
                continue
        for index in range(search.toggle_count):
            entry = search.undo_log + 3 * index
            toggle_expert(objective, entry[0], entry[1], entry[2])
    return cost


@kernel
def _swap_holders(search: _Search) -> bool:
    """Exchange the holders of two experts of one layer. Return whether they differed."""
    objective = search.objective
    layer = _draw_integer(search, objective.layer_count)
    first_expert = _draw_integer(search, objective.expert_count)
    second_expert = _draw_integer(search, objective.expert_count)
    for site in range(objective.site_count):
        is_held = objective.is_held + get_offset(objective, site, layer)
        if is_held[first_expert] != is_held[second_expert]:
            _toggle_and_log(search, site, layer, first_expert)
            _toggle_and_log(search, site, layer, second_expert)
    return search.toggle_count > 0


@kernel
def _move_experts(search: _Search) -> bool:
    """Change the placement. Return whether it changed and is within every limit."""
    objective = search.objective
    source = _draw_integer(search, objective.site_count)
    destination = _draw_other_site(search, source)
    layer = _draw_held_layer(search, source)
    count = max(1, objective.expert_count >> _draw_integer(search, 7))
    _transfer_experts(search, layer, source, destination, count, True, _draw_integer(search, 3) > 0)
    if search.toggle_count == 0:
        return False

    excess_count = -_count_free_slots(search, destination, layer)
    if excess_count > 0:
        evicted_layer = layer
        layer_usage = objective.layer_usage[destination * objective.layer_count + layer]
        if layer_usage <= search.layer_limits[destination]:
            evicted_layer = _draw_held_layer(search, destination)
        is_exchange = _draw_integer(search, 2) == 0
        receiver = source if is_exchange else _draw_other_site(search, destination)
        _transfer_experts(
            search, evicted_layer, destination, receiver, excess_count, is_exchange, True
        )
        if (
            _count_free_slots(search, destination, layer) < 0
            or _count_free_slots(search, receiver, evicted_layer) < 0
        ):
            return False

    donor = _draw_other_site(search, source)
    layer = _draw_held_layer(search, donor)
    count = _count_free_slots(search, source, layer)
    _transfer_experts(search, layer, donor, source, count, True, False)
    return True


@kernel
def _transfer_experts(
    search: _Search,
    layer: int,
    source: int,
    destination: int,
    count: int,
    adds_copy: bool,
    removes_original: bool,
) -> None:
    """Make `destination` serve up to `count` experts of `source`, adjacent in popularity.

    With `adds_copy` they are experts that `destination` lacks, and otherwise ones that it holds.
    """
    objective, expert_count = search.objective, search.objective.expert_count
    at_source = objective.is_held + get_offset(objective, source, layer)
    at_destination = objective.is_held + get_offset(objective, destination, layer)
    is_hottest_first = _draw_integer(search, 2) == 0
    skipped_count = _draw_integer(search, expert_count) if _draw_integer(search, 4) == 0 else 0
    for position in range(skipped_count, expert_count):
        if count <= 0:
            break
        expert = position if is_hottest_first else expert_count - 1 - position
        if at_source[expert] and at_destination[expert] != adds_copy:
            count -= 1
            if adds_copy:
                _toggle_and_log(search, destination, layer, expert)
            if removes_original:
                _toggle_and_log(search, source, layer, expert)


@inline_kernel
def _toggle_and_log(search: _Search, site: int, layer: int, expert: int) -> None:
    toggle_expert(search.objective, site, layer, expert)
    entry = search.undo_log + 3 * search.toggle_count
    entry[0], entry[1], entry[2] = site, layer, expert
    search.toggle_count += 1


@inline_kernel
def _count_free_slots(search: _Search, site: int, layer: int) -> int:
    """Return how many more experts of `layer` fit on `site`; negative if it is over a limit."""
    objective = search.objective
    layer_usage = objective.layer_usage[site * objective.layer_count + layer]
    free_slots = search.slot_limits[site] - objective.slot_usage[site]
    return int(min(free_slots, search.layer_limits[site] - layer_usage))


@inline_kernel
def _draw_integer(search: _Search, limit: int) -> int:
    """Return a pseudo-random integer in [0, `limit`), from the MINSTD generator."""
    search.random_state = search.random_state * 48271 % (2**31 - 1)
    return search.random_state * limit >> 31


@inline_kernel
def _draw_other_site(search: _Search, site: int) -> int:
    other_site = _draw_integer(search, search.objective.site_count - 1)
    return other_site + (other_site >= site)


@inline_kernel
def _draw_held_layer(search: _Search, site: int) -> int:
    """Return a random layer, most likely one in which `site` holds experts."""
    objective, layer = search.objective, 0
    for _ in range(8):
        layer = _draw_integer(search, objective.layer_count)
        if objective.layer_usage[site * objective.layer_count + layer]:
            break
    return layer
