"""`stickymoe demo`: runs the failover scenario on a temporary cluster."""

import asyncio
import time
from typing import Annotated

import typer

from stickymoe.cli import options
from stickymoe.cli.notices import list_model_notices
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology


def run_demo(
    topology_file: options.TopologyOption = DEFAULT_TOPOLOGY_PATH,
    model_name: options.ModelOption = None,
    base_port: Annotated[int | None, typer.Option(metavar="N", show_default="any free")] = None,
) -> None:
    """Start a cluster, stream dialogues, kill a home site, resume, and verify every reply."""
    from stickymoe.cli.demo_scenario import DemoScenario
    from stickymoe.cluster.local import open_temporary_cluster
    from stickymoe.cluster.preflight import find_free_base_port

    interrupt_on_stop_signals()
    topology = load_topology(topology_file, model_name)
    base_port = find_free_base_port(topology) if base_port is None else base_port
    with open_temporary_cluster(topology, base_port) as cluster:
        typer.echo(f"Starting {len(cluster.nodes)} node processes at {len(topology.sites)} sites")
        start_time = time.monotonic()
        cluster.start_cluster()
        typer.echo(f"Ready in {time.monotonic() - start_time:.1f} s")
        for notice in list_model_notices(topology.model):
            typer.echo(notice)
        is_verified = asyncio.run(DemoScenario(cluster).run_scenario())
    if not is_verified:
        raise typer.Exit(1)
    typer.echo("Stopped. To keep a cluster running: `stickymoe up`, then `stickymoe chat`.")
