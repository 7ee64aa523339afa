"""Quantized weights, with every constant factor of the decoder folded into their scales."""

from dataclasses import dataclass
from math import sqrt
from typing import Protocol

import numpy as np

from stickymoe.model.arithmetic import QuantizedMatrix
from stickymoe.model.arrays import Float32Array
from stickymoe.model.config import EXPERT_ROTATION_SIZE, ModelConfig
from stickymoe.model.tables import LOG_STEPS

LOG2_E = 1.4426950408889634

# The rotation of expert activations starts at the width of a 512-bit vector: it needs no shuffle.
EXPERT_ROTATION_STRIDE = 16
EXPERT_ROTATION_GAIN = sqrt(EXPERT_ROTATION_SIZE / EXPERT_ROTATION_STRIDE)

# The value of one unit of a fixed-point expert output.
EXPERT_SUM_SCALE = np.float32(2.0**-16)


@dataclass(frozen=True)
class LayerWeights:
    """Matrices are [output channel, input channel]; those of experts have a leading expert axis.

    The output channels of `qkv` are all query heads, then all key heads, then all value heads.
    """

    qkv: QuantizedMatrix
    output: QuantizedMatrix
    router: QuantizedMatrix
    router_bias: Float32Array
    gate: QuantizedMatrix
    up: QuantizedMatrix
    down: QuantizedMatrix


@dataclass(frozen=True)
class VocabularyWeights:
    """Each array has one row per token. `logit_bias` is -inf for tokens that are never sampled."""

    embeddings: Float32Array
    lm_head: QuantizedMatrix
    logit_bias: Float32Array


class WeightSource(Protocol):
    """Produces weights on demand and retains nothing."""

    def load_layer(self, layer_index: int) -> LayerWeights: ...

    def load_vocabulary(self) -> VocabularyWeights: ...


def fold_layer_constants(config: ModelConfig, layer: LayerWeights) -> LayerWeights:
    """Convert a textbook layer (base e, orthonormal rotations) to the units of the arithmetic."""
    # The unnormalized Hadamard transforms of query and key multiply a score by head_dim.
    score_factor = LOG_STEPS * LOG2_E / (sqrt(config.head_dim) * config.head_dim)
    qkv_factors = np.ones_like(layer.qkv.scales)
    qkv_factors[: config.num_attention_heads * config.head_dim] = score_factor
    return LayerWeights(
        qkv=layer.qkv.multiply_scales(qkv_factors),
        output=layer.output,
        router=layer.router.multiply_scales(LOG2_E),
        router_bias=layer.router_bias * np.float32(LOG2_E),
        # With g' = -g * log2(e) and u' = -u / log2(e), silu(g) * u is g' * u' / (2**g' + 1).
        gate=layer.gate.multiply_scales(-LOG2_E),
        up=layer.up.multiply_scales(-1 / LOG2_E),
        down=layer.down.multiply_scales(1 / (EXPERT_ROTATION_GAIN * float(EXPERT_SUM_SCALE))),
    )
