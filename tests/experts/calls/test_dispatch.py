import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from stickymoe.config.policies import Policies
from stickymoe.config.topology import LinkRule
from stickymoe.errors import UnavailableError
from stickymoe.experts.exchange.allocation import OUTBOUND_CHANNEL_COUNT
from tests.support.configs import create_topology
from tests.support.engines import (
    EXPERT_SHAPE,
    assert_matches_reference,
    create_request,
    start_engines,
)
from tests.support.waiting import wait_until

NO_EXPERTS = np.zeros(EXPERT_SHAPE, np.bool_)
REQUEST = create_request("key", 40, max_tokens=100)


async def start_generation(node):
    """Return a generation that has streamed its fifth token."""
    token_ids = []
    generation = node.engine.submit(REQUEST, token_ids.extend)
    await wait_until(lambda: len(token_ids) >= 5)
    return generation


@pytest.mark.parametrize("hedging", [True, False])
async def test_calls_to_a_silent_peer_are_rerouted(tmp_path, hedging):
    topology = create_topology(policies=Policies(hedging=hedging))
    async with start_engines(tmp_path, topology, replica_count=2) as (home, silent, backup):
        home.engine.dispatcher.set_peer_experts(backup.name, NO_EXPERTS)
        generation = await start_generation(home)
        silent.transport.set_blocked_sites(["edge-1"])
        await asyncio.sleep(0.1)
        backup.engine.dispatcher.set_local_experts(~NO_EXPERTS)
        home.engine.dispatcher.set_peer_experts(backup.name, ~NO_EXPERTS)
        assert_matches_reference(REQUEST, await generation.wait())
        assert home.engine.get_statistics()["timed_out_requests"] > 0


@pytest.mark.parametrize(
    ("backup_rtt_ms", "counter_name"), [(10, "hedged_requests"), (60, "timed_out_requests")]
)
async def test_a_late_call_is_hedged_only_to_a_holder_near_enough(
    tmp_path, backup_rtt_ms, counter_name
):
    topology = create_topology()
    backup_link = LinkRule(between=("edge-1", "edge-3"), rtt_ms=backup_rtt_ms)
    topology = replace(topology, links=(*topology.links, backup_link))
    request = create_request("key", 4, max_tokens=2)
    async with start_engines(tmp_path, topology, replica_count=3) as (home, silent, _):
        home.engine.dispatcher.set_local_experts(NO_EXPERTS)
        home.engine.dispatcher.exchange.hedge_credit = 1.0
        silent.transport.set_blocked_sites(["edge-1"])
        assert_matches_reference(request, await home.generate(request))
        assert home.engine.get_statistics()[counter_name] > 0


async def test_refused_calls_are_rerouted(tmp_path):
    async with start_engines(tmp_path, replica_count=3) as (home, *peers):
        home.engine.dispatcher.set_local_experts(NO_EXPERTS)
        for parity, peer in enumerate(peers):
            peer.engine.dispatcher.set_local_experts(np.indices(EXPERT_SHAPE)[0] % 2 == parity)
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        assert home.engine.get_statistics()["refused_requests"] > 0


async def test_result_names_only_the_sites_whose_outputs_were_used(tmp_path):
    async with start_engines(tmp_path, replica_count=3) as (home, first, second):
        dispatcher = home.engine.dispatcher
        assert (await home.generate(REQUEST)).expert_sites == ("edge-1",)

        dispatcher.set_local_experts(NO_EXPERTS)
        dispatcher.set_peer_experts(second.name, None)

        def replace_peer(_token_ids):
            dispatcher.set_peer_experts(first.name, None)
            dispatcher.set_peer_experts(second.name, ~NO_EXPERTS)

        result = await home.engine.submit(REQUEST, replace_peer).wait()
        assert result.expert_sites == ("edge-2", "edge-3")

        first.engine.dispatcher.set_local_experts(NO_EXPERTS)  # Refuses every request.
        dispatcher.set_peer_experts(first.name, ~NO_EXPERTS)
        prefill_only = create_request("other", 600, max_tokens=1)
        assert (await home.generate(prefill_only)).expert_sites == ("edge-3",)


async def test_duplicate_responses_count_once(tmp_path):
    topology = create_topology(4, link_fields={"rtt_ms": 3, "loss_percent": 5})
    requests = [create_request(f"key-{seed}", 100, seed=seed) for seed in range(8)]
    async with start_engines(tmp_path, topology, replica_count=2) as nodes:
        results = await asyncio.gather(*map(nodes[0].generate, requests))
        assert nodes[0].engine.get_statistics()["hedged_requests"] > 0
        assert nodes[1].engine.get_statistics()["duplicate_responses"] > 0
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)


