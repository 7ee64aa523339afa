"""`stickymoe bench`, `capacity` and `bench-merge`: load tests against a running cluster."""

import enum
import math
import re
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from stickymoe.cli.options import DEFAULT_CLUSTER_FILE, ClusterFileOption
from stickymoe.cluster.addresses import MAX_PORT
from stickymoe.config.cluster_file import CLUSTER_FILE_NAME
from stickymoe.errors import UsageError

if TYPE_CHECKING:
    from stickymoe.bench.capacity import LoadSteps
    from stickymoe.bench.options import BenchOptions
    from stickymoe.bench.results import RunResult
    from stickymoe.bench.workload import Workload

MAX_DIALOGUES = 10_000_000
DEFAULT_OUTPUT = Path("bench-report.json")
EXPLORATORY_PANEL = "Exploratory runs (reported as not contract runs)"
SCALING_PANEL = "Processes and machines"


class ApiName(enum.StrEnum):
    DIALOGUE = "dialogue"
    CHAT = "chat"
    RESPONSES = "responses"


def _check_finite(value: float | None) -> float | None:
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value} is not a finite number")
    return value


def _create_number_option(
    name: str, help_text: str, panel: str | None = None, low: float = 1, high: float | None = None
) -> object:
    return typer.Option(
        name, help=help_text, rich_help_panel=panel, min=low, max=high, callback=_check_finite
    )


WorkloadOption = Annotated[
    Path,
    typer.Option(
        "--workload", metavar="FILE", help="A TOML workload, its name, or a .jsonl trace."
    ),
]
OutputOption = Annotated[
    Path,
    typer.Option(
        "--output", metavar="FILE", help="The JSON report. The HTML is written beside it."
    ),
]
ApiOption = Annotated[
    ApiName, typer.Option("--api", help="The dialogue API, or an OpenAI endpoint.")
]
ResumeOption = Annotated[
    bool, typer.Option("--resume/--no-resume", help="Continue a broken stream with Last-Event-ID.")
]
DurationOption = Annotated[
    float | None,
    _create_number_option("--duration", "Overrides duration_s.", EXPLORATORY_PANEL, 0.1, 1e7),
]
LeadInOption = Annotated[
    float | None,
    _create_number_option("--lead-in", "Seconds of lead-in instead of 60.", EXPLORATORY_PANEL, 0),
]
DrainOption = Annotated[
    float | None,
    _create_number_option(
        "--drain",
        "Wait up to this many seconds after the window, and judge running turns up to then.",
        EXPLORATORY_PANEL,
        0,
    ),
]
SeedOption = Annotated[
    int | None,
    _create_number_option("--seed", "Overrides the seed.", None, 0, (1 << 32) - 1),
]
VerifyOption = Annotated[
    float | None,
    _create_number_option(
        "--verify-fraction", "The share of dialogues to verify.", EXPLORATORY_PANEL, 0, 1
    ),
]
TemplatesOption = Annotated[
    bool,
    typer.Option(
        "--history-templates",
        help="Use histories whose KV the nodes have precomputed: see docs/load-testing.md.",
        rich_help_panel=EXPLORATORY_PANEL,
    ),
]
ProcessesOption = Annotated[
    int | None,
    _create_number_option(
        "--processes",
        "Generator processes. Default: one per 1,000 dialogues.",
        SCALING_PANEL,
        1,
        512,
    ),
]
ConcurrencyOption = Annotated[
    int | None,
    _create_number_option(
        "--history-concurrency",
        "Concurrent history loads. Default: two per server core.",
        SCALING_PANEL,
        high=100_000,
    ),
]


