"""How placement treats nodes that report that they are slow."""

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.config.policies import Policies
from stickymoe.placement.planning.groups import partition_sites
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.planner import (
    THOROUGH_MOVE_COUNT,
    plan_placement,
    replan_placement,
)
from tests.support.configs import create_topology
from tests.support.placement import MODEL_CONFIG, create_skewed_popularity, start_placement_cluster
from tests.support.waiting import wait_until

SITE_FIELDS = {"expert_slots": 384, "max_experts_per_layer": 32}
"""Four such sites hold exactly one copy of the model."""


async def set_slow(cluster, node, is_slow=True):
    cluster.memberships[node].set_slow(is_slow)
    views = cluster.memberships.values()
    await wait_until(lambda: all(view.is_slow(node) == is_slow for view in views))


def list_callers(cluster, node):
    return [name for name, table in cluster.dispatchers.items() if node in table.peer_experts]


def list_coordinators(cluster):
    return [name for name, s in cluster.services.items() if s._neighborhood.is_coordinator()]


@pytest.mark.parametrize("node", ["edge-1-0", "edge-3-0"], ids=["coordinator", "other-site"])
async def test_slow_site_is_replaced_like_a_lost_one_and_returns_at_once(tmp_path, node):
    async with start_placement_cluster(tmp_path, create_topology(5, SITE_FIELDS)) as cluster:
        others = [name for name in cluster.configs if name != node]
        await set_slow(cluster, node)
        await wait_until(lambda: np.any(list(map(cluster.get_experts, others)), 0).all())
        await wait_until(lambda: not list_callers(cluster, node) and cluster.has_current_tables())
        assert list_coordinators(cluster) == others[:1]
        await set_slow(cluster, node, False)
        await wait_until(lambda: list_callers(cluster, node) == others)
        assert list_coordinators(cluster) == ["edge-1-0"]


async def test_slow_site_serves_experts_while_the_group_needs_its_slots(tmp_path):
    async with start_placement_cluster(tmp_path, create_topology(5, SITE_FIELDS)) as cluster:
        await set_slow(cluster, "edge-3-0")
        await wait_until(lambda: not list_callers(cluster, "edge-3-0"))
        await cluster.stop_node("edge-4-0")
        await wait_until(lambda: len(list_callers(cluster, "edge-3-0")) == 3)
        await wait_until(cluster.has_current_tables)


async def test_slow_site_keeps_serving_a_placement_that_is_never_repaired(tmp_path):
    topology = replace(create_topology(5, SITE_FIELDS), policies=Policies(placement="striped"))
    async with start_placement_cluster(tmp_path, topology) as cluster:
        await set_slow(cluster, "edge-3-0")
        await cluster.wait_until_stable()
        assert len(list_callers(cluster, "edge-3-0")) == 4


async def test_slow_node_of_a_larger_site_is_not_called_but_follows_a_repair(tmp_path):
    topology = create_topology(5, SITE_FIELDS | {"node_count": 2})
    async with start_placement_cluster(tmp_path, topology) as cluster:
        await set_slow(cluster, "edge-2-1")
        await wait_until(lambda: not list_callers(cluster, "edge-2-1"))
        for node in ("edge-4-0", "edge-4-1"):
            await cluster.stop_node(node)
        await wait_until(cluster.has_current_tables)
        await cluster.wait_until_stable()
        assert np.array_equal(cluster.get_experts("edge-2-0"), cluster.get_experts("edge-2-1"))


async def test_repeated_partitions_leave_one_coordinator(tmp_path):
    async with start_placement_cluster(tmp_path, create_topology(5, SITE_FIELDS)) as cluster:
        view, transport = cluster.memberships["edge-2-0"], cluster.transports["edge-2-0"]
        for _ in range(2):
            transport.set_blocked_sites(["edge-1"])
            await wait_until(lambda: not view.is_alive("edge-1-0"))
            transport.set_blocked_sites([])
            await wait_until(lambda: view.is_alive("edge-1-0"))
        assert list_coordinators(cluster) == ["edge-1-0"]


def test_sites_without_a_spare_slot_get_no_plan_that_cannot_start():
    topology = create_topology(4, SITE_FIELDS, {"rtt_ms": 3})
    (group,) = partition_sites(topology, MODEL_CONFIG)
    network = Network.from_topology(topology, MODEL_CONFIG, group)
    problem = network.create_problem(create_skewed_popularity(), has_backup=True)
    current = plan_placement(problem, "striped")
    assert replan_placement(problem, "latency", current, THOROUGH_MOVE_COUNT) is current
