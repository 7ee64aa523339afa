import os
import queue
import select
import threading
import time

import pytest

from stickymoe.engine.step_loop.idle_workers import (
    MAX_WAKEUP_COUNT,
    park_worker,
    unlock_and_wake_workers,
)
from stickymoe.engine.step_loop.state import EngineStatistics, Scheduler, Worker
from stickymoe.experts.exchange.state import NEVER_NS, Exchange, ExpertStatistics
from stickymoe.experts.wire.sockets import lock_exchange
from stickymoe.native.atomic import create_lock, create_semaphore, release_lock
from stickymoe.native.index_list import create_index_list


@pytest.fixture(params=[0, 1], ids=["sleeping", "spinning"])
def scheduler(request):
    exchange = Exchange(statistics=ExpertStatistics(), lock=create_lock(), wakeup_fd=os.eventfd(0))
    exchange.next_delivery_ns = NEVER_NS
    yield Scheduler(
        exchange=exchange,
        statistics=EngineStatistics(),
        parked_workers=create_index_list(8),
        busy_worker_count=request.param,
        max_spin_ns=20_000_000,
        poll_deadline_ns=NEVER_NS,
    )
    os.close(exchange.wakeup_fd)


def start_parked_workers(scheduler, worker_count, deadline_ns=NEVER_NS):
    """Return a queue that receives the index of each worker when it wakes."""
    woken_indices = queue.Queue()

    def run_worker(index):
        lock_exchange(scheduler.exchange)
        park_worker(scheduler, Worker(semaphore=create_semaphore()), deadline_ns)
        release_lock(scheduler.exchange.lock)
        woken_indices.put(index)

    for index in range(worker_count):
        threading.Thread(target=run_worker, args=[index], daemon=True).start()
        while scheduler.parked_workers.count == index:
            time.sleep(0.001)
    return woken_indices


def offer_tasks(scheduler, task_count):
    lock_exchange(scheduler.exchange)
    waker = Worker(wakeups=create_index_list(MAX_WAKEUP_COUNT))
    unlock_and_wake_workers(scheduler, waker, task_count)


def is_poller_woken(scheduler):
    return bool(select.select([scheduler.exchange.wakeup_fd], [], [], 0)[0])


def test_each_task_wakes_the_last_parked_worker_and_then_the_poller(scheduler):
    woken_indices = start_parked_workers(scheduler, 3)
    offer_tasks(scheduler, 0)
    offer_tasks(scheduler, 2)
    assert {woken_indices.get(), woken_indices.get()} == {1, 2}
    assert not is_poller_woken(scheduler)
    offer_tasks(scheduler, 2)
    assert woken_indices.get() == 0
    assert is_poller_woken(scheduler)


def test_parking_with_an_earlier_deadline_wakes_the_poller(scheduler):
    woken_indices = start_parked_workers(scheduler, 1, deadline_ns=NEVER_NS - 1)
    offer_tasks(scheduler, 1)
    assert woken_indices.get() == 0
    assert is_poller_woken(scheduler)


def test_a_worker_that_has_read_an_early_frame_wakes_the_poller_to_time_it(scheduler):
    scheduler.exchange.next_delivery_ns = time.monotonic_ns() + 10**12
    offer_tasks(scheduler, 0)
    assert is_poller_woken(scheduler)