def run_bench(
    workload_path: WorkloadOption,
    cluster_path: ClusterFileOption = DEFAULT_CLUSTER_FILE,
    dialogue_count: Annotated[
        int | None,
        _create_number_option(
            "--dialogues", "Live dialogues. A trace is always replayed whole.", high=MAX_DIALOGUES
        ),
    ] = None,
    output_path: OutputOption = DEFAULT_OUTPUT,
    api: ApiOption = ApiName.DIALOGUE,
    resumes_streams: ResumeOption = True,
    duration_s: DurationOption = None,
    lead_in_s: LeadInOption = None,
    drain_s: DrainOption = None,
    seed: SeedOption = None,
    verify_fraction: VerifyOption = None,
    process_count: ProcessesOption = None,
    history_concurrency: ConcurrencyOption = None,
    history_templates: TemplatesOption = False,
    shard: Annotated[
        str,
        typer.Option(
            metavar="I/N",
            help="Run share I (from 0) of N, and write raw results for `bench-merge`.",
            rich_help_panel=SCALING_PANEL,
        ),
    ] = "0/1",
    barrier: Annotated[
        str | None,
        typer.Option(
            metavar="HOST:PORT",
            help="Shard 0 listens here, and starts all shards once they have loaded their history.",
            rich_help_panel=SCALING_PANEL,
        ),
    ] = None,
    start_at: Annotated[
        float | None,
        _create_number_option(
            "--start-at", "Start the lead-in at this Unix time instead.", SCALING_PANEL
        ),
    ] = None,
    external_faults: Annotated[
        bool,
        typer.Option(
            "--external-faults",
            help="Print each fault's site and time for another tool to apply.",
            rich_help_panel=SCALING_PANEL,
        ),
    ] = False,
) -> None:
    """Measure one load on a running cluster. Exits with 1 if a promise was violated."""
    from stickymoe.bench.capacity import LoadSteps
    from stickymoe.bench.options import BenchOptions
    from stickymoe.bench.workload import TraceWorkload, load_workload

    shard_index, shard_count = _parse_shard(shard, barrier, start_at)
    workload = load_workload(workload_path)
    if isinstance(workload, TraceWorkload):
        dialogue_count = len(workload.dialogues)
    elif dialogue_count is None:
        raise UsageError(f"--dialogues is required for the workload {workload_path}")
    options = BenchOptions(
        cluster_path=_resolve_cluster_path(cluster_path),
        workload_path=workload_path,
        duration_s=duration_s,
        lead_in_s=lead_in_s,
        drain_s=drain_s,
        seed=seed,
        verify_fraction=verify_fraction,
        process_count=process_count,
        history_concurrency=history_concurrency,
        history_templates=history_templates,
        api=api.value,
        resumes_streams=resumes_streams,
        shard_index=shard_index,
        shard_count=shard_count,
        barrier_address=None if barrier is None else _parse_barrier(barrier),
        start_at=start_at,
        external_faults=external_faults,
    )
    _execute_run(options, workload, LoadSteps.create_single(dialogue_count), output_path)


def search_capacity(
    workload_path: WorkloadOption,
    start: Annotated[int, _create_number_option("--start", "Dialogues of the first step.")],
    increment: Annotated[
        int | None,
        _create_number_option("--step", "Dialogues added per step. Default: a quarter of --start."),
    ] = None,
    maximum: Annotated[
        int, _create_number_option("--max", "The highest load to try.", high=MAX_DIALOGUES)
    ] = MAX_DIALOGUES,
    resolution: Annotated[
        int | None,
        _create_number_option("--resolution", "Bisect to this many dialogues. Default: --step."),
    ] = None,
    cluster_path: ClusterFileOption = DEFAULT_CLUSTER_FILE,
    output_path: OutputOption = DEFAULT_OUTPUT,
    api: ApiOption = ApiName.DIALOGUE,
    resumes_streams: ResumeOption = True,
    duration_s: DurationOption = None,
    lead_in_s: LeadInOption = None,
    drain_s: DrainOption = None,
    seed: SeedOption = None,
    verify_fraction: VerifyOption = None,
    process_count: ProcessesOption = None,
    history_concurrency: ConcurrencyOption = None,
    history_templates: TemplatesOption = False,
) -> None:
    """Raise the load on a running cluster in steps, until it misses the SLO."""
    from stickymoe.bench.capacity import LoadSteps
    from stickymoe.bench.options import BenchOptions
    from stickymoe.bench.workload import TraceWorkload, load_workload

    if start > maximum:
        raise UsageError(f"--start={start} is greater than --max={maximum}")
    workload = load_workload(workload_path)
    if isinstance(workload, TraceWorkload):
        raise UsageError(f"{workload_path} is a trace, whose load is fixed: use `stickymoe bench`")
    options = BenchOptions(
        cluster_path=_resolve_cluster_path(cluster_path),
        workload_path=workload_path,
        duration_s=duration_s,
        lead_in_s=lead_in_s,
        drain_s=drain_s,
        seed=seed,
        verify_fraction=verify_fraction,
        process_count=process_count,
        history_concurrency=history_concurrency,
        history_templates=history_templates,
        api=api.value,
        resumes_streams=resumes_streams,
    )
    increment = increment or math.ceil(start / 4)
    load_steps = LoadSteps(start, maximum, increment, resolution or increment)
    _execute_run(options, workload, load_steps, output_path)


