"""Several requests for one index are interrupted, and the server has saved one of them."""

import asyncio
import contextlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.bench.options import BenchOptions
from stickymoe.bench.runner import open_population
from stickymoe.client import NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError
from tests.support.mock_cluster import run_mock_cluster
from tests.support.workloads import create_constant, create_short_workload

WORKLOAD = create_short_workload(turn_count=create_constant(300))
# Each `topic_shift_s` gives the replacement another topic, and so another message.
WORKLOADS = [replace(WORKLOAD, topic_shift_s=period_s) for period_s in (1.0, 0.5, 0.25)]


@pytest.fixture
async def cluster(tmp_path):
    async with run_mock_cluster(tmp_path) as cluster:
        yield cluster


@contextlib.asynccontextmanager
async def continue_population(cluster, workload, state_directory):
    options = BenchOptions(
        cluster_path=cluster.cluster_path, workload_path=Path("w"), lead_in_s=0.0, drain_s=0.0
    )
    async with open_population(options, WORKLOAD, 1) as population:
        await population.coordinator.restore_state(state_directory)
        await population.start_run(options, workload)
        yield population.coordinator
        await population.coordinator.save_state(state_directory)


async def interrupt_requests(cluster, state_directory):
    """Interrupt a timed turn and two of its replacements, and return those three requests."""
    blocked_requests = asyncio.Queue()

    async def block_request(request):
        if request.index > 0:  # Turn 0 is the first history load.
            blocked_requests.put_nowait(request)
            await asyncio.Event().wait()

    cluster.before_turn = block_request
    requests = []
    for workload in WORKLOADS:
        async with continue_population(cluster, workload, state_directory) as coordinator:
            step = asyncio.create_task(coordinator.run_step(1))
            requests.append(await blocked_requests.get())
            step.cancel()
            await asyncio.wait([step])
    cluster.before_turn = None
    return requests


async def save_turn(cluster, request):
    url = load_cluster_file(cluster.cluster_path).nodes[0].url
    async with create_session() as session:
        client = NodeClient(session, url, "key")
        await client.put_turn(request.dialogue_id, request.index, request.body)


@pytest.mark.parametrize("saved_index", range(3))
async def test_the_next_load_completes_the_saved_request(cluster, tmp_path, saved_index):
    requests = await interrupt_requests(cluster, tmp_path)
    assert len({request.body for request in requests}) == 3
    await save_turn(cluster, requests[saved_index])
    async with continue_population(cluster, WORKLOAD, tmp_path) as coordinator:
        await coordinator.load_history(1)
        audit = await coordinator.check_histories(0.0, tmp_path)
    assert (audit.violations, audit.saved_turns) == ([], 2)
    assert cluster.requests[-1].body == requests[saved_index].body


async def test_a_saved_request_that_the_generator_never_sent_is_a_violation(cluster, tmp_path):
    request, *_ = await interrupt_requests(cluster, tmp_path)
    request.body = replace(request.body, seed=request.body.seed + 1)
    await save_turn(cluster, request)
    async with continue_population(cluster, WORKLOAD, tmp_path) as coordinator:
        with pytest.raises(UsageError, match="turn_conflict"):
            await coordinator.load_history(1)
        audit = await coordinator.check_histories(0.0, tmp_path)
    assert [(item.kind, item.index) for item in audit.violations] == [("changed", 1)]
