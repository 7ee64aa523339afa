"""Keeps standby copies of a home's caches on other nodes' disks, and fetches them when needed.

A *mirror* is a copy at a partner node, extended after every turn, so either node can run the next
turn (journal/mirrors.md). Busy nodes mirror only caches over `MAX_REBUILD_TOKENS`, which halves the
bytes and lets all copies fit on their disks (journal/overload-goodput.md).

If that node is at the same site, or missing, a long cache has a copy at another site, to bound
the rebuild after a site's loss. A rebuild's cost grows with the square of its length, and a copy's
only with its length. So that copy is extended whenever the tokens that it lacks would cost more
than `MAX_REBUILD_TOKENS` from position 0: at 10,000, 14,142 and 17,321 tokens, and so on
(journal/site-loss.md). With a large model, `MAX_REBUILD_S` makes it sooner.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Sequence

from stickymoe.config.node_config import NodeConfig
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.home.cache_copies import CacheCopier, CopyCosts, LocalCaches
from stickymoe.dialogues.home.copy_names import CopyNames
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.dialogues.messages import Placement, TurnCall
from stickymoe.dialogues.storage.history_digests import ImportedHistory
from stickymoe.dialogues.storage.records import count_context_tokens, decode_record
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.tasks import TaskSet

MAX_REBUILD_TOKENS = 10_000
MAX_REBUILD_S = 2.0
RESTORE_TIMEOUT_S = 8.0
"""For fetching a cache, in addition to twice its time on the slowest link."""
MAX_FETCH_S = 0.25
"""A displaced turn goes to its standby copy, unless fetching that is about as fast."""
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.5, 16.0
UNPACED_COPY_S = 0.1
"""A single turn's blocks take less."""
COPY_PAUSE_FACTOR, MAX_COPY_PAUSE_S = 3.0, 1.0


def compute_copy_pause_s(duration_s: float) -> float:
    """A node that returns empty needs every copy whole, which must not delay expert frames."""
    return min(COPY_PAUSE_FACTOR * max(duration_s - UNPACED_COPY_S, 0.0), MAX_COPY_PAUSE_S)


