"""Closed-loop streams on bare connections, so that one process can read 20,000 events a second."""

import asyncio
import json
import random
import re
import ssl
import time
from collections import Counter

from stickymoe.slo import compute_slowest_tenth_gap

CONTEXT_TOKENS, MESSAGE_TOKENS = 5200, 200

_TOKEN_COUNT_PATTERN = re.compile(rb'"token_count":(\d+)')


class TurnConnection(asyncio.Protocol):
    def __init__(self, results):
        self._results = results

    def connection_made(self, transport):
        self.transport = transport

    async def put_turn(self, dialogue_id, index, message_tokens, reply_tokens):
        """Return whether the turn was saved."""
        message = "".join(random.choices("abcdefgh ", k=message_tokens))
        body = json.dumps({"message": message, "max_tokens": reply_tokens})
        self._times_s, self._is_saved, start_s = [], False, time.monotonic()
        self._ended = asyncio.Event()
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
        if data.endswith((b"0\r\n\r\n", b'"}}')):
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


async def create_dialogue(home, dialogue_id):
    connection = await open_connection(home, Results())
    while not await connection.put_turn(dialogue_id, 0, CONTEXT_TOKENS, 1):
        await asyncio.sleep(1)
    connection.transport.close()


async def run_stream(entry, dialogue_id, ramp_s, reply_tokens, results):
    """The first reply has a random length, so that turns end at evenly spread times."""
    delay_s = random.uniform(0, ramp_s)
    await asyncio.sleep(delay_s)
    connection = await open_connection(entry, results)
    index, token_count = 1, random.randint(2, reply_tokens) + int(10 * (ramp_s - delay_s))
    while True:
        if await connection.put_turn(dialogue_id, index, MESSAGE_TOKENS, token_count):
            index, token_count = index + 1, reply_tokens
        else:
            await asyncio.sleep(1)
