"""Measures Granite's first-token time, token gap and link traffic across emulated sites.

    taskset -c 0-7 python -m benchmarks.granite.latency

The speculation policies alternate, each on a fresh cluster, with the same messages and seeds in a
round. Each stream is one dialogue at an edge site. Every reply is verified with `reference`.
"""

import argparse
import asyncio
from collections import defaultdict
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.granite.client import run_with_client, start_cluster
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.topology import load_topology
from tests.support.commands import assert_equal_to_reference

DIALOGUES = [
    ["Write a Python function for binary search.", "Rewrite it with type hints."],
    ["Explain how a refrigerator works.", "Why does its back get warm?"],
    ["Draft an email that asks my landlord to repair the heating.", "Make it more polite."],
]


async def run_dialogue(client, nodes, index, seed, arguments):
    edge_nodes = [node for node in nodes if node.kind == "edge"]
    dialogue_id = client.create_dialogue(edge_nodes[index % len(edge_nodes)])
    fields = {"max_tokens": arguments.reply_tokens, "temperature": 0.7, "seed": 1000 * seed + index}
    messages = DIALOGUES[index % len(DIALOGUES)]
    return [await client.run_turn(dialogue_id, message, **fields) for message in messages]


async def measure_load(client, nodes, stream_count, seed, arguments):
    semaphore = asyncio.Semaphore(stream_count)

    async def run_stream(index):
        async with semaphore:
            return await run_dialogue(client, nodes, index, seed, arguments)

    previous = await client.read_counters()
    dialogues = await asyncio.gather(*map(run_stream, range(max(stream_count, len(DIALOGUES)))))
    change = await client.read_counters() - previous
    turns = [turn for dialogue in dialogues for turn in dialogue]
    gaps_ms = 1000 * np.concatenate([np.diff(turn.token_times_s) for turn in turns])
    token_count = change["prefill_tokens"] + change["decode_tokens"]
    return {
        "first_token_ms": 1000 * np.median([turn.token_times_s[0] for turn in turns]),
        "prefill_tokens/turn": change["prefill_tokens"] / len(turns),
        "ms/token": gaps_ms.mean(),
        "p95_gap_ms": np.percentile(gaps_ms, 95),
        "tokens/pass": 1 + change["accepted_tokens"] / change["decode_rows"],
        "acceptance": change["accepted_tokens"] / max(1, change["drafted_tokens"]),
        "waits/token": change["remote_waits"] / change["decode_tokens"],
        "expert_kB/token": change["sent_bytes"] / token_count / 1000,
        "cloud_home_fraction": np.mean([turn.event.home.startswith("cloud") for turn in turns]),
    }


async def measure_loads(seed, arguments, client, nodes):
    await client.run_turn(client.create_dialogue(nodes[0]), "Hello", max_tokens=8)
    return {
        stream_count: await measure_load(client, nodes, stream_count, seed, arguments)
        for stream_count in arguments.streams
    }


def print_figures(label, figures):
    print(label, *(f"{name}={value:.2f}" for name, value in figures.items()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=Path("scenarios/granite-metro.toml"))
    parser.add_argument("--policies", nargs="+", default=["auto", "off"])
    parser.add_argument("--streams", nargs="+", type=int, default=[1, 12])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2], help="one per round")
    parser.add_argument("--reply-tokens", type=int, default=64)
    arguments = parser.parse_args()
    interrupt_on_stop_signals()
    topology, results, dialogues = load_topology(arguments.topology), defaultdict(list), []
    for seed in arguments.seeds:
        for policy in arguments.policies:
            policies = replace(topology.policies, speculation=policy)
            with start_cluster(replace(topology, policies=policies)) as cluster:
                measure = partial(measure_loads, seed, arguments)
                loads, saved_dialogues = asyncio.run(run_with_client(cluster, measure))
            dialogues += saved_dialogues
            for stream_count, figures in loads.items():
                results[label := f"{policy} streams={stream_count}"].append(figures)
                print_figures(label, figures)
    for label, runs in results.items():
        medians = {name: np.median([run[name] for run in runs]) for name in runs[0]}
        print_figures(f"median {label}", medians)
    assert_equal_to_reference(dialogues, backend="fast")
    print(f"all {len(dialogues)} dialogues equal the reference")


if __name__ == "__main__":
    main()
