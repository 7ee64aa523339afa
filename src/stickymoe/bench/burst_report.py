"""What the cluster served during each burst, and whether the SLO was back after it."""

from collections.abc import Sequence

from msgspec import Struct

from stickymoe import slo
from stickymoe.bench.results import TurnRecord
from stickymoe.bench.statistics import TurnGroup, compute_ratio, summarize_turns
from stickymoe.bench.workload import Burst

RECOVERY_TARGET_S = 30.0


class BurstReport(Struct):
    """Groups cover the turns of all entry sites that were due during the burst."""

    start_s: float
    end_s: float
    good_turns_per_s: float | None
    turns: TurnGroup
    long_context: TurnGroup
    after_30_s: TurnGroup
    """The turns that were due from 30 s to 60 s after the burst's end."""


def build_burst_report(turns: Sequence[TurnRecord], burst: Burst, duration_s: float) -> BurstReport:
    """`turns` are those offered in a window of `duration_s`."""
    end_s = max(burst.at_s, min(burst.at_s + burst.duration_s, duration_s))
    burst_turns = [turn for turn in turns if burst.at_s <= turn.due_s < end_s]
    good_count = sum(turn.outcome is slo.Outcome.GOOD for turn in burst_turns)
    recovery_s = end_s + RECOVERY_TARGET_S
    return BurstReport(
        burst.at_s,
        end_s,
        good_turns_per_s=compute_ratio(good_count, end_s - burst.at_s),
        turns=summarize_turns(burst_turns),
        long_context=summarize_turns(
            [turn for turn in burst_turns if turn.prompt_tokens > slo.LONG_CONTEXT_TOKENS]
        ),
        after_30_s=summarize_turns(
            [turn for turn in turns if 0 <= turn.due_s - recovery_s < RECOVERY_TARGET_S]
        ),
    )
