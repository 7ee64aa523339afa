"""Compares the speculation policies on a local cluster, at fixed numbers of concurrent streams.

Policies alternate, each on a fresh cluster. Histories are loaded untimed; then all streams generate
one reply at once. The dialogues must be identical under all policies, and equal the reference.
"""

import argparse
import asyncio
import time
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from stickymoe.bench.load.topics import Topic
from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.cluster_file import load_cluster_file
from stickymoe.config.topology import load_topology
from stickymoe.schema import TurnRequest
from stickymoe.slo import MAX_SLOWEST_TENTH_GAP_S, compute_slowest_tenth_gap
from tests.support.commands import assert_equal_to_reference


async def read_counters(session, cluster):
    counters = Counter()
    for node in cluster.nodes:
        status = await NodeClient(session, node.url, cluster.admin_key).get_status()
        counters.update(status["statistics"] | {"cpu_seconds": status["cpu_seconds"]})
    return counters


async def measure_streams(session, cluster, stream_count, arguments):
    """Return the figures of one load, and its saved dialogues."""
    urls = [node.url for node in cluster.nodes if node.kind == "edge"]
    dialogue_ids = [f"load-{stream_count}-{index}" for index in range(stream_count)]

    async def run_turn(index, turn_index, message_tokens, max_tokens):
        rng = np.random.default_rng([arguments.seed, stream_count, index, turn_index])
        message = Topic(arguments.seed, index % 16).generate_text(message_tokens, rng)
        if arguments.messages:
            message = arguments.messages[turn_index]
        request = TurnRequest(
            message=message, max_tokens=max_tokens, seed=int(rng.integers(2**32)), ignore_eos=True
        )
        client = ClusterClient(session, [urls[index % len(urls)]], cluster.api_key)
        await asyncio.sleep(rng.uniform(0, 1))
        times_ms = []

        def record_tokens(event):
            times_ms.extend([1000 * time.perf_counter()] * event.token_count)

        await client.put_turn(dialogue_ids[index], turn_index, request, record_tokens)
        return np.diff(times_ms).mean(), compute_slowest_tenth_gap(times_ms)

    def run_turns(*options):
        turns = asyncio.gather(*(run_turn(index, *options) for index in range(stream_count)))
        return asyncio.wait_for(turns, timeout=300)

    await run_turns(0, arguments.history_tokens, 60)
    previous = await read_counters(session, cluster)
    mean_gaps_ms, tail_gaps_ms = np.transpose(await run_turns(1, 10, arguments.reply_tokens))
    change = await read_counters(session, cluster) - previous
    figures = {
        "drafts/pass": change["drafted_tokens"] / change["decode_rows"],
        "acceptance": change["accepted_tokens"] / max(1, change["drafted_tokens"]),
        "tokens/pass": 1 + change["accepted_tokens"] / change["decode_rows"],
        "waits/token": change["remote_waits"] / change["decode_tokens"],
        "ms/token": mean_gaps_ms.mean(),
        "slowest_tenth_ms": tail_gaps_ms.mean(),
        "within_gap_slo": np.mean(tail_gaps_ms <= 1000 * MAX_SLOWEST_TENTH_GAP_S),
        "ms/pass": change["decode_latency_ns"] / change["decode_rows"] / 1e6,
        "cpu_ms/token": 1000 * change["cpu_seconds"] / change["decode_tokens"],
    }
    client = NodeClient(session, urls[0], cluster.api_key)
    return figures, [await client.get_dialogue(dialogue_id) for dialogue_id in dialogue_ids]


async def measure_policy(cluster, policy, arguments, expected_dialogues):
    async with create_session() as session:
        for stream_count in arguments.streams:
            figures, dialogues = await measure_streams(session, cluster, stream_count, arguments)
            columns = [f"{name}={value:.2f}" for name, value in figures.items()]
            print(f"{policy:6} streams={stream_count}", *columns, flush=True)
            for index, dialogue in enumerate(dialogues):
                expected = expected_dialogues.setdefault((stream_count, index), dialogue).turns[-1]
                actual = dialogue.turns[-1]
                assert (actual.reply, actual.state_digest) == (
                    expected.reply,
                    expected.state_digest,
                )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=Path("scenarios/one-metro.toml"))
    parser.add_argument("--policies", nargs="+", default=["auto", "off"])
    parser.add_argument("--streams", nargs="+", type=int, default=[5, 40])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--history-tokens", type=int, default=4000)
    parser.add_argument("--reply-tokens", type=int, default=120)
    parser.add_argument("--messages", nargs=2, help="the text of both turns, for a real model")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    arguments = parser.parse_args()
    topology, dialogues = load_topology(arguments.topology), {}
    interrupt_on_stop_signals()
    for policy in arguments.policies * arguments.rounds:
        topology = replace(topology, policies=replace(topology.policies, speculation=policy))
        with open_temporary_cluster(topology, arguments.base_port) as local_cluster:
            local_cluster.start_cluster()
            cluster = load_cluster_file(local_cluster.directory.cluster_file)
            asyncio.run(measure_policy(cluster, policy, arguments, dialogues))
    assert_equal_to_reference(list(dialogues.values()), backend="fast")
    print(f"all {len(dialogues)} dialogues equal the reference under every policy")


if __name__ == "__main__":
    main()
