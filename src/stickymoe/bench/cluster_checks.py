"""Compares cluster.json with what the running nodes say of themselves."""

import aiohttp
from msgspec import Struct

from stickymoe.bench.load.server_usage import STATUS_TIMEOUT_S, fetch_counters
from stickymoe.client import ConnectionFailedError, NodeClient
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.errors import RetryableError
from stickymoe.model.registry import load_model


class _Member(Struct):
    cores: int


class _Membership(Struct):
    """The fields of `/admin/cluster` that the benchmark reads."""

    nodes: list[_Member]


async def list_cluster_deviations(
    session: aiohttp.ClientSession, cluster: ClusterFile
) -> list[str]:
    """List why no run on `cluster` is a contract run."""
    deviations = []
    samples = await fetch_counters(session, cluster)
    nodes = list(zip(cluster.nodes, samples, strict=True))
    if not all(0 < len((sample or node).cpu_ids) <= node.core_count for node, sample in nodes):
        deviations.append("nodes are not confined to their cores")
    model_limit = load_model(cluster.model).config.max_context_tokens
    limit = min((sample.max_context_tokens for sample in samples if sample), default=model_limit)
    if limit < model_limit:
        deviations.append(f"max_context_tokens={limit}")
    listed_count = sum(node.core_count for node in cluster.nodes)
    for node in (node for node, sample in nodes if sample):
        client = NodeClient(session, node.url, cluster.admin_key, STATUS_TIMEOUT_S)
        try:
            membership = await client.request_json("GET", "/admin/cluster", _Membership)
        except (ConnectionFailedError, RetryableError):
            continue
        if (core_count := sum(member.cores for member in membership.nodes)) != listed_count:
            deviations.append(f"cluster.json lists {listed_count} of {core_count} server cores")
        return deviations
    return [*deviations, "no node reported the cluster's cores"]
