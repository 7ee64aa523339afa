"""Run several workloads on one population of dialogues, and audit all of them at the end.

    python -m benchmarks.workload_sequence --cluster FILE --output-directory reports <<EOF
    scenarios/standard-workload.toml 3480
    scenarios/site-loss-workload.toml 2784 --drain 30
    EOF

Each line of stdin is `WORKLOAD DIALOGUES [--duration S] [--lead-in S] [--drain S]`. It is read when
the previous run has ended, and an empty line ends the sequence. A run's report and raw result are
written as soon as it ends, and again after the audit. The first workload's seed determines the
dialogues; a later seed selects only topic shifts, burst sites and fault targets.
"""

import argparse
import asyncio
import shlex
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

import msgspec
import uvloop

from benchmarks.policies.placement_monitor import PlacementMonitor
from stickymoe.bench.load.faults import revert_faults_on_stop_signals
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import Report, build_report
from stickymoe.bench.report.output import write_report
from stickymoe.bench.report.summary import format_conclusion, format_step, list_details
from stickymoe.bench.results import RunResult
from stickymoe.bench.runner import Population, open_population
from stickymoe.bench.workload import Workload, load_workload
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.node_config import load_node_config
from stickymoe.errors import UsageError


@dataclass
class RunRequest:
    options: BenchOptions
    workload: Workload
    dialogue_count: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json of `up`")
    parser.add_argument("--output-directory", type=Path, default=Path("reports"))
    parser.add_argument("--seed", type=int, help="replaces the seed in the first workload's file")
    parser.add_argument("--verify-fraction", type=float, help="default: every reply")
    parser.add_argument("--processes", type=int, help="default: one per 1,000 of the first run")
    parser.add_argument("--history-concurrency", type=int, help="default: two per server core")
    parser.add_argument("--external-faults", action="store_true", help="as in `stickymoe bench`")
    return parser.parse_args()


def parse_request(line: str, arguments: argparse.Namespace) -> RunRequest:
    parser = argparse.ArgumentParser(prog="", add_help=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("dialogues", type=int)
    for name in "--duration", "--lead-in", "--drain":
        parser.add_argument(name, type=float)
    fields = parser.parse_args(shlex.split(line))
    options = BenchOptions(
        cluster_path=arguments.cluster,
        workload_path=fields.workload,
        duration_s=fields.duration,
        lead_in_s=fields.lead_in,
        drain_s=fields.drain,
        verify_fraction=arguments.verify_fraction,
        process_count=arguments.processes,
        history_concurrency=arguments.history_concurrency,
        external_faults=arguments.external_faults,
    )
    return RunRequest(options, load_workload(fields.workload), fields.dialogues)


def read_requests(arguments: argparse.Namespace) -> Iterator[RunRequest]:
    """Skip invalid lines: exiting would discard the loaded population."""
    while line := sys.stdin.readline().strip():
        try:
            yield parse_request(line, arguments)
        except (UsageError, ValueError, SystemExit) as error:
            print(f"Skipped {line!r}: {error}", file=sys.stderr, flush=True)


def write_results(run: RunResult, report_path: Path) -> Report:
    report_path.with_suffix(".raw.json").write_bytes(msgspec.json.encode(run))
    report = build_report(run)
    write_report(report, report_path)
    return report


def create_placement_monitor(cluster_path: Path) -> PlacementMonitor:
    config_path = ClusterDirectory(cluster_path.parent).list_config_files()[0]
    return PlacementMonitor(load_node_config(config_path).topology, load_cluster_file(cluster_path))


async def measure_run(population: Population, request: RunRequest, report_path: Path) -> RunResult:
    run = await population.start_run(request.options, request.workload)
    monitor = create_placement_monitor(request.options.cluster_path)
    monitor_task = asyncio.create_task(monitor.sample_sites())
    try:
        run.steps.append(await population.run_step(request.dialogue_count))
    finally:
        monitor_task.cancel()
    if count := monitor.counts["samples_over_limit"]:
        run.warnings.append(f"a site exceeded its expert limits in {count} samples")
    report = write_results(run, report_path)
    lines = format_step(report), *list_details(report), f"placement: {dict(monitor.counts)}"
    print(f"Wrote {report_path}", *lines, sep="\n  ", flush=True)
    return run


async def run_sequence(arguments: argparse.Namespace) -> bool:
    """Return whether the audit found no violation."""
    requests = read_requests(arguments)
    if (first := next(requests, None)) is None:
        raise UsageError("stdin has no line of the form WORKLOAD DIALOGUES")
    if arguments.seed is not None:
        first.workload = msgspec.structs.replace(first.workload, seed=arguments.seed)
    runs: dict[Path, RunResult] = {}
    async with open_population(first.options, first.workload, first.dialogue_count) as population:
        for index, request in enumerate(chain([first], requests), 1):
            path = arguments.output_directory / f"{index}-{request.options.workload_path.stem}.json"
            try:
                runs[path] = await measure_run(population, request, path)
            except UsageError as error:
                print(f"Skipped {path}: {error}", file=sys.stderr, flush=True)
        if not runs:
            raise UsageError("no run has ended")
        await population.audit_runs(min(run.steps[0].dialogue_count for run in runs.values()))
    for path, run in runs.items():
        print(f"Wrote {path}", format_conclusion(write_results(run, path)), sep="\n")
    return not any(run.audit.violations for run in runs.values())


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    revert_faults_on_stop_signals()
    return 0 if uvloop.run(run_sequence(arguments)) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except UsageError as error:
        sys.exit(f"error: {error}")
