"""`stickymoe rebalance`: moves log shards to new sites and away from departing ones."""

import asyncio
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import RebalanceRequest


def run_rebalance(
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
    retiring_sites: Annotated[
        list[str] | None,
        typer.Option("--retire", metavar="NAME", help="Empty this running site or node."),
    ] = None,
    lost_sites: Annotated[
        list[str] | None,
        typer.Option("--lost", metavar="NAME", help="Replace a site or node without waiting."),
    ] = None,
) -> None:
    """Spread the log shards evenly over the sites. Safe to interrupt and to run again."""
    from stickymoe.cluster.drain_requests import request_drain
    from stickymoe.cluster.site_changes import (
        check_rebalance_targets,
        erase_caches,
        rebalance_shards,
    )

    request = RebalanceRequest(tuple(retiring_sites or ()), tuple(lost_sites or ()))
    cluster = load_cluster_file(cluster_file)
    if not lost_sites:  # A lost site must be replaced before any node restarts.
        asyncio.run(check_rebalance_targets(cluster, request.retiring_sites))
    status = asyncio.run(rebalance_shards(cluster, request, typer.echo))
    if not lost_sites:  # A node may have been down during the first check.
        asyncio.run(check_rebalance_targets(cluster, request.retiring_sites))
    unerased_nodes = [node for node in cluster.nodes if node.name in status.unerased_nodes]
    asyncio.run(request_drain(unerased_nodes, cluster.admin_key, True))
    lost_nodes = cluster.select_nodes(request.lost_sites)
    erased_nodes = [
        node
        for node in cluster.select_nodes(request.retiring_sites)
        if node not in lost_nodes and node.name not in status.unerased_nodes
    ]
    asyncio.run(erase_caches(cluster, erased_nodes, typer.echo))
    typer.echo("The log shards are balanced")
    for node, write_error in sorted(status.unerased_nodes.items()):
        typer.echo(
            f"warning: the data remains on the disk of {node}, which has failed ({write_error}); "
            "erase or destroy that disk",
            err=True,
        )
