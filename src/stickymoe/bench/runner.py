"""A whole benchmark run: checks the cluster, measures one or more loads, and audits the result."""

import hashlib
import math
import os
import secrets
import tempfile
from collections.abc import Callable
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace

from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.coordinator import Coordinator
from stickymoe.bench.faults import FaultInjector, plan_faults
from stickymoe.bench.generator import GeneratorConfig
from stickymoe.bench.options import BenchOptions, find_spare_cpu_ids
from stickymoe.bench.report import StepReport, build_step_report
from stickymoe.bench.results import Audit, RunDescription, RunResult
from stickymoe.bench.server_usage import fetch_counters
from stickymoe.bench.verification import read_dialogues, verify_dialogues
from stickymoe.bench.worker import start_workers
from stickymoe.bench.workload import TraceWorkload, Workload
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
    cluster = load_cluster_file(options.cluster_path)
    description = _describe_run(options, workload, cluster)
    run = RunResult(description, options.shard_index, [], Audit(), [])
    cpu_ids = find_spare_cpu_ids(cluster)
    if not cpu_ids:
        cpu_ids = os.sched_getaffinity(0)
        run.warnings.append("the load generator shares its cores with the nodes")
    expected_peak = min(load_steps.maximum, EXPECTED_SEARCH_GROWTH * load_steps.start)
    process_count = options.get_process_count(expected_peak, len(cpu_ids))
    async with create_session() as session:
        config = await _configure_generator(session, options, workload, cluster, run.warnings)
        cluster = await _fetch_cpu_affinities(session, cluster)
        configs = _divide_slots(config, options, process_count)
        async with start_workers(configs, cpu_ids) as workers:
            coordinator = Coordinator(options, config, session, workers)
            verdicts: dict[int, bool] = {}
            while (dialogue_count := load_steps.choose_next_load(verdicts)) is not None:
                run.steps.append(await coordinator.run_step(dialogue_count))
                report = build_step_report(description, run.steps[-1])
                verdicts[dialogue_count] = report.meets_slo
                on_step(run, report)
            reported_count = max(filter(verdicts.get, verdicts), default=min(verdicts))
            verify_fraction = options.get_verify_fraction(reported_count)
            run.audit = await _audit_run(coordinator, cluster.model, verify_fraction)
    deviations = options.list_deviations(workload, cluster, reported_count)
    run.description = replace(description, contract_deviations=deviations)
    return run


def _describe_run(
    options: BenchOptions, workload: Workload, cluster: ClusterFile
) -> RunDescription:
    workload = options.override_workload(workload)
    return RunDescription(
        model=cluster.model,
        model_fingerprint=load_model(cluster.model).fingerprint,
        workload=options.workload_path.name,
        workload_digest=hashlib.blake2b(msgspec.json.encode(workload), digest_size=8).hexdigest(),
        seed=workload.seed,
        duration_s=workload.duration_s,
        lead_in_s=options.get_lead_in_s(workload),
        start_at=options.start_at,
        bursts=workload.bursts,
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
        run_id=secrets.token_hex(6),
        context_limit=context_limit,
        judge_partial_turns=options.drain_s is not None,
        request_concurrency=options.get_history_concurrency(cluster),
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


async def _fetch_cpu_affinities(
    session: aiohttp.ClientSession, cluster: ClusterFile
) -> ClusterFile:
    """Fill in `cpu_ids` of unpinned nodes, which their machine's CPU count may still confine."""
    samples = await fetch_counters(session, cluster)
    nodes = (
        replace(node, cpu_ids=sample.cpu_ids) if sample and not node.cpu_ids else node
        for node, sample in zip(cluster.nodes, samples, strict=True)
    )
    return replace(cluster, nodes=tuple(nodes))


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
        if audit.sampled_turns:
            dialogues = read_dialogues(Path(directory).iterdir())
            audit += await verify_dialogues(load_model(model_name), dialogues, audit.sampled_turns)
    return audit
