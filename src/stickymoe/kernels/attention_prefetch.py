"""One software prefetch stream over all the KV that a call of `attend_rows` reads.

The stream is a list of segments of `SEGMENT_BYTES`, in the order in which the passes read them.
Every tile advances it by its share, so that memory and the vector units are busy at the same time.
See journal/decode-attention.md.
"""

import numpy as np

from stickymoe.kernels.attention_tile import TILE_SCORES
from stickymoe.kernels.kv_blocks import get_head_bytes, get_key_group_bytes
from stickymoe.kernels.kv_layout import (
    BLOCK_GROUPS,
    BLOCK_SIZE,
    GROUP_SIZE,
    VALUE_GROUP_BYTES,
    VALUE_LANES,
)
from stickymoe.kernels.structs import KvHead, Prefetcher
from stickymoe.kernels.tile_memory import (
    fill_tile,
    get_lane_indices,
    prefetch_bytes,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer, get_address

SEGMENT_BYTES = 256

# The stream is this far ahead of the loads: part of a chunk, plus the memory latency.
LEAD_SEGMENTS = 64
# A CPU may drop prefetches, so each is repeated this many segments later.
_REPEAT_SEGMENTS = 24
# Scores are usually in L2, so they need a shorter lead.
_SCORE_LEAD_GROUPS = 4
_TILE_SCORE_BYTES = 2 * TILE_SCORES

# What is read next: a KV head in block 0, the blocks to read, and their group count or 0.
Successor = tuple[Pointer[np.uint8], Pointer[np.int32], int]


@inline_kernel
def advance_stream(
    segment: Pointer[np.int64], credit: int, cost: int
) -> tuple[Pointer[np.int64], int]:
    """Prefetch the segments that are due. Return the new `next_segment` and `credit`."""
    while credit >= 0:
        prefetch_bytes(cast_pointer(segment[0], np.uint8), SEGMENT_BYTES)
        prefetch_bytes(cast_pointer(segment[-_REPEAT_SEGMENTS], np.uint8), SEGMENT_BYTES)
        segment, credit = segment + 1, credit - cost
    return segment, credit


@inline_kernel
def prefetch_scores(scores: Pointer[np.int16], log_scales: Pointer[np.int16]) -> None:
    """Prefetch a later group than the one at `scores` and `log_scales`."""
    prefetch_bytes(scores + _SCORE_LEAD_GROUPS * TILE_SCORES, _TILE_SCORE_BYTES)
    prefetch_bytes(log_scales + _SCORE_LEAD_GROUPS * GROUP_SIZE, 1)


@inline_kernel
def _append_segments(prefetcher: Prefetcher, address: int, stride: int, count: int) -> None:
    target = prefetcher.segments + prefetcher.segment_count
    for start in range(0, count, BLOCK_GROUPS):
        offsets = get_lane_indices(np.int64, BLOCK_GROUPS) * stride
        store_vector(target + start, offsets + (address + start * stride))
    prefetcher.segment_count += count


@kernel
def _list_head_segments(
    head: KvHead,
    head_dim: int,
    pool: Pointer[np.uint8],
    block_table: Pointer[np.int32],
    group_count: int,
) -> None:
    """Append one KV head of a sequence. `pool` is that head in block 0."""
    prefetcher, head_bytes = head.prefetcher, get_head_bytes(head_dim)
    address, stride = get_address(pool), SEGMENT_BYTES
    group_bytes = get_key_group_bytes(head_dim)
    for value_pass in range(-1, head_dim // VALUE_LANES):
        if value_pass >= 0:
            values_end = get_address(pool) + head_bytes - value_pass * BLOCK_SIZE * VALUE_LANES
            address = values_end - SEGMENT_BYTES
            stride, group_bytes = -SEGMENT_BYTES, VALUE_GROUP_BYTES
        for start in range(0, group_count, BLOCK_GROUPS):
            count = -(-min(BLOCK_GROUPS, group_count - start) * group_bytes // SEGMENT_BYTES)
            offset = block_table[start // BLOCK_GROUPS] * head.block_bytes
            _append_segments(prefetcher, address + offset, stride, count)
    # The stream may pass the end of the list by the lead.
    end = prefetcher.segments + prefetcher.segment_count
    store_vector(end, fill_tile(end[-1], 1, LEAD_SEGMENTS))


@inline_kernel
def start_stream(
    head: KvHead,
    head_dim: int,
    group_count: int,
    read_group_count: int,
    successor: Successor,
) -> None:
    """Pace the stream over `group_count` groups of `head`, while tiles read `read_group_count`.

    It skips the cached blocks, and ends in `successor`. Unless it was stopped, the previous stream
    has entered `head`.
    """
    prefetcher = head.prefetcher
    prefetcher.segment_count = 0
    group_count -= head.cached_block_count * BLOCK_GROUPS
    block_table = head.block_table + head.cached_block_count
    _list_head_segments(head, head_dim, head.pool, block_table, group_count)
    pool, block_table, next_count = successor
    if next_count:
        _list_head_segments(head, head_dim, pool, block_table, min(next_count, LEAD_SEGMENTS))
    if prefetcher.key_step == 0:
        for index in range(LEAD_SEGMENTS):
            prefetch_bytes(cast_pointer(prefetcher.segments[index], np.uint8), SEGMENT_BYTES)
    prefetcher.next_segment = prefetcher.segments + LEAD_SEGMENTS
    prefetcher.segment_cost = read_group_count * SEGMENT_BYTES
    prefetcher.credit = -prefetcher.segment_cost
    prefetcher.key_step = group_count * get_key_group_bytes(head_dim)
    prefetcher.value_step = group_count * VALUE_GROUP_BYTES


@inline_kernel
def stop_stream(prefetcher: Prefetcher) -> None:
    prefetcher.credit, prefetcher.key_step, prefetcher.value_step = -1, 0, 0
