"""Zeroes the positions of a block that its cache does not reference.

In the pool they hold rejected drafts, or the KV of the block's previous owner. Attention ignores
them, but they must not reach a spill file or a peer (journal/cache-deletion.md).
"""

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_blocks import get_key_lane
from stickymoe.kernels.kv_layout import BLOCK_SIZE, GROUP_SIZE, VALUE_LANES, VALUE_RUN
from stickymoe.model.config import ModelConfig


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


class BlockMask:
    def __init__(self, config: ModelConfig) -> None:
        self._byte_positions = compute_byte_positions(config)

    def zero_unused_positions(self, blocks: NDArray[np.uint8], token_count: int) -> None:
        """`blocks` is [layer, block, bytes]. Its first `token_count` positions are kept.

        `token_count` must reach into the last block, and may go beyond it.
        """
        used_count = token_count - (blocks.shape[1] - 1) * BLOCK_SIZE
        assert used_count > 0
        if used_count < BLOCK_SIZE:
            blocks[:, -1] *= (self._byte_positions < used_count).view(np.uint8)
