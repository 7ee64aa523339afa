"""A cluster made by `init` on loopback, and changed only with the commands of the manual."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from itertools import compress
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.audit.probes import wait_until
from benchmarks.audit.recorder import Recorder
from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.local import LocalCluster
from stickymoe.config.cluster_file import ClusterNode, load_cluster_file
from stickymoe.config.topology import Topology
from stickymoe.errors import ServiceError
from tests.support.cluster import TIMEOUT_S, RunningCluster
from tests.support.commands import run_command, write_topology_file

HEALTH_INTERVAL_S = 0.5
HEALTH_TIMEOUT_S = 5.0


class ProcedureError(Exception):
    """A command failed, or the cluster did not reach an expected state."""


class Deployment:
    def __init__(self, root: Path, base_port: int, cleanup: contextlib.ExitStack) -> None:
        self.root = root
        self.cluster: RunningCluster
        self._base_port = base_port
        self._cleanup = cleanup
        self._start_s = time.monotonic()
        root.mkdir(parents=True)

    def print_step(self, text: str) -> None:
        print(f"{time.monotonic() - self._start_s:5.0f} s  {text}", flush=True)

    async def run_command(self, name: str, *options: str) -> None:
        self.print_step(f"stickymoe {name} {' '.join(options)}")
        directory_option = f"--{'data-dir' if name == 'init' else 'cluster'}={self.root}"
        result = await asyncio.to_thread(
            run_command, name, directory_option, *options, timeout=TIMEOUT_S
        )
        if result.returncode:
            raise ProcedureError(f"`stickymoe {name}` failed: {result.stdout}{result.stderr}")

    async def write_files(self, topology: Topology, *options: str) -> None:
        path = write_topology_file(self.root / "topology.toml", topology)
        options += (f"--topology={path}", f"--base-port={self._base_port}")
        await self.run_command("init", *options)
        local = LocalCluster(ClusterDirectory(self.root), load_cluster_file(self.root))
        self._cleanup.callback(local.kill_nodes, local.nodes)
        self.cluster = RunningCluster(local)

    async def start_cluster(self, topology: Topology) -> None:
        await self.write_files(topology)
        await asyncio.to_thread(self.cluster.local.prepare_model)
        self.cluster.local.start_cluster()  # A child process ends with the thread that starts it.

    async def fetch_statuses(self, sites: Collection[str]) -> list[dict[str, Any]]:
        """The status of a node that does not answer is empty."""

        async def fetch_status(node: ClusterNode) -> dict[str, Any]:
            with contextlib.suppress(ServiceError, ConnectionFailedError):
                return await NodeClient(session, node.url, self.cluster.admin_key).get_status()
            return {}

        async with create_session() as session:
            nodes = [node for node in self.cluster.nodes if node.site in sites]
            return await asyncio.gather(*map(fetch_status, nodes))

    async def wait_for_state(self, name: str, is_reached: Callable[[], Awaitable[bool]]) -> None:
        if not await wait_until(is_reached, TIMEOUT_S):
            raise ProcedureError(f"not within {TIMEOUT_S} s: {name}")
        self.print_step(name)

    async def wait_for_holders(self, sites: Collection[str]) -> None:
        """Wait until exactly the nodes of `sites` hold the shards, and vote on all of them."""
        expected = sorted(node.name for node in self.cluster.nodes if node.site in sites)

        async def is_settled() -> bool:
            return all(
                sorted(status.get("shard_holders", ())) == expected
                and not (status["catching_up_shards"] or status["turn_log"]["moving_shards"])
                for status in await self.fetch_statuses(sites)
            )

        await self.wait_for_state(f"the shards are on {', '.join(sorted(sites))}", is_settled)

    async def drain_nodes(self, name: str) -> None:
        """`name` is a site or a node. Returns once the load balancer has seen the drain."""
        await self.run_command("drain", name)
        await asyncio.sleep(2 * HEALTH_INTERVAL_S)

    async def restart_sites(self, sites: Collection[str]) -> None:
        """A rolling restart. It also starts the new nodes of each site."""
        for site in sites:
            local = self.cluster.local
            for name in filter(local.is_running, local.get_node_names(site)):
                await self.drain_nodes(name)
            await self.cluster.stop(site)
            await self.cluster.restart(site)
            await self.cluster.wait_until_caught_up(site)
            self.print_step(f"restarted {site}")


@contextlib.asynccontextmanager
async def run_load_balancer(recorder: Recorder) -> AsyncIterator[None]:
    """Send each request to a node whose /health passed its last poll."""

    async def is_healthy(node: ClusterNode) -> bool:
        with contextlib.suppress(OSError, TimeoutError, aiohttp.ClientError):
            async with (
                asyncio.timeout(HEALTH_TIMEOUT_S),
                session.get(f"{node.url}/health") as reply,
            ):
                return reply.ok
        return False

    async def poll_health() -> None:
        while True:
            nodes = recorder.cluster.nodes
            flags = await asyncio.gather(*map(is_healthy, nodes))
            recorder.healthy_nodes = [node.name for node in compress(nodes, flags)]
            await asyncio.sleep(HEALTH_INTERVAL_S)

    async with create_session() as session, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(poll_health())
        yield
        task.cancel()
