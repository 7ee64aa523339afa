import time

import numpy as np
import pytest

from stickymoe.engine.speculation.drafting import Drafter
from stickymoe.engine.step_loop.pacing import (
    choose_buffer_ns,
    collect_updates,
    count_spare_tokens,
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
from stickymoe.ticks import MAX_BUFFERED_TOKENS, MEAN_RELEASE_GAP_NS, TICK_NS

BUFFER_NS = choose_buffer_ns(99, 0.2, was_paced=True)


def create_scheduler(buffer_ns=BUFFER_NS):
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


def delay_clock(scheduler):
    """Make the next batch and the buffer's end lie far in the future of the real clock."""
    scheduler.exchange.now_ns = time.monotonic_ns() + 10**12
    scheduler.sequences[0].underflow_ns = scheduler.exchange.now_ns + BUFFER_NS


def test_batches_delay_neither_the_first_token_nor_the_end():
    scheduler = create_scheduler()
    delay_clock(scheduler)
    assert collect_after_update(scheduler, length=1) == (1, RUNNING)
    delay_clock(scheduler)
    start_ns = scheduler.exchange.now_ns
    assert collect_after_update(scheduler, length=3) is None
    assert scheduler.notification_ns > start_ns
    assert collect_after_update(scheduler, length=6, status=FINISHED_LENGTH) == (6, FINISHED_LENGTH)
    assert scheduler.updated_sequences.count == 0


@pytest.mark.parametrize(("buffer_ns", "held_count"), [(BUFFER_NS, 0), (0, MAX_BUFFERED_TOKENS)])
def test_tokens_do_not_wait_for_a_batch_if_their_buffer_is_empty_or_absent(buffer_ns, held_count):
    scheduler = create_scheduler(buffer_ns)
    delay_clock(scheduler)
    underflow_ns = scheduler.exchange.now_ns + held_count * MEAN_RELEASE_GAP_NS
    fields = {"released_length": 5, "length": 7, "underflow_ns": underflow_ns}
    assert collect_after_update(scheduler, **fields) == (7, RUNNING)


@pytest.mark.parametrize(
    ("held_count", "tick_count"), [(2, 1), (5, 4), (9, 8), (MAX_BUFFERED_TOKENS, 16)]
)
def test_tokens_wait_for_a_longer_interval_if_their_buffer_is_fuller(held_count, tick_count):
    scheduler, interval_ns = create_scheduler(), tick_count * TICK_NS
    delay_clock(scheduler)
    start_ns = scheduler.exchange.now_ns
    underflow_ns = start_ns + held_count * MEAN_RELEASE_GAP_NS
    fields = {"released_length": 5, "length": 7, "underflow_ns": underflow_ns}
    assert collect_after_update(scheduler, **fields) is None
    assert scheduler.notification_ns == (start_ns // interval_ns + 1) * interval_ns


def test_a_whole_buffer_of_tokens_does_not_wait_for_a_batch():
    scheduler, length = create_scheduler(), 5 + MAX_BUFFERED_TOKENS
    delay_clock(scheduler)
    fields = {"released_length": 5, "underflow_ns": scheduler.exchange.now_ns + BUFFER_NS}
    assert collect_after_update(scheduler, length=length - 1, **fields) is None
    assert collect_after_update(scheduler, length=length) == (length, RUNNING)


@pytest.mark.parametrize(("token_count", "expected_count"), [(1, 0.5), (5, 4.5), (50, 24)])
def test_the_estimate_of_the_entry_nodes_buffer_is_bounded(token_count, expected_count):
    scheduler = create_scheduler()
    collect_after_update(scheduler, length=token_count)
    remaining_ns = scheduler.sequences[0].underflow_ns - scheduler.exchange.now_ns
    assert remaining_ns == expected_count * MEAN_RELEASE_GAP_NS


@pytest.mark.parametrize(
    ("running_count", "pass_s", "was_paced", "expected"),
    [
        (1, 0.07, False, False),
        (1, 0.07, True, True),
        (1, 0.05, True, False),
        (1, 0.12, False, True),
        (8, 0.01, False, True),
    ],
)
def test_only_a_busy_or_slow_home_is_paced(running_count, pass_s, was_paced, expected):
    assert (choose_buffer_ns(running_count, pass_s, was_paced) > 0) == expected


def count_tokens_after_pass(pass_tokens, held_count, buffer_ns=BUFFER_NS):
    scheduler = create_scheduler(buffer_ns)
    scheduler.drafter = Drafter(pass_ns=pass_tokens * MEAN_RELEASE_GAP_NS)
    sequence = Sequence(released_length=99, underflow_ns=(held_count - 1) * MEAN_RELEASE_GAP_NS)
    return count_spare_tokens(scheduler, sequence, 100)


@pytest.mark.parametrize("pass_tokens", [1, 2, 3])
def test_spare_tokens_exclude_those_that_leave_during_the_pass(pass_tokens):
    assert count_tokens_after_pass(pass_tokens, 2) == pytest.approx(2 - pass_tokens)


def test_a_reply_without_a_buffer_needs_no_refill():
    assert count_tokens_after_pass(3, 1, buffer_ns=0) == np.inf


@pytest.mark.parametrize(
    ("length", "held_count", "cohort_count", "waiting_count", "expected"),
    [
        (5, 2, 0, 0, True),
        (5, 4, 0, 0, False),
        (7, 2, 4, 8, True),
        (8, 2, 4, 8, False),
        (100, 2, 3, 7, True),
        (100, 4, 0, 0, False),
        (100, 0, 4, 0, False),
        (100, 0, 0, 8, False),
    ],
)
def test_a_low_buffer_gets_an_urgent_pass_within_limits_that_spare_new_replies(
    length, held_count, cohort_count, waiting_count, expected
):
    scheduler = create_scheduler()
    scheduler.set_fields(
        drafter=Drafter(pass_ns=2 * MEAN_RELEASE_GAP_NS),
        max_cohort_count=4,
        urgent_cohort_count=cohort_count,
        max_urgent_cohort_count=4,
        urgent_sequences=create_index_list(8, range(waiting_count)),
    )
    sequence = Sequence(
        released_length=length - 1, underflow_ns=(held_count - 1) * MEAN_RELEASE_GAP_NS
    )
    assert is_pass_urgent(scheduler, sequence, length) == expected


@pytest.mark.parametrize(("length", "expected"), [(4, True), (5, False)])
def test_a_node_with_one_urgent_cohort_exempts_fewer_starting_tokens(length, expected):
    scheduler = create_scheduler()
    scheduler.set_fields(
        drafter=Drafter(pass_ns=2 * MEAN_RELEASE_GAP_NS),
        max_cohort_count=8,
        urgent_cohort_count=1,
        max_urgent_cohort_count=1,
        urgent_sequences=create_index_list(8),
    )
    assert is_pass_urgent(scheduler, Sequence(released_length=length - 1), length) == expected
