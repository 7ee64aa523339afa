"""Selects the few nodes with which a node exchanges heartbeats."""

from collections import defaultdict
from collections.abc import Sequence

import xxhash

from stickymoe.config.node_config import NodeAddress
from stickymoe.config.topology import Topology

_NEAREST_SITE_COUNT = 5
_RING_COUNT = 2


def select_neighbors(
    local: NodeAddress, nodes: Sequence[NodeAddress], topology: Topology
) -> set[str]:
    """Return the next node of the local site, one node of each nearest site, and ring successors.

    Each ring orders all nodes by a different hash. Together the rings form an expander graph,
    which keeps the overlay connected with a logarithmic diameter. Links are bidirectional, so a
    node also has the neighbors that selected it.
    """
    names_by_site = defaultdict(list)
    for node in nodes:
        names_by_site[node.site].append(node.name)

    def get_site_rank(site: str) -> tuple[float, int]:
        pair = " ".join(sorted((local.site, site)))
        return topology.get_link(local.site, site).rtt_ms, _hash_name(pair, seed=0)

    neighbors = {_get_successor(names_by_site.pop(local.site), local.name)}
    for site in sorted(names_by_site, key=get_site_rank)[:_NEAREST_SITE_COUNT]:
        neighbors.add(names_by_site[site][local.index % len(names_by_site[site])])
    for seed in range(_RING_COUNT):
        ring = sorted((_hash_name(node.name, seed), node.name) for node in nodes)
        neighbors.add(_get_successor([name for _, name in ring], local.name))
    return neighbors - {local.name}


def _hash_name(name: str, seed: int) -> int:
    return xxhash.xxh3_64_intdigest(name.encode(), seed)


def _get_successor(ring: list[str], name: str) -> str:
    return ring[(ring.index(name) + 1) % len(ring)]
