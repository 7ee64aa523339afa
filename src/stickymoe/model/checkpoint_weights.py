"""Converts the float tensors of a Granite MoE or Mixtral checkpoint to quantized weights.

The residual stream and the value heads are moved to a Hadamard basis, which spreads outlier
channels before quantization. Like the decoder, the conversion uses only elementwise IEEE
operations, so every machine derives the same weights from the same checkpoint.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from math import sqrt
from os import sched_getaffinity
from pathlib import Path

import ml_dtypes  # noqa: F401 (registers the bfloat16 dtype that safetensors asks NumPy for)
import numpy as np
from safetensors import SafetensorError, safe_open

from stickymoe.errors import UsageError
from stickymoe.model.arithmetic import QuantizedMatrix, apply_hadamard, quantize_rows
from stickymoe.model.arrays import Float32Array
from stickymoe.model.checkpoint_config import CheckpointConfig
from stickymoe.model.checkpoint_files import hash_file, verify_weight_file
from stickymoe.model.config import EXPERT_ROTATION_SIZE, ModelConfig
from stickymoe.model.weights import (
    EXPERT_ROTATION_STRIDE,
    LOG2_E,
    LayerWeights,
    VocabularyWeights,
    fold_layer_constants,
)

_MAX_THREADS = 8


def _rotate_outputs(matrix: Float32Array, size: int, first_stride: int = 1) -> Float32Array:
    """Apply an orthonormal Hadamard transform to each group of `size` rows."""
    row_length = matrix.shape[1]
    rotated = apply_hadamard(matrix.ravel(), size * row_length, first_stride * row_length)
    return rotated.reshape(matrix.shape) * np.float32(sqrt(first_stride / size))


def _rotate_inputs(matrix: Float32Array, size: int, first_stride: int = 1) -> Float32Array:
    return np.ascontiguousarray(_rotate_outputs(matrix.T, size, first_stride).T)


def _stack_matrices(matrices: tuple[QuantizedMatrix, ...]) -> QuantizedMatrix:
    values = np.stack([matrix.values for matrix in matrices])
    return QuantizedMatrix(values, np.stack([matrix.scales for matrix in matrices]))


class CheckpointWeights:
    """Implements `WeightSource`."""

    def __init__(self, config: ModelConfig, checkpoint: CheckpointConfig, files: list[Path]):
        self._config = config
        self._checkpoint = checkpoint
        self._file_digests = {path: hash_file(path) for path in files}
        self._is_granite = checkpoint.model_type == "granitemoe"
        # The largest power of two that divides hidden_size.
        self._residual_rotation_size = config.hidden_size & -config.hidden_size

    def load_layer(self, layer_index: int) -> LayerWeights:
        config, prefix = self._config, f"model.layers.{layer_index}"
        norm = self._read_tensor(f"{prefix}.post_attention_layernorm", config.hidden_size)
        moe_prefix = f"{prefix}.block_sparse_moe"
        router_name = f"{moe_prefix}.router.layer" if self._is_granite else f"{moe_prefix}.gate"
        router = self._read_tensor(router_name, config.num_experts, config.hidden_size)
        convert_expert = partial(self._convert_expert, moe_prefix, norm)
        with ThreadPoolExecutor(min(_MAX_THREADS, len(sched_getaffinity(0)))) as executor:
            experts = executor.map(convert_expert, range(config.num_experts))
            qkv, output = self._convert_attention(prefix)
            gate, up, down = map(_stack_matrices, zip(*experts, strict=True))
        router_bias = np.zeros(config.num_experts, np.float32)
        layer = LayerWeights(
            qkv, output, self._convert_input_projection(router, norm), router_bias, gate, up, down
        )
        return fold_layer_constants(config, layer)

    def load_vocabulary(self) -> VocabularyWeights:
        checkpoint = self._checkpoint
        shape = (checkpoint.vocab_size, checkpoint.hidden_size)
        embeddings = self._read_tensor("model.embed_tokens", *shape)
        lm_head = self._convert_input_projection(
            embeddings if checkpoint.tie_word_embeddings else self._read_tensor("lm_head", *shape),
            self._read_tensor("model.norm", checkpoint.hidden_size),
        )
        rotated_embeddings = _rotate_inputs(embeddings, self._residual_rotation_size)
        return VocabularyWeights(
            embeddings=rotated_embeddings * np.float32(checkpoint.embedding_multiplier),
            lm_head=lm_head.multiply_scales(LOG2_E / checkpoint.logits_scaling),
            logit_bias=np.zeros(checkpoint.vocab_size, np.float32),
        )

    def _convert_attention(self, prefix: str) -> tuple[QuantizedMatrix, QuantizedMatrix]:
        hidden_size, head_dim = self._config.hidden_size, self._config.head_dim
        query_size = self._config.num_attention_heads * head_dim
        kv_size = self._config.num_key_value_heads * head_dim
        norm = self._read_tensor(f"{prefix}.input_layernorm", hidden_size)
        query = self._read_tensor(f"{prefix}.self_attn.q_proj", query_size, hidden_size)
        key = self._read_tensor(f"{prefix}.self_attn.k_proj", kv_size, hidden_size)
        value = self._read_tensor(f"{prefix}.self_attn.v_proj", kv_size, hidden_size)
        output = self._read_tensor(f"{prefix}.self_attn.o_proj", hidden_size, query_size)
        if self._is_granite:  # Its attention_multiplier replaces 1 / sqrt(head_dim).
            query *= np.float32(self._checkpoint.attention_multiplier * sqrt(head_dim))
        qkv = np.concatenate([query, key, _rotate_outputs(value, head_dim)])
        return (
            self._convert_input_projection(qkv, norm),
            self._convert_output_projection(_rotate_inputs(output, head_dim)),
        )

    def _convert_expert(
        self, prefix: str, norm: Float32Array, expert: int
    ) -> tuple[QuantizedMatrix, QuantizedMatrix, QuantizedMatrix]:
        hidden_size, width = self._config.hidden_size, self._config.moe_intermediate_size
        if self._is_granite:
            read_slice = partial(self._read_tensor, expert=expert)
            gate, up = np.split(read_slice(f"{prefix}.input_linear", 2 * width, hidden_size), 2)
            down = read_slice(f"{prefix}.output_linear", hidden_size, width)
        else:
            gate = self._read_tensor(f"{prefix}.experts.{expert}.w1", width, hidden_size)
            up = self._read_tensor(f"{prefix}.experts.{expert}.w3", width, hidden_size)
            down = self._read_tensor(f"{prefix}.experts.{expert}.w2", hidden_size, width)
        down = _rotate_inputs(down, EXPERT_ROTATION_SIZE, EXPERT_ROTATION_STRIDE)
        return (
            self._convert_input_projection(gate, norm),
            self._convert_input_projection(up, norm),
            self._convert_output_projection(down),
        )

    def _convert_input_projection(
        self, matrix: Float32Array, norm: Float32Array
    ) -> QuantizedMatrix:
        """Convert a matrix that reads the residual stream through an RMSNorm of weight `norm`."""
        return quantize_rows(_rotate_inputs(matrix * norm, self._residual_rotation_size))

    def _convert_output_projection(self, matrix: Float32Array) -> QuantizedMatrix:
        """Convert a matrix whose output is added to the residual stream."""
        rotated = quantize_rows(_rotate_outputs(matrix, self._residual_rotation_size))
        return rotated.multiply_scales(self._checkpoint.residual_multiplier)

    @cached_property
    def _tensor_files(self) -> dict[str, Path]:
        tensor_files: dict[str, Path] = {}
        for path, digest in self._file_digests.items():
            verify_weight_file(self._config.name, path, digest)
            try:
                with safe_open(path, "numpy") as file:
                    tensor_files |= dict.fromkeys(file.keys(), path)
            except (OSError, SafetensorError) as error:
                raise UsageError(f"{path}: {error}") from error
        return tensor_files

    def _read_tensor(self, module: str, *shape: int, expert: int | None = None) -> Float32Array:
        """Read the weight of `module`, or the slice `expert` of a weight stacked over experts."""
        name = f"{module}.weight"
        description = f"model {self._config.name}: tensor {name}"
        if name not in self._tensor_files:
            raise UsageError(f"{description} is missing")
        expected_shape = [*shape] if expert is None else [self._config.num_experts, *shape]
        with safe_open(self._tensor_files[name], "numpy") as file:
            stored = file.get_slice(name)
            if stored.get_dtype() not in ("BF16", "F16", "F32"):
                raise UsageError(f"{description} has unsupported dtype {stored.get_dtype()}")
            if stored.get_shape() != expected_shape:
                raise UsageError(
                    f"{description} has shape {stored.get_shape()}, expected {expected_shape}"
                )
            tensor = np.array(stored[:] if expert is None else stored[expert], np.float32)
        if not np.isfinite(tensor).all():
            raise UsageError(f"{description} contains NaN or infinity")
        return tensor
