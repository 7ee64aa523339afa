"""Reads the heads of a log file, and verifies them with their digests."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import starmap
from operator import xor

import msgspec
from msgspec.structs import replace

from stickymoe.turn_log.core.key_ranges import KeyRange
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    PURGED_HEAD,
    Head,
    compute_head_checksum,
)
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.core.store import BucketDigests
from stickymoe.turn_log.digest_tables import DigestTables, compute_key_hash
from stickymoe.turn_log.sqlite_database import CorruptLogError

# A start verifies a log of up to this many keys, in about a tenth of a second.
MAX_VERIFIED_KEY_COUNT = 10_000
# Occurs in the keys of index records and of the shard map, and in no dialogue's.
RECORD_KEY_MARKER = "#"

_KEYS_PER_QUERY = 256
_MAX_PERIOD = 1 << 62
# A blob sorts after all text, so a NULL end_key is unbounded.
_IN_KEY_RANGE = "bucket = ? AND key >= ? AND key < coalesce(?, x'')"
_HEAD_DECODER = msgspec.msgpack.Decoder(Head)


def _encode_tombstone(period: int) -> bytes:
    return msgspec.msgpack.encode(replace(PURGED_HEAD, deletion_period=period))


IS_TOMBSTONE = (
    f"head >= x'{_encode_tombstone(0).hex()}' AND head <= x'{_encode_tombstone(_MAX_PERIOD).hex()}'"
)


class HeadTable(DigestTables):
    def verify_small_log(self) -> None:
        """A larger log is verified by each read, and by the scrubber."""
        if len(self.list_keys(0, MAX_VERIFIED_KEY_COUNT + 1)) > MAX_VERIFIED_KEY_COUNT:
            return
        for table in ("heads", "key_hashes", "range_digests", "bucket_digests"):
            if self.connection.execute(f"PRAGMA integrity_check({table})").fetchall() != [("ok",)]:
                raise CorruptLogError(f"table {table} failed SQLite's integrity check")
        digests = BucketDigests()
        digests.set_shard_count(self.digests.shard_count)
        for head_id, bucket, *row in self.connection.execute(
            "SELECT id, bucket, key, head, checksum FROM heads"
        ):
            key, head = decode_head(*row)
            if not isinstance(head_id, int):
                raise CorruptLogError("the schema of table heads is damaged")
            if bucket != get_bucket(key):
                raise CorruptLogError(f"bucket={bucket} holds a key of another bucket")
            if not head.is_expired(self.shard_map.first_period):
                digests.toggle_checksum(bucket, row[-1])
        if digests.shards != self.digests.shards or digests.find_different_buckets(self.digests):
            raise CorruptLogError("table heads does not match table bucket_digests")

    def _encode_first_tombstone(self) -> bytes:
        """The encodings of expired tombstones sort before the result."""
        return _encode_tombstone(self.shard_map.first_period)

    def _list_expired_keys(self, limit: int) -> list[str]:
        rows = self.connection.execute(
            f"SELECT key FROM heads INDEXED BY purges WHERE head < ? AND {IS_TOMBSTONE} LIMIT ?",
            (self._encode_first_tombstone(), limit),
        )
        return msgspec.convert([key for (key,) in rows.fetchall()], list[str])

    def find_purged_keys(self, keys: Sequence[str]) -> set[str]:
        """One query, without checksums: the repair of a damaged head calls `on_purge` again."""
        if not keys:
            return set()
        rows = self.connection.execute(
            f"SELECT key FROM (VALUES {', '.join(['(?, ?)'] * len(keys))}) "
            "CROSS JOIN heads ON bucket = column1 AND key = column2 "
            "WHERE +head BETWEEN ? AND ?",
            [
                *(value for key in keys for value in (get_bucket(key), key)),
                self._encode_first_tombstone(),
                _encode_tombstone(_MAX_PERIOD),
            ],
        )
        return {key for (key,) in rows}

    def list_purges(self, before_id: int | None, row_count: int) -> tuple[list[str], int | None]:
        """Return the purged keys among `row_count` rows, and the `before_id` of earlier ones.

        The result is one row, because each row of a cursor waits for the GIL.
        """
        [(encoded_keys, first_id)] = self.connection.execute(
            "SELECT json_group_array(key) "
            f"FILTER (WHERE {IS_TOMBSTONE} AND typeof(key) = 'text'), "
            "min(id) FROM (SELECT id, key, head FROM heads WHERE id < ? ORDER BY id DESC LIMIT ?)",
            (before_id or math.inf, row_count),
        ).fetchall()
        return msgspec.json.decode(encoded_keys, type=list[str]), first_id

    def _find_head(self, key: str) -> tuple[int | None, Head]:
        """Also returns an expired tombstone."""
        bucket = get_bucket(key)
        head_id, *row, has_hash = self.connection.execute(
            "SELECT id, head, checksum, CASE WHEN id IS NULL THEN "
            "EXISTS (SELECT 1 FROM key_hashes WHERE hash = ?) END "
            "FROM (SELECT 1) LEFT JOIN heads ON bucket = ? AND key = ?",
            (compute_key_hash(key), bucket, key),
        ).fetchone()
        if head_id is not None:
            return head_id, decode_head(key, *row)[1]
        if has_hash and key in self._read_range(bucket, self._find_range(bucket, key)):
            raise CorruptLogError(f"the index of bucket={bucket} hides a key")
        return None, EMPTY_HEAD

    def has_key_hash(self, key: str) -> bool:
        """Also true for a key that is not stored."""
        query = "SELECT 1 FROM key_hashes WHERE hash = ?"
        has_row = self.connection.execute(query, (compute_key_hash(key),)).fetchall()
        return bool(has_row) or self._find_head(key)[0] is None

    def verify_bucket(self, bucket: int) -> Iterator[int]:
        """Yield 0 after each key range. The store may change between items."""
        shard_map, period_digests = self.shard_map, defaultdict[int, int](int)
        stored_digests = self._read_period_digests(bucket)
        key_range = next(iter(self.list_ranges(bucket)), KeyRange(0))._replace(start_key="")
        next_key = ""  # Its range may meanwhile have joined the previous one.
        while True:
            for key, head in self._read_range(bucket, key_range).items():
                if head.is_purged and key >= next_key:
                    period_digests[head.deletion_period] ^= compute_head_checksum(key, head)
            if key_range.end_key is None:
                break
            yield 0
            key_range = self._find_range(bucket, next_key := key_range.end_key)
        if any(period_digests[period] != digest for period, digest in stored_digests.items()):
            # Unless the bucket has changed, a digest is damaged, which a copy of the file repairs.
            is_same_map = shard_map is self.shard_map
            self.has_orphaned_entries |= is_same_map and (
                stored_digests == self._read_period_digests(bucket)
            )
        yield 0

    def read_bucket(self, bucket: int) -> dict[str, Head]:
        """Return all heads of `bucket`. The digest in memory proves that none is missing."""
        return self._read_range(bucket, self._get_whole_range(bucket))

    def _read_range(self, bucket: int, key_range: KeyRange) -> dict[str, Head]:
        rows = self.connection.execute(
            f"SELECT key, head, checksum FROM heads WHERE {_IN_KEY_RANGE} ORDER BY key",
            (bucket, key_range.start_key, key_range.end_key),
        )
        heads = dict(starmap(decode_head, rows.fetchall()))
        if reduce(xor, starmap(compute_head_checksum, heads.items()), 0) != key_range.digest:
            raise CorruptLogError(f"the heads of bucket={bucket} do not match its digest")
        first_period = self.shard_map.first_period
        return {key: head for key, head in heads.items() if not head.is_expired(first_period)}

    def list_heads(
        self, bucket: int, after_key: str, limit: int, key_range: KeyRange | None = None
    ) -> list[tuple[str, Head]]:
        """Only a range's last page reads all of it, to prove that no page has skipped a key."""
        key_range = key_range or self._get_whole_range(bucket)
        bounds = bucket, max(key_range.start_key, after_key), key_range.end_key, after_key
        rows = self.connection.execute(
            f"SELECT key, head, checksum FROM heads WHERE {_IN_KEY_RANGE} AND key != ? "
            "AND NOT (head >= ? AND head < ?) ORDER BY key LIMIT ?",
            (*bounds, _encode_tombstone(0), self._encode_first_tombstone(), limit),
        ).fetchall()
        if len(rows) == limit:
            return list(starmap(decode_head, rows))
        heads = self._read_range(bucket, key_range)
        return [item for item in heads.items() if item[0] > after_key][:limit]

    def _split_range(self, bucket: int, key: str) -> None:
        key_range = self._find_range(bucket, key)
        digest = self._compute_digest(bucket, key, key_range.end_key)
        if digest ^ self._compute_digest(bucket, key_range.start_key, key) != key_range.digest:
            raise CorruptLogError(f"the checksums of bucket={bucket} do not match its digest")
        self._toggle_range(bucket, key_range.start_key, digest)
        self._toggle_range(bucket, key, digest)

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

    def iterate_keys(self) -> Iterator[str]:
        """Yield the keys in the order of the file. The store may change between items."""
        last_id = 0
        while rows := self.list_keys(last_id, _KEYS_PER_QUERY):
            if rows[-1][0] <= last_id:
                raise CorruptLogError(f"table heads is out of order after id={last_id}")
            last_id = rows[-1][0]
            yield from (key for _, key in rows)


def decode_head(key: object, data: object, checksum: object) -> tuple[str, Head]:
    if isinstance(key, str) and isinstance(data, bytes):
        head = _HEAD_DECODER.decode(data)
        if compute_head_checksum(key, head) == checksum:
            return key, head
    raise CorruptLogError("a head does not match its checksum")
