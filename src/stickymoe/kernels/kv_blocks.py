"""Addressing and writing of the KV blocks that `kv_layout` describes."""

import numpy as np

from stickymoe.kernels.kv_layout import (
    BLOCK_SIZE,
    GROUP_SIZE,
    SCALE_BYTES_PER_POSITION,
    VALUE_LANES,
    VALUE_PAIR_BYTES,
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
def write_position(
    head_kv: Pointer[np.uint8],
    head_dim: int,
    position: int,
    key: Pointer[np.float32],
    value: Pointer[np.float32],
    scratch: Pointer[np.uint8],
) -> None:
    """Quantize `key` and `value` into one KV head of a block. No other position is written."""
    group, lane = position % BLOCK_SIZE // GROUP_SIZE, position % GROUP_SIZE
    keys = head_kv + group * get_key_group_bytes(head_dim)
    scales = cast_pointer(keys + GROUP_SIZE * head_dim, np.int16) + lane

    key_scale_bits = (view_lanes(compute_row_scale(key, head_dim), np.uint32) + 0xFFFF) >> 16
    scales[0] = get_scalar(key_scale_bits)
    round_row(key, head_dim, view_lanes(key_scale_bits << 16, np.float32), scratch)
    source, target = cast_pointer(scratch, np.uint32), cast_pointer(keys, np.uint32) + lane
    for word in range(0, head_dim // 4, 4):
        words = load_tile(source + word, 1, 4, 1) ^ _ZERO_POINT_WORD
        store_tile(target + word * GROUP_SIZE, GROUP_SIZE, words)

    value_scale_bits = get_scalar(view_lanes(compute_row_scale(value, head_dim), np.int32))
    scales[GROUP_SIZE] = log_scale = (value_scale_bits >> VALUE_LOG_SHIFT) - VALUE_LOG_BIAS
    round_row(value, head_dim, decode_log_scale(log_scale), scratch)
    values_end = get_head_bytes(head_dim) - group * GROUP_SIZE * head_dim
    first_offset = values_end - (lane // 2 + 1) * VALUE_PAIR_BYTES + lane % 2
    for start in range(0, head_dim, VALUE_LANES):
        channels = load_tile(scratch + start, 1, VALUE_LANES, 1)
        store_tile(head_kv + (first_offset - start * GROUP_SIZE), 2, channels)
