"""`stickymoe upgrade`: converts the turn logs of an earlier release."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError


def run_upgrade(
    context: typer.Context,
    path: Annotated[
        Path | None,
        typer.Argument(
            help="A stopped node's node.json, or a directory of `up` or `init`.",
            show_default="the directory of --cluster",
        ),
    ] = None,
    finish: Annotated[
        bool, typer.Option("--finish", help="Delete the originals at all nodes of --cluster.")
    ] = False,
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
) -> None:
    """Copy an earlier release's turn log into today's format. `recover` follows."""
    from stickymoe.cluster.recovery import finish_upgrade
    from stickymoe.cluster.upgrade import upgrade_node

    source = context.get_parameter_source("cluster_file")
    if path is not None and source is not None and source.name == "COMMANDLINE":
        raise UsageError(f"pass either {path} or --cluster {cluster_file}, not both")
    if finish:
        asyncio.run(finish_upgrade(load_cluster_file(path or cluster_file)))
        typer.echo("The original logs are deleted")
        return
    path = path or (cluster_file.parent if cluster_file.suffix == ".json" else cluster_file)
    config_files = ClusterDirectory(path).list_config_files() if path.is_dir() else [path]
    if not config_files:
        raise UsageError(f"{path} has no nodes/*/node.json")
    for config_file in config_files:
        outcome = "upgraded" if upgrade_node(config_file) else "has no log of an earlier format"
        typer.echo(f"{config_file}: {outcome}")
    typer.echo("Once every node is upgraded and runs, run `stickymoe recover`")
