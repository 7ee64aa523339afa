"""Times how long a stream is silent after each kind of break, early and late in its reply.

    python -m benchmarks.reply_breaks [--repeats N] [--breaks NAME...] [--streams N]

Starts three sites of two nodes, so each cache has a mirror. `--streams` other replies run all the
time, and their longest silences are printed too. Every timed reply is checked with `reference`.
Set STICKYMOE_ENTRY_PROCESSES to measure nodes with entry processes.
"""

import argparse
import asyncio
import itertools
import random
import secrets
import tempfile
import time

import numpy as np
from msgspec.structs import replace

from benchmarks.stream_control import read_tokens
from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.commands import assert_equal_to_reference
from tests.support.configs import create_nearest_home_topology

SITE_FIELDS = {"node_count": 2, "expert_slots": 768, "max_experts_per_layer": 32}
CONTEXT_TOKENS, REMAINING_TOKENS = 3000, 100
BREAK_POSITIONS = 10, 600
MEAN_BACKGROUND_TOKENS = 350
MIRROR_DELAY_S, LINK_OUTAGE_S = 1.5, 0.1


class Breaks:
    """Each `time_` method runs `request` as turn 1, and returns the silence in seconds."""

    def __init__(self, cluster, session):
        self.cluster, self.session = cluster, session
        self.home, self.entry, self.other = map(cluster.get_node, cluster.sites)

    def connect(self, *nodes):
        return ClusterClient(self.session, [node.url for node in nodes], self.cluster.api_key)

    async def time_client_reconnect(self, key, request, position):
        first, second = (
            NodeClient(self.session, node.url, self.cluster.api_key)
            for node in (self.entry, self.other)
        )
        request, times_s = replace(request, resumable=True), []
        count = await read_tokens(lambda sink: first.put_turn(key, 1, request, sink), position)
        await asyncio.sleep(1)
        start_s = time.monotonic()
        await second.put_turn(key, 1, request, lambda _: times_s.append(time.monotonic()), count)
        return times_s[0] - start_s

    async def time_link_reset(self, *turn):
        async def reset_links():
            await self.cluster.block(self.entry.site, [self.home.site])
            await asyncio.sleep(LINK_OUTAGE_S)
            await self.cluster.block(self.entry.site, [])

        return await self.measure_longest_gap(self.entry, reset_links, *turn)

    async def time_home_crash(self, *turn):
        return await self.measure_crash(self.entry, self.home, *turn)

    async def time_entry_crash(self, *turn):
        return await self.measure_crash(self.entry, self.entry, *turn)

    async def time_crash_of_both(self, *turn):
        return await self.measure_crash(self.home, self.home, *turn)

    async def measure_crash(self, entry, killed_node, *turn):
        local, names = self.cluster.local, [killed_node.name]
        gap_s = await self.measure_longest_gap(
            entry, lambda: asyncio.to_thread(local.kill_nodes, names), *turn
        )
        local.start_nodes(names)
        await asyncio.to_thread(local.wait_until_ready, names)
        await self.cluster.wait_until_caught_up()
        return gap_s

    async def measure_longest_gap(self, entry, inject_fault, key, request, position):
        times_s, is_due = [], asyncio.Event()

        def record_event(event):
            times_s.extend([time.monotonic()] * event.token_count)
            if len(times_s) >= position:
                is_due.set()

        client = self.connect(entry, self.other)
        turn = asyncio.create_task(client.put_turn(key, 1, request, record_event))
        await is_due.wait()
        await inject_fault()
        await turn
        return max(
            later - earlier for earlier, later in itertools.pairwise(times_s[position - 1 :])
        )


class BackgroundStream:
    """A dialogue that sends one turn after another. It fails over to the other nodes."""

    def __init__(self, breaks):
        self.longest_gap_s = 0.0
        self._breaks, self._key, self._token_s = breaks, secrets.token_hex(8), None

    async def create_dialogue(self, home):
        message = secrets.token_hex(CONTEXT_TOKENS // 2)
        await self._breaks.connect(home).put_turn(
            self._key, 0, TurnRequest(message=message, max_tokens=1)
        )

    async def send_turns(self):
        nodes = self._breaks.cluster.nodes
        for index in itertools.count(1):
            max_tokens = random.randint(2, 2 * MEAN_BACKGROUND_TOKENS)
            request = TurnRequest(message="Go on.", max_tokens=max_tokens, ignore_eos=True)
            client, self._token_s = self._breaks.connect(*random.sample(nodes, len(nodes))), None
            await client.put_turn(self._key, index, request, self._record_token)

    def _record_token(self, _event):
        now_s = time.monotonic()
        self.longest_gap_s = max(self.longest_gap_s, now_s - (self._token_s or now_s))
        self._token_s = now_s


async def start_background_streams(breaks, count, tasks):
    streams, nodes = [BackgroundStream(breaks) for _ in range(count)], breaks.cluster.nodes

    async def create_dialogues(index):
        for stream in streams[index :: len(nodes)]:
            await stream.create_dialogue(nodes[index])

    await asyncio.gather(*map(create_dialogues, range(len(nodes))))
    return {stream: tasks.create_task(stream.send_turns()) for stream in streams}


def print_background_gaps(streams):
    gaps_ms = 1000 * np.array([stream.longest_gap_s for stream in streams])
    percentiles = np.percentile(gaps_ms, [50, 90, 100]).round().tolist()
    print(f"  others, half/90%/last: {percentiles}; {sum(gaps_ms > 2000)} over 2 s", flush=True)
    for stream in streams:
        stream.longest_gap_s = 0.0


async def measure_breaks(cluster, names, repeat_count, stream_count):
    async with create_session() as session, asyncio.TaskGroup() as tasks:
        breaks, dialogues = Breaks(cluster, session), []
        streams = await start_background_streams(breaks, stream_count, tasks)
        for name, position in itertools.product(names, BREAK_POSITIONS):
            silences_ms = []
            for _ in range(repeat_count):
                key, message = secrets.token_hex(8), secrets.token_hex(CONTEXT_TOKENS // 2)
                request = TurnRequest(message=message, max_tokens=1, ignore_eos=True)
                await breaks.connect(breaks.home).put_turn(key, 0, request)
                await asyncio.sleep(MIRROR_DELAY_S)
                request = replace(request, message="Go on.", max_tokens=position + REMAINING_TOKENS)
                silences_ms.append(
                    round(1000 * await getattr(breaks, f"time_{name}")(key, request, position))
                )
                dialogues.append(await breaks.connect(breaks.other).get_dialogue(key))
            print(
                f"{name} after {position} tokens, ms: {silences_ms}",
                flush=True,
            )
            if streams:
                print_background_gaps(streams)
        for task in streams.values():
            task.cancel()
    assert_equal_to_reference(dialogues, backend="fast")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    names = [name.removeprefix("time_") for name in vars(Breaks) if name.startswith("time_")]
    parser.add_argument("--breaks", nargs="+", choices=names, default=names)
    parser.add_argument("--streams", type=int, default=0, help="in the background")
    options = parser.parse_args()
    topology = create_nearest_home_topology(3, SITE_FIELDS, {"rtt_ms": 3})
    with tempfile.TemporaryDirectory() as root, run_cluster(root, topology) as cluster:
        asyncio.run(measure_breaks(cluster, options.breaks, options.repeats, options.streams))


if __name__ == "__main__":
    main()
