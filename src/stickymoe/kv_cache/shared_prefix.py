"""Finds the pool blocks that hold the KV of a system prompt or of tool definitions. No I/O.

The index holds no reference. A block stays in it only while some cache uses that block, so it
is evicted, and erased, with the last of them (journal/shared-prefixes.md).
"""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.kv_layout import BLOCK_SIZE


class SharedPrefix(NamedTuple):
    """The leading tokens of a prompt whose KV other conversations may use."""

    token_count: int = 0
    hashes: tuple[bytes, ...] = ()
    """One per block, of the scope and of all tokens through that block. The last may be partial."""

    @property
    def whole_block_hashes(self) -> tuple[bytes, ...]:
        return self.hashes[: self.token_count // BLOCK_SIZE]

    def count_tokens(self, block_count: int) -> int:
        """Return the tokens in the first `block_count` blocks."""
        return min(block_count * BLOCK_SIZE, self.token_count)

    def count_complete_blocks(self, token_count: int) -> int:
        """Return how many of `hashes` the first `token_count` tokens cover."""
        return len(self.hashes) if token_count >= self.token_count else token_count // BLOCK_SIZE


NO_PREFIX = SharedPrefix()


def hash_prefix(scope: str, token_ids: NDArray[np.int32]) -> SharedPrefix:
    """Prefixes of different scopes share nothing. A collision would give a wrong reply."""
    hashes, value = [], hashlib.sha256(scope.encode()).digest()
    for start in range(0, len(token_ids), BLOCK_SIZE):
        value = hashlib.sha256(value + token_ids[start : start + BLOCK_SIZE].tobytes()).digest()
        hashes.append(value)
    return SharedPrefix(len(token_ids), tuple(hashes))


class PrefixIndex:
    """A whole block is shared by reference. A partial one is copied, since replies continue it."""

    def __init__(self) -> None:
        self._block_ids: dict[bytes, dict[int, None]] = {}
        # Each block's hash, and the number of its positions that the hash covers.
        self._contents: dict[int, tuple[bytes, int]] = {}

    def find_blocks(self, hashes: Iterable[bytes]) -> list[int]:
        """Return the oldest block of each hash, up to the first hash that has none."""
        found_ids = []
        for block_hash in hashes:
            if block_hash not in self._block_ids:
                break
            found_ids.append(next(iter(self._block_ids[block_hash])))
        return found_ids

    def get_whole_block_hash(self, block_id: int) -> bytes | None:
        block_hash, position_count = self._contents.get(block_id, (None, 0))
        return block_hash if position_count == BLOCK_SIZE else None

    def add_blocks(self, prefix: SharedPrefix, block_ids: Iterable[int], token_count: int) -> None:
        """`block_ids` hold the complete KV of the first `token_count` tokens."""
        hashes = prefix.hashes[: prefix.count_complete_blocks(token_count)]
        for index, (block_hash, block_id) in enumerate(zip(hashes, block_ids, strict=False)):
            if block_id not in self._contents:
                position_count = prefix.count_tokens(index + 1) - index * BLOCK_SIZE
                self._contents[block_id] = block_hash, position_count
                self._block_ids.setdefault(block_hash, {})[block_id] = None

    def truncate_block(self, block_id: int, position_count: int) -> None:
        """Call before the positions from `position_count` on are overwritten."""
        block_hash, hashed_count = self._contents.get(block_id, (b"", 0))
        if position_count < hashed_count:
            del self._contents[block_id], self._block_ids[block_hash][block_id]
            if not self._block_ids[block_hash]:
                del self._block_ids[block_hash]

    def remove_blocks(self, block_ids: Iterable[int]) -> None:
        for block_id in self._contents.keys() & block_ids:
            self.truncate_block(block_id, 0)

    def clear(self) -> None:
        self._block_ids.clear()
        self._contents.clear()
