"""Samples the CPU time of a node's event loop, also on a real cluster. It imports no other module.

    python profiler.py record DIRECTORY serve node.json      instead of `stickymoe serve node.json`
    python profiler.py report [--last SECONDS] FILE...

The timer follows the main thread's own CPU time. `py-spy` reads a thread's state and its stack at
different times, and so misses most callbacks of a loop that wakes briefly.
"""

import argparse
import ctypes
import gc
import json
import os
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

SAMPLE_INTERVAL_NS = 4_000_000
"""Linux checks CPU timers at its tick, which is commonly 250 Hz."""
WRITE_INTERVAL_S = 2.0
_SIGEV_THREAD_ID = 4
_OUTSIDE_PYTHON = "uvloop, TLS and the kernel"
_RUNNER_FILES = ("asyncio/runners.py", "asyncio/base_events.py")


def start_sampling(path):
    """Append a line with the recent stacks and collections to `path`, every `WRITE_INTERVAL_S`."""
    stacks, written_s, collections = Counter(), time.monotonic(), []
    sampled_ns = time.thread_time_ns()

    def record_collection(phase, info):
        if phase == "start":
            collections.append([info["generation"], time.thread_time()])
        elif collections:
            collections[-1][1:] = time.thread_time() - collections[-1][1], info["collected"]

    def record_stack(_signal_number, frame):
        nonlocal written_s, sampled_ns
        previous_ns, sampled_ns = sampled_ns, time.thread_time_ns()
        names, is_entering = [], frame.f_lineno == frame.f_code.co_firstlineno
        while frame and not frame.f_code.co_filename.endswith(_RUNNER_FILES):
            code = frame.f_code
            names.append(f"{code.co_filename.rpartition('/')[2]}:{code.co_qualname}")
            frame = frame.f_back
        # A signal that arrives in C code is handled at the start of the next callback.
        is_outside = not names or (len(names) == 1 and is_entering)
        stacks[_OUTSIDE_PYTHON if is_outside else ";".join(reversed(names))] += (
            sampled_ns - previous_ns
        )
        if (elapsed_s := time.monotonic() - written_s) > WRITE_INTERVAL_S:
            written_s += elapsed_s  # First, because the next signal may interrupt this handler.
            row = [time.time(), elapsed_s, dict(stacks), collections.copy()]
            collections.clear()
            stacks.clear()
            with path.open("a") as file:
                print(json.dumps(row), file=file)

    gc.callbacks.append(record_collection)
    signal.signal(signal.SIGPROF, record_stack)
    signal.siginterrupt(signal.SIGPROF, False)
    libc, timer = ctypes.CDLL(None, use_errno=True), ctypes.c_void_p()
    event = (ctypes.c_int * 16)(0, 0, signal.SIGPROF, _SIGEV_THREAD_ID, threading.get_native_id())
    if libc.timer_create(time.CLOCK_THREAD_CPUTIME_ID, event, ctypes.byref(timer)):
        raise OSError(ctypes.get_errno(), "timer_create failed")
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(*[0, SAMPLE_INTERVAL_NS] * 2), None)


def print_report(paths, last_s, row_count):
    """Print the mean over `paths`, of the last `last_s` of each."""
    tables, duration_s = {name: Counter() for name in ("callback", "inclusive", "self")}, 0.0
    pauses = defaultdict(list)
    for path in paths:
        rows = list(map(json.loads, Path(path).read_text().splitlines()))
        for _, elapsed_s, stacks, collections in (r for r in rows if r[0] > rows[-1][0] - last_s):
            duration_s += elapsed_s
            for generation, *values in filter(lambda row: len(row) == 3, collections):
                pauses[generation].append(values)
            for stack, cpu_ns in stacks.items():
                names = stack.split(";")
                tables["callback"][names[0]] += cpu_ns
                tables["inclusive"].update(dict.fromkeys(names, cpu_ns))
                tables["self"][names[-1]] += cpu_ns
    for generation, rows in sorted(pauses.items()):
        times_s, counts = zip(*rows, strict=True)
        print(
            f"garbage collection {generation}: {len(rows)} in {duration_s:.0f} s, "
            f"mean {1000 * sum(times_s) / len(rows):.1f} ms, longest {1000 * max(times_s):.0f} ms, "
            f"{sum(counts) / duration_s:.0f} objects freed per s"
        )
    scale = 1e-6 / duration_s
    for title, table in tables.items():
        print(f"\nms/s, {title}: {tables['self'].total() * scale:.0f} in all")
        for name, cpu_ns in table.most_common(row_count):
            print(f"{cpu_ns * scale:6.1f} {name}")


def main():
    if sys.argv[1:2] == ["record"]:
        from stickymoe.cli.main import main as run_command

        start_sampling(Path(sys.argv[2]) / f"loop-{os.getpid()}.jsonl")
        del sys.argv[1:3]
        return run_command()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["report"])
    parser.add_argument("files", nargs="+")
    parser.add_argument("--last", type=float, default=60, help="seconds")
    parser.add_argument("--rows", type=int, default=50)
    options = parser.parse_args()
    return print_report(options.files, options.last, options.rows)


if __name__ == "__main__":
    main()
