"""Measures one generator process against a mock server whose every turn is good.

python -m benchmarks.generator_throughput DIALOGUES... [--token-gap 0.12 --steal-scale 3]
"""

import argparse
import asyncio
import os
import tempfile
from pathlib import Path

import uvloop

from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.load.cpu_steal import steal_cpu_time
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import build_report
from stickymoe.bench.report.number_format import format_percentiles
from stickymoe.bench.report.summary import format_outcomes
from stickymoe.bench.runner import run_benchmark
from tests.support.mock_cluster import MockCluster, run_mock_cluster
from tests.support.workloads import load_standard_workload

FIRST_TOKEN_DELAY_S = 0.22


async def stall_generator(cluster: MockCluster, scale: float) -> None:
    while not cluster.requests:
        await asyncio.sleep(0.1)
    pids = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    if scale:
        with steal_cpu_time(list(map(int, pids)), seed=1, scale=scale):
            await asyncio.Future()


async def measure_generator(
    directory: Path, dialogue_count: int, token_gap_s: float, steal_scale: float
) -> None:
    async with run_mock_cluster(directory) as cluster:
        cluster.token_gap_s = token_gap_s
        cluster.before_turn = lambda _: asyncio.sleep(FIRST_TOKEN_DELAY_S)
        stalls = asyncio.create_task(stall_generator(cluster, steal_scale))
        options = BenchOptions(
            cluster_path=cluster.cluster_path,
            workload_path=Path("standard-workload.toml"),
            lead_in_s=30,
            duration_s=20,
            drain_s=0,
            verify_fraction=0,
            process_count=1,
            history_concurrency=256,
        )
        load_steps = LoadSteps.create_single(dialogue_count)
        report = build_report(await run_benchmark(options, load_standard_workload(), load_steps))
        stalls.cancel()
    event_rate = report.tokens_per_core_s * report.server_cores
    generator = report.generator
    print(
        f"{dialogue_count} dialogues: {event_rate:.0f} events/s, "
        f"{format_outcomes(report)}, "
        f"CPU {generator.cpu_utilization:.0%}, p99 loop lag {generator.loop_lag_p99_ms:.1f} ms, "
        f"ttft {format_percentiles(report.ttft_ms)} ms, itl {format_percentiles(report.itl_ms)} ms"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dialogue_counts", type=int, nargs="+", metavar="DIALOGUES")
    parser.add_argument("--token-gap", type=float, default=0.05, metavar="SECONDS")
    parser.add_argument("--steal-scale", type=float, default=0, help="1 stalls 13%% of the time")
    arguments = parser.parse_args()
    for count in arguments.dialogue_counts:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(
                measure_generator(
                    Path(directory), count, arguments.token_gap, arguments.steal_scale
                )
            )
