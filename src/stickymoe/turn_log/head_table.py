"""Reads the heads of a log file, and verifies them with digests and hashes in memory."""

import math
from collections.abc import Iterator, Sequence
from functools import partial, reduce
from itertools import starmap
from operator import xor
from pathlib import Path

import msgspec

from stickymoe.turn_log.core.key_ranges import KeyRange, is_range_start
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    PURGED_HEAD,
    Head,
    compute_head_checksum,
)
from stickymoe.turn_log.core.shard_map import (
    get_bucket,
)
from stickymoe.turn_log.key_hashes import KeyHashes
from stickymoe.turn_log.metadata_tables import MetadataTables
from stickymoe.turn_log.row_id_set import RowIdSet
from stickymoe.turn_log.sqlite_database import CorruptLogError

_KEYS_PER_QUERY = 256
# Occurs in the keys of index records and of the shard map, and in no dialogue's.
RECORD_KEY_MARKER = "#"
# A blob sorts after all text, so a NULL end_key is unbounded.
_IN_KEY_RANGE = "bucket = ? AND key >= ? AND key < coalesce(?, x'')"
_PURGED_PREFIX = msgspec.msgpack.encode(PURGED_HEAD)[:-1]  # Without `deletion_time_s`.
_HEAD_DECODER = msgspec.msgpack.Decoder(Head)


