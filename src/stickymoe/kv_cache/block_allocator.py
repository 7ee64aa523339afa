"""Allocates pool blocks in runs, which attention reads faster (journal/block-allocation.md)."""

import numpy as np
from numpy.typing import NDArray

from stickymoe.kv_cache.shared_prefix import PrefixIndex

BlockIds = list[int] | NDArray[np.int32]
"""Without repetitions."""


class BlockAllocator:
    """Takes blocks from the start of a free run, so unused memory is touched in ascending order.

    Each cache that uses a block holds one reference to it. A lease also pins its blocks.
    """

    def __init__(self, block_count: int) -> None:
        self.block_count = self.free_count = block_count
        self.prefixes = PrefixIndex()
        self._reference_counts = np.zeros(block_count, np.int32)
        self._pin_counts = np.zeros(block_count, np.int32)

    def allocate_blocks(self, block_count: int) -> list[int]:
        """Use the shortest free run that is long enough, or else the longest ones."""
        assert block_count <= self.free_count
        edges = np.flatnonzero(np.diff(self._reference_counts == 0, prepend=False, append=False))
        starts, lengths = edges[::2], edges[1::2] - edges[::2]
        block_ids: list[int] = []
        while missing_count := block_count - len(block_ids):
            fitting = np.flatnonzero(lengths >= missing_count)
            run = fitting[lengths[fitting].argmin()] if len(fitting) else lengths.argmax()
            block_ids += range(starts[run], starts[run] + min(lengths[run], missing_count))
            lengths[run] = 0
        self._reference_counts[block_ids] = 1
        self.free_count -= block_count
        return block_ids

    def add_references(self, block_ids: BlockIds) -> None:
        self._reference_counts[block_ids] += 1

    def free_blocks(self, block_ids: BlockIds) -> None:
        """Remove one reference to each block, and free those that have no other."""
        if not len(block_ids):
            return
        indices = np.asarray(block_ids)
        self._reference_counts[indices] -= 1
        freed_ids = indices[self._reference_counts[indices] == 0].tolist()
        self.free_count += len(freed_ids)
        self.prefixes.remove_blocks(freed_ids)

    def pin_blocks(self, block_ids: BlockIds) -> None:
        self._pin_counts[block_ids] += 1

    def unpin_blocks(self, block_ids: BlockIds) -> None:
        self._pin_counts[block_ids] -= 1

    def count_pinned_blocks(self, block_ids: BlockIds | slice = slice(None)) -> int:
        return int(np.count_nonzero(self._pin_counts[block_ids]))

    def count_shared_blocks(self, block_ids: BlockIds | slice = slice(None)) -> int:
        return int(np.count_nonzero(self._reference_counts[block_ids] > 1))
