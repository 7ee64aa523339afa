"""Compares the specification with float64 mathematics, and checks its overflow bounds."""

from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from stickymoe.model import arithmetic, attention, moe
from stickymoe.model.arithmetic import QuantizedMatrix, quantize_rows
from stickymoe.model.config import MAX_CONTEXT_TOKENS, MAX_EXPERTS_PER_TOKEN, MAX_INPUT_CHANNELS
from stickymoe.model.registry import load_model
from stickymoe.model.tables import build_rotary_tables


def generate_normal(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


def dequantize_rows(matrix):
    return matrix.values * matrix.scales[..., None].astype(np.float64)


def test_exp2_is_accurate_monotonic_and_exact_at_integers():
    exponents = np.arange(-60, 60, 2**-10, dtype=np.float32)
    powers = arithmetic.approximate_exp2(exponents)
    assert powers.dtype == np.float32
    assert_allclose(powers, np.exp2(exponents), rtol=0.003)
    assert (np.diff(powers) > 0).all()
    assert_array_equal(powers[::1024], np.ldexp(1.0, np.arange(-60, 60)))


@pytest.mark.parametrize(("size", "first_stride"), [(16, 1), (128, 1), (256, 16)])
def test_hadamard_is_orthogonal(size, first_stride):
    matrix = arithmetic.apply_hadamard(np.eye(512, dtype=np.float32), size, first_stride)
    assert_array_equal(matrix @ matrix.T, np.eye(512) * size / first_stride)


def test_rotary_tables_match_libm():
    config = load_model("synthetic-large").config
    angles = np.arange(MAX_CONTEXT_TOKENS)[:, None] * config.rope_theta ** (-np.arange(32) / 32)
    assert_allclose(build_rotary_tables(config), [np.cos(angles), np.sin(angles)], atol=1e-7)


@pytest.mark.parametrize("size", [1040, 1041, MAX_INPUT_CHANNELS])
def test_linear_is_exact_for_the_largest_values(size):
    values = np.random.default_rng(0).integers(126, 128, (8, size), np.int8)
    matrix = QuantizedMatrix(values, np.ones(8, np.float32))
    expected = values.astype(np.int64) @ values.astype(np.int64).T
    assert expected.max() < 2**31
    assert_array_equal(arithmetic.apply_linear(matrix, matrix), expected.astype(np.float32))


@pytest.mark.parametrize("magnitude", [0, 1e-3, 1, 1e6])
def test_normalize_rows_matches_rms_norm(magnitude):
    rows = generate_normal(8, 64) * np.float32(magnitude)
    expected = rows / np.sqrt(np.square(rows).mean(axis=1, keepdims=True) + 1e-6)
    assert_allclose(dequantize_rows(arithmetic.normalize_rows(rows, 1e-6)), expected, atol=0.02)


def test_quantization_needs_no_clamp_for_any_mantissa():
    rows = np.arange(0x3F800000, 0x40000000, dtype=np.int32).view(np.float32)[:, None]
    # A value above 127 would wrap to a negative int8.
    assert quantize_rows(rows).values.min() == 127
    assert attention.quantize_keys(rows).values.min() >= 126
    assert attention.quantize_values(rows)[0].min() >= 117


@pytest.mark.parametrize("query_gain", [1, 20, 20_000])
def test_attention_matches_float_softmax(query_gain):
    keys, values, log_magnitudes = generate_normal(3, 3000, 16)
    values *= np.exp(log_magnitudes[:, :1])
    queries = quantize_rows(generate_normal(5, 4, 16) * np.float32(query_gain))
    cache = attention.HeadCache(16)
    cache.write_rows(0, keys, values)
    scores = dequantize_rows(queries) @ dequantize_rows(attention.quantize_keys(keys)).T / 64
    scores = np.where(np.arange(3000) <= np.arange(2990, 2995)[:, None, None], scores, -np.inf)
    weights = np.exp2(scores - scores.max(axis=-1, keepdims=True))
    expected = weights @ values / weights.sum(axis=-1, keepdims=True)
    errors = np.linalg.norm(cache.attend_rows(2990, queries) - expected, axis=-1)
    assert (errors < 0.02 * np.linalg.norm(expected, axis=-1)).all()


@pytest.mark.parametrize("query_value", [-1e9, 1e9])
def test_attention_does_not_overflow_at_the_context_limit(query_value):
    rows = np.full((MAX_CONTEXT_TOKENS, 128), 1e6, np.float32)
    cache = attention.HeadCache(128)
    cache.write_rows(0, rows, rows)
    queries = quantize_rows(np.full((2, 1, 128), query_value, np.float32))
    assert_allclose(cache.attend_rows(MAX_CONTEXT_TOKENS - 2, queries), 1e6, rtol=0.005)


def test_expert_sums_do_not_overflow():
    layer = load_model("synthetic-small").weights.load_layer(0)
    layer = replace(layer, down=layer.down.multiply_scales(1e12))
    inputs = arithmetic.normalize_rows(generate_normal(64, 64), 1e-6)
    sums = moe.sum_experts(layer, inputs, *moe.select_experts(layer, inputs, MAX_EXPERTS_PER_TOKEN))
    assert (sums.min(), sums.max()) == (-(2**30), 2**30)


def test_router_ties_go_to_the_lowest_id():
    layer = load_model("synthetic-small").weights.load_layer(0)
    layer = replace(layer, router_bias=(np.arange(64) % 10).astype(np.float32))
    inputs = quantize_rows(np.zeros((1, 64), np.float32))
    topk_ids, topk_weights = moe.select_experts(layer, inputs, 2)
    assert (topk_ids.tolist(), topk_weights.tolist()) == ([[9, 19]], [[0.5, 0.5]])
