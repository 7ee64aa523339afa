"""The step loop. Every compute thread runs it, without the GIL, for the life of the node.

A step does the pending expert I/O and then one short task: the most urgent slice if it is of a
short first pass, otherwise expert calls if any wait, otherwise that slice. The lock is held except
during tasks and system calls.

Only these functions release it, so any shared state may have changed when they return:

- here, `_run_local_request`, `_run_slice`, `_poll_until`, `_wait_for_work`, `_flush_due_output`
  and `_process_events`;
- in `idle_workers.py`, all that wake, park, spin or yield;
- in `experts/wire/sockets.py`, `flush_channels`, `read_channels` and `poll_channels`.

`scheduler.py`, `batching.py`, `experts/calls/` and the queueing of frames never release it.
"""

from stickymoe.engine.step_loop.batching import create_cohorts, create_prefill_chunks
from stickymoe.engine.step_loop.idle_workers import (
    YIELD_INTERVAL_NS,
    park_worker,
    spin_on_sockets,
    unlock_and_wake_workers,
    yield_cpu,
)
from stickymoe.engine.step_loop.scheduler import (
    claim_slice,
    count_unclaimed_slices,
    dispatch_deferred_batches,
    find_runnable_batch,
    finish_slice,
    precedes_requests,
    resume_batches,
)
from stickymoe.engine.step_loop.stages import run_stage
from stickymoe.engine.step_loop.state import ATTEND, Batch, Scheduler, Worker
from stickymoe.experts.accounting import record_local_result
from stickymoe.experts.calls.delivery import deliver_frames
from stickymoe.experts.calls.dispatch import (
    EXPERT_READ_FACTOR,
    combine_sums,
    free_request,
    is_request_stale,
    pop_local_request,
)
from stickymoe.experts.calls.hedging import run_timers
from stickymoe.experts.exchange.state import NEVER_NS
from stickymoe.experts.wire.frames import pack_request
from stickymoe.experts.wire.kv_streams import send_fragments
from stickymoe.experts.wire.sockets import (
    flush_channels,
    lock_exchange,
    plan_poll,
    poll_channels,
    read_channels,
)
from stickymoe.kernels.experts import run_experts
from stickymoe.native.atomic import release_lock
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import eventfd_write, prctl, zero_elements
from stickymoe.native.poller import Poller

_MAX_SLEEP_NS = 1_000_000_000
_MIN_WAKEUP_TASK_NS = 25_000
"""Waking another worker takes longer than finishing a task shorter than this."""
_PR_SET_TIMERSLACK = 29
_TIMER_SLACK_NS = 10_000


@kernel
def _unlock_for_task(
    scheduler: Scheduler, worker: Worker, cost_ns: float, extra_task_count: int
) -> None:
    """Release the lock, and wake idle workers if other tasks would wait long for this one.

    Each ready batch counts as one task. The caller's batch can use `extra_task_count` more workers.
    With large experts they are spinning, so any task justifies a wakeup.
    """
    task_count = scheduler.exchange.local_requests.count + extra_task_count
    if find_runnable_batch(scheduler) >= 0:
        task_count += scheduler.ready_batches.count
    is_long_wait = task_count * cost_ns >= _MIN_WAKEUP_TASK_NS or scheduler.max_spin_ns > 0
    unlock_and_wake_workers(scheduler, worker, task_count if is_long_wait else 0)


@kernel
def _run_local_request(scheduler: Scheduler, worker: Worker) -> None:
    exchange, calls = scheduler.exchange, worker.calls
    request = pop_local_request(exchange)
    if is_request_stale(request):
        free_request(exchange, request)
        return
    # The inputs are copied because a hedged request may finish, and so reuse, the batch meanwhile.
    pack_request(exchange, request, calls)
    addresses = worker.expert_addresses + request.batch.layer * exchange.num_experts
    start_ns = exchange.now_ns
    cost_ns = float(request.call_count * exchange.call_cost_ns * EXPERT_READ_FACTOR)
    _unlock_for_task(scheduler, worker, cost_ns, 0)
    zero_elements(worker.sums, calls.row_count * exchange.hidden_size)
    run_experts(
        scheduler.decoder,
        worker.workspace,
        addresses,
        calls.row_count,
        calls.inputs,
        calls.topk_ids,
        calls.topk_weights,
        worker.sums,
    )
    lock_exchange(exchange)
    scheduler.statistics.expert_ns += exchange.now_ns - start_ns
    if not is_request_stale(request):
        record_local_result(exchange, request, start_ns)
    combine_sums(exchange, request, worker.sums)


@kernel
def _run_slice(scheduler: Scheduler, batch: Batch, worker: Worker) -> None:
    exchange, statistics = scheduler.exchange, scheduler.statistics
    start_ns = exchange.now_ns
    cost_ns = claim_slice(scheduler, batch, worker)
    _unlock_for_task(
        scheduler, worker, cost_ns, count_unclaimed_slices(scheduler, batch, worker) // 2
    )
    run_stage(scheduler, batch, worker)
    lock_exchange(exchange)
    statistics.dense_ns += exchange.now_ns - start_ns - worker.attention_ns
    position_count = worker.position_count * (worker.first_head == 0)
    if batch.stage & ATTEND and batch.experts.is_decode:
        statistics.decode_attention_ns += worker.attention_ns
        statistics.decode_attention_positions += position_count
    elif batch.stage & ATTEND:
        statistics.prefill_attention_ns += worker.attention_ns
        statistics.prefill_attention_positions += position_count
    finish_slice(scheduler, batch, worker)


