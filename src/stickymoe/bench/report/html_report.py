"""Renders a report as one HTML file, without scripts or external resources."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape
from importlib import resources

from stickymoe import slo
from stickymoe.bench.report.charts import Series, Span, XAxis, render_chart
from stickymoe.bench.report.fault_report import FaultReport
from stickymoe.bench.report.json_report import Report, StepReport
from stickymoe.bench.report.number_format import format_number, format_percent, format_percentiles
from stickymoe.bench.report.statistics import Percentiles, TimelineBin, TurnGroup, compute_ratio
from stickymoe.bench.report.summary import format_headline, list_notices
from stickymoe.bench.report.time_table import HEADER, list_time_rows

TIME_LABEL = "seconds from the start of the window, by due time"


def render_html(report: Report) -> str:
    run = report.run
    style = resources.files(__package__).joinpath("report.css").read_text(encoding="utf-8")
    subtitle = (
        f"{report.dialogues} dialogues on {report.server_cores} cores, {run.model}, {run.api} API, "
        f"{run.workload}, seed {run.seed}, {run.duration_s:g} s after a {run.lead_in_s:g} s lead-in"
    )
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width, initial-scale=1">',
        f"<title>stickymoe bench</title><style>{style}</style>",
        f"<h1>{escape(format_headline(report))}</h1><p>{escape(subtitle)}</p>",
        *(f'<p class="notice">{escape(notice)}</p>' for notice in list_notices(report)),
        _render_section("Summary", [_render_summary(report), _render_outcomes(report)]),
        _render_steps(report.steps) if report.steps else _render_load_scatter(report.timeline),
        _render_timeline(report),
        *map(_render_fault, report.faults),
        _render_section("Where the time goes", []) + _render_table(HEADER, list_time_rows(report)),
        _render_breakdowns(report),
        "</html>",
    ]
    return "\n".join(parts)


def _render_section(title: str, items: Iterable[str]) -> str:
    return f'<h2>{escape(title)}</h2><div class="columns">{"".join(items)}</div>'


def _render_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def render_row(tag: str, cells: Sequence[object]) -> str:
        return "<tr>" + "".join(f"<{tag}>{escape(str(cell))}</{tag}>" for cell in cells) + "</tr>"

    body = "".join(render_row("td", row) for row in rows)
    return f'<div class="table"><table>{render_row("th", header)}{body}</table></div>'


def _render_groups(title: str, groups: Mapping[str, TurnGroup]) -> str:
    rows = [
        (label, group.offered_turns, format_percent(group.good_fraction))
        for label, group in groups.items()
    ]
    return _render_table((title, "Turns", "Good"), rows)


def _render_summary(report: Report) -> str:
    rows = {
        "First token, p50/p95/p99 (ms)": format_percentiles(report.ttft_ms),
        "Token gap, p50/p95/p99 (ms)": format_percentiles(report.itl_ms),
        "New text after a break, p50/p95/p99 (ms)": format_percentiles(report.resume_ms),
        "Tokens per core-second": format_number(report.tokens_per_core_s),
        "CPU per token (ms)": format_number(report.cpu_ms_per_token, ".3f"),
        "Remote expert calls": format_percent(report.remote_call_fraction),
        "Remote waits per token": format_number(report.remote_waits_per_token, ".1f"),
        "Share of the five hottest experts": format_percent(report.top5_expert_share),
        "Turns verified / saved": f"{report.verified_turns} / {report.saved_turns}",
        "Generator: CPU of the busiest process": format_percent(report.generator.cpu_utilization),
        "Generator: p99 event loop lag (ms)": format_number(
            report.generator.loop_lag_p99_ms, ".1f"
        ),
    }
    return _render_table(("Measure", "Value"), rows.items())


def _render_outcomes(report: Report) -> str:
    rows = [
        (outcome, count, format_percent(compute_ratio(count, report.offered_turns)))
        for outcome, count in report.outcomes.items()
    ]
    return _render_table(("Outcome", "Turns", "Share"), rows)


def _create_percent_series(label: str, fractions: Iterable[float | None]) -> Series:
    return Series(label, [None if fraction is None else 100 * fraction for fraction in fractions])


def _create_percentile_series(values: Sequence[Percentiles]) -> list[Series]:
    return [
        Series(name, [getattr(item, name) for item in values])
        for name in Percentiles.__struct_fields__
    ]


def _render_good_chart(axis: XAxis, points: Sequence[StepReport | TimelineBin]) -> str:
    series = [
        _create_percent_series("good", (point.good_fraction for point in points)),
        _create_percent_series("refused", (point.refused_fraction for point in points)),
    ]
    return render_chart("Offered turns (%)", axis, series, 100 * slo.MIN_GOOD_FRACTION)


def _render_ttft_chart(axis: XAxis, points: Sequence[StepReport | TimelineBin]) -> str:
    series = _create_percentile_series([point.ttft_ms for point in points])
    return render_chart("First token (ms)", axis, series, 1000 * slo.MAX_TTFT_S)


def _render_mean_gap_chart(axis: XAxis, bins: Sequence[TimelineBin]) -> str:
    series = _create_percentile_series([item.mean_gap_ms for item in bins])
    return render_chart("Mean token gap of a turn (ms)", axis, series)


def _render_steps(steps: Sequence[StepReport]) -> str:
    axis = XAxis("live dialogues", [step.dialogues for step in steps])
    gap_series = _create_percentile_series([step.itl_ms for step in steps])
    slow_gap_series = _create_percentile_series([step.slowest_tenth_gap_ms for step in steps])
    gap_limit_ms = 1000 * slo.MAX_SLOWEST_TENTH_GAP_S
    charts = [
        _render_good_chart(axis, steps),
        _render_ttft_chart(axis, steps),
        render_chart("Token gap (ms)", axis, gap_series),
        render_chart("Slowest tenth of a turn's gaps (ms)", axis, slow_gap_series, gap_limit_ms),
    ]
    header = ("Dialogues", "Per core", "SLO", "Good", "Refused", "First token (ms)", "Gap (ms)")
    rows = [
        (
            step.dialogues,
            format_number(step.dialogues_per_core),
            "met" if step.meets_slo else "missed",
            format_percent(step.good_fraction),
            format_percent(step.refused_fraction),
            format_percentiles(step.ttft_ms),
            format_percentiles(step.itl_ms),
        )
        for step in steps
    ]
    return _render_section("Latency against load", charts) + _render_table(header, rows)


def _render_load_scatter(bins: Sequence[TimelineBin]) -> str:
    rates = [item.turns_per_s for item in bins]
    axis = XAxis("offered turns per second, per timeline interval", rates, connects_points=False)
    charts = [_render_ttft_chart(axis, bins), _render_mean_gap_chart(axis, bins)]
    return _render_section("Latency against load", charts)


def _render_timeline(report: Report) -> str:
    bins, run = report.timeline, report.run
    spans = [Span("lead-in", -run.lead_in_s, 0)] if run.lead_in_s else []
    spans += [Span("burst", burst.at_s, burst.at_s + burst.duration_s) for burst in run.bursts]
    spans += [Span(fault.action, fault.start_s, fault.end_s) for fault in report.faults]
    spans = [span for span in spans if span.start < run.duration_s]
    axis = XAxis(TIME_LABEL, [item.time_s for item in bins], spans)
    rates = Series("offered", [item.turns_per_s for item in bins])
    charts = [
        _render_good_chart(axis, bins),
        render_chart("Turns per second", axis, [rates]),
        _render_ttft_chart(axis, bins),
        _render_mean_gap_chart(axis, bins),
    ]
    return _render_section(f"Timeline at {report.dialogues} dialogues", charts)


def _render_fault(fault: FaultReport) -> str:
    timelines = {"others": fault.not_displaced_timeline, "displaced": fault.displaced_timeline}
    span = Span(fault.action, fault.start_s, fault.end_s)
    axis = XAxis(TIME_LABEL, [item.time_s for item in fault.displaced_timeline], [span])
    good_series, ttft_series = [], []
    for label, bins in timelines.items():
        good_series.append(_create_percent_series(label, (item.good_fraction for item in bins)))
        ttft_series.append(Series(label, [item.ttft_ms.p95 for item in bins]))
    groups = {
        "Displaced dialogues": fault.displaced,
        "Other dialogues": fault.not_displaced,
        "Other dialogues in the site's zone": fault.not_displaced_same_zone,
        "Other dialogues that entered elsewhere": fault.unaffected,
        "Those of them in the site's zone": fault.unaffected_same_zone,
    }
    recovery = {
        "Next first token, p50/p95/p99 (ms)": format_percentiles(fault.recovery_ms),
        "Largest new home, over its fair share": format_number(fault.max_fair_share_ratio, ".2f"),
        "Within 15 s": format_percent(fault.recovered_within_15_s_fraction),
        "Before the run ended": format_percent(fault.recovered_fraction),
    }
    items = [
        render_chart("Good turns (%)", axis, good_series),
        render_chart("First token, p95 (ms)", axis, ttft_series, 1000 * slo.MAX_TTFT_S),
        _render_groups("During the fault", groups),
        _render_table((f"Recovery of {fault.displaced_dialogues} dialogues", ""), recovery.items()),
    ]
    return _render_section(f"Fault: {fault.action} {fault.site}", items)


def _render_breakdowns(report: Report) -> str:
    breakdowns = report.breakdowns
    kinds = {
        "Roaming": breakdowns.roaming,
        "With a rebuilt KV cache": breakdowns.rebuilt,
        "Of displaced dialogues": breakdowns.displaced,
        "Of other dialogues": breakdowns.not_displaced,
    }
    nodes = [
        (node.name, format_percent(node.cpu_utilization), report.homes.get(node.site, 0))
        for node in report.nodes
    ]
    tables = [
        _render_groups("Message tokens", breakdowns.by_message_tokens),
        _render_groups("Context tokens", breakdowns.by_context_tokens),
        _render_groups("Entry site", breakdowns.by_entry_site),
        _render_groups("Home site", breakdowns.by_home),
        _render_groups("Kind of turn", kinds),
        _render_table(("Node", "CPU", "Homes at its site"), nodes),
    ]
    return _render_section("Breakdowns", tables)
