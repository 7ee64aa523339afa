"""Runs short turns of `synthetic-large` beside dialogues with 1 GB caches, through two faults.

    python -m benchmarks.large_caches [--topology FILE] [--dialogues-per-core N]

There is one dialogue of 31,000 tokens per core, which is twice the default topology's KV memory.
`--dialogues-per-core` counts the short ones. Unknown options go to `stickymoe bench`.
"""

import asyncio
import itertools
import json
import random
import time
from pathlib import Path

import numpy as np

from benchmarks.side_load import SCENARIO_DIRECTORY, Testbed, open_testbed, print_period
from stickymoe.bench.load.templates import generate_template_text
from stickymoe.bench.workload import load_workload
from stickymoe.client import ClusterClient, create_session
from stickymoe.schema import TurnRequest

WORKLOAD_PATH = Path(__file__).parent / "workloads" / "large-caches.toml"
CONTEXT_TOKENS, REPLY_TOKENS, MEAN_THINK_TIME_S = 31_000, 100, 100


async def run_long_turns(client: ClusterClient, dialogue_id: str) -> None:
    rng, times_s, start_s = random.Random(dialogue_id), [], time.monotonic()
    for index in itertools.count(1):
        await asyncio.sleep(rng.uniform(0, (1 + (index > 1)) * MEAN_THINK_TIME_S))
        request = TurnRequest(message="Go on. " * 6, max_tokens=REPLY_TOKENS, ignore_eos=True)
        times_s[:] = [time.monotonic()]
        turn = await client.put_turn(
            dialogue_id, index, request, lambda _event: times_s.append(time.monotonic())
        )
        first_token_s, *gaps_s = np.diff(times_s)
        print(
            f"long turn at {times_s[0] - start_s:.0f} s: first token {first_token_s:.2f} s, "
            f"{1e3 * sum(gaps_s) / REPLY_TOKENS:.0f} ms per token, {turn.home}, "
            f"{turn.usage.prompt_tokens - turn.usage.cached_tokens} tokens computed",
            flush=True,
        )


async def run_dialogues(testbed: Testbed) -> None:
    async def run_all_long_turns() -> None:
        await asyncio.gather(*itertools.starmap(run_long_turns, dialogues))

    async with create_session() as session:
        dialogues = []
        for index in range(testbed.core_count):
            urls = np.roll(testbed.urls, -index).tolist()
            dialogues.append((ClusterClient(session, urls, testbed.api_key, 3600), f"long-{index}"))
        request = TurnRequest(message=generate_template_text(0)[:CONTEXT_TOKENS], max_tokens=1)
        for start in range(0, len(dialogues), len(testbed.urls)):
            group = dialogues[start : start + len(testbed.urls)]
            await asyncio.gather(*(client.put_turn(key, 0, request) for client, key in group))
        await testbed.run_bench(run_all_long_turns)


def main() -> None:
    topology_path = SCENARIO_DIRECTORY / "large-metro.toml"
    with open_testbed(__doc__, WORKLOAD_PATH, 6, topology_path, uses_templates=False) as testbed:
        asyncio.run(run_dialogues(testbed))
        timeline = json.loads(testbed.report_path.read_text())["timeline"]
    faults = load_workload(WORKLOAD_PATH).faults
    print_period("control", timeline, 0, faults[0].at_s)
    for fault in faults:
        print_period(fault.action, timeline, fault.at_s, fault.at_s + fault.duration_s)


if __name__ == "__main__":
    main()
