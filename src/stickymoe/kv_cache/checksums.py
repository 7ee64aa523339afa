"""The checksum of KV blocks and manifests. XXH3 cannot be called from a kernel."""

import numpy as np

from stickymoe.model.hashing import GOLDEN_GAMMA
from stickymoe.native.compiler import kernel
from stickymoe.native.pointer import Pointer, cast_pointer

_KEY_STEP, _LOW_HALF, _HALF_BITS = np.uint64(GOLDEN_GAMMA), np.uint64(2**32 - 1), np.uint64(32)


@kernel
def compute_checksum(block: Pointer[np.uint8], byte_count: int) -> np.uint64:
    """Sum the product of each keyed word's halves, and the word with its halves swapped.

    The key depends on the word's index. No change to one half of a word can cancel out.
    """
    words, total = cast_pointer(block, np.uint64), np.uint64(0)
    key = _KEY_STEP
    for index in range(byte_count // 8):
        word = words[index]
        keyed = word ^ key
        total += (keyed & _LOW_HALF) * (keyed >> _HALF_BITS)
        total += (word << _HALF_BITS) | (word >> _HALF_BITS)
        key += _KEY_STEP
    return total
