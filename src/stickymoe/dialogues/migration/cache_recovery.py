"""Asks the turn log what each cache is that a restarted node found on its disk.

A spill file does not say whether its dialogue is homed here, when its last turn was, or whether it
moved or was deleted while the node was down (journal/restarts.md).
"""

import asyncio
import logging
from collections import Counter, deque

from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.state import HomeState
from stickymoe.dialogues.keys import (
    DialogueKey,
    parse_dialogue_keys,
)
from stickymoe.errors import RetryableError
from stickymoe.tasks import contain_failure

CONCURRENT_READ_COUNT = 4
RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


class CacheRecovery:
    """Until its log is read, a recovered cache counts as a primary cache, and serves turns."""

    def __init__(
        self, node_name: str, home: HomeState, balancer: HomeBalancer, caches: LocalCaches
    ) -> None:
        self._node_name = node_name
        self._home = home
        self._balancer = balancer
        self._caches = caches
        self._counts: Counter[str] = Counter()

    async def classify_caches(self) -> None:
        keys = deque(parse_dialogue_keys(self._caches.list_primary_keys()))
        await asyncio.gather(*(self._classify_keys(keys) for _ in range(CONCURRENT_READ_COUNT)))
        if self._counts:
            logger.info("recovered caches classified", extra=self._counts)

    async def _classify_keys(self, keys: deque[DialogueKey]) -> None:
        while keys:
            key = keys.popleft()
            async with contain_failure("classify recovered cache"):
                try:
                    self._counts[await self._classify_cache(key)] += 1
                except RetryableError:
                    keys.append(key)
                    await asyncio.sleep(RETRY_INTERVAL_S)
                except Exception:
                    self._home.release(key)  # The dialogue may have moved or been deleted.
                    raise

    async def _classify_cache(self, key: DialogueKey) -> str:
        """Return the name of the counter for the outcome."""
        view = self._home.open_view(key)
        await view.read()
        if self._home.is_home_of(key):  # A turn or a drain came first.
            return "primary_count"
        if view.payloads and view.home == self._node_name:
            self._home.register_idle_dialogue(key, view)
            return "primary_count"
        if view.payloads:
            self._home.add_checkpoint(key, view)
        mirror = self._balancer.get_mirror(key, view.home or "")
        if view.payloads and self._node_name in (mirror, *self._balancer.list_standby_nodes(key)):
            self._caches.set_standby(key, True)
            return "standby_count"
        self._home.release(key)
        return "dropped_count"
