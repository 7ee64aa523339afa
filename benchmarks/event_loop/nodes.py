"""Processes of real nodes, and of timed ones: those have no engine, KV cache or placement."""

import asyncio
import dataclasses
import gc
import os
import random
from types import SimpleNamespace

import uvloop
from msgspec.structs import replace

from benchmarks.event_loop.frame_counter import start_counting
from benchmarks.event_loop.profiler import start_sampling
from stickymoe import node, node_core, ticks
from stickymoe.api.entry_process import GC_ALLOCATION_THRESHOLD
from stickymoe.cli.serve import fork_entry_processes
from stickymoe.config.files import write_json_file
from stickymoe.dialogues.balancing.balancer import HomeBalancer
from stickymoe.dialogues.relay.channel import DirectChannel
from stickymoe.engine.interface import GenerationResult
from stickymoe.engine.warmup import prepare_engine
from stickymoe.model.registry import load_model
from stickymoe.model.synthetic import SYNTHETIC_MODELS
from stickymoe.placement.runtime.neighborhood import Neighborhood
from stickymoe.transport.transport import Transport
from stickymoe.turn_log.service import TurnLog
from tests.support import dialogue_cluster
from tests.support.fake_engine import FakeEngine

MODEL_NAME, LAYER_COUNT = "synthetic-shallow", 3
TICK_S = ticks.TICK_NS / 1e9
TICKS_PER_BATCH = 4
URGENT_FRACTION = 0.14
"""Of a reply's items, with passes of 200 ms. Half leave on a tick, and half at any time."""


class TimedGeneration:
    repeated_token_count = 0

    def __init__(self, request, on_tokens, generations):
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
    """Emits a token per 100 ms in batches. Its load varies, so that its node gossips reports."""

    def __init__(self):
        super().__init__()
        self.is_paced = True
        self._decoding = set()
        self._loop = asyncio.get_running_loop()
        self._run_batch(self._loop.time() + random.random())

    def submit(self, request, on_tokens):
        return TimedGeneration(request, on_tokens, self._decoding)

    def _run_batch(self, time_s):
        next_time_s = time_s + TICK_S * TICKS_PER_BATCH
        self._loop.call_at(next_time_s, self._run_batch, next_time_s)
        self.token_gap_s = random.uniform(0.07, 0.09)
        for generation in list(self._decoding):
            if random.random() < URGENT_FRACTION:
                delay_s = TICK_S * random.choice([random.randint(1, 3), random.uniform(0, 4)])
                self._loop.call_at(time_s + delay_s, generation.emit_tokens, random.randint(2, 3))
            else:
                generation.emit_tokens(random.randint(2, 3))


def register_shallow_model():
    """Add `MODEL_NAME`, which needs about a tenth of the compute. Return its fingerprint."""
    small = SYNTHETIC_MODELS["synthetic-small"]
    config = replace(
        small.config, name=MODEL_NAME, num_layers=LAYER_COUNT, moe_intermediate_size=256
    )
    SYNTHETIC_MODELS[MODEL_NAME] = dataclasses.replace(small, config=config)
    model = dialogue_cluster.MODEL = load_model(MODEL_NAME)
    return f"{model.peer_fingerprint}, packed weights {prepare_engine(model).checksum}"


async def refuse_copy(*_arguments, **_options):
    return False


async def serve_timed_nodes(configs, pipe):
    """Send the first node's shard map once all nodes are ready, and then serve until killed."""
    cluster = SimpleNamespace(session=None, timeouts=None)
    nodes = [dialogue_cluster.DialogueNode(config, cluster) for config in configs]
    await asyncio.gather(*(item.start() for item in nodes))
    while any(item.log.catching_up_shards or item.dialogues.describe_outage() for item in nodes):
        await asyncio.sleep(0.5)
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    pipe.send(nodes[0].log.shard_map)
    await asyncio.Event().wait()


def run_timed_nodes(configs, cpu_ids, fingerprint, pipe):
    os.sched_setaffinity(0, cpu_ids)
    random.seed()
    dialogue_cluster.DialogueNode.channel_type = DirectChannel
    dialogue_cluster.FakeEngine = TimedEngine
    dialogue_cluster.FakeCopier.send_cache = dialogue_cluster.FakeCopier.fetch_cache = refuse_copy
    dialogue_cluster.Transport = lambda config, *_: Transport(config, fingerprint)
    uvloop.run(serve_timed_nodes(configs, pipe))


async def skip_check(_checker):
    await asyncio.Event().wait()


def run_real_node(config, cpu_ids, entry_process_count, profile_path=None):
    """Like the timed nodes, it computes the first shard map instead of joining a cluster."""
    os.sched_setaffinity(0, cpu_ids)
    random.seed()
    write_json_file(config.api_keys_file, dialogue_cluster.API_KEYS)
    node_core.TurnLog = lambda *arguments, is_joining: TurnLog(*arguments)
    node.ClusterIdChecker.check_until_confirmed = skip_check
    Neighborhood.find_backup_sites = lambda _: ()  # The timed nodes have no experts.
    siblings = {"homes-0": "homes-1", "homes-1": "homes-0"}
    HomeBalancer.get_mirror = lambda _balancer, _key, home: siblings.get(home)  # Nor any caches.
    if profile_path is not None:
        start_counting(profile_path.with_suffix(".frames"))
    processes = fork_entry_processes(config, entry_process_count) if entry_process_count else None
    if profile_path is not None:
        start_sampling(profile_path)
    uvloop.run(node.run_node(config, processes))
