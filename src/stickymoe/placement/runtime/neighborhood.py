"""The live nodes around one node: its placement group and the nearest complete backup group."""

from collections import defaultdict

from stickymoe.config.node_config import NodeConfig
from stickymoe.config.topology import Site
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.groups import (
    Group,
    count_model_copies,
    partition_sites,
    sort_groups,
)
from stickymoe.transport.membership.service import Membership


class Neighborhood:
    """Construction raises UsageError if the topology cannot hold the model."""

    def __init__(
        self, node_config: NodeConfig, model_config: ModelConfig, membership: Membership
    ) -> None:
        self.node_name = node_config.name
        self.site = node_config.topology.get_site(node_config.address.site)  # With all its cores.
        self.topology, self.model_config = node_config.topology, model_config
        self._node_index, self._membership = node_config.address.index, membership
        groups = partition_sites(self.topology, model_config)
        self.group = next(group for group in groups if self.site in group)
        groups.remove(self.group)
        self.other_groups = sort_groups(self.topology, self.site, groups)
        self._node_names: dict[str, list[str]] = defaultdict(list)
        for node in sorted(node_config.nodes, key=lambda node: node.index):
            self._node_names[node.site].append(node.name)

    def is_alive(self, node: str) -> bool:
        return node == self.node_name or self._membership.is_alive(node)

    def get_siblings(self) -> list[str]:
        """Return the other nodes of this node's site, alive or not."""
        return [node for node in self._node_names[self.site.name] if node != self.node_name]

    def get_live_nodes(self, site: Site) -> list[str]:
        """Return the live nodes of `site`, from the one with this node's index."""
        nodes = self._node_names[site.name]
        offset = self._node_index % len(nodes)
        if len(nodes) > self.site.node_count:
            # Without this term, all smaller sites would call only the first nodes of `site`.
            offset = (offset + self.group.index(self.site) * self.site.node_count) % len(nodes)
        return list(filter(self.is_alive, nodes[offset:] + nodes[:offset]))

    def get_live_sites(self, group: Group) -> Group:
        return tuple(site for site in group if self.get_live_nodes(site))

    def find_backup_sites(self) -> Group:
        """Return the live sites of the nearest other group that can still hold the model."""
        candidates = map(self.get_live_sites, self.other_groups)
        return next((s for s in candidates if count_model_copies(s, self.model_config)), ())

    def get_peer_sites(self) -> list[Site]:
        """Return the other sites whose experts this node may call."""
        sites = self.get_live_sites(self.group) + self.find_backup_sites()
        return [site for site in sites if site != self.site]

    def is_coordinator(self) -> bool:
        """Return whether this node is the first available node of its group, in its own view.

        The order of `group` depends on the links, which differ between nodes in a rolling restart.
        """
        site_names = sorted(site.name for site in self.group)
        nodes = (node for name in site_names for node in self._node_names[name])
        return next(filter(self._membership.is_available, nodes), None) == self.node_name
