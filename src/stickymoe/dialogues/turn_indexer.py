"""Indexes the turns of the dialogue API, whose histories a client may resend to the OpenAI API.

Such a turn needs only its own shard, so a record that cannot be written is retried afterwards.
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

MAX_INDEX_WAIT_S = 1.0
RETRY_INTERVAL_S = 1.0
MAX_PENDING_RECORDS = 10_000

# A tenant's name, a prompt's digests and a dialogue id.
_Record = tuple[str, list[bytes], str]


class TurnIndexer:
    def __init__(self, tenants: OpenAiTenants, suffixes: StreamSuffixIndex, tasks: TaskSet) -> None:
        self._tenants = tenants
        self._suffixes = suffixes
        self._tasks = tasks
        self._pending_records = deque[_Record](maxlen=MAX_PENDING_RECORDS)
        self._retry_task: asyncio.Task[None] | None = None

    async def index_turn(self, call: TurnCall, payloads: Sequence[bytes]) -> None:
        """Wait up to `MAX_INDEX_WAIT_S`. The write continues after that, or a cancellation."""
        task = self._tasks.spawn_task(self._write_records(call, payloads))
        await asyncio.wait([task], timeout=MAX_INDEX_WAIT_S)

    async def _write_records(self, call: TurnCall, payloads: Sequence[bytes]) -> None:
        tenant_name, _, dialogue_id = call.key.partition("/")
        if await self._tenants.has_tenant(tenant_name):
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
