"""Small topologies, and node configurations with real certificates and free ports."""

from stickymoe.cluster.addresses import PORTS_PER_NODE
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.provision import provision_cluster
from stickymoe.config.files import write_json_file
from stickymoe.config.node_config import load_node_config
from stickymoe.config.policies import Policies
from stickymoe.config.topology import LinkRule, Site, Topology
from tests.support.ports import reserve_ports


def create_topology(site_count=3, site_fields=None, link_fields=None, **topology_fields):
    """Return edge-1..edge-N in one zone. By default any two sites can hold the whole model."""
    site_fields = {
        "kind": "edge",
        "expert_slots": 1152,
        "max_experts_per_layer": 48,
        "kv_memory_mib": 128,
        "kv_disk_mib": 256,
    } | (site_fields or {})
    sites = tuple(
        Site(name=f"edge-{number}", zone="metro", **site_fields)
        for number in range(1, site_count + 1)
    )
    link = LinkRule(between=("metro", "metro"), **({"rtt_ms": 0.2} | (link_fields or {})))
    defaults = {"emulate_links": True, "log_shards": 16}  # Catch-up time grows with the shards.
    return Topology(sites=sites, links=(link,), **(defaults | topology_fields))


def create_nearest_home_topology(site_count=3, *fields, **topology_fields):
    """With this policy, a new dialogue's home is its entry node."""
    policies = Policies(home_selection="nearest")
    return create_topology(site_count, *fields, policies=policies, **topology_fields)


def count_ports(topology):
    return PORTS_PER_NODE * sum(site.node_count for site in topology.sites)


def create_node_configs(root, topology=None):
    """Provision `topology` under `root`. `load_cluster_file(root)` gives the plaintext keys."""
    topology = topology or create_topology()
    directory = ClusterDirectory(root)
    cluster = provision_cluster(topology, directory, reserve_ports(count_ports(topology)))
    write_json_file(directory.cluster_file, cluster)
    return [load_node_config(directory.get_config_file(node.name)) for node in cluster.nodes]
