"""The JSON report. `docs/load-testing.md` describes its fields."""

import re
from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec import Struct, structs

from stickymoe import slo
from stickymoe.bench.history import Violation
from stickymoe.bench.report import statistics
from stickymoe.bench.report.burst_report import BurstReport, build_burst_report
from stickymoe.bench.report.fault_report import (
    FaultReport,
    build_fault_report,
    find_displaced_turns,
)
from stickymoe.bench.report.live_dialogues import count_live_dialogues
from stickymoe.bench.report.statistics import (
    Percentiles,
    TimelineBin,
    TurnGroup,
    compute_outcome_fraction,
    compute_ratio,
    group_by_label,
    group_by_size,
    summarize_durations,
    summarize_turns,
)
from stickymoe.bench.report.time_breakdown import TimeBreakdown, build_time_breakdown
from stickymoe.bench.results import (
    CachePeaks,
    ProcessResult,
    RunDescription,
    RunResult,
    StepResult,
    TurnRecord,
)

SHORT_MESSAGE_TOKENS = 512
MESSAGE_SIZE_LIMITS = (128, SHORT_MESSAGE_TOKENS, 2048)
CONTEXT_SIZE_LIMITS = (1000, 4000, slo.LONG_CONTEXT_TOKENS)
TIMELINE_BIN_COUNT = 36
MAX_LISTED_VIOLATIONS = 100
MAX_GENERATOR_CPU_UTILIZATION = 0.8
MAX_GENERATOR_LOOP_LAG_MS = 25.0


class NodeReport(Struct):
    name: str
    site: str
    cpu_utilization: float | None
    max_resident_bytes: int
    kv_cache: CachePeaks
    has_failed: bool
    statistics: dict[str, int]


class GeneratorReport(Struct):
    """The worst value among the generator's processes."""

    process_count: int
    cpu_utilization: float
    loop_lag_p99_ms: float
    is_bottleneck: bool
    steal_fraction: float


class ShardReport(TurnGroup):
    index: int
    history_load_s: float
    ttft_ms: Percentiles
    generator: GeneratorReport


class SiteGroup(TurnGroup):
    site: str


class Breakdowns(Struct):
    by_message_tokens: dict[str, TurnGroup]
    by_context_tokens: dict[str, TurnGroup]
    by_entry_site: dict[str, TurnGroup]
    by_home: dict[str, TurnGroup]
    worst_site: SiteGroup | None
    long_context: TurnGroup
    roaming: TurnGroup
    rebuilt: TurnGroup
    moved: TurnGroup
    displaced: TurnGroup
    not_displaced: TurnGroup


class StepReport(Struct, kw_only=True):
    dialogues: int | float
    """Live at once. For a trace, the mean over the window."""
    peak_dialogues: int
    server_cores: int
    dialogues_per_core: float | None
    meets_slo: bool
    offered_turns: int
    good_fraction: float | None
    busy_fraction: float | None
    refused_fraction: float | None
    outcomes: dict[slo.Outcome, int]
    ttft_ms: Percentiles
    itl_ms: Percentiles
    ms_per_token: Percentiles
    on_time_fraction: float | None
    resume_ms: Percentiles
    slowest_tenth_gap_ms: Percentiles
    turn_ms: Percentiles
    refusal_ms: Percentiles
    refusal_reasons: dict[str, int]
    short_message_ttft_ms: Percentiles
    tokens_per_core_s: float | None
    cpu_ms_per_token: float | None
    remote_call_fraction: float | None
    remote_waits_per_token: float | None
    top5_expert_share: float | None
    live_kv_over_memory: float | None
    history_load_s: float
    generator: GeneratorReport
    shards: list[ShardReport]
    time_breakdown: TimeBreakdown
    breakdowns: Breakdowns
    homes: dict[str, int]
    nodes: list[NodeReport]
    bursts: list[BurstReport]
    faults: list[FaultReport]
    timeline: list[TimelineBin]


class Report(StepReport, kw_only=True):
    """The highest load that met the SLO, or else the lowest load, and the whole run's audit."""

    slo_capacity_per_core: float | None
    is_contract_run: bool
    run: RunDescription
    checked_dialogues: int
    saved_turns: int
    verified_turns: int
    violations: int
    violation_examples: list[Violation]
    warnings: list[str]
    steps: list[StepReport]
    """Every load of a capacity search, in ascending order; empty for a single load."""


