"""A node whose engine computes nothing: it leases, reloads and spills KV, and emits timed tokens.

python -m benchmarks.event_loop.stand_in_node NODE_JSON TICKS_PER_TOKEN
"""

import asyncio
import contextlib
import random
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np

import stickymoe.node
from stickymoe.cli.serve import serve_node
from stickymoe.engine.engine import Engine
from stickymoe.engine.interface import GenerationResult
from stickymoe.errors import BusyError
from stickymoe.ticks import TICK_NS, get_tick_phase_ns

TOKEN_GAP_NS = 2 * TICK_NS
TOKEN_ID = ord("a")


class TimedGeneration:
    """Emits one token as soon as its cache is loaded, and then one per tick of its `cohort`."""

    def __init__(self, request, on_tokens, kv_cache, cohort):
        self._on_tokens = on_tokens
        self._remaining_count = request.sampling.max_tokens
        self._finished = asyncio.Event()
        self._task = asyncio.create_task(self._generate_tokens(request, kv_cache, cohort))

    async def wait(self):
        return await asyncio.shield(self._task)

    def abort(self):
        self._finished.set()

    def emit_token(self):
        self._on_tokens([TOKEN_ID])
        self._remaining_count -= 1
        if not self._remaining_count:
            self._finished.set()

    async def _generate_tokens(self, request, kv_cache, cohort):
        reply_ids = [TOKEN_ID] * self._remaining_count
        with contextlib.ExitStack() as stack:
            if kv_cache is not None:
                token_ids = np.append(request.prompt_token_ids, reply_ids)
                lease = kv_cache.acquire(
                    request.cache_key, request.prompt_token_ids, len(token_ids)
                )
                if lease is None:
                    raise BusyError("KV memory is full")
                stack.callback(kv_cache.release, lease, token_ids[:-1])
                if lease.needs_load:
                    await kv_cache.load(lease, lambda _layer_count: None)
            self.emit_token()
            cohort.add(self)
            await self._finished.wait()
            cohort.remove(self)
        return GenerationResult(reply_ids, "length", "", 0)


class TimedEngine(Engine):
    """Only the first node keeps caches, which bounds the benchmark's disk use."""

    def __init__(self, ticks_per_token, config, model, transport, kv_cache, *arguments):
        super().__init__(config, model, transport, kv_cache, *arguments)
        self._tick_ns = TOKEN_GAP_NS // ticks_per_token
        self._used_cache = kv_cache if config.name == config.nodes[0].name else None
        self._cohorts = [set() for _ in range(ticks_per_token)]
        self._loop = asyncio.get_running_loop()

    async def start(self):
        await super().start()
        self._emit_tokens(time.monotonic_ns() // self._tick_ns)

    def submit(self, request, on_tokens):
        return TimedGeneration(request, on_tokens, self._used_cache, random.choice(self._cohorts))

    def _emit_tokens(self, tick_index):
        for generation in self._cohorts[tick_index % len(self._cohorts)]:
            generation.emit_token()
        delay_ns = (tick_index + 1) * self._tick_ns + get_tick_phase_ns() - time.monotonic_ns()
        self._loop.call_later(delay_ns / 1e9, self._emit_tokens, tick_index + 1)


if __name__ == "__main__":
    stickymoe.node.Engine = partial(TimedEngine, int(sys.argv[2]))
    serve_node(Path(sys.argv[1]))
