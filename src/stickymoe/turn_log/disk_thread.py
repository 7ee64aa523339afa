"""A thread for blocking disk I/O, whose callers stop waiting when the disk stalls."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

from stickymoe.errors import UnavailableError

STALL_TIMEOUT_S = 15.0
# The timeout is a count of polls, so a pause of the whole process counts as only one.
_POLLS_PER_TIMEOUT = 15

ResultT = TypeVar("ResultT")


class DiskThread:
    """Runs functions in order. It is stalled after none has returned for STALL_TIMEOUT_S."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._executor = ThreadPoolExecutor(1, name)
        self._progress_count = 0
        self._stalled_at_count = -1

    @property
    def stall_error(self) -> str | None:
        """Describes the stall until the blocked function returns."""
        if self._progress_count != self._stalled_at_count:
            return None
        return f"{self._name} storage has made no progress for {STALL_TIMEOUT_S:g} s"

    def check_progress(self) -> None:
        if stall_error := self.stall_error:
            raise UnavailableError(stall_error)

    def submit_function(self, function: Callable[[], ResultT]) -> Future[ResultT]:
        """Queue `function`, also during a stall."""

        def run_and_count() -> ResultT:
            try:
                return function()
            finally:
                self._progress_count += 1

        return self._executor.submit(run_and_count)

    async def run_function(self, function: Callable[[], ResultT]) -> ResultT:
        """Raises UnavailableError during a stall. `function` may still run after that."""
        self.check_progress()
        loop = asyncio.get_running_loop()
        future: asyncio.Future[ResultT] = loop.create_future()
        timer: asyncio.TimerHandle
        interval_s = STALL_TIMEOUT_S / _POLLS_PER_TIMEOUT

        def copy_outcome() -> None:
            if future.done():
                return
            if error := job.exception():
                future.set_exception(error)
            else:
                future.set_result(job.result())

        def notify_loop(_job: Future[ResultT]) -> None:
            with suppress(RuntimeError):  # The loop may close during a stall.
                loop.call_soon_threadsafe(copy_outcome)

        def poll_progress(previous_count: int, idle_poll_count: int) -> None:
            nonlocal timer
            count = self._progress_count
            idle_poll_count = idle_poll_count + 1 if count == previous_count else 0
            if idle_poll_count == _POLLS_PER_TIMEOUT:
                self._stalled_at_count = count
                self.submit_function(lambda: None)  # Cancelled functions cannot end the stall.
            if (stall_error := self.stall_error) is None:
                timer = loop.call_later(interval_s, poll_progress, count, idle_poll_count)
            elif not future.done():
                future.set_exception(UnavailableError(stall_error))

        # `wrap_future` with `wait` costs twice as many loop iterations, for every batch of votes.
        timer = loop.call_later(interval_s, poll_progress, self._progress_count, 0)
        job = self.submit_function(function)
        job.add_done_callback(notify_loop)
        try:
            return await future
        finally:
            timer.cancel()
            job.cancel()

    async def close(self) -> None:
        """Wait for the queued functions, unless the thread stalls."""
        with suppress(UnavailableError):
            await self.run_function(lambda: None)
        self._executor.shutdown(wait=False)
