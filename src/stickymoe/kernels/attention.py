"""Paged causal attention. Prefill and decode differ only in how many tiles read a KV head."""

import numpy as np

from stickymoe.kernels.attention_prefetch import Successor, start_stream, stop_stream
from stickymoe.kernels.attention_scores import (
    compute_shifted_scores,
    reduce_minima,
    score_chunk,
    start_scores,
)
from stickymoe.kernels.attention_tile import MAX_TILES, READER_COUNT, TILE_QUERIES
from stickymoe.kernels.attention_values import add_value_chunk, start_values, write_outputs
from stickymoe.kernels.kv_blocks import (
    get_head_bytes,
    get_key_lane,
    get_record_bytes,
    get_slot,
)
from stickymoe.kernels.kv_layout import BLOCK_GROUPS, BLOCK_SIZE, GROUP_SIZE, VALUE_LANES
from stickymoe.kernels.lowering_values import MAX_SUM_GROUPS
from stickymoe.kernels.quantization import SCALE_BYTES
from stickymoe.kernels.structs import AttentionTile, Decoder, KvHead, Row, Workspace
from stickymoe.kernels.tile_memory import fill_tile, store_tile
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, get_address

# A KV head of up to this size stays in the L2 cache, beside a tile's scores, after its first read.
_MAX_CACHED_BYTES = 640 << 10


@inline_kernel
def _find_sequence_end(rows: Pointer[Row], start: int, row_count: int) -> int:
    """Return the end of the rows from `start` that share a block table."""
    end, block_table = start + 1, get_address(rows[start].block_table)
    while end < row_count and get_address(rows[end].block_table) == block_table:
        end += 1
    return end


@inline_kernel
def _find_last_readers(head: KvHead) -> None:
    """If the rows end in a tree, only the rest of its subtree sees each row. It is in preorder."""
    rows, readers, last_row = head.rows, head.last_readers, head.row_count - 1
    store_tile(readers, READER_COUNT, fill_tile(np.int16(MAX_CONTEXT_TOKENS - 1), 2, READER_COUNT))
    head.first_branch_group = MAX_CONTEXT_TOKENS
    if rows[last_row].slot_offset == 0:
        return
    first_row = max(head.row_count - GROUP_SIZE, 0)
    head.first_branch_group = get_slot(rows[first_row]) // GROUP_SIZE
    for row in range(first_row, last_row):
        end = row + 1
        while end <= last_row and rows[end].position > rows[row].position:
            end += 1
        index = get_slot(rows[row]) - head.first_branch_group * GROUP_SIZE
        lane_index = READER_COUNT + index // GROUP_SIZE * GROUP_SIZE + get_key_lane(index)
        readers[index] = readers[lane_index] = get_slot(rows[end - 1])


