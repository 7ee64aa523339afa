"""Coverage is restored around a blocked expert port, and while nodes' topologies differ."""

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.config.policies import Policies
from tests.support.configs import create_topology
from tests.support.placement import start_placement_cluster
from tests.support.waiting import wait_until

# Any three of the four sites can hold the model.
METRO = create_topology(4, {"expert_slots": 600, "max_experts_per_layer": 32}, {"rtt_ms": 3})
REPAIR_TIMEOUT_S = 60


def can_call_every_expert(dispatcher):
    names = dispatcher.peer_experts.keys() - dispatcher.unconnected_nodes
    return np.any([dispatcher.local_experts, *map(dispatcher.peer_experts.get, names)], 0).all()


async def restart_node(cluster, name, topology):
    await cluster.stop_node(name)
    cluster.configs[name] = replace(cluster.configs[name], topology=topology)
    await cluster.start_node(name)


async def wait_for_repair(cluster):
    await wait_until(
        lambda: cluster.get_experts().all() and cluster.has_current_tables(), REPAIR_TIMEOUT_S
    )


@pytest.mark.parametrize("node_count", [1, 2])
async def test_a_node_without_an_expert_connection_is_replaced(tmp_path, node_count):
    sites = (replace(METRO.sites[0], node_count=node_count), *METRO.sites[1:])
    async with start_placement_cluster(tmp_path, replace(METRO, sites=sites)) as cluster:
        caller, blocked = cluster.dispatchers["edge-3-0"], "edge-1-0"
        await wait_until(lambda: blocked in caller.peer_experts)
        dispatchers = cluster.dispatchers.values()
        for dispatcher in dispatchers:
            dispatcher.unconnected_nodes = {blocked}
        await wait_until(lambda: all(map(can_call_every_expert, dispatchers)), REPAIR_TIMEOUT_S)
        await wait_until(lambda: cluster.services["edge-3-0"].list_unconnected_nodes() == [blocked])
        for dispatcher in dispatchers:
            dispatcher.unconnected_nodes = set()
        await wait_until(lambda: np.any(caller.peer_experts.get(blocked)))


async def test_nodes_that_order_the_sites_differently_have_a_coordinator(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        await restart_node(cluster, "edge-1-0", replace(METRO, sites=METRO.sites[::-1]))
        await cluster.stop_node("edge-4-0")
        await wait_for_repair(cluster)


async def test_a_group_repairs_itself_if_its_coordinator_has_joined_another(tmp_path):
    topology = create_topology(5, {"expert_slots": 600, "max_experts_per_layer": 32})
    first, *others = topology.sites
    topology = replace(topology, sites=(replace(first, expert_slots=0), *others))
    async with start_placement_cluster(tmp_path, topology) as cluster:
        neighborhood = cluster.services["edge-1-0"]._neighborhood
        neighborhood.group, neighborhood.other_groups = (neighborhood.site,), [tuple(others)]
        await cluster.stop_node("edge-5-0")
        await wait_for_repair(cluster)


async def test_a_coordinator_plans_within_the_limits_of_a_restarted_node(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        first, second, *others = METRO.sites
        sites = (first, replace(second, expert_slots=360), *others)
        await restart_node(cluster, "edge-2-0", replace(METRO, sites=sites))
        await cluster.stop_node("edge-4-0")
        await wait_for_repair(cluster)


async def test_a_rolling_restart_to_the_striped_policy_keeps_every_expert(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        for name in sorted(cluster.configs):
            await restart_node(
                cluster, name, replace(METRO, policies=Policies(placement="striped"))
            )
            await wait_for_repair(cluster)


async def test_repeated_partitions_leave_one_coordinator(tmp_path):
    async with start_placement_cluster(tmp_path, METRO) as cluster:
        view, transport = cluster.memberships["edge-2-0"], cluster.transports["edge-2-0"]
        for _ in range(2):
            transport.set_blocked_sites(["edge-1"])
            await wait_until(lambda: not view.is_alive("edge-1-0"))
            transport.set_blocked_sites([])
            await wait_until(lambda: view.is_alive("edge-1-0"))
        services = cluster.services.items()
        assert [name for name, s in services if s._neighborhood.is_coordinator()] == ["edge-1-0"]
