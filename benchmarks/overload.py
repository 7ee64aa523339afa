"""Runs a surge of one tenant on a fresh cluster, while a second tenant sends one turn per second.

    python -m benchmarks.overload [--topology FILE] [--dialogues-per-core N]

Choose a load of 80% of the capacity, which the default workload raises to three times capacity.
Unknown options go to `stickymoe bench`, and override the defaults here.
"""

import asyncio
from collections import Counter
from pathlib import Path

from benchmarks.side_load import Testbed, open_testbed
from stickymoe import slo

WORKLOAD_PATH = Path(__file__).parent / "workloads" / "overload-with-timeout.toml"


async def judge_quiet_turns(testbed: Testbed) -> Counter[str]:
    async def send_turns() -> None:
        while True:
            turn = tenant.run_first_turn("How do I reset my password?", 60)
            turns.append(asyncio.create_task(turn))
            await asyncio.sleep(1)

    turns = []
    async with testbed.open_tenant() as tenant:
        await testbed.run_bench(send_turns)
        results = await asyncio.gather(*turns)
    return Counter(error or slo.judge_stream(*times).value for error, *times in results)


def main() -> None:
    with open_testbed(__doc__, WORKLOAD_PATH, 115) as testbed:
        outcomes = asyncio.run(judge_quiet_turns(testbed))
    print("quiet tenant:", dict(outcomes.most_common()))


if __name__ == "__main__":
    main()
