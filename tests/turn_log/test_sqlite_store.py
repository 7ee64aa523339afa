"""The SQLite store against an in-memory model, under deletion and under corruption."""

import random
import re
import shutil
import sys
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log import sqlite_store
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.ranges import PAGE_ERASE_COUNT
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    PURGED_HEAD,
    TOMBSTONE,
)
from stickymoe.turn_log.core.shard_map import DEFAULT_SHARD_COUNT, ReplicaSet, ShardMap, get_bucket
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.log_identity import LogIdentity
from stickymoe.turn_log.reopening import create_replica
from stickymoe.turn_log.scrubber import BUCKETS_PER_COMMIT, copy_store, verify_store
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from tests.support.disks import limit_file_size, read_file_bytes
from tests.support.log_stores import SHARD_MAP, create_log_file, dump_logs, write_payload
from tests.turn_log.simulation.memory_store import DiskImage, MemoryStore

FENCES = {7: {"edge-1-0": Generation(2, 3, 2**62)}, 9: {}}


@pytest.fixture
def log_file(tmp_path):
    return create_log_file(tmp_path)


@pytest.mark.parametrize("seed", range(3))
def test_store_matches_model_across_rollbacks_and_reopening(log_file, seed):
    rng, keys = random.Random(seed), [f"tenant/é-{index}" for index in range(8)]
    store, model = log_file.open_store(), MemoryStore(DiskImage(SHARD_MAP, {}))
    for _ in range(150):
        key, payload, choice = rng.choice(keys), rng.randbytes(rng.randrange(3000)), rng.random()
        for target in (store, model):
            write_payload(target, key, payload, replace_last=choice < 0.2)
            if choice > 0.9:
                target.put_head(key, PURGED_HEAD if choice > 0.95 else EMPTY_HEAD)
        match rng.choice(["commit", "continue", "continue", "roll back", "reopen"]):
            case "commit":
                store.commit()
                model.commit()
            case "roll back":
                store.roll_back()
                model = MemoryStore(model.durable_image)
            case "reopen":
                store.close()
                store, model = log_file.open_store(), MemoryStore(model.durable_image)
        assert dump_logs(store, keys) == dump_logs(model, keys)
        assert store.digests.shards == model.digests.shards
        assert store.list_heads(get_bucket(key), "", 9) == model.list_heads(get_bucket(key), "", 9)
    store.close()


def test_fences_survive_reopening_a_copy_and_a_salvage(log_file):
    with closing(log_file.open_store()) as store:
        assert store.fences == {}
        store.commit_fences({1: {"replaced": Generation()}})
        store.commit_fences(FENCES)
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        installed = log_file.install_copy(store, copy)
    with closing(installed):
        assert installed.fences == FENCES
    log_file.rename_corrupt_file()
    with closing(log_file.open_store()) as store:
        assert store.fences == FENCES


@pytest.mark.parametrize("table", ["fences", "fences_copy"])
@pytest.mark.parametrize("statement", ["UPDATE {} SET fences = x'00'", "DELETE FROM {}"])
def test_damaged_fences_need_a_copy_or_after_a_restart_a_salvage(log_file, statement, table):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", b"payload")
        store.commit_fences(FENCES)
        expected = dump_logs(store, ["key"])
        store.connection.execute(statement.format(table))
        store.commit()
        list(verify_store(store))
        assert store.has_orphaned_entries

    with closing(log_file.open_store()) as store:
        assert (dump_logs(store, ["key"]), store.fences) == (expected, FENCES)


@pytest.mark.parametrize(
    "statement", ["UPDATE fences_copy SET fences = x'00'", "DROP TABLE fences_copy"]
)
def test_salvage_without_intact_fences_keeps_the_turns(log_file, statement):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", b"payload")
        store.commit_fences(FENCES)
        expected = dump_logs(store, ["key"])
        store.connection.execute("UPDATE fences SET fences = x'00'")
        store.connection.execute(statement)
        store.commit()

    with closing(log_file.open_store()) as store:
        assert (dump_logs(store, ["key"]), store.fences) == (expected, {})


def test_copy_of_an_erased_log_needs_little_space(log_file, monkeypatch):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", bytes(16 << 20))
        store.put_head("key", EMPTY_HEAD)
        store.commit()
        usage = shutil.disk_usage(log_file.path)._replace(free=8 << 20)
        monkeypatch.setattr(shutil, "disk_usage", lambda _path: usage)

        with log_file.open_copy(store.reserve.count_used_bytes()) as copy:
            assert list(copy.iterate_keys()) == []


