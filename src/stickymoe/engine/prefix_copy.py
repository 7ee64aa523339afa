"""Fills the cache of a new branch from the cache of the dialogue whose history it imports."""

import asyncio
import contextlib

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.entry import CacheLease, TokenIds, count_blocks
from stickymoe.kv_cache.manager import KvCacheManager


async def copy_prefix(
    kv_cache: KvCacheManager, source_key: str, lease: CacheLease, prompt_token_ids: TokenIds
) -> int:
    """Copy the common prefix into an empty `lease`, and return the number of valid tokens.

    The source is not leased, so its own turns never wait. The copy ends early if it changes.
    """
    await kv_cache.prefaulter.wait_until_resident()
    if (source := kv_cache.get_entry(source_key)) is None:
        return 0
    version, token_count = source.version, source.count_reusable_tokens(prompt_token_ids)

    def is_source_unchanged() -> bool:
        is_same_entry = kv_cache.get_entry(source_key) is source and source.version == version
        return is_same_entry and len(source.token_ids) >= token_count

    async def copy_layers(block_index: int, layers: range) -> bool:
        await asyncio.sleep(0)
        with contextlib.suppress(OSError):
            if is_source_unchanged():
                chunk = np.frombuffer(
                    await kv_cache.read_block(source, block_index, layers), np.uint8
                )
                target = kv_cache.pool[layers.start : layers.stop, lease.block_table[block_index]]
                target[:] = chunk.reshape(target.shape)
                return is_source_unchanged()
        return False

    for block_index in range(count_blocks(token_count)):
        for layers in kv_cache.layer_groups:
            if not await copy_layers(block_index, layers):
                return block_index * BLOCK_SIZE
    return token_count
