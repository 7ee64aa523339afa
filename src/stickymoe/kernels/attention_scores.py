"""The first attention pass: negated scores and their minima.

The specification's scores are int32, but int16 lanes halve the cost of the softmax. Saturating to
int16 is exact while a query's best score is within `_MAX_NARROW_SCORE`, because a saturated score
then has weight 0. Otherwise the pass is repeated with that score subtracted from each one.

Scores are negated so that they need no clamp: a conversion that overflows int32 gives the lowest
value, which is not narrow and so repeats the pass.
"""

import numpy as np

from stickymoe.kernels.attention_prefetch import advance_stream, prefetch_scores
from stickymoe.kernels.attention_tile import (
    MASKED_SCORE,
    READER_COUNT,
    READER_GROUPS,
    TILE_QUERIES,
    TILE_SCORES,
    get_block_head,
)
from stickymoe.kernels.factors import prepare_factors
from stickymoe.kernels.kv_blocks import get_key_group_bytes
from stickymoe.kernels.kv_layout import BLOCK_GROUPS, GROUP_SIZE
from stickymoe.kernels.lowering import add_byte_products, pack_to_int16, round_to_int32
from stickymoe.kernels.structs import AttentionTile, KvHead
from stickymoe.kernels.tile import Tile
from stickymoe.kernels.tile_math import (
    convert_lanes,
    reduce_min,
    select_lanes,
    select_max,
    select_min,
    subtract_saturating,
    view_lanes,
)
from stickymoe.kernels.tile_memory import (
    fill_tile,
    get_lane_indices,
    load_tile,
    load_vector,
    store_tile,
    store_vector,
)
from stickymoe.model.attention import SCORE_LIMIT
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer

_MAX_NARROW_SCORE = 2**14
_INT32_MAX = np.int32(2**31 - 1)

# One iteration of the inner loop covers the channels of the smallest head.
_STEP_CHANNELS = 16
_STEP_WORDS = _STEP_CHANNELS // 4


@inline_kernel
def _score_group(
    keys: Pointer[np.uint8], queries: Pointer[np.int32], head_dim: int, offsets: Tile, scales: Tile
) -> Tile:
    """Return the float32 scores of one group of keys, in the order of the key lanes."""
    key_words, word_count = cast_pointer(keys, np.uint32), head_dim // 4
    sums = fill_tile(offsets, TILE_QUERIES, GROUP_SIZE)
    for word in range(0, word_count, _STEP_WORDS):
        words = load_tile(key_words + word * GROUP_SIZE, GROUP_SIZE, _STEP_WORDS, GROUP_SIZE)
        sums = add_byte_products(sums, queries + word, word_count + 1, words)
    scale_bits = load_vector(cast_pointer(keys + GROUP_SIZE * head_dim, np.uint16), GROUP_SIZE)
    key_scales = view_lanes(convert_lanes(scale_bits, np.uint32) << 16, np.float32)
    return (convert_lanes(sums, np.float32) * key_scales) * scales