@kernel
def _poll_until(scheduler: Scheduler, worker: Worker, watched: Poller, deadline_ns: int) -> int:
    """Read the sockets, waiting on `watched` until `deadline_ns`. Return the idle time."""
    exchange = scheduler.exchange
    start_ns = exchange.now_ns
    scheduler.is_polling = True
    scheduler.poll_deadline_ns = deadline_ns
    spin_on_sockets(scheduler, worker, watched)
    idle_ns = exchange.now_ns - start_ns
    idle_ns += poll_channels(exchange, watched, worker.events, deadline_ns - exchange.now_ns)
    scheduler.is_polling = False
    scheduler.poll_deadline_ns = 0
    scheduler.statistics.receive_ns += exchange.now_ns - start_ns - idle_ns
    return idle_ns


@kernel
def _wait_for_work(scheduler: Scheduler, worker: Worker) -> int:
    """Return the idle time."""
    exchange = scheduler.exchange
    start_ns = exchange.now_ns
    deadline_ns = min(
        exchange.next_delivery_ns,
        exchange.next_timer_ns,
        exchange.next_flush_ns,
        exchange.next_fragment_ns,
        scheduler.notification_ns,
    )
    if not scheduler.is_polling:
        watches_all, deadline_ns = plan_poll(exchange, min(deadline_ns, start_ns + _MAX_SLEEP_NS))
        watched = exchange.poller if watches_all else exchange.urgent_poller
        return _poll_until(scheduler, worker, watched, deadline_ns)
    park_worker(scheduler, worker, deadline_ns)
    return exchange.now_ns - start_ns


@kernel
def _flush_due_output(scheduler: Scheduler) -> None:
    exchange = scheduler.exchange
    if exchange.now_ns >= exchange.next_flush_ns:
        start_ns = exchange.now_ns
        flush_channels(exchange)
        scheduler.statistics.send_ns += exchange.now_ns - start_ns


@kernel
def _process_events(scheduler: Scheduler, worker: Worker) -> None:
    exchange = scheduler.exchange
    _flush_due_output(scheduler)
    # The poller may be asleep on a virtual CPU that takes milliseconds to wake.
    if exchange.now_ns >= exchange.last_poll_ns + exchange.poll_interval_ns:
        start_ns = exchange.now_ns
        read_channels(exchange, worker.events)
        scheduler.statistics.receive_ns += exchange.now_ns - start_ns
    if exchange.now_ns >= exchange.next_delivery_ns:
        deliver_frames(exchange)
    if exchange.now_ns >= exchange.next_timer_ns:
        run_timers(exchange)
    send_fragments(exchange)
    _flush_due_output(scheduler)
    if exchange.now_ns >= scheduler.notification_ns:
        scheduler.notification_ns = NEVER_NS
        release_lock(exchange.lock)
        eventfd_write(scheduler.update_fd, 1)
        lock_exchange(exchange)
    if scheduler.is_sampler_due:
        scheduler.is_sampler_due = False
        release_lock(exchange.lock)
        eventfd_write(scheduler.sampler_fd, 1)
        lock_exchange(exchange)
    dispatch_deferred_batches(scheduler)
    resume_batches(scheduler)
    create_cohorts(scheduler)
    create_prefill_chunks(scheduler)


@kernel
def run_worker(scheduler: Scheduler, worker: Worker) -> None:
    """Run steps until `scheduler.is_stopping`."""
    exchange = scheduler.exchange
    prctl(_PR_SET_TIMERSLACK, _TIMER_SLACK_NS, 0, 0, 0)
    lock_exchange(exchange)
    scheduler.busy_worker_count += 1
    while not scheduler.is_stopping:
        start_ns = worker.step_ns = exchange.now_ns
        _process_events(scheduler, worker)
        batch_index = find_runnable_batch(scheduler)
        is_first = batch_index >= 0 and precedes_requests(scheduler, scheduler.batches[batch_index])
        has_yielded = not is_first and yield_cpu(scheduler, worker)
        if has_yielded:
            batch_index = find_runnable_batch(scheduler)
        if exchange.local_requests.count > 0 and not is_first:
            _run_local_request(scheduler, worker)
        elif batch_index >= 0:
            _run_slice(scheduler, scheduler.batches[batch_index], worker)
        elif not has_yielded:  # A sequence added during the yield has no chunk yet.
            scheduler.busy_worker_count -= 1
            start_ns += _wait_for_work(scheduler, worker)
            scheduler.busy_worker_count += 1
            worker.next_yield_ns = exchange.now_ns + YIELD_INTERVAL_NS
        scheduler.statistics.busy_ns += exchange.now_ns - start_ns
    unlock_and_wake_workers(scheduler, worker, scheduler.waking_worker_count + 1)
