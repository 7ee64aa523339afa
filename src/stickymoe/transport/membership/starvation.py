"""Decides whether this node is starved of CPU time while its neighbors are not.

A thread that only sleeps measures its *wakeup delay*. It needs neither the GIL nor the event loop,
and preempts the workers, so the node's own load hardly adds to it. See journal/slow-sites.md.
"""

import asyncio
import contextlib
import logging
import os
import statistics
import threading
import time
from collections import deque
from collections.abc import Collection

import numpy as np

from stickymoe.native.compiler import kernel
from stickymoe.native.libc import get_monotonic_ns, usleep
from stickymoe.native.pointer import Pointer, get_pointer
from stickymoe.transport.membership.service import Membership

logger = logging.getLogger(__name__)

DEGRADED_RATIO = 10.0
"""Of the node's mean wakeup delay to its median neighbor's. By itself it refuses nothing."""
MIN_WAKEUP_DELAY_S = 0.0025
"""A shorter mean delay is harmless, whatever the ratio."""
MIN_BACKLOG_S = 0.25
"""No turn meets the SLO on an event loop that is this late."""
WINDOW_COUNT = 9

_WINDOW_NS, _MEAN_SLEEP_US, _SLEEP_COUNT = 1_000_000_000, 50_000, 64


class StarvationDetector:
    """Judges by the majority of the last `WINDOW_COUNT` windows, of which a pause spoils one."""

    def __init__(self) -> None:
        self.is_degraded = self.is_slow = False
        self._starved_windows = deque[bool](maxlen=WINDOW_COUNT)
        self._backlog_windows = deque[bool](maxlen=WINDOW_COUNT)

    def record_window(
        self, delay_s: float, loop_delay_s: float, neighbor_delays_s: Collection[float]
    ) -> None:
        """`delay_s` is the mean wakeup delay. `loop_delay_s` includes the longest one."""
        is_starved = len(neighbor_delays_s) > 1 and delay_s > max(
            MIN_WAKEUP_DELAY_S, DEGRADED_RATIO * statistics.median(neighbor_delays_s)
        )
        self._starved_windows.append(is_starved)
        self._backlog_windows.append(is_starved and loop_delay_s > MIN_BACKLOG_S)
        self.is_degraded = sum(self._starved_windows) > WINDOW_COUNT / 2
        # Shedding ends the backlog, so only the end of the starvation shows a recovery.
        has_backlog = sum(self._backlog_windows) > WINDOW_COUNT / 2
        self.is_slow = self.is_degraded and (self.is_slow or has_backlog)


@kernel
def measure_wakeup_delays_ns(sleeps_us: Pointer[np.int64]) -> tuple[int, int]:
    """Return one window's mean and maximum. Setting `sleeps_us` to zero ends it early."""
    total_ns, max_ns, count, end_ns = 0, 0, 0, get_monotonic_ns() + _WINDOW_NS
    while count == 0 or (count < _SLEEP_COUNT and get_monotonic_ns() < end_ns):
        sleep_us = sleeps_us[count]
        due_ns = get_monotonic_ns() + 1000 * sleep_us
        usleep(sleep_us)
        delay_ns = max(get_monotonic_ns() - due_ns, 0)
        total_ns, max_ns, count = total_ns + delay_ns, max(max_ns, delay_ns), count + 1
    return total_ns // count, max_ns


class StarvationMonitor:
    """Sets this node's flags in `membership`."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._detector = StarvationDetector()
        self._rng = np.random.default_rng()
        self._sleeps_us = self._rng.integers(1, 2 * _MEAN_SLEEP_US, _SLEEP_COUNT)
        self._is_closed = False

    async def start(self) -> None:
        self._thread = threading.Thread(
            target=self._measure_windows, args=[asyncio.get_running_loop()], name="wakeup-delay"
        )
        self._thread.start()

    async def close(self) -> None:
        self._is_closed = True
        self._sleeps_us.fill(0)
        await asyncio.to_thread(self._thread.join)

    def _measure_windows(self, loop: asyncio.AbstractEventLoop) -> None:
        with contextlib.suppress(OSError):  # An inherited SCHED_BATCH would wait for the workers.
            os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        while not self._is_closed:
            self._rng.shuffle(self._sleeps_us)
            mean_ns, max_ns = measure_wakeup_delays_ns(get_pointer(self._sleeps_us))
            loop.call_soon_threadsafe(
                self._record_window, mean_ns / 1e9, max_ns / 1e9, time.monotonic()
            )

    def _record_window(self, delay_s: float, max_delay_s: float, end_s: float) -> None:
        detector, membership = self._detector, self._membership
        was_slow, loop_delay_s = detector.is_slow, time.monotonic() - end_s
        detector.record_window(
            delay_s, max_delay_s + loop_delay_s, membership.list_wakeup_delays_s()
        )
        membership.wakeup_delay_s = delay_s
        membership.is_degraded = detector.is_degraded
        membership.timer_error_s = loop_delay_s
        membership.is_saturated = detector.is_slow and loop_delay_s > MIN_BACKLOG_S
        if detector.is_slow != was_slow:
            membership.set_slow(detector.is_slow)
            if was_slow:
                logger.info("node is no longer slow")
            else:
                logger.warning(
                    "node is slow",
                    extra={
                        "wakeup_delay_s": round(delay_s, 4),
                        "loop_delay_s": round(loop_delay_s, 4),
                    },
                )
