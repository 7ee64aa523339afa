"""A node's side of deletion watches: keeps each watched key registered at all of its replicas.

A deletion is purged at a quorum before it returns, so a node that reaches any quorum learns of it.
Only changes are sent: keys that stay watched cause no traffic (journal/cache-deletion.md).
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Callable, Set
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from stickymoe.errors import ServiceError
from stickymoe.tasks import contain_failure
from stickymoe.ticks import get_aligned_delay_s
from stickymoe.transport.membership.service import Membership
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.watch_server import (
    NOTIFY_WATCHER,
    SERVER_ID_TOPIC,
    UPDATE_WATCHES,
    Notification,
    WatchUpdate,
    pop_keys,
)

# In a large cluster each new key goes to other replicas, so only taking them in rotation lets keys
# share a call. Every replica has its turn within MAX_ROTATION_INTERVALS.
MIN_UPDATES_PER_INTERVAL = 12
MAX_ROTATION_INTERVALS = 8


@dataclass
class _Subscription:
    """The changes that one replica has yet to receive. `version` is None if it is unknown."""

    server_id: int | None = None
    version: int | None = None
    may_be_stale: bool = False
    removes_all: bool = False
    removed_keys: set[str] = field(default_factory=set)
    added_keys: set[str] = field(default_factory=set)
    is_updating: bool = False

    @property
    def needs_update(self) -> bool:
        """Removals only free the replica's memory, so they wait for the next addition."""
        return (
            self.version is None or self.may_be_stale or self.removes_all or bool(self.added_keys)
        )

    def remove_keys(self, keys: Set[str]) -> None:
        self.removed_keys |= keys - self.added_keys
        self.added_keys -= keys

    def pop_update(self) -> WatchUpdate:
        self.may_be_stale = False
        if self.version is None:
            return WatchUpdate(expected_version=None)
        removes_all, self.removes_all = self.removes_all, False
        added_keys = pop_keys(self.added_keys)
        self.removed_keys.difference_update(added_keys)
        return WatchUpdate(self.version, removes_all, pop_keys(self.removed_keys), added_keys)


class WatchClient:
    """Calls `on_deleted(key)` at least once if a watched key is deleted, or already was."""

    def __init__(
        self,
        transport: Transport,
        membership: Membership,
        get_shard_map: Callable[[], ShardMap],
        on_deleted: Callable[[str], None],
    ) -> None:
        self._transport = transport
        self._membership = membership
        self._get_shard_map = get_shard_map
        self._on_deleted = on_deleted
        self._shard_map = UNKNOWN_SHARD_MAP
        self._members_by_shard: dict[int, frozenset[str]] = {}
        self._keys_by_shard = defaultdict[int, set[str]](set)
        self._subscriptions = defaultdict[str, _Subscription](_Subscription)
        transport.register(NOTIFY_WATCHER, self._receive_notification)

    def add_watch(self, key: str) -> None:
        shard = self._shard_map.get_shard(key)
        if key not in self._keys_by_shard[shard]:
            self._keys_by_shard[shard].add(key)
            for node in self._members_by_shard.get(shard, ()):
                self._subscriptions[node].added_keys.add(key)

    def remove_watch(self, key: str) -> None:
        shard = self._shard_map.get_shard(key)
        if key in self._keys_by_shard[shard]:
            self._keys_by_shard[shard].remove(key)
            for node in self._members_by_shard.get(shard, ()):
                self._subscriptions[node].remove_keys({key})

    async def update_replicas_periodically(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._apply_shard_map(self._get_shard_map())
                for node in self._select_replicas():
                    subscription = self._subscriptions[node] = self._subscriptions.pop(node)
                    subscription.server_id = self._membership.get_value(SERVER_ID_TOPIC, node)
                    subscription.is_updating = True
                    tasks.create_task(self._update_replica(node, subscription))
                await asyncio.sleep(
                    get_aligned_delay_s(self._transport.timeouts.log.watch_update_interval_s)
                )

    def _select_replicas(self) -> list[str]:
        """`_subscriptions` is in the order of their last updates."""
        get_server_id = partial(self._membership.get_value, SERVER_ID_TOPIC)
        nodes = [
            node
            for node, subscription in self._subscriptions.items()
            if self._membership.is_alive(node)
            and not subscription.is_updating
            and (subscription.needs_update or get_server_id(node) != subscription.server_id)
        ]
        share = math.ceil(len(self._subscriptions) / MAX_ROTATION_INTERVALS)
        return nodes[: max(MIN_UPDATES_PER_INTERVAL, share)]

    def _apply_shard_map(self, shard_map: ShardMap) -> None:
        if shard_map is self._shard_map:
            return
        if shard_map.shard_count != self._shard_map.shard_count:
            keys = set[str]().union(*self._keys_by_shard.values())
            for key in keys:
                self.remove_watch(key)
            self._shard_map, self._members_by_shard = shard_map, {}
            for key in keys:
                self.add_watch(key)
        self._shard_map = shard_map
        for shard, replica_set in shard_map.shards.items():
            previous_members = self._members_by_shard.get(shard, frozenset())
            members = self._members_by_shard[shard] = frozenset(replica_set.members)
            for node in previous_members - members:
                self._subscriptions[node].remove_keys(self._keys_by_shard[shard])
            for node in members - previous_members:
                self._subscriptions[node].added_keys |= self._keys_by_shard[shard]

    async def _update_replica(self, node: str, subscription: _Subscription) -> None:
        try:
            async with contain_failure("update deletion watches", backoff_s=0):
                with suppress(ServiceError):
                    await self._send_update(node, subscription)
                    while subscription.needs_update:
                        await self._send_update(node, subscription)
                    return
            subscription.version = None
        finally:
            subscription.is_updating = False

    async def _send_update(self, node: str, subscription: _Subscription) -> None:
        """If `node` rejects the update, queue a replacement of all the watches at `node`."""
        update = subscription.pop_update()
        result = await self._transport.call_stream(node, UPDATE_WATCHES, update, lambda _item: None)
        subscription.version = result.version
        if not result.is_applied:
            shards = (shard for shard, members in self._members_by_shard.items() if node in members)
            subscription.removes_all = True
            subscription.removed_keys = set()
            subscription.added_keys = set().union(*(self._keys_by_shard[shard] for shard in shards))

    async def _receive_notification(self, peer: str, notification: Notification) -> None:
        self._subscriptions[peer].may_be_stale |= notification.were_watches_replaced
        for key in notification.deleted_keys:
            self.remove_watch(key)
            self._on_deleted(key)
