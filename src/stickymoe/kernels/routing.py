"""The steps between attention and dispatch: output projection, residual, norm and top-k router."""

import numpy as np

from stickymoe.kernels.linear import apply_linear, compute_channels, start_weight_stream
from stickymoe.kernels.quantization import SCALE_BYTES, normalize_rows, quantize_row
from stickymoe.kernels.softmax import add_vectors, compute_masses, find_argmax
from stickymoe.kernels.structs import Decoder, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import convert_lanes, get_scalar, reduce_sum, select_lanes
from stickymoe.kernels.tile_memory import fill_tile, get_lane_indices, load_vector, store_vector
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer


@inline_kernel
def _select_experts(
    decoder: Decoder,
    logits: Pointer[np.float32],
    topk_ids: Pointer[np.int16],
    topk_weights: Pointer[np.float32],
) -> None:
    """Write the experts of one row and their softmax weights. Overwrites `logits`."""
    top_logits = fill_tile(np.float32(-np.inf), 1, LANES)
    for rank in range(decoder.num_experts_per_tok):
        topk_ids[rank] = expert = find_argmax(logits, decoder.num_experts)
        is_rank = get_lane_indices(np.int32, LANES) == rank
        top_logits = select_lanes(load_vector(logits + expert, 1), is_rank, top_logits)
        logits[expert] = -np.inf
    masses = compute_masses(top_logits - get_scalar(top_logits))
    total = convert_lanes(reduce_sum(convert_lanes(masses, np.int64)), np.float32)
    store_vector(logits, convert_lanes(masses, np.float32) / total)
    copy_elements(topk_weights, logits, decoder.num_experts_per_tok)


@kernel
def add_attention_outputs(
    decoder: Decoder,
    workspace: Workspace,
    layer: int,
    row_count: int,
    attention_outputs: Pointer[np.float32],
    hidden_states: Pointer[np.float32],
    first_channel: int,
    end_channel: int,
) -> None:
    """Project `attention_outputs`, and add them to these channels of `hidden_states`."""
    weights, size, inputs = decoder.layers[layer], decoder.hidden_size, workspace.quantized_rows
    query_size = decoder.num_attention_heads * decoder.head_dim
    start_weight_stream(weights.output + first_channel * (query_size + SCALE_BYTES))
    for row in range(row_count):
        target = inputs + row * (query_size + SCALE_BYTES)
        quantize_row(attention_outputs + row * query_size, query_size, target)
    operands = workspace, weights.output, query_size, size, inputs, row_count, weights.router
    stride = compute_channels(*operands, first_channel, end_channel)
    for row in range(row_count):
        addends = workspace.float_rows + (row * stride + first_channel)
        add_vectors(
            hidden_states + (row * size + first_channel), addends, end_channel - first_channel
        )


@kernel
def route_rows(
    decoder: Decoder,
    workspace: Workspace,
    layer: int,
    row_count: int,
    hidden_states: Pointer[np.float32],
    expert_inputs: Pointer[np.uint8],
    topk_ids: Pointer[np.int16],
    topk_weights: Pointer[np.float32],
) -> None:
    """Write each row's normalized input for its experts, and select them."""
    weights, size, top_k = decoder.layers[layer], decoder.hidden_size, decoder.num_experts_per_tok
    expert_count = decoder.num_experts
    normalize_rows(decoder, hidden_states, row_count, expert_inputs)
    stride = apply_linear(
        workspace, weights.router, size, expert_count, expert_inputs, row_count, weights.router
    )
    for row in range(row_count):
        logits = workspace.float_rows + row * stride
        add_vectors(logits, weights.router_bias, expert_count)
        _select_experts(decoder, logits, topk_ids + row * top_k, topk_weights + row * top_k)
