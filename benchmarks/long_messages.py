"""Times the first token of long messages, sent one at a time: when idle, and beside a steady load.

    python -m benchmarks.long_messages [--topology FILE] [--dialogues-per-core N]

Choose a load of 60% of the capacity. Unknown options go to `stickymoe bench`.
"""

import asyncio
import itertools
from collections import defaultdict

import numpy as np

from benchmarks.side_load import SCENARIO_DIRECTORY, Tenant, Testbed, open_testbed
from stickymoe.bench.load.topics import Topic

TOKEN_COUNTS = 1000, 2000, 4000, 8000, 16_000
IDLE_ROUND_COUNT = 3
PAUSE_S = 1.0


async def send_messages(
    tenant: Tenant, results: defaultdict[int, list[float | str]], round_count: int | None = None
) -> None:
    rng = np.random.default_rng(round_count or 0)
    for token_counts in itertools.islice(itertools.repeat(TOKEN_COUNTS), round_count):
        for token_count in token_counts:
            turn = await tenant.run_first_turn(Topic(2, 0).generate_text(token_count, rng), 2)
            results[token_count].append(turn.error or turn.token_times_s[0] - turn.start_s)
            await asyncio.sleep(PAUSE_S)


async def compare_loads(testbed: Testbed) -> None:
    idle, loaded = defaultdict(list), defaultdict(list)
    async with testbed.open_tenant() as tenant:
        for _ in testbed.urls:  # A node asks for its peers' offers at its first turn.
            await tenant.run_first_turn("Hello. " * 100, 2)
        await send_messages(tenant, idle, IDLE_ROUND_COUNT)
        await testbed.run_bench(lambda: send_messages(tenant, loaded))
    for token_count in TOKEN_COUNTS:
        idle_text, loaded_text = (
            " ".join(item if isinstance(item, str) else f"{item:.2f}" for item in results)
            for results in (idle[token_count], loaded[token_count])
        )
        print(f"{token_count} tokens, s: idle {idle_text}; loaded {loaded_text}")


def main() -> None:
    with open_testbed(__doc__, SCENARIO_DIRECTORY / "flat-workload.toml", 85) as testbed:
        asyncio.run(compare_loads(testbed))


if __name__ == "__main__":
    main()
