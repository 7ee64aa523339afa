"""The kernels through which Python changes or reads the scheduler's state under its lock."""

from stickymoe.engine.step_loop.batching import finish_sequence
from stickymoe.engine.step_loop.idle_workers import unlock_and_wake_poller
from stickymoe.engine.step_loop.state import FINISHED_ABORTED, Scheduler, Sequence
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, remove_index


@kernel
def add_sequence(scheduler: Scheduler, sequence: Sequence) -> None:
    lock_exchange(scheduler.exchange)
    sequence.added_ns = scheduler.exchange.now_ns
    sequence.prefill_row_count = sequence.prompt_length - sequence.num_scheduled_tokens
    append_index(scheduler.prefill_sequences, sequence.index)
    unlock_and_wake_poller(scheduler, scheduler.exchange.now_ns)


@kernel
def abort_sequence(scheduler: Scheduler, sequence: Sequence) -> None:
    lock_exchange(scheduler.exchange)
    finish_sequence(scheduler, sequence, FINISHED_ABORTED)
    unlock_and_wake_poller(scheduler, scheduler.exchange.now_ns)


@kernel
def set_kv_stream_open(scheduler: Scheduler, stream_index: int, is_open: bool) -> None:
    lock_exchange(scheduler.exchange)
    if is_open:
        append_index(scheduler.exchange.open_kv_streams, stream_index)
    else:
        remove_index(scheduler.exchange.open_kv_streams, stream_index)
    unlock_and_wake_poller(scheduler, scheduler.exchange.now_ns)
