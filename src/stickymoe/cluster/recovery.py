"""Admin calls that recover the turn log, and that finish its upgrade."""

import asyncio
from collections.abc import Callable

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.config.cluster_file import ClusterFile, ClusterNode
from stickymoe.errors import ServiceError, UsageError
from stickymoe.turn_log.core.recovery.coordinator import RecoveryProgress
from stickymoe.turn_log.core.recovery.messages import SEGMENT_COUNT
from stickymoe.turn_log.recovery_schema import (
    FINISH_UPGRADE_PATH,
    RECOVER_PATH,
    RecoveryOptions,
    RecoveryStatus,
)

REQUEST_TIMEOUT_S = 60.0


async def recover_cluster(
    cluster: ClusterFile, options: RecoveryOptions, on_progress: Callable[[str], object]
) -> RecoveryProgress:
    """The first node that is not lost coordinates. Raises UsageError unless the recovery ends."""
    nodes = [node for node in cluster.nodes if {node.name, node.site}.isdisjoint(options.lost)]
    if not nodes:
        raise UsageError("--lost names every node")
    async with create_session() as session:
        client = NodeClient(session, nodes[0].url, cluster.admin_key, REQUEST_TIMEOUT_S)
        while True:
            try:
                status = await client.request_json("POST", RECOVER_PATH, RecoveryStatus, options)
            except ConnectionFailedError as error:
                raise UsageError(
                    f"node {nodes[0].name} failed: {error}. A recovery needs every node that "
                    "--lost does not name"
                ) from None
            except ServiceError as error:
                raise UsageError(error.message) from None
            progress = status.progress
            if status.error is not None:
                outcome = (
                    "Run this command again if `stickymoe status` shows a frozen log"
                    if progress.is_frozen
                    else "Nothing was changed"
                )
                raise UsageError(f"{status.error}. {outcome}")
            if status.is_finished:
                return progress
            on_progress(f"{progress.phase}: {progress.finished_segments / SEGMENT_COUNT:.0%}")


async def finish_upgrade(cluster: ClusterFile) -> None:
    """Let every node delete its original. Raises UsageError if one has not."""

    async def finish_node(node: ClusterNode) -> str | None:
        client = NodeClient(session, node.url, cluster.admin_key, REQUEST_TIMEOUT_S)
        try:
            await client.request_json("POST", FINISH_UPGRADE_PATH, dict)
        except (ServiceError, ConnectionFailedError) as error:
            return f"{node.name} keeps its original log: {error}"
        return None

    async with create_session() as session:
        errors = await asyncio.gather(*map(finish_node, cluster.nodes))
    if any(errors):
        raise UsageError("; ".join(filter(None, errors)))
