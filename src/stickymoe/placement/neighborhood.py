"""The live nodes around one node: its placement group and the nearest complete backup group."""

from collections import defaultdict
from collections.abc import Callable, Container

from stickymoe.config.node_config import NodeConfig
from stickymoe.config.topology import Site
from stickymoe.model.config import ModelConfig
from stickymoe.placement.groups import Group, count_model_copies, partition_sites, sort_groups


class Neighborhood:
    """Construction raises UsageError if the topology cannot hold the model."""

    def __init__(
        self, node_config: NodeConfig, model_config: ModelConfig, is_alive: Callable[[str], bool]
    ) -> None:
        self.node_name, self.site = node_config.name, node_config.site
        self.topology, self.model_config = node_config.topology, model_config
        self._node_index, self._is_alive = node_config.address.index, is_alive
        groups = partition_sites(self.topology, model_config)
        self.group = next(group for group in groups if self.site in group)
        groups.remove(self.group)
        self.other_groups = sort_groups(self.topology, self.site, groups)
        self._node_names: dict[str, list[str]] = defaultdict(list)
        for node in sorted(node_config.nodes, key=lambda node: node.index):
            self._node_names[node.site].append(node.name)

    def is_alive(self, node: str) -> bool:
        return node == self.node_name or self._is_alive(node)

    def get_node_names(self, site: Site) -> list[str]:
        return self._node_names[site.name]

    def get_siblings(self) -> list[str]:
        """Return the other nodes of this node's site, alive or not."""
        return [node for node in self._node_names[self.site.name] if node != self.node_name]

    def get_live_nodes(self, site: Site) -> list[str]:
        """Return the live nodes of `site`, starting with the one that has this node's index."""
        nodes = self._node_names[site.name]
        offset = self._node_index % len(nodes)
        if len(nodes) > self.site.node_count:
            # Without this term, all smaller sites would call only the first nodes of `site`.
            offset = (offset + self.group.index(self.site) * self.site.node_count) % len(nodes)
        return [node for node in nodes[offset:] + nodes[:offset] if self.is_alive(node)]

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

    def is_coordinator(self, excluded_sites: Container[str] = ()) -> bool:
        """Return whether this node is the first live node of its group, in its own view."""
        sites = (site for site in self.group if site.name not in excluded_sites)
        nodes = (node for site in sites for node in self._node_names[site.name])
        return next(filter(self.is_alive, nodes)) == self.node_name
