"""Measures how one replica's start time, memory and append latency grow with its keys.

    python -m benchmarks.turn_log_growth --keys 100000 1000000 10000000

The keys are tombstones, which take 190 bytes of disk each. Each start runs in a new process, and
all but the first follow a crash: no process closes the file.
"""

import argparse
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np

from stickymoe.turn_log.core.records import PURGED_HEAD
from stickymoe.turn_log.core.shard_map import get_bucket
from tests.support.log_stores import create_log_file, write_payload

APPEND_COUNT = 500
START_COUNT = 3
KEYS_PER_COMMIT = 250_000
OPEN_STORES = []  # A pool's process exits without finalizers.


def fill_log(directory, key_count):
    """Writes in bucket order, which is several times faster than in the order of real keys."""
    with closing(create_log_file(directory).open_store()) as store:
        store.connection.execute("PRAGMA cache_size = -1000000")
        store.connection.execute("PRAGMA synchronous = OFF")
        store.reserve.checkpoint_bytes = 1 << 40  # No commit but those below.
        for first in range(0, key_count, KEYS_PER_COMMIT):
            indices = range(first, min(first + KEYS_PER_COMMIT, key_count))
            for key in sorted(
                (f"tenant/dialogue-{index:016x}" for index in indices), key=get_bucket
            ):
                store.put_head(key, PURGED_HEAD)
            store.commit()


def read_resident_mib():
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def measure_start(directory):
    log_file, initial_mib = create_log_file(directory), read_resident_mib()
    start, start_cpu = time.perf_counter(), time.process_time()
    store = log_file.open_store()
    OPEN_STORES.append(store)
    wall_s, cpu_s = time.perf_counter() - start, time.process_time() - start_cpu
    memory_mib, latencies_ms = read_resident_mib() - initial_mib, []
    for _ in range(APPEND_COUNT):
        start = time.perf_counter()
        write_payload(store, f"tenant/{os.urandom(8).hex()}", os.urandom(2000))
        store.commit()
        latencies_ms.append(1000 * (time.perf_counter() - start))
    return (
        f"start {wall_s:.2f} s (CPU {cpu_s:.2f} s), {memory_mib} MiB, "
        f"append p50 {np.median(latencies_ms):.2f} ms, p99 {np.percentile(latencies_ms, 99):.2f} ms"
    )


def run_in_new_process(function, *arguments):
    with ProcessPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, nargs="+", default=[100_000, 1_000_000, 10_000_000])
    for key_count in parser.parse_args().keys:
        with tempfile.TemporaryDirectory() as directory:
            run_in_new_process(fill_log, Path(directory), key_count)
            for _ in range(START_COUNT):
                figures = run_in_new_process(measure_start, Path(directory))
                print(f"{key_count} keys: {figures}", flush=True)


if __name__ == "__main__":
    main()
