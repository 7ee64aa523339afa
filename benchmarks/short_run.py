"""A load test of about five minutes, for comparing two commits at one load.

Starts a fresh cluster, runs the standard workload with a short window, stops the cluster, and
prints the headline last. Unknown options go to `stickymoe bench` and override the defaults here.

    python benchmarks/short_run.py [--topology FILE] [--dialogues-per-core N] [--output FILE]
"""

import argparse
import sys
from pathlib import Path

from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import build_command, interrupt_on_stop_signals, run_child
from stickymoe.config.topology import load_topology
from stickymoe.errors import UsageError

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
BENCH_DEFAULTS = (
    f"--workload={SCENARIO_DIRECTORY / 'standard-workload.toml'}",
    "--lead-in=45",
    "--duration=90",
    "--drain=10",
    "--verify-fraction=0.05",
)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--topology", type=Path, default=SCENARIO_DIRECTORY / "two-metros.toml")
    parser.add_argument("--dialogues-per-core", type=float, default=60)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    arguments, bench_arguments = parser.parse_known_args()
    topology = load_topology(arguments.topology)
    core_count = sum(site.node_count * site.cores_per_node for site in topology.sites)
    interrupt_on_stop_signals()
    with open_temporary_cluster(topology, arguments.base_port) as cluster:
        cluster.start_cluster()
        command = build_command(
            "bench",
            f"--cluster={cluster.directory.cluster_file}",
            f"--dialogues={round(arguments.dialogues_per_core * core_count)}",
            *BENCH_DEFAULTS,
            *bench_arguments,
        )
        return run_child(command)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UsageError as error:
        sys.exit(f"error: {error}")
