"""What `/admin/status` reports of a node's processes and of the CPUs that they may use."""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import msgspec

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


class ProcessUsage(msgspec.Struct, frozen=True):
    pid: int
    cpu_seconds: float
    event_loop_cpu_seconds: float
    event_loop_runnable_seconds: float
    resident_bytes: int


def read_process_usage() -> ProcessUsage:
    """Call it from the event loop."""
    resident_pages = int(Path("/proc/self/statm").read_text().split()[1])
    runnable_ns = 0
    with contextlib.suppress(FileNotFoundError):  # The kernel lacks CONFIG_SCHED_INFO.
        runnable_ns = int(Path("/proc/thread-self/schedstat").read_text().split()[1])
    resident_bytes = resident_pages * os.sysconf("SC_PAGE_SIZE")
    loop_s = time.thread_time()
    return ProcessUsage(os.getpid(), time.process_time(), loop_s, runnable_ns / 1e9, resident_bytes)


def get_process_status(entry_usages: Sequence[ProcessUsage]) -> dict[str, object]:
    """Call it from the node's event loop. Pages that processes share are counted for each."""
    own_usage = read_process_usage()
    return {
        "cpu_ids": sorted(os.sched_getaffinity(0)),
        "cpu_seconds": sum(usage.cpu_seconds for usage in (own_usage, *entry_usages)),
        "event_loop_cpu_seconds": own_usage.event_loop_cpu_seconds,
        "event_loop_runnable_seconds": own_usage.event_loop_runnable_seconds,
        "entry_processes": entry_usages,
        "cpu_times": read_cpu_times(),
        "resident_bytes": sum(usage.resident_bytes for usage in (own_usage, *entry_usages)),
    }
