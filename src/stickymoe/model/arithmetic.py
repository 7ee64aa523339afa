"""Primitives of the exact arithmetic; docs/model.md has the overview and the overflow proof.

Every float operation is one elementwise IEEE float32 operation, evaluated as parenthesized.
Every reduction is an integer sum or a maximum. `rint` rounds half to even.
"""

from dataclasses import dataclass

import numpy as np

from stickymoe.model.arrays import Float32Array, Int8Array, Int32Array

# Part of every model fingerprint. Increment it with any change to the bits of a result: in these
# operations, the tables, weight generation or conversion, or the byte tokenizer.
ARITHMETIC_VERSION = 2

ONE = np.float32(1)
INT8_LIMIT = np.float32(127)
MIN_MAGNITUDE = np.float32(2.0**-30)
EXP2_LIMIT = np.float32(60)
EXP2_LINEAR = np.float32(0.66015625)
EXP2_QUADRATIC = np.float32(0.33984375)
MASS_SCALE = np.float32(2**30)

# Up to this many int8 products sum to less than 2**24, which float32 represents exactly.
_MAX_EXACT_FLOAT32_TERMS = 2**24 // 127**2


@dataclass(frozen=True)
class QuantizedMatrix:
    """`values[..., row, :] * scales[..., row]`, with values in [-127, 127].

    A row is a token of an activation matrix, or an output channel of a weight matrix.
    """

    values: Int8Array
    scales: Float32Array

    def __getitem__(self, index: int | Int32Array) -> "QuantizedMatrix":
        return QuantizedMatrix(self.values[index], self.scales[index])

    def multiply_scales(self, factor: float | Float32Array) -> "QuantizedMatrix":
        return QuantizedMatrix(self.values, self.scales * np.asarray(factor, np.float32))


def compute_row_scales(rows: Float32Array) -> Float32Array:
    """Return the scale that maps the largest magnitude of each row to 127."""
    magnitudes: Float32Array = np.maximum(np.abs(rows).max(axis=-1), MIN_MAGNITUDE)
    return magnitudes / INT8_LIMIT


def round_rows(rows: Float32Array, scales: Float32Array) -> Int8Array:
    """Round to int8. No clamp is needed if `scales` is at least `compute_row_scales(rows)`."""
    values: Int8Array = np.rint(rows * (ONE / scales)[..., None]).astype(np.int8)
    return values


def quantize_rows(rows: Float32Array) -> QuantizedMatrix:
    scales = compute_row_scales(rows)
    return QuantizedMatrix(round_rows(rows, scales), scales)


def normalize_rows(hidden_states: Float32Array, epsilon: float) -> QuantizedMatrix:
    """Quantize, then apply RMSNorm to the scale alone. Norm weights are in the next matrix."""
    rows = quantize_rows(hidden_states)
    square_sums = np.square(rows.values, dtype=np.int32).sum(axis=-1).astype(np.float32)
    mean_squares = (square_sums / np.float32(hidden_states.shape[-1])) * (rows.scales * rows.scales)
    return QuantizedMatrix(rows.values, rows.scales / np.sqrt(mean_squares + np.float32(epsilon)))


def apply_linear(inputs: QuantizedMatrix, weights: QuantizedMatrix) -> Float32Array:
    """Return `(float32(integer dot product) * channel scale) * row scale`."""
    # BLAS is exact in any summation order, since every partial sum is a representable integer.
    dtype = "float32" if inputs.values.shape[-1] <= _MAX_EXACT_FLOAT32_TERMS else "float64"
    dot_products = inputs.values.astype(dtype) @ weights.values.astype(dtype).T
    channel_outputs: Float32Array = dot_products.astype(np.float32) * weights.scales
    return channel_outputs * inputs.scales[:, None]


def apply_hadamard(rows: Float32Array, size: int, first_stride: int = 1) -> Float32Array:
    """Apply an unnormalized Walsh-Hadamard transform to each group of `size` channels.

    For stride = first_stride, 2 * first_stride, ..., size / 2, in that order, each pair
    (a, b) = (x[i], x[i + stride]) with `i & stride == 0` becomes (a + b, a - b).
    """
    stride = first_stride
    while stride < size:
        pairs = rows.reshape(-1, 2, stride)
        first, second = pairs[:, 0], pairs[:, 1]
        rows = np.stack([first + second, first - second], axis=1).reshape(rows.shape)
        stride *= 2
    return rows


def approximate_exp2(exponents: Float32Array) -> Float32Array:
    """Return 2**x within 0.3% for |x| <= 60: continuous, monotonic and exact at integers."""
    clamped = np.clip(exponents, -EXP2_LIMIT, EXP2_LIMIT)
    integers = np.floor(clamped)
    fractions = clamped - integers
    mantissas = (fractions * EXP2_QUADRATIC + EXP2_LINEAR) * fractions + ONE
    bits: Int32Array = mantissas.view(np.int32) + (integers.astype(np.int32) << 23)
    return bits.view(np.float32)


def compute_masses(logits: Float32Array, temperature: np.float32 = ONE) -> Int32Array:
    """Return integer softmax numerators of base-2 logits. The largest of each row is 2**30."""
    with np.errstate(over="ignore"):  # A tiny temperature gives -inf, which exp2 clamps.
        exponents = (logits - logits.max(axis=-1, keepdims=True)) / temperature
    masses: Int32Array = np.rint(approximate_exp2(exponents) * MASS_SCALE).astype(np.int32)
    return masses
