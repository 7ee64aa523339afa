"""Adds turns of the dialogue API to the `StreamSuffixIndex`.

Its logs are in other shards, whose outage must not fail a turn. So a turn waits for the write for
a limited time, and a failed write is retried.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.openai_tenants import OpenAiTenants
from stickymoe.dialogues.prompt_log import compute_stream_digests
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.errors import RetryableError
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.turn_log.service import OPERATION_TIMEOUT_S

WRITE_WAIT_TIMEOUT_S = OPERATION_TIMEOUT_S
RETRY_INTERVAL_S = 1.0
MAX_PENDING_RECORDS = 10_000

# A tenant's name, a prompt's digests and a dialogue id.
_Record = tuple[str, list[bytes], str]


class TurnIndexer:
    def __init__(self, tenants: OpenAiTenants, suffixes: StreamSuffixIndex, tasks: TaskSet) -> None:
        self._tenants = tenants
        self._suffixes = suffixes
        self._tasks = tasks
        self._write_tasks: set[asyncio.Task[None]] = set()
        self._pending_records = deque[_Record](maxlen=MAX_PENDING_RECORDS)
        self._retry_task: asyncio.Task[None] | None = None

    @property
    def has_pending_records(self) -> bool:
        return bool(self._write_tasks) or not (self._retry_task is None or self._retry_task.done())

    def start_indexing(
        self, call: TurnCall, payloads: Sequence[bytes]
    ) -> Callable[[], Awaitable[None]]:
        """Return a function that waits for the write, unless the tenant recently needed none.

        The write continues after `WRITE_WAIT_TIMEOUT_S`, and if the turn is cancelled.
        """
        task = self._tasks.spawn_task(self._write_records(call, payloads))
        self._write_tasks.add(task)
        task.add_done_callback(self._write_tasks.discard)
        deadline_s = time.monotonic() + WRITE_WAIT_TIMEOUT_S

        async def wait_for_write() -> None:
            if not task.done() and self._tenants.may_have_tenant(call.key.partition("/")[0]):
                await asyncio.wait([task], timeout=deadline_s - time.monotonic())

        return wait_for_write

    async def _write_records(self, call: TurnCall, payloads: Sequence[bytes]) -> None:
        tenant_name, _, dialogue_id = call.key.partition("/")
        if await self._tenants.has_tenant(tenant_name) is not False:
            for digests in compute_stream_digests(call, payloads):
                await self._write_or_queue((tenant_name, digests, dialogue_id))
        if self._pending_records and (self._retry_task is None or self._retry_task.done()):
            self._retry_task = self._tasks.spawn_task(self._retry_pending_records())

    async def _write_or_queue(self, record: _Record) -> bool:
        with contextlib.suppress(RetryableError):
            if is_needed := await self._tenants.has_tenant(record[0]):
                await self._suffixes.add_turn(*record)
            if is_needed is not None:
                return True
        self._pending_records.append(record)
        return False

    async def _retry_pending_records(self) -> None:
        while self._pending_records:
            async with contain_failure("index a turn"):
                if not await self._write_or_queue(self._pending_records.popleft()):
                    await asyncio.sleep(RETRY_INTERVAL_S)
