"""Runs the replica on its own thread, with group commit."""

import asyncio
import logging
import math
import secrets
import shutil
import sqlite3
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from typing import Any, NamedTuple, TypeVar

from stickymoe.errors import LogQueueError, UnavailableError, UsageError
from stickymoe.timeouts import LogTimeouts
from stickymoe.transport.rpc.methods import OutcomeCallback
from stickymoe.turn_log.core.head_cache import NO_VOTERS, HeadCache, VoterSnapshot
from stickymoe.turn_log.core.messages import Read, Vote
from stickymoe.turn_log.core.records import Entry, Head
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.disk_thread import DiskThread, resolve_future
from stickymoe.turn_log.job_queue import Job, JobKind, JobQueue
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.reopening import create_replica, resume_replica
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_store import SqliteStore
from stickymoe.turn_log.statistics import DiskSpace, LogStatistics

logger = logging.getLogger(__name__)

SCAN_KEY_COUNT = 32
REOPEN_INTERVAL_S = 1.0

ResultT = TypeVar("ResultT")


class ReplicaStatus(NamedTuple):
    """The replica's state after the latest batch, for use on the event loop."""

    incarnation: int = 0
    shard_map: ShardMap = UNKNOWN_SHARD_MAP
    peers: tuple[str, ...] = ()
    catching_up_shards: int = 0
    is_damaged: bool = False
    damaged_key_count: int = 0
    has_orphaned_entries: bool = False
    is_fenced: bool = False
    is_full: bool = False
    write_error: str | None = None
    has_residue: bool = False
    is_frozen: bool = False
    needs_recovery: bool = False


def create_incarnation() -> int:
    return secrets.randbits(63)


