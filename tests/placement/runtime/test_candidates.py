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

FAST_S, SLOW_S = 0.0002, 0.02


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


def rotate_candidate(table, dispatcher, slow_nodes):
    nodes = list_called_nodes(dispatcher)
    table.rotate_candidate({node: SLOW_S if node in slow_nodes else FAST_S for node in nodes})
    table.update_dispatcher({})


@pytest.mark.parametrize(("group_size", "backup_size"), [(6, 5), (12, 12), (31, 31)])
def test_every_site_has_a_candidate_within_the_peer_limit(group_size, backup_size):
    table, dispatcher = create_table(group_size, backup_size, node_count=6)
    site_count = group_size - 1 + backup_size
    assert len(table.peers) == site_count
    expected_count = min(site_count + group_size - 1, max(site_count, MAX_PEER_COUNT - 1))
    assert len(list_called_nodes(dispatcher)) == expected_count
    assert len(dispatcher.peer_experts) == min(expected_count + 5, MAX_PEER_COUNT)
    for _ in range(10):
        rotate_candidate(table, dispatcher, dispatcher.peer_experts.keys())
        assert len(list_called_nodes(dispatcher)) == expected_count


def test_a_slow_candidate_is_replaced_by_each_other_node_in_turn():
    table, dispatcher = create_table(3, 0, node_count=4)
    slow_nodes = {"edge-2-0", "edge-2-2"}
    rotate_candidate(table, dispatcher, slow_nodes)
    assert table.peers["edge-2"] == ["edge-2-1", "edge-2-2"]
    assert not dispatcher.peer_experts["edge-2-0"].any()  # Its requests can still be answered.
    for _ in range(3):
        rotate_candidate(table, dispatcher, slow_nodes)
        assert table.peers == {
            "edge-2": ["edge-2-1", "edge-2-3"],
            "edge-3": ["edge-3-0", "edge-3-1"],
        }
    assert dispatcher.peer_experts.keys().isdisjoint(slow_nodes)


def test_a_site_of_two_nodes_keeps_both():
    table, dispatcher = create_table(3, 0, node_count=2)
    rotate_candidate(table, dispatcher, {"edge-2-0"})
    assert table.peers["edge-2"] == ["edge-2-0", "edge-2-1"]


async def test_candidates_start_at_the_callers_index_and_follow_delays_and_losses(tmp_path):
    async with start_placement_cluster(tmp_path, create_topology(3, {"node_count": 3})) as cluster:
        caller = cluster.dispatchers["edge-1-1"]

        async def wait_for_nodes(*suffixes):
            expected = [f"edge-{suffix}" for suffix in suffixes]
            await wait_until(lambda: list_called_nodes(caller) == expected)

        await wait_for_nodes("2-1", "2-2", "3-1", "3-2")
        caller.peer_latencies_s = dict.fromkeys(cluster.configs, FAST_S) | {"edge-3-2": SLOW_S}
        await wait_for_nodes("2-1", "2-2", "3-0", "3-1")
        await cluster.stop_node("edge-2-1")
        await wait_for_nodes("2-0", "2-2", "3-0", "3-1")


async def test_both_nodes_of_a_site_follow_a_repair(tmp_path):
    site_fields = {"expert_slots": 384, "max_experts_per_layer": 32, "node_count": 2}
    async with start_placement_cluster(tmp_path, create_topology(5, site_fields)) as cluster:
        for node in ("edge-4-0", "edge-4-1"):
            await cluster.stop_node(node)
        await wait_until(cluster.has_current_tables)
        await cluster.wait_until_stable()
        assert np.array_equal(cluster.get_experts("edge-2-0"), cluster.get_experts("edge-2-1"))
