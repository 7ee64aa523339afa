"""The steps' timelines, and goodput against load, as standalone SVG files."""

import math
from collections.abc import Sequence
from pathlib import Path

from stickymoe import slo
from stickymoe.bench.report.charts import Series, Span, XAxis, render_svg_file
from stickymoe.bench.report.json_report import Report
from stickymoe.bench.report.statistics import build_timeline
from stickymoe.bench.results import RunResult

BIN_WIDTH_S = 5.0
MAX_PLOTTED_TTFT_MS = 1200


def write_timeline_plots(run: RunResult, path_prefix: str) -> None:
    description, (step,) = run.description, run.steps
    turns = [turn for process in step.processes for turn in process.turns]
    bin_count = max(2, math.ceil(description.duration_s / BIN_WIDTH_S))
    bins = build_timeline(turns, 0, description.duration_s, bin_count)
    spans = [Span("burst", item.at_s, item.at_s + item.duration_s) for item in description.bursts]
    spans += [Span(f"{item.action} {item.site}", item.start_s, item.end_s) for item in step.faults]
    if 0 <= (shift_s := description.topic_shift_at_s or -1) < description.duration_s:
        spans.append(Span("topic shift", shift_s, shift_s))
    x_axis = XAxis("Seconds", [item.time_s for item in bins], spans)
    fractions = [
        Series(label, [None if value is None else 100 * value for value in values])
        for label, values in (
            ("good", [item.good_fraction for item in bins]),
            ("refused", [item.refused_fraction for item in bins]),
        )
    ]
    percentiles = [
        Series(name, [getattr(item.ttft_ms, name) for item in bins])
        for name in ("p50", "p95", "p99")
    ]
    Path(f"{path_prefix}-good.svg").write_text(
        render_svg_file("Turns, %", x_axis, fractions, 100 * slo.MIN_GOOD_FRACTION)
    )
    Path(f"{path_prefix}-ttft.svg").write_text(
        render_svg_file(
            "First token, ms", x_axis, percentiles, 1000 * slo.MAX_TTFT_S, MAX_PLOTTED_TTFT_MS
        )
    )


def write_goodput_plot(reports: Sequence[Report], path: Path) -> None:
    points = sorted(
        (report.offered_turns / report.run.duration_s, report.good_fraction or 0.0)
        for report in reports
    )
    offered_rates = [rate for rate, _ in points]
    series = [
        Series("good", [rate * fraction for rate, fraction in points]),
        Series("offered", offered_rates),
    ]
    path.write_text(
        render_svg_file("Turns per s", XAxis("Offered turns per s", offered_rates), series)
    )
