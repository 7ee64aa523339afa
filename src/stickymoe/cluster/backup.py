"""Copies a running cluster's dialogues to a backup file, and from one into an empty cluster."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from stickymoe.client import ClusterClient, ConnectionFailedError, NodeClient, create_session
from stickymoe.cluster.backup_file import BackupReader, BackupTotals, create_backup_file
from stickymoe.config.cluster_file import ClusterFile
from stickymoe.dialogues.storage import backup_schema
from stickymoe.dialogues.storage.backup_schema import (
    BackupHeader,
    BackupIdentity,
    BatchFragment,
    ExportPage,
    ExportRequest,
    LogDescription,
    RestoreRequest,
    SavedDialogue,
)
from stickymoe.errors import ServiceError, UsageError

T = TypeVar("T")

MAX_WORKER_COUNT = 32
RETRY_TIMEOUT_S = 60.0
# For the rate limit, a listing counts as this many dialogues, and so many bytes count as one.
DIALOGUES_PER_LISTING = 2
BYTES_PER_DIALOGUE = 16 << 10
BATCH_BYTES = 1 << 20
BATCH_SLOT_COUNT = 512
# In base64, a fragment must fit in a request body.
FRAGMENT_BYTES = 2 << 20


class BackupClient(ClusterClient):
    """Each call is idempotent, and is retried at other nodes."""

    async def describe_log(self) -> LogDescription:
        return await self._call_with_retries(
            lambda node: node.request_json("GET", backup_schema.DESCRIBE_PATH, LogDescription)
        )

    async def post_request(self, path: str, body: object, response_type: type[T]) -> T:
        return await self._call_with_retries(
            lambda node: node.request_json("POST", path, response_type, body)
        )

    async def export_shard(self, timeline: int, shard: int) -> AsyncIterator[ExportPage]:
        after_key = None
        while True:
            request = ExportRequest(timeline, shard, after_key)
            page = await self.post_request(backup_schema.EXPORT_PATH, request, ExportPage)
            yield page
            if (after_key := page.next_after_key) is None:
                return

    async def import_batch(self, request: RestoreRequest, dialogues: list[SavedDialogue]) -> None:
        data = msgspec.msgpack.encode(dialogues)

        async def send_fragments(node: NodeClient) -> None:
            batch_id = secrets.token_hex(8)
            for offset in range(0, len(data), FRAGMENT_BYTES):
                end = offset + FRAGMENT_BYTES
                body = BatchFragment(request, batch_id, offset, data[offset:end], end >= len(data))
                await node.request_json("POST", backup_schema.IMPORT_PATH, dict, body)

        await self._call_with_retries(send_fragments)


async def back_up_cluster(
    cluster: ClusterFile, path: Path, rate: float, on_progress: Callable[[BackupTotals], object]
) -> BackupTotals:
    """Read at most `rate` dialogues a second through each node. Raises UsageError."""
    totals = BackupTotals()
    async with _connect_clients(cluster, "No backup was written") as clients:
        log = await clients[0].describe_log()
        if log.is_restoring:
            raise UsageError("the cluster has an unfinished restore: run `stickymoe restore` again")

        async def save_shard(client: BackupClient, shard: int) -> None:
            start_s = time.monotonic()
            async for page in client.export_shard(log.timeline, shard):
                for dialogue in page.dialogues:
                    write_dialogue(dialogue)
                    totals.add_dialogue(dialogue)
                on_progress(totals)
                byte_count = sum(dialogue.byte_count for dialogue in page.dialogues)
                cost = DIALOGUES_PER_LISTING + page.key_count + byte_count / BYTES_PER_DIALOGUE
                await asyncio.sleep(start_s + cost / rate - time.monotonic())
                start_s = time.monotonic()

        with create_backup_file(path, log.header) as write_dialogue:
            await _distribute_items(clients, save_shard, range(log.shard_count))
    return totals


async def restore_cluster(
    cluster: ClusterFile, path: Path, on_progress: Callable[[BackupTotals], object]
) -> tuple[BackupHeader, BackupTotals]:
    """Raises UsageError, before any write if the file or the cluster is unsuitable."""
    totals = BackupTotals()

    async def import_batch(client: BackupClient, dialogues: list[SavedDialogue]) -> None:
        await client.import_batch(request, dialogues)
        for dialogue in dialogues:
            totals.add_dialogue(dialogue)
        on_progress(totals)

    with path.open("rb") as file:
        reader = BackupReader(file)
        for _ in reader.read_dialogues():
            pass
        header = reader.header
        backup = BackupIdentity(reader.get_checksum(), header.released_model)
        async with _connect_clients(cluster, "Nothing was written") as clients:
            log = await clients[0].describe_log()
            await _check_target(clients, log, header, backup)
        request = RestoreRequest(log.timeline, backup)
        async with _connect_clients(cluster, "The restore is unfinished") as clients:
            await clients[0].post_request(backup_schema.BEGIN_RESTORE_PATH, request, dict)
            reader = BackupReader(file)
            await _distribute_items(clients, import_batch, _split_batches(reader.read_dialogues()))
            if reader.get_checksum() != backup.checksum:
                raise UsageError(f"{path} changed during the restore")
            await clients[0].post_request(backup_schema.FINISH_RESTORE_PATH, request, dict)
    return header, totals


async def _check_target(
    clients: list[BackupClient], log: LogDescription, header: BackupHeader, backup: BackupIdentity
) -> None:
    async def check_shard(client: BackupClient, shard: int) -> None:
        async for page in client.export_shard(log.timeline, shard):
            if dialogues := page.dialogues:
                kind = "dialogue" if dialogues[0].payloads else "the tombstone of dialogue"
                raise UsageError(f"the cluster is not empty: it has {kind} {dialogues[0].key!r}")

    if header.model_fingerprint != log.header.model_fingerprint:
        raise UsageError(
            f"the backup is of model {_describe_model(header)}, "
            f"but the cluster runs {_describe_model(log.header)}"
        )
    first_fingerprint = header.first_model_fingerprint or header.model_fingerprint
    if header.released_model and first_fingerprint != (
        log.header.first_model_fingerprint or log.header.model_fingerprint
    ):
        raise UsageError(
            f"the backup has upgraded turns of the model with fingerprint {first_fingerprint[:8]}: "
            "create the cluster with that model, and then change it with --change-model"
        )
    if log.restored_checksum is None:
        await _distribute_items(clients, check_shard, range(log.shard_count))
    elif log.restored_checksum != backup.checksum:
        raise UsageError("the cluster is not empty: another backup has been restored into it")
    elif not log.is_restoring:
        raise UsageError("the cluster is not empty: the restore of this backup has finished")


def _describe_model(header: BackupHeader) -> str:
    return f"{header.model_name} (fingerprint {header.model_fingerprint[:8]})"


def _split_batches(dialogues: Iterable[SavedDialogue]) -> Iterator[list[SavedDialogue]]:
    batch, byte_count, slot_count = [], 0, 0
    for dialogue in dialogues:
        batch.append(dialogue)
        byte_count += dialogue.byte_count
        slot_count += len(dialogue.payloads) + 1
        if byte_count >= BATCH_BYTES or slot_count >= BATCH_SLOT_COUNT:
            yield batch
            batch, byte_count, slot_count = [], 0, 0
    if batch:
        yield batch


async def _distribute_items(
    clients: list[BackupClient],
    process_item: Callable[[BackupClient, T], Awaitable[None]],
    items: Iterable[T],
) -> None:
    """Each client processes one item at a time. The first error cancels the others."""
    iterator = iter(items)

    async def run_worker(client: BackupClient) -> None:
        for item in iterator:
            await process_item(client, item)

    try:
        async with asyncio.TaskGroup() as tasks:
            for client in clients:
                tasks.create_task(run_worker(client))
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


@contextlib.asynccontextmanager
async def _connect_clients(
    cluster: ClusterFile, failure_outcome: str
) -> AsyncIterator[list[BackupClient]]:
    """Yield clients that begin at different nodes, and convert their errors to UsageError."""
    urls = [node.url for node in cluster.nodes]
    count = min(len(urls), MAX_WORKER_COUNT)
    offsets = [index * len(urls) // count for index in range(count)]
    async with create_session() as session:
        try:
            yield [
                BackupClient(
                    session, urls[offset:] + urls[:offset], cluster.admin_key, RETRY_TIMEOUT_S
                )
                for offset in offsets
            ]
        except (ServiceError, ConnectionFailedError) as error:
            raise UsageError(f"{error}. {failure_outcome}") from None
