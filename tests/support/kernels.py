"""Small models of many shapes, and a NumPy interface to the kernels."""

import functools

import numpy as np
from msgspec.structs import replace

from stickymoe.kernels.forward import create_activations, run_layers
from stickymoe.kernels.kv_layout import get_block_bytes
from stickymoe.kernels.packed_model import open_packed_model
from stickymoe.kernels.sampling import sample_tokens
from stickymoe.kernels.structs import Row
from stickymoe.model.numpy_backend import NumpyBackend
from stickymoe.model.registry import create_synthetic_model
from stickymoe.model.synthetic import SYNTHETIC_MODELS, SyntheticWeights
from stickymoe.native.pointer import get_pointer
from stickymoe.native.struct import allocate_array

SHAPE_FIELDS = (
    "hidden_size",
    "num_attention_heads",
    "num_key_value_heads",
    "head_dim",
    "num_experts",
    "num_experts_per_tok",
    "moe_intermediate_size",
)
SHAPES = {
    "small": (64, 4, 1, 16, 64, 2, 512),
    "large": (512, 10, 10, 64, 6, 2, 256),
    "granite": (1024, 16, 8, 64, 9, 8, 512),
    "three-heads-per-kv": (128, 6, 2, 32, 3, 1, 256),
    "eight-heads-per-kv": (64, 8, 1, 128, 130, 5, 256),
}


def create_model(shape="small", **gains):
    dimensions = dict(zip(SHAPE_FIELDS, SHAPES[shape], strict=True))
    config = replace(SYNTHETIC_MODELS["synthetic-small"].config, num_layers=2, **dimensions)
    return create_synthetic_model(SyntheticWeights(config, **gains))


def create_rows(fields_per_row):
    rows = allocate_array(Row, len(fields_per_row))
    for index, fields in enumerate(fields_per_row):
        rows[index].set_fields(**fields)
    return rows


def encode_rows(matrix):
    """Return a `QuantizedMatrix` in the kernels' row format."""
    return np.hstack([matrix.values.view(np.uint8), matrix.scales[:, None].view(np.uint8)])


def assert_same_bits(actual, expected):
    np.testing.assert_array_equal(actual.view(np.uint8), expected.view(np.uint8))


class KernelHarness:
    def __init__(self, model):
        self.model, self.config = model, model.config
        self.packed_model = open_packed_model(model)
        self.decoder = self.packed_model.decoder
        self.workspace = self.packed_model.create_workspace()
        self.activations = create_activations(self.decoder)
        self.expert_addresses = self.packed_model.get_expert_addresses()

    @functools.cached_property
    def reference(self):
        return NumpyBackend(self.model)

    def create_pool(self, block_count, rng):
        """Return a KV pool of random bytes, which include NaN and infinite scales."""
        shape = (self.config.num_layers, block_count, get_block_bytes(self.config))
        return rng.integers(0, 256, shape, np.uint8)

    def call_kernel(self, kernel, *arguments):
        converted = [get_pointer(x) if isinstance(x, np.ndarray) else x for x in arguments]
        return kernel(self.decoder, self.workspace, *converted)

    def compute_state_hashes(self, fields_per_row, pool):
        rows, row_count = create_rows(fields_per_row), len(fields_per_row)
        memory = pool, pool[0].nbytes, self.expert_addresses
        self.call_kernel(run_layers, self.activations, rows, row_count, *memory)
        self.call_kernel(sample_tokens, rows, row_count, self.activations.hidden_states)
        return [rows[index].state_hash for index in range(row_count)]
