"""The first attention pass: scores and their maxima.

The specification's scores are int32, but int16 lanes halve the cost of the softmax. Saturating to
int16 is exact while a query's maximum is within `_MAX_NARROW_SCORE`, because a saturated score
then has weight 0. Otherwise the pass is repeated with that maximum subtracted from each score.
"""

import numpy as np

from stickymoe.kernels.attention_tile import PREFETCH_GROUPS, SCORE_ROWS, TILE_QUERIES, mask_future
from stickymoe.kernels.kv_layout import GROUP_SIZE, SCALE_BYTES_PER_POSITION
from stickymoe.kernels.lowering import add_byte_products, round_to_int16, round_to_int32
from stickymoe.kernels.quantization import compute_row_offsets
from stickymoe.kernels.structs import AttentionTile
from stickymoe.kernels.tile import Tile
from stickymoe.kernels.tile_math import (
    add_saturating,
    convert_lanes,
    reduce_max,
    select_max,
    select_min,
    view_lanes,
)
from stickymoe.kernels.tile_memory import (
    fill_tile,
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.model.attention import SCORE_LIMIT
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer

_MAX_NARROW_SCORE = 2**14
_INT16_MIN = np.int16(-(2**15))
_INT32_MIN = np.int32(-(2**31))

# One iteration of the inner loop covers 16 channels, the smallest head.
_STEP_WORDS = 4
_STEP_BYTES = 4 * _STEP_WORDS * GROUP_SIZE
_GROUP_SCALE_BYTES = SCALE_BYTES_PER_POSITION * GROUP_SIZE


@inline_kernel
def _score_group(
    tile: AttentionTile, head_dim: int, group: int, offsets: Tile
) -> tuple[Tile, Tile]:
    """Return the float32 scores of one group, and its value log scales."""
    keys = cast_pointer(tile.groups[group], np.uint32)
    upcoming = cast_pointer(tile.groups[group + PREFETCH_GROUPS], np.uint8)
    queries, word_count = cast_pointer(tile.queries, np.int32), head_dim // 4
    sums = fill_tile(offsets, TILE_QUERIES, GROUP_SIZE)
    for word in range(0, word_count, _STEP_WORDS):
        prefetch_bytes(upcoming, _STEP_BYTES)
        key_words = load_tile(keys, GROUP_SIZE, _STEP_WORDS, GROUP_SIZE)
        sums = add_byte_products(sums, queries + word, word_count + 1, key_words)
        keys, upcoming = keys + _STEP_WORDS * GROUP_SIZE, upcoming + _STEP_BYTES
    prefetch_bytes(upcoming, _GROUP_SCALE_BYTES)
    scale_bits = load_vector(cast_pointer(keys, np.uint16), GROUP_SIZE)
    key_scales = view_lanes(convert_lanes(scale_bits, np.uint32) << 16, np.float32)
    query_scales = load_tile(queries + word_count, word_count + 1, TILE_QUERIES, 1)
    scores = (convert_lanes(sums, np.float32) * key_scales) * view_lanes(query_scales, np.float32)
    return scores, load_vector(cast_pointer(keys, np.int16) + GROUP_SIZE, GROUP_SIZE)


@inline_kernel
def _round_scores(scores: Tile) -> Tile:
    return round_to_int32(select_max(select_min(scores, SCORE_LIMIT), -SCORE_LIMIT))


@inline_kernel
def _find_score_shifts(tile: AttentionTile, head_dim: int, offsets: Tile) -> None:
    maxima = fill_tile(_INT32_MIN, TILE_QUERIES, GROUP_SIZE)
    for group in range(tile.group_count):
        scores = _round_scores(_score_group(tile, head_dim, group, offsets)[0])
        maxima = select_max(maxima, mask_future(tile, group, scores, _INT32_MIN))
    store_tile(tile.score_shifts, 1, reduce_max(maxima))


@inline_kernel
def _store_scores(tile: AttentionTile, head_dim: int, offsets: Tile, is_shifted: bool) -> None:
    target, first_masked_group = tile.scores, tile.first_masked_group
    maxima = scaled_maxima = fill_tile(_INT16_MIN, TILE_QUERIES, GROUP_SIZE)
    for group in range(tile.group_count):
        float_scores, log_scales = _score_group(tile, head_dim, group, offsets)
        if is_shifted:
            shifts = load_tile(tile.score_shifts, 1, TILE_QUERIES, 1)
            float_scores = convert_lanes(_round_scores(float_scores) - shifts, np.float32)
        scores = round_to_int16(float_scores)
        store_tile(target, GROUP_SIZE, scores)
        store_vector(target + TILE_QUERIES * GROUP_SIZE, log_scales)
        target += SCORE_ROWS * GROUP_SIZE
        scaled_scores = add_saturating(scores, log_scales)
        if group >= first_masked_group:
            scores = mask_future(tile, group, scores, _INT16_MIN)
            scaled_scores = mask_future(tile, group, scaled_scores, _INT16_MIN)
        maxima, scaled_maxima = select_max(maxima, scores), select_max(scaled_maxima, scaled_scores)
    store_tile(tile.maxima, 1, reduce_max(maxima))
    store_tile(tile.scaled_maxima, 1, reduce_max(scaled_maxima))


@inline_kernel
def _are_narrow(maxima: Pointer[np.int16]) -> bool:
    magnitude = 0
    for query in range(TILE_QUERIES):
        magnitude = max(magnitude, abs(int(np.int64(maxima[query]))))
    return magnitude <= _MAX_NARROW_SCORE


@kernel
def compute_scores(tile: AttentionTile, head_dim: int) -> None:
    """Fill `tile.scores`, `tile.maxima` and `tile.scaled_maxima`."""
    compute_row_offsets(tile.queries, head_dim, TILE_QUERIES, tile.offsets)
    offsets = load_tile(tile.offsets, 1, TILE_QUERIES, 1)
    for is_shifted in (False, True):
        _store_scores(tile, head_dim, offsets, is_shifted)
        if _are_narrow(tile.maxima):
            return
        _find_score_shifts(tile, head_dim, offsets)
