"""A burst of reads waits at its own node, instead of overloading the replicas."""

import asyncio

from stickymoe.turn_log import read_queue, replica_worker
from stickymoe.turn_log.read_queue import ReadQueue
from tests.support.log_cluster import WAIT_TIMEOUT_S


async def test_burst_of_reads_does_not_fill_the_queues_of_the_replicas(cluster, monkeypatch):
    node = cluster.nodes[0]
    monkeypatch.setattr(replica_worker, "MAX_QUEUED_JOBS", 200)
    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 4)
    node.log._environment.reads = ReadQueue()

    reads = (node.read_dialogue(f"key-{index}") for index in range(1000))
    outcomes = await asyncio.gather(*reads, return_exceptions=True)

    assert sum(isinstance(outcome, Exception) for outcome in outcomes) == 0


async def test_read_that_does_not_end_releases_its_slot(monkeypatch):
    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    monkeypatch.setattr(read_queue, "MAX_SLOT_TIME_S", 0.01)
    queue = ReadQueue()

    async with asyncio.timeout(WAIT_TIMEOUT_S), queue.acquire_slot(), queue.acquire_slot():
        pass

    assert queue._semaphore._value == 1
