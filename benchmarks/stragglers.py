"""Stalls two nodes of different sites in several patterns, one after another, under a steady load.

    python -m benchmarks.stragglers [--topology FILE] [--dialogues-per-core N]

Choose a load of 80% of the capacity. Unknown options go to `stickymoe bench`.
"""

import asyncio
import contextlib
import json
from collections.abc import Sequence

from benchmarks.side_load import SCENARIO_DIRECTORY, open_testbed
from stickymoe.bench.load import cpu_steal

PERIOD_S = 54
MILD, SEVERE = 0.3, 0.65
# The equal steps of each period: the stalled fraction of time, and the stalled nodes' indices.
PATTERNS = {
    "control": [(0.0, ())],
    "mild": [(MILD, (0, 2))],
    "severe": [(SEVERE, (0, 2))],
    "intermittent": [(SEVERE, (4, 6)), (0.0, ())] * 3,
    "moving": [(SEVERE, (1, 8)), (SEVERE, (3, 5)), (SEVERE, (7, 9))],
}


async def stall_nodes(pids: Sequence[int]) -> None:
    unit_fraction = cpu_steal.MEDIAN_STEAL_FRACTION * cpu_steal.STALLED_TO_STOLEN_RATIO
    for steps in PATTERNS.values():
        for fraction, indices in steps:
            with contextlib.ExitStack() as stack:
                for index in indices:
                    stalls = cpu_steal.steal_cpu_time(
                        [pids[index]], index, fraction / unit_fraction
                    )
                    stack.enter_context(stalls)
                await asyncio.sleep(PERIOD_S / len(steps))


def main() -> None:
    with open_testbed(__doc__, SCENARIO_DIRECTORY / "flat-workload.toml", 120) as testbed:
        testbed.bench_command.append(f"--duration={PERIOD_S * len(PATTERNS)}")
        asyncio.run(testbed.run_bench(lambda: stall_nodes(testbed.pids)))
        timeline = json.loads(testbed.report_path.read_text())["timeline"]
    for index, name in enumerate(PATTERNS):
        points = [item for item in timeline if item["time_s"] // PERIOD_S == index]
        good_rate = sum(item["turns_per_s"] * (item["good_fraction"] or 0) for item in points)
        print(f"{name}: {good_rate / sum(item['turns_per_s'] for item in points):.1%} good")


if __name__ == "__main__":
    main()
