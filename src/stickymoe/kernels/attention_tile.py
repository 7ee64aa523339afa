"""The state that both attention passes share: a tile of queries over one KV head of one sequence.

The exact softmax needs each query's maximum score first, so there are two passes:
`attention_scores` reads the keys, then `attention_values` reads the values.
"""

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_GROUPS, GROUP_SIZE
from stickymoe.kernels.structs import AttentionTile
from stickymoe.native.compiler import inline_kernel
from stickymoe.native.pointer import Pointer

TILE_QUERIES = 4

# Per group, `tile.scores` has one row for each query and then one of value log scales.
TILE_SCORES = TILE_QUERIES * GROUP_SIZE
GROUP_SCORES = TILE_SCORES + GROUP_SIZE

# A negated score that has weight 0.
MASKED_SCORE = np.int16(2**15 - 1)


@inline_kernel
def get_block_head(tile: AttentionTile, group: int) -> Pointer[np.uint8]:
    """Return the tile's KV head in the block that holds `group`."""
    block: int = tile.block_table[group // BLOCK_GROUPS]
    return tile.head_kv + block * tile.block_bytes
