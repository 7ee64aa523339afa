"""One node's part in a recovery."""

from collections import defaultdict
from typing import Any, Protocol

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import ranges
from stickymoe.turn_log.core.messages import HeadPage, LogSuffix
from stickymoe.turn_log.core.metadata import create_first_metadata
from stickymoe.turn_log.core.records import Head, count_payload_bytes
from stickymoe.turn_log.core.recovery import messages
from stickymoe.turn_log.core.recovery.messages import BUCKETS_PER_SEGMENT, MAIN_FILE
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.core.store import DamagedEntriesError, Store


class Disk(Protocol):
    """The log files of one node."""

    @property
    def store(self) -> Store: ...

    def list_quarantined(self) -> list[str]: ...

    def list_unread_files(self) -> list[str]: ...

    def open_quarantined(self, name: str) -> Store:
        """Raises UnavailableError for a file that is missing or corrupt."""

    def delete_quarantined(self, name: str) -> None: ...

    def quarantine_store(self) -> None:
        """Replace `store` with an empty one, and restart the replica."""

    def restart_replica(self) -> None:
        """Replace the replica with one of a new incarnation, which ends every sync."""


def handle_request(name: str, disk: Disk, request: messages.RecoveryRequest[Any]) -> object:
    match request:
        case messages.ListFiles():
            return _summarize_disk(disk, request.end_period)
        case messages.ListFileHeads():
            return _list_heads(_open_file(disk, request.file_name), request)
        case messages.ReadLogs():
            return _read_logs(_open_file(disk, request.file_name), request)
        case messages.Freeze():
            _freeze_store(disk, request.attempt)
        case messages.Quarantine():
            return _quarantine_store(disk, request)
        case messages.WriteLogs():
            _write_logs(disk.store, request)
        case messages.Verify():
            _verify_store(disk.store, request)
        case messages.Commit():
            _commit_timeline(name, disk, request)
    return None


def _open_file(disk: Disk, file_name: str) -> Store:
    return disk.store if file_name == MAIN_FILE else disk.open_quarantined(file_name)


def _compute_segment_digests(store: Store) -> dict[int, int]:
    digests = defaultdict[int, int](int)
    for bucket_digests in store.digests.buckets.values():
        for bucket, digest in bucket_digests.items():
            digests[bucket // BUCKETS_PER_SEGMENT] ^= digest
    return dict(digests)


def _summarize_disk(disk: Disk, end_period: int) -> messages.DiskSummary:
    def summarize_file(file_name: str) -> messages.FileSummary:
        store = _open_file(disk, file_name)
        digests = _compute_segment_digests(store)
        fences = {} if store.metadata.origin_ids is None else store.fences
        tombstone_digests = store.compute_tombstone_digests(end_period)
        return messages.FileSummary(
            file_name, store.shard_map, store.metadata, digests, fences, tombstone_digests
        )

    return messages.DiskSummary(
        summarize_file(MAIN_FILE),
        list(map(summarize_file, disk.list_quarantined())),
        disk.list_unread_files(),
        disk.store.write_error,
    )


def _list_heads(store: Store, request: messages.ListFileHeads) -> HeadPage:
    end_bucket, after_key = (request.segment + 1) * BUCKETS_PER_SEGMENT, request.after_key or ""
    first_bucket = get_bucket(after_key) if after_key else end_bucket - BUCKETS_PER_SEGMENT
    heads: list[tuple[str, Head]] = []
    for bucket in filter(store.digests.get_bucket_digest, range(first_bucket, end_bucket)):
        limit = ranges.PAGE_HEAD_COUNT - len(heads)
        heads += store.list_heads(bucket, after_key if bucket == first_bucket else "", limit)
        if len(heads) == ranges.PAGE_HEAD_COUNT:
            return HeadPage(heads, is_last=False)
    return HeadPage(heads, is_last=True)


def _read_logs(store: Store, request: messages.ReadLogs) -> list[LogSuffix]:
    logs, byte_count = [], 0
    for key in request.keys:
        try:
            entries = store.get_entries(key, 0)
        except DamagedEntriesError:
            entries = store.list_intact_entries(key)
        byte_count += count_payload_bytes(entries)
        if not request.needs_payloads:
            entries = [replace(entry, payload=entry.payload[:1]) for entry in entries]
        logs.append(LogSuffix(key, store.get_head(key), 0, entries))
        if byte_count >= ranges.PAGE_BYTES:
            break
    return logs


def _check_attempt(store: Store, attempt: int) -> None:
    if attempt != store.metadata.attempt or not store.metadata.is_frozen(store.shard_map):
        raise UnavailableError(
            f"the log is no longer frozen for attempt={attempt}: another recovery has begun, "
            "or the file was replaced"
        )


def _freeze_store(disk: Disk, attempt: int) -> None:
    store = disk.store
    if attempt > max(store.metadata.attempt, store.shard_map.timeline):
        store.commit_metadata(replace(store.metadata, attempt=attempt))
        disk.restart_replica()
    _check_attempt(store, attempt)


def _quarantine_store(disk: Disk, request: messages.Quarantine) -> str:
    _check_attempt(disk.store, request.attempt)
    if set(request.known_names).issuperset(disk.list_quarantined()):
        disk.quarantine_store()
        _freeze_store(disk, request.attempt)
    return disk.list_quarantined()[-1]


def _write_logs(store: Store, request: messages.WriteLogs) -> None:
    _check_attempt(store, request.attempt)
    if not store.metadata.is_verified():
        for log in request.logs:
            store.put_head(log.key, log.head, log.entries)


def _verify_store(store: Store, request: messages.Verify) -> None:
    _check_attempt(store, request.attempt)
    digests = _compute_segment_digests(store)
    for segment, expected in request.segment_digests.items():
        if digests.get(segment, 0) != expected:
            raise UnavailableError(f"segment={segment} differs from the merge of all files")
    store.commit_metadata(replace(store.metadata, next_map=request.shard_map))


def _commit_timeline(name: str, disk: Disk, request: messages.Commit) -> None:
    """The write of the map ends the freeze, so it follows those that a voter depends on."""
    store = disk.store
    if store.shard_map.timeline != request.attempt:
        _check_attempt(store, request.attempt)
        if (shard_map := store.metadata.next_map) is None or not store.metadata.is_verified():
            raise UnavailableError(f"the log was not verified for attempt={request.attempt}")
        metadata = create_first_metadata(name, shard_map, store.directory_id)
        digests = store.metadata.original_digests
        if store.metadata.is_salvaged() and store.metadata.origin_ids is not None:
            digests = frozenset()  # The original has what the copy has lost.
        store.commit_fences({})
        store.commit_metadata(replace(metadata, next_map=shard_map, original_digests=digests))
        store.commit_shard_map(shard_map)
        disk.restart_replica()
        store.commit_metadata(replace(store.metadata, next_map=None))
    for file_name in request.merged_files:
        disk.delete_quarantined(file_name)
