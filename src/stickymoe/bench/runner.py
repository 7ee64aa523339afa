"""A whole benchmark run: checks the cluster, measures one or more loads, and audits the result."""

import contextlib
import hashlib
import math
import os
import secrets
import tempfile
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.cluster_checks import list_cluster_deviations
from stickymoe.bench.load.barrier import open_barrier
from stickymoe.bench.load.coordinator import Coordinator
from stickymoe.bench.load.faults import FaultInjector, plan_faults
from stickymoe.bench.load.generator import GeneratorConfig
from stickymoe.bench.load.server_usage import fetch_counters
from stickymoe.bench.load.worker import start_workers
from stickymoe.bench.options import BenchOptions, find_spare_cpu_ids
from stickymoe.bench.progress import print_status
from stickymoe.bench.report.json_report import StepReport, build_step_report
from stickymoe.bench.results import Audit, RunDescription, RunResult
from stickymoe.bench.verification import read_dialogues, verify_dialogues
from stickymoe.bench.workload import TraceWorkload, Workload, check_same_population
from stickymoe.client import create_session
from stickymoe.config.cluster_file import ClusterFile, load_cluster_file
from stickymoe.errors import ServiceError, UsageError
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.registry import load_model

MAX_DIALOGUE_TOKENS = 32_000
EXPECTED_SEARCH_GROWTH = 3


async def run_benchmark(
    options: BenchOptions,
    workload: Workload,
    load_steps: LoadSteps,
    on_step: Callable[[RunResult, StepReport], object] = lambda run, report: None,
) -> RunResult:
    """Call `on_step` after each step, with the results so far and that step's report."""
    expected_peak = min(load_steps.maximum, EXPECTED_SEARCH_GROWTH * load_steps.start)
    async with open_population(options, workload, expected_peak) as population:
        run = await population.start_run(options, workload)
        is_met_by_load: dict[int, bool] = {}
        while (dialogue_count := load_steps.choose_next_load(is_met_by_load)) is not None:
            run.steps.append(await population.run_step(dialogue_count))
            report = build_step_report(run.description, run.steps[-1])
            is_met_by_load[dialogue_count] = report.meets_slo
            on_step(run, report)
        await population.audit_runs(
            max(filter(is_met_by_load.get, is_met_by_load), default=min(is_met_by_load))
        )
    return run