@inline_kernel
def _load_query_constants(tile: AttentionTile, head_dim: int) -> tuple[Tile, Tile]:
    """Return each query's accumulator offset and negated scale."""
    scales = cast_pointer(tile.queries + head_dim, np.float32)
    offsets = load_tile(tile.offsets, 1, TILE_QUERIES, 1)
    return offsets, 0 - load_tile(scales, head_dim // 4 + 1, TILE_QUERIES, 1)


@inline_kernel
def _get_last_readers(head: KvHead, group: int) -> Pointer[np.int16]:
    index = group - head.first_branch_group
    return (
        head.last_readers
        + (index if 0 <= index < READER_GROUPS else READER_GROUPS - 1) * GROUP_SIZE
    )


@inline_kernel
def _mask_scores(
    tile: AttentionTile,
    slots: Tile,
    last_readers: Pointer[np.int16],
    scores: Tile,
    fill: np.generic,
) -> Tile:
    """Replace the lanes of `scores` whose `slots` follow their query, or are of another branch."""
    query_slots = load_tile(tile.slots, 1, TILE_QUERIES, 1)
    scores = select_lanes(scores, query_slots <= load_vector(last_readers, GROUP_SIZE), fill)
    return select_lanes(scores, slots <= query_slots, fill)


@inline_kernel
def _round_scores(scores: Tile) -> Tile:
    return round_to_int32(select_max(select_min(scores, SCORE_LIMIT), -SCORE_LIMIT))


@inline_kernel
def _find_score_shifts(head: KvHead, tile: AttentionTile, head_dim: int) -> None:
    offsets, scales = _load_query_constants(tile, head_dim)
    lanes = get_lane_indices(np.int16, GROUP_SIZE)
    lane_slots = (lanes & 3) | (lanes >> 2 & 4) | (lanes << 1 & 24)  # Inverts `get_key_lane`.
    minima = fill_tile(_INT32_MAX, TILE_QUERIES, GROUP_SIZE)
    for group in range(tile.group_count):
        keys = get_block_head(head, group) + group % BLOCK_GROUPS * get_key_group_bytes(head_dim)
        scores = _round_scores(_score_group(keys, tile.factors, head_dim, offsets, scales))
        slots, readers = lane_slots + group * GROUP_SIZE, _get_last_readers(head, group)
        scores = _mask_scores(tile, slots, readers + READER_COUNT, scores, _INT32_MAX)
        minima = select_min(minima, scores)
    store_tile(tile.score_shifts, 1, reduce_min(minima))


@inline_kernel
def _store_scores(
    head: KvHead, tile: AttentionTile, head_dim: int, groups: range, is_shifted: bool
) -> None:
    target, queries, keys = tile.scores + groups.start * TILE_SCORES, tile.factors, head.pool
    log_target = head.log_scales + groups.start * GROUP_SIZE
    segment, credit = head.prefetcher.next_segment, head.prefetcher.credit
    cost = head.prefetcher.segment_cost
    step = 0 if is_shifted else head.prefetcher.key_step
    first_masked_group = tile.first_masked_group
    offsets, scales = _load_query_constants(tile, head_dim)
    minima = load_tile(tile.minima, GROUP_SIZE, TILE_QUERIES, GROUP_SIZE)
    scaled_minima = load_tile(tile.minima + TILE_SCORES, GROUP_SIZE, TILE_QUERIES, GROUP_SIZE)
    for group in groups:
        if group % BLOCK_GROUPS == 0:
            keys = get_block_head(head, group)
        prefetch_scores(target, log_target)
        segment, credit = advance_stream(segment, credit + step, cost)
        float_scores = _score_group(keys, queries, head_dim, offsets, scales)
        keys += get_key_group_bytes(head_dim)
        if is_shifted:
            shifts = load_tile(tile.score_shifts, 1, TILE_QUERIES, 1)
            float_scores = convert_lanes(_round_scores(float_scores) - shifts, np.float32)
        scores = pack_to_int16(float_scores)
        log_scales = load_vector(cast_pointer(keys, np.int16) + -GROUP_SIZE, GROUP_SIZE)
        if group >= first_masked_group:
            slots = get_lane_indices(np.int16, GROUP_SIZE) + group * GROUP_SIZE
            scores = _mask_scores(tile, slots, _get_last_readers(head, group), scores, MASKED_SCORE)
            log_scales = select_lanes(log_scales, slots <= head.last_slot, 0)
        store_tile(target, GROUP_SIZE, scores)
        store_vector(log_target, log_scales)
        target, log_target = target + TILE_SCORES, log_target + GROUP_SIZE
        minima = select_min(minima, scores)
        scaled_minima = select_min(scaled_minima, subtract_saturating(scores, log_scales))
    head.prefetcher.next_segment, head.prefetcher.credit = segment, credit
    store_tile(tile.minima, GROUP_SIZE, minima)
    store_tile(tile.minima + TILE_SCORES, GROUP_SIZE, scaled_minima)


@kernel
def start_scores(tile: AttentionTile, head_dim: int) -> None:
    scratch = tile.factor_scratch
    tile.factors = prepare_factors(tile.queries, head_dim, TILE_QUERIES, tile.offsets, scratch)
    for start in 0, TILE_SCORES:
        store_vector(tile.minima + start, fill_tile(MASKED_SCORE, 1, TILE_SCORES))


@kernel
def score_chunk(
    head: KvHead, tile: AttentionTile, head_dim: int, start_group: int, end_group: int
) -> None:
    """Extend `tile.scores` and `tile.minima`. Slots hidden from a query get `MASKED_SCORE`."""
    groups = range(start_group, min(end_group, tile.group_count))
    if head_dim == _STEP_CHANNELS:
        _store_scores(head, tile, _STEP_CHANNELS, groups, False)
    else:
        _store_scores(head, tile, head_dim, groups, False)


@kernel
def reduce_minima(tile: AttentionTile) -> bool:
    """Fill each row of `tile.minima` with its minimum. Return whether the scores are exact."""
    for start in range(0, 2 * TILE_SCORES, GROUP_SIZE):
        minimum = reduce_min(load_vector(tile.minima + start, GROUP_SIZE))
        store_vector(tile.minima + start, fill_tile(minimum, 1, GROUP_SIZE))
    magnitude = 0
    for start in range(0, TILE_SCORES, GROUP_SIZE):
        magnitude = max(magnitude, abs(int(np.int64(tile.minima[start]))))
    return magnitude <= _MAX_NARROW_SCORE


@kernel
def compute_shifted_scores(head: KvHead, tile: AttentionTile, head_dim: int) -> None:
    """Repeat the whole pass relative to each query's best score."""
    _find_score_shifts(head, tile, head_dim)
    start_scores(tile, head_dim)
    _store_scores(head, tile, head_dim, range(tile.group_count), True)
    reduce_minima(tile)
