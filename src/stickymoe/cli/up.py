"""`stickymoe up`: runs a whole cluster on this machine."""

import contextlib
import os
import shlex
import time
from pathlib import Path

import typer

from stickymoe.cli import options
from stickymoe.cli.notices import list_model_notices
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology

EXIT_POLL_INTERVAL_S = 0.1


def run_cluster(
    topology_file: options.TopologyOption = DEFAULT_TOPOLOGY_PATH,
    data_directory: options.DataDirectoryOption = options.DEFAULT_DATA_DIRECTORY,
    base_port: options.BasePortOption = DEFAULT_BASE_PORT,
    model_name: options.ModelOption = None,
    change_model: options.ChangeModelOption = False,
) -> None:
    """Run one process per node on loopback, until SIGINT or SIGTERM."""
    interrupt_on_stop_signals()
    topology = load_topology(topology_file, model_name)

    from stickymoe.cluster.local import open_local_cluster

    with (
        contextlib.suppress(KeyboardInterrupt),
        open_local_cluster(
            topology, data_directory, base_port, os.sched_getaffinity(0), change_model
        ) as cluster,
    ):
        cluster.prepare_model()
        _print_line(f"Starting {len(cluster.nodes)} nodes")
        cluster.start_cluster(_print_line)
        _print_summary(cluster.description, cluster.directory.cluster_file)
        while True:
            time.sleep(EXIT_POLL_INTERVAL_S)
            for description in cluster.collect_exits(cluster.nodes):
                _print_line(description, err=True)
    _print_line("Stopped")


def _print_line(text: str, err: bool = False) -> None:
    """A closed terminal or pipe, or a full output file, must not stop the nodes."""
    with contextlib.suppress(OSError):
        typer.echo(text, err=err)


def _print_summary(cluster: ClusterFile, cluster_file: Path) -> None:
    name_width = max(len(node.name) for node in cluster.nodes)
    for node in cluster.nodes:
        affinity = f"CPU {','.join(map(str, node.cpu_ids))}" if node.cpu_ids else "not pinned"
        _print_line(f"  {node.name:{name_width}}  {node.url}  pid {node.pid}  {affinity}")
    for notice in list_model_notices(cluster.model):
        _print_line(notice)
    _print_line(f"Ready. Keys are in {cluster_file}. Press Ctrl-C to stop.")
    _print_line(f"In another terminal: stickymoe chat --cluster {shlex.quote(str(cluster_file))}")
