"""Whole forward passes equal the NumPy specification, however the rows are batched."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from stickymoe.kernels.backend import FastBackend
from stickymoe.kernels.structs import MAX_BATCH_ROWS
from stickymoe.model.config import MAX_CONTEXT_TOKENS
from stickymoe.model.digest import hash_hidden_states
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.sampling import SamplingParams
from tests.support.kernels import SHAPES, KernelHarness, create_model

SAMPLING = SamplingParams(top_p=0.9, seed=-7)


def generate_token_ids(count, seed=0):
    return np.random.default_rng(seed).integers(0, 256, count, np.int32)


def run_in_chunks(backend, token_ids, chunk_size):
    samples = []
    for start in range(0, len(token_ids), chunk_size):
        chunk = token_ids[start : start + chunk_size]
        samples += zip(*backend.run_tokens(chunk, start, len(chunk), SAMPLING), strict=True)
    return samples


@pytest.mark.parametrize("shape", SHAPES)
def test_every_chunk_size_equals_the_specification(shape):
    model, token_ids = create_model(shape), generate_token_ids(300)
    expected = run_in_chunks(NumpyBackend(model), token_ids, len(token_ids))
    backend = FastBackend(model)
    for chunk_size in 300, 1, 2, 3, 7, 33:
        assert run_in_chunks(backend, token_ids, chunk_size) == expected, chunk_size
        backend.run_tokens(generate_token_ids(310, seed=chunk_size), 0, 1, SAMPLING)


def test_prefill_of_a_head_larger_than_the_l2_cache_equals_the_specification():
    model, token_ids = create_model("eight-heads-per-kv"), generate_token_ids(3700)
    expected = run_in_chunks(NumpyBackend(model), token_ids, len(token_ids))
    assert run_in_chunks(FastBackend(model), token_ids, 7) == expected


@pytest.mark.parametrize(
    "gains",
    [
        {"query_gain": 0.0},
        {"query_gain": 100.0},
        {"query_gain": 2000.0},
        {"query_gain": 1e9},
        {"down_gain": 1e5},
        {"output_gain": 1e6, "lm_head_gain": 1e3},
        {"output_gain": 0.0, "down_gain": 0.0, "lm_head_gain": 0.0},
    ],
    ids=str,
)
def test_extreme_weights_equal_the_specification(gains):
    model, token_ids = create_model(**gains), generate_token_ids(100)
    expected = run_in_chunks(NumpyBackend(model), token_ids, 100)
    assert run_in_chunks(FastBackend(model), token_ids, 37) == expected


@pytest.mark.parametrize("shape", ["small", "large", "three-heads-per-kv"])
def test_shuffled_batches_of_several_sequences_equal_each_sequence_alone(shape):
    harness, rng = KernelHarness(create_model(shape)), np.random.default_rng(1)
    lengths = [1, 31, 32, 33, 255, 257, 520]
    pool = harness.create_pool(3 * len(lengths), rng)
    tables = rng.permutation(pool.shape[1]).astype(np.int32).reshape(len(lengths), 3)
    sequences = []
    for length, table in zip(lengths, tables, strict=True):
        token_ids = generate_token_ids(length, seed=length)
        hashes = hash_hidden_states(harness.reference.compute_hidden_states(token_ids, 0))
        rows = [
            {"token_id": token_id, "position": position, "block_table": table}
            for position, token_id in enumerate(token_ids.tolist())
        ]
        sequences.append(zip(rows, hashes.tolist(), strict=True))
    order = rng.permutation(np.repeat(range(len(lengths)), lengths))
    pending = [next(sequences[index]) for index in order]
    while pending:
        row_count = rng.choice([1, 2, 5, 40, MAX_BATCH_ROWS])
        batch, pending = pending[:row_count], pending[row_count:]
        rng.shuffle(batch)
        rows, expected = zip(*batch, strict=True)
        assert harness.compute_state_hashes(rows, pool) == list(expected)


@pytest.mark.parametrize(
    ("shape", "query_gain"),
    [
        ("small", 2.0),
        ("small", 2000.0),
        ("large", 2.0),
        ("large", 2000.0),
        ("three-heads-per-kv", 2.0),
    ],
)
@pytest.mark.parametrize("prefix_length", [0, 30, 510])
def test_each_row_of_a_preorder_tree_sees_only_its_ancestors(shape, query_gain, prefix_length):
    harness = KernelHarness(create_model(shape, query_gain=query_gain))
    rng = np.random.default_rng(prefix_length)
    pool, table = harness.create_pool(3, rng), np.array([1, 2, 0], np.int32)

    def create_row(token_ids):
        return {"token_id": token_ids[-1], "position": len(token_ids) - 1, "block_table": table}

    path = generate_token_ids(prefix_length).tolist()
    for end in range(len(path)):
        harness.compute_state_hashes([create_row(path[: end + 1])], pool)
    rows, expected = [], []
    for token_id in generate_token_ids(32, seed=1).tolist():
        path = [*path[: max(prefix_length, len(path) - rng.choice([0, 0, 0, 1, 2]))], token_id]
        states = harness.reference.compute_hidden_states(np.array(path, np.int32), 0)
        rows.append(create_row(path) | {"slot_offset": prefix_length + len(rows) + 1 - len(path)})
        expected.append(hash_hidden_states(states)[-1])
    assert harness.compute_state_hashes(rows, pool) == expected


def test_concurrent_backends_equal_the_specification():
    model, token_ids = create_model(), generate_token_ids(1000)
    expected = run_in_chunks(NumpyBackend(model), token_ids, 1000)
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(run_in_chunks, FastBackend(model), token_ids, chunk_size)
            for chunk_size in (50, 100, 256, 1000)
        ]
    assert [future.result() for future in futures] == [expected] * 4


@pytest.mark.parametrize("sample_count", [1, 44, 45])
def test_only_the_last_rows_are_sampled(sample_count):
    model, arguments = create_model(), (generate_token_ids(300), 0, sample_count, SAMPLING)
    expected = NumpyBackend(model).run_tokens(*arguments)
    np.testing.assert_equal(FastBackend(model).run_tokens(*arguments), expected)


@pytest.mark.parametrize(
    ("token_id", "start_position", "message"),
    [
        (-1, 0, "token id -1"),
        (9999, 0, "token id 9999"),
        (0, -1, "start_position=-1"),
        (0, MAX_CONTEXT_TOKENS, "start_position=32768"),
    ],
)
def test_out_of_bounds_input_is_rejected(token_id, start_position, message):
    backend = FastBackend(create_model())
    with pytest.raises(ValueError, match=message):
        backend.run_tokens(np.array([token_id], np.int32), start_position, 1, SAMPLING)
