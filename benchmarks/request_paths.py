"""Times start-up and each request path of an idle local cluster, at small and large sizes.

    python -m benchmarks.request_paths [--topology FILE] [--paths start restart message ...]

A path whose time grows faster than its size has a defect; only attention is quadratic. Each round
uses a fresh cluster, and every dialogue is verified with `reference`.
"""

import argparse
import asyncio
import contextlib
import secrets
import statistics
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from stickymoe.bench.load.topics import Topic
from stickymoe.client import NodeClient, create_session
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.preflight import find_free_base_port
from stickymoe.cluster.process import interrupt_on_stop_signals
from stickymoe.config.topology import DEFAULT_TOPOLOGY_PATH, load_topology
from stickymoe.schema import TurnRequest
from tests.support.commands import assert_equal_to_reference

MESSAGE_TOKEN_COUNTS = (300, 3000, 30_000)
HISTORY_TURN_COUNTS = (4, 40, 400)
REPLY_TOKEN_COUNTS = (30, 300)
STEADY_STATE_DELAY_S = 5.0
TIMEOUT_S = 300.0
HEALTH_POLL_INTERVAL_S = 0.005
REPEAT_COUNT = 3


class Timings:
    def __init__(self):
        self._samples_ms = defaultdict(list)

    @contextlib.contextmanager
    def measure_time(self, label):
        start_time = time.perf_counter()
        yield
        self._samples_ms[label].append(1000 * (time.perf_counter() - start_time))

    def print_table(self):
        print(f"{'ms':50}{'median':>10}{'minimum':>10}{'maximum':>10}")
        for label, samples in self._samples_ms.items():
            figures = statistics.median(samples), min(samples), max(samples)
            print(f"{label:50}" + "".join(f"{value:10.1f}" for value in figures), flush=True)


class Dialogue:
    """A new dialogue whose messages are random text."""

    def __init__(self, clients):
        self.id = secrets.token_hex(8)
        self.requests = []
        self._clients = clients
        self._topic = Topic(secrets.randbits(31), 0)
        self._home = next(iter(clients))

    def get_entry_clients(self):
        """Return the clients of the home and of another site, by label."""
        other_site = next(site for site in self._clients if site != self._home)
        return {"home": self._clients[self._home], "other node": self._clients[other_site]}

    async def send_turn(self, message_tokens, reply_tokens=1, client=None):
        message = self._topic.generate_text(message_tokens, np.random.default_rng())
        request = TurnRequest(message=message, max_tokens=reply_tokens, ignore_eos=True)
        client = client or self._clients[self._home]
        self._home = (await client.put_turn(self.id, len(self.requests), request)).home
        self.requests.append(request)


class PathBenchmark:
    def __init__(self, cluster, clients, timings):
        self._cluster = cluster
        self._clients = clients
        self._measure_time = timings.measure_time
        self._dialogues = []

    async def measure_first_turns(self):
        for label, delay_s in (("after start-up", 0), ("in steady state", STEADY_STATE_DELAY_S)):
            await asyncio.sleep(delay_s)
            for number, client in enumerate(self._clients.values(), 1):
                with self._measure_time(f"new dialogue {number} {label}"):
                    await self._create_dialogue().send_turn(100, client=client)

    async def measure_restarts(self):
        for site, client in self._clients.items():
            self._cluster.kill_nodes(self._cluster.get_node_names(site))
            with self._measure_time("restart of one site"):
                self._cluster.start_nodes(self._cluster.get_node_names(site))
                async with asyncio.timeout(TIMEOUT_S):
                    while not await client.is_ready():
                        await asyncio.sleep(HEALTH_POLL_INTERVAL_S)
            for number in (1, 2):
                with self._measure_time(f"new dialogue {number} after a restart"):
                    await self._create_dialogue().send_turn(100, client=client)

    async def measure_long_messages(self):
        for token_count in MESSAGE_TOKEN_COUNTS:
            dialogue = self._create_dialogue()
            with self._measure_time(f"{token_count} tokens: first turn"):
                await dialogue.send_turn(token_count)
            await self._measure_saved_dialogue(dialogue, f"{token_count} tokens")

    async def measure_long_histories(self):
        dialogue = self._create_dialogue()
        for turn_count in HISTORY_TURN_COUNTS:
            while len(dialogue.requests) < turn_count:
                await dialogue.send_turn(10)
            await self._measure_saved_dialogue(dialogue, f"{turn_count} turns")

    async def measure_streams(self):
        dialogue = self._create_dialogue()
        await dialogue.send_turn(10)
        for token_count in REPLY_TOKEN_COUNTS:
            for entry, client in dialogue.get_entry_clients().items():
                with self._measure_time(f"reply of {token_count} tokens at {entry}"):
                    await dialogue.send_turn(10, token_count, client)

    async def fetch_dialogues(self):
        client = next(iter(self._clients.values()))
        return [await client.get_dialogue(dialogue.id) for dialogue in self._dialogues]

    def _create_dialogue(self):
        self._dialogues.append(Dialogue(self._clients))
        return self._dialogues[-1]

    async def _measure_saved_dialogue(self, dialogue, size):
        for entry, client in list(dialogue.get_entry_clients().items()) * REPEAT_COUNT:
            with self._measure_time(f"{size}: replay at {entry}"):
                await client.put_turn(dialogue.id, 0, dialogue.requests[0])
            with self._measure_time(f"{size}: GET at {entry}"):
                await client.get_dialogue(dialogue.id)
            with self._measure_time(f"{size}: next turn at {entry}"):
                await dialogue.send_turn(10, client=client)


PATHS = {
    "start": PathBenchmark.measure_first_turns,
    "restart": PathBenchmark.measure_restarts,
    "message": PathBenchmark.measure_long_messages,
    "history": PathBenchmark.measure_long_histories,
    "stream": PathBenchmark.measure_streams,
}


async def measure_paths(cluster, paths, timings):
    """Return the saved dialogues."""
    async with create_session() as session:
        clients = {
            node.site: NodeClient(session, node.url, cluster.description.api_key, TIMEOUT_S)
            for node in cluster.nodes.values()
            if node.kind == "edge"
        }
        benchmark = PathBenchmark(cluster, clients, timings)
        for path in paths:
            await PATHS[path](benchmark)
        return await benchmark.fetch_dialogues()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--topology", type=Path, default=DEFAULT_TOPOLOGY_PATH)
    parser.add_argument("--paths", nargs="+", choices=PATHS, default=list(PATHS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--base-port", type=int, help="default: any free")
    arguments = parser.parse_args()
    topology, timings, dialogues = load_topology(arguments.topology), Timings(), []
    interrupt_on_stop_signals()
    for _ in range(arguments.rounds):
        base_port = arguments.base_port or find_free_base_port(topology)
        with open_temporary_cluster(topology, base_port) as cluster:
            with timings.measure_time(f"start-up of {len(cluster.nodes)} nodes"):
                cluster.start_cluster()
            dialogues += asyncio.run(measure_paths(cluster, arguments.paths, timings))
    timings.print_table()
    assert_equal_to_reference(dialogues, backend="fast")
    print(f"all {len(dialogues)} dialogues equal the reference")


if __name__ == "__main__":
    main()
