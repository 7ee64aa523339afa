"""Catch-up in a bucket with many keys reads and sends only the key ranges that differ."""

import random
from contextlib import closing
from unittest.mock import Mock

import pytest

from stickymoe.turn_log import head_table
from stickymoe.turn_log.core import catch_up, key_ranges, ranges, shard_map
from stickymoe.turn_log.core.messages import SyncScope
from stickymoe.turn_log.core.records import EMPTY_HEAD, PURGED_HEAD
from stickymoe.turn_log.sqlite_database import CorruptLogError
from tests.support.log_stores import create_log_file

BUCKET = SHARD = 0


@pytest.fixture(autouse=True)
def use_one_bucket(monkeypatch):
    monkeypatch.setattr(shard_map, "xxh3_64_intdigest", lambda _key: BUCKET)


def create_keys(key_count):
    return [f"kéy-{index}" for index in range(key_count)]


def open_store_with_keys(directory, keys):
    store = create_log_file(directory).open_store()
    for key in keys:
        store.put_head(key, PURGED_HEAD)
    store.commit()
    return closing(store)


def copy_different_heads(source, destination):
    replica, scope, after_key = Mock(store=destination), SyncScope(0, {SHARD: 0}), None
    while True:
        request = catch_up._create_listing(replica, scope, after_key)
        page = ranges.list_different_heads(source, request)
        for key, head in page.heads:
            if destination.get_head(key) != head:
                destination.put_head(key, head)
        if page.is_last:
            return
        after_key, _ = page.heads[-1]


@pytest.mark.parametrize("key_count", [2000, 8000])
def test_reads_for_one_missing_key_do_not_grow_with_the_bucket(tmp_path, monkeypatch, key_count):
    keys = create_keys(key_count)
    with open_store_with_keys(tmp_path / "restarted", keys[:777] + keys[778:]):
        pass
    with (
        open_store_with_keys(tmp_path / "source", keys) as source,
        open_store_with_keys(tmp_path / "restarted", []) as restarted,
    ):
        decoder = Mock(wraps=head_table._HEAD_DECODER)
        monkeypatch.setattr(head_table, "_HEAD_DECODER", decoder)

        copy_different_heads(source, restarted)

        assert restarted.digests.shards == source.digests.shards
        assert decoder.decode.call_count < 5 * ranges.PAGE_HEAD_COUNT


@pytest.mark.parametrize("seed", range(4))
def test_listing_misses_no_key_after_erasures_and_rollbacks(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(key_ranges, "MEAN_RANGE_KEY_COUNT", 4)
    monkeypatch.setattr(ranges, "PAGE_HEAD_COUNT", 3)
    rng, keys = random.Random(seed), create_keys(200)
    with (
        open_store_with_keys(tmp_path / "source", keys) as source,
        open_store_with_keys(tmp_path / "destination", keys) as destination,
    ):
        for store in (source, destination):
            for key in rng.choices(keys[::3], k=200):
                store.put_head(key, rng.choice([EMPTY_HEAD, PURGED_HEAD]))
                if rng.random() < 0.2:
                    rng.choice([store.commit, store.roll_back])()

        copy_different_heads(source, destination)

        assert source.read_bucket(BUCKET).keys() <= destination.read_bucket(BUCKET).keys()


def test_hidden_key_fails_the_listing_and_the_split_of_its_range(tmp_path):
    keys = sorted(create_keys(1000))
    index = max(index for index, key in enumerate(keys) if key_ranges.is_range_start(key))
    start_key, hidden_key = keys.pop(index), keys[index - 1]
    with (
        open_store_with_keys(tmp_path / "source", keys) as source,
        open_store_with_keys(tmp_path / "destination", set(keys) - {hidden_key}) as destination,
    ):
        source.connection.execute("DELETE FROM heads WHERE key = ?", (hidden_key,))

        with pytest.raises(CorruptLogError):
            copy_different_heads(source, destination)
        with pytest.raises(CorruptLogError):
            source.put_head(start_key, PURGED_HEAD)
