"""Compares the first token of a turn from disk and from memory, while the event loop is busy.

Run `python -m benchmarks.kv_cache_reload` on two or more CPUs. TMPDIR selects the disk.
"""

import asyncio
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import uvloop

from tests.support.configs import create_topology
from tests.support.engines import EngineNode, create_next_request, create_request, start_engines
from tests.support.kv_caches import evict_from_memory, wait_for_writes

CONTEXT_LENGTHS = 5600, 24_000
BUSY_FRACTIONS = 0.0, 0.6, 0.9
CALLBACK_S = 0.003
REPEAT_COUNT = 30


async def occupy_event_loop(busy_fraction: float) -> None:
    while busy_fraction:
        end_s = time.monotonic() + CALLBACK_S
        while time.monotonic() < end_s:
            pass
        await asyncio.sleep(CALLBACK_S * (1 - busy_fraction) / busy_fraction)


async def measure_context(node: EngineNode, context_length: int) -> None:
    first = create_request("key", context_length, max_tokens=1)
    request = create_next_request(first, await node.generate(first), 30, max_tokens=1)
    for busy_fraction in BUSY_FRACTIONS:
        times_ms = defaultdict(list)
        for tier in ("memory", "disk") * REPEAT_COUNT:
            await (evict_from_memory if tier == "disk" else wait_for_writes)(node.kv_cache)
            load = asyncio.create_task(occupy_event_loop(busy_fraction))
            start_s, first_token = time.monotonic(), asyncio.Event()
            generation = node.engine.submit(request, lambda _ids, event=first_token: event.set())
            await first_token.wait()
            times_ms[tier].append((time.monotonic() - start_s) * 1e3)
            load.cancel()
            assert (await generation.wait()).num_cached_tokens >= context_length
        for tier, values in times_ms.items():
            median_ms, p90_ms = np.percentile(values, [50, 90])
            print(f"{context_length=} {busy_fraction=} {tier}: {median_ms=:.1f} {p90_ms=:.1f}")


async def run_cases(root: Path) -> None:
    topology = create_topology(site_fields={"kv_memory_mib": 32, "kv_disk_mib": 256})
    async with start_engines(root, topology, replica_count=3) as (node, *_):
        for context_length in CONTEXT_LENGTHS:
            await measure_context(node, context_length)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_cases(Path(directory)))
