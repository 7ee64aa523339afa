"""A salvage keeps every intact record, and never deletes a file that it could not read."""

import errno
import gzip
import os
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.records import EMPTY_HEAD, PURGED_HEAD
from stickymoe.turn_log.data_directory import CORRUPT_FILE_NAME, UNREADABLE_FILE_PREFIX
from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.bit_flips import flip_bit
from tests.support.disks import read_file_bytes
from tests.support.log_stores import SHARD_MAP, create_log_file, dump_logs, write_payload

KEYS = [f"tenant/é-{index:03}" for index in range(200)] + ["long/" + "k" * 2000]
STORED_MAP = replace(SHARD_MAP, version=7)
TABLE_LEAF_TYPE = 0x0D


@pytest.fixture
def log_file(tmp_path):
    return create_log_file(tmp_path / "data")


def write_logs(store):
    rng = random.Random(0)
    store.commit_shard_map(STORED_MAP)
    for key in KEYS:
        write_payload(store, key, rng.choice([b"greeting", rng.randbytes(rng.randint(1, 3000))]))
    for key in rng.choices(KEYS, k=100):
        write_payload(store, key, rng.randbytes(rng.choice([1, 4091, 4092, 4093, 8184])))
    store.put_head(KEYS[1], PURGED_HEAD)
    store.commit()
    return dump_logs(store, KEYS)


@pytest.fixture
def expected(log_file):
    with closing(log_file.open_store()) as store:
        return write_logs(store)


def read_logs(log_file):
    with closing(log_file.open_store()) as store:
        assert store.shard_map == STORED_MAP
        return dump_logs(store, KEYS)


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)


def test_destroyed_page_of_heads_loses_only_its_own_dialogues(log_file, expected):
    contents = log_file.path.read_bytes()
    offset, page = next(
        (offset, page)
        for offset in range(0, len(contents), PAGE_BYTES)
        if (page := contents[offset : offset + PAGE_BYTES])[0] == TABLE_LEAF_TYPE
        and KEYS[50].encode() in page
    )
    overwrite_bytes(log_file.path, offset, bytes(PAGE_BYTES))

    logs = read_logs(log_file)

    lost_keys = [key for key in KEYS if logs[key] != expected[key]]
    assert KEYS[50] in lost_keys
    assert all(key.encode() in page and logs[key] == (EMPTY_HEAD, []) for key in lost_keys)


@pytest.mark.parametrize(
    "table", ["sqlite_master", "metadata", "heads", "sqlite_autoindex_heads_1", "entries"]
)
def test_destroyed_root_page_loses_nothing(log_file, expected, table):
    with closing(sqlite3.connect(log_file.path)) as connection:
        root_pages = dict(connection.execute("SELECT name, rootpage FROM sqlite_master"))
    page_number = (root_pages | {"sqlite_master": 1})[table]
    overwrite_bytes(log_file.path, (page_number - 1) * PAGE_BYTES, b"\xff" * PAGE_BYTES)
    log_file.rename_corrupt_file()

    assert read_logs(log_file) == expected
    assert not log_file.path.with_name(CORRUPT_FILE_NAME).exists()


def test_file_without_schema_rows_is_not_taken_for_a_new_one(log_file, expected):
    overwrite_bytes(log_file.path, 100, bytes([TABLE_LEAF_TYPE, 0, 0, 0, 0, 4, 0, 0]))

    assert read_logs(log_file) == expected


@pytest.mark.parametrize(
    ("offset", "bit"),
    [(18, 0), (20, 3), (36, 7), (55, 0)],
    ids=["write version", "reserved bytes", "free page count", "auto-vacuum"],
)
def test_flipped_header_bit_is_salvaged_without_a_large_allocation(
    log_file, expected, monkeypatch, caplog, offset, bit
):
    max_bytes, allocate = 2 * log_file.path.stat().st_size, os.posix_fallocate

    def allocate_within_limit(descriptor, start, byte_count):
        assert start + byte_count <= max_bytes
        allocate(descriptor, start, byte_count)

    monkeypatch.setattr(os, "posix_fallocate", allocate_within_limit)
    flip_bit(log_file.path, 8 * offset + bit)

    with closing(log_file.open_store()) as store:
        assert "turn log is corrupt" in caplog.text
        write_payload(store, "new", b"payload")
        store.commit()
        assert dump_logs(store, KEYS) == expected


