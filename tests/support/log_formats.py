"""Rewrites a stopped node's log as an earlier release stored it.

The archives of tests/upgrade have files that those releases wrote.
"""

import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY, get_bucket
from stickymoe.turn_log.data_directory import delete_database
from stickymoe.turn_log.log_file import LogFile

RELEASED_MODEL = "released-fingerprint"
_SCHEMA = """
PRAGMA page_size = 1024;
PRAGMA journal_mode = WAL;
CREATE TABLE metadata (identity BLOB, shard_map BLOB);
CREATE TABLE heads (
    id INTEGER PRIMARY KEY, bucket INTEGER, key TEXT, head BLOB, checksum INTEGER,
    UNIQUE (bucket, key)
);
CREATE TABLE entries (
    id INTEGER PRIMARY KEY, parent_digest BLOB, digest BLOB, padding BLOB, payload BLOB
);
"""


def convert_to_earlier_format(
    directory, format_version, recovery_epoch=0, is_killed=False, fences=None
):
    """Its `cluster_id` is the same in all clusters, as if it were a hash of their nodes.

    With `is_killed`, every row is only in the WAL, as after a kill before the first checkpoint.
    Every shard gets the same `fences`.
    """
    log_file = LogFile(directory)
    with closing(log_file.open_store()) as store:
        keys = [key for key in store.iterate_keys() if not key.startswith(SHARD_MAP_KEY)]
        logs = [(key, store.get_head(key), store.get_entries(key, 0)) for key in keys]
        shard_map, authority_id = store.shard_map, store.identity.authority_id
    delete_database(log_file.path)
    later_fields = [0, {}, recovery_epoch] if format_version == 2 else []
    shards = {
        shard: [
            shard_map.shards[shard * shard_map.shard_count // 1024].members,
            None,
            None,
            (),
            *later_fields,
        ]
        for shard in range(1024 if shard_map.shards else 0)
    }
    identity = f"format_version={format_version} and model fingerprint={RELEASED_MODEL}".encode()
    encoded_map = msgspec.msgpack.encode([1, recovery_epoch, shard_map.locations, shards])
    with closing(sqlite3.connect(log_file.path)) as database:
        database.executescript(_SCHEMA)
        row = zlib.compress(identity), zlib.compress(encoded_map)
        database.execute("INSERT INTO metadata VALUES (?, ?)", row)
        if format_version == 2:
            database.execute("CREATE TABLE cluster (authority_id TEXT, checksum INTEGER)")
            row = authority_id, zlib.crc32(authority_id.encode())
            database.execute("INSERT INTO cluster VALUES (?, ?)", row)
        if fences is not None:
            database.execute("CREATE TABLE fences (fences BLOB)")
            encoded_fences = zlib.compress(msgspec.msgpack.encode(dict.fromkeys(shards, fences)))
            database.execute("INSERT INTO fences VALUES (?)", (encoded_fences,))
        for head_id, (key, head, entries) in enumerate(logs, 1):
            fields = msgspec.structs.astuple(head)[:-1]
            checksum = xxh3_64_intdigest(msgspec.msgpack.encode((key, fields))) >> 1
            row = head_id, get_bucket(key), key, msgspec.msgpack.encode(fields), checksum
            database.execute("INSERT INTO heads VALUES (?, ?, ?, ?, ?)", row)
            for entry_id, entry in enumerate(entries, head_id << 16):
                row = entry_id, entry.parent_digest, entry.digest, entry.payload
                database.execute("INSERT INTO entries VALUES (?, ?, ?, x'', ?)", row)
        database.commit()
        paths = [log_file.path, Path(f"{log_file.path}-wal")] if is_killed else []
        contents = {path: path.read_bytes() for path in paths}
    for path, data in contents.items():
        path.write_bytes(data)
