"""Builds, copies and recovers the histories of a `LogCluster`."""

import asyncio
import shutil

from tests.support.log_cluster import WAIT_TIMEOUT_S


def start_nodes(nodes):
    return asyncio.gather(*(asyncio.wait_for(node.start(), WAIT_TIMEOUT_S) for node in nodes))


async def start_cluster(cluster):
    await start_nodes(node for node in cluster.nodes if node.log is None)
    await cluster.wait_until_caught_up()


async def restart_cluster(cluster):
    await cluster.stop()
    await start_cluster(cluster)


async def append_to_all_replicas(cluster, text, keys):
    for key in keys:
        view = await cluster.nodes[-1].append_payloads(key, [text])
        for node in cluster.get_replicas(key):
            await node.wait_until_stored(key, view.payloads)


async def delete_at_all_replicas(cluster, keys):
    for key in keys:
        await cluster.nodes[-1].log.open_dialogue(key).delete()
        for node in cluster.get_replicas(key):
            await node.wait_until_stored(key, [])


async def restore_node(node, source_directory):
    await node.wipe_disk()
    shutil.copytree(source_directory, node.config.data_dir)


def start_joining_nodes(nodes):
    """As in production, an empty disk gets its map from a peer or from a recovery."""
    starts = (node.start(is_joining=True) for node in nodes if node.log is None)
    return asyncio.wait_for(asyncio.gather(*starts), WAIT_TIMEOUT_S)


async def create_first_timeline(cluster):
    await start_joining_nodes(cluster.nodes)
    await cluster.nodes[0].log.recovery.create_first_timeline()
    await cluster.wait_until_caught_up()


async def recover_cluster(cluster, **options):
    """Return the findings that `options` accepted."""
    recovery = next(node for node in cluster.nodes if node.log).log.recovery.create_recovery(
        **options
    )
    await recovery.run_phases()
    await cluster.wait_until_caught_up()
    return recovery.progress.findings
