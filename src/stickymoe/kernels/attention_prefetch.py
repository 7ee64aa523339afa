"""One software prefetch stream over all the KV that a call of `attend_rows` reads.

Only the first tile of a KV head reads it from memory. The stream is therefore paced over all tiles:
it stays ahead of each first tile, and later tiles advance it into the next head, so that memory
and the vector units are busy at the same time. See journal/decode-attention.md.

The stream is a list of segments of `SEGMENT_BYTES`, in the order in which the passes read them.
"""

import numpy as np

from stickymoe.kernels.kv_blocks import get_head_bytes, get_key_group_bytes
from stickymoe.kernels.kv_layout import BLOCK_GROUPS, BLOCK_SIZE, VALUE_GROUP_BYTES, VALUE_LANES
from stickymoe.kernels.structs import Decoder, Prefetcher
from stickymoe.kernels.tile_memory import (
    CACHE_LINE_BYTES,
    fill_tile,
    get_lane_indices,
    prefetch_bytes,
    store_vector,
)
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer, get_address

SEGMENT_BYTES = VALUE_GROUP_BYTES

# The stream is at least this far ahead of the loads, which covers the memory latency.
MIN_LEAD_SEGMENTS = 32
# A CPU may drop prefetches, so each is repeated this many segments later.
_REPEAT_SEGMENTS = 16
# The stream is at most this far into the next head, so that the L2 cache keeps what it fetched.
_MAX_LEAD_SEGMENTS = 384

_FRACTION_BITS = 16
_DESCENDING_FLAG = 1


@inline_kernel
def count_segments(head_dim: int, group_count: int) -> int:
    """Return the number of segments in `group_count` groups of one KV head."""
    return -(-group_count * (get_head_bytes(head_dim) // BLOCK_GROUPS) // SEGMENT_BYTES)


@inline_kernel
def _prefetch_segment(address: int) -> None:
    stride = -CACHE_LINE_BYTES if address & _DESCENDING_FLAG else CACHE_LINE_BYTES
    for line in range(SEGMENT_BYTES // CACHE_LINE_BYTES):
        prefetch_bytes(cast_pointer(address + line * stride, np.uint8), CACHE_LINE_BYTES)


@inline_kernel
def prefetch_segments(segments: Pointer[np.int64], cursor: int, step: int) -> int:
    """Prefetch the segments that end within `step` of `cursor`, and return the new cursor."""
    index = cursor >> _FRACTION_BITS
    cursor += step
    while index < cursor >> _FRACTION_BITS:
        _prefetch_segment(segments[index])
        _prefetch_segment(segments[max(index - _REPEAT_SEGMENTS, 0)])
        index += 1
    return cursor


@inline_kernel
def _append_segments(prefetcher: Prefetcher, address: int, stride: int, count: int) -> None:
    target = prefetcher.segments + prefetcher.listed_count
    for start in range(0, count, BLOCK_GROUPS):
        offsets = get_lane_indices(np.int64, BLOCK_GROUPS) * stride
        store_vector(target + start, offsets + (address + start * stride))
    prefetcher.listed_count += count


@kernel
def list_head_segments(
    decoder: Decoder,
    prefetcher: Prefetcher,
    head_kv: Pointer[np.uint8],
    block_table: Pointer[np.int32],
    group_count: int,
) -> None:
    """Append one KV head of a sequence. `head_kv` is that head in block 0 of the pool."""
    head_dim, head_bytes = decoder.head_dim, get_head_bytes(decoder.head_dim)
    block_bytes = decoder.num_key_value_heads * head_bytes
    address, stride = get_address(head_kv) & ~_DESCENDING_FLAG, SEGMENT_BYTES
    group_bytes = get_key_group_bytes(head_dim)
    for value_pass in range(-1, head_dim // VALUE_LANES):
        if value_pass >= 0:
            values_end = get_address(head_kv) + head_bytes - value_pass * BLOCK_SIZE * VALUE_LANES
            address = (values_end - CACHE_LINE_BYTES) | _DESCENDING_FLAG
            stride, group_bytes = -SEGMENT_BYTES, VALUE_GROUP_BYTES
        for start in range(0, group_count, BLOCK_GROUPS):
            count = -(-min(BLOCK_GROUPS, group_count - start) * group_bytes // SEGMENT_BYTES)
            offset = block_table[start // BLOCK_GROUPS] * block_bytes
            _append_segments(prefetcher, address + offset, stride, count)
    # The cursor may pass the end of the list by the minimum lead.
    end = prefetcher.segments + prefetcher.listed_count
    store_vector(end, fill_tile(end[-1], 1, MIN_LEAD_SEGMENTS))


@inline_kernel
def reset_prefetcher(prefetcher: Prefetcher, segment_count: int, read_count: int) -> None:
    """Plan to fetch `segment_count` segments while tiles read `read_count` segments."""
    prefetcher.remaining_count, prefetcher.remaining_read_count = segment_count, read_count
    prefetcher.cursor = prefetcher.listed_count = 0


@inline_kernel
def drop_head_segments(prefetcher: Prefetcher, head_count: int) -> None:
    """Empty the list, and make the cursor relative to the head after the first `head_count`."""
    prefetcher.cursor = max(prefetcher.cursor - (head_count << _FRACTION_BITS), 0)
    prefetcher.remaining_count -= head_count
    prefetcher.listed_count = 0


@inline_kernel
def pace_prefetcher(
    prefetcher: Prefetcher, head_dim: int, head_count: int, group_count: int
) -> None:
    """Set the steps of a tile over `group_count` groups of a head with `head_count` segments."""
    if prefetcher.cursor == 0:
        lead = min(MIN_LEAD_SEGMENTS, prefetcher.listed_count) << _FRACTION_BITS
        prefetcher.cursor = prefetch_segments(prefetcher.segments, prefetcher.cursor, lead)
    cursor = prefetcher.cursor
    remaining = (prefetcher.remaining_count << _FRACTION_BITS) - cursor
    end = cursor + int(remaining * (head_count / max(prefetcher.remaining_read_count, head_count)))
    end = min(end, min(head_count + _MAX_LEAD_SEGMENTS, prefetcher.listed_count) << _FRACTION_BITS)
    end = max(end, (head_count + MIN_LEAD_SEGMENTS) << _FRACTION_BITS)
    prefetcher.remaining_read_count -= head_count
    step_per_byte = (end - cursor) / (group_count * (get_head_bytes(head_dim) // BLOCK_GROUPS))
    prefetcher.key_step = int(step_per_byte * get_key_group_bytes(head_dim))
    prefetcher.value_step = int(step_per_byte * VALUE_GROUP_BYTES)
