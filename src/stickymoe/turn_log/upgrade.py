"""Copies a log of format 1 or 2 into a frozen file of today's format.

No other module knows those formats. Their pages are read as in a salvage, so the original is never
modified, and may be damaged or have an unfinished WAL.
"""

import shutil
import zlib
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.fences import Fences, FenceTable, Generation
from stickymoe.turn_log.core.marks import create_recovered_marks
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, Location, ReplicaSet, ShardMap
from stickymoe.turn_log.data_directory import (
    CORRUPT_FILE_NAME,
    ORIGINAL_FILE_PREFIX,
    compute_database_digest,
    list_numbered_files,
)
from stickymoe.turn_log.disk_reserve import (
    MAX_RESERVE_BYTES,
    MAX_WAL_BYTES,
    MIN_WAL_BYTES,
    PAGE_BYTES,
)
from stickymoe.turn_log.log_file import LogFile
from stickymoe.turn_log.log_identity import FORMAT_VERSION, LogIdentity, check_identity
from stickymoe.turn_log.salvage import RowIndex, copy_dialogue, read_identity
from stickymoe.turn_log.sqlite_database import translate_errors
from stickymoe.turn_log.sqlite_pages import MIN_LOCAL_BYTES, PageReader, open_pages
from stickymoe.turn_log.sqlite_store import SqliteStore

# Shared by all files of format 2, which have passed the check of their authority.
_BOUND_ORIGIN_ID = -1
_RECOVERY_EPOCH_INDEX = 6


def upgrade_log(directory: Path, identity: LogIdentity) -> bool:
    """Return whether the directory needed an upgrade. The caller must have locked it.

    Raises UsageError, and leaves the original in place, for a foreign file or a failing disk.
    """
    log_file = LogFile(directory, identity)
    try:
        with translate_errors():
            if (source_path := _find_source(log_file)) is None:
                return False
            with open_pages(source_path) as pages:
                _convert_pages(log_file, source_path, pages, identity)
    except UnavailableError as error:
        raise UsageError(f"cannot upgrade {log_file.path}: {error}") from None
    return True


def _find_source(log_file: LogFile) -> Path | None:
    """A node that finds an earlier format renames the file, and creates an empty one."""
    directory = log_file.path.parent
    corrupt_path = directory / CORRUPT_FILE_NAME
    if corrupt_path.exists() and log_file.has_earlier_format():
        identity = read_identity(corrupt_path)
        if identity is not None and identity.format_version < FORMAT_VERSION:
            raise UsageError(
                f"the salvage of {corrupt_path} was interrupted: start the node once with the "
                "release that began it"
            )
    log_file.classify_corrupt_file()
    if log_file.has_earlier_format():
        return log_file.path
    originals = list_numbered_files(directory, ORIGINAL_FILE_PREFIX)
    if not originals or log_file.list_quarantined():
        return None
    with closing(log_file.open_store()) as store:
        is_used = store.shard_map.shards or store.digests.shards or store.metadata.origin_ids
    return None if is_used else originals[-1]


def _convert_pages(
    log_file: LogFile, source_path: Path, pages: PageReader, identity: LogIdentity
) -> None:
    index = RowIndex(pages)
    for _ in index.scan_pages():
        pass
    shard_map, fences, origin_ids = _read_metadata(log_file.path, pages, index, identity)
    _check_free_space(source_path, len(index.entry_positions))
    with log_file.open_copy(used_bytes=0) as copy:
        intact_row_count, has_missing_entries = 0, False
        for key, head, position in _iterate_heads(pages, index):
            origin_ids.update((head.promised.incarnation, head.accepted.incarnation))
            entry_count = copy_dialogue(key, head, position, index, copy)
            intact_row_count += 1 + entry_count
            has_missing_entries |= entry_count < head.length
        _freeze_copy(
            copy, shard_map, fences, origin_ids - {0}, compute_database_digest(source_path)
        )
        row_count = len(index.head_positions) + len(index.entry_positions)
        if has_missing_entries or intact_row_count < row_count:
            log_file.report_damage("the upgrade has copied only the records that verify")
            copy.commit_metadata(copy.metadata.mark_salvaged())
        if source_path == log_file.path:
            log_file.rename_corrupt_file()
            log_file.classify_corrupt_file()
        log_file.rename_copy(copy)


