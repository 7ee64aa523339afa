"""A whole forward pass on one thread, with every expert local."""

import numpy as np

from stickymoe.kernels.attention import attend_rows
from stickymoe.kernels.experts import add_expert_sums, run_experts
from stickymoe.kernels.projections import embed_tokens, project_qkv
from stickymoe.kernels.routing import add_attention_outputs, route_rows
from stickymoe.kernels.structs import MAX_BATCH_ROWS, Decoder, Row, Workspace
from stickymoe.kernels.workspace import allocate_aligned
from stickymoe.native.compiler import kernel
from stickymoe.native.libc import zero_elements
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import Struct


class Activations(Struct):
    """The row-major buffers that pass from one kernel to the next."""

    hidden_states: Pointer[np.float32]
    queries: Pointer[np.uint8]
    attention_outputs: Pointer[np.float32]
    expert_inputs: Pointer[np.uint8]
    topk_ids: Pointer[np.int16]
    topk_weights: Pointer[np.float32]
    expert_sums: Pointer[np.int32]


def create_activations(decoder: Decoder) -> Activations:
    query_size = decoder.num_attention_heads * decoder.head_dim
    return Activations(
        hidden_states=allocate_aligned(np.float32, MAX_BATCH_ROWS, decoder.hidden_size),
        queries=allocate_aligned(np.uint8, MAX_BATCH_ROWS, decoder.query_row_bytes),
        attention_outputs=allocate_aligned(np.float32, MAX_BATCH_ROWS, query_size),
        expert_inputs=allocate_aligned(np.uint8, MAX_BATCH_ROWS, decoder.expert_input_bytes),
        topk_ids=allocate_aligned(np.int16, MAX_BATCH_ROWS, decoder.num_experts_per_tok),
        topk_weights=allocate_aligned(np.float32, MAX_BATCH_ROWS, decoder.num_experts_per_tok),
        expert_sums=allocate_aligned(np.int32, MAX_BATCH_ROWS, decoder.hidden_size),
    )


@kernel
def run_layers(
    decoder: Decoder,
    workspace: Workspace,
    activations: Activations,
    rows: Pointer[Row],
    row_count: int,
    kv_pool: Pointer[np.uint8],
    layer_kv_bytes: int,
    expert_addresses: Pointer[np.int64],
) -> None:
    """Compute the final `activations.hidden_states`. `expert_addresses` is [layer, expert]."""
    states, queries = activations.hidden_states, activations.queries
    attended, inputs = activations.attention_outputs, activations.expert_inputs
    ids, weights, sums = activations.topk_ids, activations.topk_weights, activations.expert_sums
    heads = int(np.int64(0)), decoder.num_key_value_heads
    channels = heads[0], decoder.hidden_size
    embed_tokens(decoder, rows, row_count, states)
    for layer in range(decoder.num_layers):
        layer_kv = kv_pool + layer * layer_kv_bytes
        addresses = expert_addresses + layer * decoder.num_experts
        project_qkv(decoder, workspace, layer, rows, row_count, states, layer_kv, queries, *heads)
        attend_rows(decoder, workspace, rows, row_count, layer_kv, queries, attended, *heads)
        add_attention_outputs(decoder, workspace, layer, row_count, attended, states, *channels)
        route_rows(decoder, workspace, layer, row_count, states, inputs, ids, weights)
        zero_elements(sums, row_count * decoder.hidden_size)
        run_experts(decoder, workspace, addresses, row_count, inputs, ids, weights, sums)
        add_expert_sums(decoder, row_count, sums, states)
