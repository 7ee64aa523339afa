"""Keeps the dispatcher's peers and relays equal to the neighborhood's live inventories."""

import time
from collections.abc import Mapping

import numpy as np

from stickymoe.config.topology import Site
from stickymoe.placement.interface import MAX_PEER_COUNT, Dispatcher, ExpertMask
from stickymoe.placement.planning.forecast import Forecast, compute_forecast
from stickymoe.placement.planning.network import Network
from stickymoe.placement.planning.problem import FloatArray
from stickymoe.placement.runtime.inventory import InventoryExchange
from stickymoe.placement.runtime.messages import decode_mask
from stickymoe.placement.runtime.neighborhood import Neighborhood

# A live node counts as lost after this time without an expert connection.
_CONNECTION_TIMEOUT_S = 5.0


class PeerTable:
    """`peers` maps each nearby site's name to the one node that this node calls there."""

    def __init__(
        self, neighborhood: Neighborhood, exchange: InventoryExchange, dispatcher: Dispatcher
    ) -> None:
        self.peers: dict[str, str] = {}
        self.unconnected_nodes: set[str] = set()
        self.unconnected_sites: frozenset[str] = frozenset()
        self._neighborhood, self._exchange, self._dispatcher = neighborhood, exchange, dispatcher
        self._encoded_masks: dict[str, bytes] = {}
        self._relays: dict[str, str] = {}
        self._disconnection_times: dict[str, float] = {}
        self._network = self._create_network()

    def get_candidate_nodes(self, site: Site) -> list[str]:
        """Return the live nodes of `site` up to the first connected one that serves an expert."""
        candidates = []
        for node in self._neighborhood.get_live_nodes(site):
            candidates.append(node)
            if any(self._get_served(node)) and node not in self.unconnected_nodes:
                break
        return candidates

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
        sites = self._neighborhood.get_peer_sites()
        nodes = {site.name: self.get_candidate_nodes(site)[-1] for site in sites}
        self.unconnected_sites = frozenset(s for s in nodes if nodes[s] in self.unconnected_nodes)
        self.peers = {
            site: node
            for site, node in nodes.items()
            if self._get_served(node) and site not in self.unconnected_sites
        }
        self._network = self._create_network()
        self._network.set_measured_rtts(0, measured_rtts_s)
        site_relays = self._network.choose_relays(0)
        relays = {self.peers[site]: self.peers[relay] for site, relay in site_relays.items()}
        encoded_masks = {node: self._get_served(node) for node in self.peers.values()}
        # An empty mask keeps the dispatcher dialing, so that the node's recovery is noticed.
        dialed_nodes = sorted(filter(self._neighborhood.is_alive, self.unconnected_nodes))
        for node in dialed_nodes[: MAX_PEER_COUNT - len(self.peers)]:
            encoded_masks[node] = bytes(len(self._get_served(node)))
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
            decode_mask(self._encoded_masks[node], model_config) for node in self.peers.values()
        ]
        return compute_forecast(self._network, np.array([local_mask, *masks]), popularity, 0)

    def _get_served(self, node: str) -> bytes:
        """Return the encoded mask of `node`, or no bytes if its inventory is unknown."""
        inventory = self._exchange.get_inventory(node)
        return inventory.served if inventory else b""

    def _create_network(self) -> Network:
        """Return the links among this node's site, at index 0, and the sites of `peers`."""
        topology = self._neighborhood.topology
        sites = [self._neighborhood.site, *map(topology.get_site, self.peers)]
        return Network.from_topology(topology, self._neighborhood.model_config, sites)
