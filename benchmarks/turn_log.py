"""Times the turn log: the steps of a turn, long reads, and catch-up of a large or empty log.

    python -m benchmarks.turn_log operations
    python -m benchmarks.turn_log catch-up --turns 100000 1000000
    python -m benchmarks.turn_log scan --turns 1000000
    python -m benchmarks.turn_log repair --turns 100000
    python -m benchmarks.turn_log start --sites 7 12
    python -m benchmarks.turn_log simulated-start --sites 7 43 172 1000

All nodes share this process, with real TLS and fsync and without link delays. So CPU time is the
total over the nodes, and wall time is an upper bound for separate processes.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from stickymoe.cluster.process import raise_open_file_limit
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.messages import Read
from stickymoe.turn_log.core.records import Ballot, Head, create_entry, get_last_digest
from stickymoe.turn_log.core.shard_planner import create_shard_map
from stickymoe.turn_log.data_directory import LOG_FILE_NAME
from tests.support.configs import create_node_configs, create_topology
from tests.support.log_cluster import LogCluster
from tests.support.waiting import wait_until
from tests.turn_log.simulation.cluster import create_locations
from tests.turn_log.simulation.memory_store import DiskImage
from tests.turn_log.simulation.process import Network, Process
from tests.turn_log.simulation.scheduler import Scheduler

PAYLOAD_BYTES = 2000
TURNS_PER_DIALOGUE = 10
DIALOGUES_PER_COMMIT = 1000
WARMUP_S_PER_TURN = 2e-4  # Exceeds the duration of the first scan.


@asynccontextmanager
async def create_cluster(site_count, **topology_fields):
    with tempfile.TemporaryDirectory() as directory:
        topology = create_topology(site_count, emulate_links=False, **topology_fields)
        cluster = LogCluster(create_node_configs(Path(directory), topology))
        try:
            yield cluster
        finally:
            await cluster.stop()


async def time_operation(label, operation, arguments, concurrency=1):
    latencies_ms, remaining = [], iter(arguments)

    async def run_client():
        for argument in remaining:
            start = time.perf_counter()
            await operation(argument)
            latencies_ms.append(1000 * (time.perf_counter() - start))

    start, start_cpu = time.perf_counter(), time.process_time()
    await asyncio.gather(*(run_client() for _ in range(concurrency)))
    rate = len(arguments) / (time.perf_counter() - start)
    cpu_ms = 1000 * (time.process_time() - start_cpu) / len(arguments)
    p50, p99 = np.percentile(latencies_ms, [50, 99])
    print(f"{label:26} p50 {p50:6.2f} ms  p99 {p99:6.2f} ms  CPU {cpu_ms:5.2f} ms  {rate:5.0f}/s")


async def benchmark_operations():
    def append_turn(view):
        return view.append(len(view.payloads), os.urandom(PAYLOAD_BYTES))

    async with create_cluster(12) as cluster:
        await cluster.start()
        home, keys = cluster.nodes[0], [f"key-{index}" for index in range(2000)]
        views = [home.log.open_dialogue(key) for key in keys]
        await time_operation("take_over: prepare", lambda view: view.take_over(), views)
        await time_operation("append", append_turn, views)
        await time_operation("append, 64 concurrent", append_turn, views, concurrency=64)
        await time_operation("take_over: confirm", lambda view: view.take_over(), views)
        await time_operation("find_home", home.log.find_home, keys)
        for turn_count in (10, 100, 1000):
            key = f"history-{turn_count}"
            await home.append_payloads(key, [os.urandom(PAYLOAD_BYTES)] * turn_count)
            await time_operation(
                f"cold read of {turn_count} turns", home.read_dialogue, [key] * 100
            )


def store_dialogues(indices, store):
    entries, ballot = [], Ballot(1, 1)
    for index in range(TURNS_PER_DIALOGUE):
        entries.append(create_entry(get_last_digest(entries), bytes([index + 1]) * PAYLOAD_BYTES))
    head = Head(ballot, ballot, len(entries), get_last_digest(entries))
    for index in indices:
        store.put_head(f"tenant/dialogue-{index}", head, entries)


async def time_start(label, cluster, nodes):
    start, start_cpu = time.perf_counter(), time.process_time()
    for node in nodes:
        await node.start()
    await cluster.wait_until_caught_up(timeout_s=None)
    wall_s, cpu_s = time.perf_counter() - start, time.process_time() - start_cpu
    print(f"{label}: caught up in {wall_s:.2f} s, CPU {cpu_s:.2f} s", flush=True)


async def fill_log(node, turn_count):
    dialogues = range(turn_count // TURNS_PER_DIALOGUE)
    await node.start()
    for first in dialogues[::DIALOGUES_PER_COMMIT]:
        batch = dialogues[first : first + DIALOGUES_PER_COMMIT]
        await node.run_on_store(partial(store_dialogues, batch))
    await node.stop()


async def time_responses(label, node, is_finished, requires_vote):
    """Read an undamaged key from the replica every 5 ms until `is_finished()`."""
    read_key = partial(node.log._environment.call, node.name, Read("tenant/undamaged", None))
    latencies_ms = []
    start, start_cpu = time.perf_counter(), time.process_time()
    while not latencies_ms or not is_finished():
        request_start = time.perf_counter()
        while (await read_key()).generation is None and requires_vote:
            await asyncio.sleep(0.001)
        latencies_ms.append(1000 * (time.perf_counter() - request_start))
        await asyncio.sleep(0.005)
    wall_s, cpu_s = time.perf_counter() - start, time.process_time() - start_cpu
    p50, p99, maximum = np.percentile(latencies_ms, [50, 99, 100])
    print(
        f"{label}: {wall_s:.1f} s, CPU {cpu_s:.1f} s; "
        f"other keys p50 {p50:.2f} ms  p99 {p99:.2f} ms  max {maximum:.0f} ms"
    )


async def benchmark_scan(turn_count):
    async with create_cluster(3) as cluster:
        node = cluster.nodes[0]
        await fill_log(node, turn_count)
        start = time.perf_counter()
        await node.start()
        print(f"{turn_count} turns: started in {time.perf_counter() - start:.1f} s")
        is_finished = node.log._scrubber.first_scan_ended.is_set
        await time_responses("rest of the first scan", node, is_finished, requires_vote=False)


async def benchmark_repair(turn_count):
    async with create_cluster(3) as cluster:
        for node in cluster.nodes:
            await fill_log(node, turn_count)
        await cluster.start()
        await asyncio.sleep(WARMUP_S_PER_TURN * turn_count)
        path = node.config.data_dir / LOG_FILE_NAME
        old_inode = path.stat().st_ino
        statement = "UPDATE entries SET payload = x'00' WHERE id = (SELECT min(id) FROM entries)"
        await node.run_on_store(lambda store: store.connection.execute(statement).rowcount)

        async def time_dialogue_repair():
            start, key = time.perf_counter(), "tenant/dialogue-0"
            await node.wait_until_stored(key, await cluster.nodes[0].get_stored_payloads(key))
            print(f"{turn_count} turns: dialogue restored in {time.perf_counter() - start:.3f} s")

        def is_file_replaced():
            return path.exists() and path.stat().st_ino != old_inode

        await asyncio.gather(
            time_dialogue_repair(),
            time_responses("file replaced", node, is_file_replaced, requires_vote=True),
        )


async def benchmark_catch_up(turn_count):
    async with create_cluster(3) as cluster:
        for node in cluster.nodes:
            await fill_log(node, turn_count)
        await cluster.start()
        expected_digests = await node.run_on_store(lambda store: dict(store.digests.shards))
        await node.stop()
        await time_start(f"{turn_count} turns, intact disk", cluster, [node])
        for item in cluster.nodes:
            await item.log._scrubber.first_scan_ended.wait()
        await node.wipe_disk()
        start = asyncio.create_task(time_start(f"{turn_count} turns, empty disk", cluster, [node]))
        await wait_until(lambda: node.log and node.log.shard_map.shards)
        await time_responses("meanwhile", node, start.done, requires_vote=False)
        assert await node.run_on_store(lambda store: store.digests.shards) == expected_digests
        file_bytes = (node.config.data_dir / LOG_FILE_NAME).stat().st_size
        print(f"{file_bytes / turn_count:.0f} bytes on disk per {PAYLOAD_BYTES}-byte turn")


async def benchmark_start(site_count):
    async with create_cluster(site_count) as cluster:
        await time_start(f"{site_count} empty nodes, started in sequence", cluster, cluster.nodes)


def simulate_start(site_count):
    """Count the requests of the real core when all the nodes of an empty cluster catch up."""
    start_cpu = time.process_time()
    shard_map = create_shard_map(create_locations(map(str, range(site_count))))
    map_cpu_ms = 1000 * (time.process_time() - start_cpu)
    network = Network(Scheduler(), random.Random(0))
    processes = network.processes
    for node in shard_map.locations:
        processes[node] = Process(node, network, DiskImage(shard_map, {}))
    for process in processes.values():
        for peer in process.replica.peers:
            network.scheduler.run_until_complete(sync_from_peer(process, peer))
        assert not process.replica.catching_up
    mean_requests = network.request_counts.total() / site_count
    print(f"{site_count} nodes: {mean_requests:.1f} requests per node, map in {map_cpu_ms:.0f} ms")


def main():
    sized_benchmarks = {
        "catch-up": benchmark_catch_up,
        "scan": benchmark_scan,
        "repair": benchmark_repair,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "benchmark", choices=["operations", *sized_benchmarks, "start", "simulated-start"]
    )
    parser.add_argument("--turns", type=int, nargs="+", default=[100_000, 1_000_000])
    parser.add_argument("--sites", type=int, nargs="+", default=[7, 12])
    options = parser.parse_args()
    raise_open_file_limit()
    if options.benchmark == "operations":
        uvloop.run(benchmark_operations())
    elif options.benchmark in sized_benchmarks:
        for turn_count in options.turns:
            uvloop.run(sized_benchmarks[options.benchmark](turn_count))
    elif options.benchmark == "start":
        for site_count in options.sites:
            uvloop.run(benchmark_start(site_count))
    else:
        for site_count in options.sites:
            simulate_start(site_count)


if __name__ == "__main__":
    main()
