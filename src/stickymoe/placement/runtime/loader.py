"""Changes the experts of one node safely, whatever the assignments that it receives.

Both rules use Dekker's pattern: record the intention, then read the other nodes' inventories. Of
two nodes that act at once, at least one sees the other's intention and backs off.

- Drop: stop advertising the expert, then confirm that another site still serves it.
- Load: reserve the expert, then confirm that all reservations of the site fit its limits.
"""

import asyncio

import numpy as np

from stickymoe.model.config import ModelConfig
from stickymoe.placement.interface import Dispatcher, ExpertMask
from stickymoe.placement.planning.groups import get_layer_limit
from stickymoe.placement.runtime.inventory import InventoryExchange
from stickymoe.placement.runtime.messages import decode_mask
from stickymoe.placement.runtime.neighborhood import Neighborhood

_LOAD_BITS_PER_S = 1e9
# Calls that were sent before a withdrawal arrive within this time.
_DRAIN_DELAY_S = 0.05
_RESERVATION_RETRY_DELAYS_S = (0.0, 0.02, 0.1, 0.4)


def compute_load_time_s(model_config: ModelConfig, expert_count: int) -> float:
    return expert_count * model_config.expert_bytes * 8 / _LOAD_BITS_PER_S


class ExpertLoader:
    """Owns `experts`, the mask of the experts that this node has loaded."""

    def __init__(
        self,
        neighborhood: Neighborhood,
        exchange: InventoryExchange,
        dispatcher: Dispatcher,
        empty_mask: ExpertMask,
    ) -> None:
        self.experts = empty_mask
        self._neighborhood, self._exchange, self._dispatcher = neighborhood, exchange, dispatcher
        self._lock = asyncio.Lock()

    async def apply_assignment(self, assigned: ExpertMask, *, is_charged: bool) -> bool:
        """Hold exactly `assigned`. Return False if that is unsafe or a change is in progress."""
        if self._lock.locked():
            return False
        async with self._lock:
            if (self.experts & ~assigned).any():
                await self._drop_experts(self.experts & ~assigned)
            if (assigned & ~self.experts).any():
                await self._load_experts(assigned & ~self.experts, is_charged)
            await self._announce_inventory()
        return np.array_equal(self.experts, assigned)

    async def _drop_experts(self, dropped: ExpertMask) -> None:
        self._exchange.set_local_inventory(self.experts & ~dropped, self.experts)
        served_elsewhere = await self._announce_inventory()
        await asyncio.sleep(_DRAIN_DELAY_S)
        self._set_experts(self.experts & ~(dropped & served_elsewhere))

    async def _load_experts(self, loaded: ExpertMask, is_charged: bool) -> None:
        self._exchange.set_local_inventory(self.experts, self.experts | loaded)
        for delay_s in _RESERVATION_RETRY_DELAYS_S:
            await asyncio.sleep(delay_s)
            if await self._confirm_reservation(self.experts | loaded):
                expert_count = int(loaded.sum()) if is_charged else 0
                model_config = self._neighborhood.model_config
                await asyncio.sleep(compute_load_time_s(model_config, expert_count))
                self._set_experts(self.experts | loaded)
                return
        self._exchange.set_local_inventory(self.experts, self.experts)

    def _set_experts(self, experts: ExpertMask) -> None:
        self.experts = experts
        self._dispatcher.set_local_experts(experts)
        self._exchange.set_local_inventory(experts, experts)

    async def _announce_inventory(self) -> ExpertMask:
        """Update the live subscribers. Return the experts that those of other sites serve."""
        neighborhood = self._neighborhood
        nodes = set(filter(neighborhood.is_alive, self._exchange.get_subscribers()))
        nodes.difference_update(neighborhood.get_siblings())
        served = np.zeros_like(self.experts)
        for inventory in (await self._exchange.exchange_inventories(nodes)).values():
            served |= decode_mask(inventory.served, neighborhood.model_config)
        return served

    async def _confirm_reservation(self, reserved: ExpertMask) -> bool:
        site, model_config = self._neighborhood.site, self._neighborhood.model_config
        # A sibling that is starting holds experts before the membership reports it alive.
        siblings = self._neighborhood.get_siblings()
        inventories = await self._exchange.exchange_inventories(siblings)
        if any(self._neighborhood.is_alive(node) for node in siblings if node not in inventories):
            return False
        for inventory in inventories.values():
            reserved = reserved | decode_mask(inventory.reserved, model_config)
        fits_layers = reserved.sum(1).max() <= get_layer_limit(site, model_config)
        return bool(fits_layers and reserved.sum() <= site.expert_slots)
