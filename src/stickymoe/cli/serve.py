"""`stickymoe serve`: runs one node."""

import atexit
import enum
import os
import signal
import threading
from collections.abc import Awaitable
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from stickymoe.cluster import process
from stickymoe.cluster.json_logging import configure_logging
from stickymoe.cluster.locks import lock_directory
from stickymoe.config.node_config import load_node_config

EXIT_TIMEOUT_S = 10.0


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
    lock = ExitStack()
    lock.enter_context(lock_directory(config.data_dir))
    atexit.register(lock.close)  # Runs after the last thread that may write there has ended.
    import uvloop

    from stickymoe.cluster.preflight import check_ports
    from stickymoe.node import run_node

    check_ports([config.address])
    uvloop.run(_run_with_exit_timeout(run_node(config)))


async def _run_with_exit_timeout(node: Awaitable[None]) -> None:
    """The interpreter's exit joins every executor's threads, which a stalled disk can block."""
    try:
        await node
    finally:
        timer = threading.Timer(EXIT_TIMEOUT_S, os._exit, [1])
        timer.daemon = True
        timer.start()
