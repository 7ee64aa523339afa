"""Ownership of a component's background tasks."""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from functools import partial
from typing import Any, TypeVar

from stickymoe.errors import IntegrityError, ServiceError

T = TypeVar("T")
ItemT = TypeVar("ItemT")

FAILURE_BACKOFF_S = 1.0

_IS_ESSENTIAL_KEY = "is_essential"

logger = logging.getLogger(__name__)
# The exceptions that `contain_failure` has suppressed in this process, by `operation`.
failure_counts = Counter[str]()


class TaskSet:
    """Holds tasks until they finish. Unlike in a TaskGroup, a failure cancels no other task."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def spawn_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Run `coroutine`, and pass its exception to the loop's exception handler at once."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def spawn_essential_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run a loop that the node needs. Its exception stops the node: see `stop_on_failure`."""
        task = asyncio.create_task(coroutine)
        task.add_done_callback(partial(_report_failure, is_essential=True))
        self.add_task(task)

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

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        _report_failure(task)


class RepeatingTimer:
    """Calls `callback` after `delay_s`, and again after each delay that it returns.

    A closure that schedules itself would be a reference cycle, and collecting those stalls a node.
    """

    __slots__ = ("_handle",)

    def __init__(self, delay_s: float, callback: Callable[[], float | None]) -> None:
        self._schedule_call(delay_s, callback)

    def cancel(self) -> None:
        self._handle.cancel()

    def _schedule_call(self, delay_s: float, callback: Callable[[], float | None]) -> None:
        self._handle = asyncio.get_running_loop().call_later(delay_s, self._run_callback, callback)

    def _run_callback(self, callback: Callable[[], float | None]) -> None:
        if (delay_s := callback()) is not None:
            self._schedule_call(delay_s, callback)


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


@asynccontextmanager
async def contain_failure(
    operation: str, backoff_s: float = FAILURE_BACKOFF_S
) -> AsyncIterator[None]:
    """Log, count and suppress the exception of one item of a loop, then wait `backoff_s`.

    IntegrityError is not suppressed. A caller that must not skip the item has to repeat it.
    """
    try:
        yield
    except IntegrityError:
        raise
    except Exception as error:
        failure_counts[operation] += 1
        level = logging.WARNING if isinstance(error, ServiceError) else logging.ERROR
        logger.log(level, "operation failed", extra={"operation": operation}, exc_info=error)
        await asyncio.sleep(backoff_s)


@contextmanager
def stop_on_failure(stop_event: asyncio.Event, is_ready: Callable[[], bool]) -> Iterator[None]:
    """Set `stop_event` at the first fatal exception of a task or callback, and raise it on exit.

    The exception of an essential task is fatal. So is any unexpected exception before `is_ready()`,
    because the node might otherwise never become ready. All exceptions are logged.
    """
    fatal_errors: list[BaseException] = []

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if _is_abandoned_failure(context):
            return
        loop.default_exception_handler(context)
        if (error := context.get("exception")) is None or stop_event.is_set():
            return
        # Any client can make a protocol fail, which closes only that client's connection.
        is_expected = isinstance(error, ServiceError) or "protocol" in context
        if context.get(_IS_ESSENTIAL_KEY) or not (is_expected or is_ready()):
            fatal_errors.append(error)
            stop_event.set()

    loop = asyncio.get_running_loop()
    loop.set_exception_handler(handle_exception)
    try:
        yield
    finally:
        loop.set_exception_handler(None)
    if fatal_errors:
        raise fatal_errors[0]


def _is_abandoned_failure(context: dict[str, Any]) -> bool:
    """A cancelled task still raises if a child of its `gather` fails first. No caller remains."""
    task, error = context.get("future"), context.get("exception")
    is_cancelled = isinstance(task, asyncio.Task) and task.cancelling() > 0
    return is_cancelled and isinstance(error, ServiceError)


def _report_failure(task: asyncio.Task[Any], is_essential: bool = False) -> None:
    # asyncio logs an unretrieved exception only when the last reference to its task is dropped.
    if not task.cancelled() and (error := task.exception()) is not None:
        context = {"message": "background task failed", "exception": error}
        task.get_loop().call_exception_handler(
            context | {_IS_ESSENTIAL_KEY: True} if is_essential else context
        )
