"""Applies a workload's `[[faults]]` to whole sites, and always reverts them."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path

import aiohttp
from msgspec.structs import replace

from stickymoe.bench.load.recorder import WindowClock
from stickymoe.bench.load.schedule import RandomStream, create_rng
from stickymoe.bench.load.throttle import throttle_processes
from stickymoe.bench.results import FaultEvent
from stickymoe.bench.workload import FaultAction, Workload
from stickymoe.client import ConnectionFailedError, NodeClient
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.locks import find_lock_owner, signal_lock_owner
from stickymoe.config.cluster_file import ClusterFile, ClusterNode, load_cluster_file
from stickymoe.config.files import write_json_file
from stickymoe.errors import ServiceError, UsageError

EXIT_POLL_INTERVAL_S = 0.01


def plan_faults(
    workload: Workload, cluster: ClusterFile, home_counts: Mapping[str, int]
) -> list[FaultEvent]:
    """Choose distinct sites for concurrent faults. The busiest site has the most homes."""
    rng = create_rng(workload.seed, RandomStream.FAULT_TARGET)
    events: list[FaultEvent] = []
    for fault in sorted(workload.faults, key=lambda fault: fault.at_s):
        selection, kind = fault.target.split("-")
        faulty_sites = {event.site for event in events if event.end_s > fault.at_s}
        sites = sorted({node.site for node in cluster.nodes if node.kind == kind} - faulty_sites)
        if not sites:
            raise UsageError(
                f"fault target={fault.target!r} at_s={fault.at_s:g}: the cluster has no {kind} "
                "site that is not already the target of a fault"
            )
        if selection == "busiest":
            site = max(sites, key=lambda site: home_counts.get(site, 0))
        else:
            site = sites[rng.integers(len(sites))]
        events.append(FaultEvent(fault.action, site, fault.at_s, fault.at_s + fault.duration_s))
    return events


def revert_faults_on_stop_signals() -> None:
    """Map SIGTERM and SIGHUP to SIGINT, on which asyncio cancels the active faults."""

    def handle_hangup(*_: object) -> None:
        # The shell and the kernel each send one, and a second SIGINT would abort the revert.
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        signal.raise_signal(signal.SIGINT)

    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # nohup ignores it.
        signal.signal(signal.SIGHUP, handle_hangup)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))


class FaultInjector:
    """Finds a node's process by the lock on its `data_dir`, so a stale pid is never signalled."""

    def __init__(
        self, session: aiohttp.ClientSession, cluster: ClusterFile, cluster_path: Path
    ) -> None:
        self._session = session
        self._cluster = cluster
        self._cluster_path = cluster_path
        self._site_locks = {node.site: asyncio.Lock() for node in cluster.nodes}

    async def check_action(self, action: FaultAction) -> None:
        """Raise UsageError unless `action` can be applied to every node."""
        for node in self._cluster.nodes:
            if action == "partition":
                try:
                    await self._create_client(node).set_blocked_sites([])
                except (ServiceError, ConnectionFailedError) as error:
                    raise UsageError(
                        f"fault action='partition' needs emulate_links; node {node.name}: {error}"
                    ) from None
            elif not node.data_dir or find_lock_owner(Path(node.data_dir)) is None:
                raise UsageError(
                    f"fault action={action!r} needs node {node.name} to run on this machine; "
                    "otherwise pass --external-faults and apply the faults with your own tools"
                )

    async def run_fault(self, event: FaultEvent, clock: WindowClock) -> None:
        await clock.sleep_until(event.start_s)
        async with self._site_locks[event.site], self.inject_fault(event.action, event.site):
            await clock.sleep_until(event.end_s)

    @contextlib.asynccontextmanager
    async def inject_fault(self, action: FaultAction, site: str) -> AsyncIterator[None]:
        nodes = [node for node in self._cluster.nodes if node.site == site]
        async with contextlib.AsyncExitStack() as undo:
            if action == "partition":
                undo.push_async_callback(self._set_blocked_sites, nodes, set())
                await self._set_blocked_sites(nodes, self._site_locks.keys() - {site})
            elif action == "pause":
                undo.callback(_signal_nodes, nodes, signal.SIGCONT)
                _signal_nodes(nodes, signal.SIGSTOP)
            elif action == "slow":
                pids = (find_lock_owner(Path(node.data_dir)) for node in nodes)
                undo.enter_context(throttle_processes(filter(None, pids)))
            else:
                undo.push_async_callback(self._restart_nodes, nodes, wipe=action == "wipe")
                _signal_nodes(nodes, signal.SIGKILL)
            yield

    async def _set_blocked_sites(self, nodes: Sequence[ClusterNode], sites: set[str]) -> None:
        clients = map(self._create_client, nodes)
        await asyncio.gather(*(client.set_blocked_sites(sites) for client in clients))

    async def _restart_nodes(self, nodes: Sequence[ClusterNode], wipe: bool) -> None:
        while any(find_lock_owner(Path(node.data_dir)) for node in nodes):
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)
        if not self._cluster_path.exists():
            return  # `up` has stopped, so nothing would stop a restarted node.
        pids = {}
        for node in nodes:
            if wipe:
                shutil.rmtree(node.data_dir)
            pids[node.name] = self._start_node(node)
        cluster = load_cluster_file(self._cluster_path)
        updated = tuple(replace(node, pid=pids.get(node.name, node.pid)) for node in cluster.nodes)
        write_json_file(self._cluster_path, replace(cluster, nodes=updated))

    def _start_node(self, node: ClusterNode) -> int:
        """Start a node that outlives the benchmark, and return its pid."""
        log_file = ClusterDirectory(self._cluster_path.parent).get_log_file(node.name)
        log_file.parent.mkdir(exist_ok=True)
        with log_file.open("ab") as log:
            return subprocess.Popen(
                node.command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            ).pid

    def _create_client(self, node: ClusterNode) -> NodeClient:
        return NodeClient(self._session, node.url, self._cluster.admin_key)


def _signal_nodes(nodes: Sequence[ClusterNode], signal_number: int) -> None:
    for node in nodes:
        signal_lock_owner(Path(node.data_dir), signal_number)
