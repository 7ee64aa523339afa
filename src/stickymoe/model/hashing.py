"""SplitMix64, the source of synthetic weights, sampling noise and state hashes."""

import numpy as np

from stickymoe.model.arrays import UInt64Array

GOLDEN_GAMMA = 0x9E3779B97F4A7C15
MIX_MULTIPLIERS = (0xBF58476D1CE4E5B9, 0x94D049BB133111EB)


def hash_uint64(values: UInt64Array) -> UInt64Array:
    """Apply one SplitMix64 step, a bijection, to each element. Arithmetic is modulo 2**64."""
    mixed: UInt64Array = values + np.uint64(GOLDEN_GAMMA)
    mixed = (mixed ^ (mixed >> np.uint64(30))) * np.uint64(MIX_MULTIPLIERS[0])
    mixed = (mixed ^ (mixed >> np.uint64(27))) * np.uint64(MIX_MULTIPLIERS[1])
    return mixed ^ (mixed >> np.uint64(31))


def generate_hashes(seed: int, stream: int, count: int) -> UInt64Array:
    """Return `hash(hash(hash(seed) + stream) + index)` for each index below `count`."""
    seed_hash = hash_uint64(np.array([seed % 2**64], np.uint64))
    stream_key = hash_uint64(seed_hash + np.uint64(stream))
    return hash_uint64(np.arange(count, dtype=np.uint64) + stream_key[0])
