"""The packed model file is written once, atomically, and replaced when it is damaged."""

import dataclasses
import errno
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest

from stickymoe.errors import IntegrityError, UsageError
from stickymoe.kernels import packed_model
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.model.registry import create_synthetic_model
from stickymoe.native.cache_files import CHECKSUM_BYTES
from tests.support.bit_flips import flip_bit, flip_random_bit
from tests.support.kernels import KernelHarness, create_model


@pytest.fixture
def model_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(packed_model, "get_cache_directory", lambda: tmp_path)
    return tmp_path / "models"


def test_concurrent_opens_pack_once(model_directory):
    original = packed_model.write_packed_model
    with (
        mock.patch.object(packed_model, "write_packed_model", wraps=original) as write,
        ThreadPoolExecutor(4) as executor,
    ):
        list(executor.map(open_packed_model, [create_model()] * 4))
    assert write.call_count == 1


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: b"",
        lambda data: data[:-1],
        lambda data: data[:5000] + bytes([data[5000] ^ 1]) + data[5001:],
    ],
    ids=["empty", "truncated", "flipped-bit"],
)
def test_damaged_file_is_packed_again(model_directory, damage):
    open_packed_model(create_model())
    (path,) = model_directory.glob("*.bin")
    expected = path.read_bytes()
    path.write_bytes(damage(expected))
    open_packed_model(create_model())
    assert path.read_bytes() == expected


def test_bit_flips_anywhere_in_the_file_are_repaired(model_directory):
    path, generator = open_packed_model(create_model()).path, random.Random(0)
    expected = path.read_bytes()
    for _ in range(6):
        flip_random_bit(path, generator)
        open_packed_model(create_model())
        assert path.read_bytes() == expected


def test_intact_file_of_another_model_is_replaced(model_directory):
    other_model = create_synthetic_model(dataclasses.replace(create_model().weights, seed=99))
    path = open_packed_model(create_model()).path
    expected = path.read_bytes()
    shutil.copy(open_packed_model(other_model).path, path)
    open_packed_model(create_model())
    assert path.read_bytes() == expected


def test_resident_chunks_are_the_dense_weights_and_the_loaded_experts():
    model = open_packed_model(create_model())
    dense_chunks = list(model.iterate_resident_chunks())
    experts = list(np.ndindex(model.config.num_layers, model.config.num_experts))
    for expert in experts:
        model.load_expert(*expert)
    starts, ends, _ = zip(*model.iterate_resident_chunks(), strict=True)
    assert (*starts, model.path.stat().st_size - CHECKSUM_BYTES) == (0, *ends)
    for expert in experts:
        model.unload_expert(*expert)
    assert list(model.iterate_resident_chunks()) == dense_chunks


def test_expert_that_changed_after_mapping_is_not_loaded(model_directory):
    model = open_packed_model(create_model())
    flip_bit(model.path, 8 * model.config.expert_bytes)
    model.load_expert(0, 0)
    model.load_expert(0, 2)
    with pytest.raises(IntegrityError, match=f"bytes {model.config.expert_bytes} .*{model.path}"):
        model.load_expert(0, 1)


def test_full_disk_names_the_path_and_leaves_no_file(model_directory):
    error = OSError(errno.ENOSPC, "No space left on device")
    with (
        mock.patch("os.fsync", side_effect=error),
        pytest.raises(UsageError, match=f"{model_directory}.*No space left.*STICKYMOE_CACHE_DIR"),
    ):
        open_packed_model(create_model())
    assert {path.suffix for path in model_directory.iterdir()} <= {".lock"}


def test_addresses_of_unloaded_experts_stay_valid():
    harness = KernelHarness(create_model())
    rows = [{"token_id": 65, "block_table": np.zeros(1, np.int32)}]
    pool = harness.create_pool(1, np.random.default_rng(0))
    expected = harness.compute_state_hashes(rows, pool)
    for change_residency in harness.packed_model.unload_expert, harness.packed_model.load_expert:
        for layer, expert in np.ndindex(harness.expert_addresses.shape):
            change_residency(layer, expert)
        assert harness.compute_state_hashes(rows, pool) == expected


@pytest.mark.parametrize(("layer", "expert"), [(-1, 0), (2, 0), (0, -1), (0, 64)])
def test_unknown_expert_is_rejected(layer, expert):
    with pytest.raises(IndexError, match=f"no expert {expert} in layer {layer}"):
        open_packed_model(create_model()).get_expert_address(layer, expert)
