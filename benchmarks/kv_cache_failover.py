"""Times the turns of a 31,000-token `synthetic-large` dialogue, whose cache has 1 GB.

Run `python -m benchmarks.kv_cache_failover` on eight CPUs. The dialogue streams beside short turns,
is reloaded after a restart, and then loses its home.
"""

import asyncio
import random
import string
import tempfile
import time
import uuid

import numpy as np

from stickymoe.client import NodeClient, create_session
from stickymoe.errors import BusyError
from stickymoe.model.registry import load_model
from stickymoe.schema import TurnRequest
from tests.support.cluster import RunningCluster, run_cluster
from tests.support.configs import create_nearest_home_topology

CONTEXT_TOKENS = 31_000
CACHE_BYTES = CONTEXT_TOKENS * load_model("synthetic-large").config.kv_bytes_per_token


async def run_timed_turn(client, dialogue_id, index, message, max_tokens):
    """Return the `complete` event, and a description of its times."""
    times_s = [time.monotonic()]
    request = TurnRequest(message=message, max_tokens=max_tokens, ignore_eos=True)
    turn = await client.put_turn(
        dialogue_id, index, request, lambda _event: times_s.append(time.monotonic())
    )
    token_ms = 1e3 * (times_s[-1] - times_s[1]) / max_tokens
    slow_gap_ms = 1e3 * np.percentile(np.diff(times_s[1:]), 95)
    return turn, (
        f"first token {times_s[1] - times_s[0]:.2f} s, {token_ms:.0f} ms per token, "
        f"p95 gap {slow_gap_ms:.0f} ms, at {turn.home}, {turn.usage.cached_tokens} cached"
    )


async def send_short_turns(cluster: RunningCluster, site: str) -> None:
    """Each dialogue gets its home while that is idle, and so cannot start elsewhere."""
    async with create_session() as session:
        client = NodeClient(session, cluster.get_node(site).url, cluster.api_key)
        dialogue_id = uuid.uuid4().hex
        await run_timed_turn(client, dialogue_id, 0, "hello", 4)
        index = 1
        while True:
            await asyncio.sleep(3)
            try:
                _, times = await run_timed_turn(client, dialogue_id, index, "hello", 20)
                print(f"  short turn: {times}")
                index += 1
            except BusyError as error:
                print(f"  short turn: {error}")


async def run_scenario(cluster: RunningCluster) -> None:

    async with cluster.connect(silence_timeout_s=900) as client:

        async def run_turn(index: int, label: str, message: str = "next", max_tokens: int = 8):
            turn, times = await run_timed_turn(client, "long", index, message, max_tokens)
            print(f"{label}: {times}", flush=True)
            return turn

        message = "".join(random.choices(string.ascii_letters, k=CONTEXT_TOKENS))
        home = (await run_turn(0, "prefill", message)).home
        others = [site for site in cluster.sites if site != home]
        start_s, received_bytes = time.monotonic(), 0
        while received_bytes < CACHE_BYTES:
            await asyncio.sleep(0.5)
            statuses = await asyncio.gather(*map(cluster.get_status, others))
            received_bytes = sum(status["kv_cache"]["received_bytes"] for status in statuses)
        print(f"standby copy: {time.monotonic() - start_s:.1f} s")
        short_turns = asyncio.create_task(send_short_turns(cluster, home))
        await asyncio.sleep(2)
        await run_turn(1, "from memory", max_tokens=300)
        short_turns.cancel()
        await cluster.stop(home)
        await cluster.restart(home)
        await asyncio.sleep(5)
        await run_turn(2, "after a restart")
        cluster.kill(home)
        await run_turn(3, "after the home's loss")


if __name__ == "__main__":
    topology = create_nearest_home_topology(
        4,
        {"cores_per_node": 2, "kv_memory_mib": 1536, "kv_disk_mib": 3072},
        {"rtt_ms": 3, "jitter_ms": 0.2, "loss_percent": 0.01},
        model="synthetic-large",
    )
    with tempfile.TemporaryDirectory() as root, run_cluster(root, topology) as cluster:
        asyncio.run(run_scenario(cluster))
