"""`stickymoe serve`: runs one node."""

import atexit
import enum
import gc
import logging
import signal
import socket
import threading
from collections.abc import Awaitable
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from stickymoe.cluster import process
from stickymoe.cluster.cpu_quota import read_cpu_quota
from stickymoe.cluster.json_logging import configure_logging
from stickymoe.cluster.locks import lock_directory
from stickymoe.config.node_config import NodeConfig, load_node_config
from stickymoe.stderr import exit_process

if TYPE_CHECKING:
    from stickymoe.api.entry_process import EntryProcesses

EXIT_TIMEOUT_S = 10.0
# With fewer cores, one event loop keeps up, and a second process only adds work
# (journal/entry-process.md).
CORES_PER_ENTRY_PROCESS = 4
MAX_ENTRY_PROCESSES = 64

logger = logging.getLogger(__name__)


class LogLevel(enum.StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def serve_node(
    config_file: Annotated[Path, typer.Argument(help="A node.json written by `stickymoe init`.")],
    log_level: Annotated[
        LogLevel,
        typer.Option(
            metavar="LEVEL", envvar="STICKYMOE_LOG_LEVEL", help=f"One of {', '.join(LogLevel)}."
        ),
    ] = LogLevel.INFO,
    entry_processes: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=MAX_ENTRY_PROCESSES,
            metavar="N",
            envvar="STICKYMOE_ENTRY_PROCESSES",
            help="Processes that serve clients. With 0, the node's own does.",
            show_default=f"one per {CORES_PER_ENTRY_PROCESS} cores",
        ),
    ] = None,
    bind_host: Annotated[
        str | None,
        typer.Option(
            metavar="HOST",
            envvar="STICKYMOE_BIND_HOST",
            help="The address to listen on, such as 0.0.0.0 in a container or behind NAT.",
            show_default="the node's entry in `hosts`",
        ),
    ] = None,
) -> None:
    """Run one node. SIGTERM stops it gracefully; SIGHUP reloads API keys and HTTPS certificate."""
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the node installs its reload handler.
    config = load_node_config(config_file)
    config = replace(config, bind_host=bind_host or config.bind_host)
    # Past its quota, the kernel stops every thread of a cgroup for the rest of a 100 ms period.
    cpu_quota = read_cpu_quota()
    if is_limited := cpu_quota < config.site.cores_per_node:
        config = replace(config, max_core_count=max(1, int(cpu_quota)))
    if config.cpu_ids:
        process.set_cpu_affinity(config.cpu_ids)
    process.limit_blas_threads()
    process.raise_open_file_limit()
    lock = ExitStack()
    lock.enter_context(lock_directory(config.data_dir))
    atexit.register(lock.close)  # Runs after the last thread that may write there has ended.
    gc.disable()  # Collections would take a fifth of the time of these imports, and free little.
    import uvloop

    from stickymoe.cluster.preflight import check_ports
    from stickymoe.node import run_node

    gc.freeze()
    gc.enable()
    check_ports([config.bind_address])
    if entry_processes is None:
        entry_processes = config.site.cores_per_node // CORES_PER_ENTRY_PROCESS
    processes = (
        fork_entry_processes(config, entry_processes, log_level) if entry_processes else None
    )
    configure_logging(config.name, log_level)
    if is_limited:
        fields = {"cpu_quota": cpu_quota, "core_count": config.site.cores_per_node}
        logger.warning("the cgroup's CPU quota is below cores_per_node", extra=fields)
    uvloop.run(_run_with_exit_timeout(run_node(config, processes)))


def fork_entry_processes(
    config: NodeConfig, count: int, log_level: LogLevel = LogLevel.INFO
) -> "EntryProcesses":
    """They share the pages of the imported modules, and precede the weights and every thread."""
    import uvloop

    from stickymoe.api.entry_process import EntryProcess, EntryProcesses

    def run_entry(node_socket: socket.socket) -> None:
        configure_logging(config.name, log_level)
        loop = uvloop.new_event_loop()  # `uvloop.run` would wait for the remaining tasks.
        loop.run_until_complete(EntryProcess(config, processes).run_until_closed(node_socket))

    processes = EntryProcesses.allocate_shared_state(config)
    gc.freeze()  # A collection writes to each object that it visits, which would copy its page.
    for _ in range(count):
        pid, node_socket = process.fork_child(run_entry, processes.sockets)
        processes.sockets.append(node_socket)
        atexit.register(process.kill_child, pid)
    return processes


async def _run_with_exit_timeout(node: Awaitable[None]) -> None:
    """The interpreter's exit joins every executor's threads, which a stalled disk can block."""
    try:
        await node
    finally:
        timer = threading.Timer(EXIT_TIMEOUT_S, exit_process, [1])
        timer.daemon = True
        timer.start()