def test_rejoining_node_erases_its_old_copy_in_bounded_transactions(log_file):
    with closing(log_file.open_store()) as store:
        store.commit_shard_map(replace(store.shard_map, shards={0: ReplicaSet(tuple("abc"))}))
        for index in range(10 * PAGE_ERASE_COUNT):
            write_payload(store, f"key-{index}", b"payload")
        store.commit()
        statements = []
        store.connection.set_trace_callback(statements.append)
        shards = dict.fromkeys(
            range(DEFAULT_SHARD_COUNT), ReplicaSet(tuple("abc"), "new", "c", epoch=0)
        )
        shard_map = replace(store.shard_map, version=store.shard_map.version + 1, shards=shards)

        create_replica("new", "site", 1, store).install_shard_map(shard_map)

        assert list(store.iterate_keys()) == []
        assert statements.count("COMMIT") >= 10


def test_entries_are_read_in_pages_and_tombstones_are_recorded(log_file):
    with closing(log_file.open_store()) as store:
        for payload in (b"aa", b"bb", b"cc"):
            write_payload(store, "key", payload)
        entries = store.get_entries("key", 0)
        for max_bytes, count in [(0, 1), (2, 1), (3, 2), (6, 3), (7, 3)]:
            assert store.get_entries("key", 0, max_bytes) == entries[:count]
        assert store.tombstoned_keys == set()
        write_payload(store, "key", TOMBSTONE)
        store.commit()
        assert store.tombstoned_keys == {"key"}

    with closing(log_file.open_store()) as store:
        list(verify_store(store))
        assert store.tombstoned_keys == {"key"}


def test_commits_use_fsync(log_file):
    with closing(log_file.open_store()) as store:
        assert store.connection.execute("PRAGMA synchronous").fetchone() == (2,)


@pytest.mark.parametrize("seed", range(3))
def test_purged_payloads_leave_no_bytes_in_any_file(log_file, seed):
    rng, keys = random.Random(seed), [f"key-{index}" for index in range(300)]
    with closing(log_file.open_store()) as store:
        for key in rng.choices(keys, k=3000):
            write_payload(store, key, f"<{key}>".encode() * int(2 ** rng.uniform(0, 9)))
        store.commit()
        for key in keys[::2]:
            store.put_head(key, PURGED_HEAD)
        store.commit()

        contents = read_file_bytes(log_file.path.parent)
    assert {key.decode() for key in re.findall(rb"<(key-\d+)>", contents)} == set(keys[1::2])


def test_store_opens_and_reads_while_the_kernel_refuses_writes(log_file):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", b"first")
        store.commit()
        expected = dump_logs(store, ["key"])

    with limit_file_size(0):
        store = log_file.open_store()
        with pytest.raises(UnavailableError, match="storage failed"), translate_errors():
            write_payload(store, "key", b"refused")
            store.commit()
        store.roll_back()
        assert dump_logs(store, ["key"]) == expected
    write_payload(store, "key", b"second")
    store.commit()
    store.close()

    with closing(log_file.open_store()) as store:
        assert [entry.payload for entry in store.get_entries("key", 0)] == [b"first", b"second"]


def test_later_format_version_is_refused(log_file):
    with closing(log_file.open_store()) as store:
        store.commit_identity(LogIdentity(format_version=99))

    with pytest.raises(UsageError, match=r"format_version=99.*format_version=3"):
        log_file.open_store()


def test_file_can_grow_to_16_terabytes(log_file):
    with closing(log_file.open_store()) as store:
        [(page_count,)] = store.connection.execute("PRAGMA max_page_count")
        [(page_bytes,)] = store.connection.execute("PRAGMA page_size")
    assert page_count * page_bytes > 16e12


def test_metadata_survives_reopening_a_copy_and_a_salvage(log_file):
    metadata = ReplicaMetadata(attempt=7, next_map=SHARD_MAP)
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        store.commit_metadata(metadata)
        log_file.install_copy(store, copy).close()
    log_file.rename_corrupt_file()

    with closing(log_file.open_store()) as store:
        assert store.metadata == replace(metadata, salvaged_start_number=0)


@pytest.mark.parametrize("seed", range(3))
def test_bit_flip_is_harmless_or_detected(log_file, caplog, seed):
    rng, keys = random.Random(seed), [f"key-{index}" for index in range(80)]
    with closing(log_file.open_store()) as store:
        for key in keys + rng.sample(keys, 20):
            write_payload(store, key, rng.randbytes(8))
        store.commit()
        expected = dump_logs(store, keys)
    original = log_file.path.read_bytes()

    for offset in rng.sample([offset for offset, value in enumerate(original) if value], 60):
        contents = bytearray(original)
        contents[offset] ^= 1 << rng.randrange(8)
        caplog.clear()
        log_file.path.write_bytes(contents)
        with (
            closing(log_file.open_store()) as store,
            suppress(CorruptLogError, DamagedEntriesError),
            translate_errors(),
        ):
            is_quarantined = "turn log is corrupt" in caplog.text
            for key, log in dump_logs(store, keys).items():
                assert log == expected[key] or (is_quarantined and log == (EMPTY_HEAD, [])), offset
            write_payload(store, "new key", b"payload")
            store.commit()


