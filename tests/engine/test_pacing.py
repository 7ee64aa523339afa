from types import SimpleNamespace

import numpy as np

from stickymoe.engine.batching import mark_updated
from stickymoe.engine.batching_policy import choose_batching
from stickymoe.engine.pacing import collect_updates, configure_pacing
from stickymoe.engine.state import FINISHED_LENGTH, RUNNING, Scheduler, Sequence
from stickymoe.experts.state import NEVER_NS, Exchange
from stickymoe.native.atomic import create_lock
from stickymoe.native.index_list import create_index_list
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array
from tests.support.engines import MODEL


def create_scheduler():
    return Scheduler(
        exchange=Exchange(lock=create_lock()),
        sequences=allocate_array(Sequence, 1),
        updated_sequences=create_index_list(1),
        max_held_tokens=2,
        pace_ns=10**12,
    )


def collect_after_update(scheduler, **fields):
    """Return the (length, status) that the event loop receives, or None."""
    scheduler.sequences[0].set_fields(**fields)
    mark_updated(scheduler, scheduler.sequences[0])
    scheduler.notification_ns = NEVER_NS
    updates = np.zeros(3, np.int64)
    return tuple(updates[1:]) if collect_updates(scheduler, get_pointer(updates)) else None


def test_buffer_is_bounded_and_delays_neither_the_first_token_nor_the_end():
    scheduler = create_scheduler()
    assert collect_after_update(scheduler, length=1) == (1, RUNNING)
    assert collect_after_update(scheduler, length=3) is None
    assert scheduler.notification_ns == scheduler.sequences[0].release_ns
    assert collect_after_update(scheduler, length=4) == (2, RUNNING)
    assert collect_after_update(scheduler, release_ns=0) == (3, RUNNING)
    assert collect_after_update(scheduler, length=6, status=FINISHED_LENGTH) == (6, FINISHED_LENGTH)
    assert scheduler.updated_sequences.count == 0


def test_only_a_busy_and_slow_home_holds_tokens():
    scheduler = create_scheduler()
    for pass_s, running_count, is_paced in [
        (0.12, 1, False),
        (0.04, 99, False),
        (0.12, 99, True),
    ]:
        configure_pacing(
            scheduler, SimpleNamespace(pass_s=pass_s, token_gap_s=pass_s), running_count
        )
        assert (scheduler.max_held_tokens > 0) == is_paced


def test_frame_rate_is_bounded_by_cohorts_or_by_a_send_interval():
    far_home = SimpleNamespace(remote_waits_per_row=20.0, expert_wait_s=0.12)
    near_home = SimpleNamespace(remote_waits_per_row=20.0, expert_wait_s=0.07)
    cloud_home = SimpleNamespace(remote_waits_per_row=4.0, expert_wait_s=0.03)
    assert choose_batching(MODEL.config, 4, 2, far_home) == (1, 0)
    assert choose_batching(MODEL.config, 160, 2, far_home) == (20, 0)
    assert choose_batching(MODEL.config, 160, 2, near_home) == (32, 0)
    assert choose_batching(MODEL.config, 160, 2, cloud_home) == (1, 6_000_000)


def test_busy_home_with_many_workers_does_not_step_single_rows():
    cloud_home = SimpleNamespace(remote_waits_per_row=4.0, expert_wait_s=0.03)
    assert choose_batching(MODEL.config, 30, 8, cloud_home) == (1, 6_000_000)
    assert choose_batching(MODEL.config, 160, 8, cloud_home) == (3, 2_000_000)
