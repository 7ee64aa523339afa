"""`/admin/shards`: reads and changes the assignment of log shards to nodes."""

import reprlib

from stickymoe.api.admin.forwarding import AdminHandlers, AdminRequest
from stickymoe.api.http.request_decoding import decode_request
from stickymoe.config.topology import MIN_SITE_COUNT, Topology
from stickymoe.errors import InvalidRequestError, UsageError
from stickymoe.model.config import ModelConfig
from stickymoe.placement.planning.groups import count_model_copies, partition_sites
from stickymoe.schema import RebalanceRequest, ShardAssignment
from stickymoe.turn_log.service import TurnLog


class ShardRoutes:
    def __init__(self, topology: Topology, model_config: ModelConfig, turn_log: TurnLog) -> None:
        self._known_names = {site.name for site in topology.sites} | {
            f"{site.name}-{index}" for site in topology.sites for index in range(site.node_count)
        }
        self._topology = topology
        self._model_config = model_config
        self._turn_log = turn_log

    def list_handlers(self) -> AdminHandlers:
        return {
            ("GET", "/admin/shards"): self._get_assignment,
            ("POST", "/admin/shards/rebalance"): self._advance_rebalance,
        }

    async def _get_assignment(self, _request: AdminRequest) -> object:
        shard_map = self._turn_log.shard_map
        return ShardAssignment(shard_map.version, sorted(shard_map.locations))

    async def _advance_rebalance(self, request: AdminRequest) -> object:
        body = decode_request(request.body, RebalanceRequest)
        # A restored map can name a removed site, which stays valid in the steps that drop it.
        for node, location in self._turn_log.shard_map.locations.items():
            self._known_names |= {node, location.site}
        if unknown_names := {*body.retiring_sites, *body.lost_sites} - self._known_names:
            raise InvalidRequestError(f"unknown site or node {reprlib.repr(min(unknown_names))}")
        self._check_remaining_slots(body)
        try:
            status = await self._turn_log.rebalance_shards(body.retiring_sites, body.lost_sites)
        except UsageError as error:
            raise InvalidRequestError(str(error)) from None
        return status

    def _check_remaining_slots(self, body: RebalanceRequest) -> None:
        """A lost site's experts are already gone, so only a retirement can be refused."""
        retiring_names = sorted(set(body.retiring_sites).difference(body.lost_sites))
        removed_names = {*body.retiring_sites, *body.lost_sites}
        sites = [site for site in self._topology.sites if site.name not in removed_names]
        if len(sites) < MIN_SITE_COUNT:  # `rebalance_shards` reports this.
            return
        copy_counts = (
            count_model_copies((site for site in group if site in sites), self._model_config)
            for group in partition_sites(self._topology, self._model_config)
        )
        if retiring_names and not any(copy_counts):
            raise InvalidRequestError(
                f"cannot retire {', '.join(retiring_names)}: every placement group would have too "
                f"few expert_slots for model {self._model_config.name!r}; raise them, add a site, "
                "or remove earlier retired sites from the topology"
            )
