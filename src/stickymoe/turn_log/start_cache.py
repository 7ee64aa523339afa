"""A store's digests and key hashes, saved at a clean stop so that a start reads no head.

It is valid for one start, and only while the log file is untouched. The loaded digests expose any
damage as they do in a running node, to the first read of a bucket or to the scrubber.
"""

from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_128_digest

from stickymoe.turn_log.core.key_ranges import BucketRanges
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.sqlite_store import SqliteStore

# A smaller log is verified in about a tenth of a second.
MIN_KEY_COUNT = 10_000
_SUFFIX = ".start-cache"
_CHECKSUM_BYTES = 16


class StartCache(Record, frozen=True):
    file_stamp: list[int]
    bucket_ranges: dict[int, BucketRanges]
    hash_seed: int
    key_hashes: dict[int, bytes]
    dialogue_row_ids: dict[int, bytes]


def _read_file_stamp(path: Path) -> list[int]:
    status = path.stat()
    return [status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns]


def save_start_cache(path: Path, store: SqliteStore) -> None:
    """Call after `store`, without uncommitted writes, has closed the file at `path`."""
    if store.key_hashes.count_keys() < MIN_KEY_COUNT or store.write_error or store.has_residue:
        return
    digests = store.digests
    buckets = (bucket for items in digests.buckets.values() for bucket in items)
    cache = StartCache(
        _read_file_stamp(path),
        {bucket: digests.get_ranges(bucket) for bucket in list(buckets)},
        store.key_hashes.seed,
        store.key_hashes.encode_buckets(),
        store.dialogue_row_ids.encode_chunks(),
    )
    encoded, cache_path = msgspec.msgpack.encode(cache), path.with_suffix(_SUFFIX)
    try:
        cache_path.touch(mode=0o600)
        cache_path.write_bytes(xxh3_128_digest(encoded) + encoded)
    except OSError:
        cache_path.unlink(missing_ok=True)


def take_start_cache(path: Path) -> StartCache | None:
    """Call before the file at `path` is opened. Deletes the cache."""
    cache_path = path.with_suffix(_SUFFIX)
    with suppress(FileNotFoundError, msgspec.DecodeError):
        contents = memoryview(cache_path.read_bytes())
        cache_path.unlink()
        if xxh3_128_digest(encoded := contents[_CHECKSUM_BYTES:]) == contents[:_CHECKSUM_BYTES]:
            cache = msgspec.msgpack.decode(encoded, type=StartCache)
            return cache if cache.file_stamp == _read_file_stamp(path) else None
    return None


def load_start_cache(store: SqliteStore, cache: StartCache) -> None:
    """Has the effect of `store.load_digests`."""
    for bucket, ranges in cache.bucket_ranges.items():
        store.digests.load_ranges(bucket, ranges)
    store.key_hashes.load_buckets(cache.hash_seed, cache.key_hashes)
    store.dialogue_row_ids.load_chunks(cache.dialogue_row_ids)
