"""Site limits, and the partition of a topology into placement groups.

A group is a few nearby sites that together can hold the model. Each group is planned on its own,
so a node's work depends on the size of its group and not on the size of the cluster.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import TypeAlias

from stickymoe.config.topology import Site, Topology
from stickymoe.errors import UsageError
from stickymoe.model.config import ModelConfig
from stickymoe.placement.interface import MAX_PEER_COUNT

Group: TypeAlias = tuple[Site, ...]

# A node calls the sites of its own group and of one backup group.
MAX_GROUP_SIZE = MAX_PEER_COUNT // 2
_MAX_ZONE_SIZE = 8
_PREFERRED_GROUP_SIZE = 12


def get_layer_limit(site: Site, model_config: ModelConfig) -> int:
    """Return how many experts of one layer `site` may hold."""
    if site.max_experts_per_layer is None:
        return model_config.num_experts
    return min(site.max_experts_per_layer, model_config.num_experts)


def count_usable_slots(sites: Iterable[Site], model_config: ModelConfig) -> int:
    return sum(
        min(site.expert_slots, model_config.num_layers * get_layer_limit(site, model_config))
        for site in sites
    )


def count_model_copies(sites: Iterable[Site], model_config: ModelConfig) -> int:
    """Return how many complete copies of the model fit on `sites`."""
    expert_count = model_config.num_layers * model_config.num_experts
    return count_usable_slots(sites, model_config) // expert_count


def partition_sites(topology: Topology, model_config: ModelConfig) -> list[Group]:
    """Start from zones, and merge each that cannot hold the model into the nearest group.

    Raises UsageError if the sites cannot hold the model.
    """
    _check_capacity(topology, model_config)
    groups = _split_zones(topology)
    while small := next((g for g in groups if not count_model_copies(g, model_config)), None):
        groups.remove(small)
        candidates = [g for g in groups if len(g) + len(small) <= _PREFERRED_GROUP_SIZE]
        nearest = sort_groups(topology, small[0], candidates or groups)[0]
        groups[groups.index(nearest)] = nearest + small
    largest = max(groups, key=len)
    if len(largest) > MAX_GROUP_SIZE:
        raise UsageError(
            f"model {model_config.name!r} would be spread over {len(largest)} sites around "
            f"{largest[0].name!r}, but the limit is {MAX_GROUP_SIZE}: raise expert_slots"
        )
    return groups


def sort_groups(topology: Topology, origin: Site, groups: Iterable[Group]) -> list[Group]:
    """Return `groups` by ascending mean round trip from `origin`."""

    def compute_mean_rtt_ms(group: Group) -> float:
        return sum(topology.get_link(origin.name, site.name).rtt_ms for site in group) / len(group)

    return sorted(groups, key=compute_mean_rtt_ms)


def _check_capacity(topology: Topology, model_config: ModelConfig) -> None:
    layer_count, expert_count = model_config.num_layers, model_config.num_experts
    layer_capacity = sum(get_layer_limit(site, model_config) for site in topology.sites)
    if layer_capacity < expert_count:
        raise UsageError(
            f"max_experts_per_layer totals {layer_capacity} over all sites, but model "
            f"{model_config.name!r} has {expert_count} experts per layer"
        )
    if not count_model_copies(topology.sites, model_config):
        slot_count = sum(site.expert_slots for site in topology.sites)
        usable_count = count_usable_slots(topology.sites, model_config)
        detail = f" ({usable_count} usable under max_experts_per_layer)"
        raise UsageError(
            f"too few expert_slots: the sites have {slot_count}"
            f"{detail if usable_count < slot_count else ''}, but model {model_config.name!r} needs "
            f"{layer_count * expert_count} ({layer_count} layers of {expert_count} experts)"
        )


def _split_zones(topology: Topology) -> list[Group]:
    """Return the sites of each zone. A large zone is cut into equal sets of nearby sites."""
    zones: dict[str, list[Site]] = defaultdict(list)
    for site in topology.sites:
        zones[site.zone].append(site)
    groups = []
    for sites in zones.values():
        for remaining_count in range(-(-len(sites) // _MAX_ZONE_SIZE), 0, -1):
            origin = sites[0].name
            sites.sort(key=lambda site: topology.get_link(origin, site.name).rtt_ms)
            size = len(sites) // remaining_count
            groups.append(tuple(sites[:size]))
            del sites[:size]
    return groups
