"""Lower bounds on the round trips of batches that call every expert, against the planner's.

    python -m benchmarks.placement_bound [SCENARIO]       # needs scipy

In each layer a home waits for the least radius within which all experts are held. A *pattern*
gives every home a radius. It is feasible if each expert has a set of holders that intersects every
home's radius. An integer program chooses the number of layers of each pattern, and the (fractional)
number of experts of each holder set.
"""

import itertools
import sys

import numpy as np
from scipy.optimize import LinearConstraint, milp
from scipy.sparse import block_diag, hstack

from stickymoe.placement.planning.groups import partition_sites
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import plan_placement
from tests.support.placement import MODEL_CONFIG, create_skewed_popularity, load_scenario

SOLVER_TIMEOUT_S = 10


def list_holder_sets(is_within_radius):
    """Return the minimal sets of sites, by [set, site], that intersect each row of the argument."""
    sets = np.array(list(itertools.product((False, True), repeat=is_within_radius.shape[1])))
    sets = sets[(sets @ is_within_radius.T).all(1)]
    return sets[(sets[:, None] >= sets).all(2).sum(1) == 1]


def create_pattern_columns(problem, rtts_ms, radii_ms):
    """Return the pattern's own constraints (at most 0) and its terms in the shared ones.

    Column 0 is its layer count, and the others are the expert counts of its holder sets.
    """
    holders = list_holder_sets(rtts_ms <= radii_ms[:, None]).T
    limits = np.c_[-problem.layer_limits, holders]
    coverage = np.r_[MODEL_CONFIG.num_experts, -np.ones(holders.shape[1])]
    return np.vstack([limits, coverage]), block_diag([np.r_[1, radii_ms][:, None], holders])


def solve_patterns(problem, rtts_ms, worst_weight):
    """Minimise a mix of the worst and the mean home. Return the bound and the best floors found."""
    home_count, layer_count = len(rtts_ms), MODEL_CONFIG.num_layers
    patterns = map(np.array, itertools.product(*map(np.unique, rtts_ms)))
    own, shared = zip(*(create_pattern_columns(problem, rtts_ms, p) for p in patterns), strict=True)
    # The last variable is the worst home's floor.
    own = block_diag([*own, np.zeros((1, 1))])
    shared = hstack([*shared, np.zeros((shared[0].shape[0], 1))]).toarray()
    layers, floors, slots = shared[0], shared[1 : 1 + home_count], shared[1 + home_count :]
    worst = np.arange(len(layers)) == len(layers) - 1
    constraints = [
        LinearConstraint(own, ub=0),
        LinearConstraint(layers, layer_count, layer_count),
        LinearConstraint(floors - worst, ub=0),
        LinearConstraint(slots, ub=problem.slot_limits),
    ]
    costs = worst_weight * worst + (1 - worst_weight) * floors.mean(0)
    options = {"time_limit": SOLVER_TIMEOUT_S}
    result = milp(costs, integrality=layers, constraints=constraints, options=options)
    return result.mip_dual_bound, floors @ result.x


def compute_floors_ms(placement, rtts_ms):
    return np.where(placement, rtts_ms[:, :, None, None], np.inf).min(1).max(2).sum(1)


def format_floors(floors_ms):
    return f"{floors_ms.round().astype(int)}, mean {floors_ms.mean():.1f}"


def main():
    topology = load_scenario(sys.argv[1] if sys.argv[1:] else "dunmere")
    for group in partition_sites(topology, MODEL_CONFIG):
        homes = [site for site in group if site.kind == "edge"]
        rtts_ms = np.array(
            [[topology.get_link(a.name, b.name).rtt_ms for b in group] for a in homes]
        )
        network = Network.from_topology(topology, MODEL_CONFIG, group)
        problem = network.create_problem(create_skewed_popularity(), has_backup=True)
        for label, worst_weight in (("mean", 0.0), ("worst", 1.0), ("both", 0.5)):
            bound_ms, floors_ms = solve_patterns(problem, rtts_ms, worst_weight)
            print(f"{group[0].zone}, {label}: bound {bound_ms:.1f}, {format_floors(floors_ms)}")
        for policy in ("latency", "eplb"):
            floors_ms = compute_floors_ms(plan_placement(problem, policy), rtts_ms)
            print(f"{group[0].zone}, {policy}: {format_floors(floors_ms)}")


if __name__ == "__main__":
    main()
