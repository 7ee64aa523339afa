import asyncio
from dataclasses import replace

import numpy as np
import pytest

from stickymoe.errors import UnavailableError
from tests.support.configs import create_topology
from tests.support.engines import assert_matches_reference, create_request, start_engines
from tests.support.waiting import wait_until

SYSTEM_IDS = np.random.default_rng(99).integers(32, 127, 1100)


@pytest.fixture
async def node(tmp_path):
    """Its 38 blocks hold seven of these conversations without sharing."""
    topology = create_topology(site_fields={"kv_memory_mib": 8}, max_context_tokens=8192)
    async with start_engines(tmp_path, topology) as nodes:
        yield nodes[0]


def create_first_request(index, message_length=20, system_ids=SYSTEM_IDS, tenant="t", **sampling):
    request = create_request(f"{tenant}/{index}", message_length, system_ids, index, **sampling)
    token_count = len(request.prompt_token_ids)
    return replace(request, new_token_count=token_count, shared_token_count=len(system_ids))


async def test_simultaneous_conversations_compute_their_system_prompt_once(node):
    requests = [create_first_request(index) for index in range(16)]
    results = await asyncio.gather(*map(node.generate, requests))
    assert [result.num_cached_tokens for result in results] == [0] + [1100] * 15
    assert node.engine.get_statistics()["prefill_tokens"] == 1100 + 16 * 20
    assert node.kv_cache.get_usage().discarded_tokens == 0
    for index in 0, 1, 15:
        assert_matches_reference(requests[index], results[index])


async def test_overlapping_system_prompts_compute_each_block_once(node):
    longer_ids = np.append(SYSTEM_IDS[:600], SYSTEM_IDS[:500])
    requests = [
        create_first_request(index, system_ids=system_ids)
        for index, system_ids in enumerate([SYSTEM_IDS, longer_ids, longer_ids])
    ]
    results = await asyncio.gather(*map(node.generate, requests))
    assert [result.num_cached_tokens for result in results] == [0, 512, 1100]
    assert_matches_reference(requests[2], results[2])


async def test_tenants_and_salts_share_nothing(node):
    await node.generate(create_first_request(0))
    for request in (
        create_first_request(1, tenant="u"),
        replace(create_first_request(2), cache_salt="s"),
    ):
        assert (await node.generate(request)).num_cached_tokens == 0


async def test_a_waiting_turn_takes_over_from_an_aborted_one(node):
    requests = [create_first_request(index) for index in range(4)]
    generations = [node.engine.submit(request, lambda _ids: None) for request in requests]
    await asyncio.sleep(0)
    for generation in generations[0], generations[2]:
        generation.abort()
        with pytest.raises(UnavailableError, match="aborted"):
            await generation.wait()
    for index in 1, 3:
        assert_matches_reference(requests[index], await generations[index].wait())
    await wait_until(lambda: node.engine.get_load().running_count == 0)


async def test_no_turn_waits_for_the_reply_of_the_one_that_computes_the_prefix(node):
    first = node.engine.submit(create_first_request(0, max_tokens=5000), lambda _ids: None)
    assert (await node.generate(create_first_request(1, max_tokens=1))).num_cached_tokens == 1100
    assert not first.task.done()
    first.abort()


async def test_a_branch_shares_the_prefix_and_copies_the_rest_from_its_parent(node):
    parent = create_first_request(0, message_length=400)
    await node.generate(parent)
    branch = replace(
        create_request("t/branch", 10, parent.prompt_token_ids),
        parent_cache_key=parent.cache_key,
        shared_token_count=1100,
    )
    result = await node.generate(branch)
    assert result.num_cached_tokens == 1500
    assert node.kv_cache.get_usage().shared_bytes == 4 * node.kv_cache.pool[:, 0].size
    assert_matches_reference(branch, result)


async def test_a_prefix_that_has_left_memory_is_read_from_disk_by_its_tenant_only(node):
    first_request = create_first_request(0)
    await asyncio.gather(node.generate(first_request), node.generate(create_first_request(1)))
    for index in range(3):
        await node.generate(create_request(f"t/other-{index}", 4600, seed=index, max_tokens=1))
    assert node.kv_cache.count_shared_tokens(first_request.shared_prefix) == 0
    assert (await node.generate(create_first_request(2, tenant="u"))).num_cached_tokens == 0
    requests = [create_first_request(index) for index in (3, 4)]
    results = await asyncio.gather(*map(node.generate, requests))
    assert [result.num_cached_tokens for result in results] == [1024, 1100]
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)
