"""Runs the replica on its own thread, with group commit."""

import asyncio
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.records import Entry
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.sqlite_store import CorruptLogError, SqliteStore, translate_errors

MAX_QUEUED_JOBS = 4096
MAX_BATCH_JOBS = 128
SCRUB_KEY_COUNT = 8
SCAN_KEY_COUNT = 32

ResultT = TypeVar("ResultT")
Job = Callable[[Replica], Any]


class ReplicaStatus(NamedTuple):
    """The replica's state after the latest batch, for use on the event loop."""

    incarnation: int = 0
    shard_map: ShardMap = UNKNOWN_SHARD_MAP
    peers: tuple[str, ...] = ()
    catching_up_shards: int = 0


def create_incarnation() -> int:
    return secrets.randbits(63)


class ReplicaWorker:
    """Jobs that arrive during one batch form the next, and share its transaction and fsync.

    No result is released before the batch is durable, so no response shows an unsynced write.
    """

    def __init__(self, name: str, log_file: LogFile) -> None:
        self.status = ReplicaStatus()
        self.on_status_change: Callable[[ReplicaStatus], None] = lambda previous: None
        self.batch_count = 0
        self.batch_time_s = 0.0
        self._name = name
        self._log_file = log_file
        self._executor = ThreadPoolExecutor(1, "turn-log")
        self._queue: list[tuple[Job, asyncio.Future[Any]]] = []
        self._drain_task: asyncio.Task[None] | None = None
        self._is_closed = False
        # Only the executor's thread uses these.
        self._replica: Replica | None = None
        self._store: SqliteStore
        self._last_scrubbed_id = 0

    async def run_job(self, job: Callable[[Replica], ResultT]) -> ResultT:
        """Run an idempotent `job`. The first call opens the file."""
        if self._is_closed:
            raise UnavailableError(f"the turn log of {self._name} is closed")
        if len(self._queue) >= MAX_QUEUED_JOBS:
            raise UnavailableError(f"{self._name} has {MAX_QUEUED_JOBS} queued turn log requests")
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        self._queue.append((job, future))
        if self._drain_task is None:
            self._drain_task = asyncio.create_task(self._drain_queue())
        return await future

    async def scrub_entries(self) -> None:
        """Verify the next few dialogues, so that damage to idle ones is found and repaired."""
        await self.run_job(lambda _: self._verify_next_keys())

    async def list_last_entries(self, after_id: int) -> list[tuple[int, str, list[Entry]]]:
        """Return the row id, the key and the last entry, if any, of the next few keys."""

        def read_page(_replica: Replica) -> list[tuple[int, str, list[Entry]]]:
            store = self._store
            return [
                (row_id, key, store.get_entries(key, store.get_head(key).decided_length))
                for row_id, key in store.list_keys(after_id, SCAN_KEY_COUNT)
            ]

        return await self.run_job(read_page)

    async def delete_quarantined_file(self) -> None:
        def delete_if_caught_up(replica: Replica) -> None:
            if replica.peers and not replica.catching_up:
                self._log_file.delete_quarantined_file()

        await self.run_job(delete_if_caught_up)

    async def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        if self._drain_task is not None:
            await self._drain_task
        await asyncio.get_running_loop().run_in_executor(self._executor, self._close_replica)
        self._executor.shutdown()

    async def _drain_queue(self) -> None:
        loop = asyncio.get_running_loop()
        while self._queue:
            batch, self._queue = self._queue[:MAX_BATCH_JOBS], self._queue[MAX_BATCH_JOBS:]
            previous = self.status
            outcomes, self.status = await loop.run_in_executor(
                self._executor, self._run_batch, [job for job, _ in batch]
            )
            for (_, future), outcome in zip(batch, outcomes, strict=True):
                if future.cancelled():
                    continue
                if isinstance(outcome, Exception):
                    future.set_exception(outcome)
                else:
                    future.set_result(outcome)
            if self.status != previous:
                self.on_status_change(previous)
        self._drain_task = None

    def _run_batch(self, jobs: list[Job]) -> tuple[list[Any], ReplicaStatus]:
        start_s = time.monotonic()
        outcomes = self._collect_outcomes(jobs)
        self.batch_count += 1
        self.batch_time_s += time.monotonic() - start_s
        if (replica := self._replica) is None:
            return outcomes, self.status
        return outcomes, ReplicaStatus(
            replica.incarnation, replica.store.shard_map, replica.peers, len(replica.catching_up)
        )

    def _collect_outcomes(self, jobs: list[Job]) -> list[Any]:
        """Return each job's result or exception. On a full disk, reads still succeed."""
        try:
            return self._run_transaction(jobs)
        except Exception as error:
            if len(jobs) == 1:
                return [error]
        return [outcome for job in jobs for outcome in self._collect_outcomes([job])]

    def _run_transaction(self, jobs: list[Job]) -> list[Any]:
        replica = self._replica or self._open_replica()
        try:
            with translate_errors():
                try:
                    results = [job(replica) for job in jobs]
                    self._store.commit()
                except Exception:
                    self._store.roll_back()
                    raise
        except CorruptLogError as error:
            self._close_replica()
            self._log_file.quarantine_file(error)
            self._open_replica()
            raise UnavailableError(f"the turn log of {self._name} was corrupt: {error}") from error
        return results

    def _open_replica(self) -> Replica:
        try:
            self._store = self._log_file.open_store()
        except OSError as error:
            raise UnavailableError(f"turn log storage failed: {error}") from error
        self._replica = Replica(self._name, create_incarnation(), self._store)
        return self._replica

    def _close_replica(self) -> None:
        if self._replica is not None:
            self._replica = None
            self._store.close()

    def _verify_next_keys(self) -> None:
        rows = self._store.list_keys(self._last_scrubbed_id, SCRUB_KEY_COUNT)
        self._last_scrubbed_id = rows[-1][0] if len(rows) == SCRUB_KEY_COUNT else 0
        for _, key in rows:
            self._store.get_entries(key, 0)
