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
        progress_count, idle_poll_count = self._progress_count, 0
        future = asyncio.wrap_future(self.submit_function(function))
        try:
            while True:
                await asyncio.wait([future], timeout=STALL_TIMEOUT_S / _POLLS_PER_TIMEOUT)
                if future.done():
                    return future.result()
                idle_poll_count += 1
                if progress_count != self._progress_count:
                    progress_count, idle_poll_count = self._progress_count, 0
                elif idle_poll_count == _POLLS_PER_TIMEOUT:
                    self._stalled_at_count = progress_count
                    self.submit_function(lambda: None)  # Cancelled functions cannot end the stall.
                self.check_progress()
        finally:
            future.cancel()

    async def close(self) -> None:
        """Wait for the queued functions, unless the thread stalls."""
        with suppress(UnavailableError):
            await self.run_function(lambda: None)
        self._executor.shutdown(wait=False)
