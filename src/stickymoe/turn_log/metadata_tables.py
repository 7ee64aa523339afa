"""The single-row tables of a log file. Each has a copy, so that a salvage finds one intact."""

import zlib
from pathlib import Path

import msgspec

from stickymoe.turn_log.core.fences import FenceTable
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.shard_map import (
    UNKNOWN_SHARD_MAP,
    ShardMap,
    decode_shard_map,
    encode_shard_map,
)
from stickymoe.turn_log.core.store import BucketDigests
from stickymoe.turn_log.log_identity import (
    FORMAT_VERSION,
    LogIdentity,
    check_identity,
    decode_identity,
    encode_identity,
)
from stickymoe.turn_log.sqlite_database import CorruptLogError, SqliteDatabase
from stickymoe.turn_log.sqlite_pages import MIN_LOCAL_BYTES, OVERFLOW_PAGE_BYTES

# A salvage tells the tables apart by their column types.
_COLUMNS = {
    "metadata": "identity BLOB, shard_map BLOB",
    "fences": "fences BLOB",
    "replica": "format_version INTEGER, metadata BLOB",
}
_SUFFIXES = ("", "_copy")
_Row = tuple[bytes | int, ...]
_Contents = tuple[LogIdentity, ShardMap, FenceTable, ReplicaMetadata]


class MetadataTables(SqliteDatabase):
    def __init__(self, path: Path) -> None:
        super().__init__(path)
        self.identity = LogIdentity()
        self.shard_map = UNKNOWN_SHARD_MAP
        self.fences: FenceTable = {}
        self.metadata = ReplicaMetadata()
        self.digests = BucketDigests()

    def _load_tables(self, expected: LogIdentity, schema: str) -> None:
        """Create or identify the file. Raises UsageError for a foreign one."""
        self._apply_settings()
        if self.connection.execute("SELECT count(*) FROM sqlite_master").fetchone() == (0,):
            if self.connection.execute("PRAGMA page_count").fetchone() > (1,):
                raise CorruptLogError("the schema is missing")
            self._create_tables(expected, schema)
        match self.connection.execute("SELECT identity FROM metadata").fetchall():
            case [(bytes(encoded),)] if decode_identity(encoded).format_version >= FORMAT_VERSION:
                check_identity(self._path, decode_identity(encoded), expected)
        self._read_contents("_copy")  # Replacing a damaged row could free the pages of others.
        self.identity, self.shard_map, self.fences, self.metadata = self._read_contents("")
        self.digests.set_shard_count(self.shard_map.shard_count)
        self._prepare_writes()

    def _create_tables(self, identity: LogIdentity, schema: str) -> None:
        rows: dict[str, _Row] = {
            "metadata": (encode_identity(identity), encode_shard_map(self.shard_map)),
            "fences": (_compress_value(self.fences),),
            "replica": (FORMAT_VERSION, _compress_value(self.metadata)),
        }
        tables = (
            f"CREATE TABLE {table}{suffix} ({columns});"
            for suffix in _SUFFIXES
            for table, columns in _COLUMNS.items()
        )
        self.connection.executescript(f"BEGIN; {''.join(tables)} {schema}")
        for table, row in rows.items():
            self._replace_row(table, row)
        self.connection.execute("CREATE TABLE guard AS SELECT ? AS page", (_create_guard_blob(),))
        self.connection.commit()

    def _read_contents(self, suffix: str) -> _Contents:
        queries = (f"SELECT * FROM {table}{suffix}" for table in _COLUMNS)
        match [self.connection.execute(query).fetchall() for query in queries]:
            case [[(bytes(identity), bytes(shard_map))], [(bytes(fences),)], [(int(), bytes(row))]]:
                return (
                    decode_identity(identity),
                    decode_shard_map(shard_map),
                    decode_fences(fences),
                    decode_metadata(row),
                )
        raise CorruptLogError("a metadata row is missing")

    def has_intact_metadata(self) -> bool:
        expected = self.identity, self.shard_map, self.fences, self.metadata
        return all(self._read_contents(suffix) == expected for suffix in _SUFFIXES)

    def commit_identity(self, identity: LogIdentity) -> None:
        self._commit_row("metadata", (encode_identity(identity), encode_shard_map(self.shard_map)))
        self.identity = identity

    def commit_shard_map(self, shard_map: ShardMap) -> None:
        self._commit_row("metadata", (encode_identity(self.identity), encode_shard_map(shard_map)))
        self.shard_map = shard_map
        self.digests.set_shard_count(shard_map.shard_count)

    def commit_fences(self, fences: FenceTable) -> None:
        self._commit_row("fences", (_compress_value(fences),))
        self.fences = fences

    def commit_metadata(self, metadata: ReplicaMetadata) -> None:
        self._commit_row("replica", (FORMAT_VERSION, _compress_value(metadata)))
        self.metadata = metadata

    def _commit_row(self, table: str, row: _Row) -> None:
        with self._write_rows(2 * sum(len(value) for value in row if isinstance(value, bytes))):
            self._replace_row(table, row)
        self.commit()

    def _replace_row(self, table: str, row: _Row) -> None:
        for suffix in _SUFFIXES:
            self.connection.execute(f"DELETE FROM {table}{suffix} WHERE true")
            values = ", ".join("?" * len(row))
            self.connection.execute(f"INSERT INTO {table}{suffix} VALUES ({values})", row)


def _create_guard_blob() -> bytes:
    """Return a blob whose overflow page contains a 1 KiB leaf page with this format's identity.

    The release of format 2 takes any other page size for damage, salvages the file in pages of
    1 KiB, and deletes it. An identity of another format makes it stop and keep the file.
    """
    identity = encode_identity(LogIdentity())
    row = bytes([3, 12 + 2 * len(identity), 12]) + identity
    leaf = bytes([0x0D, 0, 0, 0, 1, 0, 0, 0, 0, 10, len(row), 1]) + row
    blob_header_bytes = 3
    return bytes(MIN_LOCAL_BYTES - blob_header_bytes) + leaf.rjust(1020 + len(leaf), b"\0").ljust(
        OVERFLOW_PAGE_BYTES, b"\0"
    )


def _compress_value(value: object) -> bytes:
    """zlib also adds a checksum."""
    return zlib.compress(msgspec.msgpack.encode(value), level=1)


def decode_fences(compressed: bytes) -> FenceTable:
    return msgspec.msgpack.decode(zlib.decompress(compressed), type=FenceTable)


def decode_metadata(compressed: bytes) -> ReplicaMetadata:
    return msgspec.msgpack.decode(zlib.decompress(compressed), type=ReplicaMetadata)