class StandbyCaches:
    def __init__(
        self,
        config: NodeConfig,
        balancer: HomeBalancer,
        caches: LocalCaches,
        copier: CacheCopier,
        names: CopyNames,
        costs: CopyCosts,
        tasks: TaskSet,
    ) -> None:
        self._config = config
        self._balancer = balancer
        self._caches = caches
        self._copier = copier
        self._names = names
        self._costs = costs
        self._tasks = tasks
        self._pending_token_counts: dict[tuple[str, str], int] = {}
        self._refill_end_times_s: dict[str, float] = {}
        self._restore_tasks: dict[str, asyncio.Task[None]] = {}
        self._copy_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    def update_copies(self, key: DialogueKey, token_count: int) -> bool:
        """After a turn: extend the due copies in the background. Return whether the mirror is."""
        remote_node = self._get_remote_node(Placement(key, key), token_count, self._config.name)
        if remote_node and not self._costs.is_copy_faster(remote_node, token_count):
            remote_node = None
        mirror, is_short = self._get_mirror(key), token_count <= MAX_REBUILD_TOKENS
        if mirror and is_short and not self._balancer.mirrors_short_caches(mirror):
            mirror = None
        for node in filter(None, (mirror, remote_node)):
            if (key, node) not in self._pending_token_counts:
                self._tasks.spawn_task(self._repeat_until_copied(key, node))
            self._pending_token_counts[key, node] = token_count
        return mirror is not None

    def has_whole_cache(self, key: DialogueKey, token_count: int) -> bool:
        """A cache lacks its last sampled token, and a few more if its reply was tokenized again."""
        return self._caches.count_tokens(key) + BLOCK_SIZE > token_count

    def find_standby_home(
        self,
        call: TurnCall,
        placement: Placement,
        former_home: str | None,
        token_count: int,
        held_count: int,
    ) -> str | None:
        """Return the node that should replace a lost `former_home` because it has the copy."""
        if former_home is None or former_home not in call.excluded_nodes:
            return None
        node = self._get_remote_node(placement, token_count, former_home)
        if node is None or node == self._config.name or node in call.excluded_nodes:
            return None
        is_slow = self._costs.estimate_copy_s(node, token_count - held_count) > MAX_FETCH_S
        return node if is_slow and self._balancer.is_equally_eligible(node) else None

    async def restore_cache(self, key: DialogueKey, payloads: Sequence[bytes]) -> None:
        """Before a rebuild: fetch what other nodes have. An incomplete copy is kept.

        Concurrent calls share one fetch, which continues for a retry if they are cancelled.
        """
        token_count = count_context_tokens(payloads)
        if key not in self._restore_tasks and not self.has_whole_cache(key, token_count):
            former_home = decode_record(payloads[-1]).home_node
            task = self._tasks.spawn_task(self._fetch_copies(key, token_count, former_home))
            task.add_done_callback(lambda _task: self._restore_tasks.pop(key))
            self._restore_tasks[key] = task
        if key in self._restore_tasks:
            await asyncio.wait([self._restore_tasks[key]])

    async def restore_history(
        self, call: TurnCall, history: ImportedHistory, token_count: int
    ) -> None:
        """Like `restore_cache`, for the `token_count` tokens of history that a turn 0 imports."""
        if call.history_home is None or self.has_whole_cache(call.key, token_count):
            return
        sources = self._list_sources(call.key, token_count, call.history_home, history.placement)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._get_restore_timeout_s(sources, token_count)):
                for node in sources:
                    if (
                        self._costs.is_copy_faster(node, token_count)
                        and (key := await self._names.fetch_name(node, call.key, history.digests))
                        and await self._copier.fetch_cache(node, key)
                    ):
                        self._caches.set_standby(key, key != call.key)  # Until the turn renames it.
                        if self.has_whole_cache(key, token_count):
                            return

    def _get_mirror(self, key: str) -> str | None:
        return self._balancer.get_mirror(key, self._config.name)

    def _get_remote_node(self, placement: Placement, token_count: int, home: str) -> str | None:
        if token_count <= MAX_REBUILD_TOKENS:
            return None
        mirror = self._balancer.get_mirror(placement.mirror_key, home)
        nodes = [*filter(None, [mirror]), *self._balancer.list_standby_nodes(placement.standby_key)]
        return next((node for node in nodes if not self._balancer.is_same_site(node, home)), None)

    def _count_sufficient_tokens(self, token_count: int) -> int:
        """Return the prefix after which the rest is within both limits on a rebuild."""
        if token_count <= MAX_REBUILD_TOKENS:
            return 0
        token_s = self._costs.estimate_token_prefill_s(token_count)
        affordable_count = int(MAX_REBUILD_S * self._config.site.cores_per_node / token_s)
        prefix_count = math.ceil(math.sqrt(token_count**2 - MAX_REBUILD_TOKENS**2))
        return max(prefix_count, token_count - max(affordable_count, BLOCK_SIZE))

    def _get_restore_timeout_s(self, sources: Sequence[str], token_count: int) -> float:
        nodes = (node for node in sources if self._costs.is_copy_faster(node, token_count))
        times_s = (self._costs.estimate_copy_s(node, token_count) for node in nodes)
        return RESTORE_TIMEOUT_S + 2 * max(times_s, default=0.0)

    def _list_sources(
        self, key: DialogueKey, token_count: int, former_home: str, placement: Placement
    ) -> Sequence[str]:
        """A home that is stopping or cannot save turns still serves its caches. A slow one lags."""
        balancer = self._balancer
        mirror_key, standby_key = placement
        holders = (
            self._get_mirror(mirror_key),
            balancer.get_mirror(mirror_key, former_home),
            former_home,
        )
        nodes = [node for node in holders if node and balancer.is_available(node)]
        if self._caches.count_tokens(key) < self._count_sufficient_tokens(token_count):
            nodes += filter(balancer.is_alive, balancer.list_standby_nodes(standby_key))
        return [node for node in dict.fromkeys(nodes) if node != self._config.name]

    async def _fetch_copies(self, key: DialogueKey, token_count: int, former_home: str) -> None:
        sources = self._list_sources(key, token_count, former_home, Placement(key, key))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._get_restore_timeout_s(sources, token_count)):
                for node in sources:
                    if self.has_whole_cache(key, token_count):
                        return
                    if self._costs.is_copy_faster(node, token_count):
                        await self._copier.fetch_cache(node, key)

    async def _repeat_until_copied(self, key: DialogueKey, node: str) -> None:
        """Stop early once the dialogue has left this node, or is no longer active."""
        token_count, deadline_s, delay_s = 0, 0.0, MIN_RETRY_DELAY_S
        try:
            while self._caches.has_primary_cache(key):
                if token_count != self._pending_token_counts[key, node]:
                    token_count = self._pending_token_counts[key, node]
                    deadline_s = time.monotonic() + ACTIVE_WINDOW_S
                elif time.monotonic() > deadline_s:
                    return
                if not await self._send_copy(key, node, token_count):
                    await asyncio.sleep(delay_s)
                    delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                elif token_count == self._pending_token_counts[key, node]:
                    return
        finally:
            del self._pending_token_counts[key, node]

    async def _send_copy(self, key: DialogueKey, node: str, token_count: int) -> bool:
        """Return False if another attempt is needed."""
        is_mirror = node == self._get_mirror(key)
        sufficient_count = token_count if is_mirror else self._count_sufficient_tokens(token_count)
        async with self._copy_locks[node]:
            start_s = time.monotonic()
            if not self._balancer.is_available(node):
                self._refill_end_times_s[node] = start_s + ACTIVE_WINDOW_S
            is_copied = (
                self._caches.has_primary_cache(key)
                and self._balancer.accepts_copies(node)
                and await self._names.send_name(node, key)
                and await self._copier.send_cache(node, key, True, sufficient_count, is_mirror)
            )
            if start_s < self._refill_end_times_s.get(node, 0.0):
                await asyncio.sleep(compute_copy_pause_s(time.monotonic() - start_s))
        return is_copied
