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
        typer.Option("--retire", metavar="SITE", help="Move all shards off this running site."),
    ] = None,
    lost_sites: Annotated[
        list[str] | None,
        typer.Option("--lost", metavar="SITE", help="Replace a site that will never run again."),
    ] = None,
) -> None:
    """Spread the log shards evenly over the sites. Safe to interrupt and to run again."""
    from stickymoe.cluster.site_changes import rebalance_shards

    request = RebalanceRequest(tuple(retiring_sites or ()), tuple(lost_sites or ()))
    asyncio.run(rebalance_shards(load_cluster_file(cluster_file), request, typer.echo))
    typer.echo("The log shards are balanced")
