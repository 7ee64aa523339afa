import numpy as np
import pytest

from stickymoe.kernels.bit_packing import (
    count_packed_bytes,
    find_bit_counts,
    pack_bits,
    unpack_bits,
)
from stickymoe.native.pointer import get_pointer

GUARD_WORD = 0xDEADBEEF


@pytest.mark.parametrize("shape", [(1, 16), (1, 64), (7, 64), (3, 1536), (256, 64)])
def test_rows_of_every_width_round_trip_within_their_byte_count(shape):
    rng, (row_count, row_size) = np.random.default_rng(shape), shape
    for first_bit_count in range(1, 33):
        expected_counts = np.append(first_bit_count, rng.integers(1, 33, row_count - 1))
        limits = 2 ** (expected_counts[:, None] - 1)
        values = rng.integers(-limits, limits, shape).astype(np.int32)
        values[:, [rng.integers(row_size)]] = rng.choice([-limits, limits - 1])
        bit_counts = np.zeros(row_count, np.uint8)
        find_bit_counts(get_pointer(values), *shape, get_pointer(bit_counts))
        np.testing.assert_array_equal(bit_counts, expected_counts)

        byte_count = count_packed_bytes(get_pointer(bit_counts), *shape)
        assert 0 <= byte_count - row_size * expected_counts.sum() // 8 < 64
        words = np.full(byte_count // 4 + 16, GUARD_WORD, np.uint32)
        pack_bits(get_pointer(values), *shape, get_pointer(bit_counts), get_pointer(words))
        assert (words[-16:] == GUARD_WORD).all()

        unpacked = np.zeros_like(values)
        unpack_bits(get_pointer(words), *shape, get_pointer(bit_counts), get_pointer(unpacked))
        np.testing.assert_array_equal(unpacked, values)


@pytest.mark.parametrize(("bit_counts", "expected"), [([], 0), ([8, 0], -1), ([33], -1)])
def test_byte_count_of_no_rows_and_of_invalid_widths(bit_counts, expected):
    pointer = get_pointer(np.array(bit_counts, np.uint8))
    assert count_packed_bytes(pointer, len(bit_counts), 64) == expected
