import asyncio

from tests.support.configs import create_topology
from tests.support.engines import assert_matches_reference, create_request, start_engines
from tests.support.waiting import wait_until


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
