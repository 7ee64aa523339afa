import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.config.topology import LinkRule
from stickymoe.placement.planning.coverage import add_replicas, cover_experts
from stickymoe.placement.planning.forecast import compute_forecast, compute_shares
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import (
    QUICK_MOVE_COUNT,
    THOROUGH_MOVE_COUNT,
    create_prior_popularity,
    plan_placement,
    replan_placement,
)
from stickymoe.placement.planning.search import optimize_placement
from stickymoe.placement.planning.transition import plan_step
from tests.support.configs import create_topology
from tests.support.placement import (
    MODEL_CONFIG,
    assert_within_limits,
    create_random_problem,
    create_skewed_popularity,
    load_scenario,
)

EDGE_LIMITS = {"expert_slots": 384, "max_experts_per_layer": 32}
POLICIES = ["latency", "striped", "eplb"]
POPULARITY = create_skewed_popularity()


def create_network(topology, site_indices=None):
    sites = [topology.sites[index] for index in site_indices or range(len(topology.sites))]
    return Network.from_topology(topology, MODEL_CONFIG, sites)


def count_coverable_experts(problem):
    _, layer_count, expert_count = problem.shape
    usable_slots = np.minimum(problem.slot_limits, layer_count * problem.layer_limits)
    return min(usable_slots.sum(), layer_count * expert_count)


def create_random_placement(problem, rng):
    placement = np.zeros(problem.shape, bool)
    is_selected = rng.random(problem.shape[0]) < 0.8
    return add_replicas(problem, placement, rng.random(problem.shape) < 0.3, is_selected)


def run_transition(problem, current, target):
    """Return every placement from `current` on, checking that no step loses an expert."""
    placements = [current]
    while not np.array_equal(step := plan_step(problem, placements[-1], target), placements[-1]):
        assert_within_limits(problem, step)
        assert np.array_equal((step & placements[-1]).any(0), placements[-1].any(0))
        placements.append(step)
        assert len(placements) < 200
    return placements


@pytest.mark.parametrize("seed", range(100))
def test_search_keeps_maximum_coverage_within_limits(seed):
    rng = np.random.default_rng(seed)
    problem = create_random_problem(rng)
    current = create_random_placement(problem, rng)
    covered = cover_experts(problem, current, chunk_size=int(rng.integers(1, 20)))
    optimized, cost = optimize_placement(problem, covered, current, 2000, seed)
    for placement in (covered, optimized):
        assert_within_limits(problem, placement)
        assert placement.any(0).sum() == count_coverable_experts(problem)
    assert cost <= optimize_placement(problem, covered, current, 0)[1]
    assert cost == optimize_placement(problem, optimized, current, 0)[1]


@pytest.mark.parametrize("seed", range(200))
def test_repair_steps_reach_maximum_coverage(seed):
    rng = np.random.default_rng(seed)
    problem = create_random_problem(rng)
    current = create_random_placement(problem, rng)
    target = replan_placement(problem, "eplb" if seed % 2 else "latency", current, 2000)
    final = run_transition(problem, current, target)[-1]
    if target.any(0).all():
        assert final.any(0).all()


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize(
    "topology",
    [
        load_scenario("one-metro"),
        create_topology(),
        create_topology(4, {"expert_slots": 768, "max_experts_per_layer": 32}),
        create_topology(9, {"expert_slots": 384, "max_experts_per_layer": 32}),
    ],
)
def test_initial_placement_is_deterministic_with_two_copies(topology, policy):
    problem = create_network(topology).create_problem(POPULARITY, has_backup=False)
    placement = plan_placement(problem, policy)
    assert_within_limits(problem, placement)
    assert placement.sum(0).min() >= 2
    assert np.array_equal(placement, plan_placement(problem, policy))


