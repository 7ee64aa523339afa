"""Merges the machines' outputs into one report per step, and one table of where the time goes."""

import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.bench.report.json_report import build_report
from stickymoe.bench.report.output import write_report
from stickymoe.bench.report.summary import format_burst, format_fault, format_headline, list_notices
from stickymoe.bench.report.time_breakdown import compute_spread
from stickymoe.bench.report.time_table import Row, format_spread, list_time_rows, render_markdown
from stickymoe.bench.results import RunResult, merge_shards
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


def write_reports(directory: Path, inputs: Sequence[Path]) -> int:
    """Write RUN-STEP.json, RUN-STEP.html and table.md. Return the number of violations."""
    results, samples, events, messages = (
        find_run_files(inputs, pattern)
        for pattern in ("step-*.json.xz", "samples-*.jsonl", "events-*.jsonl", "messages-*.json")
    )
    if not results:
        raise UsageError(f"no step-*.json.xz under {', '.join(map(str, inputs))}")
    sections, violation_count = [], 0
    for run, paths in results.items():
        run_events = [event for path in events[run] for event in read_json_lines(path)]
        counts = sum((Counter(json.loads(path.read_text())) for path in messages[run]), Counter())
        rows = list_phase_rows(run_events) + [
            Row(f"Logged: {text}", str(count))
            for text, count in counts.most_common(LISTED_MESSAGE_COUNT)
        ]
        build = run_events[0]["build"] if run_events else "unknown"
        sections += [f"# {run}: build {build}\n", render_markdown(rows)]
        machines = list(map(read_json_lines, samples[run]))
        for index in sorted({int(path.name.split("-")[1]) for path in paths}):
            shards = [
                msgspec.json.decode(lzma.decompress(path.read_bytes()), type=RunResult)
                for path in paths
                if path.name.startswith(f"step-{index}-")
            ]
            try:
                merged = merge_shards(shards)
            except UsageError as error:
                sections.append(f"## Step {index} is incomplete: {error}\n")
                print(f"{run}, step {index}: {error}")
                continue
            report, start_s = build_report(merged), merged.steps[0].start_unix_s
            write_report(report, directory / f"{run}-{index}.json")
            machine_rows = list_machine_rows(machines, start_s, start_s + report.run.duration_s)
            notes = *map(format_fault, report.faults), *map(format_burst, report.bursts)
            sections += [
                f"## Step {index}: {report.run.workload}, {report.dialogues} dialogues\n",
                render_markdown(list_time_rows(report) + machine_rows),
                "".join(f"- {note}\n" for note in (*notes, *list_notices(report))),
            ]
            print(f"{run}, step {index}: {format_headline(report)}")
        violation_count += sum(len(shard.audit.violations) for shard in shards)
    (directory / "table.md").write_text("\n".join(sections))
    print(f"Wrote {directory / 'table.md'}")
    return violation_count
