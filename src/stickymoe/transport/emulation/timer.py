"""A timer with microsecond resolution. Event loop timers round to milliseconds, up or down."""

import asyncio
import ctypes
import heapq
import itertools
import os
import time
from collections.abc import Callable

_TFD_TIMER_ABSTIME = 1

# `os.timerfd_create` needs Python 3.13. PyDLL keeps the GIL during these non-blocking calls.
_libc = ctypes.PyDLL(None, use_errno=True)


class PreciseTimer:
    """Runs callbacks on the running event loop, never before their `time.monotonic_ns` deadline."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._descriptor = _libc.timerfd_create(time.CLOCK_MONOTONIC, os.O_NONBLOCK | os.O_CLOEXEC)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "timerfd_create failed")
        self._itimerspec = (ctypes.c_long * 4)()
        self._heap: list[tuple[int, int, Callable[[], object]]] = []
        self._sequence = itertools.count()
        self._loop.add_reader(self._descriptor, self._run_due_callbacks)

    def call_at(self, deadline_ns: int, callback: Callable[[], object]) -> None:
        entry = (deadline_ns, next(self._sequence), callback)
        heapq.heappush(self._heap, entry)
        if self._heap[0] is entry:
            self._set_deadline(deadline_ns)

    async def sleep_until(self, deadline_ns: int) -> None:
        """Return at `deadline_ns`, or as soon as the timer is closed."""
        if self._descriptor >= 0:
            expired = asyncio.Event()
            self.call_at(deadline_ns, expired.set)
            await expired.wait()

    def close(self) -> None:
        """Release the descriptor. Pending callbacks run now, so that no task sleeps forever."""
        pending, self._heap = self._heap, []
        for _, _, callback in pending:
            callback()
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)
        self._descriptor = -1

    def _set_deadline(self, deadline_ns: int) -> None:
        """Arm the timer, or disarm it with 0. Either clears its readiness, so it is never read."""
        self._itimerspec[2], self._itimerspec[3] = divmod(deadline_ns, 1_000_000_000)
        _libc.timerfd_settime(self._descriptor, _TFD_TIMER_ABSTIME, self._itimerspec, None)

    def _run_due_callbacks(self) -> None:
        heap = self._heap
        now_ns = time.monotonic_ns()
        try:
            while heap and heap[0][0] <= now_ns:
                heapq.heappop(heap)[2]()
        finally:
            self._set_deadline(heap[0][0] if heap else 0)
