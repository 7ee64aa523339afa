"""Allocation of the memory that kernels write to."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.attention_prefetch import LEAD_SEGMENTS, SEGMENT_BYTES
from stickymoe.kernels.attention_tile import (
    MAX_TILES,
    READER_COUNT,
    TILE_QUERIES,
    TILE_SCORES,
)
from stickymoe.kernels.attention_values import LEAD_GROUPS
from stickymoe.kernels.kv_layout import GROUP_SIZE, SCALE_BYTES_PER_POSITION
from stickymoe.kernels.linear import OUTPUT_PADDING, round_up_to_panels
from stickymoe.kernels.lowering import FACTOR_ROWS
from stickymoe.kernels.lowering_values import SUM_LANES
from stickymoe.kernels.memory import HugePageArena
from stickymoe.kernels.quantization import SCALE_BYTES
from stickymoe.kernels.sampling import MAX_LOGIT_ROWS
from stickymoe.kernels.structs import MAX_BATCH_ROWS, AttentionTile, KvHead, Prefetcher, Workspace
from stickymoe.kernels.tile import LANES
from stickymoe.kernels.tile_memory import CACHE_LINE_BYTES
from stickymoe.model.config import MAX_CONTEXT_TOKENS, ModelConfig
from stickymoe.native.pointer import Pointer
from stickymoe.native.struct import allocate_array

_MAX_GROUPS = MAX_CONTEXT_TOKENS // GROUP_SIZE + LEAD_GROUPS


def allocate_aligned(dtype: type[np.generic], *shape: int) -> NDArray[Any]:
    """Return a zeroed array that starts at a cache line. Pages are committed on first use."""
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -memory.ctypes.data % CACHE_LINE_BYTES
    return memory[start : start + byte_count].view(dtype).reshape(shape)


def _create_kv_head(arena: HugePageArena, head_dim: int) -> KvHead:
    max_head_bytes = MAX_CONTEXT_TOKENS * (2 * head_dim + SCALE_BYTES_PER_POSITION)
    segments = arena.allocate_array(np.int64, 2 * max_head_bytes // SEGMENT_BYTES + LEAD_SEGMENTS)
    last_readers = arena.allocate_array(np.int16, 2 * READER_COUNT)
    log_scales = arena.allocate_array(np.int16, _MAX_GROUPS, GROUP_SIZE)
    prefetcher = Prefetcher(segments=segments)
    return KvHead(prefetcher=prefetcher, last_readers=last_readers, log_scales=log_scales)


def _create_attention_tiles(arena: HugePageArena, head_dim: int) -> Pointer[AttentionTile]:
    tiles = allocate_array(AttentionTile, MAX_TILES)
    for index in range(MAX_TILES):
        tiles[index].set_fields(
            queries=arena.allocate_array(np.uint8, TILE_QUERIES, head_dim + SCALE_BYTES),
            factor_scratch=arena.allocate_array(
                np.uint8, FACTOR_ROWS * TILE_QUERIES, head_dim + SCALE_BYTES
            ),
            slots=arena.allocate_array(np.int16, TILE_QUERIES),
            output_indices=arena.allocate_array(np.int32, TILE_QUERIES),
            offsets=arena.allocate_array(np.int32, TILE_QUERIES),
            score_shifts=arena.allocate_array(np.int32, TILE_QUERIES),
            scores=arena.allocate_array(np.int16, _MAX_GROUPS, TILE_SCORES),
            minima=arena.allocate_array(np.int16, 2, TILE_SCORES),
            denominators=arena.allocate_array(np.int32, TILE_QUERIES, LANES),
            partial_sums=arena.allocate_array(np.int32, TILE_QUERIES, SUM_LANES),
            numerators=arena.allocate_array(np.int64, TILE_QUERIES, head_dim),
        )
    return tiles


def create_workspace(config: ModelConfig) -> Workspace:
    arena, head_dim = HugePageArena(), config.head_dim
    qkv_size = (config.num_attention_heads + 2 * config.num_key_value_heads) * head_dim
    max_size = max(qkv_size, config.hidden_size, 2 * config.moe_intermediate_size)
    float_count = max(
        MAX_BATCH_ROWS * (round_up_to_panels(max_size) + OUTPUT_PADDING),
        MAX_LOGIT_ROWS * (round_up_to_panels(config.vocab_size) + OUTPUT_PADDING),
    )
    return Workspace(
        kv_head=_create_kv_head(arena, head_dim),
        attention_tiles=_create_attention_tiles(arena, head_dim),
        quantized_rows=arena.allocate_array(np.uint8, MAX_BATCH_ROWS, max_size + SCALE_BYTES),
        factors=arena.allocate_array(
            np.uint8, FACTOR_ROWS * MAX_BATCH_ROWS, max_size + SCALE_BYTES
        ),
        row_offsets=arena.allocate_array(np.int32, MAX_BATCH_ROWS),
        active_experts=arena.allocate_array(np.int16, config.num_experts),
        first_calls=arena.allocate_array(np.int16, config.num_experts),
        next_calls=arena.allocate_array(np.int16, MAX_BATCH_ROWS, config.num_experts_per_tok),
        float_rows=arena.allocate_array(np.float32, float_count),
    )