def test_latency_policy_beats_the_baselines_with_even_load():
    network = create_network(load_scenario("one-metro"), range(5))
    problem = network.create_problem(POPULARITY, has_backup=True)
    placements = {policy: plan_placement(problem, policy) for policy in POLICIES}
    mean_gaps_s, worst_cohort_gaps_s = {}, {}
    for policy, placement in placements.items():
        forecasts = [compute_forecast(network, placement, POPULARITY, home) for home in range(5)]
        mean_gaps_s[policy] = np.mean([forecast.token_gap_s for forecast in forecasts])
        worst_cohort_gaps_s[policy] = max(forecast.cohort_token_gap_s for forecast in forecasts)
    assert mean_gaps_s["latency"] < 0.070 < mean_gaps_s["eplb"] < mean_gaps_s["striped"]
    assert worst_cohort_gaps_s["latency"] < 0.110 < worst_cohort_gaps_s["eplb"]
    shares = [compute_shares(placements["latency"], POPULARITY, row) for row in problem.delays_s]
    assert np.mean(shares, axis=(0, 1)).max() < 1.25 / 5


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("lost_site", [0, 3])
def test_four_full_sites_hold_the_model_after_a_loss(policy, lost_site):
    topology = load_scenario("one-metro")
    survivors = [index for index in range(5) if index != lost_site]
    problem = create_network(topology, range(5)).create_problem(POPULARITY, has_backup=True)
    current = plan_placement(problem, policy)[survivors]
    problem = create_network(topology, survivors).create_problem(POPULARITY, has_backup=True)
    target = replan_placement(problem, policy, current, move_count=0)
    assert not current.any(0).all()
    assert run_transition(problem, current, target)[-1].any(0).all()
    assert replan_placement(problem, "striped", target, QUICK_MOVE_COUNT) is target


@pytest.mark.parametrize("lost_site", range(5))
def test_experts_left_only_on_clouds_are_repaired_in_few_steps(lost_site):
    topology = load_scenario("one-metro")
    survivors = [index for index in range(7) if index != lost_site]
    problem = create_network(topology).create_problem(POPULARITY, has_backup=False)
    current = plan_placement(problem, "latency")[survivors]
    problem = create_network(topology, survivors).create_problem(POPULARITY, has_backup=False)
    target = replan_placement(problem, "latency", current, move_count=0)
    assert run_transition(problem, current, target)[:5][-1][:4].any(0).all()


@pytest.mark.parametrize("policy", ["latency", "eplb"])
def test_sampling_noise_does_not_change_the_placement(policy):
    network = create_network(load_scenario("two-metros"), [0, 1, 2, 3, 4, 10])
    problem = network.create_problem(POPULARITY, has_backup=True)
    current = plan_placement(problem, policy)
    sampled = np.random.default_rng(0).multinomial(20_000, POPULARITY) / 20_000
    noisy_problem = dataclasses.replace(problem, popularity=sampled)
    assert replan_placement(noisy_problem, policy, current, QUICK_MOVE_COUNT) is current


@pytest.mark.parametrize("policy", ["latency", "eplb"])
def test_first_traffic_moves_the_hottest_experts_to_a_distant_cloud(policy):
    network = create_network(load_scenario("two-metros"), [5, 6, 7, 8, 9, 11])
    prior_problem = network.create_problem(create_prior_popularity(MODEL_CONFIG), has_backup=True)
    current = plan_placement(prior_problem, policy)
    problem = network.create_problem(POPULARITY, has_backup=True)
    target = replan_placement(problem, policy, current, QUICK_MOVE_COUNT)
    final = run_transition(problem, current, target)[-1]
    assert np.array_equal(final[5], np.sort(POPULARITY)[:, [-48]] <= POPULARITY)
    if policy == "eplb":
        assert final[:, POPULARITY.max() == POPULARITY].all()


def test_topic_shift_never_leaves_an_expert_only_on_a_distant_site():
    network = create_network(load_scenario("two-metros"), [5, 6, 7, 8, 9, 11])
    current = plan_placement(network.create_problem(POPULARITY, has_backup=True), "latency")
    problem = network.create_problem(create_skewed_popularity(seed=1), has_backup=True)
    target = plan_placement(problem, "latency")
    placements = run_transition(problem, current, target)
    assert len(placements) > 1
    assert not (target & ~placements[-1]).any()
    assert all(placement[:5].any(0).all() for placement in placements)


def test_sites_without_a_spare_slot_get_no_plan_that_cannot_start():
    topology = create_topology(4, {"expert_slots": 384, "max_experts_per_layer": 32}, {"rtt_ms": 3})
    problem = create_network(topology).create_problem(POPULARITY, has_backup=True)
    current = plan_placement(problem, "striped")
    assert replan_placement(problem, "latency", current, THOROUGH_MOVE_COUNT) is current


def create_two_zone_network(first_count, second_count, rtt_ms):
    topology = create_topology(first_count + second_count, EDGE_LIMITS, {"rtt_ms": 3})
    far_sites = tuple(replace(site, zone="far") for site in topology.sites[first_count:])
    links = (
        *topology.links,
        LinkRule(between=("far", "far"), rtt_ms=3),
        LinkRule(between=("far", "metro"), rtt_ms=rtt_ms),
    )
    sites = topology.sites[:first_count] + far_sites
    return create_network(replace(topology, sites=sites, links=links))


def list_cohort_waits_ms(network, placement):
    forecasts = (compute_forecast(network, placement, POPULARITY, i) for i in range(len(placement)))
    return [1000 * forecast.cohort_token_gap_s for forecast in forecasts]


