"""Runs all nodes of a topology as child processes on loopback."""

import asyncio
import contextlib
import http.client
import json
import os
import re
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Collection, Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from msgspec.structs import asdict, replace

from stickymoe.cluster.addresses import remove_hosts
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.keys import load_operator_keys, lock_keys
from stickymoe.cluster.locks import find_lock_owner, lock_directory, signal_lock_owner
from stickymoe.cluster.manifest import read_model_revision, update_manifest
from stickymoe.cluster.preflight import check_capacity, check_ports
from stickymoe.cluster.process import (
    build_command,
    describe_exit,
    run_child,
    signal_node,
    start_child,
)
from stickymoe.cluster.provision import provision_cluster, resolve_addresses
from stickymoe.cluster.recovery import finish_upgrade, recover_cluster
from stickymoe.cluster.upgrade import upgrade_node
from stickymoe.config.cluster_file import ClusterFile, load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError
from stickymoe.model.registry import load_model, resolve_revision
from stickymoe.turn_log.recovery_schema import RecoveryOptions

READY_TIMEOUT_S = 600.0
CATCH_UP_TIMEOUT_S = 30.0
RECOVERY_DELAY_S = 2.0
STOP_TIMEOUT_S = 5.0
POLL_INTERVAL_S = 0.05
LOG_TAIL_BYTES = 4096
RESERVE_BYTES = 256 << 10

ResultT = TypeVar("ResultT")


