"""Timed turns with English messages on a local cluster."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from typing import NamedTuple

import numpy as np

from benchmarks.granite.prompts import sample_prompt_ids
from stickymoe.client import ClusterClient, NodeClient, create_session
from stickymoe.cluster.local import open_temporary_cluster
from stickymoe.cluster.preflight import find_free_base_port
from stickymoe.model.registry import load_model
from stickymoe.schema import CompleteEvent, TurnRequest

TURN_TIMEOUT_S = 300


class TimedTurn(NamedTuple):
    event: CompleteEvent
    token_times_s: np.ndarray
    """From the first request, so retries after `busy` count."""


class BenchmarkClient:
    def __init__(self, session, cluster):
        self._session = session
        self._cluster = cluster
        self._tokenizer = load_model(cluster.model).tokenizer
        self._clients = {}
        self._turn_counts = Counter()

    def create_dialogue(self, entry_node):
        dialogue_id = secrets.token_hex()
        client = ClusterClient(self._session, [entry_node.url], self._cluster.api_key)
        self._clients[dialogue_id] = client
        return dialogue_id

    def sample_message(self, token_count):
        token_ids = sample_prompt_ids(self._tokenizer.encode_text, token_count)
        return self._tokenizer.create_decoder().decode(token_ids.tolist())

    async def run_turn(self, dialogue_id, message, **fields):
        index, token_times_s = self._turn_counts[dialogue_id], []
        self._turn_counts[dialogue_id] += 1
        request, start_s = TurnRequest(message=message, **fields), time.perf_counter()

        def record_tokens(event):
            token_times_s.extend([time.perf_counter() - start_s] * event.token_count)

        async with asyncio.timeout(TURN_TIMEOUT_S):
            event = await self._clients[dialogue_id].put_turn(
                dialogue_id, index, request, record_tokens, lambda _error: token_times_s.clear()
            )
        return TimedTurn(event, np.array(token_times_s))

    async def read_counters(self):
        """Return the engine statistics, summed over the nodes."""
        counters = Counter()
        for node in self._cluster.nodes:
            status = await NodeClient(self._session, node.url, self._cluster.admin_key).get_status()
            counters.update(status["statistics"])
        return counters

    async def fetch_dialogues(self):
        return [await client.get_dialogue(key) for key, client in self._clients.items()]


@contextlib.contextmanager
def start_cluster(topology):
    with open_temporary_cluster(topology, find_free_base_port(topology)) as cluster:
        cluster.start_cluster()
        yield cluster


async def run_with_client(cluster, measure):
    """Return the result of `measure(client, nodes)`, and the dialogues that it saved."""
    async with create_session() as session:
        client = BenchmarkClient(session, cluster.description)
        return await measure(client, cluster.description.nodes), await client.fetch_dialogues()
