"""What the cluster served during each burst, and whether the SLO was back after it."""

import math
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from stickymoe import slo
from stickymoe.bench.report.statistics import (
    Percentiles,
    TurnGroup,
    compute_ratio,
    summarize_durations,
    summarize_turns,
)
from stickymoe.bench.results import TurnRecord
from stickymoe.bench.workload import Burst

RECOVERY_TARGET_S = 30.0


class BurstReport(Struct):
    """Groups cover the turns of all entry sites that were due during the burst."""

    start_s: float
    end_s: float
    good_turns_per_s: float | None
    good_turns_per_s_before: float | None
    good_turns_per_s_in_second_half: float | None
    """The sustained rate: the first half also fills the headroom that the cluster had."""
    turns: TurnGroup
    long_context: TurnGroup
    refusal_ms: Percentiles
    wait_ms: Percentiles
    """From sending a turn to its first token, with retries."""
    long_context_wait_ms: Percentiles
    after_30_s: TurnGroup
    """The turns that were due from 30 s to 60 s after the burst's end."""
    after_30_s_outcomes: dict[slo.Outcome, int]


def build_burst_report(turns: Sequence[TurnRecord], burst: Burst, duration_s: float) -> BurstReport:
    """`turns` are those of a window of `duration_s`, and of its lead-in."""
    turns = _select_due_turns(turns, -math.inf, duration_s)
    end_s = max(burst.at_s, min(burst.at_s + burst.duration_s, duration_s))
    burst_turns = _select_due_turns(turns, burst.at_s, end_s)
    long_turns = [turn for turn in burst_turns if turn.prompt_tokens > slo.LONG_CONTEXT_TOKENS]
    later_turns = _select_due_turns(turns, end_s + RECOVERY_TARGET_S, end_s + 2 * RECOVERY_TARGET_S)
    return BurstReport(
        burst.at_s,
        end_s,
        good_turns_per_s=_compute_good_rate(turns, burst.at_s, end_s),
        good_turns_per_s_before=_compute_good_rate(turns, 0, min(burst.at_s, duration_s)),
        good_turns_per_s_in_second_half=_compute_good_rate(turns, (burst.at_s + end_s) / 2, end_s),
        turns=summarize_turns(burst_turns),
        long_context=summarize_turns(long_turns),
        refusal_ms=summarize_durations(turn.refusal_s for turn in burst_turns),
        wait_ms=summarize_durations(turn.recovery_s for turn in burst_turns),
        long_context_wait_ms=summarize_durations(turn.recovery_s for turn in long_turns),
        after_30_s=summarize_turns(later_turns),
        after_30_s_outcomes=dict(Counter(turn.outcome for turn in later_turns).most_common()),
    )


def _select_due_turns(
    turns: Sequence[TurnRecord], start_s: float, end_s: float
) -> list[TurnRecord]:
    return [turn for turn in turns if start_s <= turn.due_s < end_s]


def _compute_good_rate(turns: Sequence[TurnRecord], start_s: float, end_s: float) -> float | None:
    """Count by the time of sending: a turn that waits for its predecessor may follow the burst."""
    outcomes = [turn.outcome for turn in turns if start_s <= turn.sent_s < end_s]
    return compute_ratio(outcomes.count(slo.Outcome.GOOD), end_s - start_s)
