"""Rebuilds the index of end users, and converts released idempotency keys, after a recovery.

An index bucket and its dialogues are in different shards, so the bucket can be lost alone. The
nodes process every shard's keys, and record the finished shards in the log.
"""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager

import msgspec

from stickymoe.dialogues.keys import (
    DialogueKey,
    parse_dialogue_key,
)
from stickymoe.dialogues.storage.contended_append import propose_entry
from stickymoe.dialogues.storage.key_aliases import convert_claim, is_alias
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.storage.released_branches import list_index_keys
from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure, run_pipelined
from stickymoe.turn_log.service import TurnLog

POLL_INTERVAL_S = 0.5
PROGRESS_INTERVAL_S = 2.0
MAX_CONCURRENT_DIALOGUES = 16

_decode_shards = msgspec.msgpack.Decoder(list[int]).decode


class RebuildProgress:
    """The log of the shards that have been indexed since the recovery `version`."""

    def __init__(self, turn_log: TurnLog) -> None:
        self.version = turn_log.get_recovery_version()
        self._turn_log = turn_log
        self._view = turn_log.open_dialogue(build_record_key("", "rebuild-v2", self.version))

    async def read_pending_shards(self) -> set[int]:
        if not self.version:
            return set()
        await self._view.read()
        finished_shards = map(_decode_shards, self._view.payloads)
        return set(self._turn_log.shard_map.shards).difference(*finished_shards)

    async def add_shards(self, shards: list[int]) -> None:
        while msgspec.msgpack.encode(shards) not in self._view.payloads:
            await propose_entry(self._view, len(self._view.payloads), shards)

    async def wait_until_complete(self) -> None:
        """Raises UnavailableError unless the rebuild ends within the timeout of a log operation."""
        deadline_s = time.monotonic() + self._view.timeout_s
        while pending_shards := await self.read_pending_shards():
            if time.monotonic() >= deadline_s:
                raise UnavailableError(
                    "the index of end users is being rebuilt after a data loss: "
                    f"{len(pending_shards)} shards remain"
                )
            await asyncio.sleep(POLL_INTERVAL_S)

    def check_version(self) -> None:
        """Raise UnavailableError if this node has since learned of a later recovery."""
        if self.version != self._turn_log.get_recovery_version():
            raise UnavailableError("the index of end users must be rebuilt after a data loss")


class IndexRebuilder:
    """`add_dialogue(user_keys, dialogue_key)` must be idempotent."""

    def __init__(
        self,
        name: str,
        turn_log: TurnLog,
        add_dialogue: Callable[[Collection[str], DialogueKey], Awaitable[None]],
    ) -> None:
        self._name = name
        self._turn_log = turn_log
        self._add_dialogue = add_dialogue
        self._finished_version = 0

    async def ensure_converted(self, claim_key: str) -> None:
        """Convert one released idempotency key, unless a rebuild has converted all of them."""
        if self._finished_version != self._turn_log.get_recovery_version():
            await convert_claim(self._turn_log, claim_key)

    async def rebuild_after_recoveries(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if self._finished_version != self._turn_log.get_recovery_version():
                async with _defer_on_failure():
                    progress = RebuildProgress(self._turn_log)
                    while shards := self._select_shards(await progress.read_pending_shards()):
                        progress.check_version()
                        await self._index_leading_shards(shards, progress)
                    self._finished_version = progress.version

    def _select_shards(self, pending_shards: set[int]) -> list[int]:
        """Begin with the shards whose first member this node is, then help with the others."""
        shards = self._turn_log.shard_map.shards
        return sorted(
            pending_shards,
            key=lambda shard: (shards[shard].members[0] != self._name, random.random()),
        )

    async def _index_leading_shards(self, shards: list[int], progress: RebuildProgress) -> None:
        finished_shards, deadline_s = [], time.monotonic() + PROGRESS_INTERVAL_S
        for shard in shards:
            async with _defer_on_failure():
                keys = list(await self._turn_log.list_keys(shard))
                await run_pipelined(
                    self._index_key, lambda _key, _result: None, keys, MAX_CONCURRENT_DIALOGUES
                )
                finished_shards.append(shard)
            if time.monotonic() >= deadline_s:
                break
        if finished_shards:
            await progress.add_shards(finished_shards)

    async def _index_key(self, name: str) -> None:
        if (key := parse_dialogue_key(name)) is None:
            return await convert_claim(self._turn_log, name)
        view = self._turn_log.open_dialogue(key)
        await view.read()
        if not is_alias(view.payloads):
            await self._add_dialogue(list_index_keys(key, view.payloads), key)


@asynccontextmanager
async def _defer_on_failure() -> AsyncIterator[None]:
    """A shard without a quorum is expected while a recovery is in progress."""
    async with contain_failure("rebuild user index"):
        try:
            yield
        except UnavailableError:
            await asyncio.sleep(POLL_INTERVAL_S)
