"""Tells a data directory from its copies.

Device numbers, and some file systems' inode numbers, change at a reboot. The birth time does not,
and no copying tool can set it.
"""

import ctypes
import os
import struct
from pathlib import Path

_AT_FDCWD = -100
_STATX_BTIME = 0x800
# `struct statx` of statx(2), reduced to the seconds and nanoseconds of `stx_btime`.
_STATX = struct.Struct("=80xqI164x")


def read_directory_id(directory: Path) -> int:
    """Return the birth time in nanoseconds, or 0 if the file system records none."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.statx(_AT_FDCWD, os.fsencode(directory), 0, _STATX_BTIME, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))
    seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds)
