"""Attention at the limits of its integer ranges, and isolation between KV positions."""

import numpy as np
import pytest

from stickymoe.kernels.attention import attend_rows
from stickymoe.kernels.kv_blocks import quantize_kv, write_row_kv
from stickymoe.kernels.kv_layout import BLOCK_SIZE
from stickymoe.kernels.lowering import look_up_weights
from stickymoe.kernels.projections import project_qkv
from stickymoe.kernels.tile_memory import load_vector, store_vector
from stickymoe.model.arithmetic import quantize_rows
from stickymoe.model.attention import HeadCache
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.tables import ATTENTION_WEIGHTS
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import get_pointer
from tests.support.kernels import (
    KernelHarness,
    assert_same_bits,
    create_model,
    create_rows,
    encode_rows,
)

HEAD_DIM = 16


@kernel
def write_sequence(decoder, workspace, rows, layer_kv, keys, values, length):
    record = workspace.quantized_rows
    for position in range(length):
        key, value = keys + position * HEAD_DIM, values + position * HEAD_DIM
        quantize_kv(key, value, HEAD_DIM, record)
        rows[0].position = position
        write_row_kv(decoder, rows[0], record, layer_kv)


def assert_attention_is_exact(queries, keys, values, stale_byte=None):
    """Attend with the four `queries` from the last position of `keys` and `values`."""
    queries, keys, values = (array.astype(np.float32) for array in (queries, keys, values))
    harness, position = KernelHarness(create_model()), len(keys) - 1
    cache = HeadCache(HEAD_DIM)
    cache.write_rows(0, keys, values)
    expected = cache.attend_rows(position, quantize_rows(queries[None]))

    block_table = np.arange(position // BLOCK_SIZE + 1, dtype=np.int32)
    layer_kv = harness.create_pool(len(block_table), np.random.default_rng(position))[0]
    if stale_byte is not None:
        layer_kv.fill(stale_byte)
    rows = create_rows([{"position": position, "block_table": get_pointer(block_table)}])
    harness.call_kernel(write_sequence, rows, layer_kv, keys, values, len(keys))
    actual = np.zeros_like(expected)
    query_row = encode_rows(quantize_rows(queries))
    harness.call_kernel(attend_rows, rows, 1, layer_kv, query_row, actual, 0, 1)
    assert_same_bits(actual, expected)


@kernel
def replace_with_weights(distances, count):
    for start in range(0, count, 32):
        store_vector(distances + start, look_up_weights(load_vector(distances + start, 32)))


def test_every_distance_has_the_weight_of_the_specification():
    distances = np.arange(2**16)
    weights = distances.astype(np.int16)
    replace_with_weights(get_pointer(weights), len(weights))
    assert_same_bits(weights, ATTENTION_WEIGHTS.take(distances, mode="clip"))


def test_maximal_weights_and_values_do_not_overflow_at_the_context_limit():
    values = np.tile([1, -1, 0.5, -0.25], (MAX_CONTEXT_TOKENS, HEAD_DIM // 4))
    assert_attention_is_exact(np.ones((4, HEAD_DIM)), np.ones_like(values), values)


@pytest.mark.parametrize("seed", range(40))
def test_random_lengths_and_magnitudes(seed):
    rng = np.random.default_rng(seed)
    length = MAX_CONTEXT_TOKENS if seed == 0 else int(2 ** rng.uniform(0, 15))
    queries = rng.normal(size=(4, HEAD_DIM)) * 10 ** rng.uniform(-2, 1 + seed % 10, (4, 1))
    keys, values = rng.normal(size=(2, length, HEAD_DIM))
    values *= 10 ** (rng.uniform(-1, 1, (length, 1)) * rng.choice([0, 2, 12]))
    assert_attention_is_exact(queries, keys, values)


@pytest.mark.parametrize("sign", [-1, 1])
@pytest.mark.parametrize("mean_score", [16_000, 16_384, 17_000, 32_768, 300_000, 2**29, 2**33])
def test_close_scores_far_from_zero(sign, mean_score):
    rng = np.random.default_rng(mean_score)
    keys = 1 + rng.normal(size=(300, HEAD_DIM)) * 0.01
    queries = np.full((4, HEAD_DIM), sign * mean_score / HEAD_DIM)
    assert_attention_is_exact(queries, keys, rng.normal(size=keys.shape))


@pytest.mark.parametrize("stale_byte", [0x00, 0x7F, 0x80, 0xFF])
@pytest.mark.parametrize("query_scale", [30, 1e5])
@pytest.mark.parametrize("length", [1, 33, 257])
def test_stale_bytes_after_the_position_have_no_effect(length, query_scale, stale_byte):
    rng = np.random.default_rng(length)
    keys, values = rng.normal(size=(2, length, HEAD_DIM))
    assert_attention_is_exact(
        rng.normal(size=(4, HEAD_DIM)) * query_scale, keys, values, stale_byte
    )


@pytest.mark.parametrize("shape", ["small", "three-heads-per-kv"])
def test_each_byte_of_a_block_belongs_to_exactly_one_position(shape):
    harness, rng = KernelHarness(create_model(shape)), np.random.default_rng(0)
    hidden_state = rng.normal(size=harness.config.hidden_size).astype(np.float32)
    background, queries = harness.create_pool(3, rng)[0], harness.activations.queries
    heads = 0, harness.config.num_key_value_heads
    write_counts = np.zeros(background.shape, np.int64)
    for position in range(BLOCK_SIZE):
        rows = create_rows([{"position": position, "block_table": np.array([1], np.int32)}])
        complementary_pools = background.copy(), ~background
        for layer_kv in complementary_pools:
            harness.call_kernel(project_qkv, 0, rows, 1, hidden_state, layer_kv, queries, *heads)
        write_counts += np.equal(*complementary_pools)
    assert (write_counts == [[0], [1], [0]]).all()


def test_calls_for_single_kv_heads_over_a_shared_prefix_equal_separate_calls():
    harness, rng = KernelHarness(create_model("granite")), np.random.default_rng(0)
    layer_kv, config = harness.create_pool(8, rng)[0], harness.config
    queries = harness.activations.queries
    for block in range(8):
        table = np.array([block], np.int32)
        rows = create_rows([{"position": n, "block_table": table} for n in range(BLOCK_SIZE)])
        states = rng.normal(size=(BLOCK_SIZE, config.hidden_size)).astype(np.float32)
        harness.call_kernel(project_qkv, 0, rows, BLOCK_SIZE, states, layer_kv, queries, 0, 8)
    tables = {700: [0, 1, 2], 512: [0, 1, 3], 1023: [0, 4, 5, 6], 3: [7]}
    rows = create_rows(
        [{"position": n, "block_table": np.array(ids, np.int32)} for n, ids in tables.items()]
    )
    expected, actual = np.zeros((2, len(tables), config.num_attention_heads * 64), np.float32)
    arguments = rows, len(tables), layer_kv, queries
    harness.call_kernel(attend_rows, *arguments, expected, 0, config.num_key_value_heads)
    for head in rng.permutation(config.num_key_value_heads).tolist():
        harness.call_kernel(attend_rows, *arguments, actual, head, head + 1)
    assert_same_bits(actual, expected)
