"""The request with which a node starts to read a peer's cache."""

import msgspec

from stickymoe.errors import NotFoundError
from stickymoe.kernels.kv_layout import LAYOUT_VERSION
from stickymoe.kv_cache.entry import CacheEntry
from stickymoe.kv_cache.manager import KvCacheManager


class CacheLookup(msgspec.Struct, array_like=True):
    key: str
    layout_version: int = LAYOUT_VERSION
    epoch: str = ""


def find_entry(manager: KvCacheManager, lookup: CacheLookup) -> CacheEntry | None:
    """Return the entry unless it is empty. Raises NotFoundError for another layout or epoch."""
    if lookup.layout_version != LAYOUT_VERSION:
        raise NotFoundError(f"block layout is {LAYOUT_VERSION}, not {lookup.layout_version}")
    if lookup.epoch != manager.epoch:
        raise NotFoundError(f"cache epoch is {manager.epoch!r}, not {lookup.epoch!r}")
    entry = manager.get_entry(lookup.key)
    return entry if entry is not None and len(entry.token_ids) else None
