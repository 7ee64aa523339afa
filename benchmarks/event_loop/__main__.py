"""Measures a node's CPU time and first-token latency outside the engine. Needs three CPUs.

Every node of one-metro.toml has a stand-in engine and the same load. The first is measured. It has
one CPU, shared with a process that streams memory as a busy worker does.

    python -m benchmarks.event_loop [--streams N] [--ticks-per-token N] [--relayed-fraction X]
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import sys
import time
import uuid
from collections import defaultdict, deque
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.process import interrupt_on_stop_signals, raise_open_file_limit
from stickymoe.config.topology import load_topology
from stickymoe.schema import TurnRequest

TOPOLOGY_FILE = Path(__file__).parents[2] / "scenarios" / "one-metro.toml"
CONTEXT_TOKENS, MESSAGE_TOKENS, REPLY_TOKENS = 5200, 200, 350
DIALOGUES_PER_STREAM = 3
KV_MIB_PER_STREAM = 9
SPILL_TIME_S = 3
LEAD_IN_S = 5


class Load:
    """Closed-loop streams, whose turns end at evenly spread times."""

    def __init__(self, clients, relayed_fraction):
        self.token_count = 0
        self.first_token_ms = defaultdict(list)
        self.gaps_ms = []
        self._clients = clients
        self._relayed_fraction = relayed_fraction

    async def run_stream(self, home, next_turns, reply_tokens):
        while True:
            dialogue_id, index = next_turns.popleft()
            await self._run_turn(home, dialogue_id, index, reply_tokens)
            next_turns.append((dialogue_id, index + 1))
            reply_tokens = REPLY_TOKENS

    async def _run_turn(self, home, dialogue_id, index, reply_tokens):
        is_relayed = random.random() < self._relayed_fraction
        entry = random.choice([node for node in self._clients if (node is not home) == is_relayed])
        times_s = [time.monotonic()]

        def record_token(event):
            self.token_count += event.token_count
            times_s.append(time.monotonic())
            delay_ms = 1000 * (times_s[-1] - times_s[-2])
            if len(times_s) > 2:
                self.gaps_ms.append(delay_ms)
            elif home is self._clients[0]:
                self.first_token_ms[is_relayed].append(delay_ms)

        request = TurnRequest(message="m" * MESSAGE_TOKENS, max_tokens=reply_tokens)
        await entry.put_turn(dialogue_id, index, request, record_token)


async def create_dialogues(home):
    """Return each new dialogue's id and next index."""
    dialogue_ids = [uuid.uuid4().hex for _ in range(DIALOGUES_PER_STREAM)]
    for dialogue_id in dialogue_ids:
        await home.put_turn(dialogue_id, 0, TurnRequest(message="h" * CONTEXT_TOKENS, max_tokens=1))
    return deque((dialogue_id, 1) for dialogue_id in dialogue_ids)


async def measure_node(cluster, options):
    async with create_session() as session, asyncio.TaskGroup() as tasks:
        clients = [ClusterClient(session, [node.url], cluster.api_key) for node in cluster.nodes]
        admin = NodeClient(session, cluster.nodes[0].url, cluster.admin_key)
        load = Load(clients, options.relayed_fraction)
        homes = clients * options.streams
        turns = await asyncio.gather(*map(create_dialogues, homes))
        await asyncio.sleep(SPILL_TIME_S)
        first_lengths = np.linspace(2, REPLY_TOKENS, len(homes), dtype=int).tolist()
        streams = list(map(tasks.create_task, map(load.run_stream, homes, turns, first_lengths)))

        async def read_counters():
            status = await admin.get_status()
            cpu_times_s = status["cpu_seconds"], status["event_loop_cpu_seconds"]
            client_counters = np.divide([time.process_time(), load.token_count], len(clients))
            switch_count = Path(f"/proc/{cluster.nodes[0].pid}/schedstat").read_text().split()[2]
            return np.array([*cpu_times_s, *client_counters, int(switch_count)])

        await asyncio.sleep(LEAD_IN_S)
        print(f"measuring pid {cluster.nodes[0].pid}", flush=True)
        load.first_token_ms.clear()
        load.gaps_ms.clear()
        start_counters = await read_counters()
        await asyncio.sleep(options.duration)
        print_results(await read_counters() - start_counters, load, options.duration)
        for stream in streams:
            stream.cancel()


def print_results(counters, load, duration_s):
    token_count, switch_count = counters[-2:]
    process_us, loop_us, client_us = 1e6 * counters[:-2] / token_count
    local_ms, relayed_ms = (np.median(load.first_token_ms[key] or np.nan) for key in (False, True))
    print(
        f"{token_count / duration_s:.0f} tokens/s, {switch_count / duration_s:.0f} wakeups/s; "
        f"us per token: process {process_us:.0f}, "
        f"event loop {loop_us:.0f}, client {client_us:.0f}; "
        f"median first token, ms: local {local_ms:.1f}, relayed {relayed_ms:.1f}; "
        f"slowest tenth of gaps {np.sort(load.gaps_ms)[-len(load.gaps_ms) // 10 :].mean():.1f} ms"
    )


def stream_memory():
    memory = np.ones(32 << 20, np.int64)
    while True:
        memory.sum()


def pin_process(pid, cpu_ids):
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cpu_ids)


def create_topology(stream_count):
    topology = load_topology(TOPOLOGY_FILE)
    memory_mib = KV_MIB_PER_STREAM * max(stream_count, 8)
    sizes = {"kv_memory_mib": memory_mib, "kv_disk_mib": 2 * DIALOGUES_PER_STREAM * memory_mib}
    sites = tuple(replace(site, **sizes) for site in topology.sites)
    policies = replace(topology.policies, home_selection="nearest", placement="striped")
    return replace(topology, sites=sites, policies=policies)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=87, help="per node")
    parser.add_argument("--ticks-per-token", type=int, default=2)
    parser.add_argument("--relayed-fraction", type=float, default=0.35)
    parser.add_argument("--duration", type=float, default=20)
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    options = parser.parse_args()
    interrupt_on_stop_signals()
    raise_open_file_limit()
    measured_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    with open_temporary_cluster(create_topology(options.streams), options.base_port) as cluster:
        for name, node in cluster.nodes.items():
            arguments = (
                f"{__package__}.stand_in_node",
                node.command[-1],
                str(options.ticks_per_token),
            )
            cluster.nodes[name] = replace(node, command=(sys.executable, "-m", *arguments))
        cluster.start_cluster()
        worker = multiprocessing.Process(target=stream_memory, daemon=True)
        worker.start()
        measured_pid, *other_pids = (node.pid for node in cluster.nodes.values())
        for pid in (measured_pid, worker.pid):
            pin_process(pid, [measured_cpu])
        for pid in (*other_pids, os.getpid()):
            pin_process(pid, other_cpus)
        uvloop.run(measure_node(cluster.description, options))
        worker.kill()


if __name__ == "__main__":
    main()
