"""Aligned memory for kernels."""

import contextlib
import math
import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stickymoe.kernels.tile_memory import CACHE_LINE_BYTES

_HUGE_PAGE_BYTES = 2 << 20


def map_anonymous_pages(byte_count: int) -> NDArray[np.uint8]:
    """Return zeroed, page-aligned memory that becomes resident on first use, in huge pages."""
    memory = mmap.mmap(-1, max(byte_count, 1), flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with contextlib.suppress(OSError):  # the kernel may lack transparent huge pages
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8)[:byte_count]


class HugePageArena:
    """Allocates adjacent arrays in huge pages, so that few TLB entries cover all of them."""

    def __init__(self) -> None:
        self._free_bytes: NDArray[np.uint8] = np.empty(0, np.uint8)

    def allocate_array(self, dtype: type[np.generic], *shape: int) -> NDArray[Any]:
        """Return a zeroed array that starts at a cache line."""
        byte_count = math.prod(shape) * np.dtype(dtype).itemsize
        if byte_count > len(self._free_bytes):
            memory = map_anonymous_pages(byte_count + 2 * _HUGE_PAGE_BYTES)
            self._free_bytes = memory[-memory.ctypes.data % _HUGE_PAGE_BYTES :]
        array = self._free_bytes[:byte_count].view(dtype).reshape(shape)
        self._free_bytes = self._free_bytes[byte_count + -byte_count % CACHE_LINE_BYTES :]
        return array
