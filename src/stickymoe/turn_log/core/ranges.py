"""Bounded pages of work over many keys, so that catch-up never delays votes for long."""

from collections.abc import Container

from stickymoe.turn_log.core.messages import Fetch, HeadPage, ListHeads, LogSuffix
from stickymoe.turn_log.core.records import EMPTY_HEAD, Entry, Head, count_payload_bytes
from stickymoe.turn_log.core.shard_map import get_bucket
from stickymoe.turn_log.core.store import Store

PAGE_HEAD_COUNT = 256
PAGE_BYTES = 512 << 10
PAGE_ERASE_COUNT = 32
MAX_VOTE_BYTES = 4 << 10
READ_PAGE_BYTES = 256 << 10


def get_vote_entries(store: Store, key: str, start_index: int | None) -> list[Entry]:
    """Return all entries from `start_index` on, or none if they need a paged read."""
    entries = [] if start_index is None else store.get_entries(key, start_index, MAX_VOTE_BYTES)
    return entries if count_payload_bytes(entries) < MAX_VOTE_BYTES else []


def list_different_heads(store: Store, request: ListHeads) -> HeadPage:
    first_bucket = -1 if request.after_key is None else get_bucket(request.after_key)
    buckets = sorted(
        bucket
        for shard, peer_digests in request.bucket_digests.items()
        for bucket, digest in store.digests.buckets[shard].items()
        if bucket >= first_bucket and digest != peer_digests.get(bucket)
    )
    heads: list[tuple[str, Head]] = []
    for bucket in buckets:
        after_key = (request.after_key or "") if bucket == first_bucket else ""
        for key_range in store.list_ranges(bucket):
            is_listed = key_range.end_key is not None and key_range.end_key <= after_key
            if is_listed or key_range.digest in request.range_digests:
                continue
            heads += store.list_heads(bucket, after_key, PAGE_HEAD_COUNT - len(heads), key_range)
            if len(heads) == PAGE_HEAD_COUNT:
                return HeadPage(heads, is_last=False)
    return HeadPage(heads, is_last=True)


def fetch_suffixes(store: Store, request: Fetch) -> list[LogSuffix]:
    suffixes = []
    byte_count = 0
    for key, start_index in request.positions:
        head = store.get_head(key)
        entries = store.get_entries(key, start_index)
        suffixes.append(LogSuffix(key, head, start_index, entries))
        byte_count += sum(len(entry.payload) for entry in entries)
        if byte_count >= PAGE_BYTES:
            break
    return suffixes


def erase_other_shards(store: Store, retained_shards: Container[int]) -> bool:
    """Erase one page of the keys outside `retained_shards`. Returns whether any may remain."""
    remaining_count = PAGE_ERASE_COUNT
    for shard in [shard for shard in store.digests.shards if shard not in retained_shards]:
        for bucket in list(store.digests.buckets[shard]):
            for key, _ in store.list_heads(bucket, "", remaining_count):
                store.put_head(key, EMPTY_HEAD)
                remaining_count -= 1
            if remaining_count == 0:
                return True
    return False
