"""Deletes dialogues from the log. Each node with a cache of one learns that from its watch."""

import asyncio
import contextlib
from typing import NamedTuple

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
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog
from stickymoe.turn_log.watch_client import WatchClient

FENCE_CHECK_INTERVAL_S = 1.0
DISCARD_TIMEOUT_S = 1.0
STOP_TIMEOUT_S = 3.0


class _KeyedRequest(NamedTuple):
    key: DialogueKey
    request_tag: str


STOP_REQUEST: Method[_KeyedRequest, None] = Method(
    "dialogues.stop_request", _KeyedRequest, type(None)
)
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
        view = self._home.open_view(key)
        if not view.is_deleted:
            await view.delete()

    async def delete_request(self, key: DialogueKey, request_tag: str) -> None:
        """Like `delete`, but leaves turn 0 to another request that is saved or running there."""
        view = self._home.open_view(key)
        await view.read()
        if not view.payloads:
            call = await self.finder.fetch_call(key, view)
            if call is None or get_request_tag(call.origin.request_id) == request_tag:
                await view.delete_if_length(0)
            else:
                is_stopped = await self._stop_at_all_nodes(_KeyedRequest(key, request_tag))
                await view.read()
                if not (is_stopped or view.payloads or view.is_deleted):
                    raise UnavailableError(
                        "another request is running with the same Idempotency-Key, and an "
                        "unreachable node may still run this one: retry after it ends"
                    )
        if has_first_turn(view.payloads, request_tag):
            await self.delete(key)

    async def _stop_at_all_nodes(self, request: _KeyedRequest) -> bool:
        """Return whether every node has confirmed. The log does not name a former home."""

        async def stop_at_node(node: str) -> bool:
            try:
                if node == self._transport.config.name:
                    await self._stop_request(node, request)
                else:
                    await self._transport.call(node, STOP_REQUEST, request, STOP_TIMEOUT_S)
            except RetryableError:
                return False
            return True

        nodes = self._transport.config.nodes
        return all(await asyncio.gather(*(stop_at_node(node.name) for node in nodes)))

    async def _stop_request(self, _peer: str, request: _KeyedRequest) -> None:
        turn = self._home.get_running_turn(request.key)
        if turn is None or get_request_tag(turn.call.origin.request_id) != request.request_tag:
            return
        if not turn.has_result:
            self._home.purge(request.key)
            return
        # An append cannot be withdrawn, and may still be decided after an error.
        await asyncio.wait([turn.outcome])
        if turn.outcome.cancelled() or turn.outcome.exception() is not None:
            raise UnavailableError("the request may have been saved")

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
