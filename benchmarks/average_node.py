"""Measures the event loop of an average node of dunmere.toml, and counts its frames by method.

    python -m benchmarks.average_node [--far-nodes N] [--count-frames]

It is `benchmarks.event_loop` with another load: that of 145 dialogues per core, with the locality
of the runs on 43 sites, and with the turns of other homes whose log replica the node holds.
"""

import argparse
import asyncio
import itertools
import os
import random
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.event_loop import __main__ as event_loop
from benchmarks.event_loop.load import Results, create_dialogue, open_connection, run_stream
from stickymoe.cluster.process import interrupt_on_stop_signals, raise_open_file_limit
from stickymoe.transport.rpc.connection import Connection
from tests.support.configs import create_node_configs

STREAM_COUNT, REPLY_TOKENS, SAME_SITE_FRACTION = 350, 350, 0.66
REPLICA_TURNS_PER_S, REPLICA_TURN_INTERVAL_S = 32, 3


def draw_streams(configs, far_node_count):
    """Return the (entry node, home) of each stream that touches the first node."""
    measured, rng = configs[0], random.Random(1)
    site_nodes = [config for config in configs if config.site == measured.site]
    far_nodes = rng.sample(configs[len(site_nodes) :], far_node_count)
    peers = [
        rng.choice(site_nodes if rng.random() < SAME_SITE_FRACTION else far_nodes)
        for _ in range(STREAM_COUNT)
    ]
    entering = [(measured, peer) for peer in peers if peer is not measured]
    return [(peer, measured) for peer in peers] + entering


async def run_short_turns(home, dialogue_id):
    connection = await open_connection(home, Results())
    index = 1
    while True:
        await asyncio.sleep(random.uniform(0, 2 * REPLICA_TURN_INTERVAL_S))
        index += await connection.put_turn(dialogue_id, index, 500, 2)


async def measure_node(configs, shard_map, pid, options):
    dialogue_ids = event_loop.generate_dialogue_ids(shard_map, configs[0].name)
    streams = [(*pair, next(dialogue_ids)) for pair in draw_streams(configs, options.far_nodes)]
    homes = random.choices(configs[1:], k=REPLICA_TURNS_PER_S * REPLICA_TURN_INTERVAL_S)
    other_dialogues = [(home, next(dialogue_ids)) for home in homes]
    creations = itertools.starmap(create_dialogue, [row[1:] for row in streams] + other_dialogues)
    while batch := list(itertools.islice(creations, event_loop.CREATION_BATCH_SIZE)):
        await asyncio.gather(*batch)
    results = Results()
    runs = [
        run_stream(entry, key, event_loop.RAMP_S, REPLY_TOKENS, results)
        for entry, _, key in streams
    ]
    runs += itertools.starmap(run_short_turns, other_dialogues)
    tasks = list(map(asyncio.create_task, runs))
    await asyncio.sleep(event_loop.RAMP_S + event_loop.LEAD_IN_S)
    for _ in range(options.windows):
        results.reset()
        if options.count_frames:
            os.kill(pid, signal.SIGUSR1)
        start_counters, start_s = event_loop.read_node_counters(pid), time.monotonic()
        await asyncio.sleep(options.duration)
        counters = event_loop.read_node_counters(pid) - start_counters
        event_loop.print_results(counters, results, time.monotonic() - start_s)
    for task in tasks:
        task.cancel()


def count_frames(interval_s):
    """Make SIGUSR1 print the frames per second since its last delivery, `interval_s` ago."""
    counts, has_started = Counter(), False
    write_frame, deliver_frame = Connection._write_frame, Connection._deliver_frame

    def count_frame(direction, messages):
        names = {getattr(message, "method", type(message).__name__) for message in messages}
        counts.update([direction, f"{direction} {'+'.join(sorted(names))}"])

    def write_counted_frame(connection, messages):
        count_frame("sent", messages)
        write_frame(connection, messages)

    def deliver_counted_frame(connection, frame):
        count_frame("received", frame.messages)
        deliver_frame(connection, frame)

    def print_counts(_signal_number, _frame):
        nonlocal has_started
        if has_started:
            rates = (f"{name} {count / interval_s:.0f}" for name, count in counts.most_common(20))
            print("frames/s:", ", ".join(rates), flush=True)
        has_started = True
        counts.clear()

    Connection._write_frame, Connection._deliver_frame = write_counted_frame, deliver_counted_frame
    signal.signal(signal.SIGUSR1, print_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--far-nodes", type=int, default=24, help="peers of streams at other sites")
    parser.add_argument("--entry-processes", type=int, default=2)
    parser.add_argument("--count-frames", action="store_true", help="of the main process")
    parser.add_argument("--duration", type=float, default=8)
    parser.add_argument("--windows", type=int, default=3)
    parser.set_defaults(paced_at="entry")
    options = parser.parse_args()
    interrupt_on_stop_signals()
    raise_open_file_limit()
    if options.count_frames:
        count_frames(options.duration)
    event_loop.measure_node = measure_node
    with tempfile.TemporaryDirectory() as root:
        configs = create_node_configs(Path(root), event_loop.create_topology(43, 3))
        event_loop.run_benchmark(configs, options)


if __name__ == "__main__":
    main()
