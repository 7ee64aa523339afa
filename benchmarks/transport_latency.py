"""Measures the delay and CPU time that the transport adds, between two processes.

Run `python -m benchmarks.transport_latency`. The emulated link has a 3 ms round trip and 1 Gbit/s.
The last case copies a 32,000-token `synthetic-large` cache of random bytes meanwhile.
"""

import asyncio
import multiprocessing
import random
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

import numpy as np
import uvloop
import xxhash

from stickymoe.config.node_config import NodeConfig
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.kv_cache.transfer import CacheTransfer
from stickymoe.model.registry import load_model
from stickymoe.transport.rpc.methods import Method
from stickymoe.transport.transport import Transport
from tests.support.configs import create_node_configs, create_topology

RTT_US = 3000
TOKEN_IDS = np.zeros(32_000, np.int32)
ECHO = Method("echo", bytes, bytes)
GET_CPU_TIME = Method("get_cpu_time", int, float)
HASH_POOL = Method("hash_pool", int, int)


async def start_node(config: NodeConfig) -> tuple[Transport, KvCacheManager, CacheTransfer]:
    model_config = load_model("synthetic-large").config
    memory_bytes = len(TOKEN_IDS) * model_config.kv_bytes_per_token
    manager = KvCacheManager(model_config, "", memory_bytes, 0, config.data_dir)
    transport = Transport(config, "")

    async def echo_request(_peer: str, request: bytes) -> bytes:
        return request

    transport.register(ECHO, echo_request)
    transport.register(GET_CPU_TIME, lambda *_: asyncio.to_thread(time.process_time))
    transport.register(HASH_POOL, lambda *_: asyncio.to_thread(hash_pool, manager))
    await transport.start()
    transfer = CacheTransfer(manager, transport)
    await transfer.start()
    return transport, manager, transfer


def hash_pool(manager: KvCacheManager) -> int:
    return xxhash.xxh3_64_intdigest(manager.pool.data)


async def serve_forever(config: NodeConfig, ready: multiprocessing.Event) -> None:
    await start_node(config)
    ready.set()
    await asyncio.Event().wait()


async def measure_echoes(transport: Transport, peer: str, callers: int, work: Awaitable) -> None:
    """Print the round-trip time beyond the link's, for 1 KB calls made until `work` ends."""
    task, excess_us = asyncio.ensure_future(work), []

    async def call_repeatedly() -> None:
        while not task.done():
            start_ns = time.monotonic_ns()
            await transport.call(peer, ECHO, bytes(1000), 30)
            excess_us.append((time.monotonic_ns() - start_ns) / 1e3 - RTT_US)
            await asyncio.sleep(random.uniform(0, 0.004))

    async def get_cpu_time_s() -> float:
        return time.process_time() + await transport.call(peer, GET_CPU_TIME, 0, 30)

    start_cpu_s, start_s = await get_cpu_time_s(), time.monotonic()
    await asyncio.gather(task, *(call_repeatedly() for _ in range(callers)))
    cpu_s, elapsed_s = await get_cpu_time_s() - start_cpu_s, time.monotonic() - start_s
    minimum, median, p95, p99 = np.percentile(excess_us, [0, 50, 95, 99]).round()
    print(
        f"calls_per_s={len(excess_us) / elapsed_s:.0f} excess_us: min={minimum} p50={median} "
        f"p95={p95} p99={p99} elapsed_s={elapsed_s:.1f} cpu_s={cpu_s:.2f} "
        f"cpu_us_per_call={cpu_s / len(excess_us) * 1e6:.0f}"
    )


async def run_client(config: NodeConfig, peer: str) -> None:
    transport, manager, transfer = await start_node(config)
    for callers in (1, 8, 32, 128):
        await measure_echoes(transport, peer, callers, asyncio.sleep(4))
    lease = manager.acquire("key", TOKEN_IDS, len(TOKEN_IDS))
    np.random.default_rng(0).random(out=manager.pool.view(np.float64))
    manager.release(lease, TOKEN_IDS)
    print(f"while copying {manager.pool.size / 1e9:.2f} GB:")
    await measure_echoes(transport, peer, 8, transfer.send_cache(peer, "key"))
    assert await transport.call(peer, HASH_POOL, 0, 30) == hash_pool(manager)
    await transport.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as root:
        topology = create_topology(link_fields={"rtt_ms": RTT_US / 1e3})
        client, server, _ = create_node_configs(Path(root), topology)
        context = multiprocessing.get_context("fork")
        ready = context.Event()
        context.Process(
            target=lambda: uvloop.run(serve_forever(server, ready)), daemon=True
        ).start()
        ready.wait()
        uvloop.run(run_client(client, server.name))
