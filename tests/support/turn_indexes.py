"""Waits for the index records that homes write in the background."""

from tests.support.waiting import wait_until


async def wait_until_indexed(cluster):
    indexers = [node.dialogues.home._turn_indexer for node in cluster.nodes]
    await wait_until(lambda: not any(indexer.has_pending_records for indexer in indexers))


async def wait_until_tenant_is_known(node):
    tenants = node.dialogues.home.openai_tenants
    await tenants.add_tenant("alice")
    await wait_until(lambda: tenants.is_known_tenant("alice"))
