"""The values that only `/metrics` reports. Each is read at scrape time."""

from collections.abc import Iterable
from importlib import metadata
from statistics import median_low
from typing import NamedTuple

from cryptography import x509

from stickymoe.config.node_config import NodeConfig
from stickymoe.experts.dispatcher import ExpertDispatcher
from stickymoe.experts.exchange.state import NO_PEER
from stickymoe.transport.transport import Transport


class PeerLatency(NamedTuple):
    site: str
    round_trip_s: float
    """The fastest recent ping. One node of each peer site is pinged every few seconds."""
    configured_s: float
    expert_latency_s: float | None
    """It ages while the peer is not called, and a slow peer soon is not."""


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
    transport: Transport, dispatcher: ExpertDispatcher
) -> dict[str, PeerLatency]:
    """Return the expert peers at other sites."""
    config, site = transport.config, transport.config.address.site
    return {
        node.name: PeerLatency(
            node.site,
            transport.get_rtt_s(node.name),
            config.topology.get_link(site, node.site).rtt_ms / 1000,
            dispatcher.get_peer_latency_s(node.name),
        )
        for node in config.nodes
        if node.site != site and dispatcher.get_peer_index(node.name) != NO_PEER
    }


def compute_median_delay_s(latencies: Iterable[PeerLatency]) -> float:
    """Return the round trip above the topology's to the median site, or 0 without peers."""
    delays_s: dict[str, float] = {}
    for item in latencies:
        delay_s = item.round_trip_s - item.configured_s
        delays_s[item.site] = max(delay_s, delays_s.get(item.site, 0.0))
    return median_low(delays_s.values() or [0.0])
