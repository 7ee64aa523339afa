"""Allocation of the memory that kernels write to."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.attention_prefetch import LEAD_SEGMENTS, SEGMENT_BYTES
from stickymoe.kernels.attention_tile import (
    GROUP_SCORES,
    MAX_TILES,
    READER_COUNT,
    TILE_QUERIES,
    TILE_SCORES,
)
from stickymoe.kernels.attention_values import LEAD_SCORES
from stickymoe.kernels.kv_layout import GROUP_SIZE, SCALE_BYTES_PER_POSITION
from stickymoe.kernels.linear import OUTPUT_PADDING, round_up_to_panels
from stickymoe.kernels.lowering import FACTOR_ROWS
from stickymoe.kernels.quantization import SCALE_BYTES
from stickymoe.kernels.sampling import MAX_LOGIT_ROWS
from stickymoe.kernels.structs import MAX_BATCH_ROWS, AttentionTile, KvHead, Prefetcher, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_memory import CACHE_LINE_BYTES
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import allocate_array


def allocate_aligned(dtype: type[np.generic], *shape: int) -> NDArray[Any]:
    """Return a zeroed array that starts at a cache line. Pages are committed on first use."""
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -memory.ctypes.data % CACHE_LINE_BYTES
    return memory[start : start + byte_count].view(dtype).reshape(shape)


def _create_kv_head(head_dim: int) -> KvHead:
    max_head_bytes = MAX_CONTEXT_TOKENS * (2 * head_dim + SCALE_BYTES_PER_POSITION)
    segments = allocate_aligned(np.int64, 2 * max_head_bytes // SEGMENT_BYTES + LEAD_SEGMENTS)
    last_readers = allocate_aligned(np.int16, 2 * READER_COUNT)
    return KvHead(prefetcher=Prefetcher(segments=segments), last_readers=last_readers)


def _create_attention_tiles(head_dim: int) -> Pointer[AttentionTile]:
    score_count = MAX_CONTEXT_TOKENS // GROUP_SIZE * GROUP_SCORES + LEAD_SCORES
    tiles = allocate_array(AttentionTile, MAX_TILES)
    for index in range(MAX_TILES):
        tiles[index].set_fields(
            queries=allocate_aligned(np.uint8, TILE_QUERIES, head_dim + SCALE_BYTES),
            factor_scratch=allocate_aligned(
                np.uint8, FACTOR_ROWS * TILE_QUERIES, head_dim + SCALE_BYTES
            ),
            slots=allocate_aligned(np.int16, TILE_QUERIES),
            output_indices=allocate_aligned(np.int32, TILE_QUERIES),
            offsets=allocate_aligned(np.int32, TILE_QUERIES),
            score_shifts=allocate_aligned(np.int32, TILE_QUERIES),
            scores=allocate_aligned(np.int16, score_count),
            minima=allocate_aligned(np.int16, 2, TILE_SCORES),
            denominators=allocate_aligned(np.int32, TILE_QUERIES, LANES),
            numerators=allocate_aligned(np.int64, TILE_QUERIES, head_dim),
        )
    return tiles


def create_workspace(config: ModelConfig) -> Workspace:
    head_dim = config.head_dim
    qkv_size = (config.num_attention_heads + 2 * config.num_key_value_heads) * head_dim
    max_size = max(qkv_size, config.hidden_size, 2 * config.moe_intermediate_size)
    float_count = max(
        MAX_BATCH_ROWS * (round_up_to_panels(max_size) + OUTPUT_PADDING),
        MAX_LOGIT_ROWS * (round_up_to_panels(config.vocab_size) + OUTPUT_PADDING),
    )
    return Workspace(
        quantized_rows=allocate_aligned(np.uint8, MAX_BATCH_ROWS, max_size + SCALE_BYTES),
        factors=allocate_aligned(np.uint8, FACTOR_ROWS * MAX_BATCH_ROWS, max_size + SCALE_BYTES),
        row_offsets=allocate_aligned(np.int32, MAX_BATCH_ROWS),
        float_rows=allocate_aligned(np.float32, float_count),
        kv_head=_create_kv_head(head_dim),
        attention_tiles=_create_attention_tiles(head_dim),
        active_experts=allocate_aligned(np.int16, config.num_experts),
        first_calls=allocate_aligned(np.int16, config.num_experts),
        next_calls=allocate_aligned(np.int16, MAX_BATCH_ROWS, config.num_experts_per_tok),
    )
