"""The key ranges within a bucket, so that catch-up lists only the ranges that differ.

A key's hash decides whether it starts a range. Replicas with equal keys thus have equal ranges.
"""

from typing import NamedTuple

from xxhash import xxh3_64_intdigest

MEAN_RANGE_KEY_COUNT = 64


def is_range_start(key: str) -> bool:
    """The seed makes the result independent of the key's bucket."""
    return xxh3_64_intdigest(key.encode(), seed=1) % MEAN_RANGE_KEY_COUNT == 0


class KeyRange(NamedTuple):
    """`digest` is the XOR of the head checksums. `end_key` is exclusive, and None is unbounded."""

    digest: int
    start_key: str = ""
    end_key: str | None = None
