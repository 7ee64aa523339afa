"""The store lists its dialogues without reading tombstones or index records."""

from contextlib import closing

from stickymoe.turn_log.core.records import EMPTY_HEAD, PURGED_HEAD
from stickymoe.turn_log.scrubber import copy_store
from tests.support.log_stores import create_log_file, write_payload


def list_dialogues(store):
    keys, after_id = [], 0
    while page := store.list_dialogue_keys(after_id, 1):
        [(after_id, key)] = page
        keys.append(key)
    return sorted(keys)


def test_listing_follows_deletions_rollbacks_repairs_copies_and_restarts(tmp_path):
    log_file, expected = create_log_file(tmp_path), ["a/kept", "a/repaired", "a/rolled-back"]
    with closing(log_file.open_store()) as store, log_file.open_copy() as copy:
        for key in ("a/purged", "a/moved", "a/#record", *expected):
            write_payload(store, key, b"text")
        store.put_head("a/purged", PURGED_HEAD)
        store.put_head("a/moved", EMPTY_HEAD)
        store.damaged_keys.add(key := "a/repaired")
        store.put_head(key, store.get_head(key), store.get_entries(key, 0))
        store.commit()
        store.put_head("a/rolled-back", PURGED_HEAD)
        write_payload(store, "a/uncommitted", b"text")
        store.roll_back()
        write_payload(store, "a/#reused-row", b"text")
        store.commit()
        assert list_dialogues(store) == expected

        list(copy_store(store, copy))
        with closing(log_file.install_copy(store, copy)) as installed:
            assert list_dialogues(installed) == expected
    with closing(log_file.open_store()) as store:
        assert list_dialogues(store) == expected
