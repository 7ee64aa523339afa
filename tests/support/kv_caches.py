"""A fake engine, whose KV is a hash of the key and of all earlier tokens."""

import contextlib
import functools
import zlib

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_SIZE, get_block_bytes
from stickymoe.kv_cache.block_mask import compute_byte_positions
from stickymoe.kv_cache.disk_jobs import BlockWrite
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


@functools.cache
def get_byte_offsets(block_bytes):
    """Return the offsets of each position's bytes in a block of one layer: [position, byte]."""
    (config,) = [
        item for item in (SMALL_CONFIG, WIDE_CONFIG) if get_block_bytes(item) == block_bytes
    ]
    return np.argsort(compute_byte_positions(config), kind="stable").reshape(BLOCK_SIZE, -1)


def write_and_verify_kv(manager, lease, token_ids):
    """Compute the positions that are not cached, then check every position."""
    words = compute_kv(manager, lease.entry.key, token_ids).astype(np.uint32)[..., None]
    offsets = get_byte_offsets(manager.pool.shape[2])
    for start in range(0, len(token_ids), BLOCK_SIZE):
        block = manager.pool[:, lease.block_table[start // BLOCK_SIZE]]
        block_words = words[:, start : start + BLOCK_SIZE]
        expected = block_words.repeat(offsets.shape[1] // 4, axis=2).view(np.uint8)
        used_offsets = offsets[: expected.shape[1]]
        cached_count = max(0, lease.num_cached_tokens - start)
        block[:, used_offsets[cached_count:]] = expected[:, cached_count:]
        assert (block[:, used_offsets] == expected).all()


async def run_turn(manager, key, token_ids):
    """Lease, load, compute, verify and release. Return the number of cached tokens."""
    lease = manager.acquire(key, token_ids, len(token_ids))
    assert lease is not None
    if lease.needs_load:
        await manager.load(lease)
    write_and_verify_kv(manager, lease, token_ids)
    manager.release(lease, token_ids)
    return lease.num_cached_tokens


async def wait_for_writes(manager):
    await manager._writer.wait_for_writes()


async def evict_from_memory(manager):
    await wait_for_writes(manager)
    token_ids = create_tokens(manager.pool.shape[1] * BLOCK_SIZE)
    lease = manager.acquire("evictor", token_ids, len(token_ids))
    manager.pool.fill(0xFF)
    manager.release(lease, token_ids[:0])


@contextlib.contextmanager
def intercept_jobs(queue, handle_job):
    """Pass each job to `handle_job(job, send_job)` instead of to the threads of `queue`."""
    send_job = queue.threads._send_job
    queue.threads._send_job = lambda job: handle_job(job, send_job)
    try:
        yield
    finally:
        del queue.threads._send_job


@contextlib.contextmanager
def hold_jobs(queue):
    """Start no job of `queue` until the block ends. Yields the list of held jobs."""
    jobs = []
    try:
        with intercept_jobs(queue, lambda job, _send_job: jobs.append(job)):
            yield jobs
    finally:
        for job in jobs if queue.threads._request_fd >= 0 else ():
            queue.threads._send_job(job)


def hold_reads(manager):
    return hold_jobs(manager._reader.queue)


def hold_writes(manager):
    return hold_jobs(manager._writer.queue)


def redirect_files(manager, job_class, **paths):
    """Replace fields of `CacheFiles` in the writer's jobs. Writes to /dev/full raise ENOSPC."""

    def redirect_job(job, send_job):
        if isinstance(job, job_class):
            for name, path in paths.items():
                setattr(job.files, name, np.frombuffer(path.encode() + b"\0", np.uint8))
        send_job(job)

    return intercept_jobs(manager._writer.queue, redirect_job)


def fail_writes(manager):
    return redirect_files(manager, BlockWrite, head_path="/dev/full")
