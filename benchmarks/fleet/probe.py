"""Prints this machine's CPU steal and wakeup delay under a load like a generator's.

python -m benchmarks.fleet.probe SECONDS
"""

import multiprocessing
import os
import sys
import time

import numpy as np

from stickymoe.api.admin.process_status import read_cpu_times

PERIOD_S, BUSY_S = 0.005, 0.002


def measure_wakeup_delays(duration_s: float) -> list[float]:
    """Wakeups keep a fixed schedule, so that a long stall is weighted by its duration."""
    delays_s = []
    for due_s in time.monotonic() + np.arange(0, duration_s, PERIOD_S):
        time.sleep(max(0, due_s - time.monotonic()))
        delays_s.append(time.monotonic() - due_s)
        while time.monotonic() < due_s + BUSY_S:
            pass
    return delays_s


if __name__ == "__main__":
    cpu_count, start_times = len(os.sched_getaffinity(0)), read_cpu_times()
    with multiprocessing.Pool(cpu_count) as pool:
        delays_s = pool.map(measure_wakeup_delays, [float(sys.argv[1])] * cpu_count, chunksize=1)
    times = {state: value - start_times[state] for state, value in read_cpu_times().items()}
    p99_ms, max_ms = 1000 * np.percentile(delays_s, (99, 100))
    steal = times["steal"] / sum(times.values())
    print(f"steal {steal:.1%}, wakeup delay p99 {p99_ms:.1f} ms, max {max_ms:.0f} ms")
