"""Layout of one KV block of one layer.

A block holds `BLOCK_SIZE` positions of each KV head in turn. Each head consists of:

    per group of GROUP_SIZE positions, read by the scoring pass:
        keys + 128          uint8     [head_dim / 4, GROUP_SIZE, 4]
        key scales          bfloat16  [GROUP_SIZE]
        value log scales    int16     [GROUP_SIZE]
    read by the value pass, with the first three axes reversed:
        values              int8      [head_dim / 16, BLOCK_SIZE / 8, 2, 8 channels, 8 positions]

Keys and their scales are in the order of `get_key_lane`, which `pack_to_int16` undoes at no cost.
The last axis is the one that a dot product instruction reduces. Keys are read upward and values
downward, so the hardware prefetcher overshoots only into bytes of the same block that are needed
anyway. See journal/decode-attention.md.
"""

from stickymoe.model.config import ModelConfig

# Blocks are spilled to disk and sent to peers. Increment this with any change to the layout.
LAYOUT_VERSION = 3

BLOCK_SIZE = 256
GROUP_SIZE = 32
BLOCK_GROUPS = BLOCK_SIZE // GROUP_SIZE
VALUE_LANES = 16
VALUE_RUN = 8
VALUE_GROUP_BYTES = GROUP_SIZE * VALUE_LANES
SCALE_BYTES_PER_POSITION = 4


def get_block_bytes(config: ModelConfig) -> int:
    """Return the size of one block of one layer, a multiple of 1,024 bytes."""
    return BLOCK_SIZE * config.kv_bytes_per_token // config.num_layers
