"""Recovers from a cached kernel that has a valid checksum, but crashes in the first self-test.

Only a fatal signal of the process's own making writes the record, so a kill costs no compilation.
"""

import contextlib
import faulthandler
import logging
from collections.abc import Iterator
from pathlib import Path

from stickymoe.native.cache_files import get_cache_directory
from stickymoe.native.compiler import get_kernel_directory

_FILE_NAME = "self-test-crash.log"

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def record_crash() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # Kernels in a read-only cache cannot be deleted either.
            file = stack.enter_context((get_cache_directory() / _FILE_NAME).open("ab"))
            stack.callback(
                faulthandler.enable if faulthandler.is_enabled() else faulthandler.disable
            )
            faulthandler.enable(file)
        yield


def delete_kernels_after_crash() -> None:
    """Call it before any kernel is loaded."""
    record_path = get_cache_directory() / _FILE_NAME
    with contextlib.suppress(OSError):
        if record_path.stat().st_size:
            reason = "the kernels crashed in the self-test of an earlier start; rebuilding them"
            logger.error("integrity check failed", extra={"reason": reason})
            remove_files(get_kernel_directory())
            record_path.unlink()


def remove_files(path: Path) -> None:
    """Remove the file `path`, or every file below it. A directory may be a link or mount point."""
    for file_path in [path, *path.rglob("*")]:
        with contextlib.suppress(OSError):
            file_path.unlink()
