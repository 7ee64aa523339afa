"""Checksummed files in the cache directory, which several processes may share.

A file holds its content and then an XXH3 checksum of its name and content, so an intact file under
another entry's name does not load either. Nothing is synced: a torn file fails its checksum.
"""

import contextlib
import logging
import os
import uuid
from pathlib import Path

import platformdirs
import xxhash

CHECKSUM_BYTES = 16

logger = logging.getLogger(__name__)


def get_cache_directory() -> Path:
    """Return the directory of compiled kernels, packed models and checkpoint digests."""
    return Path(os.environ.get("STICKYMOE_CACHE_DIR") or platformdirs.user_cache_dir("stickymoe"))


def compute_checksum(path: Path, content: bytes) -> bytes:
    """The last two components of `path` identify an entry, so the cache directory can be copied."""
    checksum = xxhash.xxh3_128(os.fsencode(f"{path.parent.name}/{path.name}\0"))
    checksum.update(content)
    return checksum.digest()


def read_cache_file(path: Path) -> bytes | None:
    """Return the verified content, or None if the file is missing, unreadable or damaged."""
    try:
        data = path.read_bytes()
    except OSError:
        return None
    content = data[:-CHECKSUM_BYTES]
    if compute_checksum(path, content) != data[-CHECKSUM_BYTES:]:
        log_damaged_file(path)
        return None
    return content


def write_cache_file(path: Path, content: bytes) -> None:
    """Replace the file atomically. A failure is only logged, since the caller has the content."""
    temporary_path = path.with_name(f"{uuid.uuid4().hex}.tmp")
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path.write_bytes(content + compute_checksum(path, content))
        temporary_path.replace(path)
    except OSError as error:
        logger.warning("cannot write cache file %s: %s", path, error.strerror)
        with contextlib.suppress(OSError):
            temporary_path.unlink()


def log_damaged_file(path: Path) -> None:
    logger.warning("cache file %s does not match its checksum; rebuilding it", path)
