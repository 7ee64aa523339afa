"""Measures the CPU time that spilling, reloading and mirroring cost a home and its sibling.

Run `python -m benchmarks.kv_cache_mirror [TURN_TOKENS]`. TMPDIR selects the disk. The two nodes
are processes without an engine. Turns come at the rate of a node with 1,160 dialogues.
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from stickymoe.config.node_config import NodeConfig
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.kv_cache.transfer import CacheTransfer
from stickymoe.model.registry import load_model
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology

HISTORY_TOKENS, DIALOGUE_COUNT, ROUND_COUNT, TURNS_PER_S = 5000, 30, 3, 9
GET_TIMES = Method("get_times", int, list[float])


async def get_cpu_times_s(*_arguments: object) -> list[float]:
    return [time.thread_time(), time.process_time()]


async def start_node(config: NodeConfig) -> tuple[Transport, KvCacheManager, CacheTransfer]:
    model_config = load_model("synthetic-small").config
    manager = KvCacheManager(model_config, "", 128 << 20, 2 << 30, config.data_dir)
    transport = Transport(config, "")
    transport.register(GET_TIMES, get_cpu_times_s)
    transfer = CacheTransfer(manager, transport)
    for service in (manager, transport, transfer):
        await service.start()
    return transport, manager, transfer


async def serve_forever(config: NodeConfig, ready: multiprocessing.Event) -> None:
    await start_node(config)
    ready.set()
    await asyncio.Event().wait()


def run_sibling(config: NodeConfig, ready: multiprocessing.Event) -> None:
    uvloop.run(serve_forever(config, ready))


async def measure_turns(config: NodeConfig, sibling: str, turn_tokens: int) -> None:
    transport, manager, transfer = await start_node(config)
    token_ids = np.random.default_rng(0).integers(0, 50_000, 32_000, np.int32)
    manager.pool.fill(1)

    async def run_round(token_count: int) -> None:
        for key in map(str, range(DIALOGUE_COUNT)):
            lease = manager.acquire(key, token_ids[:token_count], token_count, may_discard=True)
            if lease.needs_load:
                assert await manager.load(lease)
            manager.release(lease, token_ids[:token_count])
            assert await transfer.send_cache(sibling, key, is_standby=True, is_mirror=True)
            await asyncio.sleep(1 / TURNS_PER_S)

    async def get_both_times_s() -> np.ndarray:
        return np.array(await get_cpu_times_s() + await transport.call(sibling, GET_TIMES, 0, 30))

    for name, token_counts in {
        "history": [HISTORY_TOKENS],
        "turn": HISTORY_TOKENS + turn_tokens * np.arange(1, ROUND_COUNT + 1),
    }.items():
        start_s = await get_both_times_s()
        for token_count in token_counts:
            await run_round(int(token_count))
        times_ms = 1e3 * (await get_both_times_s() - start_s) / DIALOGUE_COUNT / len(token_counts)
        print(
            "{}: CPU ms at the home: loop {:.2f}, all {:.2f}; "
            "at the sibling: loop {:.2f}, all {:.2f}".format(name, *times_ms)
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        home, sibling, *_ = create_node_configs(
            Path(root), create_topology(site_fields={"node_count": 2})
        )
        context = multiprocessing.get_context("spawn")
        ready = context.Event()
        process = context.Process(target=run_sibling, args=(sibling, ready), daemon=True)
        process.start()
        ready.wait()
        uvloop.run(measure_turns(home, sibling.name, int(sys.argv[1]) if sys.argv[1:] else 550))
        process.kill()
