"""Proves from memory that a key is not stored, which a damaged index in the file cannot."""

from array import array
from bisect import bisect_left, insort
from collections import defaultdict


class KeyHashes:
    """A sorted 32-bit hash of every stored key, by bucket."""

    def __init__(self) -> None:
        self._buckets: defaultdict[int, array[int]] = defaultdict(lambda: array("I"))

    def may_contain(self, bucket: int, key: str) -> bool:
        hashes, key_hash = self._buckets.get(bucket, ()), _hash_key(key)
        index = bisect_left(hashes, key_hash)
        return index < len(hashes) and hashes[index] == key_hash

    def add_key(self, bucket: int, key: str) -> None:
        insort(self._buckets[bucket], _hash_key(key))

    def remove_key(self, bucket: int, key: str) -> None:
        if self.may_contain(bucket, key):
            hashes = self._buckets[bucket]
            del hashes[bisect_left(hashes, _hash_key(key))]


def _hash_key(key: str) -> int:
    """`hash` has a random seed in each process, so a client cannot choose colliding keys."""
    return hash(key) & 0xFFFFFFFF
