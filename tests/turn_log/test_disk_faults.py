"""The SQLite store on a full or failing disk."""

import errno
import itertools
import os
import random
import shutil
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.records import (
    EMPTY_HEAD,
    PURGED_HEAD,
    TOMBSTONE,
    Ballot,
    Head,
    create_entry,
    get_last_digest,
)
from stickymoe.turn_log.core.store import DiskFullError
from stickymoe.turn_log.dialogue_log import MAX_DIALOGUE_BYTES
from stickymoe.turn_log.disk_reserve import MIN_RESERVE_BYTES, PAGE_BYTES
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_store import MAX_ENTRY_COUNT
from tests.support.disks import DiskLimits, count_file_bytes, limit_file_size, read_file_bytes
from tests.support.log_stores import SHARD_MAP, create_log_file, dump_logs, write_payload

MIB = 1 << 20


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def limits(monkeypatch):
    return DiskLimits(monkeypatch)


def open_store(directory):
    return closing(create_log_file(directory).open_store())


def write_until_refused(store):
    """Return the keys that were written, each with the value of `is_full` after its write."""
    keys = {}
    with pytest.raises(DiskFullError):
        for index in itertools.count():
            write_payload(store, f"key-{index}", b"<text>" * 1000)
            store.commit()
            keys[f"key-{index}"] = store.is_full
    return keys


def delete_dialogue(store, key):
    store.put_head(key, replace(store.get_head(key), promised=Ballot(2**60, 2**60)))
    store.commit()
    write_payload(store, key, TOMBSTONE)
    store.commit()
    store.put_head(key, PURGED_HEAD)
    store.commit()


def raise_io_error(_descriptor):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


def test_payloads_use_the_first_part_of_the_reserve_and_are_then_refused(directory, limits):
    limits.capacities[directory] = 4 * MIB
    with open_store(directory) as store:
        assert count_file_bytes(directory) < 2 * MIB
        keys = write_until_refused(store)
        store.commit()

        assert list(keys.values()) == sorted(keys.values())
        assert MIN_RESERVE_BYTES / 2 < 6000 * sum(keys.values()) < MIN_RESERVE_BYTES
        assert (store.is_full, store.write_error) == (True, None)
        digests = store.digests.shards
    with open_store(directory) as store:
        assert (list(store.iterate_keys()), store.digests.shards) == (list(keys), digests)
        assert store.is_full


@pytest.mark.parametrize("capacity_mib", [2, 3, 4, 12])
def test_restarted_full_store_still_accepts_a_half_accepted_turn(directory, limits, capacity_mib):
    limits.capacities[directory] = capacity_mib * MIB - 100_000
    with open_store(directory) as store:
        for index in itertools.takewhile(lambda _: not store.is_full, itertools.count()):
            write_payload(store, f"key-{index}", bytes(20_000))
        store.commit()
    limits.fill_disk(directory)

    with open_store(directory) as store:
        write_payload(store, "key-0", b"x" * 200_000)
        store.commit()
    limits.fill_disk(directory)


def test_full_store_deletes_after_a_restart_and_becomes_writable(directory, limits):
    limits.capacities[directory] = 4 * MIB
    with open_store(directory) as store:
        keys = write_until_refused(store)
    limits.fill_disk(directory)

    with open_store(directory) as store:
        store.commit_fences({shard: {"node": Generation(0, 1, shard)} for shard in range(1024)})
        store.commit_shard_map(replace(SHARD_MAP, version=1))
        write_payload(store, "#shard-map", bytes(20_000))
        with pytest.raises(DiskFullError):
            write_payload(store, "new", b"x")
        for key in keys:
            delete_dialogue(store, key)
            limits.fill_disk(directory)
        assert b"<text>" not in read_file_bytes(directory)

        store.maintain_files()
        write_payload(store, "new", b"x")
        store.commit()
        assert not store.is_full
    limits.fill_disk(directory)


@pytest.mark.parametrize("head", [PURGED_HEAD, Head(promised=Ballot(2**60, 2**60))])
def test_new_keys_leave_the_reserve_that_deletions_and_restarts_need(directory, limits, head):
    limits.capacities[directory] = 4 * MIB
    with open_store(directory) as store:
        keys = write_until_refused(store)
        limits.fill_disk(directory)
        delete_dialogue(store, "never saved")
        with pytest.raises(DiskFullError):
            for index in range(20_000):
                store.put_head(f"tenant/{index:036}", head)
        store.commit()

    with open_store(directory) as store:
        store.commit_fences({shard: {"node": Generation(0, 1, shard)} for shard in range(1024)})
        for key in keys:
            delete_dialogue(store, key)
        assert store.write_error is None
        assert b"<text>" not in read_file_bytes(directory)
    limits.fill_disk(directory)


def test_new_key_does_not_use_the_space_that_a_tombstone_freed(directory, limits):
    limits.capacities[directory] = 4 * MIB
    with open_store(directory) as store:
        keys = write_until_refused(store)
        limits.fill_disk(directory)
        with pytest.raises(DiskFullError):
            for index in range(20_000):
                store.put_head(f"tenant/{index:036}", PURGED_HEAD)
        write_payload(store, next(iter(keys)), TOMBSTONE)

        with suppress(DiskFullError):
            store.put_head("new", PURGED_HEAD)

        assert store.get_head("new") == EMPTY_HEAD


def test_crash_while_closing_keeps_the_blocks_of_the_wal(directory, limits):
    with open_store(directory) as store:
        write_payload(store, "key", b"<secret>")
        store.commit()
    next(directory.glob("*-wal")).rename(directory / "turn-log.reserve")
    limits.fill_disk(directory)

    with open_store(directory) as store:
        delete_dialogue(store, "key")
        limits.fill_disk(directory)
        assert b"<secret>" not in read_file_bytes(directory)