def build_report(run: RunResult) -> Report:
    steps = [build_step_report(run.description, step) for step in run.steps]
    steps.sort(key=lambda step: step.dialogues)
    best_step = next((step for step in reversed(steps) if step.meets_slo), steps[0])
    if run.audit.violations:
        for step in steps:  # The audit does not tell which step caused a violation.
            step.meets_slo = False
    is_contract_run = not run.description.contract_deviations
    has_capacity = best_step.meets_slo and is_contract_run
    return Report(
        **structs.asdict(best_step),
        slo_capacity_per_core=best_step.dialogues_per_core if has_capacity else None,
        is_contract_run=is_contract_run,
        run=run.description,
        checked_dialogues=run.audit.checked_dialogues,
        saved_turns=run.audit.saved_turns,
        verified_turns=run.audit.verified_turns,
        violations=len(run.audit.violations),
        violation_examples=run.audit.violations[:MAX_LISTED_VIOLATIONS],
        warnings=run.warnings + _list_bottleneck_warnings(steps),
        steps=steps if len(steps) > 1 else [],
    )


def build_step_report(description: RunDescription, step: StepResult) -> StepReport:
    duration_s, core_count = description.duration_s, description.server_cores
    all_turns = [turn for process in step.processes for turn in process.turns]
    turns = [turn for turn in all_turns if 0 <= turn.due_s < duration_s]
    displaced_ids = {key for fault in step.faults for key in find_displaced_turns(all_turns, fault)}
    breakdowns = _build_breakdowns(turns, displaced_ids)
    good_fraction = compute_outcome_fraction(turns, slo.Outcome.GOOD)
    refused_fraction = compute_outcome_fraction(turns, *slo.REFUSED_OUTCOMES)
    outcome_counts = Counter(turn.outcome for turn in turns)
    gap_histogram = np.sum([process.gap_histogram for process in step.processes], axis=0)
    token_count = sum(process.token_count for process in step.processes)
    cpu_seconds = sum(node.cpu_seconds for node in step.server.nodes)
    counters = _sum_counts([node.statistics for node in step.server.nodes])
    live_count, peak_count = (
        count_live_dialogues(all_turns, duration_s)
        if description.is_trace
        else (step.dialogue_count, step.dialogue_count)  # Each slot always has one live dialogue.
    )
    return StepReport(
        dialogues=live_count,
        peak_dialogues=peak_count,
        server_cores=core_count,
        dialogues_per_core=compute_ratio(live_count, core_count),
        meets_slo=slo.meets_slo(
            good_fraction, breakdowns.long_context.good_fraction, refused_fraction or 0.0
        ),
        offered_turns=len(turns),
        good_fraction=good_fraction,
        busy_fraction=compute_outcome_fraction(turns, slo.Outcome.BUSY),
        refused_fraction=refused_fraction,
        outcomes={outcome: outcome_counts[outcome] for outcome in slo.Outcome},
        ttft_ms=summarize_durations(turn.ttft_s for turn in turns),
        itl_ms=statistics.summarize_histogram(gap_histogram),
        ms_per_token=summarize_durations(turn.mean_gap_s for turn in turns),
        on_time_fraction=compute_ratio(sum(turn.is_on_time for turn in turns), len(turns)),
        resume_ms=summarize_durations(turn.resume_s for turn in turns),
        slowest_tenth_gap_ms=summarize_durations(turn.slowest_tenth_gap_s for turn in turns),
        turn_ms=summarize_durations(turn.duration_s for turn in turns),
        refusal_ms=summarize_durations(turn.refusal_s for turn in turns),
        refusal_reasons=_count_refusal_reasons(turns),
        short_message_ttft_ms=summarize_durations(
            turn.ttft_s for turn in turns if turn.message_tokens <= SHORT_MESSAGE_TOKENS
        ),
        tokens_per_core_s=compute_ratio(token_count, core_count * duration_s),
        cpu_ms_per_token=compute_ratio(1000 * cpu_seconds, token_count),
        remote_call_fraction=compute_ratio(
            counters["remote_expert_calls"], counters["expert_calls"]
        ),
        remote_waits_per_token=compute_ratio(counters["remote_waits"], counters["decode_tokens"]),
        top5_expert_share=compute_top5_expert_share(step.server.routing_counts),
        live_kv_over_memory=compute_ratio(
            description.kv_bytes_per_token
            * sum(item.live_context_tokens for item in step.processes),
            sum(node.kv_cache.memory_bytes for node in step.server.nodes),
        ),
        history_load_s=step.history_load_s,
        generator=_summarize_generator(step.processes, duration_s),
        shards=_summarize_shards(step.processes, duration_s),
        time_breakdown=build_time_breakdown(turns, step.server.nodes, duration_s),
        breakdowns=breakdowns,
        homes=dict(sorted(_sum_counts([item.home_counts for item in step.processes]).items())),
        nodes=_summarize_nodes(step, duration_s),
        bursts=[build_burst_report(all_turns, burst, duration_s) for burst in description.bursts],
        faults=[
            build_fault_report(description, all_turns, fault, step.server.nodes)
            for fault in step.faults
        ],
        timeline=statistics.build_timeline(
            all_turns, -description.lead_in_s, duration_s, TIMELINE_BIN_COUNT
        ),
    )


