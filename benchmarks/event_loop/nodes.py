"""Processes of nodes with real HTTP, transport and turn log, whose engines emit timed tokens."""

import asyncio
import gc
import os
import random
from types import SimpleNamespace

import uvloop

from stickymoe import ticks
from stickymoe.cli.serve import fork_entry_processes
from stickymoe.dialogues.relay.channel import DirectChannel
from stickymoe.engine.interface import GenerationResult
from stickymoe.node import GC_ALLOCATION_THRESHOLD
from tests.support import dialogue_cluster
from tests.support.fake_engine import FakeEngine

TICK_S = ticks.TICK_NS / 1e9
TICKS_PER_BATCH = 4
URGENT_FRACTION = 0.14
"""Of a reply's items, with passes of 200 ms. Half leave on a tick, and half at any time."""


class TimedGeneration:
    def __init__(self, request, on_tokens, generations):
        self.delay_ticks = 1
        self._on_tokens = on_tokens
        self._token_ids = random.choices(range(97, 123), k=request.sampling.max_tokens)
        self._length = 0
        self._generations = generations
        self._finished = asyncio.Event()
        asyncio.get_running_loop().call_later(0.1, self._start_decoding)

    async def wait(self):
        await self._finished.wait()
        return GenerationResult(self._token_ids, "length", "0" * 32, 0)

    def abort(self):
        self._generations.discard(self)
        self._finished.set()

    def emit_tokens(self, count):
        if not self._finished.is_set():
            self._on_tokens(self._token_ids[self._length : self._length + count])
            self._length += count
            if self._length >= len(self._token_ids):
                self.abort()

    def _start_decoding(self):
        self._generations.add(self)
        self.emit_tokens(1)


class TimedEngine(FakeEngine):
    """Emits a token per 100 ms: in batches, or else one at a time on its tick."""

    sends_batches = True

    def __init__(self):
        super().__init__()
        self.is_paced = self.sends_batches
        self._decoding = set()
        self._loop = asyncio.get_running_loop()
        self._run_tick(self._loop.time() + random.random())

    def submit(self, request, on_tokens):
        return TimedGeneration(request, on_tokens, self._decoding)

    def _run_tick(self, time_s):
        interval_s = TICK_S * (TICKS_PER_BATCH if self.sends_batches else 1)
        self._loop.call_at(time_s + interval_s, self._run_tick, time_s + interval_s)
        for generation in list(self._decoding):
            if not self.sends_batches:
                generation.delay_ticks -= 1
                if not generation.delay_ticks:
                    generation.delay_ticks = 1 + (random.random() < 0.6)
                    generation.emit_tokens(1)
            elif random.random() < URGENT_FRACTION:
                delay_s = TICK_S * random.choice([random.randint(1, 3), random.uniform(0, 4)])
                self._loop.call_at(time_s + delay_s, generation.emit_tokens, random.randint(2, 3))
            else:
                generation.emit_tokens(random.randint(2, 3))


async def refuse_copy(*_arguments, **_options):
    return False


async def serve_nodes(configs, entry_processes, pipe):
    """Send the first node's shard map once all nodes are ready, and then serve until killed."""
    cluster = SimpleNamespace(session=None)
    nodes = [dialogue_cluster.DialogueNode(config, cluster) for config in configs]
    await asyncio.gather(*(node.start((), entry_processes) for node in nodes))
    while any(node.log.catching_up_shards or node.dialogues.describe_outage() for node in nodes):
        await asyncio.sleep(0.5)
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    pipe.send(nodes[0].log.shard_map)
    await asyncio.Event().wait()


def run_nodes(configs, cpu_ids, entry_process_count, sends_batches, pipe):
    os.sched_setaffinity(0, cpu_ids)
    random.seed()
    TimedEngine.sends_batches = sends_batches
    dialogue_cluster.DialogueNode.channel_type = DirectChannel
    dialogue_cluster.FakeEngine = TimedEngine
    dialogue_cluster.FakeCopier.send_cache = dialogue_cluster.FakeCopier.fetch_cache = refuse_copy
    processes = entry_process_count and fork_entry_processes(configs[0], entry_process_count)
    uvloop.run(serve_nodes(configs, processes or None, pipe))
