"""The instants at which all nodes do their periodic work.

An event loop that shares its CPU with a worker wakes with cold caches, which costs more than most
callbacks do. Paced tokens, heartbeats and samples are therefore scheduled on one grid, so that they
share wakeups at the sender and at the receiver. The grid follows the wall clock, on which machines
agree; skew between them costs only CPU time. See journal/event-loop.md.
"""

import time

TICK_NS = 66_666_667


def get_tick_phase_ns() -> int:
    """Return `time.monotonic_ns() % TICK_NS` at the instant of a tick."""
    return (time.monotonic_ns() - time.time_ns()) % TICK_NS


def get_aligned_delay_s(interval_s: float) -> float:
    """Return the delay of a periodic task's next run, with `interval_s` rounded to whole ticks.

    The delay is between 0.5 and 1.5 periods, so a timer that fired early does not fire twice.
    """
    period_ns = max(1, round(interval_s * 1e9 / TICK_NS)) * TICK_NS
    return (period_ns * 3 // 2 - (time.time_ns() + period_ns // 2) % period_ns) / 1e9
