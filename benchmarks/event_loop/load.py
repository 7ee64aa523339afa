"""Open-loop turns on bare connections, so that one process can read 20,000 events a second."""

import asyncio
import json
import random
import re
import ssl
import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from stickymoe.config.node_config import NodeConfig
from stickymoe.slo import compute_slowest_tenth_gap

CONTEXT_TOKENS, MESSAGE_TOKENS = 1500, 200
TURNS_PER_DIALOGUE = 12
TOKEN_GAP_S, TURN_TIMEOUT_S = 0.09, 60

_TOKEN_COUNT_PATTERN = re.compile(rb'"token_count":(\d+)')


class TurnConnection(asyncio.Protocol):
    def __init__(self, results):
        self._results, self._ended = results, asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, _error):
        self._ended.set()

    async def put_turn(self, dialogue_id, index, message_tokens, reply_tokens):
        """Return whether the turn was saved. A retry has the same message."""
        rng = random.Random(f"{dialogue_id}/{index}")
        message = "".join(rng.choices("abcdefgh ", k=message_tokens))
        body = json.dumps({"message": message, "max_tokens": reply_tokens, "ignore_eos": True})
        self._times_s, self._is_saved, start_s = [], False, time.monotonic()
        self._ended.clear()
        self.last_bytes = b""
        self.transport.write(
            f"PUT /v1/dialogues/{dialogue_id}/turns/{index} HTTP/1.1\r\nHost: node\r\n"
            f"Authorization: Bearer alice\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        await self._ended.wait()
        self._results.record_turn(self._is_saved, start_s, self._times_s)
        return self._is_saved

    def data_received(self, data):
        if count := sum(map(int, _TOKEN_COUNT_PATTERN.findall(data))):
            self._times_s += [time.monotonic()] * count
            self._results.counts["tokens"] += count
        self._is_saved |= b"event: complete" in data
        self.last_bytes = (self.last_bytes + data)[-300:]
        if self.last_bytes.endswith((b"\r\n0\r\n\r\n", b"}}")):
            self._ended.set()


class Results:
    def __init__(self):
        self.reset()

    def reset(self):
        self.counts = Counter()
        self.first_token_s, self.save_s, self.tail_gaps_s = [], [], []

    def record_turn(self, is_saved, start_s, times_s):
        self.counts["turns" if is_saved else "failures"] += 1
        if is_saved:
            self.first_token_s.append(times_s[0] - start_s)
            self.save_s.append(time.monotonic() - times_s[-1])
            self.tail_gaps_s.append(compute_slowest_tenth_gap(times_s[-100:]))


async def open_connection(config, results):
    context = None
    if config.https is not None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(config.ca_file)
    address, loop = config.address, asyncio.get_running_loop()
    _, connection = await loop.create_connection(
        lambda: TurnConnection(results), address.host, address.http_port, ssl=context
    )
    return connection


@dataclass
class Dialogue:
    name: str
    entry: NodeConfig
    index: int = 0


class Population:
    """Dialogues with Poisson arrivals of turns. `draw_nodes` returns an entry node and a home."""

    def __init__(self, turns_per_s, reply_tokens, draw_nodes, dialogue_ids):
        self.results = Results()
        self._turns_per_s, self._reply_tokens = turns_per_s, reply_tokens
        self._draw_nodes, self._dialogue_ids = draw_nodes, dialogue_ids
        self._idle_dialogues = []
        self._idle_connections = defaultdict(list)

    async def add_dialogue(self, message_tokens=CONTEXT_TOKENS, reply_tokens=1):
        """Its first turn enters at its home, which the `nearest` policy then selects."""
        entry, home = self._draw_nodes()
        dialogue = Dialogue(next(self._dialogue_ids), entry)
        while not await self._send_turn(home, dialogue, message_tokens, reply_tokens):
            await asyncio.sleep(1)
        self._idle_dialogues.append(dialogue)

    async def send_turns(self, ramp_s):
        """The streams of a steady state start within `ramp_s`, with the rest of their replies."""
        async with asyncio.TaskGroup() as tasks:
            stream_count = self._turns_per_s * self._reply_tokens * TOKEN_GAP_S
            for _ in range(round(stream_count)):
                delay_s = random.uniform(0, ramp_s)
                token_count = random.randint(1, self._reply_tokens) - round(delay_s / TOKEN_GAP_S)
                if token_count > 1:
                    tasks.create_task(self._continue_dialogue(token_count, delay_s))
            due_s = time.monotonic()
            while True:
                due_s += random.expovariate(self._turns_per_s)
                await asyncio.sleep(due_s - time.monotonic())
                if random.randrange(TURNS_PER_DIALOGUE):
                    tasks.create_task(self._continue_dialogue(self._reply_tokens))
                else:
                    tasks.create_task(self.add_dialogue(MESSAGE_TOKENS, self._reply_tokens))

    async def _continue_dialogue(self, reply_tokens, delay_s=0):
        await asyncio.sleep(delay_s)
        if not self._idle_dialogues:
            return await self.add_dialogue(MESSAGE_TOKENS, reply_tokens)
        dialogue = self._idle_dialogues.pop(random.randrange(len(self._idle_dialogues)))
        if await self._send_turn(dialogue.entry, dialogue, MESSAGE_TOKENS, reply_tokens):
            self._idle_dialogues.append(dialogue)

    async def _send_turn(self, entry, dialogue, *token_counts):
        connections = self._idle_connections[entry.name]
        while connections and connections[-1].transport.is_closing():
            connections.pop()
        connection = (
            connections.pop() if connections else await open_connection(entry, self.results)
        )
        try:
            async with asyncio.timeout(TURN_TIMEOUT_S):
                is_saved = await connection.put_turn(dialogue.name, dialogue.index, *token_counts)
        except TimeoutError:
            is_saved = False
            connection.transport.abort()
        if not is_saved:
            print(f"{dialogue.name} failed at {entry.name}: {connection.last_bytes}", flush=True)
        dialogue.index += is_saved
        connections.append(connection)
        return is_saved
