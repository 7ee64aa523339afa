"""Addressing and writing of the KV blocks that `kv_layout` describes.

A query row holds a quantized row for each query head, then a KV record for each KV head:
`head_dim` keys plus 128, `head_dim` values, the key scale and the value log scale.
"""

import numpy as np

from stickymoe.kernels.kv_layout import (
    BLOCK_SIZE,
    GROUP_SIZE,
    SCALE_BYTES_PER_POSITION,
    VALUE_LANES,
    VALUE_RUN,
)
from stickymoe.kernels.quantization import ZERO_POINT, compute_row_scale, round_row
from stickymoe.kernels.structs import Decoder, Row
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import get_scalar, view_lanes
from stickymoe.kernels.tile_memory import (
    CACHE_LINE_BYTES,
    fill_tile,
    load_tile,
    load_vector,
    prefetch_bytes,
    store_tile,
    store_vector,
)
from stickymoe.model.attention import VALUE_LOG_BIAS, VALUE_LOG_SHIFT
from stickymoe.model.tables import EXP2_FRACTIONS, LOG_FRACTION_BITS, LOG_STEPS
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer

_EXP2_FRACTION_BITS = EXP2_FRACTIONS.view(np.int32)
_RUN_BYTES = VALUE_RUN * VALUE_LANES
_GROUP_SCALE_BYTES = GROUP_SIZE * SCALE_BYTES_PER_POSITION
_LINE_CHANNELS = CACHE_LINE_BYTES // VALUE_RUN


@inline_kernel
def get_head_bytes(head_dim: int) -> int:
    """Return the size of one KV head of one block."""
    return BLOCK_SIZE * get_record_bytes(head_dim)


@inline_kernel
def get_key_group_bytes(head_dim: int) -> int:
    """Return the size of the keys and scales of one group."""
    return GROUP_SIZE * (head_dim + SCALE_BYTES_PER_POSITION)


@inline_kernel
def decode_log_scale(log_scale: int) -> Tile:
    """Return 2 ** (log_scale / 64) as a tile of one element."""
    mantissa_bits = _EXP2_FRACTION_BITS[log_scale % LOG_STEPS]
    bits = np.int32(mantissa_bits + ((log_scale >> LOG_FRACTION_BITS) << 23))
    return view_lanes(fill_tile(bits, 1, 1), np.float32)


@inline_kernel
def get_key_lane(position: int) -> int:
    """Return the lane of `position` among the keys of its group."""
    return position & 3 | (position & 4) << 2 | (position & 24) >> 1


@inline_kernel
def get_record_bytes(head_dim: int) -> int:
    """Return the size of one KV record."""
    return 2 * head_dim + SCALE_BYTES_PER_POSITION


@inline_kernel
def get_kv_records(decoder: Decoder, queries: Pointer[np.uint8], row: int) -> Pointer[np.uint8]:
    """Return the KV records of query row `row`, which take `decoder.kv_row_bytes`."""
    return queries + ((row + 1) * decoder.query_row_bytes - decoder.kv_row_bytes)


@inline_kernel
def quantize_kv(
    key: Pointer[np.float32], value: Pointer[np.float32], head_dim: int, record: Pointer[np.uint8]
) -> None:
    """Write the KV record of one head."""
    scales = cast_pointer(record + 2 * head_dim, np.int16)
    key_scale_bits = (view_lanes(compute_row_scale(key, head_dim), np.uint32) + 0xFFFF) >> 16
    scales[0] = get_scalar(key_scale_bits)
    round_row(key, head_dim, view_lanes(key_scale_bits << 16, np.float32), record)
    for start in range(0, head_dim, LANES):
        store_vector(record + start, load_vector(record + start, LANES) ^ ZERO_POINT)

    value_scale_bits = get_scalar(view_lanes(compute_row_scale(value, head_dim), np.int32))
    scales[1] = log_scale = (value_scale_bits >> VALUE_LOG_SHIFT) - VALUE_LOG_BIAS
    round_row(value, head_dim, decode_log_scale(log_scale), record + head_dim)


@inline_kernel
def get_slot(row: Row) -> int:
    """Return the index of the KV of `row` in its sequence's blocks."""
    return row.position + row.slot_offset


@inline_kernel
def _locate_position(
    decoder: Decoder, row: Row, head_kv: Pointer[np.uint8]
) -> tuple[Pointer[np.uint8], Pointer[np.uint8]]:
    """Return the key group of `row`, and the end of its run of the first 16 channels."""
    head_bytes, position = get_head_bytes(decoder.head_dim), get_slot(row) % BLOCK_SIZE
    block: int = row.block_table[get_slot(row) // BLOCK_SIZE]
    head = head_kv + block * decoder.num_key_value_heads * head_bytes
    keys = head + position // GROUP_SIZE * get_key_group_bytes(decoder.head_dim)
    return keys, head + (head_bytes - position // VALUE_RUN * _RUN_BYTES)


@kernel
def write_head_kv(
    decoder: Decoder,
    row: Row,
    records: Pointer[np.uint8],
    kv_head: int,
    head_kv: Pointer[np.uint8],
) -> None:
    """Copy one of `records` to the slot of `row` only. `head_kv` is the head in block 0."""
    head_dim, position = decoder.head_dim, get_slot(row)
    keys, values_end = _locate_position(decoder, row, head_kv)
    record, lane = records + kv_head * get_record_bytes(head_dim), get_key_lane(position)

    source, target = cast_pointer(record, np.uint32), cast_pointer(keys, np.uint32) + lane
    for word in range(0, head_dim // 4, 4):
        store_tile(target + word * GROUP_SIZE, GROUP_SIZE, load_tile(source + word, 1, 4, 1))
    scales = cast_pointer(keys + GROUP_SIZE * head_dim, np.int16)
    record_scales = cast_pointer(record + 2 * head_dim, np.int16)
    scales[lane], scales[GROUP_SIZE + position % GROUP_SIZE] = record_scales[0], record_scales[1]

    first_offset = position % VALUE_RUN - CACHE_LINE_BYTES
    for channel in range(0, head_dim, _LINE_CHANNELS):
        remainder = channel % VALUE_LANES
        offset = first_offset - (channel - remainder) * BLOCK_SIZE - remainder * VALUE_RUN
        values = load_tile(record + (head_dim + channel), 1, _LINE_CHANNELS, 1)
        store_tile(values_end + offset, VALUE_RUN, values)


@inline_kernel
def prefetch_head_kv(decoder: Decoder, row: Row, head_kv: Pointer[np.uint8]) -> None:
    """Prefetch the cache lines that `write_head_kv` modifies."""
    head_dim, (keys, values_end) = decoder.head_dim, _locate_position(decoder, row, head_kv)
    for channel in range(0, head_dim, 4):
        prefetch_bytes(keys + (channel * GROUP_SIZE + 4 * get_key_lane(get_slot(row))), 4)
    prefetch_bytes(keys + head_dim * GROUP_SIZE, _GROUP_SCALE_BYTES)
    for channel in range(0, head_dim, VALUE_LANES):
        prefetch_bytes(values_end + (-channel * BLOCK_SIZE - _RUN_BYTES), _RUN_BYTES)


@inline_kernel
def write_row_kv(
    decoder: Decoder, row: Row, records: Pointer[np.uint8], layer_kv: Pointer[np.uint8]
) -> None:
    """Copy the KV `records` of all heads to the slot of `row`."""
    for kv_head in range(decoder.num_key_value_heads):
        head_kv = layer_kv + kv_head * get_head_bytes(decoder.head_dim)
        write_head_kv(decoder, row, records, kv_head, head_kv)
