"""Which nodes of each site a node calls."""

from types import SimpleNamespace

import numpy as np
import pytest

from stickymoe.placement.interface import MAX_PEER_COUNT
from stickymoe.placement.runtime.messages import encode_mask
from stickymoe.placement.runtime.peer_table import PeerTable
from tests.support.configs import create_topology
from tests.support.placement import (
    MASK_SHAPE,
    MODEL_CONFIG,
    RecordingDispatcher,
    start_placement_cluster,
)
from tests.support.waiting import wait_until


def list_called_nodes(dispatcher):
    return sorted(name for name, mask in dispatcher.peer_experts.items() if mask.any())


def create_table(group_size, backup_size, node_count):
    topology = create_topology(group_size + backup_size, {"node_count": node_count})
    neighborhood = SimpleNamespace(
        topology=topology,
        model_config=MODEL_CONFIG,
        site=topology.sites[0],
        group=topology.sites[:group_size],
        node_name="edge-1-0",
        get_peer_sites=lambda: list(topology.sites[1:]),
        get_live_nodes=lambda site: [f"{site.name}-{index}" for index in range(node_count)],
        is_alive=lambda _node: True,
    )
    inventory = SimpleNamespace(served=encode_mask(np.ones(MASK_SHAPE, bool)))
    dispatcher = RecordingDispatcher(on_local_change=None)
    exchange = SimpleNamespace(get_inventory=lambda _node: inventory)
    table = PeerTable(neighborhood, exchange, dispatcher)
    table.update_dispatcher({})
    return table, dispatcher


@pytest.mark.parametrize(
    ("group_size", "backup_size", "candidate_count"),
    [(6, 5, 4), (12, 12, 4), (20, 12, 2), (31, 31, 1)],
)
def test_every_site_has_a_candidate_within_the_peer_limit(group_size, backup_size, candidate_count):
    table, dispatcher = create_table(group_size, backup_size, node_count=6)
    expected_counts = [candidate_count] * (group_size - 1) + [1] * backup_size
    assert list(map(len, table.peers.values())) == expected_counts
    assert len(list_called_nodes(dispatcher)) == sum(expected_counts)
    assert len(dispatcher.peer_experts) == min(sum(expected_counts) + 5, MAX_PEER_COUNT)


async def test_candidates_start_at_the_callers_index_and_follow_losses(tmp_path):
    async with start_placement_cluster(tmp_path, create_topology(3, {"node_count": 5})) as cluster:
        caller = cluster.dispatchers["edge-1-1"]

        async def wait_for_nodes(indices):
            expected = [f"edge-2-{index}" for index in indices]
            await wait_until(lambda: list_called_nodes(caller)[:-4] == expected)

        await wait_for_nodes([1, 2, 3, 4])
        await cluster.stop_node("edge-2-1")
        await wait_for_nodes([0, 2, 3, 4])


async def test_both_nodes_of_a_site_follow_a_repair(tmp_path):
    site_fields = {"expert_slots": 384, "max_experts_per_layer": 32, "node_count": 2}
    async with start_placement_cluster(tmp_path, create_topology(5, site_fields)) as cluster:
        for node in ("edge-4-0", "edge-4-1"):
            await cluster.stop_node(node)
        await wait_until(cluster.has_current_tables)
        await cluster.wait_until_stable()
        assert np.array_equal(cluster.get_experts("edge-2-0"), cluster.get_experts("edge-2-1"))
