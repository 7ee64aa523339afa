"""The kernels through which the sampler thread takes a sequence and returns it."""

import numpy as np

from stickymoe.engine.step_loop.batching import commit_tokens, finish_sequence
from stickymoe.engine.step_loop.idle_workers import unlock_and_wake_poller
from stickymoe.engine.step_loop.state import FINISHED_ABORTED, RUNNING, Scheduler, Sequence
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.atomic import release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer


@kernel
def collect_sampler_sequences(scheduler: Scheduler, indices: Pointer[np.int64]) -> int:
    lock_exchange(scheduler.exchange)
    count, scheduler.sampler_sequences.count = scheduler.sampler_sequences.count, 0
    copy_elements(indices, scheduler.sampler_sequences.values, count)
    release_lock(scheduler.exchange.lock)
    return count


@kernel
def return_sampled_sequence(scheduler: Scheduler, sequence: Sequence, has_tokens: bool) -> None:
    """An abort in the meantime takes effect after the tokens, which the `Sampler` has counted."""
    lock_exchange(scheduler.exchange)
    sequence.batch_count -= 1
    is_aborted, sequence.status = sequence.status != RUNNING, RUNNING
    if has_tokens:
        commit_tokens(scheduler, sequence)
    if is_aborted or not has_tokens:
        finish_sequence(scheduler, sequence, FINISHED_ABORTED)
    unlock_and_wake_poller(scheduler, scheduler.exchange.now_ns)
