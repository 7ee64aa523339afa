"""Decides when a home gives idle dialogues to another site (journal/mirrors.md).

Mirrors take the turns of one slow machine. Moves are for a node without a faster sibling.
"""

from collections.abc import Callable

from stickymoe.capacity.selection import LoadReport, Reports, select_new_home

MOVE_INTERVAL_S = 1.0
# A source must exceed its target's saturation by this factor, so that no move is soon undone.
MIN_SATURATION_RATIO = 1.25
# Per unit by which the source's saturation exceeds 1, and per `MOVE_INTERVAL_S`.
MOVED_FRACTION = 0.02


def count_due_moves(report: LoadReport, dialogue_count: int) -> float:
    """Return how many of its `dialogue_count` active dialogues a node moves in this interval."""
    excess = min(report.saturation, report.mean_saturation) - 1
    return MOVED_FRACTION * dialogue_count * min(max(excess, 0.0), 1.0)


def select_move_target(
    key: str,
    node: str,
    reports: Reports,
    get_rtt_ms: Callable[[str], float],
    get_entry_rtt_ms: Callable[[str], float],
) -> str | None:
    """Return a clearly less saturated node of another site, near the dialogue's entry site."""
    limit = min(1.0, reports[node].mean_saturation / MIN_SATURATION_RATIO)
    candidates = {
        name: report
        for name, report in reports.items()
        if max(report.saturation, report.mean_saturation) < limit
        and all(report.eligibility)
        and not report.is_overloaded
        and get_rtt_ms(name) > 0
    }
    return select_new_home(key, node, candidates, get_entry_rtt_ms) if candidates else None
