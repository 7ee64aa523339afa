"""Summaries of turn records: good fractions, percentiles and timelines."""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from stickymoe.bench.histogram import compute_percentile
from stickymoe.bench.results import TurnRecord
from stickymoe.slo import REFUSED_OUTCOMES, Outcome

PERCENTS = (50, 95, 99)


class Percentiles(Struct):
    """In milliseconds; None without data."""

    p50: float | None = None
    p95: float | None = None
    p99: float | None = None


class TurnGroup(Struct):
    offered_turns: int
    good_fraction: float | None


class TimelineBin(Struct):
    """The turns that were due in one interval, whose centre is `time_s`."""

    time_s: float
    turns_per_s: float
    good_fraction: float | None
    refused_fraction: float | None
    ttft_ms: Percentiles
    mean_gap_ms: Percentiles


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def convert_to_ms(duration_s: float | None) -> float | None:
    return None if duration_s is None else round(1000 * float(duration_s), 2)


def summarize_durations(durations_s: Iterable[float | None]) -> Percentiles:
    values = [value for value in durations_s if value is not None]
    return Percentiles(*map(convert_to_ms, np.percentile(values, PERCENTS) if values else ()))


def summarize_histogram(histogram: ArrayLike) -> Percentiles:
    durations_s = (compute_percentile(histogram, percent) for percent in PERCENTS)
    return Percentiles(*map(convert_to_ms, durations_s))


def compute_outcome_fraction(turns: Sequence[TurnRecord], *outcomes: Outcome) -> float | None:
    return compute_ratio(sum(turn.outcome in outcomes for turn in turns), len(turns))


def summarize_turns(turns: Sequence[TurnRecord]) -> TurnGroup:
    return TurnGroup(len(turns), compute_outcome_fraction(turns, Outcome.GOOD))


def group_by_label(
    turns: Iterable[TurnRecord], get_label: Callable[[TurnRecord], str | None]
) -> dict[str, TurnGroup]:
    groups = defaultdict(list)
    for turn in turns:
        if (label := get_label(turn)) is not None:
            groups[label].append(turn)
    return {label: summarize_turns(groups[label]) for label in sorted(groups)}


def group_by_size(
    turns: Iterable[TurnRecord], get_size: Callable[[TurnRecord], int], limits: Sequence[int]
) -> dict[str, TurnGroup]:
    """Group into ranges that end at each of `limits`, inclusive, and one range above them."""
    labels = [f"{low + 1}-{high}" for low, high in zip([0, *limits], limits, strict=False)]
    labels.append(f"{limits[-1] + 1}+")
    groups = group_by_label(turns, lambda turn: labels[bisect.bisect_left(limits, get_size(turn))])
    return {label: groups.get(label, summarize_turns([])) for label in labels}


def build_timeline(
    turns: Iterable[TurnRecord], start_s: float, end_s: float, bin_count: int
) -> list[TimelineBin]:
    width_s = (end_s - start_s) / bin_count
    bins = defaultdict(list)
    for turn in turns:
        bins[math.floor((turn.due_s - start_s) / width_s)].append(turn)
    return [
        TimelineBin(
            time_s=round(start_s + (index + 0.5) * width_s, 3),
            turns_per_s=len(bins[index]) / width_s,
            good_fraction=compute_outcome_fraction(bins[index], Outcome.GOOD),
            refused_fraction=compute_outcome_fraction(bins[index], *REFUSED_OUTCOMES),
            ttft_ms=summarize_durations(turn.ttft_s for turn in bins[index]),
            mean_gap_ms=summarize_durations(turn.mean_gap_s for turn in bins[index]),
        )
        for index in range(bin_count)
    ]
