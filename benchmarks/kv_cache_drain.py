"""Spills, reloads and drains a 1 GB `synthetic-large` cache on a cluster of real processes.

Run `python -m benchmarks.kv_cache_drain`. It compares the token gaps of streams at the other
sites before and during the drain over a 1 Gbit/s link, and verifies the long dialogue.
"""

import asyncio
import random
import string
import tempfile
import time
import uuid

import numpy as np

from stickymoe.config.policies import Policies
from stickymoe.schema import TurnRequest
from tests.support.cluster import RunningCluster, run_cluster
from tests.support.commands import assert_equal_to_reference, run_command
from tests.support.configs import create_topology

BASELINE_S = 20
STREAMS_PER_SITE = 3


async def record_token_gaps(cluster: RunningCluster, site: str, gaps_s: list[float]) -> None:
    request = TurnRequest(message="hello", max_tokens=200, ignore_eos=True)
    times_s = []

    def record_token(_event: object) -> None:
        times_s.append(time.monotonic())
        gaps_s.extend(np.diff(times_s[-2:]))

    async with cluster.connect(site) as client:
        while True:
            times_s.clear()
            await client.put_turn(uuid.uuid4().hex, 0, request, record_token)


def print_and_clear_gaps(label: str, gaps_s: list[float]) -> None:
    median, p95, maximum = np.percentile(gaps_s, [50, 95, 100]) * 1e3
    print(f"{label}: {len(gaps_s)} gaps, ms: p50={median:.1f} p95={p95:.1f} max={maximum:.1f}")
    gaps_s.clear()


async def drain_under_load(cluster: RunningCluster, home: str) -> None:
    gaps_s = []
    sites = [site for site in cluster.sites if site != home] * STREAMS_PER_SITE
    streams = [asyncio.create_task(record_token_gaps(cluster, site, gaps_s)) for site in sites]
    for label in ("while placement settles", "before the drain"):
        await asyncio.sleep(BASELINE_S)
        print_and_clear_gaps(label, gaps_s)
    start_s = time.monotonic()
    result = await asyncio.to_thread(run_command, "drain", home, "--cluster", cluster.cluster_file)
    assert result.returncode == 0, result.stderr
    print_and_clear_gaps(f"during the drain ({time.monotonic() - start_s:.1f} s)", gaps_s)
    await asyncio.sleep(BASELINE_S)
    print_and_clear_gaps("after the drain", gaps_s)
    for stream in streams:
        assert stream.cancel(), stream.exception()


async def run_scenario(cluster: RunningCluster) -> None:
    home = cluster.sites[0]
    async with cluster.connect(home, silence_timeout_s=900, retry_timeout_s=900) as client:

        async def run_turn(index: int, label: str, message: str = "next") -> None:
            start_s = time.monotonic()
            request = TurnRequest(message=message, max_tokens=4, ignore_eos=True)
            turn = await client.put_turn("long", index, request)
            print(f"{label}: {time.monotonic() - start_s:.1f} s at {turn.home}, {turn.usage}")

        await run_turn(0, "prefill", "".join(random.choices(string.ascii_letters, k=32_000)))
        await cluster.stop(home)
        await cluster.restart(home)
        await run_turn(1, "reloaded after a restart")
        await drain_under_load(cluster, home)
        await run_turn(2, "at the new home")
        dialogue = await client.get_dialogue("long")
    cluster.kill(*cluster.sites)
    assert_equal_to_reference([dialogue], backend="fast")
    print("every reply equals the reference")


if __name__ == "__main__":
    topology = create_topology(
        site_fields={"cores_per_node": 2, "kv_memory_mib": 1536, "kv_disk_mib": 3072},
        link_fields={"rtt_ms": 3, "jitter_ms": 0.2, "loss_percent": 0.01},
        model="synthetic-large",
        policies=Policies(home_selection="nearest"),
    )
    with tempfile.TemporaryDirectory() as root, run_cluster(root, topology) as cluster:
        asyncio.run(run_scenario(cluster))