def compute_top5_expert_share(routing_counts: Sequence[Sequence[int]]) -> float | None:
    """Return the five hottest experts' share of a layer's calls, averaged over layers."""
    shares = [sum(sorted(counts)[-5:]) / sum(counts) for counts in routing_counts if any(counts)]
    return compute_ratio(sum(shares), len(shares))


def _sum_counts(counts: Sequence[dict[str, int]]) -> Counter[str]:
    return sum(map(Counter, counts), Counter())


def _count_refusal_reasons(turns: Sequence[TurnRecord]) -> dict[str, int]:
    """Count the refusals of first attempts by message, with each number replaced by N."""
    messages = (turn.refusal_message for turn in turns if turn.refusal_message)
    return dict(Counter(re.sub(r"\b\d[\d.]*", "N", text) for text in messages).most_common())


def _build_breakdowns(turns: Sequence[TurnRecord], displaced_ids: set[str]) -> Breakdowns:
    by_entry_site = group_by_label(turns, lambda turn: turn.entry_site)
    site_groups = [
        SiteGroup(group.offered_turns, group.good_fraction, site)
        for site, group in by_entry_site.items()
    ]
    long_turns = [turn for turn in turns if turn.prompt_tokens > slo.LONG_CONTEXT_TOKENS]
    return Breakdowns(
        by_message_tokens=group_by_size(
            turns, lambda turn: turn.message_tokens, MESSAGE_SIZE_LIMITS
        ),
        by_context_tokens=group_by_size(
            turns, lambda turn: turn.prompt_tokens, CONTEXT_SIZE_LIMITS
        ),
        by_entry_site=by_entry_site,
        by_home=group_by_label(turns, lambda turn: turn.previous_home or turn.home),
        worst_site=min(site_groups, key=lambda group: group.good_fraction or 0.0, default=None),
        long_context=summarize_turns(long_turns),
        roaming=summarize_turns([turn for turn in turns if turn.is_roaming]),
        rebuilt=summarize_turns([turn for turn in turns if turn.is_rebuilt]),
        moved=summarize_turns([turn for turn in turns if turn.has_moved and not turn.is_rebuilt]),
        displaced=summarize_turns([turn for turn in turns if turn.dialogue_id in displaced_ids]),
        not_displaced=summarize_turns(
            [turn for turn in turns if turn.dialogue_id not in displaced_ids]
        ),
    )


def _summarize_nodes(step: StepResult, duration_s: float) -> list[NodeReport]:
    return [
        NodeReport(
            node.name,
            node.site,
            compute_ratio(node.cpu_seconds, node.core_count * duration_s),
            node.max_resident_bytes,
            node.kv_cache,
            node.has_failed,
            node.statistics,
        )
        for node in step.server.nodes
    ]


def _summarize_generator(processes: Sequence[ProcessResult], duration_s: float) -> GeneratorReport:
    cpu_utilization = max(process.cpu_seconds for process in processes) / duration_s
    loop_lag_ms = max(
        statistics.summarize_histogram(process.loop_lag_histogram).p99 or 0.0
        for process in processes
    )
    is_bottleneck = (
        cpu_utilization > MAX_GENERATOR_CPU_UTILIZATION or loop_lag_ms > MAX_GENERATOR_LOOP_LAG_MS
    )
    steal = max(process.steal_fraction for process in processes)
    return GeneratorReport(len(processes), cpu_utilization, loop_lag_ms, is_bottleneck, steal)


def _summarize_shards(processes: Sequence[ProcessResult], duration_s: float) -> list[ShardReport]:
    reports = []
    for index in sorted({process.shard_index for process in processes}):
        members = [process for process in processes if process.shard_index == index]
        turns = [turn for item in members for turn in item.turns if 0 <= turn.due_s < duration_s]
        report = ShardReport(
            offered_turns=len(turns),
            good_fraction=compute_outcome_fraction(turns, slo.Outcome.GOOD),
            index=index,
            history_load_s=members[0].history_load_s,
            ttft_ms=summarize_durations(turn.ttft_s for turn in turns),
            generator=_summarize_generator(members, duration_s),
        )
        reports.append(report)
    return reports


def _list_bottleneck_warnings(steps: Sequence[StepReport]) -> list[str]:
    return [
        f"the load generator was a bottleneck at {step.dialogues} dialogues (CPU "
        f"{step.generator.cpu_utilization:.0%}, p99 event loop lag "
        f"{step.generator.loop_lag_p99_ms:.0f} ms), so latencies are overstated: "
        "give it idle cores, more --processes or more shards"
        for step in steps
        if step.generator.is_bottleneck
    ]
