import dataclasses
from types import SimpleNamespace

import pytest

from stickymoe.engine.load_control.prefill_planning import PrefillClass, PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.engine.load_control.reservation import Reservations
from stickymoe.errors import BusyError
from tests.support.engines import MODEL, create_request


def create_reservations():
    planner = PrefillPlanner(MODEL.config, lambda: PrefillNode("home", 2.0, 0.1), list)
    return Reservations(MODEL.config, 2, 100_000, SimpleNamespace(slowdown=1.0), planner)


def create_rebuild(key, token_count):
    return dataclasses.replace(create_request(key, token_count), new_token_count=100)


def reserve_until_busy(reservations, request, num_cached_tokens):
    admitted = []
    with pytest.raises(BusyError):
        for _ in range(10_000):
            admitted.append(reservations.reserve_turn(request, num_cached_tokens))
    return admitted


def test_queued_rebuilds_leave_capacity_for_warm_turns_and_start_in_turn():
    reservations, request = create_reservations(), create_rebuild("key", 20_000)
    first, second, *_ = reserve_until_busy(reservations, request, 0)
    warm = reservations.reserve_turn(request, 19_900)
    assert warm.start_event.is_set() and warm.plan.prefill_class is PrefillClass.INTERACTIVE
    assert first.start_event.is_set() and not second.start_event.is_set()
    first.finish_prefill()
    assert second.start_event.is_set()


def test_a_burst_is_refused_by_forecast_for_long_and_short_contexts_alike():
    reservations = create_reservations()
    admitted = reserve_until_busy(reservations, create_request("long", 30_000), 29_999)
    with pytest.raises(BusyError, match="compute"):
        reservations.reserve_turn(create_request("short", 10), 0)
    admitted[0].release()
    reservations.reserve_turn(create_request("other", 10), 0)


def test_a_turn_whose_cache_is_lost_queues_as_a_rebuild():
    reservations, request = create_reservations(), create_rebuild("key", 30_000)
    reservations.reserve_turn(create_rebuild("other", 30_000), 0)
    reservation = reservations.reserve_turn(request, 29_990)
    assert reservation.plan.prefill_class is PrefillClass.INTERACTIVE
    assert not reservation.start_prefill(0)
    reservation.requeue_turn(request.prompt_token_ids, 0)
    assert reservation.plan.prefill_class is PrefillClass.LONG
    assert not reservation.start_event.is_set()


@pytest.mark.parametrize("has_backlog", [False, True])
def test_no_rebuild_precedes_decode_while_others_are_queued(has_backlog):
    reservations = create_reservations()
    if has_backlog:
        reserve_until_busy(reservations, create_rebuild("long", 30_000), 0)
    plan = reservations.reserve_turn(create_rebuild("key", 3000), 0).plan
    assert (plan.prefill_class is PrefillClass.SHORT) == has_backlog
    assert (plan.schedule.max_pipelined_chunks == 4) == has_backlog
