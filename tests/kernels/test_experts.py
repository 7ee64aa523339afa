"""Routing and grouped experts equal the specification, however the calls are partitioned."""

import numpy as np
import pytest

from stickymoe.kernels.experts import run_experts
from stickymoe.kernels.routing import add_attention_outputs, route_rows
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.arithmetic import apply_linear, normalize_rows, quantize_rows
from stickymoe.model.moe import select_experts, sum_experts
from tests.support.kernels import KernelHarness, assert_same_bits, create_model, encode_rows


@pytest.mark.parametrize("shape", ["small", "granite"])
@pytest.mark.parametrize("row_count", [1, 3, 70, MAX_BATCH_ROWS])
def test_partial_sums_of_any_partition_equal_the_specification(shape, row_count):
    harness, rng = KernelHarness(create_model(shape)), np.random.default_rng(row_count)
    config, layer = harness.config, harness.reference.layers[1]
    # The common component sends most rows to the same experts.
    states = rng.normal(size=(row_count, config.hidden_size)) + 3 * rng.normal(
        size=config.hidden_size
    )
    inputs = normalize_rows(states.astype(np.float32), config.rms_norm_eps)
    topk_ids, topk_weights = select_experts(layer, inputs, config.num_experts_per_tok)
    sums = np.zeros(states.shape, np.int32)
    sites = rng.integers(0, 3, topk_ids.shape)
    for site in range(4):
        calls = encode_rows(inputs), np.where(sites == site, topk_ids, -1), topk_weights
        harness.call_kernel(run_experts, harness.expert_addresses[1], row_count, *calls, sums)
    assert_same_bits(sums, sum_experts(layer, inputs, topk_ids, topk_weights))


@pytest.mark.parametrize("shape", ["small", "three-heads-per-kv", "eight-heads-per-kv"])
def test_routing_of_tied_tiny_and_huge_rows(shape):
    harness, rng = KernelHarness(create_model(shape, router_skew=0.0)), np.random.default_rng(0)
    config, layer = harness.config, harness.reference.layers[0]
    magnitudes = np.array([[0], [1e-42], [1e-20], [1e-4], [1], [1e15]], np.float32)
    states = rng.standard_normal((6, config.hidden_size), np.float32) * magnitudes
    attended = rng.standard_normal((6, layer.output.values.shape[1]), np.float32) * magnitudes
    expected_states = states + apply_linear(quantize_rows(attended), layer.output)
    inputs = normalize_rows(expected_states, config.rms_norm_eps)
    expected = encode_rows(inputs), *select_experts(layer, inputs, config.num_experts_per_tok)
    assert expected[1][0].tolist() == list(range(config.num_experts_per_tok))

    outputs = [np.zeros(array.shape, array.dtype) for array in expected]
    harness.call_kernel(add_attention_outputs, 0, 6, attended, states, 0, config.hidden_size)
    harness.call_kernel(route_rows, 0, 6, states, *outputs)
    for output, expected_output in zip(
        [states, *outputs], [expected_states, *expected], strict=True
    ):
        assert_same_bits(output, expected_output)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_states_select_existing_experts(value):
    harness = KernelHarness(create_model("three-heads-per-kv"))
    buffers, topk_ids = harness.activations, np.full(1, -1, np.int16)
    states = np.full(harness.config.hidden_size, value, np.float32)
    outputs = buffers.expert_inputs, topk_ids, buffers.topk_weights
    harness.call_kernel(route_rows, 0, 1, states, *outputs)
    assert 0 <= topk_ids[0] < harness.config.num_experts
