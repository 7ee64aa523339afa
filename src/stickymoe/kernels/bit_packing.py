"""Lossless packing of int32 values into `bit_count` bits each.

Each of the `LANES` lanes is its own little-endian bit stream, so packing needs only shifts.
Every `value_count` is a multiple of `LANES`.
"""

import numpy as np

from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import get_scalar, reduce_max, view_lanes
from stickymoe.kernels.tile_memory import fill_tile, load_vector, store_vector
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer

WORD_BITS = 32


@kernel
def count_packed_bytes(value_count: int, bit_count: int) -> int:
    return -(-value_count // LANES * bit_count // WORD_BITS) * LANES * WORD_BITS // 8


@kernel
def find_bit_count(values: Pointer[np.int32], value_count: int) -> int:
    """Return the least width, from 1 to 32, that holds every value in two's complement."""
    magnitudes = fill_tile(np.int32(0), 1, LANES)
    for start in range(0, value_count, LANES):
        vector = load_vector(values + start, LANES)
        magnitudes |= vector ^ (vector >> (WORD_BITS - 1))
    magnitude, bit_count = get_scalar(reduce_max(magnitudes)), 1
    while magnitude >> (bit_count - 1):
        bit_count += 1
    return bit_count


@kernel
def pack_bits(
    values: Pointer[np.int32], value_count: int, bit_count: int, words: Pointer[np.uint32]
) -> None:
    word, used_bits = fill_tile(np.uint32(0), 1, LANES), 0
    for start in range(0, value_count, LANES):
        field = view_lanes(load_vector(values + start, LANES), np.uint32) & ((1 << bit_count) - 1)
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
    words: Pointer[np.uint32], value_count: int, bit_count: int, values: Pointer[np.int32]
) -> None:
    sign_shift = WORD_BITS - bit_count
    for index in range(value_count // LANES):
        word_index, offset = divmod(index * bit_count, WORD_BITS)
        field = load_vector(words + word_index * LANES, LANES) >> offset
        if offset > sign_shift:
            field |= load_vector(words + (word_index + 1) * LANES, LANES) << (WORD_BITS - offset)
        store_vector(
            values + index * LANES, view_lanes(field << sign_shift, np.int32) >> sign_shift
        )
