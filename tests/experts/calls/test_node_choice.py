"""Each request chooses among the nodes of a site, on emulated links and on real ones."""

import asyncio
import contextlib

import numpy as np
import pytest

from stickymoe.experts.calls.node_choice import choose_nodes
from tests.support.configs import create_topology
from tests.support.engines import (
    EXPERT_SHAPE,
    apply_placement,
    assert_matches_reference,
    create_request,
    start_engines,
)
from tests.support.waiting import wait_until

ALL_EXPERTS = np.ones(EXPERT_SHAPE, np.bool_)
REQUEST = create_request("key", 40, max_tokens=30)


@contextlib.asynccontextmanager
async def start_home_and_holders(root, link_fields=None, **topology_fields):
    """Yield a home without experts, and the two nodes of the only site that has any."""
    topology = create_topology(3, {"node_count": 2}, link_fields, **topology_fields)
    async with start_engines(root, topology) as nodes:
        await apply_placement(nodes, [ALL_EXPERTS & (node in nodes[2:4]) for node in nodes])
        yield nodes[0], nodes[2:4]


def get_peer(home, node):
    dispatcher = home.engine.dispatcher
    return dispatcher.exchange.peers[dispatcher.get_peer_index(node.name)]


def count_served_batches(node):
    return node.engine.get_statistics()["served_batches"]


@pytest.mark.parametrize("emulate_links", [True, False])
@pytest.mark.parametrize("stalled_index", [0, 1])
async def test_a_stalled_node_gets_few_requests_until_it_answers_again(
    tmp_path, emulate_links, stalled_index
):
    async with start_home_and_holders(tmp_path, emulate_links=emulate_links) as (home, holders):
        stalled, other = holders[stalled_index], holders[1 - stalled_index]
        stalled.transport.get_link_state("edge-1").is_blocked = True
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        counters = home.engine.get_statistics()
        reissue_count = counters["timed_out_requests"] + counters["hedged_requests"]
        assert reissue_count < count_served_batches(other) / 4

        stalled.transport.get_link_state("edge-1").is_blocked = False
        async with asyncio.timeout(60):
            while not get_peer(home, stalled).last_response_ns:
                await home.generate(REQUEST)
        other.transport.get_link_state("edge-1").is_blocked = True
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        assert count_served_batches(stalled) > 0


@pytest.mark.parametrize("field", ["latency_ns", "deviation_ns", "pending_cost_ns"])
async def test_the_node_with_the_least_expected_wait_is_chosen(tmp_path, field):
    async with start_home_and_holders(tmp_path) as (home, holders):
        dispatcher = home.engine.dispatcher
        indices = [dispatcher.get_peer_index(node.name) for node in holders]
        for index in indices:
            dispatcher.exchange.peers[index].next_hop_index = index
        for slow_index, expected_index, value in ((*indices, 10**6), (*indices[::-1], 10**7)):
            dispatcher.exchange.peers[slow_index].set_fields(**{field: value})
            reachable_peers = sum(1 << index for index in indices)
            assert choose_nodes(dispatcher.exchange, reachable_peers) == 1 << expected_index


async def test_a_node_that_lacks_an_expert_is_bypassed_for_it(tmp_path):
    async with start_home_and_holders(tmp_path) as (home, holders):
        for parity, node in enumerate(holders):
            mask = np.indices(EXPERT_SHAPE)[1] % 2 == parity
            node.engine.dispatcher.set_local_experts(mask)
            home.engine.dispatcher.set_peer_experts(node.name, mask)
        request = create_request("key", 300)  # A shorter prompt may be copied, and then refused.
        assert_matches_reference(request, await home.generate(request))
        assert home.engine.get_statistics()["refused_requests"] == 0


@pytest.mark.parametrize(
    ("prompt_length", "bandwidth_mbps", "is_copied"),
    [(20, 10_000, True), (300, 10_000, False), (20, 4, False)],
)
async def test_a_short_first_pass_is_copied_on_a_jittery_link_with_room(
    tmp_path, prompt_length, bandwidth_mbps, is_copied
):
    request = create_request("key", prompt_length, max_tokens=1)
    link_fields = {"rtt_ms": 2, "jitter_ms": 5, "bandwidth_mbps": bandwidth_mbps}
    async with start_home_and_holders(tmp_path, link_fields) as (home, holders):
        home.engine.dispatcher.sample_link_utilization()
        assert_matches_reference(request, await home.generate(request))
        # The last layer's request has one row, whose copy is cheap even on the thin link.
        assert (home.engine.get_statistics()["copied_requests"] > 1) == is_copied
        await wait_until(lambda: not any(get_peer(home, n).pending_cost_ns for n in holders))


async def test_link_utilization_is_of_the_nodes_share_and_the_busier_direction(
    tmp_path, monkeypatch
):
    async with start_home_and_holders(tmp_path, {"bandwidth_mbps": 8}) as (home, holders):
        dispatcher = home.engine.dispatcher
        dispatcher.sample_link_utilization()
        for node in holders:
            channel = dispatcher.exchange.channels[dispatcher.get_peer_index(node.name)]
            channel.set_fields(sent_bytes=100_000, received_bytes=200_000)
        with monkeypatch.context() as patch:
            end_ns = dispatcher._link_sample_ns + 10**9
            patch.setattr("time.monotonic_ns", lambda: end_ns)
            assert dispatcher.sample_link_utilization() == pytest.approx(0.8)
        assert not get_peer(home, holders[0]).has_spare_bandwidth
        dispatcher._link_sample_ns = 0
