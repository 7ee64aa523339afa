import asyncio
import functools

import pytest

from stickymoe.engine.load_control.speculation_policy import SpeculationParameters
from stickymoe.engine.step_loop.allocation import create_scheduler
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.schema import Decoding
from tests.support import engines
from tests.support.configs import create_topology
from tests.support.engines import (
    assert_matches_reference,
    create_next_request,
    create_request,
    start_engines,
)
from tests.support.kernels import create_model
from tests.support.waiting import wait_until


def use_model(monkeypatch, shape):
    model, parameters = create_model(shape), SpeculationParameters(True, 0.02)
    monkeypatch.setattr(engines, "MODEL", model)
    monkeypatch.setattr(engines, "EXPERT_SHAPE", (2, model.config.num_experts))
    monkeypatch.setattr(engines, "get_reference_backend", lambda: NumpyBackend(model))
    monkeypatch.setattr("stickymoe.engine.engine.choose_speculation", lambda *_, **__: parameters)


async def test_sequences_that_start_at_different_times_share_one_cohort(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.engine.load_control.batching_policy.LARGE_EXPERT_BYTES", 0)
    requests = [
        create_request(f"key-{index}", 5 + 60 * index, seed=index, max_tokens=60)
        for index in range(6)
    ]
    topology = create_topology(site_fields={"cores_per_node": 4})
    async with start_engines(tmp_path, topology) as (node, *_):
        scheduler = node.engine._scheduler
        await wait_until(lambda: scheduler.max_cohort_count == 1)
        generations = asyncio.gather(*map(node.generate, requests))
        while not generations.done():
            assert scheduler.cohort_count <= 1
            await asyncio.sleep(0.001)
        assert scheduler.cohort_count == 0
    for request, result in zip(requests, generations.result(), strict=True):
        assert_matches_reference(request, result)


@pytest.mark.parametrize("shape", ["large", "granite"])
async def test_slices_of_one_kv_head_match_the_reference(tmp_path, monkeypatch, shape):
    use_model(monkeypatch, shape)
    requests = [create_request(f"key-{n}", n, seed=n, max_tokens=40) for n in (1, 9, 250, 600)]
    topology = create_topology(site_fields={"cores_per_node": 4})
    async with start_engines(tmp_path, topology) as (node, *_):
        await wait_until(lambda: node.engine._scheduler.drafter.is_enabled)
        results = await asyncio.gather(*map(node.generate, requests))
        assert not node.engine._scheduler.fuses_stages
        assert node.engine.get_statistics()["accepted_tokens"] > 0
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)


@pytest.mark.parametrize("shape", ["large", "granite"])
async def test_prompts_that_join_a_running_cohort_match_the_reference(tmp_path, monkeypatch, shape):
    """The cohort has the only batch, so no prompt can get its own."""
    use_model(monkeypatch, shape)
    create_small_scheduler = functools.partial(create_scheduler, batch_count=1)
    monkeypatch.setattr("stickymoe.engine.engine.create_scheduler", create_small_scheduler)
    long_request = create_request("running", 20, max_tokens=30_000)
    requests = [create_request(f"key-{n}", n, seed=n) for n in (1, 2, 40, 128)]
    requests.append(create_request("sampler", 30, decoding=Decoding(top_logprobs=1)))
    topology = create_topology(site_fields={"cores_per_node": 4})
    async with start_engines(tmp_path, topology, replica_count=3) as (node, *_):
        scheduler, streamed_ids = node.engine._scheduler, []
        await wait_until(lambda: scheduler.merges_prompts)
        running = node.engine.submit(long_request, streamed_ids.extend)
        await wait_until(lambda: streamed_ids)
        results = await asyncio.gather(*map(node.generate, requests))
        requests.append(create_next_request(requests[3], results[3], 120))
        results.append(await node.generate(requests[-1]))
        assert not running.task.done()
        running.abort()
    assert results[-1].num_cached_tokens == 128 + 11
    for request, result in zip(requests, results, strict=True):
        assert_matches_reference(request, result)