@pytest.mark.parametrize(("loss_percent", "expected_count"), [(0.05, 1), (1, 8)])
async def test_requests_rotate_over_connections_on_lossy_links(
    tmp_path, loss_percent, expected_count
):
    topology = create_topology(link_fields={"rtt_ms": 1, "loss_percent": loss_percent})
    async with start_engines(tmp_path, topology) as (home, *peers):
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        channels = home.engine.dispatcher.exchange.channels
        used_count = sum(
            channels[index].last_flush_ns > 0 for index in range(OUTBOUND_CHANNEL_COUNT)
        )
    assert used_count == expected_count * len(peers)


@pytest.mark.parametrize(
    ("loss_percent", "bandwidth_mbps", "is_duplicated"),
    [(1, 1000, True), (0.05, 1000, False), (1, 100, False)],
)
async def test_responses_are_duplicated_on_lossy_links_with_spare_bandwidth(
    tmp_path, loss_percent, bandwidth_mbps, is_duplicated
):
    link_fields = {"rtt_ms": 3, "loss_percent": loss_percent, "bandwidth_mbps": bandwidth_mbps}
    request = create_request("key", 100, max_tokens=2)
    async with start_engines(tmp_path, create_topology(link_fields=link_fields)) as nodes:
        for result in await asyncio.gather(*(node.generate(request) for node in nodes)):
            assert_matches_reference(request, result)
        assert (nodes[0].engine.get_statistics()["duplicate_responses"] > 0) == is_duplicated


async def test_losing_the_last_replica_is_an_explicit_error(tmp_path):
    async with start_engines(tmp_path) as (home, peer, _):
        generation = await start_generation(home)
        peer.transport.set_blocked_sites(["edge-1"])
        with pytest.raises(UnavailableError, match="no reachable replica"):
            await generation.wait()
        peer.transport.set_blocked_sites([])
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        home.engine.dispatcher.set_peer_experts(peer.name, None)
        with pytest.raises(UnavailableError, match="no reachable replica"):
            home.engine.submit(REQUEST, lambda _token_ids: None)


async def test_relay_gathers_calls_for_a_peer_that_the_home_cannot_reach(tmp_path):
    async with start_engines(tmp_path) as (home, relay, target):
        home.transport.set_blocked_sites(["edge-3"])
        home.engine.dispatcher.set_relay(target.name, relay.name)
        assert_matches_reference(REQUEST, await home.generate(REQUEST))
        assert target.engine.get_statistics()["served_expert_calls"] > 0


async def test_expert_frames_are_never_delivered_early(tmp_path):
    topology = create_topology(link_fields={"rtt_ms": 4}, policies=Policies(speculation="off"))
    async with start_engines(tmp_path, topology, replica_count=3) as (home, *_):
        home.engine.dispatcher.set_local_experts(NO_EXPERTS)
        await home.generate(create_request("key", 4, max_tokens=6))
        statistics = home.engine.get_statistics()
    assert statistics["remote_waits"] == 5 * 24
    assert statistics["decode_latency_ns"] >= 5 * 24 * 4_000_000


async def test_holder_is_reachable_only_once_its_connection_or_its_relay_is_open(tmp_path):
    async with start_engines(tmp_path) as (home, holder, relay):
        dispatcher = home.engine.dispatcher
        assert dispatcher.can_reach_every_expert()
        channel_count = dispatcher.exchange.open_channels.count
        dispatcher.set_peer_experts(holder.name, None)
        await wait_until(lambda: dispatcher.exchange.open_channels.count < channel_count)

        dispatcher.set_peer_experts(holder.name, ~NO_EXPERTS)
        assert dispatcher.has_full_coverage and not dispatcher.can_reach_every_expert()
        dispatcher.set_relay(holder.name, relay.name)
        assert dispatcher.can_reach_every_expert()
        dispatcher.set_relay(holder.name, None)
        await wait_until(dispatcher.can_reach_every_expert)


async def test_min_latency_covers_only_the_calls_since_it_was_last_read(tmp_path):
    rtt_s = 0.004
    topology = create_topology(link_fields={"rtt_ms": 1000 * rtt_s})
    async with start_engines(tmp_path, topology) as (home, peer, _):
        dispatcher = home.engine.dispatcher
        assert dispatcher.pop_peer_min_latency_s("unknown-0") is None
        for key in "ab":
            await home.generate(create_request(key, 4, max_tokens=4))
            await asyncio.sleep(0.5)  # The last probes return.
            latency_s = dispatcher.pop_peer_min_latency_s(peer.name)
            assert 0.9 * rtt_s <= latency_s <= dispatcher.get_peer_latency_s(peer.name)
            assert dispatcher.pop_peer_min_latency_s(peer.name) is None
