"""Memory that is aligned for O_DIRECT."""

import contextlib
import mmap
import os

import numpy as np
from numpy.typing import NDArray

ALIGNMENT_BYTES = 4096
MAX_BUFFERS_PER_CALL = os.sysconf("SC_IOV_MAX")


def map_anonymous_pages(byte_count: int) -> NDArray[np.uint8]:
    """Return zeroed, page-aligned memory that becomes resident on first use, in huge pages."""
    memory = mmap.mmap(-1, max(byte_count, 1), flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with contextlib.suppress(OSError):  # the kernel may lack transparent huge pages
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8)[:byte_count]


def allocate_aligned_bytes(byte_count: int) -> NDArray[np.uint8]:
    """Return a small zeroed buffer from the heap, which saves a mapping and its page faults."""
    memory = np.zeros(byte_count + ALIGNMENT_BYTES, np.uint8)
    return memory[-memory.ctypes.data % ALIGNMENT_BYTES :][:byte_count]
