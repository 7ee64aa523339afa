"""A fake engine, whose KV is a hash of the key and of all earlier tokens."""

import zlib

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.model.config import ModelConfig


def create_model_config(head_count=1, head_dim=16):
    return ModelConfig(
        name="test",
        num_layers=3,
        hidden_size=64,
        num_attention_heads=head_count,
        num_key_value_heads=head_count,
        head_dim=head_dim,
        num_experts=4,
        num_experts_per_tok=2,
        moe_intermediate_size=256,
        vocab_size=256,
        eos_token_id=0,
    )


SMALL_CONFIG = create_model_config()
WIDE_CONFIG = create_model_config(head_count=8, head_dim=64)
SMALL_BLOCK_BYTES = BLOCK_SIZE * SMALL_CONFIG.kv_bytes_per_token


def create_manager(directory, memory_blocks, disk_blocks, config=SMALL_CONFIG, fingerprint="model"):
    block_bytes = BLOCK_SIZE * config.kv_bytes_per_token
    disk_bytes = int(disk_blocks * block_bytes)
    return KvCacheManager(config, fingerprint, memory_blocks * block_bytes, disk_bytes, directory)


def create_tokens(token_count, seed=0):
    return np.random.default_rng(seed).integers(0, 50_000, token_count, np.int32)


def compute_kv(manager, key, token_ids):
    prefix_sums = np.cumsum(token_ids * np.arange(1, len(token_ids) + 1))
    return prefix_sums + zlib.crc32(key.encode()) + np.arange(len(manager.pool))[:, None]


def _locate_positions(manager, lease, start, end):
    positions = np.arange(start, end)
    slots = manager.pool.view(np.uint32).reshape(*manager.pool.shape[:2], BLOCK_SIZE, -1)
    return slots, np.s_[:, lease.block_table[positions // BLOCK_SIZE], positions % BLOCK_SIZE]


def write_and_verify_kv(manager, lease, token_ids):
    """Compute the positions that are not cached, then check every position."""
    expected = compute_kv(manager, lease.entry.key, token_ids).astype(np.uint32)[..., None]
    slots, index = _locate_positions(manager, lease, lease.num_cached_tokens, len(token_ids))
    slots[index] = expected[:, lease.num_cached_tokens :]
    slots, index = _locate_positions(manager, lease, 0, len(token_ids))
    assert (slots[index] == expected).all()


async def run_turn(manager, key, token_ids):
    """Lease, load, compute, verify and release. Return the number of cached tokens."""
    lease = manager.acquire(key, token_ids, len(token_ids))
    assert lease is not None
    if lease.needs_load:
        await manager.load(lease, lambda _layer_count: None)
    write_and_verify_kv(manager, lease, token_ids)
    manager.release(lease, token_ids)
    return lease.num_cached_tokens


async def wait_for_writes(manager):
    while manager._write_task:
        await manager._write_task
    manager._writer.submit(int).result()


async def evict_from_memory(manager):
    await wait_for_writes(manager)
    token_ids = create_tokens(manager.pool.shape[1] * BLOCK_SIZE)
    lease = manager.acquire("evictor", token_ids, len(token_ids))
    manager.pool.fill(0xFF)
    manager.release(lease, token_ids[:0])
