"""Attributes a step's bad turns to the conditions under which they ran, as Markdown tables."""

import bisect
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from stickymoe import slo
from stickymoe.bench.report.fault_report import find_displaced_turns
from stickymoe.bench.results import RunDescription, StepResult, TurnRecord
from stickymoe.config.cluster_file import ClusterNode
from stickymoe.slo import Outcome

HIGH_STEAL, MEDIUM_STEAL = 0.25, 0.1
SATURATED_PRESSURE = 0.9
LATE_SEND_S = 0.025
SLOW_LOOKUP_S = 0.05
ROUNDING_ERROR_S = 0.003
WORST_PEER_COUNT = 3
STEAL_LIMITS = 0.05, 0.1, 0.15, 0.25, 0.4
SHIFT_PERIOD_S = 60.0
NO_CAUSE = "None of these"
OUTCOME_COLUMNS = {
    "Late": [Outcome.TTFT],
    "Gaps": [Outcome.GAPS, Outcome.STALL],
    "Refused": [*slo.REFUSED_OUTCOMES, Outcome.HELD_UP],
    "Other": [Outcome.COMMIT, Outcome.ERROR, Outcome.UNFINISHED],
}

Mask = NDArray[np.bool_]


def render_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = header, ["---"] * len(header), *rows
    return "".join(f"| {' | '.join(map(str, cells))} |\n" for cells in lines)


def format_mean(values: NDArray | Sequence[float], scale: float, format_spec: str = ".0f") -> str:
    known = np.asarray(values, float)[~np.isnan(np.asarray(values, float))]
    return format(scale * known.mean(), format_spec) if len(known) else "-"


def group_by_limits(values: NDArray, limits: Sequence[float], scale: float = 1) -> dict[str, Mask]:
    groups = {}
    for low, high in zip([-math.inf, *limits], [*limits, math.inf], strict=True):
        label = f"over {scale * low:g}" if high == math.inf else f"to {scale * high:g}"
        groups[label] = (values > low) & (values <= high)
    return groups | {"unknown": np.isnan(values)}


def get_serving_node(turn: TurnRecord) -> str | None:
    """A first attempt that did not complete is charged to the dialogue's home before it."""
    if turn.engine_s is None:
        return turn.previous_home_node or turn.home_node
    return turn.home_node