def test_interrupted_salvage_resumes_and_keeps_later_writes(log_file, monkeypatch):
    keys = [f"key-{index}" for index in range(3)]
    with closing(log_file.open_store()) as store:
        for key in keys:
            write_payload(store, key, b"payload")
        store.commit()
        expected = dump_logs(store, keys)
    log_file.rename_corrupt_file()
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(sqlite_store.SqliteStore, "put_head", lambda *_: sys.exit())
        log_file.open_store()

    with closing(log_file.open_store()) as store:
        assert dump_logs(store, keys) == expected
        write_payload(store, keys[0], b"later payload")
        store.put_head(keys[1], PURGED_HEAD)
        store.commit_shard_map(ShardMap(cluster_id=1, version=1, locations={}, shards={}))
        expected = dump_logs(store, keys)
    with closing(log_file.open_store()) as store:
        assert (dump_logs(store, keys), store.shard_map.version) == (expected, 1)


def test_copy_ends_although_every_key_changes_between_its_steps(log_file):
    keys = [f"key-{index}" for index in range(4 * BUCKETS_PER_COMMIT)]
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:

        def write_all_keys():
            for key in keys:
                write_payload(store, key, b"turn")
            store.commit()

        write_all_keys()
        for step_count, _ in enumerate(copy_store(store, copy)):
            assert step_count < 20
            write_all_keys()
        assert dump_logs(copy, keys) == dump_logs(store, keys)


def test_purge_after_a_salvage_leaves_no_text(log_file):
    with closing(log_file.open_store()) as store:
        write_payload(store, "key", b"<secret>")
        store.commit()
    log_file.rename_corrupt_file()

    with closing(log_file.open_store()) as store:
        store.put_head("key", PURGED_HEAD)
        store.commit()
        assert b"<secret>" not in read_file_bytes(log_file.path.parent)


@pytest.mark.parametrize("is_pointer_damaged", [False, True])
def test_purge_of_a_repaired_dialogue_does_not_wait_for_the_copy(log_file, is_pointer_damaged):
    payloads = [("key", b"<damaged>"), ("key", b"<intact.>"), ("other", b"<foreign>")]
    with closing(log_file.open_store()) as store:
        for key, payload in payloads:
            write_payload(store, key, payload * 1364)  # Exactly three overflow pages.
        store.commit()
        expected = dump_logs(store, ["key", "other"])
    contents = bytearray(log_file.path.read_bytes())
    offset, foreign_offset = contents.index(b"<damaged>"), contents.index(b"<foreign>")
    if is_pointer_damaged:
        contents[offset - 4 : offset] = contents[foreign_offset - 4 : foreign_offset]
    else:
        contents[offset] ^= 1
    log_file.path.write_bytes(contents)

    with closing(log_file.open_store()) as store:
        list(verify_store(store))
        assert store.damaged_keys == {"key"}
        store.put_head("key", *expected["key"])
        store.put_head("key", PURGED_HEAD)
        store.commit()

        contents = read_file_bytes(log_file.path.parent)
        assert b"<intact.>" not in contents
        assert (b"<damaged>" in contents) == is_pointer_damaged
        assert store.has_residue
        assert dump_logs(store, ["other"])["other"] == expected["other"]


def test_purge_reaches_a_copy_in_progress_at_its_next_step(log_file):
    keys = [f"key-{index}" for index in range(20 * BUCKETS_PER_COMMIT)]
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        for key in keys:
            write_payload(store, key, f"<{key}>".encode())
        store.commit()
        steps = copy_store(store, copy)
        next(steps)
        copied_key = next(copy.iterate_keys())
        store.put_head(copied_key, PURGED_HEAD)
        store.commit()

        next(steps)
        assert f"<{copied_key}>".encode() not in read_file_bytes(log_file.path.parent)


def test_damaged_reserve_schedules_a_copy(log_file):
    with closing(log_file.open_store()) as store:
        store.connection.execute("UPDATE reserve SET zeros = x'01' WHERE rowid = 3")
        list(verify_store(store))
        assert store.has_orphaned_entries


def test_index_records_share_pages_and_can_be_salvaged(log_file):
    keys = [f"tenant/#{index}" for index in range(200)]
    with closing(log_file.open_store()) as store:
        used_bytes = store.reserve.count_used_bytes()
        for key in keys * 2:
            write_payload(store, key, key.encode() * 4)
        store.commit()
        assert store.reserve.count_used_bytes() - used_bytes < 400 * 2 * len(keys)
        expected = dump_logs(store, keys)
    log_file.rename_corrupt_file()

    with closing(log_file.open_store()) as store:
        assert dump_logs(store, keys) == expected
