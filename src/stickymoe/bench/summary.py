"""Plain-text summaries of a report."""

from stickymoe.bench.report import Report, StepReport
from stickymoe.bench.statistics import Percentiles
from stickymoe.slo import Outcome

MAX_PRINTED_VIOLATIONS = 10


def format_number(value: float | None, format_spec: str = ".0f") -> str:
    return "-" if value is None else format(value, format_spec)


def format_percent(fraction: float | None) -> str:
    return format_number(fraction, ".1%")


def format_percentiles(values: Percentiles) -> str:
    return "/".join(map(format_number, (values.p50, values.p95, values.p99)))


def format_step(step: StepReport) -> str:
    """Return one line. Percentiles are p50/p95/p99; CPU and homes follow cluster.json's order."""
    causes = " ".join(
        f"{outcome} {count / step.offered_turns:.1%}"
        for outcome, count in step.outcomes.items()
        if count and outcome is not Outcome.GOOD
    )
    sites = dict.fromkeys(node.site for node in step.nodes)
    fields = [
        f"{step.dialogues} dialogues ({format_number(step.dialogues_per_core)}/core) "
        + ("PASS" if step.meets_slo else "FAIL"),
        f"good {format_percent(step.good_fraction)} of {step.offered_turns}, "
        f"long {format_percent(step.breakdowns.long_context.good_fraction)}",
        f"not good: {causes or 'none'}",
        f"ttft {format_percentiles(step.ttft_ms)} ms",
        f"itl {format_percentiles(step.itl_ms)} ms",
        f"rebuilt {step.breakdowns.rebuilt.offered_turns}",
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
    if not report.is_contract_run:
        notices.append(f"Not a contract run: {', '.join(report.run.contract_deviations)}")
    return notices


def format_conclusion(report: Report) -> str:
    """Return the lines that follow the steps' summaries. The headline is the last."""
    lines = [
        f"{fault.action} {fault.site}: {fault.displaced_dialogues} dialogues displaced, recovery "
        f"{format_percentiles(fault.recovery_ms)} ms; good during the fault: displaced "
        f"{format_percent(fault.displaced.good_fraction)}, others "
        f"{format_percent(fault.not_displaced.good_fraction)}"
        for fault in report.faults
    ]
    lines.append(
        f"Checked {report.checked_dialogues} histories; verified {report.verified_turns} of "
        f"{report.saved_turns} saved turns against the reference"
    )
    return "\n".join([*lines, *list_notices(report), format_headline(report)])
