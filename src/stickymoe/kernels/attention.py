"""Paged causal attention. Prefill and decode differ only in how many queries share a tile."""

import numpy as np

from stickymoe.kernels.attention_tile import TILE_QUERIES, attend_tile
from stickymoe.kernels.kv_blocks import get_head_bytes
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kernels.quantization import SCALE_BYTES, quantize_row
from stickymoe.kernels.structs import Decoder, Row, Workspace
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
def _attend_kv_head(
    decoder: Decoder,
    workspace: Workspace,
    rows: Pointer[Row],
    start_row: int,
    end_row: int,
    kv_head: int,
    layer_kv: Pointer[np.uint8],
    queries: Pointer[np.uint8],
) -> None:
    """Attend with each query of rows of one sequence that belongs to `kv_head`."""
    head_dim, kv_head_count = decoder.head_dim, decoder.num_key_value_heads
    heads_per_kv = decoder.num_attention_heads // kv_head_count
    tile, query_bytes = workspace.attention_tile, head_dim + SCALE_BYTES
    end_query = end_row * heads_per_kv
    for start_query in range(start_row * heads_per_kv, end_query, TILE_QUERIES):
        tile.min_position, tile.max_position = MAX_CONTEXT_TOKENS, 0
        for slot in range(TILE_QUERIES):
            # A partial tile repeats its last query.
            row, head = divmod(min(start_query + slot, end_query - 1), heads_per_kv)
            head += (row * kv_head_count + kv_head) * heads_per_kv
            copy_elements(
                tile.queries + slot * query_bytes, queries + head * query_bytes, query_bytes
            )
            tile.positions[slot], tile.output_indices[slot] = rows[row].position, head
            tile.min_position = min(tile.min_position, rows[row].position)
            tile.max_position = max(tile.max_position, rows[row].position)
        for index in range(tile.max_position // BLOCK_SIZE + 1):
            head = rows[start_row].block_table[index] * kv_head_count + kv_head
            tile.blocks[index] = get_address(layer_kv + head * get_head_bytes(head_dim))
        attend_tile(tile, head_dim)
        for slot in range(TILE_QUERIES):
            output = workspace.float_rows + tile.output_indices[slot] * head_dim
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
    end_row = 0
    for start_row in range(row_count):
        if start_row == end_row:
            end_row += _count_sequence_rows(rows + start_row, row_count - start_row)
            for kv_head in range(decoder.num_key_value_heads):
                _attend_kv_head(
                    decoder, workspace, rows, start_row, end_row, kv_head, layer_kv, queries
                )
    size = decoder.num_attention_heads * decoder.head_dim
    for row in range(row_count):
        output = attention_outputs + row * decoder.attention_row_bytes
        quantize_row(workspace.float_rows + row * size, size, output)
