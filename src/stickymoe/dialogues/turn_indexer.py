"""Adds every turn of the dialogue API to the `StreamSuffixIndex`.

Its logs are in other shards. If a tenant has saved an OpenAI turn, no text is sent without the
record. Any other tenant's turn waits for it before the save, and a failed write is retried.
"""

import asyncio
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.openai_tenants import OpenAiTenants
from stickymoe.dialogues.prompt_log import compute_stream_digests
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.errors import RetryableError, UnavailableError
from stickymoe.tasks import TaskSet, contain_failure
from stickymoe.turn_log.service import OPERATION_TIMEOUT_S

WRITE_WAIT_TIMEOUT_S = OPERATION_TIMEOUT_S
RETRY_INTERVAL_S = 1.0
MAX_PENDING_RECORDS = 10_000

# A tenant's name, a prompt's digests and a dialogue id.
_Record = tuple[str, list[bytes], str]


@dataclass(frozen=True)
class IndexWrite:
    """The write of one turn's records. It continues after `deadline_s`, and if the turn ends."""

    tenants: OpenAiTenants
    tenant_name: str
    tenant_lookup: asyncio.Task[bool | None]
    task: asyncio.Task[bool]
    deadline_s: float

    async def wait_before_streaming(self) -> None:
        """Call `wait_for_records`, unless the tenant recently had no OpenAI turn."""
        if self.tenants.may_have_tenant(self.tenant_name):
            await asyncio.wait([self.tenant_lookup])
        if self.tenants.may_have_tenant(self.tenant_name):
            await self.wait_for_records()

    async def wait_for_records(self) -> bool:
        """Return whether they are written. Raises UnavailableError if the tenant requires that."""
        await asyncio.wait([self.task], timeout=self.deadline_s - time.monotonic())
        is_required = self.tenants.is_known_tenant(self.tenant_name)
        if is_required and not await asyncio.shield(self.task):
            raise UnavailableError("the turn's index record could not be written")
        return self.task.done() and self.task.result()


class TurnIndexer:
    def __init__(self, tenants: OpenAiTenants, suffixes: StreamSuffixIndex, tasks: TaskSet) -> None:
        self._tenants = tenants
        self._suffixes = suffixes
        self._tasks = tasks
        self._write_tasks: set[asyncio.Task[bool]] = set()
        self._pending_records = deque[_Record](maxlen=MAX_PENDING_RECORDS)
        self._retry_task: asyncio.Task[None] | None = None

    @property
    def has_pending_records(self) -> bool:
        return bool(self._write_tasks) or not (self._retry_task is None or self._retry_task.done())

    def start_indexing(self, call: TurnCall, payloads: Sequence[bytes]) -> IndexWrite:
        tenant_name, _, dialogue_id = call.key.partition("/")
        records = [
            (tenant_name, digests, dialogue_id)
            for digests in compute_stream_digests(call, payloads)
        ]
        tenant_lookup = self._tasks.spawn_task(self._tenants.has_tenant(tenant_name))
        task = self._tasks.spawn_task(self._write_records(records))
        self._write_tasks.add(task)
        task.add_done_callback(self._write_tasks.discard)
        deadline_s = time.monotonic() + WRITE_WAIT_TIMEOUT_S
        return IndexWrite(self._tenants, tenant_name, tenant_lookup, task, deadline_s)

    async def _write_records(self, records: list[_Record]) -> bool:
        is_written = all(await asyncio.gather(*map(self._write_or_queue, records)))
        if self._pending_records and (self._retry_task is None or self._retry_task.done()):
            self._retry_task = self._tasks.spawn_task(self._retry_pending_records())
        return is_written

    async def _write_or_queue(self, record: _Record) -> bool:
        try:
            await self._suffixes.add_turn(*record)
        except RetryableError:
            self._pending_records.append(record)
            return False
        return True

    async def _retry_pending_records(self) -> None:
        while self._pending_records:
            async with contain_failure("index a turn"):
                if not await self._write_or_queue(self._pending_records.popleft()):
                    await asyncio.sleep(RETRY_INTERVAL_S)
