"""`stickymoe recover`: continues the turn log from the files that remain."""

import asyncio
import secrets
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.config.cluster_file import load_cluster_file


def run_recovery(
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
    lost: Annotated[
        list[str] | None,
        typer.Option("--lost", metavar="SITE|NODE", help="Continue without it. Stop it for good."),
    ] = None,
    excluded: Annotated[
        list[str] | None,
        typer.Option(
            "--exclude", metavar="NODE[/FILE]", help="Quarantine its files, and do not merge them."
        ),
    ] = None,
    accept_conflicts: Annotated[
        bool,
        typer.Option(
            "--accept-conflicts", help="Where files contradict each other, keep the latest history."
        ),
    ] = False,
    accept_data_loss: Annotated[
        bool,
        typer.Option(
            "--accept-data-loss",
            help="Give up the turns and deletions that only lost or replaced disks held.",
        ),
    ] = False,
) -> None:
    """Merge all nodes' turn logs, and start a new timeline. Stops every shard until it ends."""
    from stickymoe.cluster.recovery import recover_cluster
    from stickymoe.turn_log.recovery_schema import RecoveryOptions

    request = RecoveryOptions(
        secrets.token_hex(8),
        tuple(lost or ()),
        tuple(excluded or ()),
        accept_conflicts,
        accept_data_loss,
    )
    progress = asyncio.run(recover_cluster(load_cluster_file(cluster_file), request, typer.echo))
    for finding in progress.findings:
        typer.echo(f"accepted: {finding}")
    for node in progress.late_nodes:
        typer.echo(f"warning: node {node} did not answer, and commits by itself when it returns")
    typer.echo(f"The turn log continues in timeline {progress.timeline}")
