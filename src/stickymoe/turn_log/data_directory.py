"""The names of the log's files, and renames that keep a database with its WAL."""

import os
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_128

LOG_FILE_NAME = "turn-log.sqlite"
CORRUPT_FILE_NAME = "turn-log.corrupt"
COPY_FILE_NAME = "turn-log.copy"
QUARANTINED_COPY_FILE_NAME = "turn-log.quarantined-copy"
# These are followed by a number.
QUARANTINED_FILE_PREFIX = "turn-log.quarantined-"
ORIGINAL_FILE_PREFIX = "turn-log.original-"
UNREADABLE_FILE_PREFIX = "turn-log.unreadable-"
FILE_SUFFIXES = ("-wal", "")
_CHUNK_BYTES = 1 << 20


def list_numbered_files(directory: Path, prefix: str) -> list[Path]:
    """Return the databases in the order of their creation."""
    numbers = (path.name.removeprefix(prefix) for path in directory.glob(f"{prefix}*"))
    return [directory / f"{prefix}{n}" for n in sorted(filter(str.isdecimal, numbers), key=int)]


def get_next_path(directory: Path, prefix: str) -> Path:
    paths = list_numbered_files(directory, prefix)
    number = int(paths[-1].name.removeprefix(prefix)) + 1 if paths else 1
    return directory / f"{prefix}{number}"


def rename_database(path: Path, prefix: str) -> Path:
    """After a crash, a second call reunites the database with its WAL."""
    new_path = get_next_path(path.parent, prefix)
    for suffix in FILE_SUFFIXES:
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").replace(f"{new_path}{suffix}")
        sync_directory(path.parent)
    return new_path


def compute_database_digest(path: Path) -> bytes:
    """Identify the contents of a closed database and of its WAL, under any name."""
    digest = xxh3_128()
    for suffix in FILE_SUFFIXES:
        with suppress(FileNotFoundError), Path(f"{path}{suffix}").open("rb") as file:
            while chunk := file.read(_CHUNK_BYTES):
                digest.update(chunk)
    return digest.digest()


def delete_database(path: Path) -> None:
    for suffix in FILE_SUFFIXES:
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
