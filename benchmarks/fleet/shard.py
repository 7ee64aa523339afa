"""Runs one generator's share of several loads on one population, and audits it at the end.

Each step's result is saved when the step ends, and again after the audit.
"""

import argparse
import asyncio
import dataclasses
import json
import lzma
import sys
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import uvloop

from benchmarks.fleet.machine import FAULT_ACTIONS, FAULT_PREFIX
from stickymoe.bench.conversations import Api
from stickymoe.bench.load.recorder import Window
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import build_step_report
from stickymoe.bench.report.summary import format_outcomes
from stickymoe.bench.results import FaultEvent, RunResult
from stickymoe.bench.runner import open_population
from stickymoe.bench.workload import load_workload
from stickymoe.errors import UsageError

SAVED_DECIMAL_COUNT = 4


class Step(NamedTuple):
    workload_path: Path
    dialogue_count: int
    duration_s: float | None


def parse_step(text: str) -> Step:
    path, count, duration = [*text.split(","), ""][:3]
    return Step(Path(path), int(count), float(duration) if duration else None)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout_path", type=Path)
    parser.add_argument("machine_index", type=int)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("steps", nargs="+", type=parse_step, metavar="WORKLOAD,DIALOGUES[,SECONDS]")
    parser.add_argument("--api", choices=get_args(Api), default="dialogue")
    parser.add_argument("--no-resume", action="store_true", help="for a build that cannot resume")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--lead-in", type=float)
    parser.add_argument("--drain", type=float)
    parser.add_argument("--verify-fraction", type=float)
    parser.add_argument("--step-timeout", type=float, default=1800, help="also of the audit")
    return parser.parse_args()


def print_faults(window: Window, faults: list[FaultEvent]) -> None:
    for fault in faults:
        times = (f"{window.start_unix_s + time_s:.1f}" for time_s in (fault.start_s, fault.end_s))
        print(f"{FAULT_PREFIX}fault {fault.site} {fault.action}", *times)


def save_result(run: RunResult, path: Path) -> None:
    """Rounding the turns' times halves the file."""
    for turn in (turn for process in run.steps[0].processes for turn in process.turns):
        for name, value in msgspec.structs.asdict(turn).items():
            if isinstance(value, float):
                setattr(turn, name, round(float(value), SAVED_DECIMAL_COUNT))
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(lzma.compress(msgspec.json.encode(run), preset=2))
    temporary_path.replace(path)


async def run_steps(arguments: argparse.Namespace) -> None:
    layout, steps = json.loads(arguments.layout_path.read_text()), arguments.steps
    shard_index = layout["machines"][arguments.machine_index]["shard_index"]
    workloads = [load_workload(step.workload_path) for step in steps]
    for fault in (fault for workload in workloads for fault in workload.faults):
        if fault.action not in FAULT_ACTIONS:
            raise UsageError(f"fault action={fault.action!r} is not one of {FAULT_ACTIONS}")
    options = BenchOptions(
        cluster_path=arguments.cluster_directory / "cluster.json",
        workload_path=steps[0].workload_path,
        seed=arguments.seed,
        lead_in_s=arguments.lead_in,
        drain_s=arguments.drain,
        verify_fraction=arguments.verify_fraction,
        shard_index=shard_index,
        shard_count=layout["shard_count"],
        barrier_address=tuple(layout["barrier"]),
        external_faults=True,
        api=arguments.api,
        resumes_streams=not arguments.no_resume,
        history_templates=layout["history_templates"],
    )
    peak_count, runs = max(step.dialogue_count for step in steps), {}
    async with open_population(options, workloads[0], peak_count) as population:
        for index, (step, workload) in enumerate(zip(steps, workloads, strict=True)):
            step_options = dataclasses.replace(
                options, workload_path=step.workload_path, duration_s=step.duration_s
            )
            async with asyncio.timeout(arguments.step_timeout):
                run = await population.start_run(step_options, workload)
                run.steps.append(await population.run_step(step.dialogue_count, print_faults))
            path = arguments.output_directory / f"step-{index}-shard-{shard_index}.json.xz"
            save_result(runs.setdefault(path, run), path)
            report = build_step_report(run.description, run.steps[0])
            print(f"Step {index}, this shard: {format_outcomes(report)}")
        async with asyncio.timeout(arguments.step_timeout):
            await population.audit_runs(peak_count)
    for path, run in runs.items():
        save_result(run, path)
    print(f"Verified {run.audit.verified_turns} turns: {len(run.audit.violations)} violations")


if __name__ == "__main__":
    try:
        uvloop.run(run_steps(parse_arguments()))
    except UsageError as error:
        sys.exit(f"error: {error}")
    except TimeoutError:
        sys.exit("error: --step-timeout expired")
