"""Runs disk jobs with timeouts, because I/O can block its thread without returning an error."""

import asyncio
import itertools
import os
from collections.abc import Callable
from dataclasses import dataclass

from stickymoe.kv_cache.block_io import serve_disk_jobs
from stickymoe.kv_cache.disk_jobs import CHECKSUM_MISMATCH, SHORT_TRANSFER, DiskJob
from stickymoe.native.job_threads import JobThreads

IO_TIMEOUT_S = 20.0
MIN_IO_BYTES_PER_S = 10e6
POLL_INTERVAL_S = 1.0

_STATUS_MESSAGES = {
    SHORT_TRANSFER: "a spill file is too short, or its disk is full",
    CHECKSUM_MISMATCH: "a spilled block has a wrong checksum",
}


@dataclass(eq=False, slots=True)
class _Operation:
    job: DiskJob
    result: asyncio.Future[None]
    remaining_s: float


class DiskQueue:
    """Used from one event loop. Time is counted in polls, so a pause of the process is one."""

    def __init__(self, name: str, thread_count: int, niceness: int = 0) -> None:
        self.threads = JobThreads(name, serve_disk_jobs, thread_count, niceness)
        self._operations: dict[_Operation, None] = {}
        self._overdue_operations: set[_Operation] = set()
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_stalled(self) -> bool:
        """Whether a job has timed out, and its thread has yet to return."""
        return bool(self._overdue_operations)

    def close(self) -> None:
        self.threads.close()
        self._fail_operations("the cache is closed")
        self._operations.clear()

    def submit_job(
        self, job: DiskJob, byte_count: int = 0, on_finished: Callable[[], object] = lambda: None
    ) -> asyncio.Future[None]:
        """The future raises OSError. After a timeout or a cancellation, the job still runs.

        `on_finished` is called once no thread uses the job's memory any more.
        """
        loop = asyncio.get_running_loop()
        timeout_s = IO_TIMEOUT_S + byte_count / MIN_IO_BYTES_PER_S
        operation = _Operation(job, loop.create_future(), timeout_s)
        self.threads.submit_job(job, lambda: self._finish_operation(operation, on_finished))
        self._operations[operation] = None
        self._timer = self._timer or loop.call_later(POLL_INTERVAL_S, self._check_timeouts)
        return operation.result

    def _finish_operation(self, operation: _Operation, on_finished: Callable[[], object]) -> None:
        del self._operations[operation]
        self._overdue_operations.discard(operation)
        if not operation.result.done():
            if status := operation.job.status:
                message = _STATUS_MESSAGES.get(status) or os.strerror(status)
                operation.result.set_exception(OSError(message))
            else:
                operation.result.set_result(None)
        on_finished()

    def _check_timeouts(self) -> None:
        """Only the oldest jobs are running. The others fail with them."""
        for operation in itertools.islice(self._operations, self.threads.thread_count):
            operation.remaining_s -= POLL_INTERVAL_S
            if operation.remaining_s < 0:
                self._overdue_operations.add(operation)
        if self.is_stalled:
            self._fail_operations(
                f"a spill file operation has been blocked for over {IO_TIMEOUT_S:g} s"
            )
        self._timer = None
        if self._operations:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(POLL_INTERVAL_S, self._check_timeouts)

    def _fail_operations(self, message: str) -> None:
        for operation in self._operations:
            if not operation.result.done():
                operation.result.set_exception(OSError(message))
