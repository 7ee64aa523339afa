"""The second attention pass: 15-bit softmax weights and the weighted sum of the values."""

import numpy as np

from stickymoe.kernels.attention_prefetch import prefetch_segments
from stickymoe.kernels.attention_tile import GROUP_SCORES, TILE_QUERIES, get_block_head
from stickymoe.kernels.kv_blocks import decode_log_scale, get_head_bytes
from stickymoe.kernels.kv_layout import (
    BLOCK_GROUPS,
    BLOCK_SIZE,
    GROUP_SIZE,
    VALUE_GROUP_BYTES,
    VALUE_LANES,
)
from stickymoe.kernels.lowering import add_int16_pairs, look_up_weights
from stickymoe.kernels.lowering_values import (
    MAX_SUM_GROUPS,
    SUM_LANES,
    add_weighted_values,
    encode_weights,
    reduce_value_sums,
)
from stickymoe.kernels.structs import AttentionTile
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import convert_lanes, reduce_sum, subtract_saturating, view_lanes
from stickymoe.kernels.tile_memory import (
    fill_tile,
    load_tile,
    load_vector,
    store_tile,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.libc import zero_elements
from stickymoe.native.pointer import Pointer

# Weights are computed this many groups before their use, which hides their latency.
WEIGHT_LEAD_GROUPS = 2


@inline_kernel
def _convert_scores(
    scores: Pointer[np.int16], minima: Tile, scaled_minima: Tile, denominators: Tile
) -> Tile:
    """Replace one group of `scores` with its weights, and return the updated `denominators`."""
    rows = load_tile(scores, GROUP_SIZE, TILE_QUERIES, GROUP_SIZE)
    log_scales = load_vector(scores + TILE_QUERIES * GROUP_SIZE, GROUP_SIZE)
    scaled_weights = look_up_weights(subtract_saturating(rows, log_scales) - scaled_minima)
    store_tile(scores, GROUP_SIZE, encode_weights(scaled_weights))
    return add_int16_pairs(denominators, view_lanes(look_up_weights(rows - minima), np.int32))


@inline_kernel
def _add_values(
    tile: AttentionTile, head_dim: int, channel: int, start_group: int, denominators: Tile
) -> Tile:
    """Add 16 channels of up to `MAX_SUM_GROUPS` groups to `tile.numerators`.

    The pass over channel 0 also computes the weights, on the pipes that do not multiply, and
    returns the updated `denominators`.
    """
    minima = load_tile(tile.minima, 1, TILE_QUERIES, 1)
    scaled_minima = load_tile(tile.scaled_minima, 1, TILE_QUERIES, 1)
    segments, cursor = tile.prefetcher.segments, tile.prefetcher.cursor
    step = tile.prefetcher.value_step
    convert_count = 0 if channel else tile.group_count - WEIGHT_LEAD_GROUPS
    weights, values_end = tile.scores + start_group * GROUP_SCORES, tile.head_kv
    sums = fill_tile(np.int32(0), TILE_QUERIES, SUM_LANES)
    for group in range(start_group, min(start_group + MAX_SUM_GROUPS, tile.group_count)):
        if group % BLOCK_GROUPS == 0:
            values_end = get_block_head(tile, group) + (
                get_head_bytes(head_dim) - channel * BLOCK_SIZE
            )
        cursor = prefetch_segments(segments, cursor, step)
        if group < convert_count:
            scores = weights + WEIGHT_LEAD_GROUPS * GROUP_SCORES
            denominators = _convert_scores(scores, minima, scaled_minima, denominators)
        sums = add_weighted_values(sums, weights, values_end)
        weights, values_end = weights + GROUP_SCORES, values_end + -VALUE_GROUP_BYTES
    tile.prefetcher.cursor = cursor
    numerators = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, VALUE_LANES)
    store_tile(tile.numerators + channel, head_dim, numerators + reduce_value_sums(sums))
    return denominators


@kernel
def compute_outputs(tile: AttentionTile, head_dim: int) -> None:
    """Fill `tile.outputs` from the results of `compute_scores`."""
    zero_elements(tile.numerators, TILE_QUERIES * head_dim)
    denominators = fill_tile(np.int32(0), TILE_QUERIES, LANES)
    minima = load_tile(tile.minima, 1, TILE_QUERIES, 1)
    scaled_minima = load_tile(tile.scaled_minima, 1, TILE_QUERIES, 1)
    for group in range(min(WEIGHT_LEAD_GROUPS, tile.group_count)):
        scores = tile.scores + group * GROUP_SCORES
        denominators = _convert_scores(scores, minima, scaled_minima, denominators)
    for channel in range(0, head_dim, VALUE_LANES):
        for start_group in range(0, tile.group_count, MAX_SUM_GROUPS):
            denominators = _add_values(tile, head_dim, channel, start_group, denominators)
    for query in range(TILE_QUERIES):
        log_scale = tile.minima[query] - tile.scaled_minima[query]
        store_vector(tile.outputs + query, decode_log_scale(log_scale))
    scales = load_tile(tile.outputs, 1, TILE_QUERIES, 1)
    factors = scales / convert_lanes(reduce_sum(denominators), np.float32)
    for channel in range(0, head_dim, LANES):
        sums = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, LANES)
        store_tile(tile.outputs + channel, head_dim, convert_lanes(sums, np.float32) * factors)
