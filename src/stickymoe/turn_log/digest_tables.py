"""Stores the digests of a file's heads beside them, so that a start reads no head.

Memory holds one digest per bucket, however many keys there are. See journal/turn-log-growth.md.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import partial, reduce
from operator import xor
from pathlib import Path

from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.key_ranges import KeyRange
from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.shard_map import BUCKET_COUNT, ShardMap, get_bucket_shard
from stickymoe.turn_log.metadata_tables import MetadataTables
from stickymoe.turn_log.sqlite_database import CorruptLogError

# The `period` of the rows that cover every head. The others cover one period's tombstones.
_ALL_PERIODS = -1
# `key_hashes` proves that a key is not stored, which a damaged index of `heads` cannot.
DIGEST_SCHEMA = """
CREATE TABLE key_hashes (hash INTEGER PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE range_digests (
    bucket INTEGER, start_key TEXT, digest INTEGER, PRIMARY KEY (bucket, start_key)
) WITHOUT ROWID;
CREATE TABLE bucket_digests (
    period INTEGER, bucket INTEGER, digest INTEGER, PRIMARY KEY (period, bucket)
) WITHOUT ROWID;
"""
_XOR_ON_CONFLICT = (
    "ON CONFLICT DO UPDATE SET digest = (digest | excluded.digest) - (digest & excluded.digest)"
)
# A stored procedure: each statement takes the GIL from the event loop again, so a write is one.
_PROCEDURE = f"""
CREATE TEMP VIEW head_writes (id, bucket, key, head, checksum, new_hash, difference)
AS VALUES (0, 0, 0, 0, 0, 0, 0);
CREATE TEMP TRIGGER write_head INSTEAD OF INSERT ON head_writes BEGIN
    UPDATE heads SET head = NEW.head, checksum = NEW.checksum
    WHERE id = NEW.id AND NEW.new_hash IS NULL;
    INSERT INTO heads SELECT NEW.id, NEW.bucket, NEW.key, NEW.head, NEW.checksum
    WHERE NEW.new_hash IS NOT NULL;
    INSERT OR IGNORE INTO key_hashes SELECT NEW.new_hash WHERE NEW.new_hash IS NOT NULL;
    INSERT INTO range_digests VALUES (
        NEW.bucket,
        coalesce((
            SELECT max(start_key) FROM range_digests
            WHERE bucket = NEW.bucket AND start_key <= NEW.key
        ), ''),
        NEW.difference
    ) {_XOR_ON_CONFLICT};
    INSERT INTO bucket_digests VALUES ({_ALL_PERIODS}, NEW.bucket, NEW.difference)
    {_XOR_ON_CONFLICT};
END;
"""


def compute_key_hash(key: str) -> int:
    """A collision costs a lookup one read of its key range."""
    return xxh3_64_intdigest(key.encode(), seed=3) >> 1


class DigestTables(MetadataTables):
    """`digests` omit expired tombstones. The tables cover every row until it is erased."""

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self._expired_digests = defaultdict[int, int](int)  # By bucket.

    def _load_digests(self) -> None:
        self.connection.executescript(_PROCEDURE)
        for bucket, digest in self._read_bucket_digests(_ALL_PERIODS, 0):
            self.digests.toggle_checksum(bucket, digest)
        self._toggle_expiry(list(self._read_bucket_digests(0, self.shard_map.first_period)))

    def _read_bucket_digests(self, start_period: int, end_period: int) -> Iterator[tuple[int, int]]:
        for bucket, digest in self.connection.execute(
            "SELECT bucket, digest FROM bucket_digests WHERE period >= ? AND period < ?",
            (start_period, end_period),
        ).fetchall():
            if not (type(bucket) is type(digest) is int and 0 <= bucket < BUCKET_COUNT):
                raise CorruptLogError("a row of table bucket_digests is damaged")
            yield bucket, digest

    def compute_tombstone_digests(self, end_period: int) -> dict[int, int]:
        digests = defaultdict[int, int](int)
        for bucket, digest in self._read_bucket_digests(self.shard_map.first_period, end_period):
            digests[get_bucket_shard(bucket, self.digests.shard_count)] ^= digest
        return dict(digests)

    def _read_period_digests(self, bucket: int) -> dict[int, int]:
        """Return those of the periods that have ended and not expired."""
        periods = range(self.shard_map.first_period, self.shard_map.period)
        query = (
            "SELECT period, digest FROM bucket_digests "
            f"WHERE period IN ({', '.join('?' * len(periods))}) AND bucket = ?"
        )
        rows = self.connection.execute(query, (*periods, bucket)).fetchall() if periods else []
        return dict.fromkeys(periods, 0) | dict(rows)

    def commit_shard_map(self, shard_map: ShardMap) -> None:
        periods = sorted([self.shard_map.first_period, shard_map.first_period])
        bucket_digests = list(self._read_bucket_digests(*periods))
        super().commit_shard_map(shard_map)
        self._toggle_expiry(bucket_digests)

    def _toggle_expiry(self, bucket_digests: list[tuple[int, int]]) -> None:
        for bucket, digest in bucket_digests:
            self.digests.toggle_checksum(bucket, digest)
            self._toggle_expired_digest(bucket, digest)

    def _toggle_expired_digest(self, bucket: int, digest: int) -> None:
        self._expired_digests[bucket] ^= digest

    def _get_whole_range(self, bucket: int) -> KeyRange:
        expired_digest = self._expired_digests.get(bucket, 0)
        return KeyRange(self.digests.get_bucket_digest(bucket) ^ expired_digest)

    def list_ranges(self, bucket: int) -> list[KeyRange]:
        rows = self.connection.execute(
            "SELECT digest, start_key FROM range_digests WHERE bucket = ? ORDER BY start_key",
            (bucket,),
        ).fetchall()
        is_typed = all(type(digest) is int and type(key) is str for digest, key in rows)
        if not is_typed or (
            reduce(xor, (digest for digest, _ in rows), 0) != self._get_whole_range(bucket).digest
        ):
            raise CorruptLogError(f"the ranges of bucket={bucket} do not match its digest")
        end_keys = [*(start_key for _, start_key in rows[1:]), None]
        return [KeyRange(row[0], row[1], key) for row, key in zip(rows, end_keys, strict=False)]

    def _find_range(self, bucket: int, key: str) -> KeyRange:
        """The digest is verified only by a read of the range."""
        [(start_key, digest, end_key)] = self.connection.execute(
            "SELECT max(start_key), digest, (SELECT min(start_key) FROM range_digests "
            "WHERE bucket = :bucket AND start_key > :key) "
            "FROM range_digests WHERE bucket = :bucket AND start_key <= :key",
            {"bucket": bucket, "key": key},
        ).fetchall()
        return KeyRange(digest or 0, start_key or "", end_key)

    def _toggle_range(self, bucket: int, start_key: str, digest: int) -> None:
        self.connection.execute(
            f"INSERT INTO range_digests VALUES (?, ?, ?) {_XOR_ON_CONFLICT}",
            (bucket, start_key, digest),
        )

    def _toggle_checksum(self, bucket: int, head: Head, checksum: int) -> None:
        """Add or remove one head in all digests but those that `head_writes` updates."""
        if head.is_purged:
            self.connection.execute(
                f"INSERT INTO bucket_digests VALUES (?, ?, ?) {_XOR_ON_CONFLICT}",
                (head.deletion_period, bucket, checksum),
            )
        is_expired = head.is_expired(self.shard_map.first_period)
        toggle = self._toggle_expired_digest if is_expired else self.digests.toggle_checksum
        toggle(bucket, checksum)
        self._undo_actions.append(partial(toggle, bucket, checksum))

    def _remove_key(self, bucket: int, key: str, checksum: int) -> None:
        """Call after the deletion of its row. A range that `key` starts joins its predecessor."""
        execute = self.connection.execute
        execute("DELETE FROM key_hashes WHERE hash = ?", (compute_key_hash(key),))
        if (key_range := self._find_range(bucket, key)).start_key == key:
            execute("DELETE FROM range_digests WHERE bucket = ? AND start_key = ?", (bucket, key))
            self._toggle_range(bucket, self._find_range(bucket, key).start_key, key_range.digest)
        execute(
            "INSERT INTO head_writes VALUES (NULL, ?, ?, NULL, NULL, NULL, ?)",
            (bucket, key, checksum),
        )

    def _delete_empty_digests(self) -> None:
        self.connection.execute(
            "DELETE FROM bucket_digests WHERE period >= 0 AND period < ? AND digest = 0",
            (self.shard_map.first_period,),
        )
