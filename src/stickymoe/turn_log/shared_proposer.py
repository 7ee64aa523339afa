"""One proposer per key and node, so that local callers share rounds, a ballot and the entries."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

from stickymoe.errors import BusyError, LogQueueError, UnavailableError
from stickymoe.lru import LruCache
from stickymoe.tasks import RepeatingTimer
from stickymoe.turn_log.core.entry_reader import HistoryLostError
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.ranges import READ_PAGE_BYTES
from stickymoe.turn_log.core.records import (
    Entry,
    count_payload_bytes,
    create_entry,
    get_last_digest,
)
from stickymoe.turn_log.node_environment import NodeEnvironment

INTERRUPTED_READ_CACHE_BYTES = 32 << 20
TRANSFER_POLL_INTERVAL_S = 0.5

Operation = Callable[[], Awaitable[None]]


class LogSnapshot(NamedTuple):
    """A proposer's state after its operation number `sequence`. The lists are never modified."""

    sequence: int
    reset_count: int
    entries: list[Entry]
    is_deleted: bool
    home: str | None
    saved_on: list[str]


EMPTY_SNAPSHOT = LogSnapshot(0, 0, [], False, None, [])


@dataclass
class _Execution:
    task: asyncio.Task[LogSnapshot | UnavailableError]
    waiter_count: int = 0


