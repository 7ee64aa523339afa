"""Applies the good-turn rule to the attempts of a turn."""

from collections.abc import Sequence

import numpy as np

from stickymoe.bench.load.sender import Attempt, PlannedDisconnectError
from stickymoe.bench.results import TurnRecord
from stickymoe.client import SilenceTimeoutError
from stickymoe.errors import BusyError, RetryableError
from stickymoe.slo import (
    SILENCE_TIMEOUT_S,
    Outcome,
    compute_slowest_tenth_gap,
    is_on_time,
    judge_stream,
)

_STREAMED_OUTCOMES = Outcome.GOOD, Outcome.GAPS, Outcome.STALL, Outcome.COMMIT


def judge_turn(
    attempts: Sequence[Attempt], start_s: float, is_held_up: bool, is_unfinished: bool
) -> Outcome:
    """Return the outcome of the first attempt. A refusal takes precedence, to be counted as one."""
    attempt = attempts[0]
    if isinstance(attempt.error, RetryableError):
        return Outcome.BUSY if isinstance(attempt.error, BusyError) else Outcome.UNAVAILABLE
    if is_held_up:
        return Outcome.HELD_UP
    if not isinstance(attempt.error, PlannedDisconnectError | None):
        return Outcome.ERROR
    outcome = judge_stream(start_s, attempt.token_times, attempt.end_s)
    if outcome is Outcome.GOOD and is_unfinished and attempt.error is None:
        return Outcome.UNFINISHED
    return outcome


def was_refused(attempts: Sequence[Attempt]) -> bool:
    return any(isinstance(attempt.error, RetryableError) for attempt in attempts)


def was_silent(attempts: Sequence[Attempt], start_s: float) -> bool:
    """Return whether a turn that has ended went `SILENCE_TIMEOUT_S` without a token."""
    if any(isinstance(attempt.error, SilenceTimeoutError) for attempt in attempts):
        return True
    token_times = (attempt.token_times for attempt in attempts)
    times = np.concatenate([[start_s], *token_times, [attempts[-1].end_s]])
    return bool(np.diff(times).max() >= SILENCE_TIMEOUT_S)


def collect_first_deliveries(attempts: Sequence[Attempt]) -> list[float]:
    """Return when each token first arrived: a retry that does not resume repeats tokens."""
    token_times: list[float] = []
    for attempt in attempts:
        token_times += attempt.token_times[len(token_times) - attempt.token_offset :]
    return token_times


def set_latencies(record: TurnRecord, attempts: Sequence[Attempt], start_s: float) -> None:
    """Call it after `record.outcome` is set."""
    if isinstance(error := attempts[0].error, RetryableError):
        record.refusal_s, record.refusal_message = attempts[0].end_s - start_s, error.message
    record.entry_node = attempts[0].entry_node
    if attempts[0].send_s is not None:
        record.send_lag_s = attempts[0].send_s - start_s
    if (trace := attempts[0].trace) is not None and not trace.failed_homes:
        record.lookup_s, record.engine_s = trace.lookup_ms / 1000, trace.first_token_ms / 1000
    token_times = attempts[0].token_times
    if token_times:
        record.ttft_s = token_times[0] - start_s
    if len(token_times) > 1:
        record.mean_gap_s = (token_times[-1] - token_times[0]) / (len(token_times) - 1)
        record.slowest_tenth_gap_s = compute_slowest_tenth_gap(token_times)
    record.is_on_time = record.outcome in _STREAMED_OUTCOMES and is_on_time(start_s, token_times)
    deliveries = collect_first_deliveries(attempts)
    received_count = next((len(item.token_times) for item in attempts if item.token_times), 0)
    if received_count < len(deliveries):
        record.resume_s = deliveries[received_count] - deliveries[received_count - 1]
    if attempts[-1].token_times or (attempts[-1].token_offset and record.end_s is not None):
        # After a broken stream, the user's wait starts at the last token received.
        wait_start_s = token_times[-1] if token_times and len(attempts) > 1 else start_s
        record.recovery_s = (attempts[-1].token_times or [attempts[-1].end_s])[0] - wait_start_s
    if record.end_s is not None:
        record.duration_s = record.end_s - start_s
        if attempts[-1].token_times:
            record.save_s = record.end_s - attempts[-1].token_times[-1]
