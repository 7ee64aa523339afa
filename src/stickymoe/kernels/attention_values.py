"""The second attention pass: 15-bit softmax weights and the weighted sum of the values.

Each sweep over the sequence sums 16 channels. The first also converts scores to weights between
its products, so that the vector pipes that cannot multiply have work too.
"""

import numpy as np

from stickymoe.kernels.attention_prefetch import advance_stream, prefetch_scores
from stickymoe.kernels.attention_tile import (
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
    MAX_SUM_GROUPS,
    SUM_LANES,
    add_weighted_values,
    encode_weights,
    reduce_value_sums,
)
from stickymoe.kernels.structs import AttentionTile, KvHead
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import convert_lanes, reduce_sum, view_lanes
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
LEAD_GROUPS = 2

# With one sweep, weights are used once. They then cycle through this many groups at the start of
# `tile.scores`, which stay in L1, so that the other scores are not written back to L2 again.
_RING_GROUPS = 4


@inline_kernel
def _convert_scores(
    scores: Pointer[np.int16],
    log_scales: Tile,
    minima: Pointer[np.int16],
    weights: Pointer[np.int16],
    query: int,
    denominators: Tile,
) -> Tile:
    """Write the `weights` of one query's `scores` in a group. Return its updated `denominators`."""
    start = query * GROUP_SIZE
    row = load_vector(scores + start, GROUP_SIZE)
    # The subtractions may wrap, because a distance is unsigned and below 2**16.
    distances = row - load_vector(minima + start, GROUP_SIZE)
    scaled_distances = (row - log_scales) - load_vector(minima + (TILE_SCORES + start), GROUP_SIZE)
    store_vector(weights + start, encode_weights(look_up_weights(scaled_distances)))
    return add_int16_pairs(denominators, view_lanes(look_up_weights(distances), np.int32))


@inline_kernel
def _add_quarter(
    sums: Tile,
    denominators: Tile,
    index: int,
    operands: tuple[Pointer[np.int16], Pointer[np.uint8], bool],
    later_group: tuple[Pointer[np.int16], Tile, Pointer[np.int16], Pointer[np.int16]],
) -> tuple[Tile, Tile]:
    """Add a quarter of a group. The first sweep also converts query `index` of `later_group`."""
    weights, values_end, is_first_sweep = operands
    if is_first_sweep:
        denominators = _convert_scores(*later_group, index, denominators)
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
    segment, credit = head.prefetcher.next_segment, head.prefetcher.credit
    cost = head.prefetcher.segment_cost
    step, minima, weights = head.prefetcher.value_step, tile.minima, tile.scores
    ring_mask = _RING_GROUPS - 1 if head_dim == VALUE_LANES else -1
    scores = tile.scores + (groups.start + LEAD_GROUPS) * TILE_SCORES
    log_scales = head.log_scales + (groups.start + LEAD_GROUPS) * GROUP_SIZE
    values_end, end_offset = head.pool, get_head_bytes(head_dim) - channel * BLOCK_SIZE
    sums = fill_tile(np.int32(0), TILE_QUERIES, SUM_LANES)
    if groups.start % MAX_SUM_GROUPS:
        sums = load_tile(tile.partial_sums, SUM_LANES, TILE_QUERIES, SUM_LANES)
    first = second = third = fourth = fill_tile(np.int32(0), 1, LANES)
    for group in groups:
        if group % BLOCK_GROUPS == 0:
            values_end = get_block_head(head, group) + end_offset
        prefetch_scores(scores, log_scales)
        segment, credit = advance_stream(segment, credit + step, cost)
        operands = weights + (group & ring_mask) * TILE_SCORES, values_end, is_first_sweep
        later_weights = weights + (group + LEAD_GROUPS & ring_mask) * TILE_SCORES
        later_group = scores, load_vector(log_scales, GROUP_SIZE), minima, later_weights
        sums, first = _add_quarter(sums, first, 0, operands, later_group)
        sums, second = _add_quarter(sums, second, 1, operands, later_group)
        sums, third = _add_quarter(sums, third, 2, operands, later_group)
        sums, fourth = _add_quarter(sums, fourth, 3, operands, later_group)
        scores, log_scales = scores + TILE_SCORES, log_scales + GROUP_SIZE
        values_end += -VALUE_GROUP_BYTES
    head.prefetcher.next_segment, head.prefetcher.credit = segment, credit
    if groups.stop % MAX_SUM_GROUPS and groups.stop < tile.group_count:
        store_tile(tile.partial_sums, SUM_LANES, sums)
    else:
        numerators = load_tile(tile.numerators + channel, head_dim, TILE_QUERIES, VALUE_LANES)
        store_tile(tile.numerators + channel, head_dim, numerators + reduce_value_sums(sums))
    for query, denominators in enumerate((first, second, third, fourth)):
        target = tile.denominators + query * LANES
        store_vector(target, load_vector(target, LANES) + denominators)


@kernel
def start_values(head: KvHead, tile: AttentionTile, head_dim: int) -> None:
    """Start the first sweep's pipeline, and pad the scores for its end with weights of 0."""
    zero_elements(tile.numerators, TILE_QUERIES * head_dim)
    padding = tile.scores + tile.group_count * TILE_SCORES
    store_tile(padding, TILE_SCORES, fill_tile(MASKED_SCORE, LEAD_GROUPS, TILE_SCORES))
    for query in range(TILE_QUERIES):
        sums = fill_tile(np.int32(0), 1, LANES)
        for group in range(LEAD_GROUPS):
            scores = tile.scores + group * TILE_SCORES
            log_scales = load_vector(head.log_scales + group * GROUP_SIZE, GROUP_SIZE)
            sums = _convert_scores(scores, log_scales, tile.minima, scores, query, sums)
        store_vector(tile.denominators + query * LANES, sums)


@kernel
def add_value_chunk(
    head: KvHead, tile: AttentionTile, head_dim: int, channel: int, start_group: int, end_group: int
) -> None:
    """Add 16 channels of a chunk, whose size divides `MAX_SUM_GROUPS`."""
    if start_group >= tile.group_count:
        return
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
