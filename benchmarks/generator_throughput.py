"""Measures one generator process against a mock server that sends a token every 50 ms.

python -m benchmarks.generator_throughput DIALOGUES...
"""

import sys
import tempfile
from pathlib import Path

import uvloop

from stickymoe.bench.capacity import LoadSteps
from stickymoe.bench.options import BenchOptions
from stickymoe.bench.report.json_report import build_report
from stickymoe.bench.report.number_format import format_percentiles
from stickymoe.bench.runner import run_benchmark
from tests.support.mock_cluster import run_mock_cluster
from tests.support.workloads import load_standard_workload


async def measure_generator(directory: Path, dialogue_count: int) -> None:
    async with run_mock_cluster(directory) as cluster:
        cluster.token_gap_s = 0.05
        options = BenchOptions(
            cluster_path=cluster.cluster_path,
            workload_path=Path("standard-workload.toml"),
            lead_in_s=30,
            duration_s=20,
            drain_s=0,
            verify_fraction=0,
            process_count=1,
            history_concurrency=64,
        )
        load_steps = LoadSteps.create_single(dialogue_count)
        report = build_report(await run_benchmark(options, load_standard_workload(), load_steps))
    event_rate = report.tokens_per_core_s * report.server_cores
    generator = report.generator
    print(
        f"{dialogue_count} dialogues: {event_rate:.0f} events/s, "
        f"CPU {generator.cpu_utilization:.0%}, p99 loop lag {generator.loop_lag_p99_ms:.1f} ms, "
        f"ttft {format_percentiles(report.ttft_ms)} ms, itl {format_percentiles(report.itl_ms)} ms"
    )


if __name__ == "__main__":
    for argument in sys.argv[1:] or ["1000"]:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(measure_generator(Path(directory), int(argument)))
