"""The table of where the time goes, as rows for the terminal, Markdown and HTML."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import astuple

from stickymoe.bench.report.json_report import ShardReport, StepReport
from stickymoe.bench.report.number_format import format_number, format_percent
from stickymoe.bench.report.time_breakdown import NodeTime, Phase, Spread, compute_spread
from stickymoe.slo import Outcome

HEADER = "Measure", "Measured", "Limit"
MIN_LISTED_PART_MS = 0.5


class Row(NamedTuple):
    measure: str
    measured: str
    limit: str = ""


def list_time_rows(step: StepReport) -> list[Row]:
    return _list_turn_rows(step) + _list_pass_rows(step) + _list_machine_rows(step)


def format_time_table(step: StepReport) -> list[str]:
    return [
        f"{row.measure}: {row.measured}" + (row.limit and f" (limit {row.limit})")
        for row in list_time_rows(step)
    ]


def render_markdown(rows: Iterable[Row]) -> str:
    lines = HEADER, ("---",) * len(HEADER), *rows
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def _list_turn_rows(step: StepReport) -> list[Row]:
    times = step.time_breakdown
    failures = {
        outcome.value: count / step.offered_turns
        for outcome, count in step.outcomes.items()
        if count and outcome is not Outcome.GOOD
    }
    pass_limit = token_limit = ""
    if times.pass_limit_ms and times.tokens_per_pass:
        pass_limit = format_number(times.pass_limit_ms)
        token_limit = format_number(times.pass_limit_ms / times.tokens_per_pass)
    tokens_per_s = (step.tokens_per_core_s or 0) * step.server_cores
    return [
        Row(
            "Good; on time",
            f"{format_percent(step.good_fraction)}; {format_percent(step.on_time_fraction)} "
            f"of {step.offered_turns} turns",
        ),
        Row("First failure", _format_shares(failures, ".1%")),
        Row("First token, ms, half/90%/99%", format_spread(times.first_token_ms), pass_limit),
        Row("Slowest 1% of them", _format_shares(times.slowest_first_tokens)),
        Row("ms per token", format_spread(times.token_ms), token_limit),
        Row("Last token to saved, ms", format_spread(times.save_ms)),
        Row("Refusal, ms", format_spread(times.refusal_ms)),
        Row("Tokens/s", f"{tokens_per_s:.0f}", f"{times.offered_tokens_per_s:.0f} offered"),
    ]


def _list_pass_rows(step: StepReport) -> list[Row]:
    times = step.time_breakdown
    limits = {"cohort": format_number(times.pass_limit_ms)}
    return [
        *(
            Row(f"Pass {name}, ms", _format_phase(phase), limits.get(name, ""))
            for name, phase in times.passes.items()
        ),
        *(
            Row(f"Turn {name}, ms", _format_phase(phase))
            for name, phase in times.turn_phases.items()
        ),
        Row("Tokens per pass", format_number(times.tokens_per_pass, ".2f")),
        Row("Responses late by up to", _format_shares(times.response_lateness, ".1%")),
    ]


def _list_machine_rows(step: StepReport) -> list[Row]:
    times = step.time_breakdown
    cores = ", ".join(f"{state} {count:.2f}" for state, count in times.mean_cores.items())
    load_times = compute_spread(shard.history_load_s for shard in step.shards)
    return [
        Row("Pass by node, ms, half/90%/last", format_spread(times.pass_ms_by_node)),
        Row("Last nodes", "; ".join(map(_format_node, times.slowest_nodes))),
        Row("A node's CPUs", cores),
        Row("Event loop by node, cores", format_spread(times.event_loop_cores_by_node, ".2f")),
        Row("Entry processes by node, cores", format_spread(times.entry_cores_by_node, ".2f")),
        Row("Steal by node, cores", format_spread(times.stolen_cores_by_node, ".2f")),
        Row("Expert traffic per node, Mbit/s", format_number(times.mean_sent_mbps)),
        Row(
            "Other traffic per node, Mbit/s",
            ", ".join(f"{name} {rate:.1f}" for name, rate in times.other_sent_mbps.items()),
        ),
        Row("History load by shard, s", format_spread(load_times)),
        *(Row(f"Shard {shard.index}", _format_shard(shard)) for shard in step.shards),
    ]


def format_spread(spread: Spread, format_spec: str = ".0f") -> str:
    return "/".join(format_number(value, format_spec) for value in astuple(spread))


def _format_shares(shares: Mapping[str, float], format_spec: str = ".0%") -> str:
    return ", ".join(f"{name} {share:{format_spec}}" for name, share in shares.items()) or "-"


def _format_phase(phase: Phase) -> str:
    parts = [f"{name} {ms:.0f}" for name, ms in phase.parts_ms.items() if ms >= MIN_LISTED_PART_MS]
    return ", ".join([f"{phase.total_ms:.0f} x{phase.count}", *parts])


def _format_node(node: NodeTime) -> str:
    return (
        f"{node.name} {format_number(node.pass_ms)} ms, {node.tokens_per_s:.0f} tokens/s, "
        f"steal {node.cores['steal']:.2f}, idle {node.cores['idle']:.2f}"
        + ", failed"
        * node.has_failed
    )


def _format_shard(shard: ShardReport) -> str:
    return (
        f"{format_percent(shard.good_fraction)} good of {shard.offered_turns}, "
        f"p99 event loop lag {shard.generator.loop_lag_p99_ms:.0f} ms, "
        f"steal {shard.generator.steal_fraction:.0%}"
    )