@pytest.mark.parametrize(
    ("first_count", "second_count", "rtt_ms"), [(5, 2, 20), (4, 3, 10), (3, 3, 10)]
)
def test_each_zone_of_a_group_holds_as_many_whole_layers_as_fit(first_count, second_count, rtt_ms):
    network = create_two_zone_network(first_count, second_count, rtt_ms)
    problem = network.create_problem(POPULARITY, has_backup=True)
    near_layers = np.repeat(
        np.minimum([6 * first_count, 6 * second_count], 24), [first_count, second_count]
    )
    bounds_ms = 3 * near_layers + rtt_ms * (24 - near_layers)
    assert 1000 * problem.min_cohort_waits_s == pytest.approx(bounds_ms, rel=0.05)
    waits_ms = list_cohort_waits_ms(network, plan_placement(problem, "latency"))
    assert (waits_ms < 1.15 * bounds_ms).all()


def test_a_zone_repairs_a_loss_without_relying_on_a_small_distant_zone():
    problem = create_two_zone_network(5, 2, 20).create_problem(POPULARITY, has_backup=True)
    current = plan_placement(problem, "latency")[1:]
    problem = create_two_zone_network(4, 2, 20).create_problem(POPULARITY, has_backup=True)
    target = replan_placement(problem, "latency", current, move_count=0)
    assert run_transition(problem, current, target)[-1][:4].any(0).all()


def test_the_nearest_link_is_not_loaded_beyond_its_capacity():
    site_fields = EDGE_LIMITS | {"node_count": 4, "cores_per_node": 8}
    topology = create_topology(5, site_fields, {"rtt_ms": 4, "bandwidth_mbps": 1000})
    thin_link = LinkRule(between=("edge-1", "edge-2"), rtt_ms=2, bandwidth_mbps=250)
    network = create_network(replace(topology, links=(*topology.links, thin_link)))
    problem = network.create_problem(POPULARITY, has_backup=True)
    placement = plan_placement(problem, "latency")
    shares = np.array([compute_shares(placement, POPULARITY, row) for row in problem.delays_s])
    rates = (1 - (1 - shares) ** 2).sum(1) * problem.row_rates[:, None]
    assert (rates * problem.request_row_s + rates.T * problem.response_row_s).max() < 0.85


# As in recorded traffic, the hotter half of a layer has 83% of its calls.
HOT_POPULARITY = POPULARITY**1.35 / (POPULARITY**1.35).sum(1, keepdims=True)


def follow_traffic(network, current, move_count=THOROUGH_MOVE_COUNT, popularity=HOT_POPULARITY):
    problem = network.create_problem(popularity, has_backup=True)
    target = replan_placement(problem, "latency", current, move_count)
    return run_transition(problem, current, target)


def count_sent_rows(network, placement):
    forecasts = (compute_forecast(network, placement, HOT_POPULARITY, home) for home in range(5))
    return np.mean([forecast.sent_rows_per_token for forecast in forecasts])


# The least mean round trips per pass are from `python -m benchmarks.placement_bound`.
@pytest.mark.parametrize(
    ("metro", "min_wait_ms"), list(enumerate([79.2, 86.4, 67.2, 84.0, 88.8, 81.6, 86.4, 76.8]))
)
def test_a_metro_reaches_its_best_layout_with_traffic_and_after_an_outage(metro, min_wait_ms):
    topology, sites = load_scenario("dunmere"), list(range(5 * metro, 5 * metro + 5))
    network = create_network(topology, sites)
    prior_problem = network.create_problem(create_prior_popularity(MODEL_CONFIG), has_backup=True)
    assert prior_problem.is_central.all()
    initial = plan_placement(prior_problem, "latency")
    settled = follow_traffic(network, initial)[-1]
    repaired = follow_traffic(create_network(topology, sites[1:]), settled[1:], move_count=0)[-1]
    steps = follow_traffic(network, np.concatenate([initial[:1], repaired]))
    assert len(steps) <= 12
    rtts_ms = np.floor(1000 * network.rtts_s)[:, :, None, None]
    for placement in settled, steps[-1]:
        assert np.where(placement, rtts_ms, np.inf).min(1).max(2).sum(1).mean() < 1.05 * min_wait_ms
        assert count_sent_rows(network, placement) < 0.87 * count_sent_rows(network, initial)
    shifted_popularity = 0.7 * HOT_POPULARITY + 0.3 * create_skewed_popularity(seed=1)
    assert len(follow_traffic(network, settled, QUICK_MOVE_COUNT, shifted_popularity)) == 1
