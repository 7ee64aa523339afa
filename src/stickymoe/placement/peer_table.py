"""Keeps the dispatcher's peers and relays equal to the neighborhood's live inventories."""

from collections.abc import Mapping

import numpy as np

from stickymoe.config.topology import Site
from stickymoe.placement.dispatcher import Dispatcher, ExpertMask
from stickymoe.placement.forecast import Forecast, compute_forecast
from stickymoe.placement.inventory import InventoryExchange
from stickymoe.placement.messages import decode_mask
from stickymoe.placement.neighborhood import Neighborhood
from stickymoe.placement.network import Network
from stickymoe.placement.problem import FloatArray


class PeerTable:
    """`peers` maps each nearby site's name to the one node that this node calls there."""

    def __init__(
        self, neighborhood: Neighborhood, exchange: InventoryExchange, dispatcher: Dispatcher
    ) -> None:
        self.peers: dict[str, str] = {}
        self._neighborhood, self._exchange, self._dispatcher = neighborhood, exchange, dispatcher
        self._encoded_masks: dict[str, bytes] = {}
        self._relays: dict[str, str] = {}
        self._network = self._create_network()

    def get_candidate_nodes(self, site: Site) -> list[str]:
        """Return the live nodes of `site` up to the first that is known to serve an expert."""
        candidates = []
        for node in self._neighborhood.get_live_nodes(site):
            candidates.append(node)
            if any(self._get_served(node)):
                break
        return candidates

    def update_dispatcher(self, measured_rtts_s: Mapping[str, float]) -> None:
        sites = self._neighborhood.get_peer_sites()
        nodes = {site.name: self.get_candidate_nodes(site)[-1] for site in sites}
        self.peers = {site: node for site, node in nodes.items() if self._get_served(node)}
        self._network = self._create_network()
        self._network.set_measured_rtts(0, measured_rtts_s)
        site_relays = self._network.choose_relays(0)
        relays = {self.peers[site]: self.peers[relay] for site, relay in site_relays.items()}
        encoded_masks = {node: self._get_served(node) for node in self.peers.values()}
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
        masks = [decode_mask(mask, model_config) for mask in self._encoded_masks.values()]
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
