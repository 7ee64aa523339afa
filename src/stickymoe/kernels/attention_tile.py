"""What both attention passes share. A tile is four queries over one KV head of one sequence.

The exact softmax needs each query's maximum score first, so there are two passes:
`attention_scores` reads the keys, then `attention_values` reads the values.
"""

import numpy as np

from stickymoe.kernels.kv_layout import BLOCK_GROUPS, GROUP_SIZE
from stickymoe.kernels.structs import KvHead
from stickymoe.native.compiler import inline_kernel
from stickymoe.native.pointer import Pointer

TILE_QUERIES = 4

# Up to this many tiles share one read of a KV head from memory.
MAX_TILES = 4

# Per group, `tile.scores` has one row for each query.
TILE_SCORES = TILE_QUERIES * GROUP_SIZE

# A negated score that has weight 0.
MASKED_SCORE = np.int16(2**15 - 1)

# A draft tree has at most `GROUP_SIZE` rows, in consecutive slots. `KvHead.last_readers` covers its
# two groups and one that stands for all others: in the order of the slots, then of the key lanes.
READER_GROUPS = 3
READER_COUNT = READER_GROUPS * GROUP_SIZE


@inline_kernel
def get_block_head(head: KvHead, group: int) -> Pointer[np.uint8]:
    """Return `head` in the block that holds `group`."""
    block: int = head.block_table[group // BLOCK_GROUPS]
    return head.pool + block * head.block_bytes
