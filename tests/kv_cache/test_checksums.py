import numpy as np

from stickymoe.kv_cache.checksums import compute_checksum
from stickymoe.native.pointer import get_pointer


def compute_checksums(blocks):
    return [compute_checksum(get_pointer(block), len(block)) for block in blocks]


def test_every_flipped_bit_changes_the_checksum():
    flips = np.packbits(np.eye(8193, 8192, dtype=np.uint8), axis=1)
    for block in np.zeros(1024, np.uint8), np.random.default_rng(0).integers(0, 256, 1024, "u1"):
        checksums = compute_checksums(block ^ flips)
        assert checksums[-1] not in checksums[:-1]


def test_moved_words_and_sectors_change_the_checksum():
    block = np.random.default_rng(0).integers(0, 256, 9216, np.uint8)
    rotations = np.stack([np.roll(block, shift) for shift in range(0, len(block), 8)])
    assert len(set(compute_checksums(rotations))) == len(rotations)
