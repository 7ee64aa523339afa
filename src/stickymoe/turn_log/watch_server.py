"""A replica's side of deletion watches: notifies the nodes that watch a key when it is purged.

Watches are soft state. `watch_client` restores them after a restart of either side, and each new
watch is checked against the stored head, so no deletion is missed (journal/cache-deletion.md).
"""

import asyncio
import contextlib
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Set
from dataclasses import dataclass, field

import msgspec

from stickymoe.errors import ServiceError
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.transport.membership.service import Membership, Topic
from stickymoe.transport.rpc.methods import ItemCallback, Method
from stickymoe.transport.transport import Transport

MAX_KEYS_PER_MESSAGE = 1024
MAX_KEYS_PER_LOOKUP = 64
NOTIFY_TIMEOUT_S = 3.0


class WatchUpdate(msgspec.Struct, array_like=True):
    """Changes the caller's watches in field order, if they still have `expected_version`.

    This compare-and-swap rejects a delayed request, and reveals a lost response or a restart.
    """

    expected_version: int | None
    removes_all: bool = False
    removed_keys: list[str] = []
    added_keys: list[str] = []


class WatchUpdateResult(msgspec.Struct, array_like=True):
    is_applied: bool
    version: int


class Notification(msgspec.Struct, array_like=True):
    deleted_keys: list[str]
    were_watches_replaced: bool
    """The receiver must verify its version: another process with its name may have done that."""


# A stream without items: lookups on a slow disk have no timeout, but are cancelled with the caller.
UPDATE_WATCHES = Method("turn_log.update_watches", WatchUpdate, WatchUpdateResult)
NOTIFY_WATCHER: Method[Notification, None] = Method("turn_log.notify", Notification, type(None))
# A random value per process. A change tells the watchers that this node has lost their watches.
SERVER_ID_TOPIC = Topic("turn_log.watch_server_id", int)


def _create_random_id() -> int:
    return secrets.randbits(63)


@dataclass
class _Watcher:
    """A purged key moves from `watched_keys` to `deleted_keys`, until the node acknowledges it."""

    version: int = field(default_factory=_create_random_id)
    watched_keys: set[str] = field(default_factory=set)
    deleted_keys: set[str] = field(default_factory=set)
    were_watches_replaced: bool = False
    is_notifying: bool = False


def pop_keys(keys: set[str]) -> list[str]:
    """Remove and return as many of `keys` as one message holds."""
    return [keys.pop() for _ in range(min(len(keys), MAX_KEYS_PER_MESSAGE))]


class WatchServer:
    """`find_purged_keys` returns those of the given keys whose local head is purged."""

    def __init__(
        self,
        transport: Transport,
        membership: Membership,
        find_purged_keys: Callable[[list[str]], Awaitable[set[str]]],
        tasks: TaskSet,
    ) -> None:
        self._transport = transport
        self._membership = membership
        self._find_purged_keys = find_purged_keys
        self._tasks = tasks
        self._watchers = defaultdict[str, _Watcher](_Watcher)
        # After a restart all nodes restore their watches at once. Votes wait for one lookup only.
        self._lookup_lock = asyncio.Lock()
        transport.register_stream(UPDATE_WATCHES, self._update_watches)
        membership.publish(SERVER_ID_TOPIC, _create_random_id(), is_urgent=True)

    def notify_watchers(self, purged_keys: Set[str]) -> None:
        """Call this after the replica stores purged heads, by a vote or by catch-up."""
        for node in self._watchers:
            self._queue_notification(node, purged_keys)

    async def _update_watches(
        self, peer: str, update: WatchUpdate, _send: ItemCallback
    ) -> WatchUpdateResult:
        watcher = self._watchers[peer]
        if update.expected_version != watcher.version:
            return WatchUpdateResult(False, watcher.version)
        version = watcher.version = _create_random_id()
        if update.removes_all and watcher.watched_keys:
            watcher.watched_keys.clear()
            watcher.were_watches_replaced = True
            self._start_notifications(peer, watcher)
        watcher.watched_keys.difference_update(update.removed_keys)
        watcher.watched_keys.update(update.added_keys)
        # The lookup follows the insertion, so a concurrent purge is seen by at least one of them.
        for start in range(0, len(update.added_keys), MAX_KEYS_PER_LOOKUP):
            keys = update.added_keys[start : start + MAX_KEYS_PER_LOOKUP]
            async with self._lookup_lock:
                self._queue_notification(peer, await self._find_purged_keys(keys))
        return WatchUpdateResult(True, version)

    def _queue_notification(self, node: str, purged_keys: Set[str]) -> None:
        watcher = self._watchers[node]
        if keys := watcher.watched_keys & purged_keys:
            watcher.watched_keys -= keys
            watcher.deleted_keys |= keys
            self._start_notifications(node, watcher)

    def _start_notifications(self, node: str, watcher: _Watcher) -> None:
        if not watcher.is_notifying:
            watcher.is_notifying = True
            self._tasks.spawn_task(self._send_notifications(node, watcher))

    async def _send_notifications(self, node: str, watcher: _Watcher) -> None:
        while watcher.deleted_keys or watcher.were_watches_replaced:
            notification = Notification(
                pop_keys(watcher.deleted_keys), watcher.were_watches_replaced
            )
            watcher.were_watches_replaced = False
            while not await self._try_notify(node, notification):
                await asyncio.sleep(self._transport.timeouts.log.watch_retry_interval_s)
        watcher.is_notifying = False

    async def _try_notify(self, node: str, notification: Notification) -> bool:
        if self._membership.is_alive(node):
            async with contain_failure("notify deletion watcher", backoff_s=0):
                with contextlib.suppress(ServiceError):
                    await self._transport.call(node, NOTIFY_WATCHER, notification, NOTIFY_TIMEOUT_S)
                    return True
        return False
