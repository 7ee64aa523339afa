"""Timeouts for disk I/O, which can block its thread without ever returning an error."""

import asyncio
from concurrent.futures import Future
from typing import Any, TypeVar

from stickymoe.tasks import TaskSet

T = TypeVar("T")

IO_TIMEOUT_S = 20.0
MIN_IO_BYTES_PER_S = 10e6
POLL_INTERVAL_S = 1.0


class IoWatchdog:
    def __init__(self) -> None:
        self._overdue_operations: set[asyncio.Future[Any]] = set()
        self._tasks = TaskSet()

    @property
    def is_stalled(self) -> bool:
        """Whether an operation has timed out, and its thread has yet to return."""
        return bool(self._overdue_operations)

    def raise_if_stalled(self) -> None:
        if self.is_stalled:
            raise OSError(f"a spill file operation has been blocked for over {IO_TIMEOUT_S:g} s")

    async def wait_for_io(self, operation: Future[T], byte_count: int = 0) -> T:
        """Return the result, or raise OSError. After a timeout, `operation` is still running.

        A cancelled caller's operation may block its thread too, so it is still timed.
        """
        task = asyncio.create_task(self._time_operation(operation, byte_count))
        task.add_done_callback(lambda _task: task.cancelled() or task.exception())
        self._tasks.add_task(task)
        return await asyncio.shield(task)

    async def _time_operation(self, operation: Future[T], byte_count: int) -> T:
        """Time is counted in polls, so that a pause of the process counts as one."""
        future = asyncio.wrap_future(operation)
        remaining_s = IO_TIMEOUT_S + byte_count / MIN_IO_BYTES_PER_S
        while not (await asyncio.wait([future], timeout=POLL_INTERVAL_S))[0]:
            remaining_s -= POLL_INTERVAL_S * operation.running()
            if remaining_s < 0:
                self._overdue_operations.add(future)
                future.add_done_callback(self._remove_operation)
            if self.is_stalled and (remaining_s < 0 or operation.cancel()):
                self.raise_if_stalled()
        return future.result()

    def _remove_operation(self, future: asyncio.Future[Any]) -> None:
        self._overdue_operations.remove(future)
        future.exception()  # Its caller has already received an error.
