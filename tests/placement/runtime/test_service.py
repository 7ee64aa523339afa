import asyncio
import time

import msgspec
import numpy as np
import pytest

from stickymoe.placement.runtime.loader import ExpertLoader, compute_load_time_s
from stickymoe.placement.runtime.messages import ASSIGN_EXPERTS, encode_mask
from stickymoe.placement.runtime.neighborhood import Neighborhood
from tests.support.configs import create_topology
from tests.support.placement import (
    MODEL_CONFIG,
    REPLICATING_SITE_FIELDS,
    create_skewed_popularity,
    load_scenario,
    start_placement_cluster,
)
from tests.support.waiting import wait_until

EDGE_LIMITS = {"expert_slots": 384, "max_experts_per_layer": 32}
METRO = create_topology(5, EDGE_LIMITS, {"rtt_ms": 3})
NO_REPLANNING_INTERVAL_S = 3600


@pytest.fixture(autouse=True)
def assert_no_errors_logged(caplog):
    yield
    assert not [record for record in caplog.get_records("call") if record.levelname == "ERROR"]


async def assign_experts(cluster, node, mask):
    return await cluster.transports[node].call(node, ASSIGN_EXPERTS, encode_mask(mask), 30)


async def test_coverage_is_repaired_after_the_coordinator_dies_and_restored_on_return(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        await cluster.stop_node("edge-1-0")
        assert not cluster.get_experts().all()
        await wait_until(cluster.has_current_tables)
        assert cluster.get_experts().all()

        await cluster.start_node("edge-1-0")
        await wait_until(lambda: "edge-1-0" in cluster.dispatchers["edge-5-0"].peer_experts)
        await cluster.wait_until_stable()
        await wait_until(cluster.has_current_tables)
        assert cluster.services["edge-1-0"].get_local_experts().sum() == 384


async def test_backup_group_serves_until_a_group_can_repair_itself(tmp_path):
    topology = load_scenario("two-metros")
    async with start_placement_cluster(tmp_path, topology, replan_interval_s=2) as cluster:
        for node in ("cloud-e-0", "edge-b4-0", "edge-b5-0"):
            await cluster.stop_node(node)
        await wait_until(cluster.has_current_tables)
        assert not cluster.get_experts("edge-b").all()
        await cluster.start_node("edge-b5-0")
        await wait_until(lambda: cluster.get_experts("edge-b").all())


async def test_partitioned_site_has_no_forecast_while_the_rest_repair(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        cluster.transports["edge-3-0"].set_blocked_sites(["edge-1", "edge-2", "edge-4", "edge-5"])
        await wait_until(lambda: cluster.services["edge-3-0"].get_forecast() is None)
        await wait_until(lambda: "edge-3-0" not in cluster.dispatchers["edge-2-0"].peer_experts)
        await wait_until(cluster.services["edge-2-0"].get_forecast)
        cluster.transports["edge-3-0"].set_blocked_sites([])
        await wait_until(cluster.has_current_tables)


async def test_hot_experts_are_replicated_within_the_limits_of_multi_node_sites(tmp_path):
    topology = create_topology(3, REPLICATING_SITE_FIELDS | {"node_count": 2}, {"rtt_ms": 3})
    popularity = create_skewed_popularity()

    def compute_local_share():
        masks = [dispatcher.local_experts for dispatcher in cluster.dispatchers.values()]
        return (np.array(masks) * popularity).sum(2).mean()

    def has_equal_siblings():
        return np.array_equal(cluster.get_experts("edge-2-0"), cluster.get_experts("edge-2-1"))

    async with start_placement_cluster(tmp_path, topology) as cluster:
        initial_share = compute_local_share()
        cluster.dispatchers["edge-3-1"].routing_counts += (popularity * 1e6).astype(np.int64)
        await wait_until(lambda: compute_local_share() > initial_share + 0.04)
        await cluster.wait_until_stable()

        await cluster.stop_node("edge-2-1")
        await cluster.start_node("edge-2-1")
        await wait_until(has_equal_siblings)
        await wait_until(cluster.has_current_tables)


async def test_prompts_alone_update_the_popularity_of_all_but_the_last_layer(tmp_path, monkeypatch):
    popularity, hottest_experts = create_skewed_popularity(), []

    def record_problem(problem, _policy, current, _move_count, _seed):
        hottest_experts[:] = problem.popularity[:-1].argmax(1)
        return current

    async with start_placement_cluster(tmp_path, METRO) as cluster:
        monkeypatch.setattr(
            "stickymoe.placement.runtime.coordinator.replan_placement", record_problem
        )
        counts = (popularity[:-1] * 1e6).astype(np.int64)
        cluster.dispatchers["edge-3-0"].routing_counts[:-1] += counts
        await wait_until(lambda: hottest_experts == counts.argmax(1).tolist())


async def test_steady_traffic_causes_no_search(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.placement.runtime.telemetry._MIN_RTT_DEVIATION_S", np.inf)
    move_counts = []

    def record_search(_problem, _policy, current, move_count, _seed):
        move_counts.append(move_count)
        dispatcher.routing_counts += (popularity * 1e6).astype(np.int64)
        return current

    async with start_placement_cluster(tmp_path, METRO) as cluster:
        dispatcher, popularity = cluster.dispatchers["edge-3-0"], create_skewed_popularity()
        monkeypatch.setattr(
            "stickymoe.placement.runtime.coordinator.replan_placement", record_search
        )
        await wait_until(lambda: any(move_counts) and not any(move_counts[-3:]))
        popularity = create_skewed_popularity(seed=1)
        move_counts.clear()
        await wait_until(lambda: any(move_counts))


async def test_other_sites_stop_depending_on_a_slow_site(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        for dispatcher in cluster.dispatchers.values():
            dispatcher.peer_latencies_s = dict.fromkeys(cluster.configs, 0.004) | {"edge-4-0": 1.0}
        fast_sites = ["edge-1", "edge-2", "edge-3", "edge-5"]
        await wait_until(lambda: np.any(list(map(cluster.get_experts, fast_sites)), 0).all(), 60)
        assert cluster.services["edge-1-0"].get_forecast().meets_slo


async def test_forecast_follows_measured_round_trips(tmp_path):
    topology = create_topology(3, link_fields={"rtt_ms": 200}, emulate_links=False)
    async with start_placement_cluster(tmp_path, topology) as cluster:
        await wait_until(lambda: cluster.services["edge-1-0"].get_forecast().prefill_s < 2)


async def test_concurrent_assignments_cannot_drop_the_last_copy(tmp_path):
    topology = create_topology()
    async with start_placement_cluster(tmp_path, topology, NO_REPLANNING_INTERVAL_S) as cluster:
        empty_mask = ~cluster.get_experts()
        assignments = (assign_experts(cluster, node, empty_mask) for node in cluster.configs)
        assert not all(await asyncio.gather(*assignments))
        assert cluster.get_experts().all()


async def test_sibling_blocks_a_load_until_it_has_dropped(tmp_path):
    topology = create_topology(3, {"node_count": 2})
    policies = msgspec.structs.replace(topology.policies, placement="striped")
    topology = msgspec.structs.replace(topology, policies=policies)
    async with start_placement_cluster(tmp_path, topology, NO_REPLANNING_INTERVAL_S) as cluster:
        await cluster.services["edge-1-0"].close()
        held = cluster.get_experts("edge-2")
        assigned = ~held | (held.cumsum(1) <= 32)
        assert not await assign_experts(cluster, "edge-2-0", assigned)
        assert await assign_experts(cluster, "edge-2-1", assigned)
        start_time = time.monotonic()
        assert await assign_experts(cluster, "edge-2-0", assigned)
        assert time.monotonic() - start_time >= compute_load_time_s(MODEL_CONFIG, (~held).sum())


async def test_siblings_that_cannot_reach_each_other_keep_their_sites_limits(tmp_path, monkeypatch):
    topology = create_topology(5, EDGE_LIMITS | {"node_count": 2})
    drop_experts = ExpertLoader._drop_experts

    async def drop_experts_slowly(loader, dropped):
        await asyncio.sleep(loader._neighborhood.node_name.endswith("-1"))
        await drop_experts(loader, dropped)

    async with start_placement_cluster(tmp_path, topology) as cluster:
        monkeypatch.setattr(ExpertLoader, "_drop_experts", drop_experts_slowly)
        monkeypatch.setattr(Neighborhood, "get_siblings", lambda _neighborhood: [])
        for node in ("edge-4-0", "edge-4-1"):
            await cluster.stop_node(node)
        assert not cluster.get_experts().all()
        await wait_until(lambda: cluster.get_experts().all())


async def test_spokes_relay_through_the_hub_while_it_is_alive(tmp_path):
    async with start_placement_cluster(tmp_path, load_scenario("hub-and-spoke"), 10) as cluster:
        relays = cluster.dispatchers["spoke-1-0"].relays
        await wait_until(lambda: relays == {f"spoke-{index}-0": "hub-0" for index in range(2, 6)})
        await cluster.stop_node("hub-0")
        await wait_until(lambda: "hub-0" not in relays.values())
