"""Failure logging and cancellation of background tasks."""

import asyncio

from stickymoe.tasks import TaskSet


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
