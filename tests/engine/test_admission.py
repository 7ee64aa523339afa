import dataclasses
from types import SimpleNamespace

import pytest

from stickymoe.engine.admission import AdmissionController
from stickymoe.errors import BusyError
from tests.support.engines import MODEL, create_request


def create_controller(utilization=0.0, token_gap_s=0.0):
    monitor = SimpleNamespace(utilization=utilization, token_gap_s=token_gap_s, slowdown=1.0)
    return AdmissionController(MODEL.config, 2, monitor)


def reserve_until_busy(controller, request, num_cached_tokens):
    reservations = []
    with pytest.raises(BusyError):
        for _ in range(10_000):
            reservations.append(controller.reserve(request, num_cached_tokens))
    return reservations


def test_full_rebuild_budget_leaves_capacity_for_warm_turns():
    controller, request = create_controller(), create_request("key", 20_000)
    rebuilds = reserve_until_busy(controller, request, 0)
    assert controller.reserve(request, 19_900).is_interactive
    controller.finish_prefill(rebuilds[0])
    assert not controller.reserve(request, 0).is_interactive


def test_rebuild_without_a_waiting_user_yields_to_one_with():
    controller, request = create_controller(), create_request("key", 20_000)
    controller.reserve(request, 0)
    with pytest.raises(BusyError):
        controller.reserve(dataclasses.replace(request, new_token_count=0), 0)


def test_burst_is_refused_by_forecast_for_long_and_short_contexts_alike():
    controller = create_controller()
    reservations = reserve_until_busy(controller, create_request("long", 30_000), 29_999)
    with pytest.raises(BusyError):
        controller.reserve(create_request("short", 10), 0)
    controller.release(reservations[0])
    assert not controller.get_load().is_overloaded


@pytest.mark.parametrize(("utilization", "is_overloaded"), [(0.2, False), (1.0, True)])
def test_long_token_gaps_refuse_turns_only_on_a_saturated_node(utilization, is_overloaded):
    controller = create_controller(utilization, token_gap_s=0.4)
    controller.reserve(create_request("key", 10), 0)
    assert controller.get_load().is_overloaded == is_overloaded
