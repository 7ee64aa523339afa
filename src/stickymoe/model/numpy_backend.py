"""The decoder in plain NumPy: the specification that the kernels reproduce bit for bit."""

from concurrent.futures import Executor

import numpy as np

from stickymoe.model.arithmetic import QuantizedMatrix, apply_linear, normalize_rows, quantize_rows
from stickymoe.model.arrays import Float32Array, Int32Array
from stickymoe.model.attention import HeadCache, rotate_heads
from stickymoe.model.backend import Samples
from stickymoe.model.digest import hash_hidden_states
from stickymoe.model.model import Model
from stickymoe.model.moe import select_experts, sum_experts
from stickymoe.model.sampler import Sampler
from stickymoe.model.sampling import SamplingParams, sample_token
from stickymoe.model.tables import build_rotary_tables
from stickymoe.model.weights import EXPERT_SUM_SCALE

# These sizes bound temporary arrays and have no effect on results.
_CHUNK_ROWS = 2048
_TILE_SCORES = 2**17
_MIN_TILE_QUERIES = 16  # Amortizes the copy of the keys and values that each BLAS call makes.


def _raise_malloc_thresholds() -> None:
    """Make glibc reuse the memory of temporary arrays, whose page faults otherwise dominate.

    Freeing a mapped block of up to 32 MiB raises the mmap and trim thresholds; see mallopt(3).
    """
    np.empty(30 << 20, np.uint8)


class NumpyBackend:
    """Implements `Backend`. Attention tiles run on `executor` if one is given."""

    def __init__(self, model: Model, executor: Executor | None = None) -> None:
        _raise_malloc_thresholds()
        self.config = config = model.config
        self.layers = [model.weights.load_layer(index) for index in range(config.num_layers)]
        self.vocabulary = model.weights.load_vocabulary()
        self._executor = executor
        self.set_extra_end_tokens(config.extra_end_token_ids)
        self._cosines, self._sines = build_rotary_tables(config)
        self._caches = [
            [HeadCache(config.head_dim) for _ in range(config.num_key_value_heads)]
            for _ in self.layers
        ]

    def set_extra_end_tokens(self, token_ids: tuple[int, ...]) -> None:
        self._end_token_ids = (self.config.eos_token_id, *token_ids)

    def run_tokens(
        self,
        token_ids: Int32Array,
        start_position: int,
        sample_count: int,
        sampling: SamplingParams,
        sampler: Sampler | None = None,
    ) -> Samples:
        hidden_states = self.compute_hidden_states(token_ids, start_position)[-sample_count:]
        first_position = start_position + len(token_ids) - sample_count
        sampled_ids = [
            sampler.sample_token(logits)
            if sampler
            else sample_token(logits, sampling, first_position + row, *self._end_token_ids)
            for start in range(0, sample_count, _CHUNK_ROWS)
            for row, logits in enumerate(
                self.compute_logits(hidden_states[start : start + _CHUNK_ROWS]), start
            )
        ]
        return Samples(np.array(sampled_ids, np.int32), hash_hidden_states(hidden_states))

    def compute_hidden_states(self, token_ids: Int32Array, start_position: int) -> Float32Array:
        """Return the residual stream after the last layer, and extend the KV cache."""
        hidden_states = self.vocabulary.embeddings[token_ids]
        epsilon = self.config.rms_norm_eps
        for start in range(0, len(token_ids), _CHUNK_ROWS):
            chunk = hidden_states[start : start + _CHUNK_ROWS]
            for layer_index, layer in enumerate(self.layers):
                inputs = normalize_rows(chunk, epsilon)
                attended = self.compute_attention(layer_index, inputs, start_position + start)
                chunk += apply_linear(quantize_rows(attended), layer.output)
                expert_sums = self.compute_expert_sums(layer_index, normalize_rows(chunk, epsilon))
                chunk += expert_sums.astype(np.float32) * EXPERT_SUM_SCALE
        return hidden_states

    def compute_logits(self, hidden_states: Float32Array) -> Float32Array:
        """Return base-2 logits."""
        inputs = normalize_rows(hidden_states, self.config.rms_norm_eps)
        return apply_linear(inputs, self.vocabulary.lm_head) + self.vocabulary.logit_bias

    def compute_expert_sums(self, layer_index: int, inputs: QuantizedMatrix) -> Int32Array:
        layer = self.layers[layer_index]
        topk_ids, topk_weights = select_experts(layer, inputs, self.config.num_experts_per_tok)
        return sum_experts(layer, inputs, topk_ids, topk_weights)

    def compute_attention(
        self, layer_index: int, inputs: QuantizedMatrix, start_position: int
    ) -> Float32Array:
        """Write the KV of the rows, and return the concatenated outputs of their heads."""
        row_count, head_dim = len(inputs.values), self.config.head_dim
        caches = self._caches[layer_index]
        kv_head_count = len(caches)
        positions = slice(start_position, start_position + row_count)
        heads = apply_linear(inputs, self.layers[layer_index].qkv).reshape(row_count, -1, head_dim)
        unrotated, values = np.split(heads, [-kv_head_count], axis=1)
        rotated = rotate_heads(unrotated, self._cosines[positions], self._sines[positions])
        queries, keys = np.split(rotated, [-kv_head_count], axis=1)
        for kv_head, cache in enumerate(caches):
            cache.write_rows(start_position, keys[:, kv_head], values[:, kv_head])
        grouped_queries = queries.reshape(row_count, kv_head_count, -1, head_dim)
        return self._attend_tiles(caches, grouped_queries, start_position).reshape(row_count, -1)

    def _attend_tiles(
        self, caches: list[HeadCache], queries: Float32Array, start_position: int
    ) -> Float32Array:
        row_count, _, group_size, _ = queries.shape
        tile_queries = max(_MIN_TILE_QUERIES, _TILE_SCORES // (start_position + row_count))
        tile_rows = max(1, tile_queries // group_size)
        outputs = np.empty_like(queries)

        def attend_tile(start: int) -> None:
            for kv_head, cache in enumerate(caches):
                tile = np.s_[start : start + tile_rows, kv_head]
                tile_queries = quantize_rows(queries[tile])
                outputs[tile] = cache.attend_rows(start_position + start, tile_queries)

        starts = range(0, row_count, tile_rows)
        map_tiles = self._executor.map if self._executor and len(starts) > 1 else map
        list(map_tiles(attend_tile, starts))
        return outputs
