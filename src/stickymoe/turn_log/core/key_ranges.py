"""Digests of the key ranges within a bucket, so that catch-up lists only the ranges that differ.

A key's hash decides whether it starts a range. Replicas with equal keys thus have equal ranges.
"""

from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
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


class BucketRanges(msgspec.Struct, array_like=True):
    """The consecutive ranges of one bucket."""

    digests: list[int]
    start_keys: list[str]
    """The first is empty."""

    def iterate_ranges(self, first_key: str) -> Iterator[KeyRange]:
        """Begin with the range that contains `first_key`."""
        for index in range(self._find_index(first_key), len(self.digests)):
            yield KeyRange(self.digests[index], *self.start_keys[index : index + 2])

    def toggle_checksum(self, key: str, checksum: int) -> None:
        self.digests[self._find_index(key)] ^= checksum

    def split_range(self, start_key: str, digest: int) -> None:
        """`digest` covers the keys from `start_key` to the end of the range that contains it."""
        index = self._find_index(start_key)
        if self.start_keys[index] != start_key:
            self.digests[index : index + 1] = self.digests[index] ^ digest, digest
            self.start_keys.insert(index + 1, start_key)

    def merge_ranges(self, start_key: str) -> None:
        """Join the range that begins at `start_key`, if there is one, to its predecessor."""
        index = self._find_index(start_key)
        if index and self.start_keys[index] == start_key:
            self.digests[index - 1] ^= self.digests[index]
            del self.digests[index], self.start_keys[index]

    def _find_index(self, key: str) -> int:
        return bisect_right(self.start_keys, key) - 1
