"""Grouped SwiGLU experts with fixed-point outputs.

A packed expert is one matrix with the gate channels and then the up channels, followed by the
down matrix. A call is an index into `topk_ids`: one row for one expert.
"""

import numpy as np

from stickymoe.kernels.linear import PREFETCH_BYTES, apply_linear
from stickymoe.kernels.lowering import round_to_int32
from stickymoe.kernels.quantization import SCALE_BYTES, quantize_row
from stickymoe.kernels.softmax import approximate_exp2
from stickymoe.kernels.structs import Decoder, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import apply_column_hadamard, convert_lanes, select_max, select_min
from stickymoe.kernels.tile_memory import (
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.model.config import EXPERT_ROTATION_SIZE
from stickymoe.model.moe import EXPERT_OUTPUT_LIMIT
from stickymoe.model.weights import EXPERT_ROTATION_STRIDE, EXPERT_SUM_SCALE
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer

_END_OF_LIST = -1
_ROTATION_ROWS = EXPERT_ROTATION_SIZE // EXPERT_ROTATION_STRIDE

# Bounds the float32 activations of one GEMM, so that they stay in the L2 cache.
_MAX_GEMM_ROWS = 64

# Weights that are prefetched per activation, so that memory is not idle between the two GEMMs.
_PREFETCH_BYTES_PER_CHANNEL = 4
_PREFETCH_STEP_BYTES = _PREFETCH_BYTES_PER_CHANNEL * LANES


@inline_kernel
def _group_calls(
    workspace: Workspace, expert_count: int, topk_ids: Pointer[np.int16], call_count: int
) -> int:
    """Build the list of calls of each expert. Return the length of `active_experts`."""
    first_calls, active_count = workspace.first_calls, 0
    for expert in range(expert_count):
        first_calls[expert] = _END_OF_LIST
    for call in range(call_count):
        expert = topk_ids[call]
        if expert < 0:
            continue
        if first_calls[expert] == _END_OF_LIST:
            workspace.active_experts[active_count] = expert
            active_count += 1
        workspace.next_calls[call] = first_calls[expert]
        first_calls[expert] = call
    return active_count


@inline_kernel
def _activate_row(gates: Pointer[np.float32], width: int, upcoming: Pointer[np.uint8]) -> None:
    """Replace `gates`, which the up channels follow, with the rotated SwiGLU activations."""
    for start in range(0, width, LANES):
        prefetch_bytes(upcoming + start * _PREFETCH_BYTES_PER_CHANNEL, _PREFETCH_STEP_BYTES)
        gate, up = load_vector(gates + start, LANES), load_vector(gates + (width + start), LANES)
        store_vector(gates + start, (gate * up) / (approximate_exp2(gate) + 1))
    for start in range(0, width, EXPERT_ROTATION_SIZE):
        stride = EXPERT_ROTATION_STRIDE
        activations = load_tile(gates + start, stride, _ROTATION_ROWS, stride)
        store_tile(gates + start, stride, apply_column_hadamard(activations))


@inline_kernel
def _add_fixed_point(outputs: Pointer[np.float32], size: int, sums: Pointer[np.int32]) -> None:
    for start in range(0, size, LANES):
        values = select_min(load_vector(outputs + start, LANES), EXPERT_OUTPUT_LIMIT)
        rounded = round_to_int32(select_max(values, -EXPERT_OUTPUT_LIMIT))
        store_vector(sums + start, load_vector(sums + start, LANES) + rounded)


@inline_kernel
def _run_expert(
    decoder: Decoder,
    workspace: Workspace,
    weights: Pointer[np.uint8],
    next_weights: Pointer[np.uint8],
    first_call: int,
    expert_inputs: Pointer[np.uint8],
    topk_weights: Pointer[np.float32],
    expert_sums: Pointer[np.int32],
) -> int:
    """Run up to `_MAX_GEMM_ROWS` calls of the list at `first_call`. Return the rest of the list."""
    size, width = decoder.hidden_size, decoder.moe_intermediate_size
    top_k, input_bytes = decoder.num_experts_per_tok, decoder.expert_input_bytes
    rows, row_count, call = workspace.quantized_rows, 0, first_call
    while call != _END_OF_LIST and row_count < _MAX_GEMM_ROWS:
        expert_input = expert_inputs + call // top_k * input_bytes
        copy_elements(rows + row_count * input_bytes, expert_input, input_bytes)
        row_count, call = row_count + 1, workspace.next_calls[call]

    down_weights = weights + 2 * width * input_bytes
    stride = apply_linear(workspace, weights, size, 2 * width, rows, row_count, down_weights)
    call = first_call
    for index in range(row_count):
        gates, row = workspace.float_rows + index * stride, rows + index * (width + SCALE_BYTES)
        lead_bytes = PREFETCH_BYTES + index * width * _PREFETCH_BYTES_PER_CHANNEL
        _activate_row(gates, width, down_weights + min(lead_bytes, size * width))
        quantize_row(gates, width, row)
        cast_pointer(row + width, np.float32)[0] *= topk_weights[call]
        call = workspace.next_calls[call]

    stride = apply_linear(workspace, down_weights, width, size, rows, row_count, next_weights)
    call = first_call
    for index in range(row_count):
        sums = expert_sums + call // top_k * size
        _add_fixed_point(workspace.float_rows + index * stride, size, sums)
        call = workspace.next_calls[call]
    return call


@kernel
def run_experts(
    decoder: Decoder,
    workspace: Workspace,
    expert_addresses: Pointer[np.int64],
    row_count: int,
    expert_inputs: Pointer[np.uint8],
    topk_ids: Pointer[np.int16],
    topk_weights: Pointer[np.float32],
    expert_sums: Pointer[np.int32],
) -> None:
    """Add the weighted output of each call to its row of `expert_sums`.

    Negative ids are skipped. The caller ensures that the others are below `num_experts`.
    """
    call_count = row_count * decoder.num_experts_per_tok
    active_count = _group_calls(workspace, decoder.num_experts, topk_ids, call_count)
    for index in range(active_count):
        expert = workspace.active_experts[index]
        next_expert = workspace.active_experts[min(index + 1, active_count - 1)]
        next_weights = cast_pointer(expert_addresses[next_expert], np.uint8)
        weights = cast_pointer(expert_addresses[expert], np.uint8)
        call = workspace.first_calls[expert]
        while call != _END_OF_LIST:
            call = _run_expert(
                decoder,
                workspace,
                weights,
                next_weights,
                call,
                expert_inputs,
                topk_weights,
                expert_sums,
            )


@kernel
def add_expert_sums(
    decoder: Decoder,
    row_count: int,
    expert_sums: Pointer[np.int32],
    hidden_states: Pointer[np.float32],
) -> None:
    """Add the complete fixed-point `expert_sums` to the residual stream."""
    for start in range(0, row_count * decoder.hidden_size, LANES):
        sums = convert_lanes(load_vector(expert_sums + start, LANES), np.float32)
        residuals = load_vector(hidden_states + start, LANES)
        store_vector(hidden_states + start, residuals + sums * EXPERT_SUM_SCALE)
