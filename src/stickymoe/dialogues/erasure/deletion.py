"""Deletes dialogues from the log. Each node with a cache of one learns that from its watch."""

import asyncio
import contextlib

from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.home.turn_finder import RunningTurnFinder
from stickymoe.dialogues.keys import (
    DialogueKey,
    parse_dialogue_key,
    parse_dialogue_keys,
)
from stickymoe.dialogues.storage.key_aliases import has_first_turn
from stickymoe.dialogues.storage.request_ids import get_request_tag
from stickymoe.errors import RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog
from stickymoe.turn_log.watch_client import WatchClient

FENCE_CHECK_INTERVAL_S = 1.0
DISCARD_TIMEOUT_S = 1.0

DISCARD_PAUSED_TURN: Method[DialogueKey, None] = Method(
    "dialogues.discard_paused_turn", DialogueKey, type(None)
)


class DialogueDeleter:
    def __init__(self, home: Home, finder: RunningTurnFinder, transport: Transport) -> None:
        self.finder = finder
        self._home = home
        self._transport = transport
        transport.register(DISCARD_PAUSED_TURN, self._discard_paused_turn)

    async def discard_paused_turn(self, key: DialogueKey, home: str) -> None:
        """A home that does not answer discards the turn by itself, within a minute."""
        if home == self._transport.config.name:
            self._home.discard_paused_turn(key)
        elif any(node.name == home for node in self._transport.config.nodes):
            with contextlib.suppress(RetryableError):
                await self._transport.call(home, DISCARD_PAUSED_TURN, key, DISCARD_TIMEOUT_S)

    async def delete(self, key: DialogueKey) -> None:
        view = self._home.open_view(key)
        if not view.is_deleted:
            await view.delete()

    async def delete_request(self, key: DialogueKey, request_tag: str) -> None:
        """Like `delete`, but has no effect if another request is saved or running as turn 0."""
        view = self._home.open_view(key)
        await view.read()
        if not view.payloads:
            call = await self.finder.fetch_call(key, view)
            if call is not None and get_request_tag(call.origin.request_id) != request_tag:
                return
            await view.delete_if_length(0)
        if has_first_turn(view.payloads, request_tag):
            await self.delete(key)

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
        """A fenced process keeps no cache, because its successor gets the notifications."""
        while True:
            async with asyncio.TaskGroup() as tasks:
                updates = tasks.create_task(self._watches.update_replicas_periodically())
                while not self._turn_log.is_fenced:
                    await asyncio.sleep(FENCE_CHECK_INTERVAL_S)
                updates.cancel()
            while self._turn_log.is_fenced:
                names = self._caches.list_primary_keys() + self._caches.list_standby_keys()
                for key in parse_dialogue_keys(names):
                    self._home.release(key)
                await asyncio.sleep(FENCE_CHECK_INTERVAL_S)

    def _remove_cache(self, name: str) -> None:
        if (key := parse_dialogue_key(name)) is not None:
            self._watches.remove_watch(key)
            self._home.checkpoints.remove_cache(key)

    def _add_watch(self, name: str) -> None:
        if (key := parse_dialogue_key(name)) is not None:  # A prefill segment is never spilled.
            self._watches.add_watch(key)
