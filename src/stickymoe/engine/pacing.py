"""Hands generated tokens to the event loop, through a small jitter buffer per sequence.

On a busy home a long prefill stretches a few token gaps of every stream. So a sequence holds back
up to `max_held_tokens`, and releases one whenever its client has had none for `pace_ns`. The first
token and the end of a reply are never delayed.
"""

import numpy as np

from stickymoe.engine.load_monitor import LoadMonitor
from stickymoe.engine.state import RUNNING, Scheduler, Sequence
from stickymoe.experts.sockets import lock_exchange
from stickymoe.native.atomic import release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index
from stickymoe.native.libc import eventfd_write
from stickymoe.native.pointer import Pointer

UPDATE_FIELD_COUNT = 3
_EARLY_RELEASE_NS = 10_000_000
"""Tokens due within this time are released together, to share one wakeup of the event loop."""
_MIN_HELD_TOKENS, _MAX_HELD_TOKENS = 3, 4
_MIN_PACED_PASS_S = 0.08
_MIN_PACED_SEQUENCES = 8
_PACE_RATIO, _MIN_PACE_S, _MAX_PACE_S = 1.22, 0.115, 0.138


def configure_pacing(scheduler: Scheduler, monitor: LoadMonitor, running_count: int) -> None:
    """Buffer only on a busy home whose decode passes are near the 150 ms SLO."""
    is_paced = monitor.pass_s > _MIN_PACED_PASS_S and running_count >= _MIN_PACED_SEQUENCES
    scheduler.max_held_tokens = _MAX_HELD_TOKENS if is_paced else 0
    needs_refill = is_paced and monitor.pass_s > _MIN_PACE_S
    scheduler.min_held_tokens = _MIN_HELD_TOKENS if needs_refill else 0
    pace_s = min(max(_PACE_RATIO * monitor.token_gap_s, _MIN_PACE_S), _MAX_PACE_S)
    scheduler.pace_ns = int(1e9 * pace_s)


@kernel
def _get_releasable_length(scheduler: Scheduler, sequence: Sequence) -> int:
    if sequence.status != RUNNING:
        return sequence.length
    is_due = sequence.release_ns <= scheduler.exchange.now_ns + _EARLY_RELEASE_NS
    paced_length = min(sequence.released_length + is_due, sequence.length)
    return max(paced_length, sequence.length - scheduler.max_held_tokens)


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
        length = _get_releasable_length(scheduler, sequence)
        status = sequence.status if sequence.batch_count == 0 else RUNNING
        if length > sequence.released_length or status != RUNNING:
            sequence.released_length = length
            sequence.release_ns = scheduler.exchange.now_ns + scheduler.pace_ns
            update = updates + update_count * UPDATE_FIELD_COUNT
            update[0], update[1], update[2] = sequence.index, length, status
            update_count += 1
        sequence.is_updated = length < sequence.length
        if sequence.is_updated:
            append_index(indices, sequence.index)
            scheduler.notification_ns = min(scheduler.notification_ns, sequence.release_ns)
    is_poller_late = scheduler.notification_ns < scheduler.poll_deadline_ns
    release_lock(scheduler.exchange.lock)
    if is_poller_late:
        eventfd_write(scheduler.exchange.wakeup_fd, 1)
    return update_count
