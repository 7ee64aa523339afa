"""The scheduling of an event loop that shares its CPUs with pinned workers."""

import contextlib
import os

EVENT_LOOP_NICENESS = -15
"""Halves the time for which the loop waits for a CPU (journal/event-loop.md)."""


def configure_event_loop_thread() -> None:
    """Let the calling thread preempt no worker, but keep a CPU once it has one.

    The higher priority needs CAP_SYS_NICE or RLIMIT_NICE, and does not replace an operator's own.
    Threads that this one starts do not inherit it.
    """
    with contextlib.suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        if os.getpriority(os.PRIO_PROCESS, 0) == 0:
            os.setpriority(os.PRIO_PROCESS, 0, EVENT_LOOP_NICENESS)


def has_batch_policy() -> bool:
    return os.sched_getscheduler(0) & ~os.SCHED_RESET_ON_FORK == os.SCHED_BATCH
