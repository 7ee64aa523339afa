"""Allocates pool blocks in runs, which attention reads faster (journal/block-allocation.md)."""

import numpy as np


class BlockAllocator:
    """Takes blocks from the start of a free run, so unused memory is touched in ascending order."""

    def __init__(self, block_count: int) -> None:
        self.free_count = block_count
        self._is_free = np.ones(block_count, np.bool_)

    def allocate_blocks(self, block_count: int) -> list[int]:
        """Use the shortest free run that is long enough, or else the longest ones."""
        assert block_count <= self.free_count
        edges = np.flatnonzero(np.diff(self._is_free, prepend=False, append=False))
        starts, lengths = edges[::2], edges[1::2] - edges[::2]
        block_ids: list[int] = []
        while missing_count := block_count - len(block_ids):
            fitting = np.flatnonzero(lengths >= missing_count)
            run = fitting[lengths[fitting].argmin()] if len(fitting) else lengths.argmax()
            block_ids += range(starts[run], starts[run] + min(lengths[run], missing_count))
            lengths[run] = 0
        self._is_free[block_ids] = False
        self.free_count -= block_count
        return block_ids

    def free_blocks(self, block_ids: list[int]) -> None:
        self._is_free[block_ids] = True
        self.free_count += len(block_ids)
