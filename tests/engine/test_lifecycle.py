import asyncio
import dataclasses
import random

import pytest

from stickymoe.errors import BusyError, UnavailableError
from tests.support.configs import create_topology
from tests.support.engines import (
    assert_matches_reference,
    create_next_request,
    create_request,
    start_engines,
)
from tests.support.kv_caches import evict_from_memory
from tests.support.waiting import wait_until

# Nine blocks of 256 tokens.
SMALL_MEMORY_TOPOLOGY = create_topology(site_fields={"kv_memory_mib": 2}, max_context_tokens=1024)


async def test_aborts_in_any_phase_release_everything_and_keep_caches_valid(tmp_path):
    rng = random.Random(1)
    requests = [create_request(f"key-{seed}", 300, seed=seed, max_tokens=20) for seed in range(50)]
    async with start_engines(tmp_path) as (node, *_):
        for request in requests:
            generation = node.engine.submit(request, lambda _token_ids: None)
            if rng.random() < 0.8:
                await asyncio.sleep(rng.choice([0, 0.005, 0.03, 0.1]))
            generation.abort()
        retried_result = await node.generate(requests[-1])
        await wait_until(lambda: node.engine.get_load().running_count == 0)
        assert node.engine.get_load().prefill_backlog_s == 0
        assert node.kv_cache.get_usage().leased_bytes == 0
        results = await asyncio.gather(*map(node.generate, requests[:10]))
    assert_matches_reference(requests[-1], retried_result)
    for request, result in zip(requests, results, strict=False):
        assert_matches_reference(request, result)


async def test_dropping_a_cache_leaves_nothing_of_a_turn_that_has_not_started(tmp_path):
    async with start_engines(tmp_path) as (node, *_):
        generation = node.engine.submit(create_request("key", 10), lambda _token_ids: None)
        generation.abort()
        node.engine.drop_cache("key")
        with pytest.raises(UnavailableError, match="aborted"):
            await generation.wait()
        assert node.kv_cache.get_usage().cache_count == 0
        assert node.engine._executor.drafts._residuals.list_keys() == []


async def test_the_turn_that_fills_memory_is_queued_and_the_next_is_refused(tmp_path):
    requests = [create_request(f"key-{seed}", 900, seed=seed) for seed in range(4)]
    async with start_engines(tmp_path, SMALL_MEMORY_TOPOLOGY) as (node, *_):
        generations = [node.engine.submit(request, lambda _ids: None) for request in requests[:3]]
        with pytest.raises(BusyError, match="KV memory"):
            node.engine.submit(requests[3], lambda _token_ids: None)
        load = node.engine.get_load()
        assert (load.running_count, load.queued_count) == (3, 1)
        results = [await generation.wait() for generation in generations]
    for request, result in zip(requests, results, strict=False):
        assert_matches_reference(request, result)


async def test_aborting_a_queued_turn_ends_it_at_once(tmp_path):
    async with start_engines(tmp_path, SMALL_MEMORY_TOPOLOGY) as (node, *_):
        requests = [create_request(f"key-{seed}", 900, max_tokens=100) for seed in range(3)]
        *running, queued = [node.engine.submit(request, lambda _ids: None) for request in requests]
        queued.abort()
        with pytest.raises(UnavailableError, match="aborted"):
            await queued.wait()
        assert node.engine.get_load().running_count == len(running)


async def test_a_node_with_a_stalled_disk_lets_turns_without_memory_move(tmp_path, monkeypatch):
    async with start_engines(tmp_path, SMALL_MEMORY_TOPOLOGY) as (node, *_):
        assert node.kv_cache.acquire("stalled", create_request("stalled", 2).prompt_token_ids, 2000)
        with monkeypatch.context() as patch:
            patch.setattr(type(node.kv_cache), "is_disk_stalled", True)
            with pytest.raises(UnavailableError, match="disk is stalled"):
                await node.generate(create_request("large", 900))
            await node.generate(create_request("small", 2))


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_spilled_cache_is_reloaded_or_rebuilt(tmp_path, is_damaged):
    first_request = create_request("spilled", 900)
    async with start_engines(tmp_path, SMALL_MEMORY_TOPOLOGY) as (node, *_):
        request = create_next_request(first_request, await node.generate(first_request), 10)
        await wait_until(lambda: node.kv_cache.get_usage().written_bytes > 0)
        await asyncio.gather(*(node.generate(create_request(key, 900)) for key in ("a", "b")))
        if is_damaged:
            for path in filter(lambda path: path.is_file(), tmp_path.rglob("kv/**/*")):
                content = bytearray(path.read_bytes())
                content[::4096] = bytes(value ^ 1 for value in content[::4096])
                path.write_bytes(content)
        result = await node.generate(request)
    # One block of the cache has stayed in memory.
    assert result.num_cached_tokens == (256 if is_damaged else 911)
    assert_matches_reference(request, result)


@pytest.mark.parametrize("method_name", ["load", "read_blocks"])
async def test_an_unexpected_exception_releases_the_lease(tmp_path, monkeypatch, method_name):
    def raise_thread_error(*_arguments):
        raise RuntimeError("can't start new thread")

    request = create_request("spilled", 300)
    async with start_engines(tmp_path, SMALL_MEMORY_TOPOLOGY) as (node, *_):
        await node.generate(request)
        await evict_from_memory(node.kv_cache)
        if method_name == "read_blocks":
            request = dataclasses.replace(request, cache_key="branch", parent_cache_key="spilled")
        with monkeypatch.context() as patch, pytest.raises(RuntimeError):
            patch.setattr(node.kv_cache, method_name, raise_thread_error)
            await node.generate(request)
        assert node.kv_cache.get_usage().lease_count == 0
        assert_matches_reference(request, await node.generate(request))
