"""Plans which sites hold the hotter and the colder experts of each layer, whichever those are.

A *layout* is a placement of popularity ranks. It depends only on the sites and their links, so a
group returns to the same one after an outage, and a shift of topics only exchanges a few experts.
The search moves blocks of adjacent ranks, because a layer's wait changes only with a site's last
expert in it (journal/expert-placement.md).
"""

import dataclasses

import numpy as np

from stickymoe.placement.planning.coverage import construct_placement
from stickymoe.placement.planning.problem import Placement, PlacementProblem
from stickymoe.placement.planning.search import optimize_placement

_MOVE_COUNT = 300_000
_MIN_BLOCK_COUNT = 4


def plan_layout(problem: PlacementProblem) -> Placement:
    """Return the layout of the sites, with each rank replaced by its expert in `problem`."""
    _, layer_count, expert_count = problem.shape
    sizes = [expert_count, max(expert_count // _MIN_BLOCK_COUNT, 1)]
    block_size = np.gcd.reduce([*sizes, *problem.slot_limits, *problem.layer_limits])
    # A Zipf popularity. Integers give every processor the same shares.
    weights = (2**20 // np.arange(2, expert_count + 2)).reshape(-1, block_size).sum(1)
    block_problem = dataclasses.replace(
        problem,
        slot_limits=problem.slot_limits // block_size,
        layer_limits=problem.layer_limits // block_size,
        popularity=np.tile(weights / weights.sum(), (layer_count, 1)),
    )
    empty = np.zeros(block_problem.shape, bool)
    blocks = construct_placement(block_problem, "latency", empty)
    blocks, _ = optimize_placement(block_problem, blocks, ~empty, _MOVE_COUNT)
    ranks = np.argsort(np.argsort(-problem.popularity, kind="stable"))
    return np.take_along_axis(blocks, ranks[None] // block_size, 2)
