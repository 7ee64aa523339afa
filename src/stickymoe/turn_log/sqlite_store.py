"""The replica's store on SQLite, with checksums on every record."""

import math
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import count, starmap
from operator import ne
from pathlib import Path

import msgspec

from stickymoe.turn_log.core.key_ranges import is_range_start
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    ROOT_DIGEST,
    Entry,
    Head,
    compute_head_checksum,
    create_entry,
    is_valid_chain,
)
from stickymoe.turn_log.core.shard_map import (
    SHARD_MAP_KEY,
    get_bucket,
)
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.digest_tables import DIGEST_SCHEMA, compute_key_hash
from stickymoe.turn_log.directory_id import read_directory_id
from stickymoe.turn_log.disk_reserve import PAGE_BYTES, ReserveFloor
from stickymoe.turn_log.head_table import IS_TOMBSTONE, RECORD_KEY_MARKER, HeadTable, decode_head
from stickymoe.turn_log.log_identity import LogIdentity
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_pages import MIN_LOCAL_BYTES, OVERFLOW_PAGE_BYTES

MAX_ENTRY_COUNT = 1 << 16

# A payload with more wrong bytes than this may have been read from the pages of another row.
_MAX_FLIPPED_BYTES = 8

_SELECT_TOMBSTONES = "SELECT id FROM entries INDEXED BY tombstones WHERE length(payload) = 0"
# Only the entries of dialogues have padding.
_IS_FIRST_TURN = f"entries.id % {MAX_ENTRY_COUNT} = 0 AND length(padding) > 0"
# entries.id is heads.id * MAX_ENTRY_COUNT + the slot index, so a log is one range of rows.
_SCHEMA = f"""
CREATE TABLE heads (
    id INTEGER PRIMARY KEY, bucket INTEGER, key TEXT, head BLOB, checksum INTEGER,
    UNIQUE (bucket, key)
);
CREATE TABLE entries (
    id INTEGER PRIMARY KEY, parent_digest BLOB, digest BLOB, padding BLOB, payload BLOB
);
CREATE INDEX tombstones ON entries (id) WHERE length(payload) = 0;
CREATE INDEX first_turns ON entries (id) WHERE {_IS_FIRST_TURN};
CREATE INDEX purges ON heads (head) WHERE {IS_TOMBSTONE};
{DIGEST_SCHEMA}
"""


