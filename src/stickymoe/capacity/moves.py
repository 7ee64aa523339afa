"""Selects a node for a dialogue that neither its home nor its mirror serves well.

Unlike a switch to the mirror, this copies the cache (journal/mirrors.md).
"""

from collections.abc import Callable
from statistics import median

from stickymoe.capacity.selection import (
    MAX_HEALTHY_SATURATION,
    LoadReport,
    Reports,
    select_new_home,
)

MOVE_INTERVAL_S = 1.0
# A source must exceed the typical saturation by this much, so that no move is soon undone.
MIN_MOVE_GAIN = 0.15
# Per unit by which the source's saturation exceeds that threshold, and per `MOVE_INTERVAL_S`.
MOVED_FRACTION = 0.02


def compute_typical_saturation(reports: Reports) -> float:
    return median(report.mean_saturation for report in reports.values())


def count_due_moves(report: LoadReport, typical_saturation: float, dialogue_count: int) -> float:
    """Return how many of its `dialogue_count` active dialogues a node moves in this interval."""
    threshold = min(typical_saturation + MIN_MOVE_GAIN, 1.0)
    excess = min(report.saturation, report.mean_saturation) - threshold
    return MOVED_FRACTION * dialogue_count * min(max(excess, 0.0), 1.0)


def select_move_target(
    key: str, home: str, reports: Reports, get_entry_rtt_ms: Callable[[str], float]
) -> str | None:
    """Return a node that is clearly less saturated than `home`, near the dialogue's entry site."""
    limit = min(MAX_HEALTHY_SATURATION, reports[home].mean_saturation - MIN_MOVE_GAIN)
    return _select_below_limit(key, home, reports, get_entry_rtt_ms, limit)


def select_fallback(
    key: str,
    home: str,
    mirror: str | None,
    reports: Reports,
    get_entry_rtt_ms: Callable[[str], float],
) -> str | None:
    """Return the one other node that is tried after `home` has refused a turn."""
    if mirror and mirror in reports and _has_room(reports[mirror], MAX_HEALTHY_SATURATION):
        return mirror
    return _select_below_limit(key, home, reports, get_entry_rtt_ms, MAX_HEALTHY_SATURATION)


def _select_below_limit(
    key: str, home: str, reports: Reports, get_rtt_ms: Callable[[str], float], limit: float
) -> str | None:
    candidates = {
        node: report
        for node, report in reports.items()
        if node != home and report.mean_saturation < limit and _has_room(report, limit)
    }
    return select_new_home(key, home, candidates, get_rtt_ms) if candidates else None


def _has_room(report: LoadReport, limit: float) -> bool:
    return report.saturation < limit and all(report.eligibility[:2]) and not report.is_overloaded
