"""The values that only `/metrics` reports. Each is read at scrape time."""

from collections.abc import Callable
from importlib import metadata
from typing import NamedTuple

from cryptography import x509

from stickymoe.config.node_config import NodeConfig


class PeerLatency(NamedTuple):
    mean_s: float
    """Of expert calls and probes, without the time that a call's size explains."""
    configured_s: float
    """The link's `rtt_ms` and mean jitter."""


class NodeDiagnostics(NamedTuple):
    unavailable_shard_count: int
    unreachable_nodes: list[str]
    peer_latencies: dict[str, PeerLatency]
    pass_counters: dict[str, int]


class NodeIdentity(NamedTuple):
    """What was installed when the node started."""

    model_name: str
    version: str
    certificate_expiries_s: dict[str, float]

    @classmethod
    def from_config(cls, config: NodeConfig) -> "NodeIdentity":
        expiries_s = {
            name: x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp()
            for name, path in (("peer", config.certificate_file), ("authority", config.ca_file))
        }
        return cls(config.topology.model, metadata.version("stickymoe"), expiries_s)


def list_peer_latencies(
    config: NodeConfig, get_latency_s: Callable[[str], float | None]
) -> dict[str, PeerLatency]:
    """Return the nodes at other sites that have answered this node's expert calls or probes."""
    latencies, site = {}, config.address.site
    for node in config.nodes:
        if node.site != site and (latency_s := get_latency_s(node.name)) is not None:
            link = config.topology.get_link(site, node.site)
            latencies[node.name] = PeerLatency(latency_s, (link.rtt_ms + link.jitter_ms / 2) / 1000)
    return latencies
