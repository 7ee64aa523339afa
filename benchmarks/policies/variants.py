"""Named changes to a topology. Names combine with `+`, as in `eplb+immediate`."""

import math
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from stickymoe.config.topology import Topology
from stickymoe.errors import UsageError


def set_policies(topology: Topology, **policies: object) -> Topology:
    return replace(topology, policies=replace(topology.policies, **policies))


def set_loss(topology: Topology, loss_percent: float) -> Topology:
    links = tuple(replace(link, loss_percent=loss_percent) for link in topology.links)
    return replace(topology, links=links)


def remove_layer_limits(topology: Topology) -> Topology:
    sites = tuple(replace(site, max_experts_per_layer=None) for site in topology.sites)
    return replace(topology, sites=sites)


def split_nodes(topology: Topology) -> Topology:
    """Give each core its own node, with an equal share of the KV budgets."""
    sites = tuple(
        replace(
            site,
            node_count=site.node_count * site.cores_per_node,
            cores_per_node=1,
            kv_memory_mib=site.kv_memory_mib // site.cores_per_node,
            kv_disk_mib=site.kv_disk_mib // site.cores_per_node,
        )
        for site in topology.sites
    )
    return replace(topology, sites=sites)


def scale_nodes(topology: Topology, factor: float) -> Topology:
    """Multiply each node's cores and KV budgets by `factor`."""
    sites = tuple(
        replace(
            site,
            cores_per_node=math.ceil(factor * site.cores_per_node),
            kv_memory_mib=round(factor * site.kv_memory_mib),
            kv_disk_mib=round(factor * site.kv_disk_mib),
        )
        for site in topology.sites
    )
    return replace(topology, sites=sites)


VARIANTS: dict[str, Callable[[Topology], Topology]] = {
    "default": set_policies,
    "naive": partial(set_policies, placement="striped", dispatch="serial"),
    "eplb": partial(set_policies, placement="eplb", gather="home"),
    "striped": partial(set_policies, placement="striped"),
    "per-turn": partial(set_policies, home_selection="per_turn"),
    "immediate": partial(set_policies, batching="immediate"),
    "gather-home": partial(set_policies, gather="home"),
    "no-hedging": partial(set_policies, hedging=False),
    "no-speculation": partial(set_policies, speculation="off"),
    "no-pacing": partial(set_policies, pacing=False),
    "no-parallel-prefill": partial(set_policies, parallel_prefill=False),
    "conventional": partial(
        set_policies,
        placement="eplb",
        gather="home",
        speculation="off",
        pacing=False,
        parallel_prefill=False,
    ),
    "lossy": partial(set_loss, loss_percent=1.0),
    **{
        f"connections-{count}": partial(set_policies, lossy_link_connections=count)
        for count in (1, 4, 16)
    },
    "no-layer-limit": remove_layer_limits,
    "double": partial(scale_nodes, factor=2),
    "half": partial(scale_nodes, factor=0.5),
    "single-core-nodes": split_nodes,
}


def apply_variants(topology: Topology, names: str) -> Topology:
    for name in names.split("+"):
        if name not in VARIANTS:
            raise UsageError(f"unknown variant {name!r}; choose from {', '.join(VARIANTS)}")
        topology = VARIANTS[name](topology)
    return topology
