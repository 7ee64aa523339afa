import time

import numpy as np
import pytest

from stickymoe.engine.step_loop.pacing import (
    TICK_NS,
    choose_buffer_ns,
    collect_updates,
    is_pass_urgent,
    mark_updated,
)
from stickymoe.engine.step_loop.state import (
    FINISHED_LENGTH,
    RUNNING,
    EngineStatistics,
    Scheduler,
    Sequence,
)
from stickymoe.experts.exchange.state import NEVER_NS, Exchange, ExpertStatistics
from stickymoe.native.atomic import create_lock
from stickymoe.native.index_list import create_index_list
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array


def create_scheduler(buffer_ns=10 * TICK_NS):
    return Scheduler(
        exchange=Exchange(statistics=ExpertStatistics(), lock=create_lock()),
        sequences=allocate_array(Sequence, 1),
        updated_sequences=create_index_list(1),
        statistics=EngineStatistics(),
        buffer_ns=buffer_ns,
    )


def collect_after_update(scheduler, **fields):
    """Return the (length, status) that the event loop receives, or None."""
    scheduler.sequences[0].set_fields(**fields)
    mark_updated(scheduler, scheduler.sequences[0])
    scheduler.notification_ns = NEVER_NS
    updates = np.zeros(3, np.int64)
    return tuple(updates[1:]) if collect_updates(scheduler, get_pointer(updates)) else None


def test_buffer_delays_neither_the_first_token_nor_the_end():
    scheduler = create_scheduler()
    assert collect_after_update(scheduler, length=1) == (1, RUNNING)
    assert collect_after_update(scheduler, length=3, release_ns=NEVER_NS - 1) is None
    assert scheduler.notification_ns == NEVER_NS - 1
    assert collect_after_update(scheduler, length=6, status=FINISHED_LENGTH) == (6, FINISHED_LENGTH)
    assert scheduler.updated_sequences.count == 0


@pytest.mark.parametrize(
    ("held_count", "released_count", "tick_count"), [(1, 1, 2), (6, 1, 2), (10, 1, 1), (30, 3, 1)]
)
def test_release_rate_follows_the_buffer_level(held_count, released_count, tick_count):
    scheduler, start_ns = create_scheduler(), time.monotonic_ns()
    assert collect_after_update(scheduler, length=held_count) == (released_count, RUNNING)
    release_tick, remainder_ns = divmod(scheduler.sequences[0].release_ns, TICK_NS)
    assert remainder_ns == 0
    assert (
        start_ns // TICK_NS <= release_tick - tick_count <= (time.monotonic_ns() + 10**6) // TICK_NS
    )


@pytest.mark.parametrize(("running_count", "released_count"), [(1, 5), (99, 1)])
def test_only_a_busy_home_holds_tokens(running_count, released_count):
    scheduler = create_scheduler(choose_buffer_ns(running_count, is_far=False))
    assert collect_after_update(scheduler, length=5) == (released_count, RUNNING)


@pytest.mark.parametrize(
    ("length", "held_count", "cohort_count", "waiting_count", "expected"),
    [
        (5, 3, 0, 0, True),
        (5, 4, 0, 0, False),
        (7, 3, 4, 8, True),
        (8, 3, 4, 8, False),
        (100, 3, 3, 7, True),
        (100, 4, 0, 0, False),
        (100, 0, 4, 0, False),
        (100, 0, 0, 8, False),
    ],
)
def test_a_low_buffer_gets_an_urgent_pass_within_limits_that_spare_new_replies(
    length, held_count, cohort_count, waiting_count, expected
):
    scheduler = create_scheduler(choose_buffer_ns(99, is_far=False))
    scheduler.set_fields(
        max_cohort_count=4,
        urgent_cohort_count=cohort_count,
        urgent_sequences=create_index_list(8, range(waiting_count)),
    )
    sequence = Sequence(released_length=length - held_count)
    assert is_pass_urgent(scheduler, sequence, length) == expected
