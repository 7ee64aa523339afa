"""Attention of one tile of queries over one KV head of one sequence.

The exact softmax needs each query's maximum score first, so there are two passes. The scoring
pass reads the keys and stores int16 scores. The value pass turns the scores into 15-bit weights
and multiplies their low and high bytes by the values separately, so that no int32 sum overflows.
"""

import numpy as np

from stickymoe.kernels.kv_blocks import decode_log_scale, get_key_offset, get_value_offset
from stickymoe.kernels.kv_layout import BLOCK_SIZE, GROUP_SIZE, VALUE_LANES
from stickymoe.kernels.lowering import (
    add_byte_products,
    look_up_weights,
    round_to_int16,
    sum_lane_pairs,
)
from stickymoe.kernels.quantization import compute_row_offsets
from stickymoe.kernels.structs import AttentionTile
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import (
    add_saturating,
    convert_lanes,
    deinterleave_lanes,
    reduce_max,
    reduce_sum,
    select_lanes,
    select_max,
    view_lanes,
)
from stickymoe.kernels.tile_memory import (
    fill_tile,
    get_lane_indices,
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import zero_elements
from stickymoe.native.pointer import Pointer, cast_pointer

TILE_QUERIES = 4

# Per group, `workspace.scores` has one row per query and one of value log scales.
SCORE_ROWS = TILE_QUERIES + 1

# Each query has one row of low weight bytes and one of high weight bytes.
WEIGHT_ROWS = 2 * TILE_QUERIES

_MIN_SCORE = np.int16(-(2**15))


@inline_kernel
def _mask_future(tile: AttentionTile, group_start: int, values: Tile, fill_value: np.int16) -> Tile:
    """Replace the lanes of `values` that lie after the position of their query."""
    positions = load_tile(tile.positions, 1, TILE_QUERIES, 1)
    is_visible = get_lane_indices(np.int16, GROUP_SIZE) + group_start <= positions
    return select_lanes(values, is_visible, fill_value)


@inline_kernel
def _score_group(
    queries: Pointer[np.int32],
    offsets: Tile,
    head_dim: int,
    keys: Pointer[np.uint32],
    upcoming_keys: Pointer[np.uint32],
) -> Tile:
    word_count = head_dim // 4
    sums = fill_tile(offsets, TILE_QUERIES, GROUP_SIZE)
    for word in range(word_count):
        prefetch_bytes(upcoming_keys + word * GROUP_SIZE, 128)
        query_words = load_tile(queries + word, word_count + 1, TILE_QUERIES, 1)
        key_words = load_vector(keys + word * GROUP_SIZE, GROUP_SIZE)
        sums = add_byte_products(sums, key_words, query_words)
    prefetch_bytes(upcoming_keys + word_count * GROUP_SIZE, 128)
    scale_bits = load_vector(cast_pointer(keys + word_count * GROUP_SIZE, np.uint16), GROUP_SIZE)
    key_scales = view_lanes(convert_lanes(scale_bits, np.uint32) << 16, np.float32)
    query_scales = load_tile(queries + word_count, word_count + 1, TILE_QUERIES, 1)
    products = convert_lanes(sums, np.float32) * key_scales
    return round_to_int16(products * view_lanes(query_scales, np.float32))


@inline_kernel
def _score_keys(tile: AttentionTile, head_dim: int) -> tuple[Tile, Tile]:
    queries, stored_scores = cast_pointer(tile.queries, np.int32), tile.scores
    compute_row_offsets(tile.queries, head_dim, TILE_QUERIES, tile.offsets)
    offsets = load_tile(tile.offsets, 1, TILE_QUERIES, 1)
    maxima = scaled_maxima = fill_tile(_MIN_SCORE, TILE_QUERIES, GROUP_SIZE)
    for start in range(0, tile.max_position + 1, GROUP_SIZE):
        keys = tile.blocks[start // BLOCK_SIZE] + get_key_offset(head_dim, start)
        upcoming = tile.blocks[start // BLOCK_SIZE + 1] + get_key_offset(head_dim, start)
        scores = _score_group(
            queries,
            offsets,
            head_dim,
            cast_pointer(keys, np.uint32),
            cast_pointer(upcoming, np.uint32),
        )
        log_scales = load_vector(
            cast_pointer(keys + GROUP_SIZE * head_dim, np.int16) + GROUP_SIZE, GROUP_SIZE
        )
        store_tile(stored_scores, GROUP_SIZE, scores)
        store_vector(stored_scores + TILE_QUERIES * GROUP_SIZE, log_scales)
        stored_scores += SCORE_ROWS * GROUP_SIZE
        scaled_scores = add_saturating(scores, log_scales)
        if start + GROUP_SIZE > tile.min_position:
            scores = _mask_future(tile, start, scores, _MIN_SCORE)
            scaled_scores = _mask_future(tile, start, scaled_scores, _MIN_SCORE)
        maxima, scaled_maxima = select_max(maxima, scores), select_max(scaled_maxima, scaled_scores)
    return reduce_max(maxima), reduce_max(scaled_maxima)


@inline_kernel
def _sum_values(tile: AttentionTile, head_dim: int, maxima: Tile, scaled_maxima: Tile) -> Tile:
    stored_scores, weight_bytes, value_sums = tile.scores, tile.weight_bytes, tile.value_sums
    zero_elements(value_sums, WEIGHT_ROWS * head_dim)
    totals = fill_tile(np.int32(0), TILE_QUERIES, LANES)
    for block_start in range(0, tile.max_position + 1, BLOCK_SIZE):
        length = min(BLOCK_SIZE, tile.max_position + 1 - block_start)
        for offset in range(0, length, GROUP_SIZE):
            start = block_start + offset
            scores = load_tile(stored_scores, GROUP_SIZE, TILE_QUERIES, GROUP_SIZE)
            log_scales = load_vector(stored_scores + TILE_QUERIES * GROUP_SIZE, GROUP_SIZE)
            stored_scores += SCORE_ROWS * GROUP_SIZE
            weights = look_up_weights(maxima - scores)
            scaled_weights = look_up_weights(scaled_maxima - add_saturating(scores, log_scales))
            if start + GROUP_SIZE > tile.min_position:
                weights = _mask_future(tile, start, weights, np.int16(0))
                scaled_weights = _mask_future(tile, start, scaled_weights, np.int16(0))
            totals += sum_lane_pairs(weights)
            store_tile(
                weight_bytes + offset * WEIGHT_ROWS,
                2 * GROUP_SIZE,
                deinterleave_lanes(view_lanes(scaled_weights, np.uint8)),
            )
        values = cast_pointer(tile.blocks[block_start // BLOCK_SIZE], np.uint8) + get_value_offset(
            head_dim, block_start
        )
        upcoming = cast_pointer(
            tile.blocks[block_start // BLOCK_SIZE + 1], np.uint8
        ) + get_value_offset(head_dim, block_start)
        for channel in range(0, head_dim, VALUE_LANES):
            sums = load_tile(value_sums + channel, head_dim, WEIGHT_ROWS, VALUE_LANES)
            for offset in range(0, length, GROUP_SIZE):
                words = cast_pointer(weight_bytes + offset * WEIGHT_ROWS, np.uint32)
                for word in range(GROUP_SIZE // 4):
                    index = offset * head_dim + channel * GROUP_SIZE + word * 64
                    prefetch_bytes(upcoming + index, 64)
                    sums = add_byte_products(
                        sums,
                        load_tile(words + word, GROUP_SIZE // 4, WEIGHT_ROWS, 1),
                        load_vector(cast_pointer(values + index, np.int32), VALUE_LANES),
                    )
            store_tile(value_sums + channel, head_dim, sums)
    return reduce_sum(totals)


@inline_kernel
def _write_outputs(tile: AttentionTile, head_dim: int, log_scales: Tile, totals: Tile) -> None:
    """Combine the sums of low and high weight bytes, and divide by the softmax denominators."""
    store_tile(tile.offsets, 1, log_scales)
    for query in range(TILE_QUERIES):
        store_vector(tile.outputs + query, decode_log_scale(tile.offsets[query]))
    factors = load_tile(tile.outputs, 1, TILE_QUERIES, 1) / convert_lanes(totals, np.float32)
    for channel in range(0, head_dim, LANES):
        low = load_tile(tile.value_sums + channel, 2 * head_dim, TILE_QUERIES, LANES)
        high = load_tile(tile.value_sums + (head_dim + channel), 2 * head_dim, TILE_QUERIES, LANES)
        sums = convert_lanes(low, np.int64) + (convert_lanes(high, np.int64) << 8)
        store_tile(tile.outputs + channel, head_dim, convert_lanes(sums, np.float32) * factors)


@kernel
def attend_tile(tile: AttentionTile, head_dim: int) -> None:
    maxima, scaled_maxima = _score_keys(tile, head_dim)
    totals = _sum_values(tile, head_dim, maxima, scaled_maxima)
    _write_outputs(tile, head_dim, convert_lanes(scaled_maxima - maxima, np.int32), totals)
