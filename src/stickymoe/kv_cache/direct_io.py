"""Memory that is aligned for O_DIRECT."""

import os

import numpy as np
from numpy.typing import NDArray

ALIGNMENT_BYTES = 4096
MAX_BUFFERS_PER_CALL = os.sysconf("SC_IOV_MAX")


def allocate_aligned_bytes(byte_count: int) -> NDArray[np.uint8]:
    """Return a small zeroed buffer from the heap, which saves a mapping and its page faults."""
    memory = np.zeros(byte_count + ALIGNMENT_BYTES, np.uint8)
    return memory[-memory.ctypes.data % ALIGNMENT_BYTES :][:byte_count]
