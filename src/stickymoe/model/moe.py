"""Specification of the mixture-of-experts block: top-k routing and SwiGLU experts."""

import numpy as np

from stickymoe.model.arithmetic import (
    ONE,
    QuantizedMatrix,
    apply_hadamard,
    apply_linear,
    approximate_exp2,
    compute_masses,
    quantize_rows,
)
from stickymoe.model.arrays import Float32Array, Int16Array, Int32Array
from stickymoe.model.config import EXPERT_ROTATION_SIZE
from stickymoe.model.weights import EXPERT_ROTATION_STRIDE, LayerWeights

# Eight outputs of this magnitude sum to 2**30.
EXPERT_OUTPUT_LIMIT = np.float32(2**27)


def select_experts(
    layer: LayerWeights, inputs: QuantizedMatrix, num_experts_per_tok: int
) -> tuple[Int16Array, Float32Array]:
    """Return `topk_ids` by descending logit, ties to the lowest id, and their softmax weights."""
    router_logits = apply_linear(inputs, layer.router) + layer.router_bias
    topk_ids = np.argsort(-router_logits, axis=-1, kind="stable")[:, :num_experts_per_tok]
    masses = compute_masses(np.take_along_axis(router_logits, topk_ids, axis=-1))
    totals = masses.sum(axis=-1, keepdims=True, dtype=np.int64)
    return topk_ids.astype(np.int16), masses.astype(np.float32) / totals.astype(np.float32)


def run_expert(
    layer: LayerWeights, expert: int, inputs: QuantizedMatrix, routing_weights: Float32Array
) -> Int32Array:
    """Return the weighted outputs of one expert, in units of `EXPERT_SUM_SCALE`."""
    gates = apply_linear(inputs, layer.gate[expert])
    ups = apply_linear(inputs, layer.up[expert])
    activations = (gates * ups) / (approximate_exp2(gates) + ONE)
    rotated = apply_hadamard(activations, EXPERT_ROTATION_SIZE, EXPERT_ROTATION_STRIDE)
    weighted = quantize_rows(rotated).multiply_scales(routing_weights)
    outputs = apply_linear(weighted, layer.down[expert])
    rounded: Float32Array = np.rint(np.clip(outputs, -EXPERT_OUTPUT_LIMIT, EXPERT_OUTPUT_LIMIT))
    return rounded.astype(np.int32)


def sum_experts(
    layer: LayerWeights, inputs: QuantizedMatrix, topk_ids: Int16Array, topk_weights: Float32Array
) -> Int32Array:
    """Add the fixed-point outputs of each row's experts. The order of the sum is irrelevant."""
    expert_sums = np.zeros(inputs.values.shape, np.int32)
    for expert in np.unique(topk_ids).tolist():
        rows, ranks = np.nonzero(topk_ids == expert)
        expert_inputs = inputs[rows.astype(np.int32)]
        expert_sums[rows] += run_expert(layer, expert, expert_inputs, topk_weights[rows, ranks])
    return expert_sums
