"""Selects a node for a dialogue that neither its home nor its mirror serves well.

Unlike a switch to the mirror, this copies the cache (journal/partners.md).
"""

import math
from collections.abc import Callable
from statistics import median

from stickymoe.capacity.selection import (
    LOCAL_LOAD_LIMIT,
    OVERLOAD_SATURATION,
    LoadReport,
    Reports,
    compute_relative_loads,
    select_new_home,
)

MOVE_INTERVAL_S = 1.0
# A source must exceed the typical saturation by this much, so that no move is soon undone.
MIN_MOVE_GAIN = 0.1
# Per unit by which the source's saturation exceeds that threshold, and per `MOVE_INTERVAL_S`.
MOVED_FRACTION = 0.04
MIN_FETCH_SATURATION = 1.25
"""A turn that waits for its cache is late, which only on a slower home loses nothing."""


def compute_typical_saturation(reports: Reports) -> float:
    return median(report.peak_saturation for report in reports.values())


def count_due_moves(report: LoadReport, typical_saturation: float, dialogue_count: int) -> float:
    """Return how many of its `dialogue_count` active dialogues a node moves in this interval."""
    threshold = min(typical_saturation + MIN_MOVE_GAIN, 1.0)
    excess = min(report.saturation, report.mean_saturation) - threshold
    return MOVED_FRACTION * dialogue_count * min(max(excess, 0.0), 1.0)


def select_move_target(
    key: str, home: str, reports: Reports, get_entry_rtt_ms: Callable[[str], float]
) -> str | None:
    """Return a node that is clearly less saturated than `home`, near the dialogue's entry site."""
    limit = reports[home].mean_saturation - MIN_MOVE_GAIN
    return _select_below_limit(key, home, reports, get_entry_rtt_ms, limit)


def select_fallback(
    key: str,
    home: str,
    mirror: str | None,
    reports: Reports,
    get_entry_rtt_ms: Callable[[str], float],
) -> str | None:
    """Return the one other node that is tried after `home` has refused a turn."""
    if not reports or compute_typical_saturation(reports) > OVERLOAD_SATURATION:
        return None
    if mirror and mirror in reports and reports[mirror].has_room:
        return mirror
    return _select_below_limit(key, home, reports, get_entry_rtt_ms, math.inf)


def _select_below_limit(
    key: str, home: str, reports: Reports, get_rtt_ms: Callable[[str], float], limit: float
) -> str | None:
    """Idle dialogues raise the saturation late, so the committed load must be low too."""
    candidates = {
        node: report
        for node, report in reports.items()
        if node != home and report.has_room and report.peak_saturation < limit
    }
    loads = compute_relative_loads(reports) if candidates else {}
    candidates = {
        node: report for node, report in candidates.items() if loads[node] < LOCAL_LOAD_LIMIT
    }
    return select_new_home(key, home, candidates, get_rtt_ms) if candidates else None
