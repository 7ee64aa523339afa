"""Finds damage in the log file, and removes it while the replica keeps voting.

A sync pass restores a dialogue's damaged entries from any one peer, and the file is then copied
without the damaged rows. Other damage loses writes, so the replica must salvage the file, and the
damaged shards catch up as after a restart. That is deferred until their other replicas can write.
See journal/turn-log-damage.md.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial

from stickymoe.errors import UnavailableError
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.messages import GetReport
from stickymoe.turn_log.core.shard_map import BUCKET_COUNT, NO_REPLICAS
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.node_environment import NodeEnvironment
from stickymoe.turn_log.replica_worker import ReplicaWorker
from stickymoe.turn_log.sqlite_database import CorruptLogError, has_intact_header, translate_errors
from stickymoe.turn_log.sqlite_store import SqliteStore
from stickymoe.turn_log.stray_data import scan_for_stray_data

logger = logging.getLogger(__name__)

# Fractions of the storage thread's time: for the first scan and for a copy, and for later scans.
URGENT_DUTY_CYCLE = 0.25
BACKGROUND_DUTY_CYCLE = 0.01
# Fewer remaining buckets are copied in one step, so that a copy ends despite concurrent writes.
BUCKETS_PER_COMMIT = 16
KEYS_PER_COMMIT = 256
EVICTION_CHUNK_BYTES = 16 << 20

# Yields after each unit of work. A value other than 0 requests a pause of that many seconds.
Steps = Generator[float, None, None]


class Scrubber:
    def __init__(
        self, environment: NodeEnvironment, worker: ReplicaWorker, log_file: LogFile
    ) -> None:
        self._environment = environment
        self._timeouts = environment.timeouts
        self._worker = worker
        self._log_file = log_file
        self._tasks = TaskSet()
        self._copy_task: asyncio.Task[None] | None = None
        self._has_dismissed = False  # A report of damage, since the last complete scan.
        self.first_scan_ended = asyncio.Event()

    async def start(self) -> None:
        """A first scan that takes longer than `scan_start_s` continues in the background."""
        self._tasks.spawn_essential_task(self._scan_repeatedly())
        self._tasks.spawn_essential_task(self._repair_periodically())
        self._tasks.spawn_essential_task(self._maintain_periodically())
        with suppress(TimeoutError):
            await asyncio.wait_for(self.first_scan_ended.wait(), self._timeouts.scan_start_s)

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    async def _scan_repeatedly(self) -> None:
        scan_store, duty_cycle = verify_store, URGENT_DUTY_CYCLE
        while True:
            async with contain_failure("turn log scan"):
                with suppress(UnavailableError):
                    await self._run_steps(scan_store, duty_cycle)
                    self._has_dismissed = False
            self.first_scan_ended.set()
            scan_store, duty_cycle = _verify_medium, BACKGROUND_DUTY_CYCLE
            await asyncio.sleep(self._timeouts.scan_pause_s)

    async def _maintain_periodically(self) -> None:
        worker = self._worker
        while True:
            async with contain_failure("turn log maintenance"):
                with suppress(UnavailableError):
                    await worker.run_between_batches(worker.measure_disk)
                    while await worker.run_between_batches(lambda: worker.store.maintain_files()):
                        await asyncio.sleep(self._timeouts.scan_slice_s / URGENT_DUTY_CYCLE)
            await asyncio.sleep(self._timeouts.repair_interval_s)

    async def _repair_periodically(self) -> None:
        worker = self._worker
        logged_reason = None
        while True:
            await asyncio.sleep(self._timeouts.repair_interval_s)
            if worker.status.is_damaged:
                async with contain_failure("turn log salvage"):
                    try:
                        await self._salvage_unless_restored()
                    except UnavailableError as error:
                        if error.message != logged_reason:
                            logged_reason = error.message
                            logger.warning(
                                "turn log salvage is deferred", extra={"reason": logged_reason}
                            )
            elif worker.status.has_orphaned_entries and (
                self._copy_task is None or self._copy_task.done()
            ):
                self._copy_task = self._tasks.spawn_task(self._remove_orphaned_entries())

    async def _salvage_unless_restored(self) -> None:
        worker = self._worker
        damaged_keys = await worker.run_job(lambda replica: set(replica.store.damaged_keys))

        def needs_salvage() -> bool:
            return bool(worker.structural_damage or damaged_keys & worker.store.damaged_keys)

        await self._sync_damaged_shards()
        if not await worker.run_between_batches(needs_salvage):
            return
        await self._run_steps(self._confirm_damage, URGENT_DUTY_CYCLE, time.thread_time)
        await self._sync_damaged_shards()
        if not await worker.run_between_batches(needs_salvage):
            return
        if self._copy_task is not None:  # It uses the same second file.
            self._copy_task.cancel()
            await asyncio.wait([self._copy_task])
        try:
            await self._run_steps(self._salvage_store, URGENT_DUTY_CYCLE, time.thread_time)
        except UnavailableError as error:
            logger.warning("turn log salvage failed", extra={"reason": error.message})
            await asyncio.sleep(self._timeouts.scan_pause_s)

    def _salvage_store(self, store: SqliteStore) -> Steps:
        try:
            with translate_errors(), self._log_file.open_copy() as copy:
                with _record_changes(store, range(BUCKET_COUNT)):
                    with closing(self._log_file.salvage_open_store(store, copy)) as records:
                        yield from _interleave_erasures(store, copy, (0 for _ in records))
                    changes = _copy_recorded_changes(store, copy)
                    yield from _interleave_erasures(store, copy, changes)
                self._worker.install_copy(copy)
        except CorruptLogError:  # For example, a damaged WAL allows no checkpoint.
            self._worker.salvage_file()

    def _confirm_damage(self, store: SqliteStore) -> Steps:
        """SQLite reports a failed read as corruption, so one unconfirmed report is dismissed."""
        yield from _find_damaged_heads(store)
        if self._worker.structural_damage and not (store.damaged_shards or self._has_dismissed):
            self._worker.structural_damage, self._has_dismissed = None, True

    async def _sync_damaged_shards(self) -> None:
        for peer in await self._check_peers_can_write():  # A replaced process learns its fence.
            with suppress(UnavailableError):
                await sync_from_peer(self._environment, peer)
        await self._check_peers_can_write()

    async def _check_peers_can_write(self) -> set[str]:
        """Return the peers from which the damaged shards would have to catch up."""
        worker = self._worker
        if worker.status.is_frozen:  # A recovery waits for the salvage, and then repairs the file.
            return set()
        shards = await worker.run_between_batches(worker.find_damaged_shards)
        name, all_shards = self._environment.name, worker.status.shard_map.shards
        held = {shard: all_shards.get(shard, NO_REPLICAS) for shard in shards}
        held = {shard: replicas for shard, replicas in held.items() if name in replicas.holders}
        peers = {node for replicas in held.values() for node in replicas.sources} - {name}
        responses = await self._environment.broadcast(
            dict.fromkeys(peers, GetReport()), lambda _: False
        )
        reports = {report.node: report for report in responses if report.write_error is None}
        for shard, replicas in held.items():
            voters = {node for node, report in reports.items() if report.has_intact_voter(shard)}
            if not replicas.can_catch_up(voters, {name, *reports}):
                raise UnavailableError(f"{len(reports)} of {len(peers)} peers can write")
        return set(reports)

    async def _remove_orphaned_entries(self) -> None:
        def replace_file(store: SqliteStore) -> Steps:
            with self._log_file.open_copy(store.reserve.count_used_bytes()) as copy:
                yield from copy_store(store, copy, self._timeouts.repair_interval_s)
                self._worker.install_copy(copy)

        try:
            # Deletions wait for the copy, so its waits for the GIL must not lengthen its pauses.
            await self._run_steps(replace_file, URGENT_DUTY_CYCLE, time.thread_time)
            logger.info("turn log was copied without its damaged rows")
        except UnavailableError as error:
            logger.warning("turn log copy failed", extra={"reason": error.message})
            await asyncio.sleep(self._timeouts.scan_pause_s)

    async def _run_steps(
        self,
        create_steps: Callable[[SqliteStore], Steps],
        duty_cycle: float,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """Run the steps on the storage thread, in time slices between its batches."""
        worker = self._worker
        store = await worker.run_between_batches(lambda: worker.store)
        steps = create_steps(store)
        run_slice = partial(self._run_time_slice, store, steps, duty_cycle, read_clock)
        try:
            while (pause_s := await worker.run_between_batches(run_slice)) is not None:
                await asyncio.sleep(pause_s)
        finally:
            worker.submit_cleanup(steps.close)

    def _run_time_slice(
        self,
        store: SqliteStore,
        steps: Iterator[float],
        duty_cycle: float,
        read_clock: Callable[[], float],
    ) -> float | None:
        """Return the pause before the next slice, or None after the last step."""
        if store is not self._worker.store:
            raise UnavailableError("the turn log file was replaced")
        start_s = read_clock()
        for pause_s in steps:
            elapsed_s = read_clock() - start_s
            if pause_s or elapsed_s >= self._timeouts.scan_slice_s:
                # The limit applies after a suspension of the process, which inflates elapsed_s.
                return min(pause_s + elapsed_s * (1 / duty_cycle - 1), self._timeouts.scan_pause_s)
        return None


def verify_store(store: SqliteStore) -> Steps:
    """Read every record, which fills `store.damaged_keys` or raises CorruptLogError."""
    _verify_replaceable_row(store, lambda: has_intact_header(store.reserve.fileno()))
    _verify_replaceable_row(store, store.has_intact_metadata)
    _verify_replaceable_row(store, store.has_intact_tombstone_index)
    for key in store.iterate_keys():
        with suppress(DamagedEntriesError):
            store.get_entries(key, 0)
        _verify_replaceable_row(store, partial(store.has_key_hash, key))
        yield 0
    for shard in list(store.digests.shards):
        for bucket in list(store.digests.buckets[shard]):
            yield from store.verify_bucket(bucket)
    for row_id in store.reserve.list_row_ids():
        _verify_replaceable_row(store, partial(store.reserve.is_row_intact, row_id))
        yield 0
    with suppress(CorruptLogError), translate_errors():  # The steps above classify damage.
        for has_stray_data in scan_for_stray_data(store):
            store.has_orphaned_entries |= has_stray_data
            yield 0


def _verify_medium(store: SqliteStore) -> Steps:
    """Cached pages would hide damage on the disk until their eviction, or until a reboot."""
    store.connection.execute("PRAGMA shrink_memory")
    descriptor = store.reserve.fileno()
    for offset in range(0, os.fstat(descriptor).st_size, EVICTION_CHUNK_BYTES):
        os.posix_fadvise(descriptor, offset, EVICTION_CHUNK_BYTES, os.POSIX_FADV_DONTNEED)
        yield 0
    yield from verify_store(store)


def _find_damaged_heads(store: SqliteStore) -> Steps:
    """Replace `store.damaged_shards`."""
    damaged_shards = set()
    for shard in list(store.digests.shards):
        for bucket in list(store.digests.buckets[shard]):
            try:
                with translate_errors():
                    yield from store.verify_bucket(bucket)
            except CorruptLogError:
                damaged_shards.add(shard)
    store.damaged_shards = damaged_shards


def _verify_replaceable_row(store: SqliteStore, is_row_intact: Callable[[], bool]) -> None:
    """Damage to a row whose contents are known loses no write, so a copy repairs it."""
    with suppress(CorruptLogError), translate_errors():
        if is_row_intact():
            return
    store.has_orphaned_entries = True


def copy_store(source: SqliteStore, copy: SqliteStore, damage_pause_s: float = 0) -> Steps:
    """End with `copy` equal to `source`, which may change between steps.

    Steps double in size while writes outpace the copy, until one covers all remaining buckets.
    """
    copy.digests.set_shard_count(source.digests.shard_count)
    with _record_changes(source):
        find_buckets = partial(source.digests.find_different_buckets, copy.digests)
        steps = _copy_buckets(source, copy, find_buckets, damage_pause_s)
        for pause_s in _interleave_erasures(source, copy, steps):
            copy.commit()
            yield pause_s


def _interleave_erasures(source: SqliteStore, copy: SqliteStore, steps: Iterable[float]) -> Steps:
    """A deletion cannot wait for the next pass."""
    for pause_s in steps:
        if source.uncopied_erasures:
            while source.uncopied_erasures:
                _copy_key(source, copy, source.uncopied_erasures.pop())
            copy.commit()
        yield pause_s


def _copy_recorded_changes(source: SqliteStore, copy: SqliteStore) -> Steps:
    """Skips the keys that are known to be damaged. New damage may be only a failed read."""

    def find_buckets() -> set[int]:
        return {bucket for bucket, keys in source.uncopied_keys.items() if keys}

    damaged_keys = set(source.damaged_keys)
    yield from _copy_buckets(source, copy, find_buckets, damage_pause_s=0)
    if not source.damaged_keys <= damaged_keys:
        raise UnavailableError("further entries were unreadable during the salvage")


@contextmanager
def _record_changes(source: SqliteStore, buckets: Iterable[int] = ()) -> Iterator[None]:
    source.uncopied_keys = {bucket: set() for bucket in buckets}
    try:
        yield
    finally:
        source.uncopied_keys.clear()
        source.uncopied_erasures.clear()


def _copy_buckets(
    source: SqliteStore,
    copy: SqliteStore,
    find_buckets: Callable[[], set[int]],
    damage_pause_s: float,
) -> Steps:
    scale, previous_count = 1, math.inf
    while buckets := find_buckets():
        remaining_count = sum(len(source.uncopied_keys.get(bucket, ())) or 1 for bucket in buckets)
        if remaining_count >= max(scale * BUCKETS_PER_COMMIT, previous_count / 2):
            scale *= 2
        previous_count = step_key_count = 0
        for bucket_count, bucket in enumerate(buckets, 1):
            for key in _take_uncopied_keys(source, copy, bucket):
                _copy_key(source, copy, key)
                previous_count += 1
                step_key_count += 1
                if step_key_count == scale * KEYS_PER_COMMIT:
                    step_key_count = 0
                    yield 0
            if bucket_count % (scale * BUCKETS_PER_COMMIT) == 0:
                step_key_count = 0
                yield 0
        if source.damaged_keys and damage_pause_s:
            yield damage_pause_s


def _take_uncopied_keys(source: SqliteStore, copy: SqliteStore, bucket: int) -> set[str]:
    """`source` then records the changes to `bucket`, so that later passes need not read it."""
    keys = source.uncopied_keys.get(bucket) or {
        key for key, _ in source.read_bucket(bucket).items() ^ copy.read_bucket(bucket).items()
    }
    source.uncopied_keys[bucket] = set()
    return keys


def _copy_key(source: SqliteStore, copy: SqliteStore, key: str) -> None:
    try:
        entries = source.get_entries(key, 0)
    except DamagedEntriesError:
        return
    copy.put_head(key, source.get_head(key), entries)
