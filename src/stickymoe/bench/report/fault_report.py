"""What each fault did to the dialogues that it displaced, and to the others."""

import math
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from stickymoe.bench.report import statistics
from stickymoe.bench.report.statistics import Percentiles, TimelineBin, TurnGroup, summarize_turns
from stickymoe.bench.results import FaultEvent, NodeUsage, RunDescription, TurnRecord

TIMELINE_MARGIN_S = 60.0
TIMELINE_BIN_COUNT = 24
RECOVERY_TARGET_S = 15.0
RECOVERY_LIMIT_S = 60.0


class FaultReport(Struct):
    """Groups cover the turns due during the fault; recovery covers each first displaced turn."""

    action: str
    site: str
    start_s: float
    end_s: float
    displaced_dialogues: int
    displaced: TurnGroup
    not_displaced: TurnGroup
    not_displaced_same_zone: TurnGroup
    unaffected: TurnGroup
    """The part of `not_displaced` that did not enter at the site either."""
    unaffected_same_zone: TurnGroup
    after_return: TurnGroup
    """All turns that were due in the 60 s after the fault."""
    rebuilds_after_return: int
    other_failed_nodes: list[str]
    recovery_ms: Percentiles
    recovered_fraction: float | None
    recovered_within_15_s_fraction: float | None
    recovered_within_60_s_fraction: float | None
    new_homes: dict[str, int]
    max_fair_share_ratio: float | None
    """The largest share of the moved dialogues, over that site's share of the homes' cores."""
    displaced_timeline: list[TimelineBin]
    not_displaced_timeline: list[TimelineBin]


def find_displaced_turns(turns: Sequence[TurnRecord], fault: FaultEvent) -> dict[str, TurnRecord]:
    """Map each dialogue whose home was the fault's site to its first turn not ended by then.

    A dialogue without a completed turn has no known home; its entry site stands for it.
    """
    first_turns: dict[str, TurnRecord] = {}
    for turn in sorted(turns, key=lambda turn: turn.due_s):
        if turn.end_s is None or turn.end_s >= fault.start_s:
            first_turns.setdefault(turn.dialogue_id, turn)
    return {
        dialogue_id: turn
        for dialogue_id, turn in first_turns.items()
        if _get_expected_home(turn) == fault.site
        and (turn.previous_home is not None or turn.due_s < fault.start_s)
    }


def build_fault_report(
    description: RunDescription,
    turns: Sequence[TurnRecord],
    fault: FaultEvent,
    nodes: Sequence[NodeUsage],
) -> FaultReport:
    first_turns = find_displaced_turns(turns, fault)
    displaced = [turn for turn in turns if turn.dialogue_id in first_turns]
    others = [turn for turn in turns if turn.dialogue_id not in first_turns]
    zones = description.zones_by_site
    same_zone = [
        turn for turn in others if zones.get(_get_expected_home(turn)) == zones[fault.site]
    ]
    # The run does not wait for turns that are due after the window.
    recoveries = [turn for turn in first_turns.values() if turn.due_s < description.duration_s]
    start_s = max(fault.start_s - TIMELINE_MARGIN_S, -description.lead_in_s)
    end_s = max(min(fault.end_s + TIMELINE_MARGIN_S, description.duration_s), fault.start_s + 1)
    later_turns = [turn for turn in turns if fault.end_s <= turn.due_s < end_s]
    new_homes = dict(Counter(turn.home for turn in recoveries if turn.home).most_common())

    def summarize_outage(group: Sequence[TurnRecord]) -> TurnGroup:
        return summarize_turns(
            [turn for turn in group if fault.start_s <= turn.due_s < fault.end_s]
        )

    return FaultReport(
        fault.action,
        fault.site,
        fault.start_s,
        fault.end_s,
        displaced_dialogues=len(first_turns),
        displaced=summarize_outage(displaced),
        not_displaced=summarize_outage(others),
        not_displaced_same_zone=summarize_outage(same_zone),
        unaffected=summarize_outage([turn for turn in others if turn.entry_site != fault.site]),
        unaffected_same_zone=summarize_outage(
            [turn for turn in same_zone if turn.entry_site != fault.site]
        ),
        after_return=summarize_turns(later_turns),
        rebuilds_after_return=sum(turn.is_rebuilt for turn in later_turns),
        other_failed_nodes=[
            node.name for node in nodes if node.has_failed and node.site != fault.site
        ],
        recovery_ms=statistics.summarize_durations(turn.recovery_s for turn in recoveries),
        recovered_fraction=_compute_recovered_fraction(recoveries, math.inf),
        recovered_within_15_s_fraction=_compute_recovered_fraction(recoveries, RECOVERY_TARGET_S),
        recovered_within_60_s_fraction=_compute_recovered_fraction(recoveries, RECOVERY_LIMIT_S),
        new_homes=new_homes,
        max_fair_share_ratio=_compute_max_fair_share_ratio(new_homes, turns, fault, nodes),
        displaced_timeline=statistics.build_timeline(displaced, start_s, end_s, TIMELINE_BIN_COUNT),
        not_displaced_timeline=statistics.build_timeline(
            others, start_s, end_s, TIMELINE_BIN_COUNT
        ),
    )


def _compute_max_fair_share_ratio(
    new_homes: dict[str, int],
    turns: Sequence[TurnRecord],
    fault: FaultEvent,
    nodes: Sequence[NodeUsage],
) -> float | None:
    """A site that was home to no turn of the run has no fair share."""
    sites = {turn.home for turn in turns if turn.home} - {fault.site}
    cores = {site: sum(node.core_count for node in nodes if node.site == site) for site in sites}
    densities = [new_homes.get(site, 0) / count for site, count in cores.items() if count]
    moved_count = sum(new_homes.get(site, 0) for site in sites)
    return statistics.compute_ratio(max(densities, default=0) * sum(cores.values()), moved_count)


def _get_expected_home(turn: TurnRecord) -> str:
    return turn.previous_home or turn.entry_site


def _compute_recovered_fraction(turns: Sequence[TurnRecord], limit_s: float) -> float | None:
    count = sum(turn.recovery_s is not None and turn.recovery_s <= limit_s for turn in turns)
    return statistics.compute_ratio(count, len(turns))
