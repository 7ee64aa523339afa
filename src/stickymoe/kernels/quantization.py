"""Quantized rows: `size` int8 values followed by one float32 scale. `size` is a multiple of 16."""

import numpy as np

from stickymoe.kernels.lowering import round_to_int32
from stickymoe.kernels.structs import Decoder
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import (
    compute_abs,
    compute_sqrt,
    convert_lanes,
    reduce_max,
    reduce_sum,
    select_max,
)
from stickymoe.kernels.tile_memory import fill_tile, load_vector, store_vector
from stickymoe.model.arithmetic import INT8_LIMIT, MIN_MAGNITUDE
from stickymoe.native.compiler import inline_kernel, kernel
from stickymoe.native.pointer import Pointer, cast_pointer

SCALE_BYTES = 4

# Weights and keys are stored plus this value, because one factor of `vpdpbusd` is unsigned.
ZERO_POINT = 128


@inline_kernel
def compute_row_scale(values: Pointer[np.float32], size: int) -> Tile:
    magnitudes = fill_tile(MIN_MAGNITUDE, 1, LANES)
    for start in range(0, size, LANES):
        magnitudes = select_max(compute_abs(load_vector(values + start, LANES)), magnitudes)
    return reduce_max(magnitudes) / INT8_LIMIT


@inline_kernel
def round_row(values: Pointer[np.float32], size: int, scale: Tile, row: Pointer[np.uint8]) -> None:
    """Write `rint(values * (1 / scale))` to `row` as int8, without the scale."""
    inverse_scale = 1 / scale
    for start in range(0, size, LANES):
        rounded = round_to_int32(load_vector(values + start, LANES) * inverse_scale)
        store_vector(row + start, convert_lanes(rounded, np.uint8))


@inline_kernel
def quantize_row(values: Pointer[np.float32], size: int, row: Pointer[np.uint8]) -> None:
    scale = compute_row_scale(values, size)
    round_row(values, size, scale, row)
    store_vector(cast_pointer(row + size, np.float32), scale)


@kernel
def normalize_rows(
    decoder: Decoder, hidden_states: Pointer[np.float32], row_count: int, rows: Pointer[np.uint8]
) -> None:
    """Quantize each hidden state and apply RMSNorm to its scale."""
    size = decoder.hidden_size
    for row_index in range(row_count):
        row = rows + row_index * (size + SCALE_BYTES)
        quantize_row(hidden_states + row_index * size, size, row)
        square_sums = fill_tile(np.int32(0), 1, LANES)
        for start in range(0, size, LANES):
            values = convert_lanes(load_vector(cast_pointer(row + start, np.int8), LANES), np.int32)
            square_sums += values * values
        scale_pointer = cast_pointer(row + size, np.float32)
        scale = load_vector(scale_pointer, 1)
        mean_square = (convert_lanes(reduce_sum(square_sums), np.float32) / size) * (scale * scale)
        store_vector(scale_pointer, scale / compute_sqrt(mean_square + decoder.rms_norm_eps))
