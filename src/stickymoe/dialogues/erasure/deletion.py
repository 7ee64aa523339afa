"""Deletes dialogues from the log. Each node with a cache of one learns that from its watch."""

import asyncio
import contextlib
from typing import NamedTuple

from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.turn_finder import RunningTurnFinder
from stickymoe.dialogues.keys import (
    DialogueKey,
    build_dialogue_key,
    parse_dialogue_key,
    parse_dialogue_keys,
)
from stickymoe.dialogues.storage.key_aliases import has_first_turn
from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.dialogues.storage.revocations import list_labels, revoke_label
from stickymoe.errors import InvalidRequestError, RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import DialogueLog, TurnLog
from stickymoe.turn_log.watch_client import WatchClient

FENCE_CHECK_INTERVAL_S = 1.0
DISCARD_TIMEOUT_S = 1.0


class _Revocation(NamedTuple):
    key: DialogueKey
    label: str


STOP_REQUEST: Method[_Revocation, None] = Method("dialogues.stop_request", _Revocation, type(None))
DISCARD_PAUSED_TURN: Method[DialogueKey, None] = Method(
    "dialogues.discard_paused_turn", DialogueKey, type(None)
)


class DialogueDeleter:
    def __init__(self, home: Home, finder: RunningTurnFinder, transport: Transport) -> None:
        self.finder = finder
        self._home = home
        self._transport = transport
        transport.register(DISCARD_PAUSED_TURN, self._discard_paused_turn)
        transport.register(STOP_REQUEST, self._stop_request)

    async def discard_paused_turn(self, key: DialogueKey, home: str) -> None:
        """A home that does not answer discards the turn by itself, within a minute."""
        if home == self._transport.config.name:
            self._home.discard_paused_turn(key)
        elif any(node.name == home for node in self._transport.config.nodes):
            with contextlib.suppress(RetryableError):
                await self._transport.call(home, DISCARD_PAUSED_TURN, key, DISCARD_TIMEOUT_S)

    async def delete(self, key: DialogueKey) -> None:
        await self._home.open_view(key).delete()

    async def delete_public_id(self, tenant_name: str, public_id: str) -> None:
        """The id of a keyed request leaves turn 0 to any other request with that key."""
        dialogue_id, request_tag = parse_public_id(public_id)
        key = build_dialogue_key(tenant_name, dialogue_id)
        view = self._home.open_view(key)
        await view.read()
        is_unused = not (view.payloads or view.is_deleted or view.home)
        if is_unused and await self._home.user_index.is_chosen_id(tenant_name, public_id):
            raise InvalidRequestError(
                f"id={public_id!r} was chosen by a client secret, and is private to its end user: "
                "add `?user=NAME`, or use the id from that end user's listing"
            )
        if request_tag is not None:
            await self.revoke_requests(key, view, request_tag)
            if not has_first_turn(view.payloads, request_tag):
                return
        if not view.is_deleted:
            await self.delete(key)

    async def revoke_requests(self, key: DialogueKey, view: DialogueLog, label: str) -> None:
        """End the requests with `label`, unless `view`, which was just read, gets a turn 0."""
        if view.payloads:
            return
        await revoke_label(key, view, label)
        if view.home is not None and label in view.revoked_labels and not view.payloads:
            # The log does not name a former home.
            request, nodes = _Revocation(key, label), self._transport.config.nodes
            await asyncio.gather(*(self._stop_at_node(node.name, request) for node in nodes))

    async def _stop_at_node(self, node: str, request: _Revocation) -> None:
        """A node that does not answer cannot save the turn, and learns that from the log."""
        if node == self._transport.config.name:
            return await self._stop_request(node, request)
        with contextlib.suppress(RetryableError):
            await self._transport.call(node, STOP_REQUEST, request, DISCARD_TIMEOUT_S)

    async def _stop_request(self, _peer: str, request: _Revocation) -> None:
        turn = self._home.get_running_turn(request.key)
        if turn is not None and request.label in list_labels(turn.call):
            self._home.purge(request.key)
        else:
            self._home.discard_paused_turn(request.key)

    async def _discard_paused_turn(self, _peer: str, key: DialogueKey) -> None:
        self._home.discard_paused_turn(key)


class CachePurger:
    """Watches a dialogue for as long as it has a cache here, however the cache arrived."""

    def __init__(
        self, home: Home, caches: LocalCaches, watches: WatchClient, turn_log: TurnLog
    ) -> None:
        self._home = home
        self._caches = caches
        self._watches = watches
        self._turn_log = turn_log
        caches.subscribe_keys(self._add_watch, self._remove_cache)

    async def purge_deleted_caches(self) -> None:
        """A fenced process keeps no cache, because its successor gets the notifications.

        Nor does a node that was away for longer than tombstones last, since no watch finds those.
        """
        absence_count = 0
        while True:
            async with asyncio.TaskGroup() as tasks:
                updates = tasks.create_task(self._watches.update_replicas_periodically())
                while not self._turn_log.is_fenced:
                    if absence_count != self._turn_log.absence_count:
                        absence_count = self._turn_log.absence_count
                        self._release_all_caches()
                    await asyncio.sleep(FENCE_CHECK_INTERVAL_S)
                updates.cancel()
            while self._turn_log.is_fenced:
                self._release_all_caches()
                await asyncio.sleep(FENCE_CHECK_INTERVAL_S)

    def _release_all_caches(self) -> None:
        names = self._caches.list_primary_keys() + self._caches.list_standby_keys()
        for key in parse_dialogue_keys(names):
            self._home.release(key)

    def _remove_cache(self, name: str) -> None:
        if (key := parse_dialogue_key(name)) is not None:
            self._watches.remove_watch(key)
            self._home.checkpoints.remove_cache(key)

    def _add_watch(self, name: str) -> None:
        if (key := parse_dialogue_key(name)) is not None:  # A prefill segment is never spilled.
            self._watches.add_watch(key)
