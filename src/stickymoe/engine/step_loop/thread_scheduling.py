"""How a node's threads share CPUs that are confined to it (journal/worker-wakeups.md)."""

import contextlib
import os
import threading
from collections.abc import Sequence

from stickymoe.native.scheduling import configure_event_loop_thread, has_batch_policy

WORKER_THREAD_NAME = "worker"


def configure_threads(workers: Sequence[threading.Thread]) -> bool:
    """Call from the event loop, once `workers` run. Return whether they must yield between tasks.

    In a virtual machine Linux avoids halted vCPUs and queues a woken worker behind its waker, so
    each gets its own CPU. Every other thread, and those that it starts, stops preempting workers.
    """
    cpu_ids = os.sched_getaffinity(0)
    if len(cpu_ids) != len(workers):
        return False
    for thread, cpu_id in zip(workers, cpu_ids, strict=True):
        assert thread.native_id is not None
        os.sched_setaffinity(thread.native_id, {cpu_id})
    for thread in threading.enumerate():
        if thread.name != WORKER_THREAD_NAME and thread.native_id is not None:
            # The thread may have ended, and some sandboxes allow only the default policy.
            with contextlib.suppress(OSError):
                os.sched_setscheduler(thread.native_id, os.SCHED_BATCH, os.sched_param(0))
    configure_event_loop_thread()
    return has_batch_policy()
