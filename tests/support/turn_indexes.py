"""Waits for the index records that homes write in the background."""

from tests.support.waiting import wait_until


async def wait_until_indexed(cluster):
    indexers = [node.dialogues.home._turn_indexer for node in cluster.nodes]
    await wait_until(lambda: not any(indexer.has_pending_records for indexer in indexers))
