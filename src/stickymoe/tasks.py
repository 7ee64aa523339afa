"""Ownership of a component's background tasks."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

T = TypeVar("T")
ItemT = TypeVar("ItemT")

logger = logging.getLogger(__name__)


class TaskSet:
    """Holds tasks until they finish. Unlike in a TaskGroup, a failure cancels no other task."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def spawn_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run `coroutine`, and log an error as soon as it raises."""
        task = asyncio.create_task(coroutine)
        task.add_done_callback(_log_failure)
        self.add_task(task)
        return task

    def add_task(self, task: asyncio.Task[Any]) -> None:
        """Hold a task whose exception the caller retrieves."""
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def cancel_tasks(self) -> None:
        """Cancel and await every task, including those added meanwhile."""
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)


async def run_pipelined(
    function: Callable[[ItemT], Coroutine[Any, Any, T]],
    on_result: Callable[[ItemT, T], None],
    items: Sequence[ItemT],
    max_pending_count: int,
) -> None:
    """Apply `function` to several items at a time, and pass the results to `on_result` in order."""
    pending: deque[asyncio.Task[T]] = deque()
    try:
        for index, item in enumerate(items):
            for upcoming in items[index + len(pending) : index + max_pending_count]:
                pending.append(asyncio.create_task(function(upcoming)))
            on_result(item, await pending.popleft())
    finally:
        for task in pending:
            task.cancel()
        await asyncio.gather(*pending, return_exceptions=True)


def _log_failure(task: asyncio.Task[Any]) -> None:
    # asyncio logs an unretrieved exception only when the last reference to its task is dropped.
    if not task.cancelled() and (error := task.exception()) is not None:
        logger.error("background task failed", exc_info=error)
