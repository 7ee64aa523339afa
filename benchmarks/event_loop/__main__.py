"""Measures one real node's event loop among the sites of dunmere.toml. It keeps 23 CPUs busy.

    python -m benchmarks.event_loop [--entry-turns N] [--sites N] [--profile FILE] [--https]

The load is what touches that node at 145 dialogues per core: the turns that it is the home of, its
sibling's mirror copies, the turns whose log replica it holds, and those that enter there. The
default is the busiest entry node, and `--entry-turns 4` an average one.

The node and its sibling run the real engine, with a shallow model whose experts are far enough for
about 80 ms per token. All other nodes have timed engines. Standby copies are not included.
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

import aiohttp
import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.event_loop import nodes
from benchmarks.event_loop.frame_counter import print_frame_counts
from benchmarks.event_loop.load import Population
from benchmarks.event_loop.profiler import print_report
from stickymoe.bench.load.server_usage import SAMPLE_INTERVAL_S
from stickymoe.cluster.addresses import DEFAULT_BASE_PORT
from stickymoe.cluster.directory import ClusterDirectory
from stickymoe.cluster.process import (
    interrupt_on_stop_signals,
    list_node_pids,
    raise_open_file_limit,
)
from stickymoe.cluster.provision import provision_cluster
from stickymoe.config.node_config import HttpsConfig, load_node_config
from stickymoe.config.topology import LinkRule, load_topology

TOPOLOGY_FILE = Path(__file__).parents[2] / "scenarios" / "dunmere.toml"
RAMP_S, LEAD_IN_S = 10, 10
CREATION_CONCURRENCY, CREATION_TIMEOUT_S = 64, 300
LOG_SHARD_COUNT = 256
"""A quarter of the default, so that the nodes that share a process catch up quickly."""
EXPERT_RTT_MS = 25
HOME_TURNS_PER_S, REPLY_TOKENS, DIALOGUES_PER_TURN_PER_S = 10, 350, 60
REPLICA_TURNS_PER_S = 50
SAME_SITE_FRACTION, FAR_ENTRY_COUNT = 0.66, 24
"""Of a home's turns, as on 43 sites."""


def create_topology(site_count, nodes_per_site):
    """The first two nodes are the homes, and the third has the experts that they lack."""
    topology = load_topology(TOPOLOGY_FILE)
    first, *others = (replace(site, node_count=nodes_per_site) for site in topology.sites)
    sizes = {"kv_memory_mib": 192, "kv_disk_mib": 1024, "expert_slots": 0}
    homes = replace(first, name="homes", zone="real", node_count=2, **sizes)
    experts = replace(homes, name="experts", node_count=1, cores_per_node=1)
    experts = replace(experts, expert_slots=64 * nodes.LAYER_COUNT, max_experts_per_layer=None)
    sites = (homes, experts, *others[: site_count - 1])
    names = {name for site in sites for name in (site.name, site.zone)}
    links = [link for link in topology.links if names.issuperset(link.between)]
    links.append(LinkRule(between=("homes", "experts"), rtt_ms=EXPERT_RTT_MS))
    for site in sites[2:]:
        link = topology.get_link(first.name, site.name)
        links.append(LinkRule(link.rtt_ms, link.jitter_ms, between=("homes", site.name)))
        links.append(LinkRule(between=("experts", site.name), rtt_ms=link.rtt_ms))
    policies = replace(topology.policies, home_selection="nearest", gather="home")
    policies = replace(policies, speculation="off")
    fields = {"policies": policies, "log_shards": LOG_SHARD_COUNT, "model": nodes.MODEL_NAME}
    return replace(topology, sites=sites, links=tuple(links), **fields)


def generate_dialogue_ids(prefix, shard_map, node, is_replica):
    for name in map(f"{prefix}{{}}".format, itertools.count()):
        if (node.name in shard_map.get_members(f"alice/{name}")) == is_replica:
            yield name


def create_populations(configs, shard_map, options):
    measured, sibling, _, *timed = configs
    far_entries = random.sample(timed, min(FAR_ENTRY_COUNT, len(timed)))

    def draw_entry():
        return random.choice(configs[:2] if random.random() < SAME_SITE_FRACTION else far_entries)

    rows = {
        "home": (HOME_TURNS_PER_S, REPLY_TOKENS, lambda: (draw_entry(), measured)),
        "sibling": (HOME_TURNS_PER_S, REPLY_TOKENS, lambda: (draw_entry(), sibling)),
        "entry": (options.entry_turns, REPLY_TOKENS, lambda: (measured, random.choice(timed))),
        "replica": (REPLICA_TURNS_PER_S, 2, lambda: [random.choice(timed)] * 2),
    }
    return {
        name: Population(*row, generate_dialogue_ids(name, shard_map, measured, name == "replica"))
        for name, row in rows.items()
    }


def read_cpu_counters(pid):
    """Return the main thread's run time, runnable time and time slices."""
    return list(map(int, Path(f"/proc/{pid}/schedstat").read_text().split()))


def read_node_counters(pid):
    return np.array(list(map(read_cpu_counters, list_node_pids(pid))))


async def fetch_status(session, config):
    scheme, address = "https" if config.https else "http", config.address
    url = f"{scheme}://{address.host}:{address.http_port}/admin/status"
    async with session.get(url, headers={"Authorization": "Bearer admin"}, ssl=False) as response:
        return await response.json()


async def wait_until_ready(session, config):
    while True:
        try:
            if (await fetch_status(session, config))["state"] in ("ready", "degraded"):
                return
        except aiohttp.ClientConnectionError:
            pass
        await asyncio.sleep(0.5)


