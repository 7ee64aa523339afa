"""Scatter-gather file I/O that leaves nothing in the page cache."""

import contextlib
import errno
import fcntl
import mmap
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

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


@contextlib.contextmanager
def open_uncached(path: Path, flags: int) -> Iterator[int]:
    """Yield a descriptor with O_DIRECT. Where that is unsupported, evict the pages afterwards."""
    descriptor = os.open(path, flags, 0o600)
    try:
        with contextlib.suppress(OSError):
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)
        yield descriptor
        if not fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            os.fdatasync(descriptor)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    finally:
        os.close(descriptor)


def transfer_buffers(
    system_call: Callable[[int, Sequence[memoryview], int], int],
    descriptor: int,
    buffers: Sequence[memoryview],
    offset: int,
) -> None:
    """Apply `os.preadv` or `os.pwritev` to all of `buffers`, or raise OSError."""
    for start in range(0, len(buffers), MAX_BUFFERS_PER_CALL):
        batch = buffers[start : start + MAX_BUFFERS_PER_CALL]
        try:
            byte_count = system_call(descriptor, batch, offset)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            # The device needs a coarser alignment than the buffers have: clear O_DIRECT.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
            byte_count = system_call(descriptor, batch, offset)
        expected_bytes = sum(map(len, batch))
        if byte_count != expected_bytes:
            raise OSError(f"transferred {byte_count} of {expected_bytes} bytes at offset {offset}")
        offset += byte_count
