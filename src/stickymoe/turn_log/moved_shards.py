"""Erases the shards that moved away, beginning with the dialogues that were deleted meanwhile.

A former holder gets no purge, and its erasure takes time in proportion to the log. So it asks the
shards' members for their recent purges, and reads their older ones from the latest backward.
"""

import asyncio
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.tasks import contain_failure
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.core.ranges import PAGE_ERASE_COUNT
from stickymoe.turn_log.core.records import EMPTY_HEAD, Record
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.job_pacer import JobPacer
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.replica_worker import create_incarnation
from stickymoe.turn_log.sqlite_store import SqliteStore

MAX_RECENT_PURGES = 65_536
MAX_KEYS_PER_PAGE = 2048


class PurgeCursor(Record, frozen=True):
    """A position in the sequence of the keys that one process has purged."""

    incarnation: int = 0
    index: int = 0


class PurgePage(Record, frozen=True):
    keys: list[str]
    next_cursor: PurgeCursor


class StoredPurgeQuery(Record, frozen=True):
    shards: set[int]
    before_id: int | None = None


class StoredPurgePage(Record, frozen=True):
    keys: list[str]
    next_before_id: int | None


LIST_PURGES = Method("turn_log.list_purges", PurgeCursor, PurgePage, is_bulk=True)
LIST_STORED_PURGES = Method(
    "turn_log.list_stored_purges", StoredPurgeQuery, StoredPurgePage, is_bulk=True
)


class RecentPurges:
    def __init__(self, transport: Transport) -> None:
        self._incarnation = create_incarnation()
        self._keys = deque[str](maxlen=MAX_RECENT_PURGES)
        self._end_index = 0
        transport.register(LIST_PURGES, self._list_purges)

    def add_keys(self, keys: set[str]) -> None:
        self._keys.extend(keys)
        self._end_index += len(keys)

    async def _list_purges(self, _peer: str, cursor: PurgeCursor) -> PurgePage:
        first_index = self._end_index - len(self._keys)
        offset = (
            max(cursor.index - first_index, 0) if cursor.incarnation == self._incarnation else 0
        )
        keys = list(islice(self._keys, offset, offset + MAX_KEYS_PER_PAGE))
        return PurgePage(keys, PurgeCursor(self._incarnation, first_index + offset + len(keys)))


class MovedShardEraser:
    def __init__(self, environment: NodeEnvironment, transport: Transport) -> None:
        self.has_moved_shards = False
        self._environment = environment
        self._transport = transport
        self._pacer = JobPacer(environment)
        transport.register(LIST_STORED_PURGES, self._serve_stored_purges)

    async def erase_periodically(self) -> None:
        while True:
            async with contain_failure("erase moved shards"):
                with suppress(UnavailableError):
                    await self._erase_moved_shards()
            await asyncio.sleep(self._environment.timeouts.moved_shard_interval_s)

    async def _erase_moved_shards(self) -> None:
        """Return early if the map changes, since the shards may then have other members."""
        environment = self._environment
        map_version = environment.shard_map.version
        members = await environment.run_on_replica(_list_members_of_moved_shards)
        self.has_moved_shards = bool(members)
        tasks = [environment.tasks.spawn_task(self._follow_purges(node)) for node in members]
        tasks += (environment.tasks.spawn_task(self._read_stored_purges(node)) for node in members)
        try:
            while self.has_moved_shards and environment.shard_map.version == map_version:
                self.has_moved_shards = await self._pacer.run_job(Replica.erase_moved_shards)
        finally:
            for task in tasks:
                task.cancel()

    async def _follow_purges(self, node: str) -> None:
        cursor = PurgeCursor()
        while True:
            with suppress(RetryableError):
                page = await self._transport.call(
                    node, LIST_PURGES, cursor, self._environment.timeouts.call_s
                )
                await self._erase_keys(page.keys)
                cursor = page.next_cursor
                if len(page.keys) == MAX_KEYS_PER_PAGE:
                    continue
            await asyncio.sleep(self._environment.timeouts.moved_shard_interval_s)

    async def _read_stored_purges(self, node: str) -> None:
        """`RecentPurges` lacks those before its limit, and those before a restart."""
        before_id = None
        while True:
            pause_s, start_s = self._environment.timeouts.moved_shard_interval_s, time.monotonic()
            with suppress(RetryableError):
                shards = await self._environment.run_on_replica(Replica.list_moved_shards)
                query = StoredPurgeQuery(shards, before_id)
                page = await self._transport.call(
                    node, LIST_STORED_PURGES, query, self._environment.timeouts.call_s
                )
                pause_s = min(pause_s, time.monotonic() - start_s)  # Leaves time for votes.
                await self._erase_keys(page.keys)
                if (before_id := page.next_before_id) is None:
                    return
            await asyncio.sleep(pause_s)

    async def _serve_stored_purges(self, _peer: str, query: StoredPurgeQuery) -> StoredPurgePage:
        return await self._environment.run_on_replica(_list_stored_purges, query)

    async def _erase_keys(self, keys: list[str]) -> None:
        run_on_replica = self._environment.run_on_replica
        moved_shards = await run_on_replica(Replica.list_moved_shards) if keys else set()
        keys = [key for key in keys if self._environment.shard_map.get_shard(key) in moved_shards]
        for offset in range(0, len(keys), PAGE_ERASE_COUNT):
            await run_on_replica(_erase_moved_keys, keys[offset : offset + PAGE_ERASE_COUNT])


def _list_stored_purges(replica: Replica, query: StoredPurgeQuery) -> StoredPurgePage:
    assert isinstance(replica.store, SqliteStore)
    keys, before_id = replica.store.list_purges(query.before_id, MAX_KEYS_PER_PAGE)
    get_shard = replica.store.shard_map.get_shard
    return StoredPurgePage([key for key in keys if get_shard(key) in query.shards], before_id)


def _list_members_of_moved_shards(replica: Replica) -> set[str]:
    shards = replica.store.shard_map.shards
    return {
        node
        for shard in shards.keys() & replica.list_moved_shards()
        for node in shards[shard].members
    }


def _erase_moved_keys(replica: Replica, keys: Iterable[str]) -> None:
    get_shard, moved_shards = replica.store.shard_map.get_shard, replica.list_moved_shards()
    for key in keys:
        if get_shard(key) in moved_shards and replica.store.get_head(key) != EMPTY_HEAD:
            replica.store.put_head(key, EMPTY_HEAD)