class SharedProposer:
    """Runs the operations of one key in FIFO order."""

    def __init__(
        self, environment: NodeEnvironment, key: str, interrupted: "LruCache[SharedProposer]"
    ) -> None:
        self.proposer = Proposer(environment, key)
        self._environment = environment
        self._key = key
        self._tasks = environment.tasks
        self._activity = environment.transfers.get_activity(key)
        self._reads = environment.reads
        self._read_enqueued_s = math.inf
        self._interrupted = interrupted
        self._lock = asyncio.Lock()
        self._queued: dict[Operation, _Execution] = {}
        self._sequence = 0

    def is_valid(self, snapshot: LogSnapshot) -> bool:
        """Return False if a data loss or an expiry may have ended the history of `snapshot`."""
        return (
            snapshot.reset_count == self.proposer.reset_count
            and self.proposer.has_current_history()
        )

    async def decide_slot(
        self, parents: list[Entry], payload: bytes, timeout_s: float
    ) -> LogSnapshot:
        """Decide the slot after `parents`. A BusyError means that no replica has `payload`."""
        proposer = self.proposer
        is_decided = proposer.is_deleted or len(proposer.entries) > len(parents)
        if is_decided and proposer.has_current_history():
            return await self.run_operation(proposer.read, timeout_s)
        start_s, initial_count = time.monotonic(), proposer.accept_count
        try:
            return await self.run_operation(
                partial(self._append_after, parents, payload), timeout_s
            )
        except UnavailableError as error:
            entry = create_entry(get_last_digest(parents), payload)
            refusal_count = self._environment.take_refusal_count(self._key, entry)
            if refusal_count == proposer.accept_count - initial_count:
                self._raise_if_overloaded(start_s)
            elif isinstance(error, BusyError):
                raise UnavailableError(error.message, error.retry_after_s) from None
            raise

    async def run_operation(self, operation: Operation, timeout_s: float) -> LogSnapshot:
        """Share an execution of `operation` that has yet to start, which keeps it linearizable.

        `timeout_s` excludes transfers of entries. The execution ends with its last caller.
        """
        start_s = time.monotonic()
        try:
            outcome = await self._wait_for_outcome(operation, timeout_s)
            if isinstance(outcome, UnavailableError):
                raise outcome.with_traceback(None)
        except UnavailableError:
            if operation in (self.proposer.read, self.proposer.take_over):  # They save nothing.
                self._raise_if_overloaded(start_s)
            raise
        return outcome

    async def _join_execution(self, operation: Operation) -> LogSnapshot | UnavailableError:
        async def execute_queued() -> LogSnapshot | UnavailableError:
            async with self._lock:
                del self._queued[operation]
                return await self._execute_operation(operation)

        if (execution := self._queued.get(operation)) is None:
            task = asyncio.create_task(execute_queued())
            self._tasks.add_task(task)
            execution = self._queued[operation] = _Execution(task)
        execution.waiter_count += 1
        try:
            await asyncio.wait([execution.task])
        finally:
            execution.waiter_count -= 1
            if not execution.waiter_count:
                execution.task.cancel()
                if self._queued.get(operation) is execution:
                    del self._queued[operation]
        if execution.task.cancelled():
            return self.proposer.create_quorum_error()
        return execution.task.result()

    def _raise_if_overloaded(self, since_s: float) -> None:
        for node in self._get_members():
            if self._environment.full_queue_times_s.get(node, -math.inf) >= since_s:
                raise LogQueueError(f"the turn log replica {node} is overloaded") from None

    async def _append_after(self, parents: list[Entry], payload: bytes) -> None:
        digest = get_last_digest(self.proposer.entries[: len(parents)])
        if digest != get_last_digest(parents) and not self.proposer.is_deleted:
            raise HistoryLostError
        await self.proposer.append(len(parents), payload)

    async def _read_in_order(self) -> None:
        loop, members = asyncio.get_running_loop(), self._get_members()
        self._read_enqueued_s = loop.time()
        try:
            async with self._reads.acquire_slot(members):
                self._record_queue_progress()
                self._read_enqueued_s = math.inf
                await self.proposer.read()
                self._reads.last_success_s[members] = loop.time()
        finally:
            self._read_enqueued_s = math.inf

    def _get_members(self) -> frozenset[str]:
        return frozenset(self._environment.shard_map.get_members(self._key))

    def _record_queue_progress(self) -> None:
        """The wait behind reads that succeed does not count as a missing quorum."""
        success_s = self._reads.last_success_s.get(self._get_members(), 0.0)
        if success_s > self._read_enqueued_s:
            self._activity.last_success_s = max(self._activity.last_success_s, success_s)

    async def _wait_for_outcome(
        self, operation: Operation, timeout_s: float
    ) -> LogSnapshot | UnavailableError:
        start_s = asyncio.get_running_loop().time()
        timer = RepeatingTimer(timeout_s, lambda: self._check_deadline(timeout, start_s, timeout_s))
        try:
            async with asyncio.timeout(None) as timeout:
                if self._lock.locked() or self._queued:
                    return await self._join_execution(operation)
                async with self._lock:  # The usual case needs no task.
                    return await self._execute_operation(operation)
        except TimeoutError:
            return self.proposer.create_quorum_error()
        finally:
            timer.cancel()

    def _check_deadline(
        self, timeout: asyncio.Timeout, start_s: float, timeout_s: float
    ) -> float | None:
        """Return the delay of the next check, or else expire `timeout`."""
        self._record_queue_progress()
        # Replicas whose event loops are late are overloaded, not lost.
        allowance_s = self._environment.get_timeout_allowance_s(self._get_members())
        deadline_s = max(start_s, self._activity.last_success_s) + timeout_s + allowance_s
        remaining_s = deadline_s - asyncio.get_running_loop().time()
        if self._activity.pending_count:
            remaining_s = max(remaining_s, TRANSFER_POLL_INTERVAL_S)
        if remaining_s > 0:
            return remaining_s
        timeout.reschedule(deadline_s)
        return None

    async def _execute_operation(self, operation: Operation) -> LogSnapshot | UnavailableError:
        """Return an expected error, since the last caller may leave without retrieving it."""
        proposer = self.proposer
        if not self.proposer.has_current_history():
            proposer.reset_history()
        try:
            await (self._read_in_order() if operation == proposer.read else operation())
        except UnavailableError as error:
            return error
        finally:
            self._retain_interrupted_read()
        self._sequence += 1
        return LogSnapshot(
            self._sequence,
            proposer.reset_count,
            proposer.entries,
            proposer.is_deleted,
            proposer.home,
            proposer.saved_on,
        )

    def _retain_interrupted_read(self) -> None:
        """Keep the transferred pages for a retry, which usually has a new view."""
        entries = self.proposer.reader.decided_entries
        if len(entries) > len(self.proposer.entries):
            byte_count = max(count_payload_bytes(entries), READ_PAGE_BYTES)
            self._interrupted.put(self._key, self, byte_count)
        else:
            self._interrupted.discard(self._key)


class ProposerPool:
    """A key's proposer lives for as long as one of its views does."""

    def __init__(self, environment: NodeEnvironment) -> None:
        self._environment = environment
        self._proposers = WeakValueDictionary[str, SharedProposer]()
        self._interrupted = LruCache[SharedProposer](INTERRUPTED_READ_CACHE_BYTES)

    def open_proposer(self, key: str) -> SharedProposer:
        if (shared := self._proposers.get(key)) is None:
            shared = SharedProposer(self._environment, key, self._interrupted)
            self._proposers[key] = shared
        return shared
