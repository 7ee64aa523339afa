"""Keeps a copy of each long cache on another site's disk, to bound the rebuild after a site's loss.

A rebuild's cost grows with the square of its length, and a copy's only with its length. So a copy
is extended whenever the tokens that it lacks would cost more than `MAX_REBUILD_TOKENS` from
position 0: at 10,000, 14,142 and 17,321 tokens, and so on (journal/site-loss.md).
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Set

import msgspec

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts, LocalCaches
from stickymoe.errors import ServiceError
from stickymoe.tasks import TaskSet
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport

MAX_REBUILD_TOKENS = 10_000
RESTORE_TIMEOUT_S = 8.0
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 16.0


class StoreRequest(msgspec.Struct, array_like=True):
    key: str
    token_count: int


# A stream without items: a copy has no time limit, but is cancelled with its caller.
STORE_COPY = Method("dialogues.store_standby_copy", StoreRequest, bool)


class StandbyCaches:
    def __init__(
        self,
        transport: Transport,
        balancer: HomeBalancer,
        caches: LocalCaches,
        copier: CacheCopier,
        costs: CopyCosts,
        tasks: TaskSet,
    ) -> None:
        self._config = transport.config
        self._transport = transport
        self._balancer = balancer
        self._caches = caches
        self._copier = copier
        self._costs = costs
        self._tasks = tasks
        self._pending_token_counts: dict[str, int] = {}
        self._restore_tasks: dict[str, asyncio.Task[None]] = {}
        self._copy_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        transport.register_stream(STORE_COPY, self._store_copy)

    def update_copy(self, key: str, token_count: int) -> None:
        """At the home, after a turn: let the standby node extend its copy if that is due.

        Only that node knows the copy's length, since it may have discarded or lost it.
        """
        if token_count <= MAX_REBUILD_TOKENS or not self._config.topology.policies.standby_caches:
            return
        if key not in self._pending_token_counts:
            self._tasks.spawn_task(self._repeat_until_copied(key))
        self._pending_token_counts[key] = token_count

    async def restore_cache(self, key: str, token_count: int, excluded_nodes: Set[str]) -> None:
        """Before a costly rebuild: fetch what the standby nodes have. An incomplete copy is kept.

        Concurrent calls share one fetch, which continues for a retry if they are cancelled.
        """
        await self._copier.incoming_copies.end_copies(key)
        if key not in self._restore_tasks and self._needs_copy(key, token_count):
            task = self._tasks.spawn_task(self._fetch_copy(key, token_count, excluded_nodes))
            task.add_done_callback(lambda _task: self._restore_tasks.pop(key))
            self._restore_tasks[key] = task
        if key in self._restore_tasks:
            await asyncio.wait([self._restore_tasks[key]])

    def _needs_copy(self, key: str, token_count: int) -> bool:
        is_costly = token_count**2 - self._caches.count_tokens(key) ** 2 > MAX_REBUILD_TOKENS**2
        return is_costly and self._config.topology.policies.standby_caches

    async def _fetch_copy(self, key: str, token_count: int, excluded_nodes: Set[str]) -> None:
        """A node that is slow or has declined the turn may still serve its copy."""
        nodes = self._balancer.list_standby_nodes(key)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RESTORE_TIMEOUT_S):
                for node in sorted(nodes, key=lambda node: node in excluded_nodes):
                    if (
                        node != self._config.name
                        and self._needs_copy(key, token_count)
                        and self._balancer.is_alive(node)
                        and self._costs.is_copy_faster(node, token_count)
                    ):
                        await self._copier.fetch_cache(node, key)

    async def _repeat_until_copied(self, key: str) -> None:
        """Stop early once the dialogue has left this node, or is no longer active."""
        token_count, deadline_s, delay_s = 0, 0.0, MIN_RETRY_DELAY_S
        try:
            while self._caches.has_primary_cache(key):
                if token_count != self._pending_token_counts[key]:
                    token_count = self._pending_token_counts[key]
                    deadline_s = time.monotonic() + ACTIVE_WINDOW_S
                elif time.monotonic() > deadline_s:
                    return
                if not await self._send_copy(key, token_count):
                    await asyncio.sleep(delay_s)
                    delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                elif token_count == self._pending_token_counts[key]:
                    return
        finally:
            del self._pending_token_counts[key]

    async def _send_copy(self, key: str, token_count: int) -> bool:
        """Return False if another attempt is needed."""
        nodes = self._balancer.list_standby_nodes(key)
        site = self._config.address.site
        node = next((node for node in nodes if self._config.get_node(node).site != site), None)
        if node is None or not self._costs.is_copy_faster(node, token_count):
            return True
        async with self._copy_locks[node]:
            has_space = self._balancer.has_standby_space(node, token_count)
            if has_space and self._balancer.is_available(node):
                request = StoreRequest(key, token_count)
                with contextlib.suppress(ServiceError):
                    return await self._transport.call_stream(
                        node, STORE_COPY, request, lambda _: None
                    )
        return False

    async def _store_copy(self, peer: str, request: StoreRequest, _send: ItemCallback) -> bool:
        if not self._needs_copy(request.key, request.token_count):
            return True
        copy = self._copier.fetch_cache(peer, request.key, is_standby=True)
        return await self._copier.incoming_copies.run_copy(request.key, copy)
