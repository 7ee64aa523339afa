"""What `/admin/status` reports of this process and of the CPUs that it may use."""

import contextlib
import os
import time
from collections import defaultdict
from pathlib import Path

# The states of the columns of /proc/stat.
_CPU_STATES = "busy", "busy", "busy", "idle", "iowait", "busy", "busy", "steal"


def read_cpu_times() -> dict[str, float]:
    """Return the seconds that the allowed CPUs spent in each state since the machine's start."""
    names = {f"cpu{cpu_id}" for cpu_id in os.sched_getaffinity(0)}
    times = defaultdict[str, float](float)
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            for state, count in zip(_CPU_STATES, ticks, strict=False):
                times[state] += int(count) / os.sysconf("SC_CLK_TCK")
    return dict(times)


def get_process_status() -> dict[str, object]:
    """Call it from the event loop."""
    resident_pages = int(Path("/proc/self/statm").read_text().split()[1])
    runnable_ns = 0
    with contextlib.suppress(FileNotFoundError):  # The kernel lacks CONFIG_SCHED_INFO.
        runnable_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    return {
        "cpu_ids": sorted(os.sched_getaffinity(0)),
        "cpu_seconds": time.process_time(),
        "event_loop_cpu_seconds": time.thread_time(),
        "event_loop_runnable_seconds": runnable_ns / 1e9,
        "cpu_times": read_cpu_times(),
        "resident_bytes": resident_pages * os.sysconf("SC_PAGE_SIZE"),
    }
