"""Run a workload on a variant of a topology, with every reply verified and expert limits sampled.

    python -m benchmarks.policies eplb+immediate --load 60 90 120 --output eplb.json
    python -m benchmarks.policies naive --workload scenarios/hot-experts-workload.toml

Loads are in dialogues per core. Each one is measured, also after one has missed the SLO.
"""

import argparse
import asyncio
import contextlib
import sys
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import uvloop

from benchmarks.policies.placement_monitor import PlacementMonitor
from benchmarks.policies.summary import format_costs, format_fault, format_turn_times
from benchmarks.policies.variants import VARIANTS, apply_variants
from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import StepReport, build_report
from stickymoe.bench.report.output import prepare_output_path, write_report
from stickymoe.bench.report.summary import format_conclusion, format_step
from stickymoe.bench.results import RunResult
from stickymoe.bench.runner import run_benchmark
from stickymoe.bench.workload import load_workload
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.topology import Topology, load_topology
from stickymoe.errors import UsageError

SCENARIOS = Path(__file__).parents[2] / "scenarios"


@dataclass(frozen=True)
class LoadSweep(LoadSteps):
    dialogue_counts: tuple[int, ...] = ()

    def choose_next_load(self, is_met_by_load: Mapping[int, bool]) -> int | None:
        return next((count for count in self.dialogue_counts if count not in is_met_by_load), None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("variants", help=f"joined by '+': {', '.join(VARIANTS)}")
    parser.add_argument("--topology", type=Path, default=SCENARIOS / "two-metros.toml")
    parser.add_argument("--workload", type=Path, default=SCENARIOS / "standard-workload.toml")
    parser.add_argument("--load", type=float, nargs="+", default=[120])
    parser.add_argument("--duration", type=float, help="default: the workload's")
    parser.add_argument("--lead-in", type=float, help="default: 60 s")
    parser.add_argument("--drain", type=float, help="default: until the measured turns end")
    parser.add_argument("--seed", type=int, help="default: the workload's")
    parser.add_argument("--verify-fraction", type=float, help="default: every reply")
    parser.add_argument("--output", type=Path, default=Path("report.json"))
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    parser.add_argument("--cluster", type=Path, help="a cluster.json that runs this variant")
    return parser.parse_args()


@contextlib.contextmanager
def open_cluster(arguments: argparse.Namespace, topology: Topology) -> Iterator[Path]:
    """Yield the path of a running cluster's cluster.json."""
    if arguments.cluster:
        yield arguments.cluster
        return
    with open_temporary_cluster(topology, arguments.base_port) as cluster:
        cluster.start_cluster()
        yield cluster.directory.cluster_file


def create_load_steps(arguments: argparse.Namespace, topology: Topology) -> LoadSteps:
    core_count = sum(site.node_count * site.cores_per_node for site in topology.sites)
    counts = tuple(round(load * core_count) for load in arguments.load)
    return LoadSweep(counts[0], max(counts), dialogue_counts=counts)


def print_step(run: RunResult, step: StepReport) -> None:
    result, duration_s = run.steps[-1], run.description.duration_s
    lines = [format_step(step), format_costs(step), format_turn_times(result, duration_s)]
    lines += [format_fault(result, fault, duration_s) for fault in result.faults]
    print(*lines, sep="\n", flush=True)


async def measure_cluster(
    arguments: argparse.Namespace, topology: Topology, cluster_path: Path
) -> bool:
    """Return whether the run had no violation, and no site over its limits."""
    options = BenchOptions(
        cluster_path=cluster_path,
        workload_path=arguments.workload,
        duration_s=arguments.duration,
        lead_in_s=arguments.lead_in,
        drain_s=arguments.drain,
        seed=arguments.seed,
        verify_fraction=arguments.verify_fraction,
    )
    workload, load_steps = load_workload(arguments.workload), create_load_steps(arguments, topology)
    monitor = PlacementMonitor(topology, load_cluster_file(cluster_path))
    monitor_task = asyncio.create_task(monitor.sample_sites())
    report = build_report(await run_benchmark(options, workload, load_steps, print_step))
    write_report(report, arguments.output)
    monitor_task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await monitor_task
    print(f"Placement: {dict(monitor.counts)}", format_conclusion(report), sep="\n")
    return not report.violations and not monitor.counts["samples_over_limit"]


def main() -> int:
    arguments = parse_arguments()
    topology = apply_variants(load_topology(arguments.topology), arguments.variants)
    prepare_output_path(arguments.output)
    interrupt_on_stop_signals()
    with open_cluster(arguments, topology) as cluster_path:
        return 0 if uvloop.run(measure_cluster(arguments, topology, cluster_path)) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UsageError as error:
        sys.exit(f"error: {error}")
