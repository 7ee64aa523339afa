"""Paged causal attention. Prefill and decode differ only in how many queries share a tile."""

import numpy as np

from stickymoe.kernels.attention_scores import compute_scores
from stickymoe.kernels.attention_tile import PREFETCH_GROUPS, TILE_QUERIES
from stickymoe.kernels.attention_values import compute_outputs
from stickymoe.kernels.kv_blocks import get_head_bytes, get_key_group_bytes
from stickymoe.kernels.kv_layout import BLOCK_GROUPS, GROUP_SIZE
from stickymoe.kernels.quantization import SCALE_BYTES, quantize_row
from stickymoe.kernels.structs import AttentionTile, Decoder, Row, Workspace
from stickymoe.kernels.tile_memory import get_lane_indices, store_vector
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, get_address


@inline_kernel
def _count_sequence_rows(rows: Pointer[Row], row_count: int) -> int:
    """Return how many leading rows share the block table of the first."""
    for index in range(1, row_count):
        if get_address(rows[index].block_table) != get_address(rows[0].block_table):
            return index
    return row_count


@inline_kernel
def _list_groups(
    decoder: Decoder,
    first_group: Pointer[np.uint8],
    group_bytes: int,
    block_table: Pointer[np.int32],
    group_count: int,
    addresses: Pointer[np.int64],
) -> None:
    """Write the addresses of a sequence's groups, whole blocks at a time.

    `first_group` is the first key group or value group of the KV head in block 0 of the pool.
    """
    block_bytes = decoder.num_key_value_heads * get_head_bytes(decoder.head_dim)
    groups = get_lane_indices(np.int64, BLOCK_GROUPS) * group_bytes + get_address(first_group)
    for start in range(0, group_count, BLOCK_GROUPS):
        store_vector(addresses + start, groups + block_table[start // BLOCK_GROUPS] * block_bytes)


@inline_kernel
def _list_tile_groups(
    decoder: Decoder,
    tile: AttentionTile,
    head_kv: Pointer[np.uint8],
    row: Row,
    next_head_kv: Pointer[np.uint8],
    next_row: Row,
) -> None:
    """List the groups that `tile` reads from the sequence of `row`, then those to prefetch."""
    head_dim, count, groups = decoder.head_dim, tile.group_count, tile.groups
    key_bytes, value_bytes = get_key_group_bytes(head_dim), GROUP_SIZE * head_dim
    values = head_kv + (get_head_bytes(head_dim) - value_bytes)
    _list_groups(decoder, head_kv, key_bytes, row.block_table, count, groups)
    _list_groups(decoder, values, -value_bytes, row.block_table, count, groups + count)
    next_count = min(PREFETCH_GROUPS, next_row.position // GROUP_SIZE + 1)
    next_groups = groups + 2 * count
    _list_groups(decoder, next_head_kv, key_bytes, next_row.block_table, next_count, next_groups)


@inline_kernel
def _gather_queries(
    decoder: Decoder,
    tile: AttentionTile,
    rows: Pointer[Row],
    queries: Pointer[np.uint8],
    kv_head: int,
    start_query: int,
    end_query: int,
) -> None:
    """Fill `tile` from a range of the queries of `kv_head`. A partial tile repeats its last one."""
    heads_per_kv = decoder.num_attention_heads // decoder.num_key_value_heads
    query_bytes = decoder.head_dim + SCALE_BYTES
    tile.first_masked_group, tile.group_count = MAX_CONTEXT_TOKENS // GROUP_SIZE, 0
    for slot in range(TILE_QUERIES):
        row, head = divmod(min(start_query + slot, end_query - 1), heads_per_kv)
        index = (row * decoder.num_key_value_heads + kv_head) * heads_per_kv + head
        copy_elements(tile.queries + slot * query_bytes, queries + index * query_bytes, query_bytes)
        tile.output_indices[slot] = index
        tile.positions[slot] = position = rows[row].position
        tile.first_masked_group = min(tile.first_masked_group, position // GROUP_SIZE)
        tile.group_count = max(tile.group_count, position // GROUP_SIZE + 1)


@inline_kernel
def _scatter_outputs(tile: AttentionTile, head_dim: int, outputs: Pointer[np.float32]) -> None:
    for slot in range(TILE_QUERIES):
        output = outputs + tile.output_indices[slot] * head_dim
        copy_elements(output, tile.outputs + slot * head_dim, head_dim)


@kernel
def attend_rows(
    decoder: Decoder,
    workspace: Workspace,
    rows: Pointer[Row],
    row_count: int,
    layer_kv: Pointer[np.uint8],
    queries: Pointer[np.uint8],
    attention_outputs: Pointer[np.uint8],
) -> None:
    """Attend over positions 0 to `row.position`, and write one quantized output row per row."""
    head_dim, kv_head_count = decoder.head_dim, decoder.num_key_value_heads
    heads_per_kv, head_bytes = (
        decoder.num_attention_heads // kv_head_count,
        get_head_bytes(head_dim),
    )
    tile, end = workspace.attention_tile, 0
    while end < row_count:
        start, end = end, end + _count_sequence_rows(rows + end, row_count - end)
        for kv_head in range(kv_head_count):
            next_kv_head = (kv_head + 1) % kv_head_count
            next_row = rows[start if next_kv_head else min(end, row_count - 1)]
            head_kv, next_kv = layer_kv + kv_head * head_bytes, layer_kv + next_kv_head * head_bytes
            for query in range(start * heads_per_kv, end * heads_per_kv, TILE_QUERIES):
                _gather_queries(decoder, tile, rows, queries, kv_head, query, end * heads_per_kv)
                _list_tile_groups(decoder, tile, head_kv, rows[start], next_kv, next_row)
                compute_scores(tile, head_dim)
                compute_outputs(tile, head_dim)
                _scatter_outputs(tile, head_dim, workspace.float_rows)
    size = decoder.num_attention_heads * head_dim
    for row in range(row_count):
        output = attention_outputs + row * decoder.attention_row_bytes
        quantize_row(workspace.float_rows + row * size, size, output)
