"""The second attention pass: 15-bit softmax weights and the weighted sum of the values.

Each sweep over the sequence sums 16 channels. The first also converts scores to weights between
its products, so that the vector pipes that cannot multiply have work too.
"""

import numpy as np

from stickymoe.kernels.attention_prefetch import advance_stream
from stickymoe.kernels.attention_tile import (
    GROUP_SCORES,
    MASKED_SCORE,
    TILE_QUERIES,
    TILE_SCORES,
    get_block_head,
)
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
    SUM_LANES,
    add_weighted_values,
    encode_weights,
    reduce_value_sums,
)
from stickymoe.kernels.structs import AttentionTile, KvHead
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
_LEAD_GROUPS = 2
LEAD_SCORES = _LEAD_GROUPS * GROUP_SCORES


@inline_kernel
def _convert_scores(
    scores: Pointer[np.int16], minima: Pointer[np.int16], query: int, denominators: Tile
) -> Tile:
    """Replace one query's `scores` in a group with weights. Return its updated `denominators`."""
    log_scales = load_vector(scores + TILE_SCORES, GROUP_SIZE)
    scores, minima = scores + query * GROUP_SIZE, minima + query * GROUP_SIZE
    row, scaled_minimum = (
        load_vector(scores, GROUP_SIZE),
        load_vector(minima + TILE_SCORES, GROUP_SIZE),
    )
    scaled_weights = look_up_weights(subtract_saturating(row, log_scales) - scaled_minimum)
    weights = look_up_weights(row - load_vector(minima, GROUP_SIZE))
    store_vector(scores, encode_weights(scaled_weights))
    return add_int16_pairs(denominators, view_lanes(weights, np.int32))


@inline_kernel
def _add_quarter(
    sums: Tile,
    denominators: Tile,
    index: int,
    operands: tuple[Pointer[np.int16], Pointer[np.uint8], Pointer[np.int16], bool],
) -> tuple[Tile, Tile]:
    """Add a quarter of a group. The first sweep also converts query `index` of a later group."""
    weights, values_end, minima, is_first_sweep = operands
    if is_first_sweep:
        denominators = _convert_scores(weights + LEAD_SCORES, minima, index, denominators)
    return add_weighted_values(sums, weights, values_end, index), denominators


@inline_kernel
def _add_values(
    head: KvHead,
    tile: AttentionTile,
    head_dim: int,
    channel: int,
    groups: range,
    is_first_sweep: bool,
) -> None:
    segments, cursor = head.prefetcher.segments, head.prefetcher.cursor
    step, minima = head.prefetcher.value_step, tile.minima
    weights, values_end = tile.scores + groups.start * GROUP_SCORES, head.pool
    end_offset = get_head_bytes(head_dim) - channel * BLOCK_SIZE
    sums = fill_tile(np.int32(0), TILE_QUERIES, SUM_LANES)
    first = second = third = fourth = fill_tile(np.int32(0), 1, LANES)
    for group in groups:
        if group % BLOCK_GROUPS == 0:
            values_end = get_block_head(head, group) + end_offset
        cursor = advance_stream(segments, cursor, step, weights)
        operands = weights, values_end, minima, is_first_sweep
        sums, first = _add_quarter(sums, first, 0, operands)
        sums, second = _add_quarter(sums, second, 1, operands)
        sums, third = _add_quarter(sums, third, 2, operands)
        sums, fourth = _add_quarter(sums, fourth, 3, operands)
        weights, values_end = weights + GROUP_SCORES, values_end + -VALUE_GROUP_BYTES
    head.prefetcher.cursor = cursor
    numerators = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, VALUE_LANES)
    store_tile(tile.numerators + channel, head_dim, numerators + reduce_value_sums(sums))
    for query, denominators in enumerate((first, second, third, fourth)):
        totals = tile.denominators + query * LANES
        store_vector(totals, load_vector(totals, LANES) + denominators)


@kernel
def start_values(tile: AttentionTile, head_dim: int) -> None:
    """Start the first sweep's pipeline, and pad the scores for its end with weights of 0."""
    zero_elements(tile.numerators, TILE_QUERIES * head_dim)
    padding = tile.scores + tile.group_count * GROUP_SCORES
    for start in range(0, LEAD_SCORES, GROUP_SCORES):
        store_vector(padding + start, fill_tile(MASKED_SCORE, 1, TILE_SCORES))
        store_vector(padding + (start + TILE_SCORES), fill_tile(np.int16(0), 1, GROUP_SIZE))
    for query in range(TILE_QUERIES):
        denominators = fill_tile(np.int32(0), 1, LANES)
        for start in range(0, LEAD_SCORES, GROUP_SCORES):
            denominators = _convert_scores(tile.scores + start, tile.minima, query, denominators)
        store_vector(tile.denominators + query * LANES, denominators)


@kernel
def add_value_chunk(
    head: KvHead, tile: AttentionTile, head_dim: int, channel: int, start_group: int, end_group: int
) -> None:
    """Add 16 channels of up to `MAX_SUM_GROUPS` groups to `tile.numerators`."""
    groups = range(start_group, min(end_group, tile.group_count))
    if channel == 0:
        _add_values(head, tile, head_dim, channel, groups, True)
    else:
        _add_values(head, tile, head_dim, channel, groups, False)


@kernel
def write_outputs(tile: AttentionTile, head_dim: int, outputs: Pointer[np.float32]) -> None:
    """Write each query's row of `outputs`, which is indexed by `tile.output_indices`."""
    for query in range(TILE_QUERIES):
        minima = tile.minima + query * GROUP_SIZE
        total = reduce_sum(load_vector(tile.denominators + query * LANES, LANES))
        factor = decode_log_scale(minima[0] - minima[TILE_SCORES]) / convert_lanes(
            total, np.float32
        )
        output = outputs + tile.output_indices[query] * head_dim
        for channel in range(0, head_dim, LANES):
            sums = load_vector(tile.numerators + (query * head_dim + channel), LANES)
            store_vector(output + channel, convert_lanes(sums, np.float32) * factor)
