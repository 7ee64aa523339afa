"""`stickymoe drain`: moves a site's dialogues to other sites."""

import asyncio
import time
from typing import Annotated

import typer
from rich.console import Console

from stickymoe.cli.options import DEFAULT_CLUSTER_FILE, ClusterFileOption
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import UsageError
from stickymoe.schema import DrainStatus

POLL_INTERVAL_S = 0.5


def drain_site(
    site: Annotated[str, typer.Argument(help="The name of a site, or of one node.")],
    cluster_file: ClusterFileOption = DEFAULT_CLUSTER_FILE,
    cancel: Annotated[
        bool, typer.Option("--cancel", help="Let the site accept dialogues again.")
    ] = False,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Exit 1 after this time.")
    ] = 3600,
) -> None:
    """Move a site's dialogues and their caches to other sites, and wait until none is left."""
    from stickymoe.cluster.drain_requests import request_drain

    cluster = load_cluster_file(cluster_file)
    nodes = cluster.select_nodes([site])
    if not nodes:
        site_names = ", ".join(dict.fromkeys(node.site for node in cluster.nodes))
        raise UsageError(f"unknown site {site!r}: expected a node or one of {site_names}")
    deadline, reported_names = time.monotonic() + timeout_s, set[str]()

    def send_requests() -> tuple[DrainStatus, dict[str, str]]:
        remaining_s = deadline - time.monotonic()
        return asyncio.run(request_drain(nodes, cluster.admin_key, not cancel, remaining_s))

    status, errors = send_requests()
    if (len(errors) == len(nodes) and time.monotonic() < deadline) or (cancel and errors):
        raise UsageError(f"cannot change the drain state of {_format_errors(errors)}")
    if cancel:
        print(f"{site} accepts dialogues again")
        return
    with Console(stderr=True).status("draining") as display:
        while (status.remaining_dialogues or errors) and time.monotonic() < deadline:
            if errors.keys() - reported_names:
                typer.echo(f"waiting for {_format_errors(errors)}", err=True)
            reported_names = set(errors)
            display.update(f"draining: {_format_progress(status)}")
            time.sleep(POLL_INTERVAL_S)
            # Repeating the request also covers a node that restarts meanwhile.
            status, errors = send_requests()
    is_drained = not (status.remaining_dialogues or errors)
    print(f"{site} is {'drained' if is_drained else 'still draining'}: {_format_progress(status)}")
    if errors:
        print(f"No answer from {_format_errors(errors)}")
    raise typer.Exit(0 if is_drained else 1)


def _format_errors(errors: dict[str, str]) -> str:
    return "; ".join(f"{name}: {error}" for name, error in errors.items())


def _format_progress(status: DrainStatus) -> str:
    return f"{status.moved_dialogues} dialogues moved, {status.remaining_dialogues} remaining"
