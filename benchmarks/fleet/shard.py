"""Runs one generator's share of some loads, or of the audit, and saves its dialogues at the exit.

The next invocation continues those dialogues. A step's result is saved when the step ends.
SIGTERM ends a drain early; in any other phase it ends the process, and loses a running window.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import uvloop

from benchmarks.fleet.machine import FAULT_ACTIONS, FAULT_PREFIX, READ_BACK_PREFIX
from benchmarks.fleet.result_files import save_result, write_atomically
from stickymoe.bench.conversations import Api
from stickymoe.bench.load.coordinator import Coordinator
from stickymoe.bench.load.recorder import Window
from stickymoe.bench.options import MIN_VERIFY_FRACTION, BenchOptions
from stickymoe.bench.report.json_report import build_step_report
from stickymoe.bench.report.number_format import format_percentiles
from stickymoe.bench.report.summary import format_outcomes
from stickymoe.bench.results import Audit, FaultEvent
from stickymoe.bench.runner import Population, open_population
from stickymoe.bench.verification import read_dialogues, verify_dialogues
from stickymoe.bench.workload import Workload, load_workload
from stickymoe.errors import UsageError
from stickymoe.model.registry import load_model

SIGNAL_DEBOUNCE_S = 1.0
STEP_METAVAR = "WORKLOAD,DIALOGUES[,SECONDS[,LEAD_IN[,DRAIN]]]"


class Step(NamedTuple):
    workload_path: Path
    dialogue_count: int
    duration_s: float | None = None
    lead_in_s: float | None = None
    drain_s: float | None = None


def parse_step(text: str) -> Step:
    path, count, *times = text.split(",")
    return Step(Path(path), int(count), *(float(value) if value else None for value in times))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout_path", type=Path)
    parser.add_argument("machine_index", type=int)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("settings", type=json.loads, help="see `Machine.load`")
    parser.add_argument("steps", nargs="*", type=parse_step, metavar=STEP_METAVAR)
    parser.add_argument("--history-only", action="store_true")
    parser.add_argument("--shorten-interrupted-turns", action="store_true")
    parser.add_argument("--audit", action="store_true")
    parser.add_argument("--api", choices=get_args(Api), default="dialogue")
    parser.add_argument("--no-resume", action="store_true", help="for a build that cannot resume")
    parser.add_argument("--lead-in", type=float)
    parser.add_argument("--drain", type=float)
    parser.add_argument("--history-concurrency", type=int, help="over all shards")
    parser.add_argument("--verify-fraction", type=float, default=MIN_VERIFY_FRACTION)
    parser.add_argument("--step-timeout", type=float, default=1800, help="also of the audit")
    return parser.parse_intermixed_args()


def print_faults(window: Window, faults: list[FaultEvent]) -> None:
    for fault in faults:
        times = (f"{window.start_unix_s + time_s:.1f}" for time_s in (fault.start_s, fault.end_s))
        print(f"{FAULT_PREFIX}fault {fault.site} {fault.action}", *times)
    print(f"The window lasts from {window.start_unix_s:.0f} for {window.duration_s:g} s")


def create_options(arguments: argparse.Namespace, workload_path: Path) -> BenchOptions:
    layout, settings = json.loads(arguments.layout_path.read_text()), arguments.settings
    generators = settings["generators"]
    return BenchOptions(
        cluster_path=arguments.cluster_directory / "cluster.json",
        workload_path=workload_path,
        seed=settings["seed"],
        run_id=settings["run_id"],
        lead_in_s=arguments.lead_in,
        drain_s=arguments.drain,
        process_count=settings["processes"] or max(1, len(os.sched_getaffinity(0)) // 2),
        history_concurrency=arguments.history_concurrency,
        shard_index=generators.index(arguments.machine_index),
        shard_count=len(generators),
        barrier_address=(layout["machines"][generators[0]]["host"], layout["barrier_port"]),
        tolerates_shard_failures=True,
        external_faults=True,
        shortens_interrupted_turns=arguments.shorten_interrupted_turns,
        api=arguments.api,
        resumes_streams=not arguments.no_resume,
        history_templates=layout["history_templates"],
    )


def handle_interrupts(coordinator: Coordinator) -> None:
    task, last_time = asyncio.current_task(), 0.0

    def interrupt_phase() -> None:
        nonlocal last_time
        # `timeout` sends each signal to its child, and again to its process group.
        if time.monotonic() - last_time > SIGNAL_DEBOUNCE_S and not coordinator.end_drain():
            task.cancel()
        last_time = time.monotonic()

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, interrupt_phase)


async def run_step(
    population: Population, options: BenchOptions, step: Step, workload: Workload, directory: Path
) -> None:
    overrides = {name: value for name, value in step._asdict().items() if value is not None}
    del overrides["dialogue_count"]
    options = dataclasses.replace(options, **overrides)
    is_continued = options.run_id is None or any(directory.glob("step-*"))
    run = await population.start_run(options, workload)
    run.steps.append(await population.run_step(step.dialogue_count, print_faults))
    deviations = options.list_deviations(workload, step.dialogue_count)
    deviations += ["the drain was interrupted"] * population.coordinator.was_drain_ended
    if options.shortens_interrupted_turns and is_continued:
        deviations.append("the previous load's interrupted turns were shortened")
    run.description = msgspec.structs.replace(
        run.description, contract_deviations=(*deviations, *population.cluster_deviations)
    )
    start_s = run.steps[0].start_unix_s
    save_result(run, directory / f"step-{start_s:.1f}-shard-{options.shard_index}.xz")
    report = build_step_report(run.description, run.steps[0])
    print(
        f"{step.workload_path.stem}: {format_outcomes(report)} | "
        f"ttft {format_percentiles(report.ttft_ms)} | "
        f"lag {report.generator.loop_lag_p99_ms:.0f} ms, "
        f"steal {report.generator.steal_fraction:.0%}, CPU {report.generator.cpu_utilization:.0%}"
    )


def save_audit(arguments: argparse.Namespace, shard_index: int, audit: Audit) -> None:
    document = {"verify_fraction": arguments.verify_fraction, "audit": audit}
    path = arguments.output_directory / f"audit-{shard_index}.json"
    write_atomically(path, msgspec.json.encode(document))


async def run_shard(arguments: argparse.Namespace) -> None:
    steps, state_directory = arguments.steps, arguments.state_directory
    workloads = [load_workload(step.workload_path) for step in steps]
    for fault in (fault for workload in workloads for fault in workload.faults):
        if fault.action not in FAULT_ACTIONS:
            raise UsageError(f"fault action={fault.action!r} is not one of {FAULT_ACTIONS}")
    if not (first_paths := list(state_directory.glob("workload.*"))):
        if not steps:
            raise UsageError("this machine has no dialogues: run `load` with a workload first")
        path = steps[0].workload_path
        first_paths = [shutil.copy(path, state_directory / f"workload{path.suffix}")]
    options = create_options(arguments, first_paths[0])
    sample_directory = state_directory / "sample"
    sample_directory.mkdir(exist_ok=True)
    async with open_population(options, load_workload(first_paths[0]), 1) as population:
        coordinator = population.coordinator
        await coordinator.restore_state(state_directory)
        handle_interrupts(coordinator)
        try:
            for step, workload in zip(steps, workloads, strict=True):
                async with asyncio.timeout(arguments.step_timeout):
                    if arguments.history_only:
                        await coordinator.load_history(step.dialogue_count)
                    else:
                        directory = arguments.output_directory
                        await run_step(population, options, step, workload, directory)
            if not arguments.audit:
                return
            start_time = time.monotonic()
            async with asyncio.timeout(arguments.step_timeout):
                audit = await coordinator.check_histories(
                    arguments.verify_fraction, sample_directory
                )
        finally:
            await coordinator.save_state(state_directory)
    save_audit(arguments, options.shard_index, audit)
    print(
        f"{READ_BACK_PREFIX}{audit.checked_dialogues} histories in "
        f"{time.monotonic() - start_time:.0f} s, {len(audit.violations)} violations"
    )
    model = load_model(json.loads(arguments.layout_path.read_text())["model"])
    dialogues = read_dialogues(sample_directory.iterdir())
    async with asyncio.timeout(arguments.step_timeout):
        audit += await verify_dialogues(model, dialogues, audit.sampled_turns)
    save_audit(arguments, options.shard_index, audit)
    print(f"Verified {audit.verified_turns} turns: {len(audit.violations)} violations")


if __name__ == "__main__":
    try:
        with contextlib.suppress(asyncio.CancelledError):
            uvloop.run(run_shard(parse_arguments()))
    except UsageError as error:
        sys.exit(f"error: {error}")
    except TimeoutError:
        sys.exit("error: --step-timeout expired")
