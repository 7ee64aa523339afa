"""Hands generated tokens to the event loop in batches, and estimates each reply's jitter buffer.

The buffer is at the reply's entry node, which drains it at a known rate. While it has enough
tokens, new ones wait for the node's next batch, so that they share one frame per entry node. The
first token and the end of a reply are never delayed. See journal/token-pacing.md.
"""

import numpy as np

from stickymoe.engine.step_loop.idle_workers import unlock_and_wake_poller
from stickymoe.engine.step_loop.state import RUNNING, Scheduler, Sequence
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index
from stickymoe.native.pointer import Pointer
from stickymoe.ticks import MAX_BUFFERED_TOKENS, MEAN_RELEASE_GAP_NS, TICK_NS

UPDATE_FIELD_COUNT = 3
RELEASE_GRIDS_NS = (
    (16 * TICK_NS, 6 * MEAN_RELEASE_GAP_NS),
    (8 * TICK_NS, 4 * MEAN_RELEASE_GAP_NS),
    (4 * TICK_NS, 2 * MEAN_RELEASE_GAP_NS),
    (TICK_NS, MEAN_RELEASE_GAP_NS // 2),
)
"""Intervals and reserves. Tokens wait for the first grid that the buffer outlasts by a reserve."""
_BUFFER_NS = MAX_BUFFERED_TOKENS * MEAN_RELEASE_GAP_NS
_URGENT_SPARE_TOKENS = 1.0
# An urgent pass sends nearly a cohort's frames, and under overload every buffer is low. So only the
# first tokens of a reply get one without a limit, and fewer on a busy node (journal/batching.md).
_MIN_STARTING_TOKEN_COUNT = 4
_MAX_URGENT_SEQUENCES = 8
_MIN_PACED_SEQUENCES = 8
_PACING_START_PASS_S, _PACING_END_PASS_S = 0.08, 0.06
"""They differ, because the end of pacing empties every jitter buffer."""


def choose_buffer_ns(running_count: int, pass_s: float, was_paced: bool) -> int:
    """Only short passes on a nearly idle home keep the gaps within the SLO by themselves."""
    max_pass_s = _PACING_END_PASS_S if was_paced else _PACING_START_PASS_S
    return _BUFFER_NS if pass_s > max_pass_s or running_count >= _MIN_PACED_SEQUENCES else 0


@kernel
def _count_held_tokens(scheduler: Scheduler, sequence: Sequence, length: int) -> float:
    """Estimate how many of the tokens up to `length` the client has yet to get."""
    unsent_count = length - sequence.released_length
    if sequence.released_length == sequence.prompt_length:
        return unsent_count
    remaining_ns = sequence.underflow_ns - scheduler.exchange.now_ns
    return max(remaining_ns / MEAN_RELEASE_GAP_NS, 0.0) + unsent_count


@kernel
def count_spare_tokens(scheduler: Scheduler, sequence: Sequence, length: int) -> float:
    """Estimate how many of those the buffer will still hold after a pass. It may be negative.

    A reply that is not paced has no buffer to refill, so its count is infinite.
    """
    if scheduler.buffer_ns == 0:
        return np.inf
    drained_count = scheduler.drafter.pass_ns / MEAN_RELEASE_GAP_NS
    return _count_held_tokens(scheduler, sequence, length) - drained_count


@kernel
def is_pass_urgent(scheduler: Scheduler, sequence: Sequence, length: int) -> bool:
    """Whether a reply, at `length`, gets a pass ahead of the cohorts to fill its buffer."""
    is_low = count_spare_tokens(scheduler, sequence, length) < _URGENT_SPARE_TOKENS
    if not is_low or scheduler.max_cohort_count <= 1:
        return False
    starting_count = _MIN_STARTING_TOKEN_COUNT + scheduler.max_urgent_cohort_count
    return length - sequence.prompt_length < starting_count or (
        scheduler.urgent_cohort_count < scheduler.max_urgent_cohort_count
        and scheduler.urgent_sequences.count < _MAX_URGENT_SEQUENCES
    )


@kernel
def _choose_release_ns(scheduler: Scheduler, sequence: Sequence) -> int:
    """Return the time of the next batch or tick, or 0 if the sequence's update cannot wait."""
    is_first = sequence.released_length == sequence.prompt_length
    if sequence.status != RUNNING or scheduler.buffer_ns == 0 or is_first:
        return 0
    # A fast reply must not outrun its KV lease or its stop strings, which the event loop handles.
    if sequence.length - sequence.released_length >= MAX_BUFFERED_TOKENS:
        return 0
    for interval_ns, reserve_ns in RELEASE_GRIDS_NS:
        now_ns = scheduler.exchange.now_ns
        due_ns = now_ns - (now_ns - scheduler.tick_phase_ns) % interval_ns + interval_ns
        if due_ns + reserve_ns <= sequence.underflow_ns:
            return due_ns
    return 0


@kernel
def mark_updated(scheduler: Scheduler, sequence: Sequence) -> None:
    release_ns = _choose_release_ns(scheduler, sequence)
    if sequence.is_updated:
        release_ns = min(release_ns, sequence.release_ns)
    else:
        sequence.is_updated = True
        append_index(scheduler.updated_sequences, sequence.index)
    sequence.release_ns = release_ns
    scheduler.notification_ns = min(scheduler.notification_ns, release_ns)


@kernel
def _release_tokens(scheduler: Scheduler, sequence: Sequence) -> bool:
    """Advance `released_length` if the tokens are due. Return whether there are any."""
    now_ns, token_count = scheduler.exchange.now_ns, sequence.length - sequence.released_length
    if sequence.release_ns > now_ns or token_count == 0:
        return False
    is_first = sequence.released_length == sequence.prompt_length
    # An empty buffer passes its first token on at once.
    start_ns = max(0 if is_first else sequence.underflow_ns, now_ns - MEAN_RELEASE_GAP_NS // 2)
    end_ns = start_ns + token_count * MEAN_RELEASE_GAP_NS
    sequence.underflow_ns = min(end_ns, now_ns + scheduler.buffer_ns)
    sequence.released_length = sequence.length
    return True


@kernel
def collect_updates(scheduler: Scheduler, updates: Pointer[np.int64]) -> int:
    """From Python: write (index, length, status) per changed sequence, and return their count.

    The status is `RUNNING` until no worker can touch the sequence or its KV again.
    """
    lock_exchange(scheduler.exchange)
    indices = scheduler.updated_sequences
    sequence_count, update_count = indices.count, 0
    indices.count = 0
    for position in range(sequence_count):
        sequence = scheduler.sequences[indices.values[position]]
        status = sequence.status if sequence.batch_count == 0 else RUNNING
        if _release_tokens(scheduler, sequence) or status != RUNNING:
            update = updates + update_count * UPDATE_FIELD_COUNT
            update[0], update[1], update[2] = sequence.index, sequence.released_length, status
            update_count += 1
        sequence.is_updated = sequence.released_length < sequence.length
        if sequence.is_updated:
            append_index(indices, sequence.index)
            scheduler.notification_ns = min(scheduler.notification_ns, sequence.release_ns)
    unlock_and_wake_poller(scheduler, scheduler.notification_ns)
    return update_count