async def add_dialogues(populations, options):
    rates = {"home": HOME_TURNS_PER_S, "sibling": HOME_TURNS_PER_S, "entry": options.entry_turns}
    names = [name for name, rate in rates.items() for _ in range(rate * DIALOGUES_PER_TURN_PER_S)]
    names += ["replica"] * REPLICA_TURNS_PER_S
    random.shuffle(names)

    async def add_remaining():
        while names:
            await populations[names.pop()].add_dialogue()

    try:
        async with asyncio.timeout(CREATION_TIMEOUT_S):
            await asyncio.gather(*(add_remaining() for _ in range(CREATION_CONCURRENCY)))
    except TimeoutError:
        message = f"dialogues are missing after {CREATION_TIMEOUT_S} s, {len(names)} not even sent"
        raise TimeoutError(message) from None


async def measure_node(configs, shard_map, pid, options):
    async with aiohttp.ClientSession() as session:
        await asyncio.gather(*(wait_until_ready(session, config) for config in configs[:2]))
        print("nodes ready", flush=True)
        populations = create_populations(configs, shard_map, options)
        await add_dialogues(populations, options)
        tasks = [asyncio.create_task(item.send_turns(RAMP_S)) for item in populations.values()]
        await asyncio.sleep(RAMP_S + LEAD_IN_S)
        print(f"measuring pid {pid}", flush=True)
        for _ in range(options.windows):
            for population in populations.values():
                population.results.reset()
            counters, start_s = read_node_counters(pid), time.monotonic()
            status = await fetch_status(session, configs[0])
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            counters, duration_s = read_node_counters(pid) - counters, time.monotonic() - start_s
            print_results(counters / duration_s, populations, status, duration_s)
        for task in tasks:
            task.cancel()


def print_results(counters, populations, status, duration_s):
    (run_ns, runnable_ns, slice_count), *entry_rows = counters
    entry_cores = " + ".join(f"{row[0] / 1e9:.2f}" for row in entry_rows) or "0"
    print(
        f"event loop {run_ns / 1e9:.3f} of a core, runnable {runnable_ns / 1e9:.2f}, "
        f"{slice_count:.0f} wakeups/s; entry processes {entry_cores}; "
        f"{status['running_turns']} running turns"
    )
    for name in "home", "entry":
        results = populations[name].results
        rates = (f"{count / duration_s:.0f} {unit}/s" for unit, count in results.counts.items())
        print(
            f"  {name}: {', '.join(rates)}; ms: mean save {1000 * np.mean(results.save_s):.0f}, "
            f"median first token {1000 * np.median(results.first_token_s):.0f}, "
            f"median slowest tenth of gaps {1000 * np.median(results.tail_gaps_s):.0f}",
            flush=True,
        )


def stream_memory(cpu_id):
    """Evicts the measured node's CPU caches, as its workers do with a full model."""
    os.sched_setaffinity(0, [cpu_id])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    memory = np.ones(32 << 20, np.int64)
    while True:
        memory.sum()


def run_benchmark(configs, profile_path, options):
    cpu_ids = sorted(os.sched_getaffinity(0))
    measured_cpus = cpu_ids[: max(1, len(cpu_ids) // 3)]
    peer_cpus = cpu_ids[len(measured_cpus) :]
    context, fingerprint = multiprocessing.get_context("fork"), nodes.register_shallow_model()
    pipes = [context.Pipe(duplex=False) for _ in peer_cpus]
    calls = [
        (nodes.run_real_node, configs[0], measured_cpus, options.entry_processes, profile_path),
        *((nodes.run_real_node, config, peer_cpus, 0) for config in configs[1:3]),
        *((stream_memory, cpu_id) for cpu_id in measured_cpus),
    ]
    for index, (_, sender) in enumerate(pipes):
        group = configs[3 + index :: len(pipes)]
        calls.append((nodes.run_timed_nodes, group, peer_cpus, fingerprint, sender))
    processes = [context.Process(target=target, args=arguments) for target, *arguments in calls]
    try:
        for process in processes:
            process.start()
        shard_map, *_ = (receiver.recv() for receiver, _ in pipes)
        os.sched_setaffinity(0, peer_cpus)
        uvloop.run(measure_node(configs, shard_map, processes[0].pid, options))
    finally:
        for process in filter(lambda process: process.pid, processes):
            process.kill()
            process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entry-turns", type=int, default=45, help="per second, to far homes")
    parser.add_argument("--entry-processes", type=int, default=2, help="of the measured node")
    parser.add_argument("--sites", type=int, default=43)
    parser.add_argument("--nodes-per-site", type=int, default=4)
    parser.add_argument("--https", action="store_true", help="at the measured node")
    parser.add_argument("--windows", type=int, default=3, help=f"of {SAMPLE_INTERVAL_S:g} s")
    parser.add_argument("--profile", type=Path, help="a file for samples of the event loop")
    parser.add_argument("--base-port", type=int, default=DEFAULT_BASE_PORT)
    options = parser.parse_args()
    interrupt_on_stop_signals()
    raise_open_file_limit()
    with tempfile.TemporaryDirectory() as root:
        directory = ClusterDirectory(Path(root))
        topology = create_topology(options.sites, options.nodes_per_site)
        cluster = provision_cluster(topology, directory, options.base_port)
        configs = [load_node_config(directory.get_config_file(node.name)) for node in cluster.nodes]
        if options.https:
            files = {name: getattr(configs[0], name) for name in ("certificate_file", "key_file")}
            configs[0] = replace(configs[0], https=HttpsConfig(**files))
        run_benchmark(configs, options.profile, options)
    if options.profile:
        last_s = options.windows * SAMPLE_INTERVAL_S
        print_report([options.profile], last_s, row_count=40)
        print_frame_counts(options.profile.with_suffix(".frames"), last_s)


if __name__ == "__main__":
    main()
