"""A store hides the tombstones that its map has expired, before and after it erases their rows."""

import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from stickymoe.turn_log.core import key_ranges, shard_map
from stickymoe.turn_log.core.head_cache import HeadCache, VoterSnapshot
from stickymoe.turn_log.core.records import EMPTY_HEAD, PURGED_HEAD
from stickymoe.turn_log.scrubber import copy_store, verify_store
from tests.support.log_stores import SHARD_MAP, create_log_file, write_payload
from tests.turn_log.simulation.memory_store import DiskImage, MemoryStore

BUCKETS = (0, 100)
KEYS = [f"key-{index}" for index in range(60)]


@pytest.fixture(autouse=True)
def use_two_buckets(monkeypatch):
    monkeypatch.setattr(shard_map, "xxh3_64_intdigest", lambda key: BUCKETS[key[-1] % 2])
    monkeypatch.setattr(key_ranges, "MEAN_RANGE_KEY_COUNT", 4)


def describe_store(store):
    return (
        store.digests.shards,
        [store.get_head(key) for key in KEYS],
        [store.list_heads(bucket, "", limit) for bucket in BUCKETS for limit in (3, len(KEYS))],
        store.compute_tombstone_digests(store.shard_map.first_period + 2).items()
        - {(0, 0), (1, 0)},
    )


def apply_random_step(rng, stores):
    key, step, first_period = rng.choice(KEYS), rng.random(), stores[0].shard_map.first_period
    tombstone = replace(PURGED_HEAD, deletion_period=first_period + rng.randrange(3))
    for store in stores:
        if step < 0.45:
            store.put_head(key, tombstone)
        elif step < 0.85 and not store.get_head(key).is_purged:
            write_payload(store, key, b"turn")
        elif step < 0.9:
            store.put_head(key, EMPTY_HEAD)
        elif step < 0.95:
            store.erase_expired_keys(2)
        else:
            store.commit_shard_map(
                replace(SHARD_MAP, first_period=first_period + 1, period=first_period + 3)
            )


@pytest.mark.parametrize("seed", range(4))
def test_store_equals_the_model_also_after_a_restart_a_copy_and_a_salvage(tmp_path, seed):
    rng, log_file = random.Random(seed), create_log_file(tmp_path)
    model = MemoryStore(DiskImage(SHARD_MAP, {}))
    with closing(log_file.open_store()) as store:
        store.commit_shard_map(first_map := replace(SHARD_MAP, first_period=120))
        model.commit_shard_map(first_map)  # From 128 on, a period's encoding has two bytes.
        for _ in range(400):
            apply_random_step(rng, [store, model])
            assert describe_store(store) == describe_store(model)
        purged_keys = {key for key in KEYS if model.get_head(key).is_purged}
        assert store.find_purged_keys(KEYS) == purged_keys
        store.commit()
        list(verify_store(store))
        assert not store.has_orphaned_entries
    with closing(log_file.open_store()) as store:
        assert describe_store(store) == describe_store(model)
        with log_file.open_copy() as copy:
            list(copy_store(store, copy))
            copy.commit_shard_map(store.shard_map)
            assert describe_store(copy) == describe_store(model)
    log_file.rename_corrupt_file()
    with closing(log_file.open_store()) as store:
        assert describe_store(store) == describe_store(model)


def test_erasure_frees_every_row_of_an_expired_key(tmp_path):
    with closing(create_log_file(tmp_path).open_store()) as store:
        for key in KEYS:
            store.put_head(key, PURGED_HEAD)
        store.commit_shard_map(replace(SHARD_MAP, first_period=1))

        while store.erase_expired_keys(10):
            pass

        row_counts = {
            table: store.connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
            for table in ("heads", "key_hashes", "range_digests", "bucket_digests")
        }
    assert list(row_counts.values()) == [0, 0, len(BUCKETS), len(BUCKETS)]


@pytest.mark.parametrize("change", ["digest = digest - 1", "period = 1"])
def test_scan_has_the_file_copied_if_the_digest_of_a_period_is_damaged(tmp_path, change):
    with closing(create_log_file(tmp_path).open_store()) as store:
        for key in KEYS:
            store.put_head(key, PURGED_HEAD)
        store.commit_shard_map(replace(SHARD_MAP, period=1))
        store.connection.execute(f"UPDATE bucket_digests SET {change} WHERE period = 0")

        list(verify_store(store))

        assert store.has_orphaned_entries


def test_scan_finds_no_damage_while_expired_keys_are_erased(tmp_path):
    with closing(create_log_file(tmp_path).open_store()) as store:
        for key in KEYS:
            period = 0 if key_ranges.is_range_start(key) else 1
            store.put_head(key, replace(PURGED_HEAD, deletion_period=period))
        store.commit_shard_map(replace(SHARD_MAP, first_period=1, period=2))

        for _ in store.verify_bucket(BUCKETS[0]):
            store.erase_expired_keys(len(KEYS))

        assert not store.has_orphaned_entries


def test_cache_omits_a_tombstone_that_its_own_batch_expired():
    cache, voters = HeadCache(), VoterSnapshot(replace(SHARD_MAP, first_period=1), {0: None})

    cache.apply_update(voters, [("key", PURGED_HEAD)])

    assert cache.get_head("key") is None
