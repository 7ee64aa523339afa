import numpy as np

from stickymoe.kv_cache.block_io import compute_checksums
from stickymoe.native.pointer import get_pointer


def count_distinct_checksums(blocks):
    checksums = np.empty(len(blocks), np.uint64)
    compute_checksums(get_pointer(blocks), blocks.shape[1], len(blocks), get_pointer(checksums))
    return len(np.unique(checksums))


def test_every_flipped_bit_changes_the_checksum():
    flips = np.packbits(np.eye(8193, 8192, dtype=np.uint8), axis=1)
    for block in np.zeros(1024, np.uint8), np.random.default_rng(0).integers(0, 256, 1024, "u1"):
        checksums = np.empty(len(flips), np.uint64)
        compute_checksums(get_pointer(block ^ flips), 1024, len(flips), get_pointer(checksums))
        assert checksums[-1] not in checksums[:-1]


def test_moved_words_and_sectors_change_the_checksum():
    block = np.random.default_rng(0).integers(0, 256, 9216, np.uint8)
    rotations = np.stack([np.roll(block, shift) for shift in range(0, len(block), 8)])
    assert count_distinct_checksums(rotations) == len(rotations)
