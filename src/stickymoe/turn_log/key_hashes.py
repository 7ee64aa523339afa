"""Proves from memory that a key is not stored, which a damaged index in the file cannot."""

import secrets
from array import array
from bisect import bisect_left, insort
from collections import defaultdict

from xxhash import xxh32_intdigest


class KeyHashes:
    """A sorted 32-bit hash of every stored key, by bucket."""

    def __init__(self) -> None:
        self._buckets: defaultdict[int, array[int]] = defaultdict(lambda: array("I"))
        self.seed = secrets.randbits(32)  # A client cannot choose colliding keys.

    def count_keys(self) -> int:
        return sum(map(len, self._buckets.values()))

    def encode_buckets(self) -> dict[int, bytes]:
        return {bucket: hashes.tobytes() for bucket, hashes in self._buckets.items()}

    def load_buckets(self, seed: int, buckets: dict[int, bytes]) -> None:
        self.seed = seed
        self._buckets.update((bucket, array("I", data)) for bucket, data in buckets.items())

    def _hash_key(self, key: str) -> int:
        return xxh32_intdigest(key.encode(), self.seed)

    def may_contain(self, bucket: int, key: str) -> bool:
        hashes, key_hash = self._buckets.get(bucket, ()), self._hash_key(key)
        index = bisect_left(hashes, key_hash)
        return index < len(hashes) and hashes[index] == key_hash

    def add_key(self, bucket: int, key: str) -> None:
        insort(self._buckets[bucket], self._hash_key(key))

    def remove_key(self, bucket: int, key: str) -> None:
        if self.may_contain(bucket, key):
            hashes = self._buckets[bucket]
            del hashes[bisect_left(hashes, self._hash_key(key))]
