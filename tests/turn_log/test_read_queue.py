"""A burst of reads waits at its own node, instead of overloading the replicas."""

import asyncio

from stickymoe.turn_log import read_queue
from stickymoe.turn_log.read_queue import ReadQueue
from tests.support.log_cluster import WAIT_TIMEOUT_S


async def test_burst_has_a_bounded_number_of_vote_requests(cluster, monkeypatch):
    node, pending_counts = cluster.nodes[0], [0]
    broadcast = node.log._environment.broadcast

    async def count_broadcast(*arguments):
        pending_counts.append(pending_counts[-1] + 1)
        try:
            return await broadcast(*arguments)
        finally:
            pending_counts.append(pending_counts[-1] - 1)

    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 4)
    monkeypatch.setattr(read_queue, "MAX_SLOT_TIME_S", WAIT_TIMEOUT_S)
    monkeypatch.setattr(node.log._environment, "reads", ReadQueue())
    monkeypatch.setattr(node.log._environment, "broadcast", count_broadcast)
    keys = [f"key-{index}" for index in range(100)]

    await asyncio.gather(*map(node.log.find_home, keys), *map(node.read_dialogue, keys))

    assert max(pending_counts) == 4


async def test_read_that_does_not_end_releases_its_slot(monkeypatch):
    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    monkeypatch.setattr(read_queue, "MAX_SLOT_TIME_S", 0.01)
    queue = ReadQueue()

    async with asyncio.timeout(WAIT_TIMEOUT_S), queue.acquire_slot(), queue.acquire_slot():
        pass

    assert queue._semaphore._value == 1
