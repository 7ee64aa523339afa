"""Addressing and writing of the KV blocks that `kv_layout` describes."""

import numpy as np

from stickymoe.kernels.kv_layout import (
    BLOCK_SIZE,
    GROUP_SIZE,
    SCALE_BYTES_PER_POSITION,
    VALUE_LANES,
)
from stickymoe.kernels.quantization import ZERO_POINT, compute_row_scale, round_row
from stickymoe.kernels.tile import Tile
from stickymoe.kernels.tile_math import get_scalar, view_lanes
from stickymoe.kernels.tile_memory import fill_tile, load_tile, store_tile
from stickymoe.model.attention import VALUE_LOG_BIAS, VALUE_LOG_SHIFT
from stickymoe.model.tables import EXP2_FRACTIONS, LOG_FRACTION_BITS, LOG_STEPS
from stickymoe.native.compiler import inline_kernel
from stickymoe.native.pointer import Pointer, cast_pointer

_EXP2_FRACTION_BITS = EXP2_FRACTIONS.view(np.int32)
_ZERO_POINT_WORD = ZERO_POINT * 0x01010101


@inline_kernel
def get_head_bytes(head_dim: int) -> int:
    """Return the size of one KV head of one block."""
    return BLOCK_SIZE * (2 * head_dim + SCALE_BYTES_PER_POSITION)


@inline_kernel
def get_key_offset(head_dim: int, group_start: int) -> int:
    """Return the offset, within a head of a block, of the keys from position `group_start`."""
    return group_start % BLOCK_SIZE * (head_dim + SCALE_BYTES_PER_POSITION)


@inline_kernel
def get_value_offset(head_dim: int, group_start: int) -> int:
    """Return the offset, within a head of a block, of the values from position `group_start`."""
    return BLOCK_SIZE * (head_dim + SCALE_BYTES_PER_POSITION) + group_start % BLOCK_SIZE * head_dim


@inline_kernel
def decode_log_scale(log_scale: int) -> Tile:
    """Return 2 ** (log_scale / 64) as a tile of one element."""
    mantissa_bits = _EXP2_FRACTION_BITS[log_scale % LOG_STEPS]
    bits = np.int32(mantissa_bits + ((log_scale >> LOG_FRACTION_BITS) << 23))
    return view_lanes(fill_tile(bits, 1, 1), np.float32)


@inline_kernel
def write_key(
    head: Pointer[np.uint8],
    head_dim: int,
    position: int,
    key: Pointer[np.float32],
    scratch: Pointer[np.uint8],
) -> None:
    lane = position % GROUP_SIZE
    group = head + get_key_offset(head_dim, position - lane)
    scale_bits = (view_lanes(compute_row_scale(key, head_dim), np.uint32) + 0xFFFF) >> 16
    cast_pointer(group + GROUP_SIZE * head_dim, np.uint16)[lane] = get_scalar(scale_bits)
    round_row(key, head_dim, view_lanes(scale_bits << 16, np.float32), scratch)
    source, target = cast_pointer(scratch, np.uint32), cast_pointer(group, np.uint32) + lane
    for word in range(head_dim // 4):
        target[word * GROUP_SIZE] = source[word] ^ _ZERO_POINT_WORD


@inline_kernel
def write_value(
    head: Pointer[np.uint8],
    head_dim: int,
    position: int,
    value: Pointer[np.float32],
    scratch: Pointer[np.uint8],
) -> None:
    lane = position % GROUP_SIZE
    scale_bits = get_scalar(view_lanes(compute_row_scale(value, head_dim), np.int32))
    log_scale = (scale_bits >> VALUE_LOG_SHIFT) - VALUE_LOG_BIAS
    scales = head + (get_key_offset(head_dim, position - lane) + GROUP_SIZE * head_dim)
    cast_pointer(scales, np.int16)[GROUP_SIZE + lane] = log_scale
    round_row(value, head_dim, decode_log_scale(log_scale), scratch)
    group = head + get_value_offset(head_dim, position - lane)
    target = group + (lane // 4 * 4 * VALUE_LANES + lane % 4)
    for start in range(0, head_dim, VALUE_LANES):
        store_tile(target + start * GROUP_SIZE, 4, load_tile(scratch + start, 1, VALUE_LANES, 1))
