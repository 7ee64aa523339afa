"""The steps before attention: embedding, QKV projection, rotary positions and the KV write."""

import numpy as np

from stickymoe.kernels.kv_blocks import (
    get_head_bytes,
    get_kv_records,
    get_record_bytes,
    prefetch_head_kv,
    quantize_kv,
    write_head_kv,
)
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kernels.linear import apply_linear, compute_channels, start_weight_stream
from stickymoe.kernels.quantization import SCALE_BYTES, normalize_rows, quantize_row
from stickymoe.kernels.structs import Decoder, Row, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import apply_column_hadamard, apply_row_hadamard
from stickymoe.kernels.tile_memory import (
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer

# Half of the smallest head.
_ROTARY_LANES = 8

# Each decode row writes to another sequence, so its cache lines are fetched some rows ahead.
_MIN_PREFETCH_ROWS, _PREFETCH_KV_BYTES = 4, 1024


@kernel
def embed_tokens(
    decoder: Decoder, rows: Pointer[Row], row_count: int, hidden_states: Pointer[np.float32]
) -> None:
    size = decoder.hidden_size
    for index in range(row_count):
        embedding = decoder.embeddings + rows[index].token_id * size
        copy_elements(hidden_states + index * size, embedding, size)


@inline_kernel
def _apply_rotary(head: Pointer[np.float32], half_dim: int, table: Pointer[np.float32]) -> None:
    for start in range(0, half_dim, _ROTARY_LANES):
        cosines = load_vector(table + start, _ROTARY_LANES)
        sines = load_vector(table + (half_dim + start), _ROTARY_LANES)
        first = load_vector(head + start, _ROTARY_LANES)
        second = load_vector(head + (half_dim + start), _ROTARY_LANES)
        store_vector(head + start, first * cosines - second * sines)
        store_vector(head + (half_dim + start), second * cosines + first * sines)


@inline_kernel
def _rotate_heads(
    decoder: Decoder, position: int, heads: Pointer[np.float32], head_count: int
) -> None:
    """Apply rotary positions, then a Hadamard transform, to query or key heads of a row."""
    head_dim = decoder.head_dim
    table = decoder.rotary_table + position * head_dim
    for head in range(head_count):
        _apply_rotary(heads + head * head_dim, head_dim // 2, table)
    for start in range(0, head_count * head_dim, LANES):
        store_vector(heads + start, apply_row_hadamard(load_vector(heads + start, LANES)))
    stride = LANES
    while stride < head_dim:
        for start in range(0, head_count * head_dim, LANES):
            if start & stride == 0:
                pair = load_tile(heads + start, stride, 2, LANES)
                store_tile(heads + start, stride, apply_column_hadamard(pair))
        stride *= 2


@kernel
def _store_kv_head(
    decoder: Decoder,
    row: Row,
    heads: Pointer[np.float32],
    kv_head: int,
    query_row: Pointer[np.uint8],
    layer_kv: Pointer[np.uint8],
) -> None:
    """Rotate, quantize and write one KV head and its queries. `heads` has queries, keys, values."""
    head_dim, kv_head_count = decoder.head_dim, decoder.num_key_value_heads
    heads_per_kv = decoder.num_attention_heads // kv_head_count
    first_head = kv_head * heads_per_kv
    key = heads + (decoder.num_attention_heads + kv_head) * head_dim
    for start, count in (heads + first_head * head_dim, heads_per_kv), (key, int(np.int64(1))):
        _rotate_heads(decoder, row.position, start, count)
    for head in range(first_head, first_head + heads_per_kv):
        quantize_row(heads + head * head_dim, head_dim, query_row + head * (head_dim + SCALE_BYTES))
    records = get_kv_records(decoder, query_row, 0)
    record = records + kv_head * get_record_bytes(head_dim)
    quantize_kv(key, key + kv_head_count * head_dim, head_dim, record)
    write_head_kv(decoder, row, records, kv_head, layer_kv + kv_head * get_head_bytes(head_dim))


@kernel
def _prefetch_row(
    decoder: Decoder, row: Row, layer_kv: Pointer[np.uint8], first_head: int, end_head: int
) -> None:
    table = decoder.rotary_table + row.position * decoder.head_dim
    for start in range(0, decoder.head_dim, LANES):
        prefetch_bytes(table + start, 1)
    for kv_head in range(first_head, end_head):
        prefetch_head_kv(decoder, row, layer_kv + kv_head * get_head_bytes(decoder.head_dim))


@kernel
def project_qkv(
    decoder: Decoder,
    workspace: Workspace,
    layer: int,
    rows: Pointer[Row],
    row_count: int,
    hidden_states: Pointer[np.float32],
    layer_kv: Pointer[np.uint8],
    queries: Pointer[np.uint8],
    first_head: int,
    end_head: int,
) -> None:
    """Write each row's KV to its block, and its query row (see `kv_blocks`) to `queries`.

    Only the KV heads from `first_head` to `end_head` and their queries are computed. Unless those
    are all, `head_dim` must be a multiple of `PANEL_WIDTH`.
    """
    head_dim, head_count = decoder.head_dim, decoder.num_attention_heads
    kv_head_count, weights = decoder.num_key_value_heads, decoder.layers[layer].qkv
    inputs, qkv_size = workspace.quantized_rows, (head_count + 2 * kv_head_count) * head_dim
    size = head_count // kv_head_count * head_dim
    start_weight_stream(weights + first_head * size * (decoder.hidden_size + SCALE_BYTES))
    lead_rows = max(_MIN_PREFETCH_ROWS, _PREFETCH_KV_BYTES // decoder.kv_row_bytes)
    for index in range(min(lead_rows, row_count)):
        prefetch_bytes(rows[index].block_table + rows[index].position // BLOCK_SIZE, 1)
    for index in range(min(lead_rows, row_count)):
        _prefetch_row(decoder, rows[index], layer_kv, first_head, end_head)
    normalize_rows(decoder, hidden_states, row_count, inputs)
    operands = workspace, weights, decoder.hidden_size, qkv_size, inputs, row_count, weights
    if end_head - first_head == kv_head_count:
        stride = apply_linear(*operands)
    else:
        stride = compute_channels(*operands, first_head * size, end_head * size)
        for start in head_count, head_count + kv_head_count:
            compute_channels(
                *operands, (start + first_head) * head_dim, (start + end_head) * head_dim
            )
    for index in range(row_count):
        if index + lead_rows < row_count:
            _prefetch_row(decoder, rows[index + lead_rows], layer_kv, first_head, end_head)
        heads = workspace.float_rows + index * stride
        query_row = queries + index * decoder.query_row_bytes
        for kv_head in range(first_head, end_head):
            _store_kv_head(decoder, rows[index], heads, kv_head, query_row, layer_kv)
