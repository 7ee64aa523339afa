"""The noise of seeded sampling. Kernels share its constants."""

import numpy as np

from stickymoe.model.arithmetic import ONE
from stickymoe.model.arrays import Float32Array
from stickymoe.model.hashing import generate_hashes

LN_2 = np.float32(0.6931471805599453)
UNIFORM_SCALE = np.float32(2.0**-24)
# -ln(m) = 2 * atanh(z) with z = (1 - m) / (1 + m). These are the coefficients of z, z**3 and z**5;
# the last one absorbs the remainder of the series at m = 0.5.
LOG_COEFFICIENTS = (np.float32(2), np.float32(2 / 3), np.float32(0.4347))


def generate_noise(seed: int, position: int, vocab_size: int) -> Float32Array:
    """Return one positive Exp(1) variate, -ln(uniform), per token id."""
    odd_integers = (generate_hashes(seed, position, vocab_size) >> np.uint64(40)) | np.uint64(1)
    bits = (odd_integers.astype(np.float32) * UNIFORM_SCALE).view(np.int32)
    exponents = (126 - (bits >> 23)).astype(np.float32)
    mantissas = ((bits & 0x007FFFFF) | 0x3F000000).view(np.float32)  # In [0.5, 1).
    ratios = (ONE - mantissas) / (ONE + mantissas)
    squares = ratios * ratios
    linear, cubic, quintic = LOG_COEFFICIENTS
    noise: Float32Array = (
        exponents * LN_2 + ((squares * quintic + cubic) * squares + linear) * ratios
    )
    return noise
