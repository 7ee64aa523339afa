"""The waits of `Synchronizer.start`, which a new cluster of node processes does not reach."""

import asyncio

from tests.support.log_cluster import WAIT_TIMEOUT_S


async def test_every_node_has_caught_up_when_the_last_start_returns(
    stopped_cluster, monkeypatch, timeouts
):
    """`sync_start_s` must end no wait, so that the result is independent of the CPU's speed."""
    timeouts.log.sync_start_s = 3600
    stopped_cluster.retry_progress_requests(monkeypatch)
    nodes = stopped_cluster.nodes

    for node in nodes:
        await asyncio.wait_for(node.start(), 2 * WAIT_TIMEOUT_S)

    assert [node.log.catching_up_shards for node in nodes] == [0] * len(nodes)
