"""Keeps the dispatcher's peers and relays equal to the neighborhood's live inventories."""

import bisect
import itertools
import math
import time
from collections.abc import Mapping

import numpy as np

from stickymoe.config.topology import Site
from stickymoe.placement.interface import MAX_PEER_COUNT, Dispatcher, ExpertMask
from stickymoe.placement.planning.forecast import Forecast, compute_forecast
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.problem import FloatArray
from stickymoe.placement.runtime.inventory import InventoryExchange
from stickymoe.placement.runtime.messages import decode_mask, encode_mask
from stickymoe.placement.runtime.neighborhood import Neighborhood

# A live node counts as lost after this time without an expert connection.
_CONNECTION_TIMEOUT_S = 5.0
_CANDIDATE_COUNT = 2
_MAX_CANDIDATE_DELAY_S = 0.0015
_MAX_SIBLING_COUNT = 5
# Leaves a slot for a replaced candidate, until its requests have been answered.
_MAX_CANDIDATE_TOTAL = MAX_PEER_COUNT - 1


class PeerTable:
    """`peers` maps each nearby site's name to the nodes that this node calls there.

    A site of this node's group has two such *candidates*, and the dispatcher chooses one for each
    request. A site of the backup group has one.
    """

    def __init__(
        self, neighborhood: Neighborhood, exchange: InventoryExchange, dispatcher: Dispatcher
    ) -> None:
        self.peers: dict[str, list[str]] = {}
        self.unconnected_nodes: set[str] = set()
        self.unconnected_sites: frozenset[str] = frozenset()
        self._neighborhood, self._exchange, self._dispatcher = neighborhood, exchange, dispatcher
        self._encoded_masks: dict[str, bytes] = {}
        self._relays: dict[str, str] = {}
        self._disconnection_times: dict[str, float] = {}
        self._replacement_times: dict[str, float] = {}
        self._replaced_node: str | None = None
        shape = neighborhood.model_config.num_layers, neighborhood.model_config.num_experts
        self._empty_mask = encode_mask(np.zeros(shape, bool))
        self._network = self._create_network()

    def list_subscribed_nodes(self) -> list[str]:
        """Return the nodes whose inventories `update_dispatcher` needs."""
        return [node for nodes in self._list_site_nodes().values() for node in nodes]

    def rotate_candidate(self, delays_s: Mapping[str, float]) -> None:
        """Replace the most delayed candidate that is the worse one of a site with a third node.

        One replacement per call bounds the handshakes when every node is delayed.
        """
        get_site = self._neighborhood.topology.get_site
        worse_nodes = [
            max(nodes, key=delays_s.__getitem__)
            for site, nodes in self.peers.items()
            if delays_s.keys() >= set(nodes)
            and 1 < len(nodes) < len(self._get_connected_nodes(get_site(site)))
        ]
        node = max(worse_nodes, key=delays_s.__getitem__, default=None)
        self._replaced_node = node if node and delays_s[node] > _MAX_CANDIDATE_DELAY_S else None
        if self._replaced_node:
            self._replacement_times[self._replaced_node] = time.monotonic()

    def update_unconnected_nodes(self) -> bool:
        """Return whether `unconnected_nodes` changed, which requires `update_dispatcher`."""
        now, mask = time.monotonic(), self._dispatcher.get_unconnected_peers()
        self._disconnection_times = times = {
            node: self._disconnection_times.get(node, now)
            for node in self._encoded_masks
            if mask >> self._dispatcher.get_peer_index(node) & 1
        }
        previous_nodes = self.unconnected_nodes
        self.unconnected_nodes = {n for n in times if now - times[n] >= _CONNECTION_TIMEOUT_S}
        return self.unconnected_nodes != previous_nodes

    def update_dispatcher(self, measured_rtts_s: Mapping[str, float]) -> None:
        site_nodes = self._list_site_nodes()
        self.unconnected_sites = frozenset(
            site for site, nodes in site_nodes.items() if self.unconnected_nodes.issuperset(nodes)
        )
        self.peers = {}
        for site, nodes in site_nodes.items():
            known_nodes = [
                node
                for node in nodes
                if self._get_served(node) and node not in self.unconnected_nodes
            ]
            if known_nodes:
                self.peers[site] = list(filter(self._is_serving, known_nodes)) or known_nodes[-1:]
        self._network = self._create_network()
        self._network.set_measured_rtts(0, measured_rtts_s)
        relays = {
            node: relay_node
            for site, relay in self._network.choose_relays(0).items()
            for node, relay_node in zip(self.peers[site], itertools.cycle(self.peers[relay]))
        }
        encoded_masks = {n: self._get_served(n) for nodes in self.peers.values() for n in nodes}
        for node in filter(self._neighborhood.is_alive, self._list_dialed_nodes()):
            if len(encoded_masks) < MAX_PEER_COUNT:
                encoded_masks.setdefault(node, self._empty_mask)
        for node, _ in self._relays.items() - relays.items():
            self._dispatcher.set_relay(node, None)
        for node in self._encoded_masks.keys() - encoded_masks.keys():
            self._dispatcher.set_peer_experts(node, None)
        for node, encoded_mask in encoded_masks.items() - self._encoded_masks.items():
            mask = decode_mask(encoded_mask, self._neighborhood.model_config)
            self._dispatcher.set_peer_experts(node, mask)
        for node, relay in relays.items() - self._relays.items():
            self._dispatcher.set_relay(node, relay)
        self._encoded_masks, self._relays = encoded_masks, relays

    def compute_forecast(self, local_mask: ExpertMask, popularity: FloatArray) -> Forecast | None:
        model_config = self._neighborhood.model_config
        masks = [
            np.any([decode_mask(self._encoded_masks[node], model_config) for node in nodes], 0)
            for nodes in self.peers.values()
        ]
        return compute_forecast(self._network, np.array([local_mask, *masks]), popularity, 0)

    def _list_site_nodes(self) -> dict[str, list[str]]:
        """Return the live nodes of each peer site, up to its last candidate."""
        sites = self._neighborhood.get_peer_sites()
        spare_count, site_nodes = _MAX_CANDIDATE_TOTAL - len(sites), {}
        for site in sites:
            has_choice = site in self._neighborhood.group and spare_count >= _CANDIDATE_COUNT - 1
            missing_count = _CANDIDATE_COUNT if has_choice else 1
            spare_count -= missing_count - 1
            nodes = self._neighborhood.get_live_nodes(site)
            nodes.sort(key=self._get_replacement_time)
            counts = itertools.accumulate(map(self._is_serving, nodes))
            site_nodes[site.name] = nodes[: bisect.bisect_left(list(counts), missing_count) + 1]
        return site_nodes

    def _list_dialed_nodes(self) -> list[str]:
        """Return the nodes that get a connection but no expert calls, most important first.

        A replaced candidate may still answer, an unconnected node's recovery must be noticed, and
        the nodes of this site compute segments of long prompts.
        """
        neighborhood = self._neighborhood
        nodes = [node for node in self._encoded_masks if node == self._replaced_node]
        nodes += sorted(self.unconnected_nodes)
        if neighborhood.topology.policies.parallel_prefill:
            nodes += neighborhood.get_live_nodes(neighborhood.site)[1 : _MAX_SIBLING_COUNT + 1]
        return [node for node in nodes if node != neighborhood.node_name]

    def _get_replacement_time(self, node: str) -> float:
        return self._replacement_times.get(node, -math.inf)

    def _get_connected_nodes(self, site: Site) -> set[str]:
        return set(self._neighborhood.get_live_nodes(site)) - self.unconnected_nodes

    def _is_serving(self, node: str) -> bool:
        return any(self._get_served(node)) and node not in self.unconnected_nodes

    def _get_served(self, node: str) -> bytes:
        """Return the encoded mask of `node`, or no bytes if its inventory is unknown."""
        inventory = self._exchange.get_inventory(node)
        return inventory.served if inventory else b""

    def _create_network(self) -> Network:
        """Return the links among this node's site, at index 0, and the sites of `peers`."""
        topology = self._neighborhood.topology
        sites = [self._neighborhood.site, *map(topology.get_site, self.peers)]
        return Network.from_topology(topology, self._neighborhood.model_config, sites)
