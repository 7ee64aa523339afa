"""No tenant locks out another, and a client that keeps retrying is admitted."""

import dataclasses
import itertools
from types import SimpleNamespace

import pytest

from stickymoe.engine.load_control import admission
from stickymoe.engine.load_control.admission import AdmissionController
from stickymoe.engine.load_control.prefill_planning import PrefillPlanner
from stickymoe.engine.load_control.prefill_split import PrefillNode
from stickymoe.errors import BusyError, UnavailableError
from tests.support.configs import create_topology
from tests.support.engines import MODEL, create_request, start_engines
from tests.support.waiting import wait_until

# 37 blocks of 256 tokens.
TOPOLOGY = create_topology(site_fields={"kv_memory_mib": 8}, max_context_tokens=9000)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(admission, "time", clock)
    return clock


def create_controller(leased_fraction=0.0):
    monitor = SimpleNamespace(utilization=0.0, decode_utilization=0.0)
    planner = PrefillPlanner(MODEL.config, lambda: PrefillNode("home", 1.0, 0.1), list)
    return AdmissionController(MODEL.config, 2, monitor, planner, lambda: leased_fraction)


def create_rebuild(key, token_count):
    return dataclasses.replace(create_request(key, token_count), new_token_count=10)


def try_call(function, *arguments):
    try:
        return function(*arguments)
    except BusyError:
        return None


def submit_request(node, request):
    return try_call(node.engine.submit, request, lambda _token_ids: None)


@pytest.mark.parametrize(
    "request_", [create_rebuild("noisy/b", 20_000), create_request("quiet/b", 20_000)]
)
def test_long_prompts_delay_neither_rebuilds_nor_another_tenant(request_):
    controller = create_controller()
    first = controller.reserve(create_request("noisy/a", 30_000), 0).prefill
    assert not try_call(controller.reserve, create_request("noisy/c", 30_000), 0)
    schedule = controller.reserve(request_, 0).prefill.schedule
    assert schedule.deadline_ns < first.schedule.deadline_ns + 10 * first.duration_s * 1e9


def test_the_backlog_of_many_tenants_is_bounded():
    controller = create_controller()
    requests = [create_request(f"tenant-{index}/a", 30_000) for index in range(10)]
    assert sum(bool(try_call(controller.reserve, request, 0)) for request in requests) == 4


def test_starved_rebuilds_are_admitted_one_at_a_time_and_oldest_first(clock):
    controller = create_controller(leased_fraction=0.9)
    controller.reserve(create_request("running", 10), 0)
    start_times_s, admission_times_s = {"third": 70, "second": 1, "first": 0}, {}
    for clock.now_s, key in itertools.product(range(180), start_times_s):
        is_waiting = clock.now_s >= start_times_s[key] and key not in admission_times_s
        if is_waiting and (
            reservation := try_call(controller.reserve, create_rebuild(key, 600), 0)
        ):
            controller.confirm_reservation(reservation)
            controller.release(reservation)
            admission_times_s[key] = clock.now_s
    assert admission_times_s == {"first": 45, "second": 47, "third": 115}


def test_prompts_that_the_backlog_refuses_wait_longer_as_they_pile_up():
    controller, delays_s = create_controller(), []
    controller.reserve(create_request("running", 30_000), 0)
    for index in range(120):
        with pytest.raises(BusyError, match="prefill queued") as refusal:
            controller.reserve(create_request(str(index), 30_000), 0)
        delays_s.append(refusal.value.retry_after_s)
    assert (delays_s[0], delays_s[-1]) == (1, 10)


async def test_large_max_tokens_leave_memory_to_another_tenant(tmp_path):
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        requests = [create_request(f"noisy/{index}", 2, max_tokens=2300) for index in range(5)]
        generations = list(filter(None, [submit_request(node, item) for item in requests]))
        assert len(generations) == 2
        assert submit_request(node, create_request("quiet/a", 600))
        assert submit_request(node, create_request("quiet/b", 2, max_tokens=2300))


@pytest.mark.parametrize("is_memory_freed", [True, False])
async def test_memory_is_briefly_reserved_for_a_starved_turn(tmp_path, clock, is_memory_freed):
    rebuild, short_request = create_rebuild("rebuild", 8900), create_request("short", 2)
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        running = submit_request(node, create_request("running", 2, max_tokens=1000))
        for clock.now_s in range(50):
            assert not submit_request(node, rebuild)
        assert not submit_request(node, short_request)
        if is_memory_freed:
            running.abort()
            await wait_until(lambda: not node.engine.get_load().running_count)
            assert submit_request(node, rebuild)
        else:
            for clock.now_s in range(50, 70):
                assert not submit_request(node, rebuild)
        assert submit_request(node, short_request)