class TurnTable:
    """One value per offered turn. A node's value is that of the interval in which it was sent."""

    def __init__(
        self, description: RunDescription, step: StepResult, nodes: Mapping[str, ClusterNode]
    ) -> None:
        self.description, self.step, self.nodes = description, step, nodes
        pairs = [(process, turn) for process in step.processes for turn in process.turns]
        self.all_turns = [turn for _, turn in pairs]
        pairs = [pair for pair in pairs if 0 <= pair[1].due_s < description.duration_s]
        self.turns = turns = [turn for _, turn in pairs]
        self.outcomes = np.array([turn.outcome for turn in turns], str)
        self.is_good = self.outcomes == Outcome.GOOD
        self.homes = np.array([get_serving_node(turn) or "" for turn in turns], str)
        self.entries = np.array([turn.entry_node or "" for turn in turns], str)
        self.generator_steal = np.array([process.steal_fraction for process, _ in pairs])
        intervals = [item for usage in step.server.nodes for item in usage.intervals]
        self._end_times = sorted({item.end_s for item in intervals}) or [0.0]
        self._interval_indices = np.searchsorted(self._end_times[:-1], self.get_column("sent_s"))
        steal = self._collect_series("steal_fraction")
        self.home_steal = self._look_up_series(steal, self.homes)
        self.entry_steal = self._look_up_series(steal, self.entries)
        self.peer_steal = self._look_up_series(self._compute_peer_steal(steal), self.homes)
        self.home_pressure = self._look_up_series(self._collect_series("pressure"), self.homes)
        self.is_cloud_home = np.isin(
            self.homes, [name for name, node in nodes.items() if node.kind == "cloud"]
        )
        self.is_moved = self.get_column("has_moved") == 1
        self.is_switched = ~self.is_moved & np.array(
            [len({turn.previous_home_node, turn.home_node} - {None}) == 2 for turn in turns], bool
        )

    def get_column(self, name: str) -> NDArray[np.float64]:
        """None becomes NaN."""
        return np.array([getattr(turn, name) for turn in self.turns], float)

    def select_period(self, start_s: float, end_s: float) -> Mask:
        due_times = self.get_column("due_s")
        return (start_s <= due_times) & (due_times < end_s)

    def _collect_series(self, name: str) -> dict[str, NDArray]:
        series = {}
        for usage in self.step.server.nodes:
            values = series[usage.name] = np.full(len(self._end_times), np.nan)
            for item in usage.intervals:
                values[bisect.bisect_left(self._end_times, item.end_s)] = getattr(item, name)
        return series

    def _compute_peer_steal(self, steal: Mapping[str, NDArray]) -> dict[str, NDArray]:
        """Return the mean steal of the worst nodes at the other sites of each node's zone."""
        series = {}
        for name, node in self.nodes.items():
            peers = [
                np.nan_to_num(values)
                for other, values in steal.items()
                if self.nodes[other].zone == node.zone and self.nodes[other].site != node.site
            ]
            if peers:
                series[name] = np.sort(peers, axis=0)[-WORST_PEER_COUNT:].mean(axis=0)
        return series

    def _look_up_series(self, series: Mapping[str, NDArray], names: NDArray) -> NDArray:
        rows = {name: index for index, name in enumerate(series)}
        matrix = np.array([*series.values(), np.full(len(self._end_times), np.nan)])
        indices = np.array([rows.get(name, -1) for name in names.tolist()], int)
        return matrix[indices, self._interval_indices]


def assign_causes(table: TurnTable) -> dict[str, Mask]:
    """Divide the turns, good ones included, by the first condition that applies."""
    step, column = table.step, table.get_column
    hit_turns, displaced_ids = np.zeros(len(table.turns), bool), set()
    for fault in step.faults:
        displaced_ids |= set(map(id, find_displaced_turns(table.all_turns, fault).values()))
        has_entered = np.array([turn.entry_site == fault.site for turn in table.turns], bool)
        is_running = ~(column("end_s") < fault.start_s) & (column("due_s") < fault.end_s)
        hit_turns |= has_entered & is_running
    is_displaced = np.array([id(turn) in displaced_ids for turn in table.turns], bool)
    conditions = {
        "Home or entry site lost": hit_turns | is_displaced,
        "Held up by its predecessor": table.outcomes == Outcome.HELD_UP,
        f"Generator sent it over {1000 * LATE_SEND_S:g} ms late": column("send_lag_s")
        > LATE_SEND_S,
        "Cache rebuilt": column("is_rebuilt") == 1,
        "Message over 2,048 tokens": column("message_tokens") > 2048,
        "Moved to another site": table.is_moved,
        f"Home's steal over {HIGH_STEAL:.0%}": table.home_steal > HIGH_STEAL,
        f"Entry node's steal over {HIGH_STEAL:.0%}": table.entry_steal > HIGH_STEAL,
        "Cloud home": table.is_cloud_home,
        "Message over 512 tokens": column("message_tokens") > 512,
        f"Home's pressure over {SATURATED_PRESSURE}": table.home_pressure > SATURATED_PRESSURE,
        "Switched to a mirror": table.is_switched,
        f"Home's steal over {MEDIUM_STEAL:.0%}": table.home_steal > MEDIUM_STEAL,
        f"Worst peers' steal over {HIGH_STEAL:.0%}": table.peer_steal > HIGH_STEAL,
        f"Generator's steal over {MEDIUM_STEAL:.0%}": table.generator_steal > MEDIUM_STEAL,
        NO_CAUSE: np.ones(len(table.turns), bool),
    }
    is_unassigned, causes = conditions[NO_CAUSE], {}
    for name, mask in conditions.items():
        causes[name], is_unassigned = mask & is_unassigned, is_unassigned & ~mask
    return causes


