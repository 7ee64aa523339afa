"""Compares the CPU time and token gaps of plain and constrained replies on an idle cluster.

    python benchmarks/sampler_cost.py stickymoe-data/cluster.json [--modes plain json plain+json]

`A+B` gives half of the streams each mode, and reports the gaps of A's. CPU is that of all nodes.
"""

import argparse
import asyncio
import json
import secrets
import time
from pathlib import Path

import numpy as np

from stickymoe.client import NodeClient, create_session
from stickymoe.config.cluster_file import load_cluster_file

ITEM_SCHEMA = {
    "type": "object",
    "properties": {
        "city_name": {"type": "string", "maxLength": 20},
        "is_capital": {"type": "boolean"},
    },
    "required": ["city_name", "is_capital"],
    "additionalProperties": False,
}
SCHEMA = {"type": "array", "items": ITEM_SCHEMA, "minItems": 100}
MODES = {
    "plain": {"ignore_eos": True},
    "penalties": {"ignore_eos": True, "top_k": 40, "frequency_penalty": 0.2},
    "logprobs": {"ignore_eos": True, "logprobs": True, "top_logprobs": 5},
    "json": {"response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}}},
}


async def run_stream(session, cluster, mode, arguments):
    """Return the milliseconds per token of each of its turns, and its token count."""
    gaps_ms, token_count = [], 0
    for _ in range(arguments.turns):
        body = MODES[mode] | {
            "messages": [{"role": "user", "content": f"List cities. {secrets.token_hex(4)}"}],
            "max_tokens": arguments.tokens,
            "stream": True,
            "stream_options": {"include_usage": True},
        }
        url, headers = cluster.nodes[0].url, {"Authorization": f"Bearer {cluster.api_key}"}
        async with session.post(
            f"{url}/v1/chat/completions", json=body, headers=headers
        ) as response:
            start_s, lines = time.monotonic(), (await response.text()).splitlines()
            assert response.status == 200, lines
        count = json.loads(lines[-4].removeprefix("data: "))["usage"]["completion_tokens"]
        gaps_ms.append(1000 * (time.monotonic() - start_s) / (count - 1))
        token_count += count
    return gaps_ms, token_count


async def read_cpu_seconds(session, cluster):
    clients = [NodeClient(session, node.url, cluster.admin_key) for node in cluster.nodes]
    statuses = [await client.get_status() for client in clients]
    return np.sum([(item["cpu_seconds"], item["event_loop_cpu_seconds"]) for item in statuses], 0)


async def compare_modes(arguments):
    cluster = load_cluster_file(arguments.cluster_file)
    async with create_session() as session:
        for name in ["plain", *arguments.modes * arguments.rounds]:  # The first is a warm-up.
            modes, start_seconds = name.split("+"), await read_cpu_seconds(session, cluster)
            results = await asyncio.gather(
                *(
                    run_stream(session, cluster, modes[index % len(modes)], arguments)
                    for index in range(arguments.streams)
                )
            )
            seconds = await read_cpu_seconds(session, cluster) - start_seconds
            cpu_ms, loop_ms = 1000 * seconds / sum(count for _, count in results)
            gap_ms = np.mean([gaps for gaps, _ in results[:: len(modes)]])
            print(f"{name:12} ms per token: gap {gap_ms:.2f}, CPU {cpu_ms:.3f}, loop {loop_ms:.3f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--modes", nargs="+", default=[*MODES, "plain+json"])
    for option, default in ("streams", 6), ("turns", 1), ("tokens", 100), ("rounds", 3):
        parser.add_argument(f"--{option}", type=int, default=default)
    asyncio.run(compare_modes(parser.parse_args()))
