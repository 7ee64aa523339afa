"""Handover, standby copies and drain between real nodes. Replies must equal the reference."""

import asyncio

from stickymoe.dialogues.standby import MAX_REBUILD_TOKENS
from stickymoe.schema import TurnRequest
from tests.support.cluster import TIMEOUT_S, run_cluster
from tests.support.commands import assert_equal_to_reference, run_command
from tests.support.configs import create_nearest_home_topology, create_topology

NEXT_REQUEST = TurnRequest(message="and then?", max_tokens=16, ignore_eos=True)
GOSSIP_DELAY_S = 2.0


async def wait_for_cache_usage(cluster, sites, predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not any([predicate((await cluster.get_status(site))["kv_cache"]) for site in sites]):
            await asyncio.sleep(0.02)


async def test_a_home_without_kv_memory_hands_over_a_spilled_dialogue(tmp_path):
    topology = create_topology(3, {"kv_memory_mib": 8}, {"rtt_ms": 2}, max_context_tokens=9000)
    filler_request = TurnRequest(message="x", max_tokens=8900, ignore_eos=True)
    with run_cluster(tmp_path, topology) as cluster:
        async with cluster.connect("edge-1") as client:
            first = await client.put_turn("a", 0, TurnRequest(message="abc " * 300, max_tokens=8))
            await wait_for_cache_usage(cluster, ["edge-1"], lambda usage: usage["written_bytes"])
            filler = asyncio.create_task(client.put_turn("filler", 0, filler_request))
            await wait_for_cache_usage(cluster, ["edge-1"], lambda usage: usage["lease_count"])
            assert (await cluster.get_status("edge-1"))["load"]["memory_pressure"] > 0.9
            second = await client.put_turn("a", 1, NEXT_REQUEST)
            filler.cancel()
            dialogue = await client.get_dialogue("a")
    assert first.home != second.home and second.usage.cached_tokens > 1200
    assert_equal_to_reference([dialogue])


async def test_a_long_dialogue_resumes_from_its_standby_copy(tmp_path):
    request = TurnRequest(message="abc " * (MAX_REBUILD_TOKENS // 4), max_tokens=8)
    with run_cluster(tmp_path, create_topology(3)) as cluster:
        async with cluster.connect() as client:
            first = await client.put_turn("a", 0, request)
            other_sites = set(cluster.sites) - {first.home}
            await wait_for_cache_usage(cluster, other_sites, lambda usage: usage["written_bytes"])
            await cluster.wait_until_caught_up()
            cluster.kill(first.home)
            second = await client.put_turn("a", 1, NEXT_REQUEST)
            dialogue = await client.get_dialogue("a")
    assert second.usage.cached_tokens > MAX_REBUILD_TOKENS
    assert_equal_to_reference([dialogue])


async def test_drain_after_a_restart_moves_the_recovered_caches(tmp_path):
    request = TurnRequest(message="abc " * 300, max_tokens=8)
    dialogue_ids = [f"d{number}" for number in range(8)]
    with run_cluster(tmp_path, create_nearest_home_topology(3)) as cluster:
        async with cluster.connect("edge-1") as client:
            turns = [await client.put_turn(name, 0, request) for name in dialogue_ids]
        assert {turn.home for turn in turns} == {"edge-1"}
        await cluster.stop("edge-1")
        await cluster.restart("edge-1")
        await cluster.wait_until_caught_up()
        arguments = "drain", "edge-1", "--cluster", cluster.cluster_file
        result = await asyncio.to_thread(run_command, *arguments)
        assert "is drained: 8 dialogues moved, 0 remaining" in result.stdout
        cluster.kill("edge-1")
        async with cluster.connect() as client:
            turns = [await client.put_turn(name, 1, NEXT_REQUEST) for name in dialogue_ids]
            dialogues = [await client.get_dialogue(name) for name in dialogue_ids]
    assert all(turn.usage.cached_tokens > 1200 for turn in turns)
    assert_equal_to_reference(dialogues)


async def test_a_turn_that_a_stopping_home_redirects_loads_its_cache_from_it(tmp_path):
    filler_request = TurnRequest(message="x", max_tokens=20_000, ignore_eos=True)
    with run_cluster(tmp_path, create_topology(4)) as cluster:
        async with cluster.connect("edge-1") as client, cluster.connect("edge-2") as other_client:
            first = await client.put_turn("a", 0, TurnRequest(message="abc " * 300, max_tokens=8))
            filler = asyncio.create_task(client.put_turn("filler", 0, filler_request))
            await wait_for_cache_usage(cluster, ["edge-1"], lambda usage: usage["lease_count"])
            stop_task = asyncio.create_task(cluster.stop("edge-1"))
            await asyncio.sleep(GOSSIP_DELAY_S)
            second = await other_client.put_turn("a", 1, NEXT_REQUEST)
            filler.cancel()
            await stop_task
            dialogue = await other_client.get_dialogue("a")
    assert first.home == "edge-1" != second.home and second.usage.cached_tokens > 1200
    assert_equal_to_reference([dialogue])
