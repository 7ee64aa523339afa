"""Expert calls wait for a thin link or a full request pool, instead of flooding it or failing."""

import asyncio
import time

import numpy as np

from tests.support.configs import create_topology
from tests.support.engines import (
    EXPERT_SHAPE,
    assert_matches_reference,
    create_request,
    start_engines,
)
from tests.support.waiting import wait_until

# Peers declare a node dead after 1.1 s without a heartbeat.
MAX_LINK_BACKLOG_NS = 1_000_000_000


async def test_long_prompts_leave_a_thin_link_to_heartbeats_and_short_prompts(tmp_path):
    request = create_request("short", 2, max_tokens=1)
    topology = create_topology(link_fields={"bandwidth_mbps": 2})
    async with start_engines(tmp_path, topology) as nodes:
        links = [
            node.transport.get_link_state(site.name) for node in nodes for site in topology.sites
        ]
        nodes[0].engine.submit(create_request("long", 8000), lambda _token_ids: None)
        await wait_until(lambda: nodes[0].engine.get_statistics()["remote_expert_calls"])
        turn = asyncio.create_task(nodes[0].generate(request))
        while not (await asyncio.wait([turn], timeout=0.01))[0]:
            busy_until_ns = max(link.busy_until_ns for link in links)
            assert busy_until_ns - time.monotonic_ns() < MAX_LINK_BACKLOG_NS
    assert_matches_reference(request, turn.result())


async def test_a_request_is_not_repeated_while_its_connection_may_hold_it(tmp_path):
    request = create_request("key", 4, max_tokens=2)
    async with start_engines(tmp_path, replica_count=3) as (home, holder, other):
        home.engine.dispatcher.set_local_experts(np.zeros(EXPERT_SHAPE, np.bool_))
        home.engine.dispatcher.set_peer_experts(other.name, None)
        holder.transport.set_blocked_sites(["edge-1"])
        turn = asyncio.create_task(home.generate(request))
        await wait_until(lambda: home.engine.get_statistics()["sent_frames"] >= 4)
        assert home.engine.get_statistics()["timed_out_requests"] == 0
        holder.transport.set_blocked_sites([])
        assert_matches_reference(request, await turn)


async def test_an_admitted_turn_waits_for_free_requests(tmp_path):
    request = create_request("key", 4)
    async with start_engines(tmp_path) as (home, *_):
        free_requests = home.engine.dispatcher.exchange.free_requests
        free_count, free_requests.count = free_requests.count, 0
        turn = asyncio.create_task(home.generate(request))
        statistics, ready_batches = home.engine.get_statistics, home.engine._scheduler.ready_batches
        await wait_until(lambda: statistics()["prefill_attention_ns"] and not ready_batches.count)
        await asyncio.wait([turn], timeout=0.2)
        free_requests.count = free_count
        assert_matches_reference(request, await turn)