class HeadTable(MetadataTables):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.key_hashes = KeyHashes()
        self.dialogue_row_ids = RowIdSet()  # The heads of the dialogues that have entries.

    def load_digests(self) -> None:
        """Verify every head and its index entry, so that a later lookup cannot miss a key."""
        if self.connection.execute("PRAGMA integrity_check(heads)").fetchall() != [("ok",)]:
            raise CorruptLogError("table heads failed SQLite's integrity check")
        for bucket, key in self.connection.execute("SELECT bucket, key FROM heads"):
            if isinstance(bucket, int) and isinstance(key, str) and is_range_start(key):
                self.digests.split_range(bucket, key, 0)
        for head_id, bucket, *row in self.connection.execute(
            "SELECT id, bucket, key, head, checksum FROM heads"
        ):
            key, head = decode_head(*row)
            if not isinstance(head_id, int):
                raise CorruptLogError("the schema of table heads is damaged")
            if bucket != get_bucket(key):
                raise CorruptLogError(f"bucket={bucket} holds a key of another bucket")
            self.digests.toggle_checksum(bucket, key, row[-1])
            self.key_hashes.add_key(bucket, key)
            if head.length and RECORD_KEY_MARKER not in key:
                self.dialogue_row_ids.set_membership(head_id, True)

    def find_purged_keys(self, keys: Sequence[str]) -> set[str]:
        """One query, without checksums: the repair of a damaged head calls `on_purge` again."""
        if not keys:
            return set()
        rows = self.connection.execute(
            f"SELECT key FROM (VALUES {', '.join(['(?, ?)'] * len(keys))}) "
            "CROSS JOIN heads ON bucket = column1 AND key = column2 WHERE instr(head, ?) = 1",
            [
                *(value for key in keys for value in (get_bucket(key), key)),
                _PURGED_PREFIX,
            ],
        )
        return {key for (key,) in rows}

    def list_purges(self, before_id: int | None, row_count: int) -> tuple[list[str], int | None]:
        """Return the purged keys among `row_count` rows, and the `before_id` of earlier ones.

        The result is one row, because each row of a cursor waits for the GIL.
        """
        [(encoded_keys, first_id)] = self.connection.execute(
            "SELECT json_group_array(key) "
            "FILTER (WHERE instr(head, ?) = 1 AND typeof(key) = 'text'), "
            "min(id) FROM (SELECT id, key, head FROM heads WHERE id < ? ORDER BY id DESC LIMIT ?)",
            (_PURGED_PREFIX, before_id or math.inf, row_count),
        ).fetchall()
        return msgspec.json.decode(encoded_keys, type=list[str]), first_id

    def _find_head(self, key: str) -> tuple[int | None, Head]:
        bucket = get_bucket(key)
        row = self.connection.execute(
            "SELECT id, head, checksum FROM heads WHERE bucket = ? AND key = ?", (bucket, key)
        ).fetchone()
        if row:
            return row[0], decode_head(key, *row[1:])[1]
        if self.key_hashes.may_contain(bucket, key) and key in self.read_bucket(bucket):
            raise CorruptLogError(f"the index of bucket={bucket} hides a key")
        return None, EMPTY_HEAD

    def read_bucket(self, bucket: int) -> dict[str, Head]:
        """Return all heads of `bucket`. The digest in memory proves that none is missing."""
        return self._read_range(bucket, KeyRange(self.digests.get_bucket_digest(bucket)))

    def _read_range(self, bucket: int, key_range: KeyRange) -> dict[str, Head]:
        rows = self.connection.execute(
            f"SELECT key, head, checksum FROM heads WHERE {_IN_KEY_RANGE} ORDER BY key",
            (bucket, key_range.start_key, key_range.end_key),
        )
        heads = dict(starmap(decode_head, rows.fetchall()))
        if reduce(xor, starmap(compute_head_checksum, heads.items()), 0) != key_range.digest:
            raise CorruptLogError(f"the heads of bucket={bucket} do not match its digest")
        return heads

    def list_heads(
        self, bucket: int, after_key: str, limit: int, key_range: KeyRange | None = None
    ) -> list[tuple[str, Head]]:
        """Only a range's last page reads all of it, to prove that no page has skipped a key."""
        key_range = key_range or KeyRange(self.digests.get_bucket_digest(bucket))
        rows = self.connection.execute(
            f"SELECT key, head, checksum FROM heads WHERE {_IN_KEY_RANGE} AND key != ? "
            "ORDER BY key LIMIT ?",
            (bucket, max(key_range.start_key, after_key), key_range.end_key, after_key, limit),
        ).fetchall()
        if len(rows) == limit:
            return list(starmap(decode_head, rows))
        heads = self._read_range(bucket, key_range)
        return [item for item in heads.items() if item[0] > after_key][:limit]

    def _split_range(self, bucket: int, key: str) -> None:
        """The digests stay valid after a rollback, so a split needs no undo action."""
        key_range = next(self.digests.get_ranges(bucket).iterate_ranges(key))
        digest = self._compute_digest(bucket, key, key_range.end_key)
        if digest ^ self._compute_digest(bucket, key_range.start_key, key) != key_range.digest:
            raise CorruptLogError(f"the checksums of bucket={bucket} do not match its digest")
        self.digests.split_range(bucket, key, digest)

    def _compute_digest(self, bucket: int, start_key: str, end_key: str | None) -> int:
        rows = self.connection.execute(
            f"SELECT checksum FROM heads WHERE {_IN_KEY_RANGE} AND typeof(checksum) = 'integer'",
            (bucket, start_key, end_key),
        )
        return reduce(xor, (checksum for (checksum,) in rows), 0)

    def list_keys(self, after_id: int, limit: int) -> list[tuple[int, str]]:
        """Return (row id, key) pairs in the order of the file."""
        return self.connection.execute(
            "SELECT id, key FROM heads WHERE id > ? AND typeof(key) = 'text' ORDER BY id LIMIT ?",
            (after_id, limit),
        ).fetchall()

    def list_dialogue_keys(self, after_id: int, limit: int) -> list[tuple[int, str]]:
        """Like `list_keys`, without reading index records or keys that have no entries."""
        row_ids = self.dialogue_row_ids.list_ids(after_id, limit)
        return self.connection.execute(
            f"SELECT id, key FROM heads WHERE id IN ({', '.join('?' * len(row_ids))}) "
            "AND typeof(key) = 'text' ORDER BY id",
            row_ids,
        ).fetchall()

    def iterate_keys(self) -> Iterator[str]:
        """Yield the keys in the order of the file. The store may change between items."""
        last_id = 0
        while rows := self.list_keys(last_id, _KEYS_PER_QUERY):
            if rows[-1][0] <= last_id:
                raise CorruptLogError(f"table heads is out of order after id={last_id}")
            last_id = rows[-1][0]
            yield from (key for _, key in rows)

    def _toggle_checksum(self, bucket: int, key: str, checksum: int) -> None:
        self.digests.toggle_checksum(bucket, key, checksum)
        self._undo_actions.append(partial(self.digests.toggle_checksum, bucket, key, checksum))

    def _toggle_key(self, bucket: int, key: str, is_added: bool) -> None:
        add_key, remove_key = self.key_hashes.add_key, self.key_hashes.remove_key
        (add_key if is_added else remove_key)(bucket, key)
        self._undo_actions.append(partial(remove_key if is_added else add_key, bucket, key))

    def _toggle_dialogue(self, head_id: int | None, key: str, is_added: bool) -> None:
        if head_id is not None and RECORD_KEY_MARKER not in key:
            set_membership = partial(self.dialogue_row_ids.set_membership, head_id)
            set_membership(is_added)
            self._undo_actions.append(partial(set_membership, not is_added))


def decode_head(key: object, data: object, checksum: object) -> tuple[str, Head]:
    if isinstance(key, str) and isinstance(data, bytes):
        head = _HEAD_DECODER.decode(data)
        if compute_head_checksum(key, head) == checksum:
            return key, head
    raise CorruptLogError("a head does not match its checksum")
