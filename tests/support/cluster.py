"""A cluster of real node processes, with fault injection.

    with run_cluster(tmp_path, create_nearest_home_topology(4)) as cluster:
        async with cluster.connect() as client:
            turn = await client.put_turn("a", 0, TurnRequest(message="hello"))
        cluster.kill(turn.home)

Fault methods take site names and act on every node of those sites. Nodes are not pinned.

The default policy, `balanced`, selects homes and moves dialogues by measured load. A test that
asserts a home or a cache hit needs `nearest`, which `run_cluster` uses without a topology.
"""

import asyncio
import contextlib
import shutil
import signal
from pathlib import Path

from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.local import open_local_cluster
from tests.support.configs import count_ports, create_nearest_home_topology
from tests.support.ports import lease_ports

TIMEOUT_S = 300

_prepared_models = set()


class RunningCluster:
    def __init__(self, local_cluster):
        self.local = local_cluster
        self.cluster_file = local_cluster.directory.cluster_file
        self.api_key = local_cluster.description.api_key
        self.admin_key = local_cluster.description.admin_key
        self.sites = list(dict.fromkeys(node.site for node in self.nodes))

    @property
    def nodes(self):
        return list(self.local.nodes.values())

    def get_node(self, site):
        """Return the ClusterNode (url, pid, data_dir) of the first node of `site`."""
        return self.local.nodes[self.local.get_node_names(site)[0]]

    def read_log(self, site):
        log_files = map(self.local.directory.get_log_file, self.local.get_node_names(site))
        return "".join(path.read_text(errors="replace") for path in log_files)

    @contextlib.asynccontextmanager
    async def connect(self, *entry_sites, key=None, **options):
        """Yield a retrying ClusterClient over `entry_sites` (default: all)."""
        urls = [self.local.nodes[name].url for name in self._get_names(entry_sites or self.sites)]
        options.setdefault("retry_timeout_s", TIMEOUT_S)
        async with create_session() as session:
            yield ClusterClient(session, urls, key or self.api_key, **options)

    async def get_status(self, site):
        async with create_session() as session:
            return await NodeClient(session, self.get_node(site).url, self.admin_key).get_status()

    async def wait_until_caught_up(self, *sites):
        """Wait until `sites` (default: all) vote on all of their log shards."""
        async with asyncio.timeout(TIMEOUT_S), create_session() as session:
            for client in self._create_admin_clients(session, sites or self.sites):
                while (await client.get_status())["catching_up_shards"]:
                    await asyncio.sleep(0.1)

    def kill(self, *sites):
        self.local.kill_nodes(self._get_names(sites))

    def pause(self, *sites):
        self.local.signal_nodes(self._get_names(sites), signal.SIGSTOP)

    def resume(self, *sites):
        self.local.signal_nodes(self._get_names(sites), signal.SIGCONT)

    def wipe(self, *sites):
        """Kill `sites` and delete their data directories."""
        self.kill(*sites)
        for name in self._get_names(sites):
            shutil.rmtree(self.local.nodes[name].data_dir)

    async def stop(self, *sites):
        """Send SIGTERM and wait for the graceful exit."""
        await asyncio.to_thread(self.local.stop_nodes, self._get_names(sites), TIMEOUT_S)

    async def restart(self, *sites):
        """Kill `sites` if they are running, start them, and wait for /health."""
        self.kill(*sites)
        self.local.start_nodes(self._get_names(sites))
        await asyncio.to_thread(self.local.wait_until_ready, self._get_names(sites))
        self.local.write_cluster_file()

    async def block(self, site, blocked_sites=None):
        """Make `site` drop its traffic with `blocked_sites` (default: all others; [] heals)."""
        if blocked_sites is None:
            blocked_sites = [other for other in self.sites if other != site]
        async with create_session() as session:
            for client in self._create_admin_clients(session, [site]):
                await client.set_blocked_sites(blocked_sites)

    def _get_names(self, sites):
        assert set(sites) <= set(self.sites), f"unknown site in {sites}"
        return [name for site in sites for name in self.local.get_node_names(site)]

    def _create_admin_clients(self, session, sites):
        urls = [self.local.nodes[name].url for name in self._get_names(sites)]
        return [NodeClient(session, url, self.admin_key) for url in urls]


@contextlib.contextmanager
def run_cluster(root, topology=None):
    """Yield a ready RunningCluster under `root`. Prints the end of each node's log on failure."""
    topology = topology or create_nearest_home_topology()
    with (
        lease_ports(count_ports(topology)) as base_port,
        open_local_cluster(topology, Path(root), base_port) as local_cluster,
    ):
        if topology.model not in _prepared_models:
            local_cluster.prepare_model()
            _prepared_models.add(topology.model)
        cluster = RunningCluster(local_cluster)
        try:
            local_cluster.start_cluster()
            yield cluster
        except BaseException:
            for site in cluster.sites:
                print(f"--- log of {site} ---\n{cluster.read_log(site)[-3000:]}")
            raise
        finally:
            cluster.kill(*cluster.sites)
