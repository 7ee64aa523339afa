"""A lease grows with its reply, and a turn that must pause for memory gives the same reply."""

import asyncio

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from tests.support.configs import create_topology
from tests.support.engines import assert_matches_reference, create_request, start_engines
from tests.support.waiting import wait_until

# Nine blocks of 256 tokens, on a node that holds every expert.
TOPOLOGY = create_topology(site_fields={"kv_memory_mib": 2}, max_context_tokens=2304)


async def test_a_large_max_tokens_leases_only_the_start_of_the_reply(tmp_path):
    requests = [create_request(f"key-{seed}", 2, max_tokens=2300, seed=seed) for seed in range(3)]
    async with start_engines(tmp_path, TOPOLOGY, replica_count=3) as (node, *_):
        streams = [[] for _ in requests]
        for request, stream in zip(requests, streams, strict=True):
            node.engine.submit(request, stream.extend)
        assert node.engine.get_load().queued_count == 0
        await wait_until(lambda: all(streams))


async def test_younger_turns_pause_for_the_oldest_and_all_replies_are_exact(tmp_path):
    requests = [create_request(f"key-{seed}", 20, max_tokens=1300, seed=seed) for seed in range(3)]
    async with start_engines(tmp_path, TOPOLOGY, replica_count=3) as (node, *_):
        tasks = [asyncio.create_task(node.generate(request)) for request in requests]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        assert done == {tasks[0]}
        results = await asyncio.gather(*tasks)
        assert node.kv_cache.get_usage().leased_bytes == 0
        assert node.engine.get_load().running_count == 0
    for request, result in zip(requests, results, strict=True):
        assert result.num_cached_tokens == 0
        assert_matches_reference(request, result)


async def test_a_reply_that_outruns_its_lease_continues(tmp_path, monkeypatch):
    request = create_request("key", 250, max_tokens=3 * BLOCK_SIZE)
    async with start_engines(tmp_path, TOPOLOGY, replica_count=3) as (node, *_):
        monkeypatch.setattr(node.kv_cache, "extend_lease", lambda *_arguments: False)
        result = await node.generate(request)
        assert node.engine.get_statistics()["prefill_tokens"] == 251
    assert_matches_reference(request, result)
