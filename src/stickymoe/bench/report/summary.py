"""Plain-text summaries of a report."""

from stickymoe.bench.report.burst_report import BurstReport
from stickymoe.bench.report.fault_report import FaultReport
from stickymoe.bench.report.json_report import Report, StepReport
from stickymoe.bench.report.number_format import format_number, format_percent, format_percentiles
from stickymoe.bench.report.time_table import format_time_table
from stickymoe.slo import Outcome

MAX_PRINTED_VIOLATIONS = 10


def _format_causes(outcomes: dict[Outcome, int]) -> str:
    causes = " ".join(
        f"{outcome} {count / sum(outcomes.values()):.1%}"
        for outcome, count in outcomes.items()
        if count and outcome is not Outcome.GOOD
    )
    return f"not good: {causes or 'none'}"


def format_outcomes(step: StepReport) -> str:
    return (
        f"good {format_percent(step.good_fraction)} of {step.offered_turns}, "
        f"long {format_percent(step.breakdowns.long_context.good_fraction)} | "
        + _format_causes(step.outcomes)
    )


def format_step(step: StepReport) -> str:
    """Return one line. Percentiles are p50/p95/p99; CPU and homes follow cluster.json's order."""
    sites = dict.fromkeys(node.site for node in step.nodes)
    fields = [
        f"{step.dialogues} dialogues ({format_number(step.dialogues_per_core)}/core) "
        + ("PASS" if step.meets_slo else "FAIL"),
        format_outcomes(step),
        f"ttft {format_percentiles(step.ttft_ms)} ms",
        f"itl {format_percentiles(step.itl_ms)} ms",
        f"per token {format_percentiles(step.ms_per_token)} ms",
        f"on time {format_percent(step.on_time_fraction)}",
        f"resume {format_percentiles(step.resume_ms)} ms",
        f"rebuilt {step.breakdowns.rebuilt.offered_turns}",
        f"moved {step.breakdowns.moved.offered_turns}, "
        f"{format_percent(step.breakdowns.moved.good_fraction)} good",
        "cpu " + " ".join(format_number(node.cpu_utilization, ".0%") for node in step.nodes),
        "homes " + " ".join(str(step.homes.get(site, 0)) for site in sites),
    ]
    if step.generator.is_bottleneck:
        fields.append("GENERATOR BOTTLENECK")
    return " | ".join(fields)


def format_headline(report: Report) -> str:
    return (
        f"SLO {'met' if report.meets_slo else 'missed'} at "
        f"{format_number(report.dialogues_per_core, '.1f')} dialogues per core: "
        f"{format_percent(report.good_fraction)} good, "
        f"{format_percent(report.on_time_fraction)} on time, "
        f"{format_number(report.cpu_ms_per_token, '.3f')} CPU ms per token, "
        f"{report.violations} violations"
    )


def list_notices(report: Report) -> list[str]:
    """Return what a reader must know before trusting the figures."""
    notices = [
        f"Violation: {item.kind} turn {item.index} of {item.dialogue_id}: {item.detail}"
        for item in report.violation_examples[:MAX_PRINTED_VIOLATIONS]
    ]
    notices += [f"Warning: {warning}" for warning in report.warnings]
    if report.run.is_trace:
        notices.append(
            f"Live dialogues of the trace: {report.dialogues} on average, "
            f"{report.peak_dialogues} at the peak"
        )
    if not report.is_contract_run:
        notices.append(
            f"Not a contract run (no capacity): {', '.join(report.run.contract_deviations)}"
        )
    return notices


def format_fault(fault: FaultReport) -> str:
    groups = {
        "displaced": fault.displaced,
        "others": fault.not_displaced,
        "others in the zone": fault.not_displaced_same_zone,
        "others that entered elsewhere": fault.unaffected,
        "those in the zone": fault.unaffected_same_zone,
    }
    fields = [
        f"{fault.action} {fault.site}: {fault.displaced_dialogues} dialogues displaced",
        f"recovery {format_percentiles(fault.recovery_ms)} ms, "
        f"{format_percent(fault.recovered_within_15_s_fraction)} within 15 s, "
        f"{format_percent(fault.recovered_within_60_s_fraction)} within 60 s, "
        f"{format_percent(fault.recovered_fraction)} by the end",
        "good during the fault: "
        + ", ".join(
            f"{name} {format_percent(item.good_fraction)}" for name, item in groups.items()
        ),
        f"largest share {format_number(fault.max_fair_share_ratio, '.2f')} of the fair one",
        f"after the return: good {format_percent(fault.after_return.good_fraction)}, "
        f"rebuilt {fault.rebuilds_after_return}",
        f"other failed nodes: {' '.join(fault.other_failed_nodes) or 'none'}",
    ]
    return " | ".join(fields)


def format_burst(burst: BurstReport) -> str:
    fields = [
        f"burst {burst.start_s:g}-{burst.end_s:g} s: good turns per s "
        f"{format_number(burst.good_turns_per_s_before, '.1f')} before, "
        f"{format_number(burst.good_turns_per_s, '.1f')} during, "
        f"{format_number(burst.good_turns_per_s_in_second_half, '.1f')} in the second half",
        f"good {format_percent(burst.turns.good_fraction)}, "
        f"long {format_percent(burst.long_context.good_fraction)}",
        f"wait {format_percentiles(burst.wait_ms)} ms, "
        f"long {format_percentiles(burst.long_context_wait_ms)} ms",
        f"refusal {format_percentiles(burst.refusal_ms)} ms",
        f"30-60 s later: good {format_percent(burst.after_30_s.good_fraction)}, "
        + _format_causes(burst.after_30_s_outcomes),
    ]
    return " | ".join(fields)


def format_memory(step: StepReport) -> str:
    """The peaks are those of the worst node."""
    nodes = [node for node in step.nodes if node.kv_cache.memory_bytes]
    leased = [node.kv_cache.leased_bytes / node.kv_cache.memory_bytes for node in nodes]
    overheads = [(node.max_resident_bytes - node.kv_cache.memory_bytes) / 2**20 for node in nodes]
    return (
        f"memory: live KV {format_number(step.live_kv_over_memory, '.2f')} times the budgets | "
        f"leases up to {format_percent(max(leased, default=None))} of a budget | resident size "
        f"up to the budget {format_number(max(overheads, default=None), '+.0f')} MiB"
    )


def list_details(step: StepReport) -> list[str]:
    return [
        *map(format_fault, step.faults),
        *map(format_burst, step.bursts),
        *(f"refused {count}: {reason}" for reason, count in step.refusal_reasons.items()),
        format_memory(step),
        *format_time_table(step),
    ]


def format_conclusion(report: Report) -> str:
    """Return the lines that follow the steps' summaries. The headline is the last."""
    lines = list_details(report)
    lines.append(
        f"Checked {report.checked_dialogues} histories; verified {report.verified_turns} of "
        f"{report.saved_turns} saved turns against the reference"
    )
    return "\n".join([*lines, *list_notices(report), format_headline(report)])
