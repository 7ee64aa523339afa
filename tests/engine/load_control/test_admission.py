import dataclasses
from types import SimpleNamespace

import pytest

from stickymoe.engine.interface import NEARLY_FULL_PRESSURE
from stickymoe.engine.load_control.admission import AdmissionController
from stickymoe.engine.load_control.prefill_planning import PrefillClass, PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.errors import BusyError
from tests.support.engines import MODEL, create_request


def create_controller(leased_fraction=0.0):
    monitor = SimpleNamespace(utilization=0.0, decode_utilization=0.0)
    planner = PrefillPlanner(MODEL.config, lambda: PrefillNode("home", 2.0, 0.1), list)
    return AdmissionController(MODEL.config, 2, monitor, planner, lambda: leased_fraction)


def reserve_until_busy(controller, request, num_cached_tokens):
    reservations = []
    with pytest.raises(BusyError):
        for _ in range(10_000):
            reservations.append(controller.reserve(request, num_cached_tokens))
    return reservations


def test_full_rebuild_budget_leaves_capacity_for_warm_turns():
    controller, request = create_controller(), create_request("key", 20_000)
    rebuilds = reserve_until_busy(controller, request, 0)
    assert controller.reserve(request, 19_900).prefill.prefill_class is PrefillClass.INTERACTIVE
    controller.finish_prefill(rebuilds[0])
    assert controller.reserve(request, 0).prefill.prefill_class is PrefillClass.LONG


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


def test_a_long_rebuild_does_not_block_short_ones():
    controller = create_controller()
    reserve_until_busy(controller, create_request("long", 32_000), 0)
    assert (
        controller.reserve(create_request("short", 6000), 0).prefill.prefill_class
        is PrefillClass.SHORT
    )


def test_short_rebuilds_do_not_starve_a_long_one():
    controller = create_controller()
    reserve_until_busy(controller, create_request("short", 6000), 0)
    assert (
        controller.reserve(create_request("long", 32_000), 0).prefill.prefill_class
        is PrefillClass.LONG
    )


def test_short_turns_do_not_take_the_last_kv_memory_from_long_ones():
    controller = create_controller(leased_fraction=0.96)
    assert len(reserve_until_busy(controller, create_request("short", 10), 0)) == 1


def test_a_retry_whose_cache_is_incomplete_loses_its_interactive_deadlines():
    controller, request = create_controller(), create_request("key", 30_000)
    reservation = controller.reserve(request, 29_990)
    assert reservation.prefill.prefill_class is PrefillClass.INTERACTIVE
    controller.replan_prefill(reservation, request, 10_000)
    assert reservation.prefill.prefill_class is PrefillClass.LONG
    assert controller.get_load().prefill_backlog_s > 2


def test_rebuilds_leave_scarce_kv_memory_to_warm_turns():
    request = dataclasses.replace(create_request("key", 6000), new_token_count=100)
    assert len(reserve_until_busy(create_controller(leased_fraction=0.5), request, 0)) > 1
    controller = create_controller(leased_fraction=0.8)
    assert len(reserve_until_busy(controller, request, 0)) == 1
    controller.reserve(request, 5899)


def test_memory_pressure_counts_leases_but_not_compute():
    controller = create_controller(leased_fraction=0.475)
    reserve_until_busy(controller, create_request("long", 30_000), 29_999)
    load = controller.get_load()
    assert load.pressure > 1 and load.memory_pressure == pytest.approx(0.5)


@pytest.mark.parametrize("leased_fraction", [0.5, 0.8], ids=["backlog", "memory"])
def test_refused_rebuilds_wait_longer_as_they_pile_up_but_signal_no_overload(leased_fraction):
    controller = create_controller(leased_fraction)
    rebuild = dataclasses.replace(create_request("key", 20_000), new_token_count=100)
    reserve_until_busy(controller, rebuild, 0)
    pressure, delays_s = controller.get_load().pressure, []
    for number in range(200):
        with pytest.raises(BusyError) as refusal:
            controller.reserve(dataclasses.replace(rebuild, cache_key=str(number)), 0)
        delays_s.append(refusal.value.retry_after_s)
    assert (delays_s[5], delays_s[-1]) == (1, 10)
    assert controller.get_load().pressure == pressure
    controller.reserve(rebuild, 19_899)


@pytest.mark.parametrize(
    ("token_count", "is_rationed", "expected_class"),
    [
        (3000, False, PrefillClass.INTERACTIVE),
        (3000, True, PrefillClass.SHORT),
        (1000, True, PrefillClass.INTERACTIVE),
    ],
)
def test_only_a_tiny_rebuild_precedes_decode_while_others_are_refused(
    token_count, is_rationed, expected_class
):
    controller = create_controller()
    if is_rationed:
        long_rebuild = dataclasses.replace(create_request("long", 30_000), new_token_count=100)
        reserve_until_busy(controller, long_rebuild, 0)
    rebuild = dataclasses.replace(create_request("key", token_count), new_token_count=100)
    plan = controller.reserve(rebuild, 0).prefill
    assert plan.prefill_class is expected_class
    assert (plan.schedule.max_pipelined_chunks == 4) == (expected_class is PrefillClass.SHORT)

    assert controller.reserve(rebuild, 0).prefill.prefill_class is expected_class


def record_gaps(controller, token_gap_s, expert_wait_s):
    vars(controller._monitor).update(
        token_gap_s=token_gap_s,
        pass_s=0.19,
        expert_wait_s=expert_wait_s,
        slow_gap_fraction=0.0,
        decode_utilization=0.8,
    )
    for _ in range(400):
        controller.record_sample()


def test_an_idle_node_on_a_slow_network_neither_refuses_nor_attracts_turns():
    controller = create_controller()
    record_gaps(controller, token_gap_s=0.4, expert_wait_s=0.19)
    load = controller.get_load()
    assert (load.pressure, load.is_overloaded) == (NEARLY_FULL_PRESSURE, False)


def refuse_turns(controller, count):
    for number in range(count):
        with pytest.raises(BusyError):
            controller.reserve(create_request(f"refused-{number}", 10), 0)


def test_an_idle_node_with_a_backlog_of_refused_clients_attracts_no_turns():
    controller = create_controller()
    reservations = reserve_until_busy(controller, create_request("long", 30_000), 29_999)
    refuse_turns(controller, 20)
    for reservation in reservations:
        controller.release(reservation)
    assert controller.get_load().pressure == NEARLY_FULL_PRESSURE


def test_a_sustained_overload_adds_a_margin_to_the_token_gaps():
    controller = create_controller()
    reservations = reserve_until_busy(controller, create_request("long", 30_000), 29_999)
    for reservation in reservations[len(reservations) // 3 :]:
        controller.release(reservation)
    record_gaps(controller, token_gap_s=0.13, expert_wait_s=0.11)
    refuse_turns(controller, 20)
    record_gaps(controller, token_gap_s=0.1, expert_wait_s=0.11)
    assert controller.get_load().is_overloaded
