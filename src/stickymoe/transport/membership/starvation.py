"""Decides whether this node is slow: starved of CPU time while its neighbors are not.

A timer that is due at a random time is late as often as the process cannot run. That fraction
needs no probe, and overload does not count, because it uses CPU time. See journal/slow-sites.md.
"""

import logging
import os
import random
import time
from collections.abc import Collection
from typing import NamedTuple

from stickymoe.tasks import TaskSet
from stickymoe.transport.emulation.timer import PreciseTimer
from stickymoe.transport.membership.service import Membership

logger = logging.getLogger(__name__)

SLOW_FRACTION, HEALTHY_FRACTION = 0.75, 0.4
RECOVERY_DURATION_S = 10.0
MAX_STARVED_USAGE = 0.25
"""A process that uses more of its cores, or an event loop more of one, is not starved."""
MIN_BUSY_USAGE = 0.75
"""Below it, late timers may show a busy shared machine, so the node is no healthy neighbor."""

_MIN_LATENESS_S = 0.001
_MIN_BACKLOG_LATENESS_S = 0.25
_SAMPLE_WEIGHT, _BACKLOG_SAMPLE_WEIGHT = 0.02, 0.3
_USAGE_WINDOW_S = 0.5
_MIN_HEALTHY_NEIGHBOR_COUNT = 2
_QUIET_INTERVAL_S, _ALERT_INTERVAL_S, _ALERT_FRACTION = 0.25, 0.06, 0.03


class TimerSample(NamedTuple):
    """`usage` is over the `duration_s` since the previous sample."""

    lateness_s: float
    duration_s: float
    usage: float


class StarvationDetector:
    """Has no clock and no I/O."""

    def __init__(self) -> None:
        self.starved_fraction = 0.0
        self.reported_fraction = 0.0
        """The same with `MIN_BUSY_USAGE`, for the neighbors' comparison."""
        self.is_slow = False
        self.is_saturated = False
        """Whether the node is slow, and its event loop has a backlog."""
        self._usage = self._healthy_s = 0.0
        self._had_backlog = False

    def record_sample(self, sample: TimerSample, neighbor_fractions: Collection[float]) -> None:
        self._usage += min(1.0, sample.duration_s / _USAGE_WINDOW_S) * (sample.usage - self._usage)
        is_late = sample.lateness_s > _MIN_LATENESS_S
        is_starved = is_late and self._usage < MAX_STARVED_USAGE
        has_backlog = is_starved and sample.lateness_s > _MIN_BACKLOG_LATENESS_S
        # A pause makes one timer late. A backlog makes samples rare, so each counts for more.
        is_lasting_backlog, self._had_backlog = has_backlog and self._had_backlog, has_backlog
        weight = _BACKLOG_SAMPLE_WEIGHT if is_lasting_backlog else _SAMPLE_WEIGHT
        self.starved_fraction += weight * (is_starved - self.starved_fraction)
        is_delayed = is_late and self._usage < MIN_BUSY_USAGE
        self.reported_fraction += weight * (is_delayed - self.reported_fraction)
        healthy_count = sum(fraction < HEALTHY_FRACTION for fraction in neighbor_fractions)
        is_outlier = healthy_count >= max(_MIN_HEALTHY_NEIGHBOR_COUNT, len(neighbor_fractions) / 2)
        is_healthy = self.starved_fraction < HEALTHY_FRACTION or not is_outlier
        self._healthy_s = self._healthy_s + sample.duration_s if is_healthy else 0.0
        if is_outlier and self.starved_fraction > SLOW_FRACTION:
            self.is_slow = True
        elif self._healthy_s >= RECOVERY_DURATION_S:
            self.is_slow = False
        self.is_saturated = has_backlog and self.is_slow


class StarvationMonitor:
    """Sets this node's slow flag in `membership`."""

    def __init__(self, membership: Membership, core_count: int) -> None:
        self._membership = membership
        self._core_count = min(core_count, len(os.sched_getaffinity(0)))
        self._detector = StarvationDetector()
        self._tasks = TaskSet()

    async def start(self) -> None:
        self._timer = PreciseTimer()
        self._tasks.spawn_essential_task(self._sample_periodically())

    async def close(self) -> None:
        await self._tasks.cancel_tasks()
        self._timer.close()

    async def _sample_periodically(self) -> None:
        detector, membership = self._detector, self._membership
        while True:
            sample, was_slow = await self._take_sample(), detector.is_slow
            detector.record_sample(sample, membership.list_starved_fractions())
            membership.set_starved_fraction(detector.reported_fraction)
            membership.is_saturated = detector.is_saturated
            membership.timer_error_s = sample.lateness_s
            if detector.is_slow != was_slow:
                membership.set_slow(detector.is_slow)
                if was_slow:
                    logger.info("node is no longer slow")
                else:
                    logger.warning("node is slow")

    async def _take_sample(self) -> TimerSample:
        is_alert = self._detector.reported_fraction > _ALERT_FRACTION
        delay_s = random.uniform(0.5, 1.5) * (_ALERT_INTERVAL_S if is_alert else _QUIET_INTERVAL_S)
        start_s, process_s, loop_s = time.monotonic(), time.process_time(), time.thread_time()
        await self._timer.sleep_until(int((start_s + delay_s) * 1e9))
        duration_s = time.monotonic() - start_s
        used_s = max(
            (time.process_time() - process_s) / self._core_count, time.thread_time() - loop_s
        )
        return TimerSample(duration_s - delay_s, duration_s, used_s / duration_s)
