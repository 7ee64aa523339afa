"""The time that a read waits behind successful reads does not count toward its timeout."""

import asyncio

from stickymoe.turn_log import read_queue
from stickymoe.turn_log.read_queue import ReadQueue
from tests.turn_log.test_open_limits import list_keys_of_same_shard

READ_COUNT = 30


async def test_queue_of_successful_reads_may_outlast_the_operation_timeout(
    cluster, monkeypatch, timeouts
):
    node = cluster.nodes[0]
    broadcast = node.log._environment.broadcast

    async def delay_broadcast(*arguments):
        await asyncio.sleep(1.5 * timeouts.log.operation_s / READ_COUNT)
        return await broadcast(*arguments)

    monkeypatch.setattr(read_queue, "MAX_RUNNING_READS", 1)
    monkeypatch.setattr(node.log._environment, "reads", ReadQueue(timeouts.log))
    monkeypatch.setattr(node.log._environment, "broadcast", delay_broadcast)
    reads = map(node.read_dialogue, list_keys_of_same_shard(READ_COUNT))

    outcomes = await asyncio.gather(*reads, return_exceptions=True)

    assert [outcome for outcome in outcomes if isinstance(outcome, Exception)] == []
