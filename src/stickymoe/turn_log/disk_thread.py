"""A thread for blocking disk I/O, whose callers stop waiting when the disk stalls."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from stickymoe.errors import UnavailableError
from stickymoe.tasks import RepeatingTimer
from stickymoe.timeouts import LogTimeouts
from stickymoe.transport.rpc.methods import OutcomeCallback

# The timeout is a count of polls, so a pause of the whole process counts as only one.
_POLLS_PER_TIMEOUT = 15

ResultT = TypeVar("ResultT")


def resolve_future(future: asyncio.Future[ResultT], outcome: ResultT | Exception) -> None:
    if future.cancelled():
        return
    if isinstance(outcome, Exception):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)


class DiskThread:
    """Runs functions in order. It is stalled after none has returned for `disk_stall_s`."""

    def __init__(self, name: str, timeouts: LogTimeouts) -> None:
        self.detects_stalls = True
        self._name = name
        self._timeouts = timeouts
        self._executor = ThreadPoolExecutor(1, name)
        self._progress_count = 0
        self._stalled_at_count = -1

    @property
    def stall_error(self) -> str | None:
        """Describes the stall until the blocked function returns."""
        if self._progress_count != self._stalled_at_count:
            return None
        return f"{self._name} storage has made no progress for {self._timeouts.disk_stall_s:g} s"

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

    def start_function(
        self, function: Callable[[], ResultT], on_outcome: OutcomeCallback[ResultT]
    ) -> Future[None]:
        """The outcome is an UnavailableError during a stall. `function` may still run after that.

        `on_outcome` runs on the event loop, in the iteration that the thread wakes it for.
        """
        loop, previous_count, idle_poll_count = asyncio.get_running_loop(), self._progress_count, 0
        interval_s, is_finished = self._timeouts.disk_stall_s / _POLLS_PER_TIMEOUT, False

        def finish_call(outcome: ResultT | Exception) -> None:
            nonlocal is_finished
            if not is_finished:
                is_finished = True
                timer.cancel()
                on_outcome(outcome)

        def run_and_notify() -> None:
            outcome: ResultT | Exception
            try:
                outcome = function()
            except Exception as error:
                outcome = error
            self._progress_count += 1
            with suppress(RuntimeError):  # The loop may close during a stall.
                loop.call_soon_threadsafe(finish_call, outcome)

        def poll_progress() -> float | None:
            nonlocal previous_count, idle_poll_count
            count = self._progress_count
            idle_poll_count = idle_poll_count + 1 if count == previous_count else 0
            previous_count = count
            if job.cancelled():
                return None
            if idle_poll_count == _POLLS_PER_TIMEOUT and self.detects_stalls:
                self._stalled_at_count = count
                self.submit_function(lambda: None)  # Cancelled functions cannot end the stall.
            if (stall_error := self.stall_error) is None:
                return interval_s
            job.cancel()
            finish_call(UnavailableError(stall_error))
            return None

        job = self._executor.submit(run_and_notify)
        timer = RepeatingTimer(interval_s, poll_progress)
        return job

    async def run_function(self, function: Callable[[], ResultT]) -> ResultT:
        """Like `start_function`, but raises the error."""
        self.check_progress()
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        job = self.start_function(function, partial(resolve_future, future))
        try:
            return await future
        finally:
            job.cancel()

    async def close(self) -> None:
        """Wait for the queued functions, unless the thread stalls."""
        with suppress(UnavailableError):
            await self.run_function(lambda: None)
        self._executor.shutdown(wait=False)
