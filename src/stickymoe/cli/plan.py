"""`stickymoe plan`: prints a topology's placement, latency floors and outage costs."""

from __future__ import annotations

from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from stickymoe.cli.options import ModelOption, TopologyOption
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology
from stickymoe.errors import UsageError

if TYPE_CHECKING:
    from stickymoe.placement.planning.forecast import Forecast
    from stickymoe.placement.report import SiteReport

_MAX_ZIPF_EXPONENT = 4

ZipfOption = Annotated[
    float,
    typer.Option(
        "--expert-zipf",
        help="Assumed skew of expert popularity. By default, 5 of 64 experts take 30% of calls.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON, with every expert id.")]


def print_plan(
    topology_path: TopologyOption = DEFAULT_TOPOLOGY_PATH,
    model_name: ModelOption = None,
    zipf_exponent: ZipfOption = 0.68,
    as_json: JsonOption = False,
) -> None:
    """Print a topology's placement, each site's predicted latency, and the cost of losing it."""
    from stickymoe.model.registry import load_model
    from stickymoe.placement.planning.forecast import is_preferred_home
    from stickymoe.placement.planning.planner import create_prior_popularity
    from stickymoe.placement.report import TopologyAnalysis

    if not 0 <= zipf_exponent <= _MAX_ZIPF_EXPONENT:
        raise UsageError(f"--expert-zipf {zipf_exponent} is not between 0 and {_MAX_ZIPF_EXPONENT}")
    topology = load_topology(topology_path, model_name)
    model_config = load_model(topology.model).config
    popularity = create_prior_popularity(model_config, zipf_exponent)
    analysis = TopologyAnalysis(topology, model_config, popularity)
    reports = [analysis.create_report(site) for site in topology.sites]
    if as_json:
        typer.echo(msgspec.json.encode({"model": topology.model, "sites": reports}))
        return
    homes = {report.name for report in reports if is_preferred_home(report.forecast)}
    _print_table(
        f"Placement of {topology.model}, policy {topology.policies.placement}",
        ["site", "group", "experts", "layer:count", "relays"],
        [_format_placement(report) for report in reports],
    )
    _print_table(
        "Network floor of each home, in ms; compute and queues add to it",
        ["site", "first token", "token gap", "slowest tenth", "cohort gap", "meets SLO"],
        [[report.name, *_format_forecast(report.forecast)] for report in reports],
    )
    _print_table(
        "Cost of losing a site: its group's worst first token / token gap, in ms",
        ["lost site", "before repair", "after repair", "experts loaded", "load time"],
        [_format_outage(report, homes) for report in reports],
    )


def _format_placement(report: SiteReport) -> list[str]:
    return [
        report.name,
        str(report.group_index),
        str(sum(map(len, report.experts.values()))),
        " ".join(f"{layer}:{len(experts)}" for layer, experts in report.experts.items()),
        "\n".join(f"{site} via {relay}" for site, relay in report.relays.items()) or "none",
    ]


def _format_forecast(forecast: Forecast | None) -> list[str]:
    if forecast is None:
        return ["unavailable"]
    gaps_s = (forecast.token_gap_s, forecast.tail_token_gap_s, forecast.cohort_token_gap_s)
    durations = [f"{duration_s * 1000:.0f}" for duration_s in (forecast.prefill_s, *gaps_s)]
    if forecast.needs_prefill_peers:
        return [*durations, "with peers"]
    return [*durations, "yes" if forecast.meets_slo else "no"]


def _format_outage(report: SiteReport, homes: set[str]) -> list[str]:
    outage = report.outage
    return [
        report.name,
        _format_worst_forecast(outage.before_repair, homes),
        _format_worst_forecast(outage.after_repair, homes),
        str(outage.load_count),
        f"{outage.load_time_s:.2f} s",
    ]


def _format_worst_forecast(forecasts: dict[str, Forecast | None], homes: set[str]) -> str:
    """Summarize the forecasts of `homes`, or of all sites if none of them is a home."""
    selected = [forecasts[site] for site in forecasts.keys() & homes or forecasts.keys()]
    available = [forecast for forecast in selected if forecast is not None]
    if not selected:
        return "unaffected"
    if len(available) < len(selected):
        return "unavailable"
    prefill_s = max(forecast.prefill_s for forecast in available)
    token_gap_s = max(forecast.token_gap_s for forecast in available)
    return f"{prefill_s * 1000:.0f} / {token_gap_s * 1000:.0f}"


def _print_table(title: str, headers: list[str], rows: list[list[str]]) -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Column, Table

    table = Table(*(Column(header, overflow="fold") for header in headers), box=box.SIMPLE_HEAD)
    for row in rows:
        table.add_row(*row)
    Console(markup=False, emoji=False, highlight=False).print(title, table)
