"""The synthetic models: uniform int8 weights generated from a seed by integer hashing."""

import zlib
from dataclasses import dataclass
from decimal import Context
from math import prod, sqrt

import numpy as np
from msgspec.structs import replace

from stickymoe.model.arithmetic import QuantizedMatrix
from stickymoe.model.arrays import Float32Array, UInt64Array
from stickymoe.model.config import ModelConfig
from stickymoe.model.hashing import generate_hashes
from stickymoe.model.tokenizer import ByteTokenizer
from stickymoe.model.weights import LOG2_E, LayerWeights, VocabularyWeights, fold_layer_constants

_UNIFORM_INT8_DEVIATION = sqrt(127 * 128 / 3)
_PRINTABLE_ASCII = slice(0x20, 0x7F)


@dataclass(frozen=True)
class SyntheticWeights:
    """Implements `WeightSource`. A matrix has the standard deviation `gain / sqrt(fan-in)`.

    The parameters are calibrated (journal/synthetic-calibration.md) and frozen by golden replies.
    """

    config: ModelConfig
    seed: int = 1
    query_gain: float = 2.0
    output_gain: float = 0.4
    down_gain: float = 0.7
    lm_head_gain: float = 2.0
    router_skew: float = 0.3
    eos_bias: float = 0.7

    def load_layer(self, layer_index: int) -> LayerWeights:
        config = self.config
        hidden_size, width = config.hidden_size, config.moe_intermediate_size
        query_size = config.num_attention_heads * config.head_dim
        qkv_size = query_size + 2 * config.num_key_value_heads * config.head_dim
        qkv_gains = np.ones(qkv_size, np.float32)
        qkv_gains[:query_size] = self.query_gain

        def generate_matrix(name: str, *shape: int) -> QuantizedMatrix:
            return self._generate_matrix(f"{layer_index}.{name}", *shape)

        output = generate_matrix("output", hidden_size, query_size)
        down = generate_matrix("down", config.num_experts, hidden_size, width)
        layer = LayerWeights(
            qkv=generate_matrix("qkv", qkv_size, hidden_size).multiply_scales(qkv_gains),
            output=output.multiply_scales(self.output_gain),
            router=generate_matrix("router", config.num_experts, hidden_size),
            router_bias=self._generate_router_bias(layer_index),
            gate=generate_matrix("gate", config.num_experts, width, hidden_size),
            up=generate_matrix("up", config.num_experts, width, hidden_size),
            down=down.multiply_scales(self.down_gain),
        )
        return fold_layer_constants(config, layer)

    def load_vocabulary(self) -> VocabularyWeights:
        shape = (self.config.vocab_size, self.config.hidden_size)
        embeddings = self._generate_matrix("embeddings", *shape).values.astype(np.float32)
        lm_head = self._generate_matrix("lm_head", *shape)
        logit_bias = np.full(self.config.vocab_size, -np.inf, np.float32)
        logit_bias[_PRINTABLE_ASCII] = 0
        logit_bias[self.config.eos_token_id] = self.eos_bias * LOG2_E
        return VocabularyWeights(
            embeddings=embeddings / np.float32(_UNIFORM_INT8_DEVIATION),
            lm_head=lm_head.multiply_scales(self.lm_head_gain * LOG2_E),
            logit_bias=logit_bias,
        )

    def _generate_hashes(self, tensor_name: str, count: int) -> UInt64Array:
        return generate_hashes(self.seed, zlib.crc32(tensor_name.encode()), count)

    def _generate_matrix(self, tensor_name: str, *shape: int) -> QuantizedMatrix:
        """Return a matrix of gain 1, with eight weights from each hash."""
        hashes = self._generate_hashes(tensor_name, prod(shape) // 8)
        values = hashes.astype("<u8", copy=False).view(np.int8).reshape(shape)
        values[values == -128] = 0
        scale = 1 / (_UNIFORM_INT8_DEVIATION * sqrt(shape[-1]))
        return QuantizedMatrix(values, np.full(shape[:-1], scale, np.float32))

    def _generate_router_bias(self, layer_index: int) -> Float32Array:
        """Return `-router_skew * ln(rank)`, with the ranks shuffled per layer."""
        hashes = self._generate_hashes(f"{layer_index}.router_bias", self.config.num_experts)
        ranks = (np.argsort(hashes) + 1).tolist()
        logarithms = np.array([Context(prec=40).ln(rank) for rank in ranks], np.float64)
        return (-self.router_skew * logarithms).astype(np.float32)


_SMALL_CONFIG = ModelConfig(
    name="synthetic-small",
    num_layers=24,
    hidden_size=64,
    num_attention_heads=4,
    num_key_value_heads=1,
    head_dim=16,
    num_experts=64,
    num_experts_per_tok=2,
    moe_intermediate_size=512,
    vocab_size=ByteTokenizer.VOCAB_SIZE,
    eos_token_id=ByteTokenizer.EOS_TOKEN_ID,
)
_LARGE_CONFIG = replace(
    _SMALL_CONFIG,
    name="synthetic-large",
    hidden_size=512,
    num_attention_heads=10,
    num_key_value_heads=10,
    head_dim=64,
    moe_intermediate_size=256,
)
SYNTHETIC_MODELS = {
    weights.config.name: weights
    for weights in (SyntheticWeights(_SMALL_CONFIG), SyntheticWeights(_LARGE_CONFIG))
}