def list_groups(table: TurnTable) -> dict[str, dict[str, Mask]]:
    column, description = table.get_column, table.description
    periods = {
        f"burst at {burst.at_s:g} s": table.select_period(burst.at_s, burst.at_s + burst.duration_s)
        for burst in description.bursts
    } | {
        f"fault at {fault.start_s:g} s": table.select_period(fault.start_s, fault.end_s)
        for fault in table.step.faults
    }
    time_limits = np.arange(30, description.duration_s, 30).tolist()
    is_rebuilt, is_slow_lookup = column("is_rebuilt") == 1, column("lookup_s") > SLOW_LOOKUP_S
    return {
        "Home's steal, %": group_by_limits(table.home_steal, STEAL_LIMITS, 100),
        "Worst peers' steal, %": group_by_limits(table.peer_steal, STEAL_LIMITS, 100),
        "Entry node's steal, %": group_by_limits(table.entry_steal, STEAL_LIMITS, 100),
        "Home's pressure": group_by_limits(table.home_pressure, (0.5, 0.7, 0.8, 0.9, 1)),
        "Generator's steal, %": group_by_limits(table.generator_steal, STEAL_LIMITS, 100),
        "Generator's lag, ms": group_by_limits(column("send_lag_s"), (0.005, 0.025, 0.1), 1000),
        "Message": group_by_limits(column("message_tokens"), (128, 512, 1024, 2048, 4096)),
        "Context": group_by_limits(column("prompt_tokens"), (1000, 4000, 16_000)),
        "Home": {"edge": ~table.is_cloud_home, "cloud": table.is_cloud_home},
        "Cache": {
            "rebuilt": is_rebuilt,
            "moved": table.is_moved & ~is_rebuilt,
            "at a mirror": table.is_switched & ~is_rebuilt,
            "at the home": ~(table.is_moved | table.is_switched | is_rebuilt),
            f"lookup over {1000 * SLOW_LOOKUP_S:g} ms": is_slow_lookup,
        },
        "Zone of the home": {
            zone: np.isin(
                table.homes, [item.name for item in table.nodes.values() if item.zone == zone]
            )
            for zone in sorted({node.zone for node in table.nodes.values()})
        },
        "Due, s": group_by_limits(column("due_s"), time_limits) | periods,
    }


def format_points(table: TurnTable, mask: Mask) -> list[str]:
    """Return a group's turns and good fraction, and the points that it lost, also by outcome."""
    masks = [~table.is_good, *(np.isin(table.outcomes, item) for item in OUTCOME_COLUMNS.values())]
    points = [format_mean(mask & outcome_mask, 100, ".2f") for outcome_mask in masks]
    return [str(mask.sum()), format_mean(table.is_good[mask], 100, ".1f"), *points]


def render_causes(table: TurnTable) -> str:
    """`Excess` is the loss beyond that of as many turns without any listed condition."""
    causes = assign_causes(table)
    base_rate = 1 - table.is_good[causes[NO_CAUSE]].mean() if causes[NO_CAUSE].any() else 0
    rows = [
        [
            name,
            *format_points(table, mask),
            format_mean(mask * (~table.is_good - base_rate), 100, ".2f"),
        ]
        for name, mask in causes.items()
        if mask.any()
    ]
    rows.append(["All", *format_points(table, np.ones(len(table.turns), bool)), ""])
    header = "First condition that applies", "Turns", "Good, %", "Points lost"
    return render_table([*header, *OUTCOME_COLUMNS, "Excess"], rows)


def render_groups(table: TurnTable) -> str:
    rows = [
        [f"{title}: {label}", *format_points(table, mask)]
        for title, groups in list_groups(table).items()
        for label, mask in groups.items()
        if mask.any()
    ]
    return render_table(["Group", "Turns", "Good, %", "Points lost", *OUTCOME_COLUMNS], rows)