@pytest.mark.parametrize("entry_count", [1, MAX_ENTRY_COUNT - 1])
def test_largest_dialogue_is_deleted_without_free_space(directory, limits, entry_count):
    entries, payload = [], b"x" * (MAX_DIALOGUE_BYTES // entry_count)
    for _ in range(entry_count):
        entries.append(create_entry(get_last_digest(entries), payload))
    with open_store(directory) as store:
        for end in range(entry_count % 512, entry_count + 1, 512):
            head = Head(length=end, digest=entries[end - 1].digest)
            store.put_head("key", head, entries[max(end - 512, 0) : end])
        store.commit()
    limits.fill_disk(directory)

    with open_store(directory) as store:
        delete_dialogue(store, "key")
        limits.fill_disk(directory)
        assert b"x" * 64 not in read_file_bytes(directory)
    shutil.rmtree(directory)


def test_reserve_grows_with_the_log(directory, limits):
    with open_store(directory) as store:
        for index in range(32):
            write_payload(store, f"large-{index}", bytes(MIB))
        store.commit()
        while store.maintain_files():
            pass
        limits.fill_disk(directory)
        assert 2 * PAGE_BYTES * len(write_until_refused(store)) > 2 * MIN_RESERVE_BYTES
    shutil.rmtree(directory)


@pytest.mark.parametrize("seed", range(3))
def test_crash_keeps_every_commit_while_the_disk_fills_and_empties(directory, limits, seed):
    rng, keys = random.Random(seed), [f"key-{index}" for index in range(20)]
    image = directory.with_name("image")
    with open_store(directory) as store:
        limits.fill_disk(directory)
        for _ in range(60):
            for key in rng.sample(keys, 4):
                with suppress(DiskFullError):
                    write_payload(store, key, rng.randbytes(int(2 ** rng.uniform(0, 17))))
            if rng.random() < 0.4:
                store.put_head(rng.choice(keys), EMPTY_HEAD)
            rng.choice([store.commit, store.commit, store.roll_back])()
            store.maintain_files()
            limits.fill_disk(directory)
            limits.capacities[directory] += 2 * MIB * (rng.random() < 0.05)

            with open_store(shutil.copytree(directory, image)) as recovered:
                assert dump_logs(recovered, keys) == dump_logs(store, keys)
            shutil.rmtree(image)


def test_write_error_lasts_until_the_disk_works_and_clears_without_requests(directory):
    with open_store(directory) as store:
        with limit_file_size(100_000):
            with pytest.raises(UnavailableError):
                write_payload(store, "key", b"<refused>" * 20_000)
                store.commit()
            store.roll_back()
        with limit_file_size(0), pytest.raises(UnavailableError):
            store.maintain_files()
        assert store.get_head("key") == EMPTY_HEAD
        store.commit()
        assert "storage failed" in store.write_error
        assert store.has_residue and b"<refused>" in read_file_bytes(directory)

        store.maintain_files()
        assert (store.write_error, store.has_residue) == (None, False)
        assert b"<refused>" not in read_file_bytes(directory)


def test_failed_erasure_of_the_wal_is_reported_and_retried(directory, monkeypatch):
    with open_store(directory) as store:
        write_payload(store, "key", b"<secret>")
        store.commit()
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", raise_io_error)
            delete_dialogue(store, "key")
        assert store.has_residue and "Input/output error" in store.write_error

        store.maintain_files()
        assert (store.write_error, store.has_residue) == (None, False)
        assert b"<secret>" not in read_file_bytes(directory)


def test_interrupted_erasure_of_the_wal_is_completed_at_the_next_start(directory):
    with open_store(directory):
        pass
    with next(directory.glob("*-wal")).open("r+b") as wal:
        wal.seek(MIB // 2)
        wal.write(b"<secret>")
    with open_store(directory):
        assert b"<secret>" not in read_file_bytes(directory)


def test_no_commit_depends_on_frames_that_may_be_only_in_the_page_cache(directory, monkeypatch):
    with open_store(directory) as store:
        write_payload(store, "unsynced", b"<unsynced>")
        store.commit()
        image = shutil.copytree(directory, directory.with_name("image"))

    monkeypatch.setattr(os, "fdatasync", raise_io_error)
    with open_store(image) as store:
        with pytest.raises(UnavailableError, match="Input/output error"):
            write_payload(store, "later", b"payload")
        monkeypatch.undo()
        write_payload(store, "later", b"payload")
        store.commit()
        assert b"<unsynced>" not in next(image.glob("*-wal")).read_bytes()
        assert b"<unsynced>" in next(image.glob("*.sqlite")).read_bytes()


def test_truncated_wal_is_damage_and_not_a_disk_failure(directory):
    with open_store(directory) as store:
        write_payload(store, "key", b"payload")
        store.commit()
        os.truncate(next(directory.glob("*-wal")), 100)
        with pytest.raises(CorruptLogError), translate_errors():
            store.reset_wal()


def test_salvage_without_space_keeps_the_file_and_continues_later(directory, limits):
    limits.capacities[directory] = 8 * MIB
    with open_store(directory) as store:
        expected = dump_logs(store, write_until_refused(store))
    create_log_file(directory).rename_corrupt_file()

    with pytest.raises(UnavailableError, match=r"cannot salvage .*turn-log.corrupt"):
        open_store(directory)
    limits.capacities.clear()
    with open_store(directory) as store:
        assert dump_logs(store, expected) == expected
