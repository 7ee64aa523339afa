import numpy as np
import pytest

from stickymoe.kernels.bit_packing import count_packed_bytes, find_bit_count, pack_bits, unpack_bits
from stickymoe.native.pointer import get_pointer

GUARD_WORD = 0xDEADBEEF


@pytest.mark.parametrize("value_count", [16, 64, 7 * 64, 512, 256 * 64])
def test_every_width_round_trips_within_its_byte_count(value_count):
    rng = np.random.default_rng(value_count)
    for bit_count in range(1, 33):
        limit = 2 ** (bit_count - 1)
        values = rng.integers(-limit, limit, value_count).astype(np.int32)
        values[rng.integers(value_count)] = rng.choice([-limit, limit - 1])
        assert find_bit_count(get_pointer(values), value_count) == bit_count

        byte_count = count_packed_bytes(value_count, bit_count)
        assert 0 <= byte_count - value_count * bit_count // 8 < 64
        words = np.full(byte_count // 4 + 16, GUARD_WORD, np.uint32)
        pack_bits(get_pointer(values), value_count, bit_count, get_pointer(words))
        assert (words[-16:] == GUARD_WORD).all()

        unpacked = np.zeros_like(values)
        unpack_bits(get_pointer(words), value_count, bit_count, get_pointer(unpacked))
        np.testing.assert_array_equal(unpacked, values)


def test_no_values_take_no_bytes():
    assert count_packed_bytes(0, find_bit_count(get_pointer(np.zeros(0, np.int32)), 0)) == 0
