"""A lease grows with its reply, and a turn that must pause for memory gives the same reply."""

import asyncio
import random
from dataclasses import replace

from stickymoe.capacity import turn_queue
from stickymoe.errors import BusyError, UnavailableError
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


async def generate_with_interruptions(node, request, rng):
    """Retry after refusals and random aborts, each time with some of the tokens so far forced."""
    received_ids = []
    while True:
        token_ids, abort_count = [], rng.randrange(1, 3 * request.sampling.max_tokens)
        forced_ids = received_ids[: rng.randint(0, len(received_ids))]
        generations = []

        def on_tokens(ids, token_ids=token_ids, abort_count=abort_count, generations=generations):
            token_ids += ids
            if len(token_ids) >= abort_count:
                generations[0].abort()

        try:
            attempt = replace(request, forced_token_ids=forced_ids)
            generations.append(node.engine.submit(attempt, on_tokens))
            result = await generations[0].wait()
        except BusyError:
            await asyncio.sleep(0.02)
        except UnavailableError as error:
            assert "aborted" in error.message
            received_ids = token_ids
            if rng.random() < 0.5:
                node.engine.drop_cache(request.cache_key)
        else:
            assert token_ids == result.output_token_ids
            return result


async def test_pauses_aborts_and_forced_tokens_of_several_tenants_change_no_reply(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(turn_queue, "MAX_WAIT_S", 0.2)
    rng = random.Random(1)
    requests = [
        create_request(f"{seed % 3}/{seed}", rng.choice([5, 900]), seed=seed, max_tokens=count)
        for seed, count in enumerate([3, 700, 1300, 200] * 3)
    ]
    async with start_engines(tmp_path, TOPOLOGY, replica_count=3) as (node, other, _):
        results = await asyncio.gather(
            *(generate_with_interruptions(node, request, rng) for request in requests)
        )
        assert node.kv_cache.get_usage().leased_bytes == 0
        for request, result in zip(requests, results, strict=True):
            expected = await other.generate(request)
            assert result.output_token_ids == expected.output_token_ids
            assert result.state_digest == expected.state_digest
