"""Layout of one KV block of one layer.

A block holds `BLOCK_SIZE` positions of each KV head in turn. Each head consists of:

    per group of GROUP_SIZE positions, read by the scoring pass:
        keys + 128          uint8     [head_dim / 4, GROUP_SIZE, 4]
        key scales          bfloat16  [GROUP_SIZE]
        value log scales    int16     [GROUP_SIZE]
    per group of GROUP_SIZE positions, read by the value pass:
        values              int8      [head_dim / VALUE_LANES, GROUP_SIZE / 4, VALUE_LANES, 4]

Both passes read sequentially, and the last axis is the one that a byte dot product reduces.
"""

from stickymoe.model.config import ModelConfig

BLOCK_SIZE = 256
GROUP_SIZE = 32
VALUE_LANES = 16
SCALE_BYTES_PER_POSITION = 4


def get_block_bytes(config: ModelConfig) -> int:
    """Return the size of one block of one layer, a multiple of 1,024 bytes."""
    return BLOCK_SIZE * config.kv_bytes_per_token // config.num_layers
