"""The placement policies: a group's first placement, and its successors."""

import numpy as np

from stickymoe.config.policies import PlacementPolicy
from stickymoe.config.topology import Topology
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.coverage import (
    add_replicas,
    construct_placement,
    replace_replicas,
)
from stickymoe.placement.planning.groups import Group
from stickymoe.placement.planning.layout import plan_layout
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.problem import BoolArray, FloatArray, Placement, PlacementProblem
from stickymoe.placement.planning.search import optimize_placement

THOROUGH_MOVE_COUNT = 150_000
QUICK_MOVE_COUNT = 20_000
# Hysteresis: the fraction of the cost that a new placement must save. A transition lengthens passes
# by a tenth for seconds, and following a shift of topics would save about 2%.
_MIN_IMPROVEMENT = 0.025
# The same where the objective is the share of remote calls.
_MIN_REMOTE_CALL_REDUCTION = 0.05


def create_prior_popularity(model_config: ModelConfig, zipf_exponent: float = 0.0) -> FloatArray:
    """Return a popularity that falls with the expert index; by default a uniform one."""
    weights = np.arange(1.0, model_config.num_experts + 1) ** -zipf_exponent
    return np.tile(weights / weights.sum(), (model_config.num_layers, 1))


def plan_group(
    topology: Topology, model_config: ModelConfig, group: Group, popularity: FloatArray
) -> Placement:
    """Return the placement of `group` when every site of `topology` is alive."""
    network = Network.from_topology(topology, model_config, group)
    problem = network.create_problem(popularity, has_backup=len(group) < len(topology.sites))
    return plan_placement(problem, topology.policies.placement)


def prepare_planner() -> None:
    """Compile the search kernels into the on-disk cache."""
    ones = np.ones(1, np.int64)
    zeros = np.zeros((1, 1))
    problem = PlacementProblem(
        ones, ones, np.ones(1), zeros, zeros, zeros, 0.0, ones, np.ones((1, 1)), 1, False
    )
    plan_placement(problem, "latency")


def plan_placement(problem: PlacementProblem, policy: PlacementPolicy) -> Placement:
    """Return a placement for empty sites. Equal arguments give equal results on every node."""
    empty = np.zeros(problem.shape, bool)
    if policy != "latency":
        return construct_placement(problem, policy, empty)
    layout = plan_layout(problem)
    placement, _ = optimize_placement(problem, layout, layout, QUICK_MOVE_COUNT)
    return add_replicas(problem, placement, empty, np.ones_like(problem.is_central))


def replan_placement(
    problem: PlacementProblem,
    policy: PlacementPolicy,
    current: Placement,
    move_count: int,
    seed: int = 0,
) -> Placement:
    """Return a repair of `current`'s coverage, a clearly faster placement, or else `current`.

    A repair moves as few experts as it can, because optional moves would delay it by many steps.
    A `move_count` of zero permits only a repair.
    """
    is_covered = current[problem.is_central].any(0).all()
    if (policy == "striped" and current.any(0).all()) or (move_count == 0 and is_covered):
        return current
    _, current_cost = optimize_placement(problem, current, current, 0)
    target = construct_placement(problem, policy, current)
    _, cost = optimize_placement(problem, target, current, 0)
    restores_central_copies = _covers_more(target[problem.is_central], current[problem.is_central])
    if _covers_more(target, current) or (restores_central_copies and cost < current_cost):
        return target
    if move_count == 0:
        return current
    if is_covered and problem.slot_limits[problem.is_central].sum() == problem.popularity.size:
        # Each central slot holds an only copy, so no step toward another placement is possible.
        return _update_distant_sites(problem, current)
    if policy == "latency":
        initial = min(
            (current, target, plan_layout(problem)),
            key=lambda placement: optimize_placement(problem, placement, current, 0)[1],
        )
        target, cost = optimize_placement(problem, initial, current, move_count, seed)
        target = add_replicas(problem, target, current, np.ones_like(problem.is_central))
        is_better = cost < current_cost * (1 - _MIN_IMPROVEMENT)
    else:
        target = plan_placement(problem, policy)
        is_better = _reduces_remote_calls(problem, target, current, problem.is_central)
    return _update_distant_sites(problem, target if is_better else current)


def _update_distant_sites(problem: PlacementProblem, current: Placement) -> Placement:
    """Give the hottest experts to the distant sites that hold most, or return `current`.

    Such a site serves only its own rows. The objective stresses the worst central home, so it
    would not pay for these loads.
    """
    is_selected = problem.holds_most_experts & ~problem.is_central
    target = replace_replicas(problem, current, is_selected)
    if problem.needs_second_copy and (target.sum(0) < 2).sum() > (current.sum(0) < 2).sum():
        return current
    return target if _reduces_remote_calls(problem, target, current, is_selected) else current


def _reduces_remote_calls(
    problem: PlacementProblem, target: Placement, current: Placement, is_home: BoolArray
) -> bool:
    old_share, new_share = ((problem.popularity * ~p[is_home]).sum() for p in (current, target))
    return bool(new_share < old_share * (1 - _MIN_REMOTE_CALL_REDUCTION))


def _covers_more(target: Placement, current: Placement) -> bool:
    return bool(target.any(0).sum() > current.any(0).sum())
