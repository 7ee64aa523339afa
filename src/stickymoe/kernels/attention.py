"""Paged causal attention. Prefill and decode differ only in how many tiles read a KV head."""

import numpy as np

from stickymoe.kernels.attention_prefetch import (
    count_segments,
    drop_head_segments,
    list_head_segments,
    pace_prefetcher,
    reset_prefetcher,
)
from stickymoe.kernels.attention_scores import compute_scores
from stickymoe.kernels.attention_tile import TILE_QUERIES
from stickymoe.kernels.attention_values import compute_outputs
from stickymoe.kernels.kv_blocks import get_head_bytes, get_kv_records, write_head_kv
from stickymoe.kernels.kv_layout import GROUP_SIZE
from stickymoe.kernels.quantization import SCALE_BYTES, quantize_row
from stickymoe.kernels.structs import AttentionTile, Decoder, Prefetcher, Row, Workspace
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, get_address


@inline_kernel
def _find_sequence_end(rows: Pointer[Row], start: int, row_count: int) -> tuple[int, int]:
    """Return the end of the rows from `start` that share a block table, and their group count."""
    end, group_count = start, 0
    while end < row_count:
        if get_address(rows[end].block_table) != get_address(rows[start].block_table):
            break
        end, group_count = end + 1, max(group_count, rows[end].position // GROUP_SIZE + 1)
    return end, group_count


@inline_kernel
def _find_branch_end(rows: Pointer[Row], start: int, sequence_end: int) -> int:
    """Return the end of the rows from `start` whose positions ascend."""
    end = start + 1
    while end < sequence_end and rows[end].position > rows[end - 1].position:
        end += 1
    return end


@inline_kernel
def _plan_prefetch(
    decoder: Decoder, prefetcher: Prefetcher, rows: Pointer[Row], row_count: int
) -> None:
    heads_per_kv = decoder.num_attention_heads // decoder.num_key_value_heads
    start = segment_count = read_count = repeated_count = 0
    while start < row_count:
        end, group_count = _find_sequence_end(rows, start, row_count)
        head_count = count_segments(decoder.head_dim, group_count)
        repeated_count = ((end - start) * heads_per_kv - 1) // TILE_QUERIES * head_count
        segment_count += decoder.num_key_value_heads * head_count
        read_count += decoder.num_key_value_heads * (head_count + repeated_count)
        start = end
    # Nothing is left to fetch after the first tile of the last head.
    reset_prefetcher(prefetcher, segment_count, read_count - repeated_count)


@inline_kernel
def _gather_queries(
    decoder: Decoder,
    tile: AttentionTile,
    rows: Pointer[Row],
    queries: Pointer[np.uint8],
    start_query: int,
    end_query: int,
) -> None:
    """Fill `tile` from a range of the queries of its KV head. A partial tile repeats the last."""
    heads_per_kv = decoder.num_attention_heads // decoder.num_key_value_heads
    query_bytes = decoder.head_dim + SCALE_BYTES
    first_position, last_position = MAX_CONTEXT_TOKENS, 0
    for slot in range(TILE_QUERIES):
        row, head = divmod(min(start_query + slot, end_query - 1), heads_per_kv)
        head += tile.kv_head * heads_per_kv
        query = queries + (row * decoder.query_row_bytes + head * query_bytes)
        copy_elements(tile.queries + slot * query_bytes, query, query_bytes)
        tile.output_indices[slot] = row * decoder.num_attention_heads + head
        tile.positions[slot] = position = rows[row].position
        first_position, last_position = min(first_position, position), max(last_position, position)
    tile.first_masked_group, tile.last_position = first_position // GROUP_SIZE, last_position
    tile.group_count = last_position // GROUP_SIZE + 1


@inline_kernel
def _attend_head(
    decoder: Decoder,
    workspace: Workspace,
    rows: Pointer[Row],
    queries: Pointer[np.uint8],
    sequence_start: int,
    sequence_end: int,
    segment_count: int,
) -> None:
    """Attend with one sequence's rows over the tile's KV head, one branch at a time."""
    tile, head_dim = workspace.attention_tile, decoder.head_dim
    heads_per_kv, end = decoder.num_attention_heads // decoder.num_key_value_heads, sequence_start
    while end < sequence_end:
        start, end = end, _find_branch_end(rows, end, sequence_end)
        if end - start < sequence_end - sequence_start:
            for row in range(start, end):
                records = get_kv_records(decoder, queries, row)
                write_head_kv(decoder, rows[row], records, tile.kv_head, tile.head_kv)
        for query in range(start * heads_per_kv, end * heads_per_kv, TILE_QUERIES):
            _gather_queries(decoder, tile, rows, queries, query, end * heads_per_kv)
            pace_prefetcher(tile.prefetcher, head_dim, segment_count, tile.group_count)
            compute_scores(tile, head_dim)
            compute_outputs(tile, head_dim)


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
    """Attend over positions 0 to `row.position`, and write one quantized output row per row.

    Adjacent rows of a sequence may be a draft tree in preorder. Siblings share a position, so each
    branch then rewrites its KV from `queries` before it attends, and the last branch's KV remains.
    """
    head_bytes, kv_head_count = get_head_bytes(decoder.head_dim), decoder.num_key_value_heads
    tile, prefetcher = workspace.attention_tile, workspace.attention_tile.prefetcher
    tile.block_bytes, tile.outputs, start = kv_head_count * head_bytes, workspace.float_rows, 0
    _plan_prefetch(decoder, prefetcher, rows, row_count)
    while start < row_count:
        end, group_count = _find_sequence_end(rows, start, row_count)
        segment_count = count_segments(decoder.head_dim, group_count)
        tile.block_table = table = rows[start].block_table
        for kv_head in range(kv_head_count):
            tile.kv_head, tile.head_kv = kv_head, layer_kv + kv_head * head_bytes
            list_head_segments(decoder, prefetcher, tile.head_kv, table, group_count)
            if kv_head + 1 < kv_head_count:
                next_kv = tile.head_kv + head_bytes
                list_head_segments(decoder, prefetcher, next_kv, table, group_count)
            elif end < row_count:
                next_count = _find_sequence_end(rows, end, row_count)[1]
                list_head_segments(decoder, prefetcher, layer_kv, rows[end].block_table, next_count)
            _attend_head(decoder, workspace, rows, queries, start, end, segment_count)
            drop_head_segments(prefetcher, segment_count)
        start = end
    size = decoder.num_attention_heads * decoder.head_dim
    for row in range(row_count):
        output = attention_outputs + row * decoder.attention_row_bytes
        quantize_row(workspace.float_rows + row * size, size, output)
