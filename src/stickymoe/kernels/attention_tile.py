"""The state that both attention passes share: a tile of queries over one KV head of one sequence.

The exact softmax needs each query's maximum score first, so there are two passes:
`attention_scores` reads the keys, then `attention_values` reads the values.
"""

import numpy as np

from stickymoe.kernels.kv_layout import GROUP_SIZE
from stickymoe.kernels.structs import AttentionTile
from stickymoe.kernels.tile import Tile
from stickymoe.kernels.tile_math import select_lanes
from stickymoe.kernels.tile_memory import get_lane_indices, load_tile
from stickymoe.native.compiler import inline_kernel

TILE_QUERIES = 4

# Per group, `tile.scores` has one row for each query and then one of value log scales.
SCORE_ROWS = TILE_QUERIES + 1

# How far ahead in `tile.groups` both passes prefetch. See journal/decode-attention.md.
PREFETCH_GROUPS = 16


@inline_kernel
def mask_future(tile: AttentionTile, group: int, values: Tile, fill_value: np.generic) -> Tile:
    """Replace the lanes of `values` that lie after the position of their query."""
    positions = load_tile(tile.positions, 1, TILE_QUERIES, 1)
    is_visible = get_lane_indices(np.int16, GROUP_SIZE) + group * GROUP_SIZE <= positions
    return select_lanes(values, is_visible, fill_value)
