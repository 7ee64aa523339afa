"""Keeps a copy of each long cache on another site's disk, to bound the rebuild after a site's loss.

A rebuild's cost grows with the square of its length, and a copy's only with its length. So a copy
is extended whenever the tokens that it lacks would cost more than `MAX_REBUILD_TOKENS` from
position 0: at 10,000, 14,142 and 17,321 tokens, and so on (journal/site-loss.md).
"""

import asyncio
import contextlib
from collections.abc import Set

from stickymoe.dialogues.balancer import HomeBalancer
from stickymoe.dialogues.cache_copies import CacheCopier, CopyCosts
from stickymoe.errors import ServiceError
from stickymoe.lru import LruCache
from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc import ItemCallback, Method
from stickymoe.transport.transport import Transport

MAX_REBUILD_TOKENS = 10_000
RESTORE_TIMEOUT_S = 8.0
COPIED_LENGTH_CAPACITY = 10_000

# A stream without items: a copy has no time limit, but is cancelled with its caller.
STORE_COPY = Method("dialogues.store_standby_copy", str, bool)


class StandbyCaches:
    def __init__(
        self,
        transport: Transport,
        balancer: HomeBalancer,
        copier: CacheCopier,
        costs: CopyCosts,
        tasks: TaskSet,
    ) -> None:
        self._config = transport.config
        self._transport = transport
        self._balancer = balancer
        self._copier = copier
        self._costs = costs
        self._tasks = tasks
        self._copied_lengths = LruCache[int](COPIED_LENGTH_CAPACITY)
        self._copy_lock = asyncio.Lock()
        transport.register_stream(STORE_COPY, self._store_copy)

    def update_copy(self, key: str, token_count: int) -> None:
        """At the home, after a turn: extend the copy in the background if that is due."""
        copied_count = self._copied_lengths.get(key) or 0
        is_due = token_count**2 - copied_count**2 > MAX_REBUILD_TOKENS**2
        if is_due and self._config.topology.policies.standby_caches:
            self._tasks.spawn_task(self._send_copy(key, token_count))

    async def restore_cache(self, key: str, token_count: int, excluded_nodes: Set[str]) -> None:
        """At a new home: fetch what the standby nodes have. An incomplete copy is kept."""
        if token_count <= MAX_REBUILD_TOKENS or not self._config.topology.policies.standby_caches:
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RESTORE_TIMEOUT_S):
                for node in self._balancer.list_standby_nodes(key):
                    is_peer = node != self._config.name and node not in excluded_nodes
                    if is_peer and self._is_usable(node, token_count):
                        await self._copier.fetch_cache(node, key)

    def _is_usable(self, node: str, token_count: int) -> bool:
        return self._balancer.is_available(node) and self._costs.is_copy_faster(node, token_count)

    async def _send_copy(self, key: str, token_count: int) -> None:
        nodes = self._balancer.list_standby_nodes(key)
        site = self._config.address.site
        node = next((node for node in nodes if self._config.get_node(node).site != site), None)
        async with self._copy_lock:
            if (
                node is not None
                and self._is_usable(node, token_count)
                and self._balancer.has_standby_space(node, token_count)
            ):
                with contextlib.suppress(ServiceError):
                    if await self._transport.call_stream(node, STORE_COPY, key, lambda _item: None):
                        self._copied_lengths.put(key, token_count)

    async def _store_copy(self, peer: str, key: str, _send: ItemCallback) -> bool:
        return await self._copier.fetch_cache(peer, key, is_standby=True)
