"""A node's part in placement: holds its assigned experts and keeps its dispatcher up to date."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import numpy as np

from stickymoe.config.node_config import NodeConfig
from stickymoe.model.config import ModelConfig
from stickymoe.placement.interface import Dispatcher, ExpertMask
from stickymoe.placement.planning.forecast import Forecast
from stickymoe.placement.planning.groups import get_layer_limit
from stickymoe.placement.planning.planner import (
    create_prior_popularity,
    plan_group,
    prepare_planner,
)
from stickymoe.placement.runtime.coordinator import Coordinator
from stickymoe.placement.runtime.inventory import InventoryExchange
from stickymoe.placement.runtime.loader import ExpertLoader
from stickymoe.placement.runtime.messages import (
    ASSIGN_EXPERTS,
    GET_REPORT,
    GroupView,
    NodeReport,
    decode_counts,
    decode_mask,
    encode_counts,
    encode_mask,
)
from stickymoe.placement.runtime.neighborhood import Neighborhood
from stickymoe.placement.runtime.peer_table import PeerTable
from stickymoe.placement.runtime.telemetry import Telemetry
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport

_REFRESHES_PER_REPLAN = 3
_RETRY_INTERVAL_S = 0.5
_CONNECTION_POLL_INTERVAL_S = 1.0


class PlacementService:
    """Start it after `transport` and `membership`. Raises UsageError if the model cannot fit."""

    def __init__(
        self,
        node_config: NodeConfig,
        model_config: ModelConfig,
        transport: Transport,
        membership: Membership,
        dispatcher: Dispatcher,
        replan_interval_s: float = 10.0,
    ) -> None:
        self._model_config, self._membership = model_config, membership
        self._replan_interval_s = replan_interval_s
        self._popularity = create_prior_popularity(model_config)
        empty_mask = np.zeros(self._popularity.shape, bool)
        neighborhood = Neighborhood(node_config, model_config, membership)
        self._node_config, self._neighborhood = node_config, neighborhood
        self._exchange = InventoryExchange(transport, empty_mask, self._schedule_peer_update)
        self._loader = ExpertLoader(neighborhood, self._exchange, dispatcher, empty_mask)
        self._peer_table = PeerTable(neighborhood, self._exchange, dispatcher)
        self._telemetry = Telemetry(neighborhood, dispatcher, membership.get_rtt_s)
        self._coordinator = Coordinator(
            neighborhood, transport, replan_interval_s, lambda: self.get_forecast() is not None
        )
        self._forecast: Forecast | None = None
        self._is_forecast_stale = True
        self._peer_update: asyncio.Handle | None = None
        self._refresh_event, self._replan_event = asyncio.Event(), asyncio.Event()
        self._started_event = asyncio.Event()
        self._start_time = self._sample_time = time.monotonic()
        self._tasks = TaskSet()
        self._is_running = False
        transport.register(GET_REPORT, self._create_report)
        transport.register(ASSIGN_EXPERTS, self._apply_assignment)

    async def start(self) -> None:
        """Load this site's part of the initial placement, unless its other nodes hold another."""
        topology, group = self._neighborhood.topology, self._neighborhood.group
        await asyncio.to_thread(prepare_planner)
        placement = await asyncio.to_thread(
            plan_group, topology, self._model_config, group, self._popularity
        )
        assigned = placement[group.index(self._neighborhood.site)]
        await self._loader.apply_assignment(assigned, is_charged=False)
        self._start_time = time.monotonic()
        self._started_event.set()
        self._membership.subscribe_liveness(self._handle_liveness_change)
        refresh_interval_s = self._replan_interval_s / _REFRESHES_PER_REPLAN
        coroutines = (
            _repeat_round(self._refresh_peers, self._refresh_event, refresh_interval_s),
            _repeat_round(self._coordinator.run_round, self._replan_event, self._replan_interval_s),
            self._monitor_connections(),
        )
        for coroutine in coroutines:
            self._tasks.spawn_task(coroutine)
        self._is_running = True
        await self._refresh_peers()
        self._replan_event.set()

    async def close(self) -> None:
        self._is_running = False
        if self._peer_update is not None:
            self._peer_update.cancel()
        await self._tasks.cancel_tasks()

    def get_local_experts(self) -> ExpertMask:
        return self._loader.experts

    def list_unconnected_nodes(self) -> list[str]:
        """Return the live nodes whose expert port this node cannot reach."""
        return sorted(self._peer_table.unconnected_nodes)

    def get_forecast(self) -> Forecast | None:
        """Return this node's network floor as a home, or None if an expert is unreachable."""
        if self._is_forecast_stale:
            experts, self._is_forecast_stale = self._loader.experts, False
            self._forecast = self._peer_table.compute_forecast(experts, self._popularity)
        return self._forecast

    def _handle_liveness_change(self, node: str, _is_alive: bool) -> None:
        site = self._neighborhood.topology.get_site(self._node_config.get_node(node).site)
        if site in self._neighborhood.group:
            self._replan_event.set()
        near_sites = [self._neighborhood.site, *self._neighborhood.get_peer_sites()]
        if site.name in self._peer_table.peers or site in near_sites:
            self._schedule_peer_update()
            self._refresh_event.set()

    def _schedule_peer_update(self) -> None:
        if self._is_running and self._peer_update is None:
            self._peer_update = asyncio.get_running_loop().call_soon(self._update_peers)

    def _update_peers(self) -> None:
        self._peer_update, self._is_forecast_stale = None, True
        self._peer_table.update_dispatcher(self._telemetry.rtts_s)
        self._membership.set_watched_nodes(nodes[0] for nodes in self._peer_table.peers.values())

    async def _monitor_connections(self) -> None:
        while True:
            await asyncio.sleep(get_aligned_delay_s(_CONNECTION_POLL_INTERVAL_S))
            if self._peer_table.update_unconnected_nodes():
                self._schedule_peer_update()
                self._refresh_event.set()
                self._replan_event.set()

    async def _refresh_peers(self) -> bool:
        """Take measurements and renew the subscriptions. Return whether every peer answered."""
        previous_time, self._sample_time = self._sample_time, time.monotonic()
        self._telemetry.record_sample(self._peer_table.peers, self._sample_time - previous_time)
        self._peer_table.rotate_candidate(self._telemetry.node_delays_s)
        nodes = self._peer_table.list_subscribed_nodes()
        inventories = await self._exchange.exchange_inventories(nodes)
        self._update_peers()
        return len(inventories) == len(nodes)

    async def _create_report(self, coordinator: str, view: GroupView) -> NodeReport:
        await self._started_event.wait()
        self._coordinator.record_contact(coordinator, view)
        if view.popularity:
            self._popularity = decode_counts(view.popularity, self._model_config)
        return NodeReport(
            uptime_s=time.monotonic() - self._start_time,
            served=encode_mask(self._loader.experts),
            routing_counts=encode_counts(self._telemetry.routing_counts),
            rtts_s=self._telemetry.rtts_s,
            delays_s=self._telemetry.site_delays_s,
            unconnected_sites=self._peer_table.unconnected_sites,
            expert_slots=self._neighborhood.site.expert_slots,
            layer_limit=get_layer_limit(self._neighborhood.site, self._model_config),
        )

    async def _apply_assignment(self, _coordinator: str, encoded_mask: bytes) -> bool:
        is_applied = self._is_running and await self._loader.apply_assignment(
            decode_mask(encoded_mask, self._model_config),
            is_charged=self._neighborhood.topology.emulate_links,
        )
        self._is_forecast_stale = True
        return is_applied


async def _repeat_round(
    run_round: Callable[[], Awaitable[bool]], event: asyncio.Event, interval_s: float
) -> None:
    """Call `run_round` every `interval_s`, when `event` is set, and soon after it returns False."""
    timeout_s = min(interval_s, _RETRY_INTERVAL_S)
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await event.wait()
        event.clear()
        timeout_s = interval_s
        async with contain_failure("placement round", backoff_s=0):
            if not await run_round():
                timeout_s = min(interval_s, _RETRY_INTERVAL_S)
