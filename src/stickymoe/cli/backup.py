"""`stickymoe backup` and `stickymoe restore`."""

import asyncio
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.config.cluster_file import load_cluster_file

DEFAULT_RATE = 50
PROGRESS_INTERVAL_S = 10.0

BackupArgument = Annotated[Path, typer.Argument(metavar="PATH", help="The backup file.")]


class ProgressPrinter:
    def __init__(self) -> None:
        self._last_print_s = time.monotonic()

    def print_totals(self, totals: object) -> None:
        if time.monotonic() >= self._last_print_s + PROGRESS_INTERVAL_S:
            self._last_print_s = time.monotonic()
            typer.echo(f"So far: {totals}")


def run_backup(
    path: BackupArgument,
    cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE,
    rate: Annotated[
        int,
        typer.Option(
            metavar="N",
            min=1,
            help="Dialogues to read per second and node. Each 16 KiB counts as one more.",
        ),
    ] = DEFAULT_RATE,
) -> None:
    """Save a running cluster's dialogues to a file."""
    from stickymoe.cluster.backup import back_up_cluster

    cluster = load_cluster_file(cluster_file)
    totals = asyncio.run(back_up_cluster(cluster, path, rate, ProgressPrinter().print_totals))
    typer.echo(f"Saved {totals} to {path}")


def run_restore(
    path: BackupArgument, cluster_file: options.ClusterFileOption = options.DEFAULT_CLUSTER_FILE
) -> None:
    """Load a backup into a running cluster that has no dialogues. Repeat it if interrupted."""
    from stickymoe.cluster.backup import restore_cluster

    cluster = load_cluster_file(cluster_file)
    header, totals = asyncio.run(restore_cluster(cluster, path, ProgressPrinter().print_totals))
    start_time = datetime.fromtimestamp(header.started_at_s, UTC)
    typer.echo(f"Restored {totals}")
    typer.echo(f"Repeat all deletions and erasures since {start_time:%Y-%m-%d %H:%M:%S} UTC")
