"""The second attention pass: 15-bit softmax weights and the weighted sum of the values."""

import numpy as np

from stickymoe.kernels.attention_tile import PREFETCH_GROUPS, SCORE_ROWS, TILE_QUERIES, mask_future
from stickymoe.kernels.kv_blocks import decode_log_scale
from stickymoe.kernels.kv_layout import GROUP_SIZE, VALUE_LANES, VALUE_PAIR_BYTES
from stickymoe.kernels.lowering import add_int16_pairs, add_int16_products, look_up_weights
from stickymoe.kernels.structs import AttentionTile
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import add_saturating, convert_lanes, reduce_sum, view_lanes
from stickymoe.kernels.tile_memory import (
    fill_tile,
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import zero_elements
from stickymoe.native.pointer import Pointer, cast_pointer

# Sums are int32 within a chunk, where 256 * 32767 * 127 < 2**31, and int64 across chunks.
CHUNK_GROUPS = 8

_GROUP_PAIRS = GROUP_SIZE // 2
_STEP_PAIRS = 4
# Values are read at descending addresses.
_STEP_OFFSET = -_STEP_PAIRS * VALUE_PAIR_BYTES


@inline_kernel
def _store_weights(
    tile: AttentionTile, start_group: int, end_group: int, denominators: Tile
) -> Tile:
    """Fill `tile.weights` for one chunk, and return the updated `denominators`."""
    maxima = load_tile(tile.maxima, 1, TILE_QUERIES, 1)
    scaled_maxima = load_tile(tile.scaled_maxima, 1, TILE_QUERIES, 1)
    source, target = tile.scores + start_group * SCORE_ROWS * GROUP_SIZE, tile.weights
    for group in range(start_group, end_group):
        scores = load_tile(source, GROUP_SIZE, TILE_QUERIES, GROUP_SIZE)
        log_scales = load_vector(source + TILE_QUERIES * GROUP_SIZE, GROUP_SIZE)
        weights = look_up_weights(maxima - scores)
        scaled_weights = look_up_weights(scaled_maxima - add_saturating(scores, log_scales))
        if group >= tile.first_masked_group:
            weights = mask_future(tile, group, weights, np.int16(0))
            scaled_weights = mask_future(tile, group, scaled_weights, np.int16(0))
        denominators = add_int16_pairs(denominators, view_lanes(weights, np.int32))
        store_tile(target, GROUP_SIZE, scaled_weights)
        source, target = source + SCORE_ROWS * GROUP_SIZE, target + TILE_QUERIES * GROUP_SIZE
    return denominators


@inline_kernel
def _add_step(
    sums: Tile, weights: Pointer[np.int32], values_end: int, upcoming_end: int, step: int
) -> Tile:
    """Add the weighted values of `_STEP_PAIRS` pairs of positions to `sums`."""
    prefetch_bytes(cast_pointer(upcoming_end + step * _STEP_OFFSET, np.int8), _STEP_OFFSET)
    first_pair = cast_pointer(values_end + step * _STEP_OFFSET - VALUE_PAIR_BYTES, np.int8)
    pairs = load_tile(first_pair, -VALUE_PAIR_BYTES, _STEP_PAIRS, VALUE_PAIR_BYTES)
    words = view_lanes(convert_lanes(pairs, np.int16), np.int32)
    return add_int16_products(sums, weights + step * _STEP_PAIRS, _GROUP_PAIRS, words)


@inline_kernel
def _add_values(tile: AttentionTile, head_dim: int, start_group: int, end_group: int) -> None:
    """Add the products of `tile.weights` and one chunk of values to `tile.numerators`."""
    groups = tile.groups + tile.group_count
    for channel in range(0, head_dim, VALUE_LANES):
        weights, end_offset = (
            cast_pointer(tile.weights, np.int32),
            (head_dim - channel) * GROUP_SIZE,
        )
        # Two sets of accumulators cover the latency of the dot product instruction.
        even_sums = odd_sums = fill_tile(np.int32(0), TILE_QUERIES, VALUE_LANES)
        for group in range(start_group, end_group):
            values_end = groups[group] + end_offset
            upcoming_end = groups[group + PREFETCH_GROUPS] + end_offset
            for step in range(0, _GROUP_PAIRS // _STEP_PAIRS, 2):
                even_sums = _add_step(even_sums, weights, values_end, upcoming_end, step)
                odd_sums = _add_step(odd_sums, weights, values_end, upcoming_end, step + 1)
            weights += TILE_QUERIES * _GROUP_PAIRS
        sums = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, VALUE_LANES)
        sums += convert_lanes(even_sums + odd_sums, np.int64)
        store_tile(tile.numerators + channel, head_dim, sums)


@kernel
def compute_outputs(tile: AttentionTile, head_dim: int) -> None:
    """Fill `tile.outputs` from the results of `compute_scores`."""
    zero_elements(tile.numerators, TILE_QUERIES * head_dim)
    denominators = fill_tile(np.int32(0), TILE_QUERIES, LANES)
    for start_group in range(0, tile.group_count, CHUNK_GROUPS):
        end_group = min(start_group + CHUNK_GROUPS, tile.group_count)
        denominators = _store_weights(tile, start_group, end_group, denominators)
        _add_values(tile, head_dim, start_group, end_group)
    for query in range(TILE_QUERIES):
        log_scale = tile.scaled_maxima[query] - tile.maxima[query]
        store_vector(tile.outputs + query, decode_log_scale(log_scale))
    scales = load_tile(tile.outputs, 1, TILE_QUERIES, 1)
    factors = scales / convert_lanes(reduce_sum(denominators), np.float32)
    for channel in range(0, head_dim, LANES):
        sums = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, LANES)
        store_tile(tile.outputs + channel, head_dim, convert_lanes(sums, np.float32) * factors)
