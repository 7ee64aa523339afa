import msgspec
import numpy as np
import pytest

from stickymoe.config.policies import Policies
from stickymoe.placement.planning.forecast import compute_forecast
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import plan_placement
from stickymoe.placement.planning.problem import COHORT_ROW_COUNT
from tests.support.configs import create_topology
from tests.support.placement import MODEL_CONFIG, create_skewed_popularity, load_scenario

POPULARITY = create_skewed_popularity()


def plan_scenario(name, model_config=MODEL_CONFIG, **policies):
    topology = load_scenario(name, **policies)
    network = Network.from_topology(topology, model_config, topology.sites)
    return network, plan_placement(network.create_problem(POPULARITY, has_backup=False), "eplb")


@pytest.mark.parametrize("top_k", [1, 2, 8])
def test_forecast_matches_sampled_routing(top_k):
    model_config = msgspec.structs.replace(MODEL_CONFIG, num_experts_per_tok=top_k)
    network, placement = plan_scenario("one-metro", model_config)
    expert_delays_s = np.where(placement, network.rtts_s[0, :, None, None], np.inf).min(0)
    noise = np.random.default_rng(0).gumbel(size=(100 * COHORT_ROW_COUNT, *POPULARITY.shape))
    topk_ids = np.argsort(np.log(POPULARITY) + noise)[..., -top_k:]
    waits_s = np.take_along_axis(expert_delays_s[None], topk_ids, 2).max(2)
    gaps_s = np.sort(waits_s.sum(1))
    cohort_gaps_s = waits_s.reshape(100, COHORT_ROW_COUNT, -1).max(1).sum(1)

    call_shares = (topk_ids[..., None] == np.arange(model_config.num_experts)).mean((0, 2))
    forecast = compute_forecast(network, placement, call_shares, 0)
    assert forecast.token_gap_s == pytest.approx(gaps_s.mean(), rel=0.04)
    assert forecast.tail_token_gap_s == pytest.approx(gaps_s[-len(gaps_s) // 10 :].mean(), rel=0.04)
    assert forecast.cohort_token_gap_s == pytest.approx(cohort_gaps_s.mean(), rel=0.04)
    assert forecast.remote_waits_per_token == pytest.approx((waits_s > 0).sum(1).mean(), rel=0.04)


def test_missing_expert_gives_no_forecast():
    network, placement = plan_scenario("one-metro")
    placement[:, 3, 5] = False
    assert compute_forecast(network, placement, POPULARITY, 0) is None


def test_home_with_every_expert_never_waits():
    network, placement = plan_scenario("one-metro")
    placement[2] = True
    forecast = compute_forecast(network, placement, POPULARITY, 2)
    assert msgspec.structs.astuple(forecast) == pytest.approx((True, *[0] * 6, False), abs=1e-9)


def test_home_with_every_expert_but_too_few_cores_misses_the_slo():
    model_config = msgspec.structs.replace(MODEL_CONFIG, hidden_size=2048, num_experts_per_tok=8)
    network, placement = plan_scenario("one-metro", model_config)
    placement[2] = True
    assert not compute_forecast(network, placement, POPULARITY, 2).meets_slo


def test_distant_cloud_meets_the_slo_only_with_prefill_peers():
    def forecast_cloud(**policies):
        network, placement = plan_scenario("two-metros", **policies)
        home = [site.name for site in network.sites].index("cloud-e")
        placement[:] = True
        # Single rows are nearly always local, but a chunk calls a missing expert in each layer.
        placement[home] = np.sort(POPULARITY)[:, [5]] < POPULARITY
        return compute_forecast(network, placement, POPULARITY, home)

    assert not forecast_cloud(parallel_prefill=False).meets_slo
    assert forecast_cloud().meets_slo and forecast_cloud().needs_prefill_peers


def test_relays_avoid_thin_links_only():
    network, placement = plan_scenario("thin-link")
    direct_network, _ = plan_scenario("thin-link", gather="home")
    assert network.choose_relays(0) == {}
    assert network.choose_relays(1) == dict.fromkeys(["edge-a3", "edge-a4", "edge-a5"], "edge-a1")
    assert direct_network.choose_relays(1) == {}
    relayed = compute_forecast(network, placement, POPULARITY, 1)
    direct = compute_forecast(direct_network, placement, POPULARITY, 1)
    assert relayed.prefill_s < direct.prefill_s
    assert relayed.sent_rows_per_token < direct.sent_rows_per_token


def test_full_mesh_of_fast_links_has_no_relays():
    network, _ = plan_scenario("two-metros")
    assert not any(network.choose_relays(home) for home in range(len(network.sites)))


@pytest.mark.parametrize("seed", range(20))
def test_relays_are_direct_peers_and_never_loop(seed):
    sites = create_topology(8).sites
    rtts_s = np.random.default_rng(seed).exponential(0.01, (8, 8)) * (1 - np.eye(8))
    first_hops, _ = Network(sites, rtts_s, 0 * rtts_s, MODEL_CONFIG, Policies()).choose_paths()
    assert np.array_equal(np.take_along_axis(first_hops, first_hops, 1), first_hops)
    positions = first_hops
    for _ in sites:
        positions = np.take_along_axis(first_hops, positions, 0)
    assert (positions == np.arange(8)).all()
