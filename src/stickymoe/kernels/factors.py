"""Prepares quantized rows as the signed factors of `add_byte_products`.

AVX2 adds the products of two adjacent bytes with saturation, which cannot occur if their signed
factors have opposite signs. So it negates each factor that has the wrong sign, and complements the
unsigned one: u * s = (255 - u) * -s + 255 * s. Each row is followed by a row of those masks.
"""

import numpy as np

from stickymoe.kernels.lowering import FACTOR_ROWS
from stickymoe.kernels.quantization import SCALE_BYTES, ZERO_POINT
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_math import convert_lanes, reduce_sum
from stickymoe.kernels.tile_memory import fill_tile, get_lane_indices, load_vector, store_vector
from stickymoe.native.compiler import inline_kernel
from stickymoe.native.libc import copy_elements
from stickymoe.native.pointer import Pointer, cast_pointer


@inline_kernel
def prepare_factors(
    rows: Pointer[np.uint8],
    size: int,
    row_count: int,
    offsets: Pointer[np.int32],
    scratch: Pointer[np.uint8],
) -> Pointer[np.int32]:
    """Return `FACTOR_ROWS` rows for each of `rows`, which may be in `scratch`.

    The first has the scale. `offsets` gets each row's initial sum, which cancels `ZERO_POINT` and
    the complements.
    """
    row_bytes, odd_lanes = size + SCALE_BYTES, 0 - (get_lane_indices(np.int8, LANES) & 1)
    for row in range(row_count):
        source = cast_pointer(rows + row * row_bytes, np.int8)
        target = cast_pointer(scratch + row * FACTOR_ROWS * row_bytes, np.int8)
        sums = complemented_sums = fill_tile(np.int32(0), 1, LANES)
        for start in range(0, size, LANES):
            values = load_vector(source + start, LANES)
            sums += convert_lanes(values, np.int32)
            if FACTOR_ROWS > 1:
                masks = (values >> 7) ^ odd_lanes
                store_vector(target + start, (values ^ masks) - masks)
                store_vector(target + (row_bytes + start), masks)
                complemented_sums += convert_lanes(values & masks, np.int32)
        store_vector(offsets + row, reduce_sum(complemented_sums * 255 - sums * ZERO_POINT))
        if FACTOR_ROWS > 1:
            copy_elements(target + size, source + size, SCALE_BYTES)
    factors: Pointer[np.int32] = cast_pointer(scratch if FACTOR_ROWS > 1 else rows, np.int32)
    return factors
