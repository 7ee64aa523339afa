import asyncio
import os
import subprocess
import sys
import time

import pytest

from tests.support.configs import create_topology
from tests.support.engines import create_request, start_engines

# The policy is per thread and inherited, so each case needs its own process.
SCRIPT = """
import os, sys, threading
from stickymoe.engine.step_loop.thread_scheduling import WORKER_THREAD_NAME, configure_threads

os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
names = ["log"] + [WORKER_THREAD_NAME] * int(sys.argv[1])
threads = [threading.Thread(None, threading.Event().wait, name, daemon=True) for name in names]
for thread in threads:
    thread.start()
print(int(configure_threads(threads[1:])), os.sched_getscheduler(0))
print(*(os.sched_getscheduler(thread.native_id) for thread in threads[:2]))
"""


@pytest.mark.parametrize(
    ("worker_count", "expected"),
    [
        (1, [True, os.SCHED_BATCH | os.SCHED_RESET_ON_FORK, os.SCHED_BATCH, os.SCHED_OTHER]),
        (2, [False, os.SCHED_OTHER, os.SCHED_OTHER, os.SCHED_OTHER]),
    ],
)
def test_other_threads_stop_preempting_only_workers_with_a_cpu_each(worker_count, expected):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, str(worker_count)])
    assert list(map(int, output.split())) == expected


@pytest.fixture
def cooperative_cpu(monkeypatch):
    """Confine this thread, and the workers that it starts, to one CPU without preemption."""
    monkeypatch.setattr("stickymoe.engine.executor.configure_threads", lambda _workers: True)
    cpu_ids = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cpu_ids)})
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    yield
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    os.sched_setaffinity(0, cpu_ids)


@pytest.mark.usefixtures("cooperative_cpu")
async def test_a_turn_that_arrives_while_the_last_busy_worker_yields_starts_at_once(tmp_path):
    topology = create_topology(site_fields={"cores_per_node": 1})
    async with start_engines(tmp_path, topology, replica_count=3) as (node, *_):
        scheduler = node.engine._scheduler
        for index in range(300):
            turn = asyncio.create_task(node.generate(create_request(str(index), 20, max_tokens=1)))
            await asyncio.wait([turn], timeout=0.2)
            is_sleeping = scheduler.poll_deadline_ns > time.monotonic_ns()
            assert not (is_sleeping and scheduler.prefill_sequences.count)
            await turn
