"""Hands generated tokens to the event loop, through a jitter buffer per sequence.

A pass yields a varying number of tokens, and a long prefill pauses every stream of a busy home. So
a sequence releases its tokens at the rate that would empty its buffer in `buffer_ns`, but at least
one in two ticks. The first token and the end of a reply are never delayed.
"""

import numpy as np

from stickymoe.engine.step_loop.idle_workers import unlock_and_wake_poller
from stickymoe.engine.step_loop.state import RUNNING, Scheduler, Sequence
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index
from stickymoe.native.pointer import Pointer
from stickymoe.ticks import TICK_NS

UPDATE_FIELD_COUNT = 3
_PHASE_TOLERANCE_NS = 1_000_000
_BUFFER_NS = 800_000_000
_MIN_TOKENS_PER_TICK = 0.75
_MIN_HELD_TOKENS = 4
"""These outlast a cohort's pass and a prefill."""
# An urgent pass sends nearly a cohort's frames, and under overload every buffer is low. So only the
# first tokens of a reply get one without a limit (journal/batching.md).
_STARTING_TOKEN_COUNT = 8
_MAX_URGENT_COHORTS, _MAX_URGENT_SEQUENCES = 4, 8
_MIN_PACED_SEQUENCES = 8


def choose_buffer_ns(running_count: int, is_far: bool) -> int:
    """The passes of a home that `is_far` from its peers vary too much even when it is idle."""
    return _BUFFER_NS if is_far or running_count >= _MIN_PACED_SEQUENCES else 0


@kernel
def get_buffer_level(scheduler: Scheduler, sequence: Sequence, length: int) -> float:
    """Return the tokens held at `length`, over the count at which releases speed up."""
    if scheduler.buffer_ns == 0:
        return 1.0
    held_count = length - sequence.released_length
    return held_count * TICK_NS / (_MIN_TOKENS_PER_TICK * scheduler.buffer_ns)


@kernel
def is_pass_urgent(scheduler: Scheduler, sequence: Sequence, length: int) -> bool:
    """Whether a reply, at `length`, gets a pass ahead of the cohorts to fill its buffer."""
    is_paced = scheduler.buffer_ns > 0 and scheduler.max_cohort_count > 1
    if not is_paced or length - sequence.released_length >= _MIN_HELD_TOKENS:
        return False
    return length - sequence.prompt_length < _STARTING_TOKEN_COUNT or (
        scheduler.urgent_cohort_count < _MAX_URGENT_COHORTS
        and scheduler.urgent_sequences.count < _MAX_URGENT_SEQUENCES
    )


@kernel
def mark_updated(scheduler: Scheduler, sequence: Sequence) -> None:
    due_ns = sequence.release_ns if sequence.status == RUNNING else 0
    scheduler.notification_ns = min(scheduler.notification_ns, due_ns)
    if not sequence.is_updated:
        sequence.is_updated = True
        append_index(scheduler.updated_sequences, sequence.index)


@kernel
def _release_tokens(scheduler: Scheduler, sequence: Sequence) -> bool:
    """Advance `released_length` over the tokens that are due. Return whether there are any."""
    now_ns, held_count = scheduler.exchange.now_ns, sequence.length - sequence.released_length
    if sequence.status != RUNNING or scheduler.buffer_ns == 0 or held_count == 0:
        sequence.released_length = sequence.length
        return held_count > 0
    if sequence.release_ns > now_ns:
        return False
    tokens_per_tick = held_count * TICK_NS / scheduler.buffer_ns
    sequence.released_length += max(1, round(tokens_per_tick))
    tick_count = 1 if tokens_per_tick > _MIN_TOKENS_PER_TICK else 2
    tick = (now_ns + _PHASE_TOLERANCE_NS - scheduler.tick_phase_ns) // TICK_NS
    sequence.release_ns = (tick + tick_count) * TICK_NS + scheduler.tick_phase_ns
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
