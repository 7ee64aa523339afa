"""Measures the first-token time and token gap of an idle cluster against its network floor.

    stickymoe up &
    python benchmarks/idle_latency.py --cluster stickymoe-data/cluster.json

Each trial loads a new dialogue's history untimed, then times one turn. Trials run one at a time
and enter at each edge site in turn. The floor is the home's forecast for its current placement:
the mean link time of a token, without compute. Every reply is verified with `reference`.
"""

import argparse
import asyncio
import secrets
import subprocess
import time
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.bench.load.topics import Topic
from stickymoe.cli.options import DEFAULT_CLUSTER_FILE
from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.process import build_command
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.schema import TurnRequest


async def run_trial(session, cluster, entry_node, topic, generator, arguments):
    """Return the saved dialogue and (first token ms, mean gap ms, floor ms, gap / floor)."""
    dialogue_id = f"idle-{secrets.token_hex(8)}"
    history = topic.generate_text(arguments.history_tokens, generator)
    await ClusterClient(session, [entry_node.url], cluster.api_key).put_turn(
        dialogue_id, 0, TurnRequest(message=history, max_tokens=1)
    )
    request = TurnRequest(
        message=topic.generate_text(arguments.message_tokens, generator),
        max_tokens=arguments.reply_tokens,
        seed=int(generator.integers(2**32)),
        ignore_eos=True,
    )
    token_times_ms = []

    def record_token(event):
        token_times_ms.extend([1000 * (time.perf_counter() - start_time)] * event.token_count)

    client = NodeClient(session, entry_node.url, cluster.api_key)
    start_time = time.perf_counter()
    turn = await client.put_turn(dialogue_id, 1, request, record_token)
    home = next(node for node in cluster.nodes if node.site == turn.home)
    status = await NodeClient(session, home.url, cluster.admin_key).get_status()
    floor_ms = 1000 * status["forecast"]["token_gap_s"]
    gap_ms = np.mean(np.diff(token_times_ms))  # The median is 0 if most tokens share an event.
    figures = (token_times_ms[0], gap_ms, floor_ms, gap_ms / floor_ms)
    print_row(f"{entry_node.site} -> {turn.home}", figures)
    return await client.get_dialogue(dialogue_id), figures


def print_row(label, figures):
    print(f"{label:20}" + "".join(f"{value:16.2f}" for value in figures), flush=True)


async def run_benchmark(arguments):
    cluster = load_cluster_file(arguments.cluster)
    entry_nodes = [node for node in cluster.nodes if node.kind == "edge"] * arguments.rounds
    generator = np.random.default_rng(arguments.seed)
    headings = ("first token ms", "mean gap ms", "floor ms", "gap / floor")
    print(f"{'entry -> home':20}" + "".join(f"{heading:>16}" for heading in headings))
    trials = []
    async with create_session() as session:
        for index, node in enumerate(entry_nodes):
            topic = Topic(arguments.seed, index)
            trials.append(await run_trial(session, cluster, node, topic, generator, arguments))
    dialogues, figures = zip(*trials, strict=True)
    print_row("median", np.median(figures, axis=0))
    print_row("maximum", np.max(figures, axis=0))
    subprocess.run(
        build_command("reference", "--model", cluster.model, "--verify", "-"),
        input=msgspec.json.Encoder().encode_lines(dialogues),
        stdout=subprocess.DEVNULL,
        check=True,
    )
    print(f"seed {arguments.seed}: all {len(dialogues)} dialogues equal the reference")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, default=DEFAULT_CLUSTER_FILE)
    parser.add_argument("--rounds", type=int, default=3, help="trials per edge node")
    parser.add_argument("--history-tokens", type=int, default=4000)
    parser.add_argument("--message-tokens", type=int, default=100)
    parser.add_argument("--reply-tokens", type=int, default=64)
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    asyncio.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
