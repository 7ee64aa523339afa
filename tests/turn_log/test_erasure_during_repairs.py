"""Deletions while a salvage or a scan reads the file's pages."""

import random
from contextlib import closing
from types import SimpleNamespace

import pytest

from stickymoe.turn_log.core.records import PURGED_HEAD
from stickymoe.turn_log.disk_reserve import PAGE_BYTES
from stickymoe.turn_log.scrubber import Scrubber, verify_store
from stickymoe.turn_log.stray_data import scan_for_stray_data
from tests.support.bit_flips import flip_bit
from tests.support.disks import read_file_bytes
from tests.support.log_stores import create_log_file, dump_logs, write_payload


@pytest.fixture
def log_file(tmp_path):
    return create_log_file(tmp_path / "data")


class Workload:
    """Writes and deletions that split, merge and reuse the pages of the trees."""

    def __init__(self, store, seed, key_count):
        self.store, self.rng = store, random.Random(seed)
        self.keys, self.live_keys = [], []
        for _ in range(key_count):
            self.add_dialogue()
        store.commit()

    def add_dialogue(self):
        self.keys.append(key := f"tenant/{len(self.keys)}")
        self.live_keys.append(key)
        for _ in range(self.rng.choice([1, 2, 12])):
            self.add_turn(key)

    def add_turn(self, key):
        write_payload(self.store, key, f"<{key}>".encode() * self.rng.choice([1, 200]))

    def change_store(self):
        """Return the text of the dialogue that was deleted."""
        self.add_dialogue()
        self.add_turn(self.rng.choice(self.live_keys))
        key = self.live_keys.pop(self.rng.randrange(len(self.live_keys)))
        self.store.put_head(key, PURGED_HEAD)
        self.store.commit()
        return f"<{key}>".encode()


@pytest.mark.parametrize("seed", range(3))
def test_salvage_erases_deleted_text_from_both_files_and_keeps_all_other_turns(
    log_file, seed, timeouts
):
    with closing(log_file.open_store()) as store:
        workload, copies, deleted_text = Workload(store, seed, key_count=150), [], None
        worker = SimpleNamespace(
            install_copy=lambda copy: copies.append(dump_logs(copy, workload.keys))
        )

        for step_index, _ in enumerate(
            Scrubber(SimpleNamespace(timeouts=timeouts.log), worker, log_file)._salvage_store(store)
        ):
            if deleted_text:
                assert not read_file_bytes(log_file.path.parent).count(deleted_text)
            deleted_text = workload.change_store() if step_index % 30 == 0 else None

        assert copies == [dump_logs(store, workload.keys)]


@pytest.mark.parametrize("seed", range(3))
def test_concurrent_writes_are_not_mistaken_for_unreferenced_pages(log_file, seed):
    with closing(log_file.open_store()) as store:
        workload = Workload(store, seed, key_count=300)

        for step_index, is_found in enumerate(scan_for_stray_data(store)):
            assert not is_found
            if step_index % 4 == 0:
                workload.change_store()


@pytest.mark.parametrize("key_count", [0, 300])
def test_scan_finds_text_on_pages_that_are_neither_used_nor_free(log_file, key_count):
    with closing(log_file.open_store()) as store:
        store.connection.executescript(
            "CREATE TABLE leaked AS SELECT printf('%.12000c', 'x'); PRAGMA writable_schema = ON; "
            "DELETE FROM sqlite_master WHERE name = 'leaked'"
        )
        Workload(store, 0, key_count)

    with closing(log_file.open_store()) as store:
        assert any(scan_for_stray_data(store))


def test_purges_are_listed_from_the_latest_after_a_restart(log_file):
    with closing(log_file.open_store()) as store:
        keys = random.Random(0).sample(Workload(store, 0, key_count=50).keys, 6)
        for key in keys:
            store.put_head(key, PURGED_HEAD)
        store.commit()

    with closing(log_file.open_store()) as store:
        latest_keys, before_id = store.list_purges(None, 2)
        earlier_keys, before_id = store.list_purges(before_id, 100)
        assert (set(earlier_keys), set(latest_keys)) == (set(keys[:4]), set(keys[4:]))
        assert store.list_purges(before_id, 100) == ([], None)


def test_damaged_tombstone_index_is_repaired_by_a_copy(log_file):
    with closing(log_file.open_store()) as store:
        query = "SELECT rootpage FROM sqlite_master WHERE name = 'tombstones'"
        [(page_number,)] = store.connection.execute(query)
    flip_bit(log_file.path, 8 * (page_number - 1) * PAGE_BYTES)

    with closing(log_file.open_store()) as store:
        list(verify_store(store))
        assert store.has_orphaned_entries
