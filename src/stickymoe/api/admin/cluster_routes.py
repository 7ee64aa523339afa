"""`/admin/cluster`: every node's snapshot, gathered over the peer transport for the page."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from stickymoe import slo
from stickymoe.api.admin.forwarding import AdminHandlers, AdminRequest
from stickymoe.api.admin.snapshot import NodeSnapshot
from stickymoe.config.node_config import NodeAddress
from stickymoe.errors import RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

REPORT_TIMEOUT_S = 1.5
_COUNT_DTYPE = np.dtype("<i8")


class NodeReport(msgspec.Struct, frozen=True):
    snapshot: NodeSnapshot
    layer_count: int
    packed_counts: bytes

    @classmethod
    def from_arrays(
        cls, snapshot: NodeSnapshot, routing_counts: NDArray[np.int64], experts: NDArray[np.bool_]
    ) -> "NodeReport":
        counts = np.stack([routing_counts, experts], dtype=_COUNT_DTYPE)
        return cls(snapshot, len(experts), counts.tobytes())

    def unpack_counts(self) -> NDArray[np.int64]:
        """Return the routing counts and the mask of held experts, as [2, layer, expert]."""
        return np.frombuffer(self.packed_counts, _COUNT_DTYPE).reshape(2, self.layer_count, -1)


GET_REPORT: Method[None, NodeReport] = Method("api.get_report", type(None), NodeReport)


class ClusterRoutes:
    """Registers an RPC handler, so construct it before `transport.start()`."""

    def __init__(
        self, transport: Transport, create_report: Callable[[], Awaitable[NodeReport]]
    ) -> None:
        self._transport = transport
        self._config = transport.config
        self._create_report = create_report
        transport.register(GET_REPORT, self._serve_report)

    def list_handlers(self) -> AdminHandlers:
        return {("GET", "/admin/cluster"): self._get_cluster}

    async def _get_cluster(self, _request: AdminRequest) -> object:
        nodes = self._config.nodes
        reports = await asyncio.gather(*map(self._fetch_report, nodes))
        routing_counts, experts_by_site = [], {}
        for node, report in zip(nodes, reports, strict=True):
            if report is not None:
                node_counts, experts_by_site[node.site] = report.unpack_counts()
                routing_counts.append(node_counts)
        return {
            "model": self._config.topology.model,
            "min_good_fraction": slo.MIN_GOOD_FRACTION,
            "nodes": list(map(self._describe_node, nodes, reports)),
            "routing_counts": np.sum(routing_counts, axis=0).tolist(),
            "replica_counts": np.sum(list(experts_by_site.values()), axis=0).tolist(),
        }

    def _describe_node(self, node: NodeAddress, report: NodeReport | None) -> dict[str, object]:
        site = self._config.topology.get_site(node.site)
        return {
            "name": node.name,
            "site": site.name,
            "kind": site.kind,
            "zone": site.zone,
            "cores": site.cores_per_node,
            "snapshot": None if report is None else report.snapshot,
        }

    async def _fetch_report(self, node: NodeAddress) -> NodeReport | None:
        if node.name == self._config.name:
            return await self._create_report()  # Without a timeout, so there is always one report.
        try:
            return await self._transport.call(node.name, GET_REPORT, None, REPORT_TIMEOUT_S)
        except RetryableError:
            return None

    async def _serve_report(self, _peer: str, _request: None) -> NodeReport:
        return await self._create_report()
