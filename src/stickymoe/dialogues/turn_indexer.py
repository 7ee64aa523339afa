"""Adds OpenAI streams, and turns of the dialogue API, to the `StreamSuffixIndex`.

Its logs are in other shards, and all turns with an equal message compete for one. So no turn waits
for the write, and a failed one is retried.
"""

import asyncio
from collections import deque
from collections.abc import Sequence

from stickymoe.dialogues.messages import TurnCall
from stickymoe.dialogues.openai_tenants import OpenAiTenants
from stickymoe.dialogues.prompt_log import compute_stream_digests
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.errors import RetryableError
from stickymoe.tasks import TaskSet, contain_failure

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

    def start_indexing(self, call: TurnCall, payloads: Sequence[bytes]) -> None:
        """The write continues if the turn is cancelled."""
        task = self._tasks.spawn_task(self._write_records(call, payloads))
        self._write_tasks.add(task)
        task.add_done_callback(self._write_tasks.discard)

    async def _write_records(self, call: TurnCall, payloads: Sequence[bytes]) -> None:
        tenant_name, _, dialogue_id = call.key.partition("/")
        if call.origin.request_id or await self._tenants.has_tenant(tenant_name):
            for digests in compute_stream_digests(call, payloads):
                await self._write_or_queue((tenant_name, digests, dialogue_id))
        if self._pending_records and (self._retry_task is None or self._retry_task.done()):
            self._retry_task = self._tasks.spawn_task(self._retry_pending_records())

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
