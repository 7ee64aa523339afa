"""Lookup tables, built without libm so that they have the same bits on every machine."""

from decimal import Context, Decimal
from math import factorial, tau

import numpy as np

from stickymoe.model.arrays import Float32Array, Float64Array
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig

_TAYLOR_TERM_COUNT = 14


def _compute_powers(base: float, count: int) -> Float64Array:
    """Return `base ** (index / count)` for each index below `count`."""
    context = Context(prec=40)
    powers = [context.power(Decimal(base), context.divide(index, count)) for index in range(count)]
    return np.array(powers, np.float64)


# Attention scores and value scales are base-2 logarithms with 6 fractional bits.
LOG_FRACTION_BITS = 6
LOG_STEPS = 1 << LOG_FRACTION_BITS

# 2 ** (index / 64).
EXP2_FRACTIONS = _compute_powers(2, LOG_STEPS).astype(np.float32)

# 65534 * 2 ** (-index / 64): 64 uint16 entries, which fit two 512-bit registers.
ATTENTION_MANTISSAS = np.rint(65534 / _compute_powers(2, LOG_STEPS)).astype(np.uint16)

# The 15-bit weight of a score that is `distance` below the maximum of its row:
# ((ATTENTION_MANTISSAS[distance & 63] >> (distance >> 6)) + 1) >> 1. It is 0 from 1024 on.
MAX_SCORE_DISTANCE = 16 * LOG_STEPS
_SHIFTS, _FRACTIONS = np.divmod(np.arange(MAX_SCORE_DISTANCE + 1), LOG_STEPS)
ATTENTION_WEIGHTS = (((ATTENTION_MANTISSAS[_FRACTIONS] >> _SHIFTS) + 1) >> 1).astype(np.int16)


def build_rotary_tables(config: ModelConfig) -> tuple[Float32Array, Float32Array]:
    """Return the cosines and the sines, each of shape [MAX_CONTEXT_TOKENS, head_dim / 2]."""
    wavelengths = tau * _compute_powers(config.rope_theta, config.head_dim // 2)
    revolutions = np.arange(MAX_CONTEXT_TOKENS, dtype=np.float64)[:, None] / wavelengths
    angles = (revolutions - np.rint(revolutions)) * tau
    squares = angles * angles
    cosines, sines = np.zeros_like(angles), np.zeros_like(angles)
    for term in reversed(range(_TAYLOR_TERM_COUNT)):
        cosines = 1 / factorial(2 * term) - cosines * squares
        sines = 1 / factorial(2 * term + 1) - sines * squares
    return cosines.astype(np.float32), (sines * angles).astype(np.float32)