def test_turns_before_a_damaged_one_are_kept(log_file):
    with closing(log_file.open_store()) as store:
        for payload in (b"<first>", b"<second>", b"<third>", b"<fourth>"):
            write_payload(store, "key", payload)
        store.commit()
        entries = store.get_entries("key", 0)
    overwrite_bytes(log_file.path, log_file.path.read_bytes().index(b"<third>"), b"?")
    log_file.rename_corrupt_file()

    with closing(log_file.open_store()) as store:
        assert store.get_entries("key", 0) == entries[:2]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_salvage_includes_the_committed_frames_of_the_wal(log_file, tmp_path, is_interrupted):
    with closing(log_file.open_store()) as store:
        write_logs(store)
        write_payload(store, KEYS[0], b"<committed>")
        store.commit()
        expected = dump_logs(store, KEYS)
        store.connection.execute("PRAGMA cache_size = 1")
        write_payload(store, KEYS[0], b"<uncommitted>" * 5000)
        crashed = create_log_file(shutil.copytree(log_file.path.parent, tmp_path / "image"))
    assert b"<committed>" not in crashed.path.read_bytes()
    assert b"<uncommitted>" in Path(f"{crashed.path}-wal").read_bytes()
    if is_interrupted:
        crashed.path.rename(crashed.path.with_name(CORRUPT_FILE_NAME))
    else:
        crashed.rename_corrupt_file()

    assert read_logs(crashed) == expected


@pytest.mark.parametrize("failure_count", [1, 2])
def test_read_errors_that_sqlite_reports_as_corruption_lose_nothing(
    log_file, expected, monkeypatch, caplog, failure_count
):
    errors = [sqlite3.DatabaseError("database disk image is malformed")] * failure_count
    load_metadata = SqliteStore.load_metadata

    def load_or_fail(store, fingerprint):
        if errors and store._path.stat().st_size:
            raise errors.pop()
        load_metadata(store, fingerprint)

    monkeypatch.setattr(SqliteStore, "load_metadata", load_or_fail)

    assert read_logs(log_file) == expected
    assert ("turn log is corrupt" in caplog.text) == (failure_count > 1)


def test_salvage_with_a_read_error_keeps_the_file(log_file, expected, monkeypatch):
    failing_offset = log_file.path.stat().st_size // PAGE_BYTES // 2 * PAGE_BYTES
    log_file.rename_corrupt_file()
    pread = os.pread

    def read_or_fail(descriptor, byte_count, offset):
        if offset == failing_offset and byte_count == PAGE_BYTES:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, byte_count, offset)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="Input/output"):
        patch.setattr(os, "pread", read_or_fail)
        log_file.open_store()

    assert read_logs(log_file) == expected


def test_deletion_during_a_salvage_erases_its_text(log_file):
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        write_payload(store, "key", b"<secret>")
        store.commit()
        with closing(log_file.salvage_open_store(store, copy)) as steps:
            next(steps)
            store.put_head("key", PURGED_HEAD)
            store.commit()
            next(steps)

            assert b"<secret>" not in read_file_bytes(log_file.path.parent)


def test_second_quarantine_does_not_replace_an_unsalvaged_file(log_file, expected):
    log_file.rename_corrupt_file()
    log_file.path.write_bytes(b"?" * PAGE_BYTES)

    with pytest.raises(UnavailableError, match="still needs a salvage"):
        log_file.open_store()

    log_file.path.unlink()
    assert read_logs(log_file) == expected


@pytest.mark.parametrize("page_bytes", [512, 1024, 4096, 65536])
def test_file_rebuilt_from_its_dump_loses_nothing(log_file, expected, page_bytes):
    new_path = log_file.path.with_suffix(".new")
    with (
        closing(sqlite3.connect(log_file.path)) as source,
        closing(sqlite3.connect(new_path)) as target,
    ):
        target.execute(f"PRAGMA page_size = {page_bytes}")
        target.executescript("\n".join(source.iterdump()))
    new_path.replace(log_file.path)

    assert read_logs(log_file) == expected


def test_vacuumed_copy_is_not_corrupt(log_file, expected, caplog):
    new_path = log_file.path.with_suffix(".new")
    with closing(sqlite3.connect(log_file.path)) as source:
        source.execute("VACUUM INTO ?", (str(new_path),))
    new_path.replace(log_file.path)

    assert read_logs(log_file) == expected
    assert "turn log is corrupt" not in caplog.text


def test_unrecognized_file_is_kept(log_file, expected, caplog):
    contents = gzip.compress(log_file.path.read_bytes())
    log_file.path.write_bytes(contents)

    log_file.open_store().close()

    kept_paths = log_file.path.parent.glob(f"{UNREADABLE_FILE_PREFIX}*")
    assert contents in [path.read_bytes() for path in kept_paths]
    assert "turn log is unreadable" in caplog.text


def test_file_whose_keys_mostly_fail_their_checksums_is_kept(log_file, expected):
    with closing(sqlite3.connect(log_file.path)) as connection, connection:
        connection.execute("UPDATE heads SET checksum = CAST(checksum AS REAL) / 2")

    log_file.open_store().close()

    assert log_file.list_kept_files() == [f"{UNREADABLE_FILE_PREFIX}1"]


def test_salvage_of_a_small_log_keeps_no_file(log_file):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", b"text")
        store.commit()
    log_file.rename_corrupt_file()

    log_file.open_store().close()

    assert log_file.list_kept_files() == []
