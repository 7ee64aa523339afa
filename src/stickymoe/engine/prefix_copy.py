"""Fills a new cache from that of the dialogue that it imports, or from a spilled shared prefix."""

import asyncio
import contextlib

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import CacheLease, TokenIds, count_blocks
from stickymoe.kv_cache.manager import KvCacheManager

MAX_CHUNK_BYTES = 4 << 20
"""A chunk holds the event loop for about 1 ms, and waits for one of its iterations."""


async def copy_spilled_prefix(
    kv_cache: KvCacheManager, lease: CacheLease, prompt_token_ids: TokenIds
) -> int:
    """Like `copy_prefix`, for the whole blocks of `lease.prefix` that are only in a prefix file."""
    hashes = lease.prefix.whole_block_hashes
    if lease.num_cached_tokens < len(hashes) * BLOCK_SIZE:
        for key in kv_cache.list_primary_keys():
            entry = kv_cache.get_entry(key)
            prefix = entry and entry.file and entry.file.prefix
            if prefix and prefix.block_hash in hashes[lease.num_cached_tokens // BLOCK_SIZE :]:
                token_ids = prompt_token_ids[: prefix.file.token_count + 1]
                return await copy_prefix(kv_cache, key, lease, token_ids)
    return lease.num_cached_tokens


async def copy_prefix(
    kv_cache: KvCacheManager, source_key: str, lease: CacheLease, prompt_token_ids: TokenIds
) -> int:
    """Copy what `lease` lacks of the common prefix, and return the number of valid tokens.

    The source is not leased, so its own turns never wait. The copy ends early if it changes.
    """
    await kv_cache.prefaulter.wait_until_resident()
    source, cached_count = kv_cache.get_entry(source_key), lease.num_cached_tokens
    token_count = source.count_reusable_tokens(prompt_token_ids) if source else 0
    if source is None or token_count <= cached_count:
        return cached_count
    version = source.version

    def is_source_unchanged() -> bool:
        is_same_entry = kv_cache.get_entry(source_key) is source and source.version == version
        return is_same_entry and len(source.token_ids) >= token_count

    async def copy_chunk(run: range, layers: range) -> bool:
        if run.start or layers.start:
            await asyncio.sleep(0)
        with contextlib.suppress(OSError):
            if is_source_unchanged():
                blocks = await kv_cache.read_blocks(source, run, layers)
                if is_source_unchanged():  # The first block may have valid positions already.
                    block_ids = lease.block_table[run.start : run.stop]
                    kv_cache.pool[layers.start : layers.stop, block_ids] = blocks
                    return True
        return False

    block_indices = range(count_blocks(token_count))
    group_bytes = len(kv_cache.layer_groups[0]) * kv_cache.pool.shape[2]
    run_length = max(MAX_CHUNK_BYTES // group_bytes, 1)
    for start in block_indices[cached_count // BLOCK_SIZE :: run_length]:
        for layers in kv_cache.layer_groups:
            if not await copy_chunk(block_indices[start : start + run_length], layers):
                return max(start * BLOCK_SIZE, cached_count)
    return token_count
