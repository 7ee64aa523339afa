"""Prints the CPU use, TCP connections and sent payload bytes of node processes on this machine.

    python -m benchmarks.scaling.idle_cost PID...

Each output line is one node, as JSON. Needs `ss` from iproute2.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

MEASURED_S = 30


class Sample(NamedTuple):
    cpu_ns: int
    sent_bytes: Counter[str]
    """By connection, so that one that closes between two samples subtracts nothing."""


def read_samples(pids: list[str]) -> list[Sample]:
    command = ["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"]
    sockets = subprocess.check_output(command, text=True, timeout=60).splitlines()
    samples = []
    for pid in pids:
        sent_bytes: Counter[str] = Counter()
        for line in sockets:
            if f"pid={pid}," in line:
                addresses = " ".join(line.split()[3:5])
                sent_bytes[addresses] = sum(map(int, re.findall(r"bytes_sent:(\d+)", line)))
        schedstats = Path("/proc", pid, "task").glob("*/schedstat")
        cpu_ns = sum(int(path.read_text().split()[0]) for path in schedstats)
        samples.append(Sample(cpu_ns, sent_bytes))
    return samples


def print_costs(pids: list[str]) -> None:
    first_samples = read_samples(pids)
    time.sleep(MEASURED_S)
    for first, last in zip(first_samples, read_samples(pids), strict=True):
        cost = {
            "cpu_percent": round((last.cpu_ns - first.cpu_ns) / MEASURED_S / 1e7, 2),
            "connections": len(last.sent_bytes),
            "sent_bytes_per_s": round((last.sent_bytes - first.sent_bytes).total() / MEASURED_S),
        }
        print(json.dumps(cost))


if __name__ == "__main__":
    print_costs(sys.argv[1:])
