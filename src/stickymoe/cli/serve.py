"""`stickymoe serve`: runs one node."""

import enum
import signal
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.cluster import process
from stickymoe.cluster.json_logging import configure_logging
from stickymoe.cluster.locks import lock_directory
from stickymoe.config.node_config import load_node_config


class LogLevel(enum.StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def serve_node(
    config_file: Annotated[Path, typer.Argument(help="A node.json written by `stickymoe init`.")],
    log_level: Annotated[LogLevel, typer.Option(envvar="STICKYMOE_LOG_LEVEL")] = LogLevel.INFO,
) -> None:
    """Run one node. SIGTERM stops it gracefully; SIGHUP reloads its API keys."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the node installs its reload handler.
    config = load_node_config(config_file)
    if config.cpu_ids:
        process.set_cpu_affinity(config.cpu_ids)
    process.limit_blas_threads()
    process.raise_open_file_limit()
    configure_logging(config.name, log_level)
    with lock_directory(config.data_dir):
        import uvloop

        from stickymoe.cluster.preflight import check_ports
        from stickymoe.node import run_node

        check_ports([config.address])
        uvloop.run(run_node(config))
