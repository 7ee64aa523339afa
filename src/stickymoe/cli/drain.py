"""`stickymoe drain`: moves a site's dialogues to other sites."""

import asyncio
import time
from typing import Annotated

import typer
from rich.console import Console

from stickymoe.cli.options import DEFAULT_CLUSTER_FILE, ClusterFileOption
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.errors import ServiceError, UsageError
from stickymoe.schema import DrainStatus

POLL_INTERVAL_S = 0.5


def drain_site(
    site: Annotated[str, typer.Argument(help="The site's name.")],
    cluster_file: ClusterFileOption = DEFAULT_CLUSTER_FILE,
    cancel: Annotated[
        bool, typer.Option("--cancel", help="Let the site accept dialogues again.")
    ] = False,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, metavar="SECONDS", help="Exit 1 after this time.")
    ] = 3600,
) -> None:
    """Move a site's dialogues and their caches to other sites, and wait until none is left."""
    cluster = load_cluster_file(cluster_file)
    urls = [node.url for node in cluster.nodes if node.site == site]
    if not urls:
        site_names = ", ".join(dict.fromkeys(node.site for node in cluster.nodes))
        raise UsageError(f"unknown site {site!r}: expected one of {site_names}")
    if cancel:
        asyncio.run(_set_draining(urls, cluster.admin_key, False))
        print(f"{site} accepts dialogues again")
        return
    status = asyncio.run(_wait_until_drained(urls, cluster.admin_key, timeout_s))
    state = "still draining" if status.remaining_dialogues else "drained"
    print(f"{site} is {state}: {_format_progress(status)}")
    raise typer.Exit(1 if status.remaining_dialogues else 0)


async def _wait_until_drained(urls: list[str], admin_key: str, timeout_s: float) -> DrainStatus:
    deadline = time.monotonic() + timeout_s
    with Console(stderr=True).status("draining") as display:
        while True:
            # Repeating the request also covers a node that restarts meanwhile.
            status = await _set_draining(urls, admin_key, True)
            if status.remaining_dialogues == 0 or time.monotonic() >= deadline:
                return status
            display.update(f"draining: {_format_progress(status)}")
            await asyncio.sleep(POLL_INTERVAL_S)


async def _set_draining(urls: list[str], admin_key: str, is_draining: bool) -> DrainStatus:
    """Return the sum of the nodes' statuses."""
    from stickymoe.client import ConnectionFailedError, NodeClient, create_session

    try:
        async with create_session() as session:
            statuses = [
                await NodeClient(session, url, admin_key).request_json(
                    "PUT", "/admin/drain", DrainStatus, {"draining": is_draining}
                )
                for url in urls
            ]
    except (ConnectionFailedError, ServiceError) as error:
        raise UsageError(f"cannot change the drain state: {error}") from error
    return DrainStatus(
        draining=is_draining,
        remaining_dialogues=sum(status.remaining_dialogues for status in statuses),
        moved_dialogues=sum(status.moved_dialogues for status in statuses),
    )


def _format_progress(status: DrainStatus) -> str:
    return f"{status.moved_dialogues} dialogues moved, {status.remaining_dialogues} remaining"