class Population:
    """The dialogues of one set of generator processes. They continue from run to run."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        cluster: ClusterFile,
        coordinator: Coordinator,
        workload: Workload,
        cluster_deviations: list[str],
    ) -> None:
        self.cluster_deviations = cluster_deviations
        self.run_step = coordinator.run_step
        self._session = session
        self._cluster = cluster
        self.coordinator = coordinator
        self._workload = workload
        self._runs: list[tuple[RunResult, BenchOptions, Workload]] = []

    async def start_run(self, options: BenchOptions, workload: Workload) -> RunResult:
        """Select the workload of the next steps, and return the result that collects them."""
        check_same_population(self._workload, workload)
        cluster = self._cluster
        description = _describe_run(options, workload, cluster)
        if options.barrier_address:
            start_at = await self.coordinator.barrier.wait_for_shards()
            description = replace(description, start_at=start_at)
        run = RunResult(description, options.shard_index, [], Audit(), [])
        if not find_spare_cpu_ids(cluster):
            run.warnings.append("the load generator shares its cores with the nodes")
        config = await _configure_generator(self._session, options, workload, cluster, run.warnings)
        await self.coordinator.set_workload(options, config)
        self._runs.append((run, options, workload))
        return run

    async def audit_runs(self, dialogue_count: int) -> None:
        """Check every history and verify the replies once, and add the result to each run."""
        verify_fraction = self._runs[0][1].get_verify_fraction(dialogue_count)
        audit = await _audit_run(self.coordinator, self._cluster.model, verify_fraction)
        for run, options, workload in self._runs:
            deviations = options.list_deviations(workload, dialogue_count) + self.cluster_deviations
            run.audit = audit
            run.description = replace(run.description, contract_deviations=tuple(deviations))


@contextlib.asynccontextmanager
async def open_population(
    options: BenchOptions, workload: Workload, expected_peak: int
) -> AsyncIterator[Population]:
    """Start enough generator processes for `expected_peak` dialogues of `workload`."""
    cluster = load_cluster_file(options.cluster_path)
    cpu_ids = find_spare_cpu_ids(cluster) or os.sched_getaffinity(0)
    process_count = options.get_process_count(expected_peak, len(cpu_ids))
    async with (
        create_session() as session,
        open_barrier(
            options.barrier_address,
            options.shard_index,
            options.shard_count,
            options.tolerates_shard_failures,
        ) as barrier,
    ):
        config = await _configure_generator(session, options, workload, cluster, [])
        deviations = await list_cluster_deviations(session, cluster)
        async with start_workers(_divide_slots(config, options, process_count), cpu_ids) as workers:
            coordinator = Coordinator(options, config, session, workers, barrier)
            yield Population(session, cluster, coordinator, workload, deviations)


def _describe_run(
    options: BenchOptions, workload: Workload, cluster: ClusterFile
) -> RunDescription:
    workload = options.override_workload(workload)
    model = load_model(cluster.model)
    return RunDescription(
        model=cluster.model,
        model_fingerprint=model.fingerprint,
        kv_bytes_per_token=model.config.kv_bytes_per_token,
        workload=options.workload_path.name,
        workload_digest=hashlib.blake2b(msgspec.json.encode(workload), digest_size=8).hexdigest(),
        is_trace=isinstance(workload, TraceWorkload),
        api=options.api,
        seed=workload.seed,
        duration_s=workload.duration_s,
        lead_in_s=options.get_lead_in_s(workload),
        start_at=options.start_at,
        bursts=workload.bursts,
        topic_shift_at_s=workload.topic_shift_at_s,
        server_cores=sum(node.core_count for node in cluster.nodes),
        zones_by_site={node.site: node.zone for node in cluster.nodes},
        shard_count=options.shard_count,
        contract_deviations=("the run has not been audited",),
    )


async def _configure_generator(
    session: aiohttp.ClientSession,
    options: BenchOptions,
    workload: Workload,
    cluster: ClusterFile,
    warnings: list[str],
) -> GeneratorConfig:
    workload = options.override_workload(workload)
    context_limit = await _fetch_context_limit(session, cluster, warnings)
    if options.shard_index > 0:
        workload = replace(workload, faults=())
    actions = {event.action for event in plan_faults(workload, cluster, {})}
    if not options.external_faults:
        for action in actions:
            await FaultInjector(session, cluster, options.cluster_path).check_action(action)
    config = GeneratorConfig(
        cluster,
        workload,
        run_id=options.run_id or secrets.token_hex(6),
        context_limit=context_limit,
        judge_partial_turns=options.drain_s is not None,
        request_concurrency=options.get_history_concurrency(cluster),
        history_templates=options.history_templates,
        shortens_interrupted_turns=options.shortens_interrupted_turns,
        api=options.api,
        resumes_streams=options.resumes_streams,
    )
    if isinstance(workload, TraceWorkload):
        truncate_dialogue = config.create_schedule().truncate_dialogue
        if count := sum(truncate_dialogue(item.turns) != item.turns for item in workload.dialogues):
            warnings.append(f"{count} dialogues of the trace end early, at {context_limit} tokens")
    return config


async def _fetch_context_limit(
    session: aiohttp.ClientSession, cluster: ClusterFile, warnings: list[str]
) -> int:
    """Return 32,000, scaled down with the cluster's `max_context_tokens`."""
    try:
        samples = await fetch_counters(session, cluster)
    except ServiceError as error:
        raise UsageError(f"GET /admin/status with admin_key: {error.code}: {error}") from None
    limits = [sample.max_context_tokens for sample in samples if sample is not None]
    if not limits:
        raise UsageError(f"no node answers, for example {cluster.nodes[0].url}: is the cluster up?")
    for node, sample in zip(cluster.nodes, samples, strict=True):
        if sample is None:
            warnings.append(f"node {node.name} did not answer at the start of the run")
    return min(limits) * MAX_DIALOGUE_TOKENS // MAX_CONTEXT_TOKENS


def _divide_slots(
    config: GeneratorConfig, options: BenchOptions, process_count: int
) -> list[GeneratorConfig]:
    """Slot i belongs to shard i modulo `shard_count`, whatever each shard's `process_count`."""
    stride = options.shard_count * process_count
    return [
        replace(
            config,
            first_slot=options.shard_index + process_index * options.shard_count,
            slot_stride=stride,
            request_concurrency=math.ceil(config.request_concurrency / stride),
        )
        for process_index in range(process_count)
    ]


async def _audit_run(coordinator: Coordinator, model_name: str, verify_fraction: float) -> Audit:
    with tempfile.TemporaryDirectory(prefix="stickymoe-bench-") as directory:
        audit = await coordinator.check_histories(verify_fraction, Path(directory))
        print_status(
            f"Checked {audit.checked_dialogues} histories: the cluster is no longer needed"
        )
        if audit.sampled_turns:
            dialogues = read_dialogues(Path(directory).iterdir())
            audit += await verify_dialogues(load_model(model_name), dialogues, audit.sampled_turns)
    return audit
