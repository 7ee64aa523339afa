"""Lossless packing of rows of int32 values, each row to the width of its largest value.

Each of the `LANES` lanes is its own little-endian bit stream, so packing needs only shifts.
Every `row_size` is a multiple of `LANES`, and `bit_counts` has one width from 1 to 32 per row.
"""

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros

from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import get_scalar, reduce_max, view_lanes
from stickymoe.kernels.tile_memory import fill_tile, load_vector, store_vector
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer

WORD_BITS = 32


@kernel
def count_packed_bytes(bit_counts: Pointer[np.uint8], row_count: int, row_size: int) -> int:
    """Return -1 if a width is out of range."""
    lane_bits = 0
    for row in range(row_count):
        if not 1 <= bit_counts[row] <= WORD_BITS:
            return -1
        lane_bits += int(np.int64(bit_counts[row])) * (row_size // LANES)
    return -(-lane_bits // WORD_BITS) * LANES * WORD_BITS // 8


@kernel
def find_bit_counts(
    values: Pointer[np.int32], row_count: int, row_size: int, bit_counts: Pointer[np.uint8]
) -> None:
    """Write the least width that holds each value of a row in two's complement."""
    for row in range(row_count):
        magnitudes = fill_tile(np.int32(0), 1, LANES)
        for start in range(row * row_size, (row + 1) * row_size, LANES):
            vector = load_vector(values + start, LANES)
            magnitudes |= vector ^ (vector >> (WORD_BITS - 1))
        bit_counts[row] = WORD_BITS + 1 - leading_zeros(get_scalar(reduce_max(magnitudes)))


@kernel
def pack_bits(
    values: Pointer[np.int32],
    row_count: int,
    row_size: int,
    bit_counts: Pointer[np.uint8],
    words: Pointer[np.uint32],
) -> None:
    word, used_bits = fill_tile(np.uint32(0), 1, LANES), 0
    for row in range(row_count):
        bit_count = int(np.int64(bit_counts[row]))
        for start in range(row * row_size, (row + 1) * row_size, LANES):
            field = view_lanes(load_vector(values + start, LANES), np.uint32)
            field &= (1 << bit_count) - 1
            word |= field << used_bits
            used_bits += bit_count
            if used_bits >= WORD_BITS:
                store_vector(words, word)
                used_bits -= WORD_BITS
                words += LANES
                word = field >> 1 >> (bit_count - used_bits - 1)  # A shift by 32 is undefined.
    if used_bits > 0:
        store_vector(words, word)


@kernel
def unpack_bits(
    words: Pointer[np.uint32],
    row_count: int,
    row_size: int,
    bit_counts: Pointer[np.uint8],
    values: Pointer[np.int32],
) -> None:
    offset = 0
    for row in range(row_count):
        bit_count = int(np.int64(bit_counts[row]))
        sign_shift = WORD_BITS - bit_count
        for start in range(row * row_size, (row + 1) * row_size, LANES):
            field = load_vector(words, LANES) >> offset
            if offset > sign_shift:
                field |= load_vector(words + LANES, LANES) << (WORD_BITS - offset)
            store_vector(values + start, view_lanes(field << sign_shift, np.int32) >> sign_shift)
            offset += bit_count
            words += offset // WORD_BITS * LANES
            offset %= WORD_BITS
