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

DEGRADED_RATIO, SLOW_RATIO = 4.0, 15.0
"""Of the node's mean wakeup delay to its median neighbor's."""
MIN_WAKEUP_DELAY_S = 0.0025
"""A shorter mean delay is harmless, whatever the ratio."""
WINDOW_COUNT = 9

_SLEEPS_PER_WINDOW, _MEAN_SLEEP_US = 20, 50_000
_MIN_BACKLOG_S = 0.25


class StarvationDetector:
    """Judges the last `WINDOW_COUNT` windows, of which a pause spoils one. It has no I/O."""

    def __init__(self) -> None:
        self.is_degraded = self.is_slow = False
        self._ratios = deque([0.0] * WINDOW_COUNT, WINDOW_COUNT)

    def record_window(self, delay_s: float, neighbor_delays_s: Collection[float]) -> None:
        is_comparable = delay_s > MIN_WAKEUP_DELAY_S and len(neighbor_delays_s) > 1
        self._ratios.append(
            delay_s / max(statistics.median(neighbor_delays_s), 1e-6) if is_comparable else 0.0
        )
        ratio = statistics.median(self._ratios)
        self.is_degraded = ratio > DEGRADED_RATIO
        self.is_slow = (max(self._ratios) if self.is_slow else ratio) > SLOW_RATIO


@kernel
def sum_wakeup_delays_ns(sleeps_us: Pointer[np.int64], count: int) -> int:
    """Sleep `count` times. Another thread ends the call early by setting `sleeps_us` to zero."""
    total_ns = 0
    for index in range(count):
        sleep_us = sleeps_us[index]
        due_ns = get_monotonic_ns() + 1000 * sleep_us
        usleep(sleep_us)
        total_ns += max(get_monotonic_ns() - due_ns, 0)
    return total_ns


class StarvationMonitor:
    """Sets this node's flags in `membership`."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._detector = StarvationDetector()
        self._sleeps_us = np.random.default_rng().integers(
            1, 2 * _MEAN_SLEEP_US, _SLEEPS_PER_WINDOW
        )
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
            total_ns = sum_wakeup_delays_ns(get_pointer(self._sleeps_us), _SLEEPS_PER_WINDOW)
            delay_s = total_ns / 1e9 / _SLEEPS_PER_WINDOW
            loop.call_soon_threadsafe(self._record_window, delay_s, time.monotonic())

    def _record_window(self, delay_s: float, end_s: float) -> None:
        detector, membership = self._detector, self._membership
        was_slow = detector.is_slow
        detector.record_window(delay_s, membership.list_wakeup_delays_s())
        membership.wakeup_delay_s = delay_s
        membership.is_degraded = detector.is_degraded
        membership.timer_error_s = time.monotonic() - end_s
        membership.is_saturated = detector.is_slow and membership.timer_error_s > _MIN_BACKLOG_S
        if detector.is_slow != was_slow:
            membership.set_slow(detector.is_slow)
            if was_slow:
                logger.info("node is no longer slow")
            else:
                logger.warning("node is slow", extra={"wakeup_delay_s": round(delay_s, 4)})
