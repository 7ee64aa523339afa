"""Show that a Granite dialogue recalls its first turn after its home site is killed.

Downloads the model (2.7 GB) on first use. Run from the repository root:

    python -m benchmarks.granite.failover
"""

import asyncio
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from stickymoe.config.topology import load_topology
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference


async def run_turn(client, index, message):
    times = [time.monotonic()]
    request = TurnRequest(message=message, max_tokens=60, temperature=0)
    turn = await client.put_turn("recall", index, request, lambda _: times.append(time.monotonic()))
    first_token_ms, *gaps_ms = np.diff(times) * 1000
    print(
        f"> {message}\n{turn.reply}\n[home {turn.home}, {turn.usage.cached_tokens} of "
        f"{turn.usage.prompt_tokens} prompt tokens cached, first token {first_token_ms:.0f} ms, "
        f"median token gap {np.median(gaps_ms):.0f} ms]\n",
        flush=True,
    )
    return turn


async def run_failover(cluster):
    async with cluster.connect() as client:
        await run_turn(client, 0, "My dog is called Biscuit and we live in Dunmere.")
        old_home = (await run_turn(client, 1, "Why is the sky blue? One sentence, please.")).home
        cluster.kill(old_home)
        print(f"Killed {old_home}.\n")
        turn = await run_turn(client, 2, "What is my dog called, and where do we live?")
        assert turn.home != old_home
        assert "Biscuit" in turn.reply and "Dunmere" in turn.reply
        return await client.get_dialogue("recall")


def main():
    topology = load_topology(Path("scenarios/granite-metro.toml"))
    with TemporaryDirectory() as directory, run_cluster(directory, topology) as cluster:
        dialogue = asyncio.run(run_failover(cluster))
    assert_equal_to_reference([dialogue], backend="numpy")
    print("Every reply and digest equals the NumPy reference.")


if __name__ == "__main__":
    main()
