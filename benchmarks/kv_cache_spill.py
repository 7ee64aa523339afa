"""Measures the wall and CPU time of spilling and reloading caches of random bytes.

Run `python -m benchmarks.kv_cache_spill`. TMPDIR selects the disk.
"""

import asyncio
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable
from pathlib import Path

import numpy as np

from stickymoe.kv_cache.entry import count_blocks
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.model.registry import load_model
from tests.support.kv_caches import create_manager, evict_from_memory, wait_for_writes

TURN_TOKENS = 550
CASES = [
    ("synthetic-small", 5600, 30),
    ("synthetic-small", 32_000, 10),
    ("synthetic-large", 32_000, 3),
]


async def measure_cycle(manager: KvCacheManager, token_count: int, samples: dict) -> None:
    token_ids = np.zeros(token_count + 1, np.int32)

    async def save_tokens(count: int) -> None:
        manager.release(manager.acquire("key", token_ids[:count], count), token_ids[:count])
        await wait_for_writes(manager)

    async def record_times(name: str, operation: Awaitable) -> None:
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        await operation
        samples[name].append((time.monotonic() - start_s, time.process_time() - start_cpu_s))

    np.random.default_rng().random(out=manager.pool.view(np.float64))
    await record_times("write whole", save_tokens(token_count - TURN_TOKENS))
    await record_times("write one turn", save_tokens(token_count))
    await evict_from_memory(manager)
    lease = manager.acquire("key", token_ids, token_count + 1)
    await record_times("reload", manager.load(lease))
    assert lease.num_cached_tokens == token_count
    manager.release(lease, token_ids[:0])
    await wait_for_writes(manager)


async def run_cases(directory: Path) -> None:
    for model_name, token_count, cycle_count in CASES:
        block_count = count_blocks(token_count + 1)
        manager = create_manager(
            directory, block_count, 2 * block_count, load_model(model_name).config
        )
        samples = defaultdict(list)
        for _ in range(cycle_count):
            await measure_cycle(manager, token_count, samples)
        await manager.close()
        for name, times_s in samples.items():
            wall_ms, cpu_ms = np.median(times_s, axis=0) * 1e3
            print(f"{model_name} {token_count} {name}: wall_ms={wall_ms:.1f} cpu_ms={cpu_ms:.1f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        asyncio.run(run_cases(Path(root)))