def _check_free_space(source_path: Path, entry_count: int) -> None:
    file_bytes = source_path.stat().st_size + entry_count * (PAGE_BYTES + 2 * MIN_LOCAL_BYTES)
    usage = shutil.disk_usage(source_path)
    wal_bytes = max(min(2 * file_bytes, MAX_WAL_BYTES, usage.total // 4), MIN_WAL_BYTES)
    required_bytes = file_bytes + wal_bytes + min(file_bytes // 16, MAX_RESERVE_BYTES)
    if usage.free < required_bytes:
        raise UnavailableError(
            f"the copy needs {required_bytes} free bytes, but the disk has {usage.free}"
        )


def _read_metadata(
    path: Path, pages: PageReader, index: RowIndex, identity: LogIdentity
) -> tuple[ShardMap, FenceTable, set[int]]:
    """Return the file's map, its fences, and the incarnations in those."""
    shard_map, origin_ids = UNKNOWN_SHARD_MAP, set[int]()
    fences: FenceTable = {}
    for row in map(pages.read_row, index.metadata_positions):
        with suppress(zlib.error, msgspec.DecodeError):
            match row:
                case [str(authority_id), int(checksum)] if authority_id:
                    if checksum == zlib.crc32(authority_id.encode()):
                        check_identity(
                            path, LogIdentity(authority_id, identity.node_name), identity
                        )
                        origin_ids.add(_BOUND_ORIGIN_ID)
                case [bytes(encoded_identity), bytes(encoded_map)]:
                    _, _, model = (
                        zlib.decompress(encoded_identity).decode().partition("fingerprint=")
                    )
                    shard_map = _decode_shard_map(encoded_map, model)
                case [bytes(encoded)] if any(encoded):
                    fences = msgspec.msgpack.decode(zlib.decompress(encoded), type=FenceTable)
                    origin_ids.update(
                        fence.incarnation
                        for items in fences.values()
                        for node, fence in items.items()
                        if not node.startswith("#")
                    )
    return shard_map, fences, origin_ids


def _decode_shard_map(data: bytes, model: str) -> ShardMap:
    """Its last recovery epoch becomes the timeline, so a backup from before it is not current."""

    def decode_replicas(fields: list[Any]) -> ReplicaSet:
        fences = {node: Generation(*fence) for node, fence in dict(*fields[5:6]).items()}
        return msgspec.structs.replace(msgspec.convert(fields[:4], ReplicaSet), fences=fences)

    cluster_id, version, locations, shards, *_ = msgspec.msgpack.decode(zlib.decompress(data))
    epochs = [sum(fields[_RECOVERY_EPOCH_INDEX:][:1]) for fields in shards.values()]
    return ShardMap(
        cluster_id,
        version,
        msgspec.convert(locations, dict[str, Location]),
        {shard: decode_replicas(fields) for shard, fields in shards.items()},
        timeline=max(epochs, default=0),
        released_model=model,
    )


def _iterate_heads(pages: PageReader, index: RowIndex) -> Iterator[tuple[str, Head, int]]:
    """A deletion counts as made in period 0, which begins with the upgrade."""
    for position in index.head_positions:
        match pages.read_row(position):
            case [_, _, str(key), bytes(data), checksum]:
                if (
                    checksum
                    == xxh3_64_intdigest(msgspec.msgpack.encode((key, msgspec.Raw(data)))) >> 1
                ):
                    yield key, msgspec.msgpack.decode(data, type=Head), position


def _freeze_copy(
    copy: SqliteStore,
    shard_map: ShardMap,
    fences: FenceTable,
    origin_ids: set[int],
    original_digest: bytes,
) -> None:
    """The copy keeps the fences, with which a recovery recognizes the old files of other nodes."""
    shards = [
        shard
        for shard, replicas in shard_map.shards.items()
        if copy.identity.node_name in replicas.sources and _has_caught_up(fences.get(shard, {}))
    ]
    copy.commit_shard_map(shard_map)
    copy.commit_fences(fences)
    copy.commit_metadata(
        ReplicaMetadata(
            marks=create_recovered_marks(copy.directory_id, shards),
            attempt=shard_map.timeline + 1,
            origin_ids=frozenset(origin_ids),
            original_digests=frozenset([original_digest]),
        )
    )


def _has_caught_up(fences: Fences) -> bool:
    """Format 2 stores among a shard's fences whether the replica has caught up in its directory."""
    return not any(
        name.startswith("#withheld:") or (name.startswith("#directory:") and name[-2:] != ":3")
        for name in fences
    )
