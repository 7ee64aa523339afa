"""Orders the jobs of a replica, and submits them in batches, one submission at a time.

It uses callbacks: on a saturated event loop, each task switch delays a vote by one iteration.
"""

import asyncio
import enum
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from stickymoe.errors import LogQueueError
from stickymoe.timeouts import LogTimeouts
from stickymoe.transport.rpc.methods import OutcomeCallback
from stickymoe.turn_log.core.replica import Replica

MAX_QUEUED_JOBS = 4096
MAX_BATCH_JOBS = 128
# A batch with an erasure takes several fsyncs, so a backlog of purges shares them.
MAX_URGENT_BATCH_JOBS = 2048
# A busy event loop enqueues many batches in the time that it takes to submit one.
BATCH_TIME_PER_LOOP_DELAY = 4
MAX_SUBMISSION_TIME_S = 1.0
MAX_DEFERRAL_S = 0.1

Job = Callable[[Replica], Any]
StartFunction = Callable[[Callable[[], list[Any]], OutcomeCallback[list[Any]]], None]


class JobKind(enum.Enum):
    INTERNAL = enum.auto()
    """Its caller bounds the number of such jobs. It precedes all other jobs."""
    REQUEST = enum.auto()
    """Refused if the queue is full or late."""
    ADMITTED = enum.auto()
    """Ends work that an earlier request has begun, so it has twice the limit."""
    URGENT = enum.auto()
    """Precedes the other requests, and is never refused."""
    DEFERRED = enum.auto()
    """Like ADMITTED, but nobody waits for it. It waits up to MAX_DEFERRAL_S for another's batch."""


_PRIORITY_KINDS = (JobKind.INTERNAL, JobKind.URGENT)


class _QueuedJob(NamedTuple):
    job: Job
    on_outcome: OutcomeCallback[Any]
    kind: JobKind
    enqueued_s: float


class JobQueue:
    """`start_function` runs a function on the storage thread, where `run_batch` is called."""

    def __init__(
        self,
        name: str,
        start_function: StartFunction,
        run_batch: Callable[[list[Job]], list[Any]],
        timeouts: LogTimeouts,
    ) -> None:
        self.batch_count = 0
        self.batch_time_s = 0.0
        self._name = name
        self._start_function = start_function
        self._run_batch = run_batch
        self._timeouts = timeouts
        self._jobs: list[_QueuedJob] = []
        self._is_draining = False
        self._deferral_timer: asyncio.TimerHandle | None = None
        self._time_limit_s = 0.0

    def __len__(self) -> int:
        return len(self._jobs)

    def add_job(self, job: Job, kind: JobKind, on_outcome: OutcomeCallback[Any]) -> None:
        """Raises LogQueueError if the queue is too long for `kind`."""
        jobs, now_s = self._jobs, time.monotonic()
        if kind is JobKind.REQUEST:  # A late response would come after the caller's timeout.
            is_late = bool(jobs) and now_s - jobs[0].enqueued_s > self._timeouts.job_queue_s
            is_full = is_late or len(jobs) >= MAX_QUEUED_JOBS
        else:
            is_full = len(jobs) >= 2 * MAX_QUEUED_JOBS and kind not in _PRIORITY_KINDS
        if is_full:
            raise LogQueueError(f"{self._name} has {len(jobs)} queued turn log requests")
        jobs.append(_QueuedJob(job, on_outcome, kind, now_s))
        if self._is_draining:
            return
        if kind is JobKind.DEFERRED:
            self._defer_jobs()
        else:  # The jobs of one iteration share a batch.
            self._is_draining = True
            asyncio.get_running_loop().call_soon(self._submit_jobs)

    def _defer_jobs(self) -> None:
        if self._deferral_timer is None:
            loop = asyncio.get_running_loop()
            self._deferral_timer = loop.call_later(MAX_DEFERRAL_S, self._end_deferral)

    def _end_deferral(self) -> None:
        if not self._is_draining:
            self._is_draining = True
            self._submit_jobs()

    def _submit_jobs(self) -> None:
        if self._deferral_timer is not None:
            self._deferral_timer.cancel()
            self._deferral_timer = None
        self._jobs.sort(key=lambda queued: queued.kind not in _PRIORITY_KINDS)
        first_batch_size = MAX_BATCH_JOBS
        if len(self._jobs) > MAX_BATCH_JOBS:
            self._jobs.sort(key=lambda queued: queued.kind is not JobKind.INTERNAL)
            urgent_count = sum(queued.kind in _PRIORITY_KINDS for queued in self._jobs)
            first_batch_size = min(max(urgent_count, MAX_BATCH_JOBS), MAX_URGENT_BATCH_JOBS)
        jobs, idle_time_s = [queued.job for queued in self._jobs], self._read_idle_time_s()
        self._start_function(
            partial(self._run_batches, jobs, first_batch_size, self._time_limit_s),
            partial(self._finish_jobs, len(jobs), idle_time_s),
        )

    def _read_idle_time_s(self) -> float:
        return time.monotonic() - self.batch_time_s

    def _run_batches(self, jobs: list[Job], batch_size: int, time_limit_s: float) -> list[Any]:
        """Return the outcomes of the first batch, and of those that start within `time_limit_s`."""
        deadline_s, outcomes = time.monotonic() + time_limit_s, list[Any]()
        while (offset := len(outcomes)) < len(jobs):
            start_s = time.monotonic()
            outcomes += self._run_batch(jobs[offset : offset + batch_size])
            batch_size = MAX_BATCH_JOBS
            self.batch_count += 1
            self.batch_time_s += time.monotonic() - start_s
            if time.monotonic() >= deadline_s:
                break
        return outcomes

    def _finish_jobs(
        self, job_count: int, idle_time_s: float, result: list[Any] | Exception
    ) -> None:
        outcomes = [result] * job_count if isinstance(result, Exception) else result
        loop_delay_s = self._read_idle_time_s() - idle_time_s
        self._time_limit_s = min(BATCH_TIME_PER_LOOP_DELAY * loop_delay_s, MAX_SUBMISSION_TIME_S)
        finished, self._jobs = self._jobs[: len(outcomes)], self._jobs[len(outcomes) :]
        loop = asyncio.get_running_loop()
        for queued, outcome in zip(finished, outcomes, strict=True):
            try:
                queued.on_outcome(outcome)
            except Exception as error:
                loop.call_exception_handler({"message": "job callback failed", "exception": error})
        self._is_draining = any(queued.kind is not JobKind.DEFERRED for queued in self._jobs)
        if self._is_draining:
            loop.call_soon(self._submit_jobs)
        elif self._jobs:
            self._defer_jobs()
        else:
            self._time_limit_s = 0.0
