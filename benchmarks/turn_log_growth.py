"""Measures how one replica's start time, memory and append latency grow with its keys.

    python -m benchmarks.turn_log_growth --keys 100000 1000000 10000000

The keys are tombstones, which take 130 bytes of disk each. Each start runs in a new process.
"""

import argparse
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.turn_log.core.records import PURGED_HEAD, compute_head_checksum
from stickymoe.turn_log.core.shard_map import get_bucket
from tests.support.log_stores import create_log_file, write_payload

APPEND_COUNT = 500
KEYS_PER_COMMIT = 1_000_000


def fill_log(directory, key_count):
    encoded_head = msgspec.msgpack.encode(PURGED_HEAD)
    with closing(create_log_file(directory).open_store()) as store:
        store.connection.execute("PRAGMA cache_size = -1000000")
        for first in range(0, key_count, KEYS_PER_COMMIT):
            indices = range(first, min(first + KEYS_PER_COMMIT, key_count))
            keys = (f"tenant/dialogue-{index:016x}" for index in indices)
            store.connection.executemany(
                "INSERT INTO heads VALUES (NULL, ?, ?, ?, ?)",
                (
                    (get_bucket(key), key, encoded_head, compute_head_checksum(key, PURGED_HEAD))
                    for key in keys
                ),
            )
            store.connection.commit()


def read_resident_mib():
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def measure_start(directory):
    log_file, initial_mib = create_log_file(directory), read_resident_mib()
    start, start_cpu = time.perf_counter(), time.process_time()
    store = log_file.open_store()
    wall_s, cpu_s = time.perf_counter() - start, time.process_time() - start_cpu
    memory_mib, latencies_ms = read_resident_mib() - initial_mib, []
    for _ in range(APPEND_COUNT):
        start = time.perf_counter()
        write_payload(store, f"tenant/{os.urandom(8).hex()}", os.urandom(2000))
        store.commit()
        latencies_ms.append(1000 * (time.perf_counter() - start))
    log_file.close_store(store)
    return (
        f"start {wall_s:.2f} s (CPU {cpu_s:.2f} s), {memory_mib} MiB, "
        f"p50 append {np.median(latencies_ms):.2f} ms"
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
            for label in ("a crash", "a clean stop"):
                figures = run_in_new_process(measure_start, Path(directory))
                print(f"{key_count} keys, after {label}: {figures}", flush=True)


if __name__ == "__main__":
    main()
