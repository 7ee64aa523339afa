"""The service-level objective: when a turn is good, and when a run meets the objective."""

import math
from collections.abc import Sequence
from enum import StrEnum

import numpy as np

MAX_TTFT_S = 0.3
MAX_SLOWEST_TENTH_GAP_S = 0.15
MAX_GAP_S = 1.0
MAX_COMMIT_DELAY_S = 1.0
SILENCE_TIMEOUT_S = 10.0
ON_TIME_TOKEN_INTERVAL_S = 0.1

MIN_GOOD_FRACTION = 0.95
MIN_LONG_CONTEXT_GOOD_FRACTION = 0.8
MAX_REFUSED_FRACTION = 0.01
LONG_CONTEXT_TOKENS = 16_000


class Outcome(StrEnum):
    """The result of a turn's first attempt. `docs/load-testing.md` defines each value."""

    GOOD = "good"
    TTFT = "ttft"
    GAPS = "gaps"
    STALL = "stall"
    COMMIT = "commit"
    BUSY = "busy"
    UNAVAILABLE = "unavailable"
    ERROR = "error"
    HELD_UP = "held_up"
    UNFINISHED = "unfinished"


REFUSED_OUTCOMES = (Outcome.BUSY, Outcome.UNAVAILABLE)


def compute_slowest_tenth_gap(token_times: Sequence[float]) -> float:
    """Return the mean of the slowest tenth of the gaps (rounded up), or 0 if there is no gap."""
    if len(token_times) < 2:
        return 0.0
    gaps = np.sort(np.diff(token_times))
    return float(gaps[-math.ceil(len(gaps) / 10) :].mean())


def judge_stream(start_s: float, token_times: Sequence[float], end_s: float) -> Outcome:
    """Judge a stream up to `end_s`: the arrival of `complete`, or the client's own disconnect.

    `token_times` has one entry per token, so tokens that share an event have a gap of zero.
    """
    if not token_times:
        return Outcome.TTFT if end_s - start_s > MAX_TTFT_S else Outcome.GOOD
    if token_times[0] - start_s > MAX_TTFT_S:
        return Outcome.TTFT
    if np.diff(token_times).max(initial=0) > MAX_GAP_S:
        return Outcome.STALL
    if compute_slowest_tenth_gap(token_times) > MAX_SLOWEST_TENTH_GAP_S:
        return Outcome.GAPS
    return Outcome.COMMIT if end_s - token_times[-1] > MAX_COMMIT_DELAY_S else Outcome.GOOD


def judge_unstreamed_turn(duration_s: float, token_count: int) -> Outcome:
    """Its tokens have no times, so it is good if a good stream could have taken as long."""
    limit_s = MAX_TTFT_S + max(token_count - 1, 0) * MAX_SLOWEST_TENTH_GAP_S + MAX_COMMIT_DELAY_S
    return Outcome.GOOD if duration_s <= limit_s else Outcome.GAPS


def is_on_time(start_s: float, token_times: Sequence[float]) -> bool:
    """Return whether there is a token, and token i came within 300 ms + i x 100 ms of `start_s`."""
    deadlines = start_s + MAX_TTFT_S + ON_TIME_TOKEN_INTERVAL_S * np.arange(len(token_times))
    return len(token_times) > 0 and bool(np.all(np.asarray(token_times) <= deadlines))


def meets_slo(
    good_fraction: float | None, long_context_good_fraction: float | None, refused_fraction: float
) -> bool:
    """A fraction is None if no such turn was offered. Violations are checked separately."""
    return (
        good_fraction is not None
        and good_fraction >= MIN_GOOD_FRACTION
        and refused_fraction <= MAX_REFUSED_FRACTION
        and (
            long_context_good_fraction is None
            or long_context_good_fraction >= MIN_LONG_CONTEXT_GOOD_FRACTION
        )
    )
