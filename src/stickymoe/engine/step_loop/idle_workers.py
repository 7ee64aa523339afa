"""Parks idle workers, and wakes as many as there is work for (journal/worker-wakeups.md).

One idle worker, the *poller*, waits on the sockets. Each other one parks on its own semaphore. The
last to park is the first to be woken, because it may still be spinning and has the warmest caches.
Idle workers spin only while another is busy, whose task may end a stage and so create more tasks.
Every public function is called with the lock.
"""

import numpy as np

from stickymoe.engine.step_loop.state import Scheduler, Worker
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.atomic import (
    acquire_semaphore,
    release_lock,
    release_semaphore,
    try_acquire_semaphore,
)
from stickymoe.native.compiler import kernel
from stickymoe.native.index_list import append_index, pop_index
from stickymoe.native.libc import eventfd_write, get_monotonic_ns, sched_yield
from stickymoe.native.pointer import cast_pointer, get_address
from stickymoe.native.poller import Poller, collect_events

YIELD_INTERVAL_NS = 100_000
MAX_WAKEUP_COUNT = 4
"""Each wakeup delays the waker's own task, so the woken workers wake any others."""
_MAX_UNYIELDING_SPIN_NS = 100_000
"""On a shared CPU a yield can cost a whole time slice, which only a long spin justifies."""


@kernel
def unlock_and_wake_poller(scheduler: Scheduler, deadline_ns: int) -> None:
    """Release the lock, and wake the poller if it would sleep past `deadline_ns`."""
    exchange = scheduler.exchange
    is_late = scheduler.poll_deadline_ns > max(deadline_ns, exchange.now_ns)
    if is_late:
        scheduler.poll_deadline_ns = 0
    release_lock(exchange.lock)
    if is_late:
        eventfd_write(exchange.wakeup_fd, 1)


@kernel
def unlock_and_wake_workers(scheduler: Scheduler, worker: Worker, task_count: int) -> None:
    """Release the lock, and wake workers for `task_count` tasks, the poller last."""
    wakeups = worker.wakeups
    wakeup_count = min(task_count - scheduler.waking_worker_count, MAX_WAKEUP_COUNT)
    while wakeups.count < wakeup_count and scheduler.parked_workers.count > 0:
        append_index(wakeups, pop_index(scheduler.parked_workers))
        scheduler.waking_worker_count += 1
    needs_poller = wakeups.count < wakeup_count
    unlock_and_wake_poller(scheduler, 0 if needs_poller else scheduler.exchange.next_delivery_ns)
    for position in range(wakeups.count):
        release_semaphore(cast_pointer(wakeups.values[position], np.int64))
    wakeups.count = 0


@kernel
def _continue_spin(scheduler: Scheduler, start_ns: int, max_spin_ns: int) -> bool:
    """Return whether to keep spinning. Called without the lock."""
    elapsed_ns = get_monotonic_ns() - start_ns
    if scheduler.busy_worker_count == 0 or elapsed_ns >= max_spin_ns:
        return False
    if elapsed_ns > _MAX_UNYIELDING_SPIN_NS:
        sched_yield()
    return True


@kernel
def spin_on_sockets(scheduler: Scheduler, worker: Worker, watched: Poller) -> None:
    """As the poller, spin until `watched` has input or the poll's deadline."""
    exchange = scheduler.exchange
    start_ns = exchange.now_ns
    spin_ns = min(scheduler.poll_deadline_ns - start_ns, scheduler.max_spin_ns)
    if spin_ns > 0:
        release_lock(exchange.lock)
        while _continue_spin(scheduler, start_ns, spin_ns):
            if collect_events(watched, worker.events):
                break
        lock_exchange(exchange)
        scheduler.statistics.spin_ns += exchange.now_ns - start_ns


@kernel
def yield_cpu(scheduler: Scheduler, worker: Worker) -> bool:
    """Between tasks, let the event loop run. A preempted task would stall its whole batch.

    The worker then runs for as long as it has waited, so that a busy thread cannot starve it.
    Return whether the lock was released.
    """
    exchange = scheduler.exchange
    start_ns = exchange.now_ns
    if not scheduler.is_cooperative or start_ns < worker.next_yield_ns:
        return False
    release_lock(exchange.lock)
    sched_yield()
    lock_exchange(exchange)
    worker.next_yield_ns = exchange.now_ns + (exchange.now_ns - start_ns) + YIELD_INTERVAL_NS
    return True


@kernel
def park_worker(scheduler: Scheduler, worker: Worker, deadline_ns: int) -> None:
    """Sleep until another worker has a task to share. The poller wakes by `deadline_ns`."""
    start_ns = scheduler.exchange.now_ns
    worker.step_ns = 0
    append_index(scheduler.parked_workers, get_address(worker.semaphore))
    unlock_and_wake_poller(scheduler, deadline_ns)
    is_woken = False
    while not is_woken and _continue_spin(scheduler, start_ns, scheduler.max_spin_ns):
        is_woken = try_acquire_semaphore(worker.semaphore)
    spin_ns = get_monotonic_ns() - start_ns
    if not is_woken:
        acquire_semaphore(worker.semaphore)
    lock_exchange(scheduler.exchange)
    scheduler.waking_worker_count -= 1
    scheduler.statistics.spin_ns += spin_ns