class SqliteStore(HeadTable):
    """Implements core.store.Store."""

    def __init__(self, path: Path) -> None:
        self.directory_id = read_directory_id(path.parent)
        super().__init__(path)
        # Saves `put_head` a query. Each statement takes the GIL from the event loop again.
        self._last_lookup: dict[str, tuple[int | None, Head]] = {}
        self.has_checked_page_references = False
        self.damaged_keys: set[str] = set()
        self.damaged_shards: set[int] = set()  # Those in which the scrubber found damaged heads.
        self.tombstoned_keys: set[str] = set()  # Seen with a last entry that is a tombstone.
        # A copy in progress adds the buckets whose changes it needs, and removes the copied keys.
        self.uncopied_keys: dict[int, set[str]] = {}
        self.uncopied_erasures: set[str] = set()
        self.on_purge: Callable[[str], None] = lambda key: None
        self.on_write: Callable[[tuple[str, Head]], None] = lambda item: None

    def load_metadata(self, expected: LogIdentity) -> None:
        """Create or identify the file. Raises UsageError for a foreign one."""
        self._load_tables(expected, _SCHEMA)
        self._load_digests()
        [(last_id,)] = self.connection.execute("SELECT coalesce(max(id), 0) FROM heads").fetchall()
        self._head_ids = count(msgspec.convert(last_id, int) + 1)

    def has_intact_tombstone_index(self) -> bool:
        return all(
            self.connection.execute(
                "SELECT length(payload) FROM entries WHERE id = ?", row
            ).fetchall()
            == [(0,)]
            for row in self.connection.execute(_SELECT_TOMBSTONES).fetchall()
        )

    def load_tombstoned_keys(self) -> None:
        rows = self.connection.execute(
            f"SELECT key FROM heads WHERE id IN (SELECT id / ? FROM ({_SELECT_TOMBSTONES}))",
            (MAX_ENTRY_COUNT,),
        )
        self.tombstoned_keys.update(key for (key,) in rows)

    def get_head(self, key: str) -> Head:
        self._last_lookup = {key: (found := self._find_head(key))}
        return EMPTY_HEAD if found[1].is_expired(self.shard_map.first_period) else found[1]

    def list_dialogue_keys(self, after_id: int, limit: int) -> list[tuple[int, str]]:
        """Like `list_keys`, without reading index records or keys that have no entries."""
        return self.connection.execute(
            "SELECT heads.id, key FROM entries INDEXED BY first_turns "
            f"CROSS JOIN heads ON heads.id = entries.id / {MAX_ENTRY_COUNT} "
            f"WHERE {_IS_FIRST_TURN} AND entries.id > ? AND typeof(key) = 'text' "
            "ORDER BY entries.id LIMIT ?",
            (after_id * MAX_ENTRY_COUNT, limit),
        ).fetchall()

    def list_unused_heads(
        self, after_id: int, row_count: int, ignored_prefix: bytes
    ) -> tuple[dict[str, Head], int | None]:
        """Return some of the next `row_count` heads, and the `after_id` of later ones.

        Those are not purged, and have no last entry unless it begins with `ignored_prefix`.
        """
        [(last_id,)] = self.connection.execute(
            "SELECT max(id) FROM (SELECT id FROM heads WHERE id > ? ORDER BY id LIMIT ?)",
            (after_id, row_count),
        ).fetchall()
        rows = self.connection.execute(
            f"SELECT key, head, checksum FROM heads WHERE id > ? AND id <= ? "
            f"AND NOT ({IS_TOMBSTONE}) AND coalesce(("
            "SELECT substr(payload, 1, ?) = ? FROM entries "
            f"WHERE entries.id >= heads.id * {MAX_ENTRY_COUNT} "
            f"AND entries.id < (heads.id + 1) * {MAX_ENTRY_COUNT} ORDER BY entries.id DESC LIMIT 1"
            "), true)",
            (after_id, last_id, len(ignored_prefix), ignored_prefix),
        )
        return dict(starmap(decode_head, rows.fetchall())), last_id

    def erase_expired_keys(self, limit: int) -> bool:
        keys = self._list_expired_keys(limit)
        for key in keys:
            if not self._find_head(key)[1].is_expired(self.shard_map.first_period):
                raise CorruptLogError("index purges names a head that has not expired")
            self.put_head(key, EMPTY_HEAD)
        if keys and not self._list_expired_keys(1):
            self._delete_empty_digests()
        return len(keys) == limit

    def roll_back(self) -> None:
        self._last_lookup = {}
        super().roll_back()

    def get_entries(self, key: str, start_index: int, max_bytes: float = math.inf) -> list[Entry]:
        """Stop after the entry at which the payloads reach `max_bytes`."""
        head_id, head = self._find_head(key)
        if head_id is None or start_index >= head.length:
            return []
        first_id = head_id * MAX_ENTRY_COUNT
        with self._record_damage(key):
            rows = self.connection.execute(
                "SELECT parent_digest, digest, payload FROM entries WHERE id >= ? AND id < ? "
                "ORDER BY id",
                (first_id + start_index, first_id + head.length),
            )
            entries, is_at_limit = _decode_entries(rows, max_bytes)
            is_complete = start_index + len(entries) == head.length
            digest = entries[-1].digest if is_at_limit and not is_complete else head.digest
            if not ((is_complete or is_at_limit) and is_valid_chain(entries, digest)):
                raise CorruptLogError(f"the entries of head id={head_id} do not match its digest")
        if not entries[-1].payload:
            self.tombstoned_keys.add(key)
        return entries

    def list_intact_entries(self, key: str) -> list[Entry]:
        head_id, head = self._find_head(key)
        entries = (self._read_entry(head_id or 0, index) for index in range(head.length))
        return [entry for entry in entries if entry and is_valid_chain([entry], entry.digest)]

    def _read_entry(self, head_id: int, index: int) -> Entry | None:
        """Return None if the row is missing or unreadable. The entry is not verified."""
        with suppress(CorruptLogError), translate_errors():
            rows = self.connection.execute(
                "SELECT parent_digest, digest, payload FROM entries WHERE id = ?",
                (head_id * MAX_ENTRY_COUNT + index,),
            )
            return msgspec.convert(rows.fetchone(), Entry)
        return None

    @contextmanager
    def _record_damage(self, key: str) -> Iterator[None]:
        try:
            with translate_errors():
                yield
        except CorruptLogError as error:
            self.damaged_keys.add(key)
            raise DamagedEntriesError(f"turn log entries are damaged: {error}") from error

    def put_head(self, key: str, head: Head, last_entries: Sequence[Entry] = ()) -> None:
        if head.is_purged:
            self.on_purge(key)
        if last_entries and not last_entries[-1].payload:
            self.tombstoned_keys.add(key)
        byte_count = sum(map(_estimate_stored_bytes, last_entries))
        can_commit, orphaned_id = head != EMPTY_HEAD, None
        if can_commit and self._uncommitted_bytes > self.reserve.checkpoint_bytes:
            self.commit()  # A larger transaction could exceed the allocated WAL.
        with self._write_rows(byte_count, self._select_floor(key, last_entries)):
            if key in self.damaged_keys and len(last_entries) == head.length:
                orphaned_id, old_head = self._find_head(key)
                self._orphan_entries(key)
            self._replace_head(key, head, last_entries)
        self.on_write((key, head))
        if can_commit and orphaned_id is not None:
            self._erase_orphaned_entries(orphaned_id, old_head.length, last_entries)

    def _select_floor(self, key: str, entries: Sequence[Entry]) -> ReserveFloor:
        if key.startswith(SHARD_MAP_KEY):
            return ReserveFloor.ESSENTIAL
        if any(entry.payload for entry in entries):
            return ReserveFloor.PAYLOAD
        head_id, _ = self._last_lookup.get(key) or self._find_head(key)
        return ReserveFloor.NEW_KEY if head_id is None else ReserveFloor.ESSENTIAL

    def _replace_head(self, key: str, head: Head, last_entries: Sequence[Entry]) -> None:
        lookup, self._last_lookup = self._last_lookup, {}
        head_id, old_head = lookup.get(key) or self._find_head(key)
        bucket, old_checksum = get_bucket(key), 0
        if bucket in self.uncopied_keys:
            self.uncopied_keys[bucket].add(key)
            if old_head.length and not head.length:
                self.uncopied_erasures.add(key)
        if head_id is not None:
            old_checksum = compute_head_checksum(key, old_head)
            self._toggle_checksum(bucket, old_head, old_checksum)
        if head != EMPTY_HEAD:
            head_id = self._write_head(head_id, bucket, key, head, old_checksum)
        elif head_id is not None:
            self.connection.execute("DELETE FROM heads WHERE id = ?", (head_id,))
            self._remove_key(bucket, key, old_checksum)
        if head_id is not None:
            start_index = head.length - len(last_entries)
            with self._record_damage(key):
                self._replace_entries(key, head_id, start_index, old_head, last_entries)
        if head.is_purged and old_head.length:
            self._move_to_last_row(key)  # For the order of `list_purges`.

    def _write_head(
        self, head_id: int | None, bucket: int, key: str, head: Head, old_checksum: int
    ) -> int:
        """Return the id of the row, which is a new one if `head_id` is None."""
        checksum, new_hash = compute_head_checksum(key, head), None
        if head_id is None:
            head_id, new_hash = next(self._head_ids), compute_key_hash(key)
            if is_range_start(key):
                self._split_range(bucket, key)
        self._toggle_checksum(bucket, head, checksum)
        row = head_id, bucket, key, msgspec.msgpack.encode(head), checksum
        self.connection.execute(
            "INSERT INTO head_writes VALUES (?, ?, ?, ?, ?, ?, ?)",
            (*row, new_hash, checksum ^ old_checksum),
        )
        return head_id

    def _move_to_last_row(self, key: str) -> None:
        self._last_lookup = {}
        self.connection.execute(
            "UPDATE heads SET id = ? WHERE bucket = ? AND key = ?",
            (next(self._head_ids), get_bucket(key), key),
        )

    def _orphan_entries(self, key: str) -> None:
        """Move `key` to an unused range of rows.

        Deleting damaged rows would follow their page pointers, and fail or free other rows' pages.
        """
        self._move_to_last_row(key)
        self.connection.execute("PRAGMA user_version = 1")
        self.has_orphaned_entries = True
        self.damaged_keys.remove(key)
        self._undo_actions.append(partial(self.damaged_keys.add, key))

    def _erase_orphaned_entries(self, head_id: int, length: int, restored: Sequence[Entry]) -> None:
        """Delete the rows whose payloads prove their page pointers. A copy removes the others."""
        self.commit()
        entry_ids = [
            head_id * MAX_ENTRY_COUNT + index
            for index in range(length)
            if self._has_intact_pointers(head_id, index, restored)
        ]
        try:
            with self._write_rows():
                for entry_id in entry_ids:
                    self._delete_entries(entry_id, entry_id + 1)
            self.commit()
        except CorruptLogError:
            self.roll_back()

    def _has_intact_pointers(self, head_id: int, index: int, restored: Sequence[Entry]) -> bool:
        if (entry := self._read_entry(head_id, index)) is None:
            return False
        return entry == create_entry(entry.parent_digest, entry.payload) or (
            index < len(restored)
            and len(entry.payload) == len(restored[index].payload)
            and sum(map(ne, entry.payload, restored[index].payload)) <= _MAX_FLIPPED_BYTES
        )

    def _replace_entries(
        self, key: str, head_id: int, start_index: int, old_head: Head, entries: Sequence[Entry]
    ) -> None:
        first_id = head_id * MAX_ENTRY_COUNT
        if start_index < old_head.length:
            self._delete_entries(first_id + start_index, first_id + MAX_ENTRY_COUNT)
        for entry_id, entry in enumerate(entries, first_id + start_index):
            padding = _count_padding(key, entry)
            self.connection.execute(
                "INSERT INTO entries VALUES (?, ?, ?, zeroblob(?), ?)",
                (entry_id, entry.parent_digest, entry.digest, padding, entry.payload),
            )

    def _delete_entries(self, start_id: int, end_id: int) -> None:
        self._wal_has_erased_entries = True
        used_bytes = self.reserve.count_used_bytes()
        self.connection.execute("DELETE FROM entries WHERE id >= ? AND id < ?", (start_id, end_id))
        self._uncommitted_bytes += used_bytes - self.reserve.count_used_bytes()


def _decode_entries(rows: sqlite3.Cursor, max_bytes: float) -> tuple[list[Entry], bool]:
    """Return the leading entries of `rows`, and whether their payloads reached `max_bytes`."""
    entries, byte_count = [], 0
    with closing(rows):
        for row in rows:
            entries.append(msgspec.convert(row, Entry))
            byte_count += len(entries[-1].payload)
            if byte_count >= max_bytes:
                return entries, True
    return entries, False


def _estimate_stored_bytes(entry: Entry) -> int:
    return math.ceil(len(entry.payload) / OVERFLOW_PAGE_BYTES) * PAGE_BYTES + 2 * MIN_LOCAL_BYTES


def _count_padding(key: str, entry: Entry) -> int:
    """Return the number of padding bytes that put the whole payload on overflow pages.

    SQLite zeroes those pages on deletion and never moves them. It does move the part of a row
    that is on a b-tree page, and leaves old copies behind even with `secure_delete`
    (journal/turn-log-storage.md). Index records and shard maps have no text to erase.
    """
    if RECORD_KEY_MARKER in key:
        return 0
    return -len(entry.payload) % OVERFLOW_PAGE_BYTES + MIN_LOCAL_BYTES - 2 * len(ROOT_DIGEST)
