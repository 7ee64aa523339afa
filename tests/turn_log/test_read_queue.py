"""A burst of reads waits at its own node, instead of overloading the replicas."""

import asyncio
from itertools import count

import pytest

from stickymoe.turn_log import read_queue
from stickymoe.turn_log.read_queue import ReadQueue
from tests.support.log_cluster import WAIT_TIMEOUT_S
from tests.turn_log.test_open_limits import KEY, list_keys_of_same_shard

MEMBERS = frozenset("abc")


async def test_burst_has_a_bounded_number_of_vote_requests(cluster, monkeypatch, timeouts):
    node, pending_counts = cluster.nodes[0], [0]
    broadcast = node.log._environment.broadcast

    async def count_broadcast(*arguments):
        pending_counts.append(pending_counts[-1] + 1)
        try:
            return await broadcast(*arguments)
        finally:
            pending_counts.append(pending_counts[-1] - 1)

    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 4)
    timeouts.log.read_slot_s = WAIT_TIMEOUT_S
    monkeypatch.setattr(node.log._environment, "reads", ReadQueue(timeouts.log))
    monkeypatch.setattr(node.log._environment, "broadcast", count_broadcast)
    keys = [f"key-{index}" for index in range(100)]

    await asyncio.gather(*map(node.log.find_home, keys), *map(node.read_dialogue, keys))

    assert max(pending_counts) == 4


async def test_read_that_does_not_end_releases_its_slot(monkeypatch, timeouts):
    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    timeouts.log.read_slot_s = 0.01
    queue = ReadQueue(timeouts.log)

    async with (
        asyncio.timeout(WAIT_TIMEOUT_S),
        queue.acquire_slot(MEMBERS),
        queue.acquire_slot(MEMBERS),
    ):
        pass

    assert queue._free_slot_count == 1


async def test_read_does_not_wait_behind_the_reads_of_an_unavailable_shard(
    cluster, monkeypatch, timeouts
):
    node, started_keys = cluster.nodes[0], []
    environment, failed_replicas = node.log._environment, cluster.get_replicas(KEY)
    broadcast, keys = environment.broadcast, (f"key-{index}" for index in count())
    blocked_keys = list_keys_of_same_shard(20)
    available_key = next(key for key in keys if cluster.get_replicas(key) != failed_replicas)

    def block_broadcast(requests, is_sufficient):
        started_keys.append(key := next(iter(requests.values())).key)
        return asyncio.Future() if key in blocked_keys else broadcast(requests, is_sufficient)

    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    timeouts.log.read_slot_s = 0.01
    timeouts.log.operation_s = WAIT_TIMEOUT_S
    monkeypatch.setattr(environment, "reads", ReadQueue(timeouts.log))
    monkeypatch.setattr(environment, "broadcast", block_broadcast)
    reads = [asyncio.create_task(node.read_dialogue(key)) for key in (*blocked_keys, available_key)]

    await reads[-1]

    for read in reads:
        read.cancel()
    assert started_keys.index(available_key) == 2


@pytest.mark.parametrize("is_slot_granted", [False, True])
async def test_cancelled_waiter_leaks_no_slot(monkeypatch, timeouts, is_slot_granted):
    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    timeouts.log.read_slot_s = WAIT_TIMEOUT_S
    queue = ReadQueue(timeouts.log)

    async def use_slot():
        async with queue.acquire_slot(MEMBERS):
            pass

    async with queue.acquire_slot(MEMBERS):
        cancelled, waiting = asyncio.create_task(use_slot()), asyncio.create_task(use_slot())
        await asyncio.sleep(0)
        if not is_slot_granted:
            cancelled.cancel()
    cancelled.cancel()

    await asyncio.wait([cancelled, waiting], timeout=WAIT_TIMEOUT_S)
    assert (waiting.done(), queue._free_slot_count) == (True, 1)


async def test_wait_for_an_earlier_operation_does_not_restart_the_timeout(cluster, monkeypatch):
    node = cluster.nodes[0]
    shared = node.log._proposers.open_proposer(KEY)
    started = asyncio.Event()

    async def read_without_quorum():
        started.set()
        await asyncio.Future()

    monkeypatch.setattr(shared.proposer, "read", read_without_quorum)
    async with shared._lock:
        read = asyncio.create_task(shared.run_operation(read_without_quorum, WAIT_TIMEOUT_S))
        await node.read_dialogue(*list_keys_of_same_shard(1))

    await started.wait()

    read.cancel()
    assert shared._activity.last_success_s == 0