class LocalCluster:
    """The node processes of one provisioned directory. Create it with `open_local_cluster`."""

    def __init__(self, directory: ClusterDirectory, description: ClusterFile) -> None:
        self.directory = directory
        self.nodes = {node.name: node for node in description.nodes}
        self._description = description
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    @property
    def description(self) -> ClusterFile:
        """The contents of cluster.json, with the current keys and each node's latest pid."""
        key_fields = asdict(load_operator_keys(self.directory))
        return replace(self._description, nodes=tuple(self.nodes.values()), **key_fields)

    def prepare_model(self) -> None:
        """Pack the model and compile the kernels once, instead of in every node.

        A child process does the work because LLVM cannot be interrupted and retains its memory.
        """
        return_code = run_child(build_command("prepare", "--model", self._description.model))
        if return_code != 0:
            raise UsageError(f"`stickymoe prepare` {describe_exit(return_code)}")

    def start_cluster(self, on_progress: Callable[[str], object] = lambda _text: None) -> None:
        """Start every node, and write cluster.json once the cluster can tolerate a site's loss.

        Upgrades and recovers the turn log if it needs that, and no decision of the operator.
        """
        for name in self.nodes:
            if upgrade_node(self.directory.get_config_file(name)):
                on_progress(f"Upgraded the turn log of {name}")
        self.start_nodes(self.nodes)
        self.wait_until_ready(self.nodes)
        deadline, refusal = time.monotonic() + CATCH_UP_TIMEOUT_S, None
        while not self._wait_for_catch_up(RECOVERY_DELAY_S) and time.monotonic() < deadline:
            try:
                self._recover_log(on_progress)
                refusal = None
            except UsageError as error:  # A node may also have yet to connect to its peers.
                refusal = f"warning: run `stickymoe recover`, which reports: {error}"
        if refusal is not None and not self._wait_for_catch_up(0):
            on_progress(refusal)
        self.write_cluster_file()

    def _recover_log(self, on_progress: Callable[[str], object]) -> None:
        options = RecoveryOptions(secrets.token_hex(8), only_if_blocked=True)
        progress = _run_coroutine(recover_cluster(self.description, options, on_progress))
        if progress.timeline:
            on_progress("Recovered the turn log")
            if progress.is_upgrade and self._wait_for_catch_up(CATCH_UP_TIMEOUT_S):
                try:
                    _run_coroutine(finish_upgrade(self.description))
                except UsageError as error:
                    on_progress(f"warning: {error}")

    def _wait_for_catch_up(self, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        for name in self.nodes:
            while self._is_catching_up(name):
                if time.monotonic() >= deadline:
                    return False
                time.sleep(POLL_INTERVAL_S)
        return True

    def write_cluster_file(self) -> None:
        with lock_keys(self.directory), contextlib.ExitStack() as stack:
            if self.directory.reserve_file.exists():  # A directory of `init` must not get one.
                stack.enter_context(_release_reserved_space(self.directory))
            write_json_file(self.directory.cluster_file, self.description)

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            log_file = self.directory.get_log_file(name)
            log_file.parent.mkdir(exist_ok=True)
            with log_file.open("ab") as log:
                self._processes[name] = start_child(self.nodes[name].command, log, log)
            self.nodes[name] = replace(self.nodes[name], pid=self._processes[name].pid)

    def wait_until_ready(self, names: Collection[str]) -> None:
        """Wait until each node has reached every expert. Raises UsageError on failure."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        for pending_name in names:
            while not self._is_ready(pending_name):
                if exits := self.collect_exits(names):
                    raise UsageError(exits[0])
                if time.monotonic() > deadline:
                    outcome = f"is not ready after {READY_TIMEOUT_S:g} s"
                    raise UsageError(self._describe_failure(pending_name, outcome))
                time.sleep(POLL_INTERVAL_S)

    def signal_nodes(self, names: Iterable[str], signal_number: int) -> None:
        """Signal each running node, also one that another tool restarted from its `command`."""
        for name in names:
            if self._is_child_running(name):
                signal_node(self._processes[name].pid, signal_number)
            else:
                signal_lock_owner(Path(self.nodes[name].data_dir), signal_number)

    def kill_nodes(self, names: Collection[str]) -> None:
        self.signal_nodes(names, signal.SIGKILL)
        self._wait_for_exit(names, STOP_TIMEOUT_S)

    def stop_nodes(self, names: Collection[str], timeout_s: float = STOP_TIMEOUT_S) -> None:
        """Send SIGTERM, and SIGKILL after `timeout_s` or on an interrupt."""
        try:
            self.signal_nodes(names, signal.SIGTERM)
            self.signal_nodes(names, signal.SIGCONT)
            self._wait_for_exit(names, timeout_s)
        finally:
            self.kill_nodes(names)

    def collect_exits(self, names: Iterable[str]) -> list[str]:
        """Describe each of these child processes that exited since the previous call."""
        return [
            self._describe_failure(name, describe_exit(self._processes.pop(name).returncode))
            for name in names
            if name in self._processes and not self._is_child_running(name)
        ]

    def is_running(self, name: str) -> bool:
        data_directory = Path(self.nodes[name].data_dir)
        return self._is_child_running(name) or find_lock_owner(data_directory) is not None

    def get_node_names(self, site: str) -> list[str]:
        return [node.name for node in self.nodes.values() if node.site == site]

    def _is_ready(self, name: str) -> bool:
        """Unlike /health, this does not depend on a quorum of the other nodes."""
        return bool(self._fetch_json(name, "/admin/status").get("ready"))

    def _is_catching_up(self, name: str) -> bool:
        status = self._fetch_json(name, "/admin/status")
        return any(map(status.get, ("catching_up_shards", "unreachable_nodes", "outage")))

    def _fetch_json(self, name: str, path: str) -> dict[str, Any]:
        """Return the body of a successful GET, or an empty dict."""
        headers = {"Authorization": f"Bearer {self.description.admin_key}"}
        connection = http.client.HTTPConnection(urlsplit(self.nodes[name].url).netloc, timeout=5)
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            if response.status == http.HTTPStatus.OK:
                return dict(json.load(response))
        return {}

    def _is_child_running(self, name: str) -> bool:
        return name in self._processes and self._processes[name].poll() is None

    def _wait_for_exit(self, names: Collection[str], timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while any(map(self.is_running, names)) and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_S)

    def _describe_failure(self, name: str, outcome: str) -> str:
        log_file = self.directory.get_log_file(name)
        if last_error := _read_last_error(log_file):
            outcome += f" ({last_error})"
        return f"node {name} (pid {self.nodes[name].pid}) {outcome}; see {log_file}"


@contextlib.contextmanager
def open_local_cluster(
    topology: Topology,
    root: Path,
    base_port: int,
    allowed_cpu_ids: Collection[int] = (),
    change_model: bool = False,
) -> Iterator[LocalCluster]:
    """Lock, check and provision `root`, without starting a node. Leaving stops every node."""
    topology = remove_hosts(topology)
    directory = ClusterDirectory(root)
    with lock_directory(directory.root):
        for data_directory in directory.list_data_directories():
            with lock_directory(data_directory):  # Refuses a node that is still running.
                pass
        if not _is_written_by_init(directory.cluster_file):
            directory.cluster_file.unlink(missing_ok=True)
        check_ports(resolve_addresses(topology, directory, base_port))
        revision = None if change_model else read_model_revision(directory, topology.model)
        model = load_model(topology.model, revision)
        revision = revision or resolve_revision(topology.model)
        check_capacity(topology, model.config)
        with _release_reserved_space(directory), lock_keys(directory):
            update_manifest(
                directory,
                topology,
                model.fingerprint,
                model_revision=revision,
                change_model=change_model,
            )
            directory.cluster_file.unlink(missing_ok=True)
            description = provision_cluster(topology, directory, base_port, allowed_cpu_ids)
        cluster = LocalCluster(directory, description)
        try:
            yield cluster
        finally:
            with _release_reserved_space(directory):
                directory.cluster_file.unlink(missing_ok=True)
            cluster.stop_nodes(cluster.nodes)


@contextlib.contextmanager
def open_temporary_cluster(topology: Topology, base_port: int) -> Iterator[LocalCluster]:
    """Open a pinned cluster in a temporary directory and prepare its model. No node is started."""
    with (
        tempfile.TemporaryDirectory(prefix="stickymoe-") as root,
        open_local_cluster(topology, Path(root), base_port, os.sched_getaffinity(0)) as cluster,
    ):
        cluster.prepare_model()
        yield cluster


@contextlib.contextmanager
def _release_reserved_space(directory: ClusterDirectory) -> Iterator[None]:
    """Delete a file of zeros for the block, so that it can rewrite files on a full disk."""
    path = directory.reserve_file
    needs_reserve = path.exists()  # A refused `up` must not add one to a directory of `init`.
    path.unlink(missing_ok=True)
    try:
        yield
        needs_reserve = True
    finally:
        if needs_reserve:
            with contextlib.suppress(OSError):  # A partial write keeps what space there is.
                path.touch(mode=0o600)
                path.write_bytes(bytes(RESERVE_BYTES))


def _run_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """The calling thread may already run an event loop, and must stay interruptible."""
    executor = ThreadPoolExecutor(1)
    try:
        return executor.submit(asyncio.run, coroutine).result()
    finally:
        executor.shutdown(wait=False)


def _is_written_by_init(cluster_file: Path) -> bool:
    """Unlike the stale file of a killed `up`, such a file must outlast a refused `up`."""
    try:
        return any(node.pid is None for node in load_cluster_file(cluster_file).nodes)
    except UsageError:
        return False


def _read_last_error(log_file: Path) -> str | None:
    """Return the log's last line if it is a usage error or the end of a traceback."""
    with contextlib.suppress(OSError), log_file.open("rb") as log:
        log.seek(max(0, log_file.stat().st_size - LOG_TAIL_BYTES))
        last_line = log.read().decode(errors="replace").rstrip().rpartition("\n")[2]
        if re.match(r"[\w.]*error: ", last_line, re.IGNORECASE):
            return last_line
    return None
