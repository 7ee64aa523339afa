"""Shares a node's inventory with the nodes that call it. Nothing is sent cluster-wide."""

import secrets
import time
from collections.abc import Callable, Iterable

from stickymoe.placement.interface import ExpertMask
from stickymoe.placement.runtime.messages import (
    EXCHANGE_INVENTORY,
    Inventory,
    call_nodes,
    encode_mask,
)
from stickymoe.transport.transport import Transport

_SUBSCRIPTION_TIMEOUT_S = 30.0


class InventoryExchange:
    """An exchange subscribes two nodes to each other's changes. `on_change` reports a peer's."""

    def __init__(
        self, transport: Transport, empty_mask: ExpertMask, on_change: Callable[[], None]
    ) -> None:
        self._transport, self._on_change = transport, on_change
        encoded_mask = encode_mask(empty_mask)
        self._local = Inventory(secrets.randbits(63), 0, encoded_mask, encoded_mask)
        self._inventories: dict[str, Inventory] = {}
        self._exchange_times: dict[str, float] = {}
        transport.register(EXCHANGE_INVENTORY, self._handle_exchange)

    def set_local_inventory(self, served: ExpertMask, reserved: ExpertMask) -> None:
        incarnation, sequence = self._local.incarnation, self._local.sequence + 1
        self._local = Inventory(incarnation, sequence, encode_mask(served), encode_mask(reserved))

    def get_inventory(self, node: str) -> Inventory | None:
        return self._inventories.get(node)

    def get_subscribers(self) -> list[str]:
        oldest_time = time.monotonic() - _SUBSCRIPTION_TIMEOUT_S
        return [node for node, last_time in self._exchange_times.items() if last_time > oldest_time]

    async def exchange_inventories(self, nodes: Iterable[str]) -> dict[str, Inventory]:
        """Send the local inventory. Return those that `nodes` had after they received it."""
        requests = dict.fromkeys(nodes, self._local)
        inventories = await call_nodes(self._transport, EXCHANGE_INVENTORY, requests)
        for node, inventory in inventories.items():
            self._record_inventory(node, inventory)
        return inventories

    async def _handle_exchange(self, node: str, inventory: Inventory) -> Inventory:
        self._record_inventory(node, inventory)
        return self._local

    def _record_inventory(self, node: str, inventory: Inventory) -> None:
        self._exchange_times[node] = time.monotonic()
        known = self._inventories.get(node)
        if (
            known is None
            or known.incarnation != inventory.incarnation
            or known.sequence < inventory.sequence
        ):
            self._inventories[node] = inventory
            if known is None or known.served != inventory.served:
                self._on_change()
