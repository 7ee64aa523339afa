"""Starts every node of dunmere.toml at once, with one core each, and times them until ready.

    taskset -c 0-27 python -m benchmarks.simultaneous_start [--nodes-per-site N] [--timeout S]

Each node needs about 0.4 GB of memory.
"""

import argparse
import json
import os
import time
from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from stickymoe.cluster import local
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.process import interrupt_on_stop_signals, raise_open_file_limit
from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError

TOPOLOGY_FILE = Path(__file__).parents[1] / "scenarios" / "dunmere.toml"
IDLE_WINDOW_S = 10


def read_cpu_seconds(cluster):
    paths = (Path(f"/proc/{node.pid}/stat") for node in cluster.nodes.values())
    fields = (path.read_text().rpartition(")")[2].split() for path in paths if path.exists())
    return sum(int(item[11]) + int(item[12]) for item in fields) / os.sysconf("SC_CLK_TCK")


def count_log_messages(cluster):
    counts = Counter()
    for path in cluster.directory.root.rglob("*.log"):
        lines = (line for line in path.read_text().splitlines() if line.startswith("{"))
        counts.update(json.loads(line)["message"] for line in lines)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes-per-site", type=int, default=4)
    parser.add_argument("--timeout", type=float, default=240)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    options = parser.parse_args()
    interrupt_on_stop_signals()
    raise_open_file_limit()
    topology = load_topology(TOPOLOGY_FILE)
    fields = {"node_count": options.nodes_per_site, "cores_per_node": 1, "kv_memory_mib": 64}
    sites = tuple(replace(site, kv_disk_mib=64, **fields) for site in topology.sites)
    local.READY_TIMEOUT_S = options.timeout
    with local.open_temporary_cluster(replace(topology, sites=sites), options.base_port) as cluster:
        start_s = time.monotonic()
        try:
            cluster.start_cluster()
        except UsageError as error:
            print(error)
        duration_s, start_cpu_s = time.monotonic() - start_s, read_cpu_seconds(cluster)
        time.sleep(IDLE_WINDOW_S)
        core_count = (read_cpu_seconds(cluster) - start_cpu_s) / IDLE_WINDOW_S
        print(dict(count_log_messages(cluster).most_common(10)))
        print(f"{duration_s:.0f} s and {start_cpu_s:.0f} core-s; then {core_count:.1f} busy cores")


if __name__ == "__main__":
    main()