async def test_a_turn_that_is_refused_for_memory_does_not_count_as_finished(tmp_path, clock):
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        assert submit_request(node, create_request("running", 2, max_tokens=1000))
        assert not submit_request(node, create_request("refused", 8900))
        assert node.engine._admission._gate._finished_keys.count_keys(clock.now_s) == 0


async def test_a_tenants_shorter_replies_do_not_starve_its_longest(tmp_path, clock):
    longest = create_request("tenant/longest", 2, max_tokens=4000)
    first, second = (create_request(f"tenant/{name}", 2, max_tokens=2000) for name in "ab")
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        running = submit_request(node, first)
        for clock.now_s in range(50):
            assert not submit_request(node, longest)
        assert not submit_request(node, second)
        submit_request(node, create_request("other/a", 2, max_tokens=2000)).abort()
        running.abort()
        await wait_until(lambda: not node.engine.get_load().running_count)
        assert not submit_request(node, second)
        assert submit_request(node, longest)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reservation ends after 20 s")
@pytest.mark.parametrize(
    ("prompt_length", "max_tokens", "other_max_tokens"),
    [(8900, 10, 1000), (2, 4000, 2000)],
    ids=["memory", "long-replies"],
)
async def test_overlapping_replies_of_minutes_do_not_starve_a_large_turn(
    tmp_path, clock, prompt_length, max_tokens, other_max_tokens
):
    large = create_request("tenant/large", prompt_length, max_tokens=max_tokens)
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        controller, reservations, retry_s = node.engine._admission, {}, 1
        for clock.now_s in range(180):
            if (ended := reservations.pop(clock.now_s - 120, None)) is not None:
                controller.release(ended)
            other = create_request(f"tenant/{clock.now_s}", 2, max_tokens=other_max_tokens)
            is_due = clock.now_s >= max(reservations, default=-60) + 60
            if is_due and (started := try_call(controller.reserve, other, 0)):
                controller.confirm_reservation(started)
                reservations[clock.now_s] = started
            if clock.now_s < retry_s:
                continue
            try:
                reservation = controller.reserve(large, 0)
            except BusyError as error:
                retry_s = clock.now_s + error.retry_after_s
                continue
            if not reservations:
                return
            retry_s = clock.now_s + controller.revoke_reservation(reservation)  # It got no lease.
        raise AssertionError("the turn was refused for 180 s")


async def test_a_node_with_a_stalled_disk_lets_refused_turns_move(tmp_path, monkeypatch):
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        assert node.kv_cache.acquire("stalled", create_request("stalled", 2).prompt_token_ids, 8000)
        request = create_request("refused", 4000)
        assert not submit_request(node, request)
        with monkeypatch.context() as patch:
            patch.setattr(type(node.kv_cache), "is_disk_stalled", True)
            with pytest.raises(UnavailableError, match="disk is stalled"):
                submit_request(node, request)
            assert submit_request(node, create_request("small", 2))


async def test_a_starved_long_reply_holds_back_its_tenant_for_at_most_20_s(tmp_path, clock):
    longest = create_request("tenant/longest", 2, max_tokens=4000)
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        assert submit_request(node, create_request("tenant/a", 2, max_tokens=2000))
        for clock.now_s in range(70):
            assert not submit_request(node, longest)
        assert submit_request(node, create_request("tenant/b", 2, max_tokens=2000))


async def test_a_turn_that_needs_all_memory_closes_the_node_for_at_most_20_s(tmp_path, clock):
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        assert submit_request(node, create_request("noisy/a", 2, max_tokens=1000))
        for clock.now_s in range(70):
            assert not submit_request(node, create_request("noisy/b", 8900))
        assert submit_request(node, create_request("quiet/a", 1000))


async def test_a_reservation_is_reported_and_outlasts_a_slow_retry(tmp_path, clock):
    async with start_engines(tmp_path, TOPOLOGY) as (node, *_):
        assert submit_request(node, create_request("running", 2, max_tokens=1000))
        for clock.now_s in 0, 50:
            assert not submit_request(node, create_request("large", 8900))
        for clock.now_s, expected in (60, "large"), (63, None):
            assert node.engine.get_load().reserving_key == expected
