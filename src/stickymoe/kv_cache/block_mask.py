"""Zeroes the positions of a block that its cache does not reference.

In the pool they hold rejected drafts, or the KV of the block's previous owner. Attention ignores
them, but they must not reach a spill file or a peer (journal/cache-deletion.md).
"""

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_blocks import get_key_lane
from stickymoe.kernels.kv_layout import BLOCK_SIZE, GROUP_SIZE, VALUE_LANES, VALUE_RUN
from stickymoe.kv_cache.disk_jobs import BlockRun
from stickymoe.model.config import ModelConfig
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer


def compute_byte_positions(config: ModelConfig) -> NDArray[np.uint8]:
    """Return the position that owns each byte of a block of one layer. See `kernels.kv_layout`."""
    positions = np.arange(BLOCK_SIZE, dtype=np.uint8)
    groups = positions.reshape(-1, GROUP_SIZE)
    key_lanes = get_key_lane.py_func(groups[0])  # type: ignore[attr-defined]
    lanes = groups.take(np.argsort(key_lanes), axis=1)
    keys = np.tile(lanes.repeat(4, axis=1), config.head_dim // 4)
    keys_and_scales = np.hstack((keys, lanes.repeat(2, axis=1), groups.repeat(2, axis=1)))
    value_runs = np.tile(positions.reshape(-1, VALUE_RUN)[::-1], VALUE_LANES)
    values = np.tile(value_runs.ravel(), config.head_dim // VALUE_LANES)
    return np.tile(np.concatenate((keys_and_scales.ravel(), values)), config.num_key_value_heads)


@kernel
def zero_block_tail(
    block: Pointer[np.uint8], byte_positions: Pointer[np.uint8], block_bytes: int, used_count: int
) -> None:
    """Keep the first `used_count` positions of one block of one layer."""
    if used_count < BLOCK_SIZE:
        limit = np.uint8(max(used_count, 0))
        for index in range(block_bytes):
            block[index] = block[index] if byte_positions[index] < limit else np.uint8(0)


@kernel
def zero_block_tails(run: BlockRun, byte_positions: Pointer[np.uint8], used_count: int) -> None:
    """Apply `zero_block_tail` to each layer of the first block of `run`."""
    for layer in range(run.end_layer - run.first_layer):
        block = run.pool + (layer * run.layer_bytes + run.block_ids[0] * run.block_bytes)
        zero_block_tail(block, byte_positions, run.block_bytes, used_count)
