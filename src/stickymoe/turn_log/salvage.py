"""Copies every record of a damaged log file that still verifies."""

import zlib
from array import array
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from stickymoe.turn_log.core.acceptor import merge_suffix
from stickymoe.turn_log.core.messages import LogSuffix
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.records import ROOT_DIGEST, Entry, Head, create_entry, link_entries
from stickymoe.turn_log.core.shard_map import decode_shard_map
from stickymoe.turn_log.head_table import decode_head
from stickymoe.turn_log.log_identity import LogIdentity, decode_identity
from stickymoe.turn_log.metadata_tables import decode_fences, decode_metadata
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_pages import PageReader, Row, open_pages
from stickymoe.turn_log.sqlite_store import MAX_ENTRY_COUNT, SqliteStore

_DIGEST_PREFIX_BYTES = 7


def read_identity(path: Path) -> LogIdentity | None:
    """Return None if no page identifies the file as a log. Raises OSError for any failed read."""
    with open_pages(path) as pages:
        for page_number in range(1, pages.page_count + 1):
            for position, prefix in pages.list_row_prefixes(page_number):
                match pages.read_row(position) if len(prefix) == 2 else None:
                    case [bytes(identity), bytes()]:
                        with suppress(zlib.error):
                            return decode_identity(identity)
    return None


def copy_intact_records(pages: PageReader, destination: SqliteStore) -> Iterator[bool | None]:
    """Yield None after each page, and whether it verifies after each head.

    Raises OSError for any failed read.
    """
    index = RowIndex(pages)
    yield from index.scan_pages()
    for row in map(pages.read_row, index.metadata_positions):
        _copy_metadata(row, destination)
        yield None
    for position in index.head_positions:
        if decoded := _decode_intact_head(pages.read_row(position)):
            copy_dialogue(*decoded, position, index, destination)
        yield decoded is not None
    destination.commit()


class RowIndex:
    """The position of every row. Column types tell the tables apart, and digests link entries."""

    def __init__(self, pages: PageReader) -> None:
        self.head_positions, self.metadata_positions = array("q"), array("q")
        self._pages = pages
        self.entry_positions = array("q")

    def scan_pages(self) -> Iterator[None]:
        digest_prefixes = array("q")
        for page_number in range(1, self._pages.page_count + 1):
            for position, row in self._pages.list_row_prefixes(page_number):
                match row:
                    case [_, _, str(), bytes(), _]:
                        self.head_positions.append(position)
                    case [_, _, bytes(digest), _, _]:
                        self.entry_positions.append(position)
                        digest_prefixes.append(_get_digest_prefix(digest))
                    case [_] | [_, _]:
                        self.metadata_positions.append(position)
            yield
        self._digest_prefixes = np.asarray(digest_prefixes)
        self._entry_order = self._digest_prefixes.argsort()

    def read_intact_prefix(self, head: Head, head_position: int) -> list[Entry]:
        """Return the entries of `head` that precede its first damaged one."""
        entries: list[Entry] = []
        digest = head.digest
        for _ in range(head.length):
            entry = None
            for entry in self._iterate_entries(digest):
                if entry == create_entry(entry.parent_digest, entry.payload):
                    entries.append(entry)
                    break
            else:
                entries.clear()
            if entry is None:
                break
            digest = entry.parent_digest
        if digest == ROOT_DIGEST:
            return entries[::-1]
        return self._read_leading_rows(head_position)[: head.decided_length]

    @cached_property
    def _entry_row_ids(self) -> NDArray[np.int64]:
        return np.fromiter(map(self._pages.read_row_id, self.entry_positions), np.int64)

    def _read_leading_rows(self, head_position: int) -> list[Entry]:
        """A missing row or a damaged digest breaks the links, but row ids still name the log."""
        head_id, entries = self._pages.read_row_id(head_position), []
        for entry_index in np.flatnonzero(self._entry_row_ids // MAX_ENTRY_COUNT == head_id):
            match self._pages.read_row(self.entry_positions[entry_index]):
                case [_, bytes(parent_digest), digest, _, bytes(payload)]:
                    if (entry := create_entry(parent_digest, payload)).digest == digest:
                        entries.append(entry)
        is_ambiguous = len({entry.parent_digest for entry in entries}) < len(set(entries))
        return [] if is_ambiguous else link_entries(entries)

    def _iterate_entries(self, digest: bytes) -> Iterator[Entry]:
        """Logs that begin with equal payloads have equal entries."""
        prefix = _get_digest_prefix(digest)
        bounds = self._digest_prefixes.searchsorted([prefix, prefix + 1], sorter=self._entry_order)
        for entry_index in self._entry_order[slice(*bounds)]:
            match self._pages.read_row(self.entry_positions[entry_index]):
                case [_, bytes(parent_digest), stored, _, bytes(payload)] if stored == digest:
                    yield Entry(parent_digest, digest, payload)


def _get_digest_prefix(digest: bytes) -> int:
    return int.from_bytes(digest[:_DIGEST_PREFIX_BYTES])


def _copy_metadata(row: Row, destination: SqliteStore) -> None:
    with suppress(zlib.error, msgspec.DecodeError):
        match row:
            case [bytes(), bytes(encoded_map)]:
                shard_map = decode_shard_map(encoded_map)
                if shard_map.version >= destination.shard_map.version:
                    destination.commit_shard_map(shard_map)
            case [bytes(encoded_fences)] if not destination.fences:
                destination.commit_fences(decode_fences(encoded_fences))
            case [int(), bytes(metadata)] if destination.metadata == ReplicaMetadata():
                destination.commit_metadata(decode_metadata(metadata))


def _decode_intact_head(row: Row) -> tuple[str, Head] | None:
    with suppress(CorruptLogError), translate_errors():
        return decode_head(*row[2:])
    return None


def copy_dialogue(
    key: str, head: Head, head_position: int, index: RowIndex, destination: SqliteStore
) -> int:
    """Return the count of intact entries.

    A shortened log has only decided entries, which are valid under any ballot.
    """
    if head.is_expired(destination.shard_map.first_period):
        return 0
    entries = index.read_intact_prefix(head, head_position)
    if len(entries) < head.length:
        if not entries:
            return 0
        head = replace(head, length=len(entries), digest=entries[-1].digest)
    merge_suffix(destination, LogSuffix(key, head, 0, entries))
    return len(entries)
