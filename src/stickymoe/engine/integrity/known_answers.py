"""The model and requests of the self-test, and their answers by the NumPy specification.

Dimensions are run-time values in every kernel, so a tiny model runs the same machine code as the
served one. It copies the dimensions on which kernels branch.
"""

import dataclasses
from pathlib import Path

import msgspec
import numpy as np

from stickymoe.engine.interface import GenerationRequest
from stickymoe.model.config import ModelConfig
from stickymoe.model.digest import compute_state_digest
from stickymoe.model.hashing import generate_hashes
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.registry import Model, create_synthetic_model
from stickymoe.model.sampling import SamplingParams
from stickymoe.model.synthetic import SyntheticWeights
from stickymoe.model.tokenizer import ByteTokenizer
from stickymoe.model.weights import LayerWeights
from stickymoe.native.cache_files import read_cache_file, write_cache_file
from stickymoe.native.compiler import get_module_directory

_MAX_VOCAB_SIZE = 1091
"""Large enough for prompt lookup to draft, and not a multiple of the vector width."""
_MAX_HEADS_PER_KV_HEAD = 4
_LONG_PROMPT_LENGTH = 2075
"""Attention reads at most 2,048 positions per chunk."""


class Answer(msgspec.Struct, frozen=True):
    token_ids: list[int]
    state_digest: str


@dataclasses.dataclass(frozen=True)
class _SelfTestWeights(SyntheticWeights):
    """The first query head has scores beyond 16 bits, which attention computes separately."""

    first_head_gain: float = 256.0

    def load_layer(self, layer_index: int) -> LayerWeights:
        layer = super().load_layer(layer_index)
        gains = np.ones_like(layer.qkv.scales)
        gains[: self.config.head_dim] = self.first_head_gain
        return dataclasses.replace(layer, qkv=layer.qkv.multiply_scales(gains))


def _create_request(name: str, prompt_length: int, sampling: SamplingParams) -> GenerationRequest:
    letters = generate_hashes(sampling.seed, 0, prompt_length) % np.uint64(26)
    return GenerationRequest(name, letters.astype(np.int32) + ord("a"), prompt_length, sampling)


LONG_REQUEST = _create_request(
    "long", _LONG_PROMPT_LENGTH, SamplingParams(8, 0.8, 0.9, seed=1, ignore_eos=True)
)
SHORT_REQUESTS = (
    _create_request("greedy", 39, SamplingParams(12, 0.0, seed=2, ignore_eos=True)),
    _create_request("top-p", 1, SamplingParams(24, 2.0, 0.6, seed=-3, ignore_eos=True)),
    _create_request("end-token", 6, SamplingParams(48, seed=4)),
)
REQUESTS = (LONG_REQUEST, *SHORT_REQUESTS)


def create_test_model(served: ModelConfig) -> Model:
    heads_per_kv_head = served.num_attention_heads // served.num_key_value_heads
    config = ModelConfig(
        name="self-test",
        num_layers=2,
        hidden_size=min(served.hidden_size, 128),
        num_attention_heads=2 * min(heads_per_kv_head, _MAX_HEADS_PER_KV_HEAD),
        num_key_value_heads=2,
        head_dim=served.head_dim,
        num_experts=min(served.num_experts, 20),
        num_experts_per_tok=served.num_experts_per_tok,
        moe_intermediate_size=min(served.moe_intermediate_size, 512),
        vocab_size=min(max(served.vocab_size, ByteTokenizer.VOCAB_SIZE), _MAX_VOCAB_SIZE),
        eos_token_id=ByteTokenizer.EOS_TOKEN_ID,
        extra_end_token_ids=tuple(b".!?"),
    )
    return create_synthetic_model(_SelfTestWeights(config))


def _compute_answer(backend: NumpyBackend, request: GenerationRequest) -> Answer:
    token_ids: list[int] = []
    state_hashes = []
    input_ids, position = request.prompt_token_ids, 0
    for _ in range(request.sampling.max_tokens):
        samples = backend.run_tokens(input_ids, position, 1, request.sampling)
        input_ids, position = samples.token_ids, position + len(input_ids)
        token_ids.append(int(samples.token_ids[0]))
        state_hashes.append(samples.state_hashes)
        if token_ids[-1] == backend.config.eos_token_id:
            break
    return Answer(token_ids, compute_state_digest(np.concatenate(state_hashes)))


def load_known_answers(test_model: Model) -> list[Answer]:
    """Return the answer to each of `REQUESTS`, computing them unless they are cached."""
    path = get_module_directory(Path(__file__)) / f"known-answers-{test_model.fingerprint}"
    if (content := read_cache_file(path)) is not None:
        return msgspec.msgpack.decode(content, type=list[Answer])
    backend = NumpyBackend(test_model)
    answers = [_compute_answer(backend, request) for request in REQUESTS]
    write_cache_file(path, msgspec.msgpack.encode(answers))
    return answers
