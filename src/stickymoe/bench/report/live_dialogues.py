"""Counts the dialogues of a trace that were live at once."""

from collections.abc import Iterable

import numpy as np

from stickymoe.bench.results import TurnRecord
from stickymoe.bench.workload import SCHEDULED_SECONDS_PER_TOKEN


def count_live_dialogues(turns: Iterable[TurnRecord], duration_s: float) -> tuple[float, int]:
    """Return the mean and the peak over the window.

    A dialogue is live from when its first turn is due until the scheduled end of its last reply,
    so a slow server cannot raise the count.
    """
    lifetimes: dict[str, tuple[float, float]] = {}
    for turn in turns:
        end_s = turn.due_s + turn.reply_tokens * SCHEDULED_SECONDS_PER_TOKEN
        first_s, last_s = lifetimes.get(turn.dialogue_id, (turn.due_s, end_s))
        lifetimes[turn.dialogue_id] = min(first_s, turn.due_s), max(last_s, end_s)
    # Rounding keeps a dialogue that starts when another ends from overlapping it.
    bounds_s = np.array(list(lifetimes.values())).reshape(-1, 2).clip(0, duration_s).round(6)
    starts_s, ends_s = np.sort(bounds_s, axis=0).T
    live_counts = np.arange(1, len(starts_s) + 1) - ends_s.searchsorted(starts_s, side="right")
    return round(float((ends_s - starts_s).sum()) / duration_s, 3), int(live_counts.max(initial=0))
