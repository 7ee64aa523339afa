"""Several real engines in one process, with placements that a test sets directly."""

import contextlib
import functools
from dataclasses import dataclass

import numpy as np

from stickymoe.engine.engine import Engine
from stickymoe.engine.interface import GenerationRequest
from stickymoe.engine.warmup import prepare_engine
from stickymoe.kv_cache.manager import KvCacheManager
from stickymoe.model.digest import compute_state_digest
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.registry import load_model
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams
from stickymoe.transport.transport import Transport
from tests.support.configs import create_topology
from tests.support.transports import start_services, start_transports
from tests.support.waiting import wait_until

MODEL = load_model("synthetic-small")
EXPERT_SHAPE = (MODEL.config.num_layers, MODEL.config.num_experts)


@dataclass
class EngineNode:
    engine: Engine
    transport: Transport
    kv_cache: KvCacheManager

    @property
    def name(self):
        return self.transport.config.name

    async def generate(self, request):
        """Return the result, after checking that the streamed tokens equal it."""
        streamed_token_ids = []
        result = await self.engine.submit(request, streamed_token_ids.extend).wait()
        assert streamed_token_ids == result.output_token_ids
        return result


def create_random_placement(node_count, replica_count, seed=0):
    """Return one mask per node, with `replica_count` holders for every expert."""
    ranks = np.random.default_rng(seed).random((node_count, *EXPERT_SHAPE)).argsort(axis=0)
    return list(ranks < replica_count)


async def apply_placement(nodes, masks):
    for node, mask in zip(nodes, masks, strict=True):
        node.engine.dispatcher.set_local_experts(mask)
        for other in nodes:
            if other is not node:
                other.engine.dispatcher.set_peer_experts(node.name, mask)
    exchanges = [node.engine.dispatcher.exchange for node in nodes]
    channel_count = 2 * (len(nodes) - 1) * exchanges[0].peers[1].connection_count
    await wait_until(lambda: all(item.open_channels.count == channel_count for item in exchanges))


def create_engine_node(transport):
    config = transport.config
    memory_bytes, disk_bytes = config.site.kv_memory_mib << 20, config.site.kv_disk_mib << 20
    config.data_dir.mkdir(parents=True, exist_ok=True)
    kv_cache = KvCacheManager(
        MODEL.config, MODEL.fingerprint, memory_bytes, disk_bytes, config.data_dir / "kv"
    )
    engine = Engine(config, prepare_engine(MODEL), transport, kv_cache, lambda: None)
    # A busy machine, or a reference computation on the event loop, would cause refusals.
    engine._admission._compute_load.forecast_load = lambda _cost_s: 0.0
    return EngineNode(engine, transport, kv_cache)


@contextlib.asynccontextmanager
async def start_engines(root, topology=None, replica_count=1):
    async with start_transports(root, topology or create_topology()) as transports:
        nodes = [create_engine_node(transport) for transport in transports]
        async with start_services(
            [item for node in nodes for item in (node.kv_cache, node.engine)]
        ):
            await apply_placement(nodes, create_random_placement(len(nodes), replica_count))
            yield nodes


def create_request(key, prompt_length, history=(), seed=0, **sampling):
    message = np.random.default_rng(seed).integers(32, 127, prompt_length)
    sampling = {"max_tokens": 12, "ignore_eos": True, "seed": seed} | sampling
    token_ids = np.concatenate([history, message]).astype(np.int32)
    return GenerationRequest(key, token_ids, prompt_length, SamplingParams(**sampling))


def create_next_request(request, result, prompt_length, **options):
    history = np.concatenate([request.prompt_token_ids, result.output_token_ids])
    return create_request(request.cache_key, prompt_length, history, **options)


@functools.cache
def get_reference_backend():
    return NumpyBackend(MODEL)


def assert_matches_reference(request, result):
    sampled_ids = list(result.output_token_ids)
    if result.finish_reason == "stop":
        sampled_ids.append(MODEL.config.eos_token_id)
    else:
        assert len(sampled_ids) == request.sampling.max_tokens
    input_ids = np.concatenate([request.prompt_token_ids, sampled_ids[:-1]]).astype(np.int32)
    sampling = request.sampling
    sampler = Sampler(MODEL, sampling, request.prompt_token_ids) if sampling.decoding else None
    expected = get_reference_backend().run_tokens(input_ids, 0, len(sampled_ids), sampling, sampler)
    assert result.logprobs == (sampler and sampler.logprobs[: len(result.output_token_ids)])
    assert sampled_ids == expected.token_ids.tolist()
    assert result.state_digest == compute_state_digest(expected.state_hashes)
