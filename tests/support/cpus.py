"""Blocks of CPUs for commands that pin their nodes, such as `up` and `demo`.

Each pins from its first allowed CPU on. Two at once would share some CPUs and not others, and
the nodes on the shared ones would report that they are slow.
"""

import contextlib
import os
import socket
import time

BLOCK_SIZE = 8
"""Enough for the default topology."""


@contextlib.contextmanager
def lease_cpus():
    """Confine this thread and its children to a block of CPUs that no other lease has."""
    allowed_ids = sorted(os.sched_getaffinity(0))
    starts = range(0, max(1, len(allowed_ids) - BLOCK_SIZE + 1), BLOCK_SIZE)
    with socket.socket(socket.AF_UNIX) as lock:
        cpu_ids = _lock_block(lock, [allowed_ids[start : start + BLOCK_SIZE] for start in starts])
        os.sched_setaffinity(0, cpu_ids)
        try:
            yield
        finally:
            os.sched_setaffinity(0, allowed_ids)


def _lock_block(lock, blocks):
    while True:
        for cpu_ids in blocks:
            with contextlib.suppress(OSError):
                lock.bind(f"\0stickymoe-test-cpus-{cpu_ids[0]}")
                return cpu_ids
        time.sleep(0.1)
