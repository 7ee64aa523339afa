"""Failure handling and cancellation of background tasks."""

import asyncio

import pytest

from stickymoe.errors import IntegrityError, UnavailableError
from stickymoe.tasks import (
    RepeatingTimer,
    TaskSet,
    contain_failure,
    failure_counts,
    stop_on_failure,
)
from tests.support.waiting import wait_until


async def raise_error():
    raise ValueError("injected failure")


async def test_failure_is_logged_while_the_task_is_referenced_and_cancels_no_other(caplog):
    tasks = TaskSet()
    other_task = tasks.spawn_task(asyncio.Event().wait())
    failed_task = tasks.spawn_task(raise_error())
    await asyncio.wait([failed_task])
    assert [record.exc_info[1] for record in caplog.records] == [failed_task.exception()]
    assert not other_task.done()
    await tasks.cancel_tasks()
    assert other_task.cancelled()
    assert len(caplog.records) == 1


async def test_task_spawned_during_cancellation_is_cancelled():
    tasks, late_tasks = TaskSet(), []
    task = tasks.spawn_task(asyncio.Event().wait())
    task.add_done_callback(lambda _: late_tasks.append(tasks.spawn_task(asyncio.Event().wait())))
    await tasks.cancel_tasks()
    assert [late_task.cancelled() for late_task in late_tasks] == [True]


@pytest.mark.parametrize(
    ("is_ready", "start_failure"),
    [
        (False, lambda tasks: tasks.spawn_task(raise_error())),
        (False, lambda _: asyncio.get_running_loop().call_soon(int, "injected failure")),
        (True, lambda tasks: tasks.spawn_essential_task(raise_error())),
    ],
    ids=["task at start", "callback at start", "essential task"],
)
async def test_fatal_failure_requests_a_stop_and_is_raised(is_ready, start_failure):
    tasks, stop_event = TaskSet(), asyncio.Event()
    with pytest.raises(ValueError, match="injected"), stop_on_failure(stop_event, lambda: is_ready):
        start_failure(tasks)
        await asyncio.wait_for(stop_event.wait(), 60)


async def test_ready_node_only_logs_the_failure_of_an_ordinary_task(caplog):
    stop_event = asyncio.Event()
    with stop_on_failure(stop_event, lambda: True):
        await asyncio.wait([TaskSet().spawn_task(raise_error())])
    assert not stop_event.is_set() and "injected failure" in caplog.text


@pytest.mark.parametrize(
    "context",
    [{"exception": UnavailableError("no quorum")}, {"exception": ValueError(), "protocol": None}],
)
async def test_failure_of_a_peer_or_client_does_not_stop_a_starting_node(context):
    stop_event = asyncio.Event()
    with stop_on_failure(stop_event, lambda: False):
        asyncio.get_running_loop().call_exception_handler(context)
    assert not stop_event.is_set()


async def test_a_loop_continues_after_failed_items_and_counts_them(caplog):
    completed_indices = []
    for index, error in enumerate([ValueError("bad item"), UnavailableError("no quorum"), None]):
        async with contain_failure("test loop", backoff_s=0):
            if error is not None:
                raise error
            completed_indices.append(index)
    assert completed_indices == [2]
    assert failure_counts.pop("test loop") == 2
    assert [record.levelname for record in caplog.records] == ["ERROR", "WARNING"]


async def test_an_integrity_failure_is_not_contained():
    with pytest.raises(IntegrityError):
        async with contain_failure("test loop"):
            raise IntegrityError


async def test_a_timer_repeats_until_its_callback_returns_none_or_it_is_cancelled():
    delays_s, cancelled_delays_s = [0.0, None, 0.001, 0.001], [0.0]
    RepeatingTimer(0, delays_s.pop)
    RepeatingTimer(0, cancelled_delays_s.pop).cancel()
    await wait_until(lambda: len(delays_s) < 2)
    await asyncio.sleep(0.01)
    assert delays_s == cancelled_delays_s == [0.0]
