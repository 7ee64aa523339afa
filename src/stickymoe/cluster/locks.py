"""Exclusive locks on directories. POSIX record locks also identify the process that holds them."""

import contextlib
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from pathlib import Path

from stickymoe.cluster.process import signal_node
from stickymoe.errors import UsageError

LOCK_FILE_NAME = "lock"
# A process that was just killed holds its lock until the kernel has released its memory.
LOCK_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.05

_FLOCK = struct.Struct("hhqqi4x")  # l_type, l_whence, l_start, l_len, l_pid


@contextlib.contextmanager
def lock_directory(directory: Path, timeout_s: float = LOCK_TIMEOUT_S) -> Iterator[None]:
    """Create and lock `directory`. Raises UsageError if another process holds the lock."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(directory / LOCK_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
    except OSError as error:
        raise UsageError(f"cannot use {directory} as a data directory: {error.strerror}") from None
    deadline = time.monotonic() + timeout_s
    with os.fdopen(descriptor, "a"):
        while not _try_lock(descriptor):
            if time.monotonic() > deadline:
                raise UsageError(f"{directory} is in use by process {find_lock_owner(directory)}")
            time.sleep(POLL_INTERVAL_S)
        yield


def find_lock_owner(directory: Path) -> int | None:
    """Return the pid that has locked `directory`.

    The owner must not call this: closing any descriptor of a file releases the caller's lock.
    """
    request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    try:
        with (directory / LOCK_FILE_NAME).open() as lock_file:
            lock_type, *_, pid = _FLOCK.unpack(fcntl.fcntl(lock_file, fcntl.F_GETLK, request))
    except OSError:
        return None
    # The pid is not positive if the owner is in another pid namespace or on another host.
    return int(pid) if lock_type != fcntl.F_UNLCK and pid > 0 else None


def signal_lock_owner(directory: Path, signal_number: int) -> bool:
    """Send `signal_number` to the process that has locked `directory`, if there is one."""
    pid = find_lock_owner(directory)
    if pid is not None:
        signal_node(pid, signal_number)
    return pid is not None


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