@inline_kernel
def _fill_tile(decoder: Decoder, head: KvHead, tile: AttentionTile, start_query: int) -> int:
    """Copy the next queries to `tile`, repeating the last. Return their end."""
    heads_per_kv = decoder.num_attention_heads // decoder.num_key_value_heads
    end_query = min(start_query + TILE_QUERIES, head.row_count * heads_per_kv)
    query_bytes, first_slot, last_slot = decoder.head_dim + SCALE_BYTES, MAX_CONTEXT_TOKENS, 0
    for index in range(TILE_QUERIES):
        row, query_head = divmod(min(start_query + index, end_query - 1), heads_per_kv)
        query_head += head.index * heads_per_kv
        query = head.queries + (row * decoder.query_row_bytes + query_head * query_bytes)
        copy_elements(tile.queries + index * query_bytes, query, query_bytes)
        tile.output_indices[index] = row * decoder.num_attention_heads + query_head
        tile.slots[index] = slot = get_slot(head.rows[row])
        first_slot, last_slot = min(first_slot, slot), max(last_slot, slot)
    tile.first_masked_group = min(first_slot // GROUP_SIZE, head.first_branch_group)
    tile.group_count = last_slot // GROUP_SIZE + 1
    head.last_slot = max(head.last_slot, last_slot)
    return end_query


@inline_kernel
def _get_chunk_groups(tile_count: int) -> int:
    """Return on how many groups, in whole blocks, `tile_count` tiles take turns."""
    return MAX_SUM_GROUPS if tile_count == 1 else 2 * BLOCK_GROUPS


@inline_kernel
def _score_tiles(
    decoder: Decoder, head: KvHead, tiles: Pointer[AttentionTile], tile_count: int, group_count: int
) -> None:
    step = _get_chunk_groups(tile_count)
    for index in range(tile_count):
        start_scores(tiles[index], decoder.head_dim)
    for start in range(0, group_count, step):
        for index in range(tile_count):
            score_chunk(head, tiles[index], decoder.head_dim, start, start + step)
    for index in range(tile_count):
        if not reduce_minima(tiles[index]):
            compute_shifted_scores(head, tiles[index], decoder.head_dim)


@inline_kernel
def _sum_values(
    decoder: Decoder, head: KvHead, tiles: Pointer[AttentionTile], tile_count: int, group_count: int
) -> None:
    step = _get_chunk_groups(tile_count)
    for index in range(tile_count):
        start_values(head, tiles[index], decoder.head_dim)
    for channel in range(0, decoder.head_dim, VALUE_LANES):
        for start in range(0, group_count, step):
            for index in range(tile_count):
                add_value_chunk(head, tiles[index], decoder.head_dim, channel, start, start + step)


@inline_kernel
def _fits_cache(decoder: Decoder, row: Row) -> bool:
    return row.position * get_record_bytes(decoder.head_dim) <= _MAX_CACHED_BYTES


@inline_kernel
def _count_cached_blocks(decoder: Decoder, previous_row: Row, row: Row) -> int:
    """Count the blocks of a shared prefix that stay cached after attention for `previous_row`."""
    limit = min(previous_row.position, row.position) // BLOCK_SIZE
    count, limit = 0, limit * _fits_cache(decoder, previous_row)
    while count < limit and previous_row.block_table[count] == row.block_table[count]:
        count += 1
    return count


@inline_kernel
def _describe_blocks(pool: Pointer[np.uint8], row: Row, first_block: int) -> Successor:
    group_count = row.position // GROUP_SIZE + 1 - first_block * BLOCK_GROUPS
    return pool, row.block_table + first_block, group_count


@inline_kernel
def _attend_head(
    decoder: Decoder,
    workspace: Workspace,
    outputs: Pointer[np.float32],
    was_read: bool,
    next_head: Successor,
) -> None:
    """Attend over `workspace.kv_head`.

    Tiles share a read from memory, which overlaps it with all their arithmetic. Once the head is
    cached they run alone, so that the scores of several tiles do not evict it.
    """
    head, tiles, head_dim = workspace.kv_head, workspace.attention_tiles, decoder.head_dim
    query_count = head.row_count * decoder.num_attention_heads // decoder.num_key_value_heads
    query, fits_cache = 0, _fits_cache(decoder, head.rows[0])
    while query < query_count:
        is_cached, was_read = was_read and fits_cache, True
        tile_count = group_count = read_count = head.last_slot = 0
        while query < query_count and tile_count < (1 if is_cached else MAX_TILES):
            tile, tile_count = tiles[tile_count], tile_count + 1
            query = _fill_tile(decoder, head, tile, query)
            group_count = max(group_count, tile.group_count)
            read_count += tile.group_count
        successor = next_head
        if query < query_count:
            successor = _describe_blocks(head.pool, head.rows[0], head.cached_block_count)
        if is_cached:
            stop_stream(head.prefetcher)
        else:
            start_stream(head, head_dim, group_count, read_count, successor)
        _score_tiles(decoder, head, tiles, tile_count, group_count)
        _sum_values(decoder, head, tiles, tile_count, group_count)
        for index in range(tile_count):
            write_outputs(tiles[index], head_dim, outputs)


@inline_kernel
def _select_head(head: KvHead, index: int, pool: Pointer[np.uint8]) -> bool:
    """Return whether this thread last read the same head, as in consecutive slices of a prefill."""
    previous_addresses = get_address(head.pool), get_address(head.block_table)
    head.index, head.pool, head.block_table = index, pool, head.rows[0].block_table
    return previous_addresses == (get_address(pool), get_address(head.block_table))


@kernel
def attend_rows(
    decoder: Decoder,
    workspace: Workspace,
    rows: Pointer[Row],
    row_count: int,
    layer_kv: Pointer[np.uint8],
    queries: Pointer[np.uint8],
    outputs: Pointer[np.float32],
    first_head: int,
    end_head: int,
) -> None:
    """Attend over positions 0 to `row.position` of KV heads `first_head` to `end_head`.

    `outputs` is [row, query head, channel]. A call for one KV head reads a prefix that adjacent
    sequences share from memory only once.

    A sequence's rows may end in a draft tree, in preorder and in consecutive slots. Each row of it
    sees only its ancestors, so any four queries can share a tile.
    """
    head_bytes, head = get_head_bytes(decoder.head_dim), workspace.kv_head
    size = decoder.num_attention_heads * decoder.head_dim
    first_pool = layer_kv + first_head * head_bytes
    head.block_bytes = decoder.num_key_value_heads * head_bytes
    stop_stream(head.prefetcher)
    end = cached_count = 0
    while end < row_count:
        start, end = end, _find_sequence_end(rows, end, row_count)
        head.rows, head.row_count = rows + start, end - start
        head.queries = queries + start * decoder.query_row_bytes
        _find_last_readers(head)
        head.cached_block_count, cached_count = cached_count, 0
        if end < row_count and end_head == first_head + 1:
            cached_count = _count_cached_blocks(decoder, rows[start], rows[end])
        for index in range(first_head, end_head):
            was_read = _select_head(head, index, layer_kv + index * head_bytes)
            if index + 1 < end_head:
                successor = _describe_blocks(head.pool + head_bytes, rows[start], cached_count)
            elif end < row_count:
                successor = _describe_blocks(first_pool, rows[end], cached_count)
            else:
                successor = first_pool, head.block_table, 0
            _attend_head(decoder, workspace, outputs + start * size, was_read, successor)
