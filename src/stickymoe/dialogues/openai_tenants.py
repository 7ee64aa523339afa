"""Records which tenants have saved an OpenAI turn.

Only such a tenant has a dialogue that a resent history can continue. So only its turns of the
dialogue API, whose histories a client may resend too, need their index records before any text.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

from stickymoe.dialogues.storage.contended_append import propose_entry
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.errors import RetryableError
from stickymoe.tasks import TaskSet
from stickymoe.turn_log.service import DialogueLog, TurnLog

# Bounds the rate at which all homes read one tenant's record.
ABSENCE_TTL_S = 1.0
# After this time, a first token waits for the next read. Only an idle home pays for that.
MAX_ABSENCE_AGE_S = 5.0
MAX_WAIT_S = 1.0
RETRY_INTERVAL_S = 1.0


class _SharedOperation:
    """Runs until it succeeds. Callers wait only during its first `MAX_WAIT_S`."""

    def __init__(self, tasks: TaskSet) -> None:
        self.success_time_s = -math.inf
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._deadline_s = -math.inf

    async def run_or_join(self, operation: Callable[[], Awaitable[object]]) -> None:
        if self._task is None or self._task.done():
            self._task = self._tasks.spawn_task(self._retry_operation(operation))
            self._deadline_s = time.monotonic() + MAX_WAIT_S
        if (timeout_s := self._deadline_s - time.monotonic()) > 0:
            await asyncio.wait([self._task], timeout=timeout_s)

    async def _retry_operation(self, operation: Callable[[], Awaitable[object]]) -> None:
        while True:
            try:
                await operation()
                break
            except RetryableError:
                await asyncio.sleep(RETRY_INTERVAL_S)
        self.success_time_s = time.monotonic()


class OpenAiTenants:
    """One shard's outage must not stop or delay a whole tenant, so no method needs a quorum."""

    def __init__(self, turn_log: TurnLog, tasks: TaskSet) -> None:
        self._turn_log = turn_log
        self._views: dict[str, DialogueLog] = {}
        self._reads = defaultdict[str, _SharedOperation](partial(_SharedOperation, tasks))
        self._writes = defaultdict[str, _SharedOperation](partial(_SharedOperation, tasks))

    async def add_tenant(self, tenant_name: str) -> None:
        view = self._open_view(tenant_name)
        if not view.payloads:
            await self._writes[tenant_name].run_or_join(partial(propose_entry, view, 0, True))

    def is_known_tenant(self, tenant_name: str) -> bool:
        return bool(self._open_view(tenant_name).payloads)

    def may_have_tenant(self, tenant_name: str) -> bool:
        read_age_s = time.monotonic() - self._reads[tenant_name].success_time_s
        return self.is_known_tenant(tenant_name) or read_age_s > MAX_ABSENCE_AGE_S

    async def has_tenant(self, tenant_name: str) -> bool | None:
        """Returns None if the tenant's record could not be read in time."""
        view, read = self._open_view(tenant_name), self._reads[tenant_name]
        min_read_time_s = time.monotonic() - ABSENCE_TTL_S
        if not view.payloads and read.success_time_s < min_read_time_s:
            await read.run_or_join(view.read)
        if view.payloads:
            return True
        return None if read.success_time_s < min_read_time_s else False

    def _open_view(self, tenant_name: str) -> DialogueLog:
        if tenant_name not in self._views:
            key = build_record_key(tenant_name, "openai-v1")
            self._views[tenant_name] = self._turn_log.open_dialogue(key)
        return self._views[tenant_name]
