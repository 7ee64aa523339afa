"""Keeps the names of a conversation's standby copies in step with its cache, and finds a copy."""

import asyncio
from collections.abc import Callable, Sequence

from stickymoe.dialogues.home.cache_copies import LocalCaches
from stickymoe.dialogues.home.checkpoints import CacheName, CheckpointIndex
from stickymoe.dialogues.keys import (
    DialogueKey,
)
from stickymoe.errors import RetryableError
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport

CALL_TIMEOUT_S = 2.0
# A copy that has not begun to arrive by then has failed.
EMPTY_COPY_TTL_S = 60.0

RENAME_COPY: Method[CacheName, None] = Method("dialogues.rename_copy", CacheName, type(None))
# Takes the caller's cache key and its request's digests. The response has at most one name.
FIND_COPY = Method("dialogues.find_copy", tuple[DialogueKey, list[str]], list[CacheName])


class CopyNames:
    def __init__(
        self, transport: Transport, checkpoints: CheckpointIndex, caches: LocalCaches
    ) -> None:
        self.on_renamed: Callable[[DialogueKey], None] = lambda _former_key: None
        self._transport = transport
        self._checkpoints = checkpoints
        self._caches = caches
        transport.register(RENAME_COPY, self._rename_copy)
        transport.register(FIND_COPY, self._find_copy)

    async def send_name(self, node: str, key: DialogueKey) -> bool:
        """Precedes a copy of the cache `key` to `node`. Returns False after a failure."""
        if (name := self._checkpoints.get_name(key)).placement is not None:
            try:
                await self._transport.call(node, RENAME_COPY, name, CALL_TIMEOUT_S)
            except RetryableError:
                return False
        return True

    async def fetch_name(
        self, node: str, key: DialogueKey, digests: Sequence[str]
    ) -> DialogueKey | None:
        """Return the key of the best match at `node`, and prepare this node for its copy."""
        request = key, list(digests)
        try:
            names = await self._transport.call(node, FIND_COPY, request, CALL_TIMEOUT_S)
        except RetryableError:
            return None
        for name in names:
            if name.key != key:
                self._adopt_copy(name)
            return name.key
        return None

    def _adopt_copy(self, name: CacheName) -> None:
        if (former_key := self._checkpoints.adopt_copy(name)) is not None:
            self._caches.set_standby(name.key, True)
            self.on_renamed(former_key)
        elif not self._caches.count_tokens(name.key):
            asyncio.get_running_loop().call_later(EMPTY_COPY_TTL_S, self._remove_if_empty, name.key)

    def _remove_if_empty(self, key: DialogueKey) -> None:
        if not (self._caches.count_tokens(key) or self._checkpoints.is_unsaved(key)):
            self._checkpoints.remove_cache(key)

    async def _rename_copy(self, _peer: str, name: CacheName) -> None:
        if not self._checkpoints.is_unsaved(name.key):
            self._adopt_copy(name)

    async def _find_copy(
        self, _peer: str, request: tuple[DialogueKey, list[str]]
    ) -> list[CacheName]:
        """An unsaved cache is only for its own turn: no node would discard a copy of it."""
        key, digests = request
        if not self._caches.count_tokens(key):
            match = self._checkpoints.find_match(digests)
            if match is None or self._checkpoints.is_unsaved(match.key):
                return []
            key = match.key
        return [self._checkpoints.get_name(key)]
