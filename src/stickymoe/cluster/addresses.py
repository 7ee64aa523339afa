"""Assignment of names, hosts, ports and CPUs to the nodes of a topology."""

import itertools
from collections import defaultdict
from collections.abc import Collection

from msgspec.structs import replace

from stickymoe.config.node_config import NodeAddress
from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError

LOOPBACK_HOST = "127.0.0.1"
DEFAULT_BASE_PORT = 8700
PORTS_PER_NODE = 3
MAX_PORT = 65_535


def remove_hosts(topology: Topology) -> Topology:
    """Return `topology` with every node on loopback."""
    return replace(topology, sites=tuple(replace(site, hosts=()) for site in topology.sites))


def assign_addresses(
    topology: Topology, base_port: int, retained: Collection[NodeAddress] = ()
) -> tuple[NodeAddress, ...]:
    """Give the k-th node on each host the HTTP, peer and expert ports from base_port + 3k.

    A node in `retained` keeps its ports, and the other nodes skip them.
    """
    sites_without_hosts = [site.name for site in topology.sites if not site.hosts]
    if 0 < len(sites_without_hosts) < len(topology.sites):
        raise UsageError(
            f"site {sites_without_hosts[0]!r} has no `hosts`: set `hosts` on every site or on none"
        )
    addresses = []
    retained_ports = {(node.name, node.host): node.http_port for node in retained}
    next_ports: defaultdict[str, int] = defaultdict(lambda: base_port)
    for node in retained:
        next_ports[node.host] = max(next_ports[node.host], node.http_port + PORTS_PER_NODE)
    for site in topology.sites:
        for index, host in enumerate(site.hosts or [LOOPBACK_HOST] * site.node_count):
            name = f"{site.name}-{index}"
            port = retained_ports.get((name, host), next_ports[host])
            next_ports[host] = max(next_ports[host], port + PORTS_PER_NODE)
            addresses.append(NodeAddress(name, site.name, index, host, port, port + 1, port + 2))
    last_port = max(address.expert_port for address in addresses)
    if base_port < 1 or last_port > MAX_PORT:
        raise UsageError(
            f"--base-port {base_port} needs ports {base_port}-{last_port}, outside 1-{MAX_PORT}"
        )
    return tuple(addresses)


def assign_cpus(topology: Topology, allowed_cpu_ids: Collection[int]) -> list[tuple[int, ...]]:
    """Return disjoint CPU sets in node order, or empty sets if there are too few CPUs."""
    core_counts = [site.cores_per_node for site in topology.sites for _ in range(site.node_count)]
    cpu_ids = iter(sorted(allowed_cpu_ids) if sum(core_counts) <= len(allowed_cpu_ids) else [])
    return [tuple(itertools.islice(cpu_ids, core_count)) for core_count in core_counts]
