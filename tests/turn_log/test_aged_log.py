"""The work of a lookup, a listing and a copy, in decoded heads, when one bucket has many keys."""

import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest

from stickymoe.turn_log import digest_tables, head_table, sqlite_store
from stickymoe.turn_log.core.records import EMPTY_HEAD, PURGED_HEAD
from stickymoe.turn_log.scrubber import copy_store, verify_store
from stickymoe.turn_log.sqlite_database import CorruptLogError
from tests.support.log_stores import create_log_file, dump_logs, write_payload

BUCKET = 0
KEYS = [f"key-{index:04}" for index in range(2000)]


@pytest.fixture
def log_file(tmp_path, monkeypatch):
    for module in (head_table, sqlite_store):
        monkeypatch.setattr(module, "get_bucket", lambda _key: BUCKET)
    log_file = create_log_file(tmp_path)
    with closing(log_file.open_store()) as store:
        for key in KEYS:
            store.put_head(key, PURGED_HEAD)
        store.commit()
    return log_file


@pytest.fixture
def store(log_file):
    with closing(log_file.open_store()) as store:
        yield store


@pytest.fixture
def decode_head(store, monkeypatch):
    decoder = Mock(wraps=head_table._HEAD_DECODER)
    monkeypatch.setattr(head_table, "_HEAD_DECODER", decoder)
    return decoder.decode


def list_keys_in_pages(store):
    keys = [""]
    while True:
        page = store.list_heads(BUCKET, keys[-1], 100)
        keys += [key for key, _ in page]
        if len(page) < 100:
            return keys[1:]


def test_new_key_does_not_read_its_bucket(store, decode_head):
    for index in range(50):
        write_payload(store, f"new-{index}", b"turn")

    assert decode_head.call_count < 5 * len(KEYS)  # A hash collision reads the bucket twice.


def test_listing_is_linear(store, decode_head):
    assert list_keys_in_pages(store) == KEYS
    assert decode_head.call_count <= 2 * len(KEYS)


def test_hidden_key_is_detected_after_a_rollback_and_a_copy(log_file, store):
    with log_file.open_copy() as copy:
        list(copy_store(store, copy))
        installed = log_file.install_copy(store, copy)
    with closing(installed):
        installed.put_head(KEYS[7], EMPTY_HEAD)
        installed.roll_back()
        installed.connection.execute("DELETE FROM heads WHERE key = ?", (KEYS[7],))

        with pytest.raises(CorruptLogError):
            installed.get_head(KEYS[7])
        with pytest.raises(CorruptLogError):
            list_keys_in_pages(installed)


def test_keys_with_equal_hashes_are_distinct(tmp_path, monkeypatch):
    for module in (digest_tables, head_table, sqlite_store):
        monkeypatch.setattr(module, "compute_key_hash", lambda _key: 1)
    with closing(create_log_file(tmp_path).open_store()) as store:
        for module in (head_table, sqlite_store):
            monkeypatch.setattr(module, "get_bucket", lambda _key: BUCKET)
        store.put_head("hidden", PURGED_HEAD)
        assert store.get_head("other") == EMPTY_HEAD
        store.put_head("other", PURGED_HEAD)
        assert store.get_head("other") == PURGED_HEAD
        store.connection.execute("DELETE FROM heads")
        with pytest.raises(CorruptLogError):
            store.get_head("hidden")


def test_copy_under_writes_has_short_steps_and_reads_a_bucket_once(log_file, store, decode_head):
    keys, copied_count = list(KEYS), 0
    with log_file.open_copy() as copy:
        for _ in copy_store(store, copy):
            previous_count, copied_count = copied_count, len(list(copy.iterate_keys()))
            assert copied_count - previous_count < len(KEYS) / 4
            keys.append(f"new-{len(keys)}")
            write_payload(store, keys[-1], b"turn")
            store.commit()

        assert len(keys) - copied_count < len(KEYS) / 4
        assert decode_head.call_count < 4 * len(KEYS)
        assert dump_logs(copy, keys) == dump_logs(store, keys)


def test_start_after_a_crash_reads_no_head(log_file, store, decode_head, tmp_path, monkeypatch):
    monkeypatch.setattr(head_table, "MAX_VERIFIED_KEY_COUNT", len(KEYS) - 1)
    write_payload(store, "new", b"turn")
    store.commit()
    crash_path = shutil.copytree(log_file.path.parent, tmp_path / "crash")
    decode_head.reset_mock()

    with closing(create_log_file(crash_path).open_store()) as restarted:
        assert not decode_head.call_count
        assert restarted.digests.shards == store.digests.shards
        assert restarted.list_ranges(BUCKET) == store.list_ranges(BUCKET)


def test_scan_reads_one_key_range_per_step(store, decode_head):
    for _ in store.verify_bucket(BUCKET):
        assert decode_head.call_count < len(KEYS) / 4
        decode_head.reset_mock()


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM range_digests WHERE start_key = (SELECT max(start_key) FROM range_digests)",
        "UPDATE range_digests SET digest = digest - 1 WHERE start_key = ''",
        "UPDATE range_digests SET start_key = start_key || '0' WHERE start_key > ''",
    ],
)
def test_scan_finds_a_damaged_range(store, statement):
    store.connection.execute(statement)

    with pytest.raises(CorruptLogError):
        list(verify_store(store))


def test_scan_has_the_file_copied_if_a_key_hash_is_missing(store):
    store.connection.execute(
        "DELETE FROM key_hashes WHERE hash = (SELECT min(hash) FROM key_hashes)"
    )

    list(verify_store(store))

    assert store.has_orphaned_entries
