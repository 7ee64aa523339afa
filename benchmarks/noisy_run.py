"""A load test on one machine whose nodes are stalled as unselected virtual machines are.

    python -m benchmarks.noisy_run [--size small|large] [--dialogues-per-core N] [--seed N]

Starts a fresh cluster, loads the histories from templates, and prints where the time goes. The
small size needs 14 CPUs and the large one 26. Unknown options go to `stickymoe bench`, and override
the defaults here. See docs/load-testing.md.
"""

import argparse
import contextlib
import os
import sys
import time
from pathlib import Path

from stickymoe.bench.load.cpu_steal import steal_cpu_time
from stickymoe.bench.load.templates import prepare_templates
from stickymoe.bench.options import find_spare_cpu_ids
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import build_command, interrupt_on_stop_signals, run_child
from stickymoe.config.topology import load_topology
from stickymoe.engine.history_templates import ENABLING_VARIABLE
from stickymoe.errors import UsageError
from stickymoe.model.registry import load_model

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
# The topology, and the load at which 8a7cc97 is half good: on Zen 5, and on Zen 3, respectively.
SIZES = {"small": ("noisy-small-metro.toml", 115), "large": ("noisy-metro.toml", 50)}
BENCH_DEFAULTS = (
    f"--workload={SCENARIO_DIRECTORY / 'noisy-workload.toml'}",
    "--history-templates",
    "--lead-in=40",
    "--duration=120",
    "--drain=10",
    "--verify-fraction=0.01",
)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--topology", type=Path, help="replaces the topology of --size")
    parser.add_argument("--dialogues-per-core", type=float)
    parser.add_argument("--seed", type=int, default=1, help="of the workload and the stalls")
    parser.add_argument("--steal-scale", type=float, default=1.0, help="0 stalls no node")
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    return parser.parse_known_args()


def main() -> int:
    arguments, bench_arguments = parse_arguments()
    topology_name, default_load = SIZES[arguments.size]
    topology = load_topology(arguments.topology or SCENARIO_DIRECTORY / topology_name)
    core_count = sum(site.node_count * site.cores_per_node for site in topology.sites)
    prepare_templates(load_model(topology.model))
    if (cpu_count := len(os.sched_getaffinity(0))) < core_count + 2:
        raise UsageError(f"the topology needs {core_count + 2} CPUs, but {cpu_count} are allowed")
    os.environ[ENABLING_VARIABLE] = "1"
    interrupt_on_stop_signals()
    with (
        open_temporary_cluster(topology, arguments.base_port) as cluster,
        contextlib.ExitStack() as stack,
    ):
        cluster.start_cluster()
        bench_cpu_ids = os.sched_getaffinity(0)
        if arguments.steal_scale:
            # The thread that times the stalls inherits a CPU that the generator does not use.
            bench_cpu_ids.remove(timer_cpu_id := max(find_spare_cpu_ids(cluster.description)))
            os.sched_setaffinity(0, {timer_cpu_id})
            pids = [node.pid for node in cluster.nodes.values()]
            stalls = steal_cpu_time(pids, arguments.seed, arguments.steal_scale)
            stalled_s, start_time = stack.enter_context(stalls), time.monotonic()
            stack.callback(
                lambda: print(
                    "stalled:",
                    *(f"{value / (time.monotonic() - start_time):.0%}" for value in stalled_s),
                )
            )
        os.sched_setaffinity(0, bench_cpu_ids)
        command = build_command(
            "bench",
            f"--cluster={cluster.directory.cluster_file}",
            f"--dialogues={round((arguments.dialogues_per_core or default_load) * core_count)}",
            f"--seed={arguments.seed}",
            f"--output={cluster.directory.root / 'report.json'}",
            *BENCH_DEFAULTS,
            *bench_arguments,
        )
        return run_child(command)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UsageError as error:
        sys.exit(f"error: {error}")
