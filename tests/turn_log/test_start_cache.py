"""After a clean stop, a start reads no head."""

import shutil
from contextlib import closing

import pytest

from stickymoe.turn_log import start_cache
from stickymoe.turn_log.core import key_ranges, shard_map
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.bit_flips import flip_bit
from tests.support.log_stores import create_log_file, write_payload

KEYS = [f"tenant/{index}" for index in range(300)]


@pytest.fixture(autouse=True)
def use_small_ranges(monkeypatch):
    monkeypatch.setattr(start_cache, "MIN_KEY_COUNT", 1)
    monkeypatch.setattr(key_ranges, "MEAN_RANGE_KEY_COUNT", 4)


@pytest.fixture
def full_reads(monkeypatch):
    stores, load_digests = [], SqliteStore.load_digests

    def record_load(store):
        stores.append(store)
        load_digests(store)

    monkeypatch.setattr(SqliteStore, "load_digests", record_load)
    return stores


def write_and_stop(log_file, keys):
    store = log_file.open_store()
    for key in keys:
        write_payload(store, key, b"turn")
    store.commit()
    log_file.close_store(store)


def describe_memory(log_file):
    with closing(log_file.open_store()) as store:
        buckets = map(shard_map.get_bucket, KEYS)
        return (
            store.digests.shards,
            [list(store.digests.get_ranges(bucket).iterate_ranges("")) for bucket in buckets],
            [store.key_hashes.may_contain(shard_map.get_bucket(key), key) for key in KEYS],
            store.list_dialogue_keys(0, len(KEYS)),
        )


def test_cache_equals_a_full_read_and_is_used_once(tmp_path, full_reads):
    write_and_stop(log_file := create_log_file(tmp_path), KEYS[:200])
    full_reads.clear()

    from_cache = describe_memory(log_file)

    assert not full_reads
    assert from_cache == describe_memory(log_file) and full_reads


@pytest.mark.parametrize("change", ["restored log", "restored cache", "damaged cache"])
def test_cache_of_another_state_is_ignored(tmp_path, full_reads, change):
    log_file = create_log_file(tmp_path / "data")
    cache_path = log_file.path.with_suffix(".start-cache")
    write_and_stop(log_file, KEYS[:100])
    backup = shutil.copytree(tmp_path / "data", tmp_path / "backup")
    write_and_stop(log_file, KEYS[100:])
    if change == "damaged cache":
        flip_bit(cache_path, 4 * cache_path.stat().st_size)
    else:
        path = log_file.path if change == "restored log" else cache_path
        shutil.copy2(backup / path.name, path)
    full_reads.clear()

    describe_memory(log_file)

    assert full_reads


async def test_restarted_node_reads_no_head(cluster, full_reads):
    node = cluster.get_replicas(KEYS[0])[0]
    await node.append_payloads(KEYS[0], [b"turn"])
    await node.wait_until_stored(KEYS[0], [b"turn"])
    await node.stop()

    await node.start()

    assert not full_reads and await node.get_stored_payloads(KEYS[0]) == [b"turn"]
