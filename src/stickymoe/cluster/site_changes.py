"""Admin calls for adding and removing the sites of a running cluster."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Collection

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import RetryableError, ServiceError, UsageError
from stickymoe.schema import RebalanceRequest, ShardAssignment
from stickymoe.turn_log.core.reconfiguration import RebalanceStatus

POLL_INTERVAL_S = 0.5
QUERY_TIMEOUT_S = 5.0


async def check_shard_holders(cluster: ClusterFile, node_names: Collection[str]) -> None:
    """Raise UsageError unless `cluster` is running with all of its log shards on `node_names`."""
    assignments: list[ShardAssignment] = []

    async def fetch_assignment(url: str) -> None:
        client = NodeClient(session, url, cluster.admin_key, QUERY_TIMEOUT_S)
        with contextlib.suppress(ServiceError, ConnectionFailedError):
            assignments.append(await client.request_json("GET", "/admin/shards", ShardAssignment))

    async with create_session() as session:
        await asyncio.gather(*(fetch_assignment(node.url) for node in cluster.nodes))
    latest = max(assignments, key=lambda assignment: assignment.map_version, default=None)
    if latest is None or not latest.nodes:
        raise UsageError("--change-sites needs the running cluster, but no node has answered")
    if removed_nodes := set(latest.nodes).difference(node_names):
        raise UsageError(
            f"the topology omits node {min(removed_nodes)}, which still holds log shards: "
            "first run `stickymoe rebalance` with --retire or --lost for its site"
        )


async def rebalance_shards(
    cluster: ClusterFile, request: RebalanceRequest, on_progress: Callable[[str], object]
) -> None:
    """Advance the rebalance until it is complete, changing the coordinator after a failure."""
    excluded_sites = {*request.retiring_sites, *request.lost_sites}
    urls = [node.url for node in cluster.nodes if node.site not in excluded_sites]
    if not urls:
        raise UsageError("--retire and --lost name every site")
    async with create_session() as session:
        for url in itertools.cycle(urls):
            try:
                await _poll_rebalance(
                    NodeClient(session, url, cluster.admin_key), request, on_progress
                )
                return
            except (RetryableError, ConnectionFailedError) as error:
                on_progress(f"retrying: {error}")
                await asyncio.sleep(POLL_INTERVAL_S)
            except ServiceError as error:
                raise UsageError(error.message) from None


async def _poll_rebalance(
    client: NodeClient, request: RebalanceRequest, on_progress: Callable[[str], object]
) -> None:
    previous_status = None
    while True:
        status = await client.request_json(
            "POST", "/admin/shards/rebalance", RebalanceStatus, request
        )
        if status.is_complete:
            return
        if status != previous_status:
            waiting_for = (
                f"; waiting for {', '.join(status.waiting_for)}" if status.waiting_for else ""
            )
            on_progress(
                f"shard map {status.map_version}: {status.moving_shards} shards moving{waiting_for}"
            )
        previous_status = status
        await asyncio.sleep(POLL_INTERVAL_S)