def render_first_token_phases(table: TurnTable) -> str:
    """The rest is routing, relaying, pacing and the paths between the client and the home."""
    names = "ttft_s", "send_lag_s", "lookup_s", "engine_s"
    total, *parts = map(table.get_column, names)
    parts.append(total - sum(parts))
    # A turn that changed its home after its first token has the later home's phases.
    is_traced, is_short = parts[-1] > -ROUNDING_ERROR_S, table.get_column("message_tokens") <= 512
    is_late = is_traced & (total > slo.MAX_TTFT_S)
    groups = {
        "In time": is_traced & ~is_late,
        "Late, up to 512 tokens": is_late & is_short,
        "Late, longer": is_late & ~is_short,
    }
    rows = [
        [name, mask.sum(), *(format_mean(values[mask], 1000) for values in (total, *parts))]
        for name, mask in groups.items()
    ]
    header = "First token, mean ms", "Turns", "Total", "Generator", "Lookup", "Engine", "Rest"
    return render_table(header, rows)


def render_topic_shift(table: TurnTable) -> str:
    """A shift may follow the window. A turn that was still running counts as it was so far."""
    shift_s, rows = table.description.topic_shift_at_s, []
    for offset_s in -SHIFT_PERIOD_S, 0, SHIFT_PERIOD_S:
        start_s = max(0, shift_s + offset_s)
        end_s = shift_s + offset_s + SHIFT_PERIOD_S
        turns = [turn for turn in table.all_turns if start_s <= turn.due_s < end_s]
        counts = Counter(
            turn.outcome for turn in turns if turn.ttft_s or turn.outcome != "unfinished"
        )
        if counts:
            good = (counts[Outcome.GOOD] + counts[Outcome.UNFINISHED]) / counts.total()
            cells = counts.total(), f"{100 * good:.1f}", counts[Outcome.UNFINISHED]
            rows.append([f"{start_s:g} to {end_s:g} s", *cells])
    return render_table(
        [f"Topics shift at {shift_s:g} s", "Turns", "Good, %", "Still running"], rows
    )


def render_nodes(table: TurnTable) -> str:
    """List every node, those whose turns lost the most first."""
    departures = Counter(
        turn.previous_home_node
        for turn, has_left in zip(table.turns, table.is_moved | table.is_switched, strict=True)
        if has_left
    )
    is_refused, rows = np.isin(table.outcomes, slo.REFUSED_OUTCOMES), []
    for usage in table.step.server.nodes:
        is_home, counters = table.homes == usage.name, Counter(usage.statistics)
        pressures = [item.pressure for item in usage.intervals]
        rows.append(
            [
                usage.name + " (failed)" * usage.has_failed,
                format_mean([item.steal_fraction for item in usage.intervals], 100),
                is_home.sum(),
                (is_home & ~table.is_good).sum(),
                format_mean(table.is_good[is_home], 100, ".1f"),
                format_mean(table.is_good[table.entries == usage.name], 100, ".1f"),
                f"{counters['decode_latency_ns'] / 1e6 / max(1, counters['decode_rows']):.0f}",
                f"{format_mean(pressures, 1, '.2f')}; {max(pressures, default=0):.2f}",
                f"{usage.cpu_seconds / table.description.duration_s:.1f}",
                (is_home & is_refused).sum(),
                (is_home & table.is_switched).sum(),
                (is_home & table.is_moved).sum(),
                departures[usage.name],
                counters["turn_kv_reload_count"],
            ]
        )
    header = ["Node", "Steal, %", "Turns", "Bad", "Good, %", "As entry, %", "Pass, ms"]
    header += ["Pressure: mean; max", "Cores", "Refused", "Switched in", "Moved in", "Left"]
    return render_table([*header, "Reloads"], sorted(rows, key=lambda row: -row[3]))
