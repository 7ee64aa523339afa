"""Merges the machines' outputs into one report per step, and one table of where the time goes."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.fleet import causes
from benchmarks.fleet.plots import write_goodput_plot, write_timeline_plots
from benchmarks.fleet.result_files import load_result
from stickymoe.bench.options import MIN_VERIFY_FRACTION
from stickymoe.bench.report.json_report import Report, build_report
from stickymoe.bench.report.number_format import format_percent
from stickymoe.bench.report.output import write_report
from stickymoe.bench.report.summary import format_burst, format_fault, format_headline, list_notices
from stickymoe.bench.report.time_breakdown import compute_spread
from stickymoe.bench.report.time_table import Row, format_spread, list_time_rows, render_markdown
from stickymoe.bench.results import Audit, RunResult, merge_shards
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.errors import UsageError

LISTED_MESSAGE_COUNT = 10
_CPU_STATES = "busy", "idle", "iowait", "steal"


def find_run_files(inputs: Iterable[Path], pattern: str) -> dict[str, list[Path]]:
    """Group files by run. Of two copies of a file, the one under the later input counts."""
    files = defaultdict(dict)
    for path in (path for root in inputs for path in sorted(root.rglob(pattern))):
        files[path.parent.name][path.name] = path
    return defaultdict(list, {run: list(paths.values()) for run, paths in sorted(files.items())})


def read_json_lines(path: Path) -> list[dict]:
    """The text after the last newline is a line that was still being written."""
    return list(map(json.loads, path.read_text().split("\n")[:-1]))


def list_machine_rows(machines: Sequence[list[dict]], start_s: float, end_s: float) -> list[Row]:
    """Summarize the servers' samples from the last one before `start_s` to `end_s`."""
    rates, round_trips_ms = defaultdict(list), []
    for samples in (samples for samples in machines if samples and samples[0]["nodes"]):
        first, last = np.searchsorted([sample["time"] for sample in samples], [start_s, end_s])
        if len(samples := samples[max(0, first - 1) : last + 1]) < 2:
            continue
        duration_s = samples[-1]["time"] - samples[0]["time"]
        growth = {
            name: (value - samples[0]["counters"][name]) / duration_s
            for name, value in samples[-1]["counters"].items()
        }
        rates["Steal, %"].append(100 * growth["steal"] / sum(map(growth.get, _CPU_STATES)))
        rates["Disk busy, %"].append(100 * growth["disk_busy_s"])
        rates["Sent, Mbit/s"].append(8e-6 * growth["sent_bytes"])
        rates["Sent, packets/s"].append(growth["sent_packets"])
        round_trips_ms += [value for sample in samples[1:] for value in sample["round_trips_ms"]]
    rows = [
        Row(f"{name}, by machine: half/90%/last", format_spread(compute_spread(values)))
        for name, values in rates.items()
    ]
    if round_trips_ms:
        spread = format_spread(compute_spread(round_trips_ms, 99), ".1f")
        text = f"mean {np.mean(round_trips_ms):.1f}; {spread}"
        rows.append(Row("Bare round trip, ms, half/90%/99%", text))
    return rows


def list_phase_rows(events: Sequence[dict]) -> list[Row]:
    phases = defaultdict(list)
    for event in events:
        phases[event["phase"]].append(event)
    rows = []
    for phase, members in phases.items():
        if "duration_s" in members[0]:
            spread = format_spread(compute_spread(event["duration_s"] for event in members))
            last_node = max(members, key=lambda event: event["duration_s"])["node"]
            rows.append(Row(f"Until ready, s: {phase}", f"{spread}; the last was {last_node}"))
        else:
            delay_s = max(event["delay_s"] for event in members)
            rows.append(Row(phase, f"on {len(members)} machines, at most {delay_s:.1f} s late"))
    return rows


def group_shards(paths: Sequence[Path]) -> list[list[RunResult]]:
    """Return each step's shards. Those that lost shard 0 have started by their own clocks."""
    groups: list[list[RunResult]] = []
    for shard in sorted(map(load_result, paths), key=lambda shard: shard.steps[0].start_unix_s):
        first = groups[-1][0] if groups else None
        if (
            first is None
            or shard.description.workload_digest != first.description.workload_digest
            or shard.steps[0].dialogue_count != first.steps[0].dialogue_count
            or any(other.shard_index == shard.shard_index for other in groups[-1])
        ):
            groups.append([])
        groups[-1].append(shard)
    return groups


def read_audits(paths: Sequence[Path], shard_count: int) -> tuple[Audit, list[str]]:
    """Return the sum of the shards' audits, and why it is not the contract's."""
    documents = [json.loads(path.read_text()) for path in paths]
    audit = sum((msgspec.convert(item["audit"], Audit) for item in documents), Audit())
    fraction = min((item["verify_fraction"] for item in documents), default=1)
    conditions = {
        f"{len(paths)} of {shard_count} shards were audited": len(paths) < shard_count,
        f"verify_fraction={fraction}": fraction < MIN_VERIFY_FRACTION,
        "the verification has not ended": audit.verified_turns < audit.sampled_turns,
    }
    return audit, [text for text, applies in conditions.items() if applies]


