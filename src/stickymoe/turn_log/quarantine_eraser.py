"""Erases the keys of quarantined files that the voters have or have deleted, and empty files.

What remains may be the only copy of a turn. `stickymoe status` names its file.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.tasks import contain_failure
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.quarantine import is_redundant, is_superseded
from stickymoe.turn_log.core.records import EMPTY_HEAD, Head
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY, ShardMap
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.data_directory import QUARANTINED_FILE_PREFIX
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_store import SqliteStore

KEYS_PER_PAGE = 32
# The fraction of the storage thread's time.
DUTY_CYCLE = 0.25
SALVAGE_STEP_S = 0.02


class QuarantineEraser:
    def __init__(
        self, environment: NodeEnvironment, worker: ReplicaWorker, log_file: LogFile
    ) -> None:
        self._environment = environment
        self._worker = worker
        self._log_file = log_file
        self._purged_keys: set[str] = set()

    def add_purged_keys(self, keys: set[str]) -> None:
        """A pass over a large file takes longer than a deletion may."""
        if self._list_files():
            self._purged_keys |= keys

    async def erase_periodically(self) -> None:
        while True:
            await asyncio.sleep(self._environment.timeouts.quarantine_interval_s)
            async with contain_failure("erase quarantined keys"):
                for name in self._list_files():
                    with suppress(UnavailableError):
                        await self._salvage_damaged_file(name)
                        await self._erase_redundant_keys(name)

    def _list_files(self) -> list[str]:
        names = self._worker.get_statistics(0).kept_files
        return [name for name in names if name.startswith(QUARANTINED_FILE_PREFIX)]

    async def _salvage_damaged_file(self, name: str) -> None:
        """This needs no active replica, because a recovery cannot read a damaged file."""
        run_step = partial(self._log_file.salvage_quarantined, name, SALVAGE_STEP_S)
        while await self._worker.run_between_batches(run_step):
            await asyncio.sleep(SALVAGE_STEP_S * (1 / DUTY_CYCLE - 1))

    async def _erase_redundant_keys(self, name: str) -> None:
        run_job, after_id = self._worker.run_job, 0
        while rows := await run_job(partial(self._list_keys, name, after_id)):
            start_s, after_id = time.monotonic(), rows[-1][0]
            while self._purged_keys:
                count = min(len(self._purged_keys), KEYS_PER_PAGE)
                purged_keys = [self._purged_keys.pop() for _ in range(count)]
                for other_name in self._list_files():
                    await run_job(partial(self._erase_local_keys, other_name, purged_keys))
            file_map, moved = await run_job(
                partial(self._erase_local_keys, name, [key for _, key in rows])
            )
            pause_s = (time.monotonic() - start_s) * (1 / DUTY_CYCLE - 1)
            check_key = partial(self._is_redundant_at_quorum, file_map)
            is_held = await asyncio.gather(*map(check_key, moved, moved.values()))
            held = {key: EMPTY_HEAD for key, flag in zip(moved, is_held, strict=True) if flag}
            await run_job(partial(self._replace_heads, name, held))
            await asyncio.sleep(min(pause_s, self._environment.timeouts.quarantine_interval_s))
        await run_job(partial(self._delete_empty_file, name))

    async def _is_redundant_at_quorum(self, file_map: ShardMap, key: str, head: Head) -> bool:
        proposer = Proposer(self._environment, key)
        with suppress(UnavailableError):
            await proposer.read()
            if is_superseded(file_map, self._environment.shard_map):
                return True
            digests = [entry.digest for entry in proposer.entries[head.length - 1 : head.length]]
            return proposer.is_deleted or not head.length or digests == [head.digest]
        return False

    def _list_keys(self, name: str, after_id: int, replica: Replica) -> list[tuple[int, str]]:
        replica.check_active()
        if not replica.store.shard_map.shards:
            raise UnavailableError("the node has no shard map")
        with self._open_file(name) as store:
            return store.list_keys(after_id, KEYS_PER_PAGE)

    def _erase_local_keys(
        self, name: str, keys: list[str], replica: Replica
    ) -> tuple[ShardMap, dict[str, Head]]:
        """Return the file's map, and the heads of the keys whose shards this node does not hold."""
        with self._open_file(name) as store:
            heads = {key: head for key in keys if (head := store.get_head(key)) != EMPTY_HEAD}
        get_shard = replica.store.shard_map.get_shard
        redundant = {
            key: replica.store.get_head(key)
            if get_shard(key) in replica.catching_up
            else EMPTY_HEAD
            for key, head in heads.items()
            if is_redundant(replica, store.shard_map, key, head)
        }
        self._replace_heads(name, redundant, replica)
        return store.shard_map, {
            key: head
            for key, head in heads.items()
            if get_shard(key) not in replica.shards and not key.startswith(SHARD_MAP_KEY)
        }

    def _replace_heads(self, name: str, heads: dict[str, Head], replica: Replica) -> None:
        replica.check_active()
        replica.store.commit()  # The other copy must be durable first.
        with self._open_file(name) as store:
            if heads:
                self._revoke_completeness(store, heads)
            for key, head in heads.items():
                store.put_head(key, head)
            store.commit()
            store.maintain_files()

    def _revoke_completeness(self, store: SqliteStore, heads: dict[str, Head]) -> None:
        """A recovery must not count a shard of which some keys are erased."""
        marks, get_shard = store.metadata.marks, store.shard_map.get_shard
        shards = {get_shard(key) for key, head in heads.items() if head == EMPTY_HEAD}
        if shards & marks.complete_shards:
            marks = replace(marks, complete_shards=marks.complete_shards - shards)
            store.commit_metadata(replace(store.metadata, marks=marks))

    def _delete_empty_file(self, name: str, replica: Replica) -> None:
        """Even an empty file proves to a recovery that its node had no keys."""
        replica.check_active()
        with self._open_file(name) as store:
            is_empty = not store.digests.shards
        if is_empty and not replica.catching_up:
            self._log_file.delete_quarantined(name)
            self._worker.measure_disk()

    @contextmanager
    def _open_file(self, name: str) -> Iterator[SqliteStore]:
        """Damage in a quarantined file must not count as damage in the log."""
        store = self._log_file.open_quarantined(name)
        try:
            with translate_errors(), ExitStack() as cleanup:
                cleanup.callback(store.roll_back)
                yield store
            if store.has_orphaned_entries:
                raise CorruptLogError("it has damaged entries that no deletion can purge")
        except (CorruptLogError, DamagedEntriesError) as error:
            self._log_file.mark_quarantined_damaged(name, str(error))
            raise UnavailableError(f"{name} is corrupt: {error}") from error
