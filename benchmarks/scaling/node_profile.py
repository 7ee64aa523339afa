"""Prints where each node of a running cluster spends its time, from `/admin/status`.

    python -m benchmarks.scaling.node_profile CLUSTER_FILE [SECONDS]

Columns from `cpu` to `receive` are percentages of one core.
"""

import asyncio
import sys
from pathlib import Path
from typing import Any

from stickymoe.client import NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file

TIME_COUNTERS = {
    "busy": "busy_ns",
    "decode": "decode_attention_ns",
    "prefill": "prefill_attention_ns",
    "dense": "dense_ns",
    "expert": "expert_ns",
    "send": "send_ns",
    "receive": "receive_ns",
}
RATE_COUNTERS = {
    "tokens/s": "decode_tokens",
    "writes/s": "socket_writes",
    "hedges/s": "hedged_requests",
    "timeouts/s": "timed_out_requests",
}
RATIOS = {
    "cohort": ("decode_rows", "decode_batches", 1),
    "pass_ms": ("decode_latency_ns", "decode_rows", 1e-6),
    "wait_ms": ("decode_expert_wait_ns", "decode_rows", 1e-6),
    "late_us": ("delivery_delay_ns", "emulated_frames", 1e-3),
    "service_us": ("service_ns", "served_batches", 1e-3),
    "ps/position": ("decode_attention_ns", "decode_attention_positions", 1e3),
}


def compute_columns(
    first: dict[str, Any], last: dict[str, Any], duration_s: float
) -> dict[str, float]:
    growth = {key: last["statistics"][key] - value for key, value in first["statistics"].items()}
    columns = {
        name: 100 * (last[key] - first[key]) / duration_s
        for name, key in (("cpu", "cpu_seconds"), ("loop", "event_loop_cpu_seconds"))
    }
    columns |= {name: growth[key] / duration_s / 1e7 for name, key in TIME_COUNTERS.items()}
    columns |= {name: growth[key] / duration_s for name, key in RATE_COUNTERS.items()}
    for name, (numerator, denominator, scale) in RATIOS.items():
        columns[name] = scale * growth[numerator] / max(1, growth[denominator])
    return columns | {
        "running": last["load"]["running_count"],
        "homes": last["active_dialogues"],
        "leased_mib": last["kv_cache"]["leased_bytes"] >> 20,
    }


async def print_profile(cluster_path: Path, duration_s: float = 5) -> None:
    cluster = load_cluster_file(cluster_path)
    async with create_session() as session:
        clients = [NodeClient(session, node.url, cluster.admin_key) for node in cluster.nodes]
        first = await asyncio.gather(*(client.get_status() for client in clients))
        await asyncio.sleep(duration_s)
        last = await asyncio.gather(*(client.get_status() for client in clients))
    rows = [compute_columns(*pair, duration_s) for pair in zip(first, last, strict=True)]
    print(f"{'node':10}", *rows[0])
    for node, row in zip(cluster.nodes, rows, strict=True):
        print(f"{node.name:10}", *(f"{value:{len(name)}.0f}" for name, value in row.items()))


if __name__ == "__main__":
    asyncio.run(print_profile(Path(sys.argv[1]), *map(float, sys.argv[2:])))
