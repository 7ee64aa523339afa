"""Samples `/admin/status` during a run, and checks each site against its expert limits."""

import asyncio
from collections import Counter

import aiohttp
import msgspec

from benchmarks.expert_limits import list_exceeded_limits
from stickymoe.client import ConnectionFailedError, NodeClient, create_session
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.config.topology import Site, Topology

SAMPLE_INTERVAL_S = 0.5
STATUS_TIMEOUT_S = 5.0


class NodeStatus(msgspec.Struct):
    experts: dict[str, list[int]]


class PlacementMonitor:
    """`counts` has the samples taken, those over a limit, and the experts loaded between them."""

    def __init__(self, topology: Topology, cluster: ClusterFile) -> None:
        self.counts = Counter(samples=0, failed_samples=0, samples_over_limit=0, expert_loads=0)
        self._topology, self._cluster = topology, cluster

    async def sample_sites(self) -> None:
        """Run until cancelled."""
        async with create_session() as session:
            sites = self._topology.sites
            await asyncio.gather(*(self._sample_site(session, site) for site in sites))

    async def _sample_site(self, session: aiohttp.ClientSession, site: Site) -> None:
        previous_experts = None
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            try:
                experts = await self._fetch_experts(session, site)
            except ConnectionFailedError:
                self.counts["failed_samples"] += 1
                continue
            self.counts["samples"] += 1
            layer_counts = Counter(layer for layer, _ in experts).values()
            self.counts["samples_over_limit"] += bool(list_exceeded_limits(site, layer_counts))
            self.counts["expert_loads"] += len(experts - (previous_experts or experts))
            previous_experts = experts

    async def _fetch_experts(
        self, session: aiohttp.ClientSession, site: Site
    ) -> set[tuple[str, int]]:
        experts = set()
        for node in self._cluster.nodes:
            if node.site == site.name:
                client = NodeClient(session, node.url, self._cluster.admin_key, STATUS_TIMEOUT_S)
                status = await client.request_json("GET", "/admin/status", NodeStatus)
                for layer, expert_ids in status.experts.items():
                    experts.update((layer, expert_id) for expert_id in expert_ids)
        return experts
