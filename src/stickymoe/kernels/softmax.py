"""Base-2 exponentials and the search for the largest logit, shared by routing and sampling."""

import numpy as np

from stickymoe.kernels.lowering import round_to_int32
from stickymoe.kernels.tile import LANES, Tile
from stickymoe.kernels.tile_math import (
    compute_floor,
    get_scalar,
    reduce_max,
    select_lanes,
    select_max,
    select_min,
    view_lanes,
)
from stickymoe.kernels.tile_memory import get_lane_indices, load_vector, store_vector
from stickymoe.model.arithmetic import EXP2_LIMIT, EXP2_LINEAR, EXP2_QUADRATIC, MASS_SCALE
from stickymoe.native.compiler import inline_kernel
from stickymoe.native.pointer import Pointer


@inline_kernel
def approximate_exp2(exponents: Tile) -> Tile:
    clamped = select_min(select_max(exponents, -EXP2_LIMIT), EXP2_LIMIT)
    integers = compute_floor(clamped)
    fractions = clamped - integers
    mantissas = (fractions * EXP2_QUADRATIC + EXP2_LINEAR) * fractions + 1
    bits = view_lanes(mantissas, np.int32) + (round_to_int32(integers) << 23)
    return view_lanes(bits, np.float32)


@inline_kernel
def compute_masses(exponents: Tile) -> Tile:
    """Return the integer softmax numerators of exponents that are at most 0."""
    return round_to_int32(approximate_exp2(exponents) * MASS_SCALE)


@inline_kernel
def add_vectors(target: Pointer[np.float32], addends: Pointer[np.float32], size: int) -> None:
    """Add `size` elements, rounded up to a multiple of 16, to `target`."""
    for start in range(0, size, LANES):
        sums = load_vector(target + start, LANES) + load_vector(addends + start, LANES)
        store_vector(target + start, sums)


@inline_kernel
def find_argmax(values: Pointer[np.float32], size: int) -> int:
    """Return the lowest index of the maximum. `values` is padded to a multiple of 16 elements."""
    negated_lanes = 0 - get_lane_indices(np.int32, LANES)
    maxima, negated_indices = load_vector(values, LANES), negated_lanes
    for start in range(LANES, size, LANES):
        candidates = load_vector(values + start, LANES)
        negated_indices = select_lanes(negated_lanes - start, candidates > maxima, negated_indices)
        maxima = select_max(candidates, maxima)
    negated_indices = select_lanes(negated_indices, maxima == reduce_max(maxima), 1 - size)
    return -int(get_scalar(reduce_max(negated_indices)))
