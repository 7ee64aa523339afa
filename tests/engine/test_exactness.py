import asyncio

import pytest

from stickymoe.config.policies import Policies
from tests.support.configs import create_topology
from tests.support.engines import (
    apply_placement,
    assert_matches_reference,
    create_next_request,
    create_random_placement,
    create_request,
    start_engines,
)


@pytest.mark.parametrize(
    ("core_count", "replica_count", "policies"),
    [
        (1, 1, Policies()),
        (4, 2, Policies()),
        (2, 3, Policies()),
        (2, 1, Policies(dispatch="serial", batching="immediate", hedging=False)),
    ],
)
async def test_concurrent_replies_match_reference(tmp_path, core_count, replica_count, policies):
    topology = create_topology(site_fields={"cores_per_node": core_count}, policies=policies)
    lengths = [1, 2, 17, 255, 256, 257, 700]
    requests = [create_request(f"key-{length}", length, seed=length) for length in lengths]
    requests.append(create_request("greedy", 30, temperature=0.0))
    requests.append(create_request("stops", 30, top_p=0.9, ignore_eos=False, max_tokens=300))
    async with start_engines(tmp_path, topology, replica_count) as nodes:
        results = await asyncio.gather(*map(nodes[0].generate, requests))
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)


async def test_reply_is_the_same_alone_and_in_cohorts(tmp_path):
    requests = [
        create_request(f"key-{index}", 5 + index % 8, seed=index % 8, max_tokens=60)
        for index in range(96)
    ]
    async with start_engines(tmp_path) as nodes:
        expected = [await nodes[1].generate(request) for request in requests[:2]]
        results = await asyncio.gather(*map(nodes[0].generate, requests))
        statistics = nodes[0].engine.get_statistics()
    assert statistics["decode_rows"] > statistics["decode_batches"]
    assert results[:2] == expected
    assert results == results[:8] * 12
    assert_matches_reference(requests[7], results[7])


async def test_warm_and_rebuilt_caches_give_the_same_reply(tmp_path):
    first_request = create_request("key", 300)
    async with start_engines(tmp_path) as nodes:
        request = create_next_request(first_request, await nodes[0].generate(first_request), 20)
        warm_result, rebuilt_result = [await node.generate(request) for node in nodes[:2]]
    assert (warm_result.num_cached_tokens, rebuilt_result.num_cached_tokens) == (311, 0)
    assert_matches_reference(request, warm_result)
    assert_matches_reference(request, rebuilt_result)


async def test_placement_changes_during_streams(tmp_path):
    requests = [create_request(f"key-{seed}", 20, seed=seed, max_tokens=40) for seed in range(20)]
    async with start_engines(tmp_path) as nodes:
        streams = asyncio.gather(*map(nodes[0].generate, requests))
        seed = 0
        while not streams.done():
            seed += 1
            await apply_placement(nodes, create_random_placement(3, 1, seed))
            await asyncio.sleep(0.1)
    for request, result in zip(requests, await streams, strict=True):
        assert_matches_reference(request, result)