def merge_shard_files(
    shard_paths: Annotated[list[Path], typer.Argument(metavar="SHARD_FILE...")],
    output_path: OutputOption = DEFAULT_OUTPUT,
) -> None:
    """Combine the outputs of `bench --shard` into one report."""
    from stickymoe.bench.report.output import prepare_output_path
    from stickymoe.bench.results import RunResult, merge_shards
    from stickymoe.config.files import load_file

    prepare_output_path(output_path)
    shards = [load_file(path, RunResult, "json") for path in shard_paths]
    _publish_report(merge_shards(shards), output_path)


def _resolve_cluster_path(path: Path) -> Path:
    return path / CLUSTER_FILE_NAME if path.is_dir() else path


def _parse_barrier(text: str) -> tuple[str, int]:
    match = re.fullmatch(r"\[?([\w.:-]+)]?:([1-9]\d{0,4})", text, re.ASCII)
    if match is None or int(match[2]) > MAX_PORT:
        raise UsageError(f"--barrier={text!r} is not HOST:PORT")
    return match[1], int(match[2])


def _parse_shard(text: str, barrier: str | None, start_at: float | None) -> tuple[int, int]:
    match = re.fullmatch(r"(\d{1,4})/(\d{1,4})", text)
    if match is None or int(match[1]) >= int(match[2]):
        raise UsageError(f"--shard={text!r} is not I/N with 0 <= I < N")
    if barrier is not None and start_at is not None:
        raise UsageError("--barrier and --start-at are mutually exclusive")
    if int(match[2]) > 1 and barrier is None and start_at is None:
        raise UsageError(f"--shard={text} needs --barrier or --start-at, the same on every shard")
    if start_at is not None and start_at < time.time():
        raise UsageError(f"--start-at={start_at:.0f} is a Unix time in the past")
    return int(match[1]), int(match[2])


def _execute_run(
    options: "BenchOptions", workload: "Workload", load_steps: "LoadSteps", output_path: Path
) -> None:
    import msgspec
    import uvloop

    from stickymoe.bench.load.faults import revert_faults_on_stop_signals
    from stickymoe.bench.report.json_report import StepReport, build_report
    from stickymoe.bench.report.output import prepare_output_path, write_report
    from stickymoe.bench.report.summary import format_step
    from stickymoe.bench.runner import run_benchmark

    def publish_step(run: "RunResult", step: StepReport) -> None:
        """Write a provisional report, so that an interrupted run keeps its measurements."""
        if options.shard_count == 1:
            write_report(build_report(run), output_path)
        else:
            typer.echo("The turns of this shard only; `bench-merge` gives the verdict:")
        typer.echo(format_step(step))

    prepare_output_path(output_path)
    revert_faults_on_stop_signals()
    run = uvloop.run(run_benchmark(options, workload, load_steps, publish_step))
    if options.shard_count == 1:
        _publish_report(run, output_path)
    else:
        output_path.write_bytes(msgspec.json.encode(run))
        typer.echo(f"Wrote {output_path}; combine all shards with `stickymoe bench-merge`")


def _publish_report(run: "RunResult", output_path: Path) -> None:
    from stickymoe.bench.report.json_report import build_report
    from stickymoe.bench.report.output import write_report
    from stickymoe.bench.report.summary import format_conclusion

    report = build_report(run)
    typer.echo(f"Wrote {output_path} and {write_report(report, output_path)}")
    typer.echo(format_conclusion(report))
    if report.violations:
        raise typer.Exit(1)
