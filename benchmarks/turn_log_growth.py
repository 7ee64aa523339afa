"""Measures how one replica's start time, memory and append latency grow with its keys.

    python -m benchmarks.turn_log_growth --keys 100000 1000000 10000000

The keys are tombstones, which take 190 bytes of disk each. Each start runs in a new process, and
follows a crash: no process closes the file.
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

APPEND_COUNT = 2000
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


def time_append(store):
    start = time.perf_counter()
    write_payload(store, f"tenant/dialogue-{os.urandom(8).hex()}", os.urandom(2000))
    store.commit()
    return 1000 * (time.perf_counter() - start)


def measure_start(directory):
    """The start includes the first write, and the memory is that after APPEND_COUNT more."""
    log_file, initial_mib = create_log_file(directory), read_resident_mib()
    start, start_cpu = time.perf_counter(), time.process_time()
    OPEN_STORES.append(store := log_file.open_store())
    time_append(store)
    wall_s, cpu_s = time.perf_counter() - start, time.process_time() - start_cpu
    for _ in range(APPEND_COUNT):
        time_append(store)
    return f"start {wall_s:.2f} s (CPU {cpu_s:.2f} s), {read_resident_mib() - initial_mib} MiB"


def measure_appends(directories):
    """The files alternate, because a disk's latency changes from one second to the next."""
    OPEN_STORES.extend(create_log_file(directory).open_store() for directory in directories)
    latencies_ms = [list(map(time_append, OPEN_STORES)) for _ in range(APPEND_COUNT)]
    return np.percentile(latencies_ms, [50, 99], axis=0).T


def run_in_new_process(function, *arguments):
    with ProcessPoolExecutor(1) as executor:
        return executor.submit(function, *arguments).result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, nargs="+", default=[100_000, 1_000_000, 10_000_000])
    parser.add_argument("--directory", type=Path, help="Keeps the files, and reuses them.")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        directories = {count: Path(options.directory or root, str(count)) for count in options.keys}
        for key_count, directory in directories.items():
            if not directory.exists():
                directory.mkdir(parents=True)
                run_in_new_process(fill_log, directory, key_count)
        for _ in range(START_COUNT):
            latencies_ms = run_in_new_process(measure_appends, list(directories.values()))
            for key_count, (p50, p99) in zip(directories, latencies_ms, strict=True):
                figures = run_in_new_process(measure_start, directories[key_count])
                print(f"{key_count} keys: {figures}, append p50 {p50:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    main()
