"""Specification of attention: rotary positions, KV quantization and the integer softmax."""

import numpy as np

from stickymoe.model.arithmetic import (
    QuantizedMatrix,
    apply_hadamard,
    compute_row_scales,
    round_rows,
)
from stickymoe.model.arrays import Float32Array, Float64Array, Int8Array, Int32Array
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.tables import ATTENTION_WEIGHTS, EXP2_FRACTIONS, LOG_FRACTION_BITS, LOG_STEPS

# `float32 bits >> 17` is 64 * (log2(x) + 127), underestimated by less than 7.
VALUE_LOG_SHIFT = 23 - LOG_FRACTION_BITS
VALUE_LOG_BIAS = 127 * LOG_STEPS - 7

# Scores need more than 16 bits: those of Granite's first layer exceed 2**18.
SCORE_LIMIT = np.float32(2**29)

_MASKED_SCORE = -(2**30)  # So far below every other score that its weight is 0.
_WEIGHTS = ATTENTION_WEIGHTS.astype(np.float64)


def rotate_heads(heads: Float32Array, cosines: Float32Array, sines: Float32Array) -> Float32Array:
    """Apply rotary positions, then a Hadamard transform, to [row, head, head_dim]."""
    first, second = np.split(heads, 2, axis=-1)
    cosines, sines = cosines[:, None], sines[:, None]
    halves = [first * cosines - second * sines, second * cosines + first * sines]
    return apply_hadamard(np.concatenate(halves, axis=-1), heads.shape[-1])


def quantize_keys(keys: Float32Array) -> QuantizedMatrix:
    """Quantize with scales rounded up to bfloat16, the upper 16 bits of a float32."""
    bits = compute_row_scales(keys).view(np.uint32)
    scales = ((bits + np.uint32(0xFFFF)) & np.uint32(0xFFFF0000)).view(np.float32)
    return QuantizedMatrix(round_rows(keys, scales), scales)


def decode_log_scales(log_scales: Int32Array) -> Float32Array:
    """Return 2 ** (log_scales / 64)."""
    mantissa_bits = EXP2_FRACTIONS[log_scales & (LOG_STEPS - 1)].view(np.int32)
    bits: Int32Array = mantissa_bits + ((log_scales >> LOG_FRACTION_BITS) << 23)
    return bits.view(np.float32)


def quantize_values(values: Float32Array) -> tuple[Int8Array, Int32Array]:
    """Return int8 values and the logarithms of their scales, which fit int16."""
    log_scales = (compute_row_scales(values).view(np.int32) >> VALUE_LOG_SHIFT) - VALUE_LOG_BIAS
    return round_rows(values, decode_log_scales(log_scales)), log_scales


class HeadCache:
    """The keys and values of one KV head of one layer.

    The int8 entries are held as floats for BLAS. Sums stay below 2**21 for keys and 2**37 for
    values, so float32 and float64 respectively are exact.
    """

    def __init__(self, head_dim: int) -> None:
        self._keys = np.empty((MAX_CONTEXT_TOKENS, head_dim), np.float32)
        self._key_scales = np.empty(MAX_CONTEXT_TOKENS, np.float32)
        self._values = np.empty((MAX_CONTEXT_TOKENS, head_dim), np.float64)
        self._value_log_scales = np.empty(MAX_CONTEXT_TOKENS, np.int32)

    def write_rows(self, start_position: int, keys: Float32Array, values: Float32Array) -> None:
        positions = slice(start_position, start_position + len(keys))
        quantized_keys = quantize_keys(keys)
        self._keys[positions] = quantized_keys.values
        self._key_scales[positions] = quantized_keys.scales
        self._values[positions], self._value_log_scales[positions] = quantize_values(values)

    def attend_rows(self, start_position: int, queries: QuantizedMatrix) -> Float32Array:
        """Attend causally with the [row, head, head_dim] queries of consecutive positions."""
        row_count, head_count, _ = queries.values.shape
        length = start_position + row_count
        is_future = np.arange(row_count) > np.arange(row_count).repeat(head_count)[:, None]
        scores = self._compute_scores(queries, length)
        scores[:, start_position:][is_future] = _MASKED_SCORE
        weights, max_scores = _compute_weights(scores)
        denominators = weights.sum(axis=-1).astype(np.float32)
        # Adding a logarithm multiplies each weight by the scale of its value.
        scores += self._value_log_scales[:length]
        weights, max_scaled_scores = _compute_weights(scores)
        numerators = (weights @ self._values[:length]).astype(np.float32)
        factors: Float32Array = decode_log_scales(max_scaled_scores - max_scores) / denominators
        return (numerators * factors[:, None]).reshape(queries.values.shape)

    def _compute_scores(self, queries: QuantizedMatrix, length: int) -> Int32Array:
        """Return `rint(clamp((float32(dot) * key scale) * query scale))`."""
        keys = self._keys[:length]
        products = queries.values.reshape(-1, keys.shape[1]).astype(np.float32) @ keys.T
        products *= self._key_scales[:length]
        products *= queries.scales.reshape(-1, 1)
        np.clip(products, -SCORE_LIMIT, SCORE_LIMIT, out=products)
        scores: Int32Array = np.rint(products, out=products).astype(np.int32)
        return scores


def _compute_weights(scores: Int32Array) -> tuple[Float64Array, Int32Array]:
    """Return the 15-bit integer weight of each score, and the maximum score of each row."""
    max_scores = scores.max(axis=-1)
    return _WEIGHTS.take(max_scores[:, None] - scores, mode="clip"), max_scores