def merge_step(shards: Sequence[RunResult], audit: Audit, deviations: Sequence[str]) -> RunResult:
    own_deviations = (text for shard in shards for text in shard.description.contract_deviations)
    shared_fields = {
        "start_at": shards[0].description.start_at,
        "contract_deviations": tuple(dict.fromkeys([*own_deviations, *deviations])),
    }
    shards = [
        replace(item, description=replace(item.description, **shared_fields)) for item in shards
    ]
    return replace(merge_shards(shards, allows_missing=True), audit=audit)


def list_verdict_rows(report: Report) -> list[Row]:
    good_rate = report.outcomes["good"] / report.run.duration_s
    offered_rate = report.offered_turns / report.run.duration_s
    long_fraction = report.breakdowns.long_context.good_fraction
    return [
        Row("Good turns per s", f"{good_rate:.0f}", f"{offered_rate:.0f} offered"),
        Row("Good, of contexts over 16,000", format_percent(long_fraction), "80%"),
        Row("Refused", format_percent(report.refused_fraction), "1%"),
    ]


def write_step_files(
    run: RunResult, nodes: dict[str, ClusterNode], machines: Sequence[list[dict]], prefix: str
) -> tuple[Report, list[str]]:
    """Write the files whose paths start with `prefix`, and return the sections of table.md."""
    report, (step,) = build_report(run), run.steps
    write_report(report, Path(f"{prefix}.json"))
    write_timeline_plots(run, prefix)
    statuses = {usage.name: usage.statuses for usage in step.server.nodes}
    Path(f"{prefix}-statuses.json").write_bytes(msgspec.json.encode(statuses))
    table = causes.TurnTable(run.description, step, nodes)
    Path(f"{prefix}-nodes.md").write_text(causes.render_nodes(table))
    start_s = step.start_unix_s
    machine_rows = list_machine_rows(machines, start_s, start_s + report.run.duration_s)
    reasons = list(report.refusal_reasons.items())[:LISTED_MESSAGE_COUNT]
    notes = [*map(format_fault, report.faults), *map(format_burst, report.bursts)]
    notes += [f"refused {count}: {reason}" for reason, count in reasons] + list_notices(report)
    has_shift = (run.description.topic_shift_at_s or 0) > 0
    return report, [
        render_markdown(list_verdict_rows(report) + list_time_rows(report) + machine_rows),
        "".join(f"- {note}\n" for note in notes),
        *([causes.render_topic_shift(table)] if has_shift else []),
        causes.render_causes(table),
        causes.render_first_token_phases(table),
        causes.render_groups(table),
    ]


def write_reports(directory: Path, inputs: Sequence[Path]) -> int:
    """Write each step's files, RUN-goodput.svg and table.md. Return the number of violations."""
    patterns = "step-*.xz", "audit-*.json", "nodes.json", "samples-*", "events-*", "messages-*"
    results, audits, node_lists, samples, events, messages = (
        find_run_files(inputs, pattern) for pattern in patterns
    )
    if not results:
        raise UsageError(f"no step-*.xz under {', '.join(map(str, inputs))}")
    sections, violation_count = [], 0
    for run, paths in results.items():
        groups = group_shards(paths)
        audit, deviations = read_audits(audits[run], groups[0][0].description.shard_count)
        violation_count += len(audit.violations)
        run_events = [event for path in events[run] for event in read_json_lines(path)]
        counts = sum((Counter(json.loads(path.read_text())) for path in messages[run]), Counter())
        audit_text = (
            f"{audit.checked_dialogues} histories with {audit.saved_turns} turns checked, "
            f"{audit.verified_turns} turns recomputed, {len(audit.violations)} violations"
        )
        rows = [*list_phase_rows(run_events), Row("Audit", audit_text)] + [
            Row(f"Logged: {text}", str(count))
            for text, count in counts.most_common(LISTED_MESSAGE_COUNT)
        ]
        build = run_events[0]["build"] if run_events else "unknown"
        sections += [f"# {run}: build {build}\n", render_markdown(rows)]
        machines, reports = list(map(read_json_lines, samples[run])), []
        node_list = msgspec.json.decode(node_lists[run][0].read_bytes(), type=list[ClusterNode])
        nodes = {node.name: node for node in node_list}
        for index, shards in enumerate(groups):
            merged = merge_step(shards, audit, deviations)
            report, parts = write_step_files(merged, nodes, machines, f"{directory / run}-{index}")
            title = f"## Step {index}: {report.run.workload}, {report.dialogues} dialogues\n"
            sections += [title, *parts]
            reports += [report] * (not report.faults)
            print(f"{run}, step {index}, {len(shards)} shards: {format_headline(report)}")
        if reports:
            write_goodput_plot(reports, directory / f"{run}-goodput.svg")
    (directory / "table.md").write_text("\n".join(sections))
    print(f"Wrote {directory / 'table.md'}")
    return violation_count