class ReplicaWorker:
    """Jobs that arrive during one batch form the next, and share its transaction and fsync.

    No result is released before the batch is durable, so no response shows an unsynced write.
    """

    def __init__(self, name: str, log_file: LogFile, timeouts: LogTimeouts, site: str = "") -> None:
        self.status = ReplicaStatus()
        self.on_status_change: Callable[[ReplicaStatus], None] = lambda previous: None
        self.on_purge: Callable[[set[str]], None] = lambda keys: None
        """Gets the keys that a batch purged. Their deletion is decided even if it rolled back."""
        self.disk_space = DiskSpace()
        self.absence_count = 0
        """How often the node has got a map after so long that it may have missed an expiry."""
        self.name = name
        self._site = site
        self._log_file = log_file
        self._thread = DiskThread("turn-log", timeouts)
        self._thread.detects_stalls = False  # Opening a large file can take minutes.
        self.queue = JobQueue(name, self._start_on_thread, self._collect_outcomes, timeouts)
        self._is_closed = self._is_drained = False
        self._captured_status = self.status
        self._purged_keys: deque[str] = deque()
        self._head_cache = HeadCache()
        self._cache_updates: deque[tuple[VoterSnapshot, list[tuple[str, Head]]]] = deque()
        self._file_bytes = self._disk_free_bytes = 0
        self._kept_files: list[str] = []
        # Only the storage thread uses these.
        self._replica: Replica | None = None  # None while the file is closed.
        self._latest_replica: Replica | None = None
        self._open_error, self._next_open_s = "", 0.0
        self._last_period = math.inf
        self.store: SqliteStore
        self.structural_damage: str | None = None  # Describes damage outside any key's entries.

    def find_cached_vote(self, request: Read) -> Vote | None:
        return None if self._thread.stall_error else self._head_cache.find_vote(request)

    def submit_job(
        self, job: Callable[[Replica], ResultT], kind: JobKind, on_outcome: OutcomeCallback[ResultT]
    ) -> None:
        """Run an idempotent `job`. The first one opens the file.

        The outcome is an UnavailableError if the disk fails or stalls, and `job` may then still
        take effect. It is a LogQueueError if the queue is full.
        """
        try:
            self._check_open()
            self.queue.add_job(job, kind, on_outcome)
        except (UnavailableError, LogQueueError) as error:
            on_outcome(error)

    async def run_job(
        self, job: Callable[[Replica], ResultT], kind: JobKind = JobKind.INTERNAL
    ) -> ResultT:
        """Like `submit_job`, but raises the error."""
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self.submit_job(job, kind, partial(resolve_future, future))
        return await future

    async def run_between_batches(self, function: Callable[[], ResultT]) -> ResultT:
        """Call `function` on the storage thread, while `store` has no uncommitted writes."""

        def run_function() -> ResultT:
            if future.cancelled():
                raise UnavailableError("the caller has left")
            return self._run_transaction([lambda _: function()])[0]

        self._check_open()
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._start_on_thread(run_function, partial(resolve_future, future))
        return await future

    def submit_cleanup(self, function: Callable[[], None]) -> None:
        """Call `function` on the storage thread, also if the disk has failed. Does not wait."""
        if not self._is_closed:
            self._thread.submit_function(function)

    def measure_disk(self) -> None:
        """Update the sizes in `get_statistics`. Needs `run_between_batches`."""
        self._disk_free_bytes = shutil.disk_usage(self._log_file.path.parent).free
        self._file_bytes = self._log_file.path.stat().st_size
        self._kept_files = self._log_file.list_kept_files()
        with suppress(sqlite3.DatabaseError):  # The scrubber classifies damage.
            used_bytes = self.store.reserve.count_used_bytes()
            free_bytes = self._disk_free_bytes + self._file_bytes - used_bytes
            self.disk_space = DiskSpace(used_bytes, free_bytes)

    def get_statistics(self, catching_up_shards: int) -> LogStatistics:
        status = self.status
        return LogStatistics(
            catching_up_shards=catching_up_shards,
            shard_map_version=status.shard_map.version,
            file_bytes=self._file_bytes,
            disk_free_bytes=self._disk_free_bytes,
            batch_count=self.queue.batch_count,
            batch_time_s=self.queue.batch_time_s,
            is_fenced=status.is_fenced,
            is_full=status.is_full,
            write_error=status.write_error,
            has_residue=status.has_residue,
            timeline=status.shard_map.timeline,
            is_frozen=status.is_frozen,
            kept_files=self._kept_files,
        )

    def install_copy(self, copy: SqliteStore) -> None:
        """Continue on `copy`. Shards that differ there catch up. Needs `run_between_batches`."""
        replica, self._replica = self._replica, None  # After an error, the next batch reopens.
        assert replica is not None
        with closing(self.store):
            self.store = self._log_file.install_copy(self.store, copy)
        self._set_replica(resume_replica(replica, self.store, create_incarnation()))

    def salvage_file(self) -> None:
        """Salvage the file in one step, as at a start. Needs `run_between_batches`."""
        self._log_file.check_free_space()
        self._close_replica()
        self._log_file.rename_corrupt_file()
        self._open_replica()

    def restart_replica(self) -> None:
        """Forget all state in memory, as a new process would. Needs `run_between_batches`."""
        self._replica = self._latest_replica = self._create_replica()

    def quarantine_store(self) -> None:
        """Continue on an empty file. Needs `run_between_batches`."""
        self._replica = self._latest_replica = None  # After an error, the next batch reopens.
        with closing(self.store):
            self._log_file.quarantine_store(self.store)
        self._open_replica()

    def find_damaged_shards(self) -> set[int]:
        """Return the shards with known damage. Needs the storage thread."""
        get_shard = self.store.shard_map.get_shard
        return self.store.damaged_shards.union(map(get_shard, self.store.damaged_keys))

    async def list_last_entries(self, after_id: int) -> list[tuple[int, str, list[Entry]]]:
        """Return the row id, the key and the last entry of the next few stored dialogues."""

        def read_page(_replica: Replica) -> list[tuple[int, str, list[Entry]]]:
            store = self.store
            return [
                (row_id, key, store.get_entries(key, store.get_head(key).decided_length))
                for row_id, key in store.list_dialogue_keys(after_id, SCAN_KEY_COUNT)
            ]

        return await self.run_job(read_page)

    async def find_purged_keys(self, keys: list[str]) -> set[str]:
        """A new dialogue's head is usually cached, which saves a job."""
        heads = {key: self._head_cache.get_head(key) for key in keys}
        purged_keys = {key for key, head in heads.items() if head and head.is_purged}
        if uncached_keys := [key for key, head in heads.items() if head is None]:
            purged_keys |= await self.run_job(
                lambda _replica: self.store.find_purged_keys(uncached_keys), JobKind.REQUEST
            )
        return purged_keys

    async def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = self._thread.detects_stalls = True
        if self.status.incarnation:
            drained: asyncio.Future[None] = asyncio.get_running_loop().create_future()
            self.queue.add_job(
                lambda _replica: None, JobKind.INTERNAL, partial(resolve_future, drained)
            )
            with suppress(UnavailableError):
                await drained
        self._is_drained = True
        self._thread.submit_function(self._close_replica)
        self._thread.submit_function(self._log_file.close_quarantined)
        await self._thread.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise UnavailableError(f"the turn log of {self.name} is closed")
        self._thread.check_progress()

    def _start_on_thread(
        self, function: Callable[[], ResultT], on_outcome: OutcomeCallback[ResultT]
    ) -> None:
        def run_function() -> ResultT:
            try:
                return function()
            finally:
                self._capture_status()

        def release_outcome(outcome: ResultT | Exception) -> None:
            try:
                self._publish_changes()
            finally:
                on_outcome(outcome)

        if refusal := self._thread.stall_error or (self._is_drained and "the turn log is closed"):
            on_outcome(UnavailableError(refusal))
        else:
            self._thread.start_function(run_function, release_outcome)

    def _publish_changes(self) -> None:
        while self._cache_updates:
            self._head_cache.apply_update(*self._cache_updates.popleft())
        previous, self.status = self.status, self._captured_status
        self._thread.detects_stalls |= bool(self.status.incarnation)
        if stall_error := self._thread.stall_error:
            self.status = self.status._replace(write_error=stall_error)
        if self.status != previous:
            self._log_faults(previous)
            self.on_status_change(previous)
        if self._purged_keys:
            self.on_purge({self._purged_keys.popleft() for _ in range(len(self._purged_keys))})

    def _log_faults(self, previous: ReplicaStatus) -> None:
        status, fields = self.status, {"path": str(self._log_file.path)}
        if status.is_fenced and not previous.is_fenced:
            logger.error("turn log is fenced: another process runs under this node's name")
        if status.is_full and not previous.is_full:
            logger.error("turn log disk is full", extra=fields)
        if status.write_error and not previous.write_error:
            logger.error("turn log cannot write", extra=fields | {"reason": status.write_error})
        if (previous.is_full or previous.write_error) and not (
            status.is_full or status.write_error
        ):
            logger.info("turn log is writable again", extra=fields)

    def _capture_status(self) -> None:
        if (replica := self._replica) is None:
            return
        self._record_period()
        damaged_shards = self.find_damaged_shards()
        is_damaged = bool(damaged_shards or self.structural_damage)
        if is_damaged and not self._captured_status.is_damaged:
            self._log_file.report_damage(self.structural_damage or "a dialogue has damaged entries")
        self._captured_status = ReplicaStatus(
            replica.incarnation,
            self.store.shard_map,
            replica.peers,
            max(len(replica.catching_up | damaged_shards), int(is_damaged)),
            is_damaged,
            len(self.store.damaged_keys),
            self.store.has_orphaned_entries,
            replica.is_fenced,
            self.store.is_full,
            self.store.write_error,
            self.store.has_residue or is_damaged,
            replica.is_frozen,
            replica.needs_recovery or replica.monitor.has_earlier_timeline(),
        )

    def _collect_outcomes(self, jobs: list[Job]) -> list[Any]:
        """Return each job's result or exception. On a full disk, reads still succeed."""
        try:
            return self._run_transaction(jobs)
        except Exception as error:
            if len(jobs) == 1:
                return [error]
        middle = len(jobs) // 2  # Few transactions isolate one failing job of a large batch.
        return self._collect_outcomes(jobs[:middle]) + self._collect_outcomes(jobs[middle:])

    def _run_transaction(self, jobs: list[Callable[[Replica], ResultT]]) -> list[ResultT]:
        """Damage fails only the transactions that read it. `Scrubber` repairs the file."""
        written_heads: list[tuple[str, Head]] = []
        voters = NO_VOTERS  # An error empties the cache.
        try:
            with translate_errors():
                replica = self._get_current_replica()
                self.store.on_purge = self._purged_keys.append
                self.store.on_write = written_heads.append
                try:
                    if self.store.write_error:
                        self.store.check_paths()
                    results = [job(replica) for job in jobs]
                    self.store.commit()
                    self.store.check_paths()
                    if self._replica is replica and not self.structural_damage:
                        voters = replica.get_voters()
                except Exception:
                    if self._replica is not None:
                        self.store.roll_back()
                    raise
        except UnavailableError as error:
            if self._replica is None:
                self._captured_status = self._captured_status._replace(write_error=error.message)
            raise
        except CorruptLogError as error:
            self.structural_damage = str(error)
            raise UnavailableError(f"the turn log of {self.name} is corrupt: {error}") from error
        finally:
            self._cache_updates.append((voters, written_heads))
        return results

    def _create_replica(self) -> Replica:
        return create_replica(self.name, self._site, create_incarnation(), self.store)

    def _get_current_replica(self) -> Replica:
        """Open the file, and replace a replica whose file is stale or that may rejoin."""
        replica = self._replica or self._open_replica()
        if (reason := replica.monitor.stale_reason) is not None:
            fields = {"path": str(self._log_file.path), "reason": reason}
            logger.warning("turn log is stale, and is quarantined", extra=fields)
            self.quarantine_store()
        elif replica.needs_restart:
            logger.warning("turn log rejoins: its peers reach this process at the node's address")
            self.restart_replica()
        assert self._replica is not None
        self._replica.is_fenced |= replica.is_fenced and not replica.needs_restart
        return self._replica

    def _open_replica(self) -> Replica:
        if self._latest_replica is None:
            self.store = self._log_file.open_store()
            replica = self._create_replica()
        else:
            self.store = self._reopen_store()
            replica = resume_replica(self._latest_replica, self.store, create_incarnation())
        self._set_replica(replica)
        return replica

    def _set_replica(self, replica: Replica) -> None:
        self._replica = self._latest_replica = replica
        self.structural_damage = None
        self._record_period()
        self.measure_disk()

    def _record_period(self) -> None:
        if (shard_map := self.store.shard_map).shards:
            self.absence_count += shard_map.first_period > self._last_period
            self._last_period = shard_map.period

    def _reopen_store(self) -> SqliteStore:
        """An attempt can read the whole file, so the jobs that follow a failed one fail too."""
        if time.monotonic() >= self._next_open_s:
            try:
                with translate_errors():
                    return self._log_file.open_store()
            except (UnavailableError, UsageError, CorruptLogError) as error:
                self._open_error = str(error)
                self._next_open_s = time.monotonic() + REOPEN_INTERVAL_S
        raise UnavailableError(self._open_error)

    def _close_replica(self) -> None:
        if self._replica is not None:
            self._replica = None
            self.store.close()
