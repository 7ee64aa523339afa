"""Reloads a file of an entry after SIGHUP."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from stickymoe.errors import UsageError
from stickymoe.tasks import TaskSet

RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


class Reloader:
    """Repeats `reload` until it succeeds: after a transient error, a revoked key is still valid.

    Calls never overlap, so an earlier file cannot replace a later one.
    """

    def __init__(self, subject: str, reload: Callable[[], Awaitable[None]], tasks: TaskSet) -> None:
        self.error: str | None = None
        self._subject = subject
        self._reload = reload
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._is_requested = False

    def request_reload(self) -> None:
        self._is_requested = True
        if self._task is None or self._task.done():
            self._task = self._tasks.spawn_task(self._reload_while_requested())

    async def _reload_while_requested(self) -> None:
        while self._is_requested:
            self._is_requested = False
            try:
                await self._reload()
            except UsageError as error:
                if str(error) != self.error:
                    logger.error("%s not reloaded", self._subject, extra={"reason": str(error)})
                self.error, self._is_requested = str(error), True
                await asyncio.sleep(RETRY_DELAY_S)
            else:
                self.error = None
                logger.info("%s reloaded", self._subject)
