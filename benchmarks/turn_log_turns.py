"""Counts and times what one turn costs in the log: a lookup, a confirmation and an append.

    python -m benchmarks.turn_log_turns --replicas 3 5
    python -m benchmarks.turn_log_turns --busy-ms 5
    python -m benchmarks.turn_log_turns --first-turns

All nodes share this process, with real TLS and fsync and without link delays. So each figure is the
total over the nodes, and includes their background work. The dialogues are known, and two turns run
at a time, so that few requests share a batch. With `--busy-ms`, other work takes that long in each
iteration of the event loop, as on a saturated node; only the latencies then mean anything. With
`--first-turns`, each turn is a new dialogue, as in a history load, that two nodes watch.
"""

import argparse
import asyncio
import os
import random
import resource
import sys
import time
from unittest.mock import patch

import numpy as np
import uvloop

from benchmarks.turn_log import PAYLOAD_BYTES, create_cluster
from stickymoe.cluster.process import raise_open_file_limit
from stickymoe.node import GIL_SWITCH_INTERVAL_S
from stickymoe.transport.rpc import frames
from stickymoe.turn_log.watch_client import WatchClient

DIALOGUE_COUNT = 300
SETTLING_TIME_S = 0.3  # The replicas outside a turn's quorum finish within this time.


async def run_turns(items, confirm_ms, commit_ms):
    for entry_node, key, view in items:
        await entry_node.log.find_home(key)
        start = time.perf_counter()
        await view.take_over()
        confirm_ms.append(1000 * (time.perf_counter() - start))
        start = time.perf_counter()
        await view.append(len(view.payloads), os.urandom(PAYLOAD_BYTES))
        commit_ms.append(1000 * (time.perf_counter() - start))


def create_first_turns(nodes, watch_clients, count):
    for index in range(count):
        key, (home, mirror) = f"new-{random.random()}-{index}", random.sample(nodes, 2)
        yield random.choice(nodes), key, home.log.open_dialogue(key)
        watch_clients[home].add_watch(key)
        watch_clients[mirror].add_watch(key)


def create_watch_client(node):
    return WatchClient(node.transport, node.membership, lambda: node.log.shard_map, print)


async def occupy_loop(busy_ms):
    while busy_ms:
        deadline = time.perf_counter() + busy_ms / 1000
        while time.perf_counter() < deadline:
            pass
        await asyncio.sleep(0)


def read_counters(nodes):
    return {
        "event loop ms": 1000 * time.thread_time(),
        "CPU ms": 1000 * time.process_time(),
        "storage batches": sum(node.log.get_statistics().batch_count for node in nodes),
        "thread wakeups": resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw,
    }


async def benchmark_turns(site_count, busy_ms, round_count, has_first_turns, topology_fields):
    byte_counts, encode_frame = [], frames.encode_frame

    def count_frame(*arguments):
        byte_counts.append(len(frame := encode_frame(*arguments)))
        return frame

    async with create_cluster(site_count, **topology_fields) as cluster:
        await cluster.start()
        await cluster.wait_until_caught_up(timeout_s=None)
        nodes, keys = cluster.nodes, [f"key-{index}" for index in range(DIALOGUE_COUNT)]
        items = [
            (random.choice(nodes), key, random.choice(nodes).log.open_dialogue(key)) for key in keys
        ]
        watch_clients = {node: create_watch_client(node) for node in nodes}
        for node, client in watch_clients.items():
            node.log._environment.tasks.spawn_task(client.update_replicas_periodically())
        await run_turns(items, [], [])
        await asyncio.sleep(SETTLING_TIME_S)
        confirm_ms, commit_ms, initial_counters = [], [], read_counters(nodes)
        other_work = asyncio.create_task(occupy_loop(busy_ms))
        with patch.object(frames, "encode_frame", count_frame):
            clients = (items[offset::2] * round_count for offset in range(2))
            if has_first_turns:
                count = DIALOGUE_COUNT * round_count // 2
                clients = (create_first_turns(nodes, watch_clients, count) for _ in range(2))
            await asyncio.gather(*(run_turns(turns, confirm_ms, commit_ms) for turns in clients))
            other_work.cancel()
            await asyncio.sleep(SETTLING_TIME_S)
        totals = {
            name: value - initial_counters[name] for name, value in read_counters(nodes).items()
        }
        totals |= {"frames": len(byte_counts), "kB": sum(byte_counts) / 1000}
        print(
            f"{topology_fields}: per turn,",
            ", ".join(f"{value / len(commit_ms):.2f} {name}" for name, value in totals.items()),
            f"- p50 confirm {np.median(confirm_ms):.2f} ms, commit {np.median(commit_ms):.2f} ms",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--replicas", type=int, nargs="+", default=[5])
    parser.add_argument("--busy-ms", type=float, default=0)
    parser.add_argument("--rounds", type=int, default=4, help="Turns per dialogue.")
    parser.add_argument("--first-turns", action="store_true")
    options = parser.parse_args()
    raise_open_file_limit()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    for replica_count in options.replicas:
        fields = {"log_replicas": replica_count, "log_shards": 1024}
        uvloop.run(
            benchmark_turns(
                options.sites, options.busy_ms, options.rounds, options.first_turns, fields
            )
        )


if __name__ == "__main__":
    main()
