"""Admin calls for adding and removing the sites of a running cluster."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Collection, Iterable
from typing import Any

from msgspec.structs import replace

from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.config.cluster_file import ClusterFile, ClusterNode, expand_names
from stickymoe.config.topology import MIN_SITE_COUNT
from stickymoe.errors import RetryableError, ServiceError, UsageError
from stickymoe.schema import DrainStatus, RebalanceRequest, ShardAssignment
from stickymoe.turn_log.core.reconfiguration import REBALANCE_STEP_TIMEOUT_S, RebalanceStatus

POLL_INTERVAL_S = 0.5
QUERY_TIMEOUT_S = 5.0
STEP_TIMEOUT_S = REBALANCE_STEP_TIMEOUT_S + QUERY_TIMEOUT_S


async def _fetch_assignments(cluster: ClusterFile) -> tuple[list[ShardAssignment], set[str]]:
    """Also return the names of the nodes that did not answer."""
    assignments: list[ShardAssignment] = []
    unreachable_names = {node.name for node in cluster.nodes}

    async def fetch_assignment(node: ClusterNode) -> None:
        client = NodeClient(session, node.url, cluster.admin_key, QUERY_TIMEOUT_S)
        with contextlib.suppress(ServiceError, ConnectionFailedError):
            assignments.append(await client.request_json("GET", "/admin/shards", ShardAssignment))
            unreachable_names.remove(node.name)

    async with create_session() as session:
        await asyncio.gather(*(fetch_assignment(node) for node in cluster.nodes))
    return assignments, unreachable_names


def _check_cluster_can_start(assignments: list[ShardAssignment], awaited_names: set[str]) -> None:
    if awaited_names and assignments and not any(item.nodes for item in assignments):
        raise UsageError(
            "no running node has a shard map, and a new cluster waits for every node: start "
            f"{', '.join(sorted(awaited_names))}. To drop a site that never ran, remove it from "
            "the topology, run `init --change-sites`, update the other nodes' files and restart"
        )


async def check_shard_holders(cluster: ClusterFile, node_names: Collection[str]) -> None:
    """Raise UsageError unless `cluster` is running with all of its log shards on `node_names`."""
    assignments, unreachable_names = await _fetch_assignments(cluster)
    _check_cluster_can_start(assignments, unreachable_names.intersection(node_names))
    latest = max(assignments, key=lambda assignment: assignment.map_version, default=None)
    if latest is None:
        raise UsageError("--change-sites needs the running cluster, but no node has answered")
    if removed_nodes := set(latest.nodes).difference(node_names):
        raise UsageError(
            f"the topology omits node {min(removed_nodes)}, which still holds log shards: "
            "first run `stickymoe rebalance` with --retire or --lost for it or its site"
        )


async def _fetch_statuses(cluster: ClusterFile) -> list[dict[str, Any]]:
    """The status of a node that does not answer is empty."""

    async def fetch_status(node: ClusterNode) -> dict[str, Any]:
        client = NodeClient(session, node.url, cluster.admin_key, QUERY_TIMEOUT_S)
        try:
            return await client.get_status()
        except (ServiceError, ConnectionFailedError):
            return {}

    async with create_session() as session:
        return await asyncio.gather(*map(fetch_status, cluster.nodes))


def _get_site(node_name: str) -> str:
    return node_name.rpartition("-")[0]


async def _find_unsettled_sites(
    cluster: ClusterFile, excluded_sites: set[str]
) -> dict[str, set[str]]:
    """Return, by the URL of each node that answers, its sites that are being added or removed.

    Such a site holds no shard, and does not answer or is missing from some node's configuration.
    """

    def get_sites(node_names: Iterable[str]) -> set[str]:
        return set(map(_get_site, node_names))

    statuses = await _fetch_statuses(cluster)
    answers = [(node, item) for node, item in zip(cluster.nodes, statuses, strict=True) if item]
    configured_sites = {
        node.url: get_sites(status.get("configured_nodes", ())) for node, status in answers
    }
    settled_sites = {node.site for node, _ in answers}.intersection(*configured_sites.values())
    for status in statuses:
        settled_sites |= get_sites(status.get("shard_holders", ()))
    if len(settled_sites - excluded_sites) < MIN_SITE_COUNT:
        return {url: set() for url in configured_sites}
    return {url: sites - settled_sites for url, sites in configured_sites.items()}


async def check_rebalance_targets(cluster: ClusterFile, retiring_sites: Collection[str]) -> None:
    """Raise UsageError for a node with another list of nodes, or an omitted retired site."""
    expected_names = {node.name for node in cluster.nodes}
    for node, status in zip(cluster.nodes, await _fetch_statuses(cluster), strict=True):
        if "configured_nodes" not in status:
            continue
        if names := expected_names ^ set(status["configured_nodes"]):
            raise UsageError(
                f"node {node.name} and cluster.json disagree on whether {min(names)} is in the "
                f"cluster: update the files of {node.name}, restart it, and run this command again"
            )
        is_retired = status["drain"]["draining"] and node.name not in status["shard_holders"]
        if is_retired and retiring_sites and node not in cluster.select_nodes(retiring_sites):
            has_holder = node.site in map(_get_site, status["shard_holders"])
            name = f"node {node.name}" if has_holder else f"site {node.site}"
            option = node.name if has_holder else node.site
            raise UsageError(
                f"this would move log shards back to the retired {name}: add "
                f"--retire {option}, or take it back with `stickymoe drain {option} --cancel`"
            )


async def rebalance_shards(
    cluster: ClusterFile, request: RebalanceRequest, on_progress: Callable[[str], object]
) -> RebalanceStatus:
    """Advance the rebalance until it is complete. A coordinator that is cut off is replaced."""
    excluded_sites = {*request.retiring_sites, *request.lost_sites}
    sites_by_node = {node.name: node.site for node in cluster.nodes}
    excluded_nodes = expand_names(excluded_sites, sites_by_node)
    urls = deque(node.url for node in cluster.nodes if node.name not in excluded_nodes)
    if not urls:
        raise UsageError("--retire and --lost name every site")
    lost_nodes = expand_names(request.lost_sites, sites_by_node)
    unsettled_sites: dict[str, set[str]] = {}
    previous_status = None
    async with create_session() as session:
        while True:
            # Without a lost site, `check_rebalance_targets` refuses a site change in progress.
            if lost_nodes and urls[0] not in unsettled_sites:
                unsettled_sites = await _find_unsettled_sites(cluster, excluded_sites)
                urls = deque(sorted(urls, key=lambda url: url not in unsettled_sites))
            client = NodeClient(session, urls[0], cluster.admin_key, STEP_TIMEOUT_S)
            lost_sites = (*request.lost_sites, *sorted(unsettled_sites.get(urls[0], ())))
            try:
                status = await client.request_json(
                    "POST",
                    "/admin/shards/rebalance",
                    RebalanceStatus,
                    replace(request, lost_sites=lost_sites),
                )
            except (RetryableError, ConnectionFailedError) as error:
                on_progress(f"retrying: {error}")
                status = None
            except ServiceError as error:
                raise UsageError(error.message) from None
            if status is not None and status.map_version < 0:
                _check_cluster_can_start(*await _fetch_assignments(cluster))
            if status is None or not status.has_quorum:
                urls.rotate(-1)
                unsettled_sites = {}  # A node may be restarting with new files.
            elif status.is_complete:
                return status
            if status is not None and status != previous_status:
                on_progress(_describe_status(status, lost_nodes))
                previous_status = status
            await asyncio.sleep(POLL_INTERVAL_S)


async def erase_caches(
    cluster: ClusterFile, nodes: Collection[ClusterNode], on_progress: Callable[[str], object]
) -> None:
    """Drain `nodes`, which hold no shards, and wait until none has a spilled cache."""

    async def has_caches(node: ClusterNode) -> bool:
        client = NodeClient(session, node.url, cluster.admin_key, QUERY_TIMEOUT_S)
        try:
            # Repeating the request also covers a node that restarts meanwhile.
            drain = await client.request_json(
                "PUT", "/admin/drain", DrainStatus, {"draining": True}
            )
            status = await client.get_status()
        except (RetryableError, ConnectionFailedError):
            return True
        return bool(drain.remaining_dialogues or status["kv_cache"]["disk_used_bytes"])

    async with create_session() as session:
        previous_names = None
        while names := [node.name for node in nodes if await has_caches(node)]:
            if names != previous_names:
                on_progress(f"waiting for the caches of {', '.join(names)} to move")
            previous_names = names
            await asyncio.sleep(POLL_INTERVAL_S)


def _describe_status(status: RebalanceStatus, lost_nodes: set[str]) -> str:
    text = f"shard map {status.map_version}: {status.moving_shards} shards moving"
    if status.waiting_for:
        text += f"; waiting for {', '.join(status.waiting_for)}"
    if needed_nodes := sorted(lost_nodes.intersection(status.waiting_for)):
        text += (
            ". A node that restarted or is damaged must catch up from the lost "
            f"{', '.join(needed_nodes)}: "
            "start that node, with an empty disk if need be, or run `stickymoe recover --lost`"
        )
    return text
