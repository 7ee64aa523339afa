"""Full and failing disks that need no privileges."""

import errno
import os
import resource
from contextlib import contextmanager
from pathlib import Path

from benchmarks.audit.stored_text import append_decompressed_text


def count_file_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


def read_file_bytes(directory):
    paths = [path for path in directory.iterdir() if not path.is_dir()]
    try:
        return b"".join(append_decompressed_text(path.read_bytes()) for path in paths)
    except FileNotFoundError:  # A copy of the log has replaced a listed file.
        return read_file_bytes(directory)


class DiskLimits:
    """Fails each `posix_fallocate` that would take a directory beyond `capacities[directory]`.

    SQLite's own writes are not limited. `fill_disk` asserts that they stayed within the capacity.
    """

    def __init__(self, monkeypatch):
        self.capacities = {}
        self._allocate = os.posix_fallocate
        monkeypatch.setattr(os, "posix_fallocate", self._allocate_within_capacity)

    def fill_disk(self, directory):
        """Let another program take all the free space."""
        byte_count = count_file_bytes(directory)
        assert byte_count <= self.capacities.get(directory, byte_count)
        self.capacities[directory] = byte_count

    def _allocate_within_capacity(self, descriptor, offset, length):
        directory = Path(f"/proc/self/fd/{descriptor}").readlink().parent
        added_bytes = offset + length - os.fstat(descriptor).st_size
        is_limited = added_bytes > 0 and directory in self.capacities
        if is_limited and count_file_bytes(directory) + added_bytes > self.capacities[directory]:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        self._allocate(descriptor, offset, length)


@contextmanager
def limit_file_size(byte_count, pid=0):
    """Make the kernel refuse the writes of process `pid` beyond offset `byte_count` of any file."""
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
