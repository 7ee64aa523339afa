"""A size-aware LRU cache."""

from collections import OrderedDict
from typing import Generic, TypeVar

V = TypeVar("V")


class LruCache(Generic[V]):
    """Evicts the least recently stored entries when their sizes add up to more than `capacity`."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._entries: OrderedDict[str, tuple[V, int]] = OrderedDict()
        self._total_size = 0

    def __len__(self) -> int:
        return len(self._entries)

    def list_keys(self) -> list[str]:
        """Return the keys, most recently stored first."""
        return list(reversed(self._entries))

    def get(self, key: str) -> V | None:
        entry = self._entries.get(key)
        return None if entry is None else entry[0]

    def put(self, key: str, value: V, size: int = 1) -> None:
        self.discard(key)
        self._entries[key] = (value, size)
        self._total_size += size
        while self._total_size > self._capacity:
            self.discard(next(iter(self._entries)))

    def discard(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self._total_size -= entry[1]
