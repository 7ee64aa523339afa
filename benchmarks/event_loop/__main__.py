"""Measures one node's event loop among the 43 sites of dunmere.toml. The defaults need 12 CPUs.

    python -m benchmarks.event_loop [--entry-streams N] [--entry-processes N] [--https]

The defaults are the busiest entry node at 145 dialogues per core. The load is only what touches
the measured node: the streams that enter there, those that it is the home of, and log shards that
it holds. It has a CPU per process, shared with one that streams memory, as a busy worker does.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.event_loop.load import Results, create_dialogue, run_stream
from benchmarks.event_loop.nodes import run_nodes
from stickymoe.cluster.process import (
    interrupt_on_stop_signals,
    list_node_pids,
    raise_open_file_limit,
)
from stickymoe.config.node_config import HttpsConfig
from stickymoe.config.topology import load_topology
from stickymoe.transport.emulation.link_emulator import LinkState, schedule_frame
from tests.support.configs import create_node_configs

TOPOLOGY_FILE = Path(__file__).parents[2] / "scenarios" / "dunmere.toml"
RAMP_S, LEAD_IN_S = 12, 4
CREATION_BATCH_SIZE = 64
LOG_SHARD_COUNT = 64
"""Few, so that the nodes that share a process catch up quickly."""


def create_topology(site_count, nodes_per_site):
    topology = load_topology(TOPOLOGY_FILE)
    sites = tuple(replace(site, node_count=nodes_per_site) for site in topology.sites[:site_count])
    policies = replace(topology.policies, home_selection="nearest")
    names = {name for site in sites for name in (site.name, site.zone)}
    links = tuple(link for link in topology.links if names.issuperset(link.between))
    return replace(
        topology, sites=sites, links=links, policies=policies, log_shards=LOG_SHARD_COUNT
    )


def generate_dialogue_ids(shard_map, node):
    """Yield ids that `node` is a log replica of, which gives it a replica's rate at this load."""
    for number in itertools.count():
        if node in shard_map.shards[shard_map.get_shard(f"alice/d{number}")].members:
            yield f"d{number}"


def read_cpu_counters(pid):
    """Return the main thread's run time, runnable time and time slices, and all threads' time."""
    tasks = {path.name: path / "schedstat" for path in Path(f"/proc/{pid}/task").iterdir()}
    fields = {name: list(map(int, path.read_text().split())) for name, path in tasks.items()}
    return np.array([*fields[str(pid)], sum(values[0] for values in fields.values())])


def read_node_counters(pid):
    return np.array(list(map(read_cpu_counters, list_node_pids(pid))))


async def measure_node(configs, shard_map, pid, options):
    measured, *others = configs
    pairs = [(measured, random.choice(others)) for _ in range(options.entry_streams)]
    pairs += [(random.choice(others), measured) for _ in range(options.home_streams)]
    streams = list(zip(pairs, generate_dialogue_ids(shard_map, measured.name), strict=False))
    for start in range(0, len(streams), CREATION_BATCH_SIZE):
        batch = streams[start : start + CREATION_BATCH_SIZE]
        await asyncio.gather(*(create_dialogue(home, key) for (_, home), key in batch))
    results = Results()
    tasks = [
        asyncio.create_task(run_stream(entry, key, RAMP_S, options.reply_tokens, results))
        for (entry, _), key in streams
    ]
    await asyncio.sleep(RAMP_S + LEAD_IN_S)
    print(f"measuring pid {pid}", flush=True)
    for _ in range(options.windows):
        results.reset()
        start_counters, start_s = read_node_counters(pid), time.monotonic()
        await asyncio.sleep(options.duration)
        print_results(read_node_counters(pid) - start_counters, results, time.monotonic() - start_s)
    for task in tasks:
        task.cancel()


def print_results(counters, results, duration_s):
    (run_ns, runnable_ns, slice_count, _), *entry_rows = counters / duration_s
    process_ns = counters[:, -1].sum() / duration_s
    entry_cores = " + ".join(f"{row[0] / 1e9:.2f}" for row in entry_rows) or "0"
    rates = {name: results.counts[name] / duration_s for name in ("tokens", "turns", "failures")}
    print(
        ", ".join(f"{rate:.0f} {name}/s" for name, rate in rates.items())
        + f"; event loop {run_ns / 1e9:.2f} of a core, runnable {runnable_ns / 1e9:.2f}, "
        f"{slice_count:.0f} wakeups/s; entry processes {entry_cores}; "
        f"all {process_ns / 1e3 / rates['tokens']:.0f} us/token; "
        f"ms: mean save {1000 * np.mean(results.save_s):.0f}, "
        f"median first token {1000 * np.median(results.first_token_s):.0f}, "
        f"median slowest tenth of gaps {1000 * np.median(results.tail_gaps_s):.0f}",
        flush=True,
    )


def stream_memory(cpu_id):
    os.sched_setaffinity(0, [cpu_id])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    memory = np.ones(32 << 20, np.int64)
    while True:
        memory.sum()


def run_benchmark(configs, options):
    client_cpu, *cpu_ids = sorted(os.sched_getaffinity(0), reverse=True)
    process_count = 1 + options.entry_processes
    measured_cpus, peer_cpus = cpu_ids[:process_count], cpu_ids[process_count:]
    peer_cpus = peer_cpus or [client_cpu]
    groups = [(configs[:1], measured_cpus, options.entry_processes)] + [
        (configs[1 + index :: len(peer_cpus)], peer_cpus, 0) for index in range(len(peer_cpus))
    ]
    context = multiprocessing.get_context("fork")
    schedule_frame(LinkState(), 0, 0, 0)  # compile once, before forking
    pipes = [context.Pipe(duplex=False) for _ in groups]
    processes = [
        context.Process(target=run_nodes, args=(*group, options.paced_at == "entry", sender))
        for group, (_, sender) in zip(groups, pipes, strict=True)
    ]
    processes += [context.Process(target=stream_memory, args=[cpu_id]) for cpu_id in measured_cpus]
    try:
        for process in processes:
            process.start()
        shard_map, *_ = (receiver.recv() for receiver, _ in pipes)
        print("nodes ready", flush=True)
        os.sched_setaffinity(0, [client_cpu])
        uvloop.run(measure_node(configs, shard_map, processes[0].pid, options))
    finally:
        for process in filter(lambda process: process.pid, processes):
            process.kill()
            process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entry-streams", type=int, default=1800)
    parser.add_argument("--entry-processes", type=int, default=2, help="of the measured node")
    parser.add_argument("--home-streams", type=int, default=350)
    parser.add_argument("--reply-tokens", type=int, default=350)
    parser.add_argument("--sites", type=int, default=43)
    parser.add_argument("--nodes-per-site", type=int, default=3)
    parser.add_argument("--paced-at", choices=["home", "entry"], default="entry")
    parser.add_argument("--https", action="store_true", help="at the measured node")
    parser.add_argument("--duration", type=float, default=8)
    parser.add_argument("--windows", type=int, default=3)
    options = parser.parse_args()
    interrupt_on_stop_signals()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as root:
        configs = create_node_configs(
            Path(root), create_topology(options.sites, options.nodes_per_site)
        )
        if options.https:
            files = {name: getattr(configs[0], name) for name in ("certificate_file", "key_file")}
            configs[0] = replace(configs[0], https=HttpsConfig(**files))
        run_benchmark(configs, options)


if __name__ == "__main__":
    main()
