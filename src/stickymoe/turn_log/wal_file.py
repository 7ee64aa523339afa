"""SQLite's write-ahead log as a file that keeps its disk blocks.

Blocks that are freed on a full disk go to the next program that writes. So the WAL is overwritten
with zeros where SQLite would truncate or delete it. SQLite reads a zeroed WAL as an empty one.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_CHUNK_BYTES = 64 << 10
_HEADER_BYTES = 32
_FRAME_HEADER_BYTES = 24
_RENAMED_SUFFIX = ".reserve"


def restore_renamed_wal(database_path: Path) -> None:
    """Finish a `prevent_deletion` that a crash interrupted. The file has only zeros."""
    renamed_path, path = database_path.with_suffix(_RENAMED_SUFFIX), Path(f"{database_path}-wal")
    if not renamed_path.exists():
        return
    if path.exists() and path.stat().st_size:
        renamed_path.unlink()
    else:
        renamed_path.replace(path)


class WalFile:
    """Create it once the connection to `database_path` has opened its WAL."""

    def __init__(self, database_path: Path) -> None:
        self.path = Path(f"{database_path}-wal")
        self._file = self.path.open("r+b", buffering=0)
        self._allocated_bytes = 0
        # Frames are written without gaps, but an interrupted `erase_frames` leaves some.
        self._may_have_gaps = True

    def get_size(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def allocate_bytes(self, byte_count: int) -> None:
        if byte_count > self._allocated_bytes:
            os.posix_fallocate(self._file.fileno(), 0, byte_count)
            self._allocated_bytes = byte_count

    def iterate_page_numbers(self, page_bytes: int) -> Iterator[int]:
        """Yield the page number of each frame since the last `erase_frames`."""
        frame_bytes = _FRAME_HEADER_BYTES + page_bytes
        with open(self._file.fileno(), "rb", buffering=_CHUNK_BYTES, closefd=False) as file:
            file.seek(_HEADER_BYTES)
            while page_number := int.from_bytes(file.read(frame_bytes)[:4]):
                yield page_number

    def erase_frames(self) -> None:
        """Call directly after a complete checkpoint."""
        descriptor = self._file.fileno()
        may_have_gaps, self._may_have_gaps = self._may_have_gaps, True
        for offset in range(0, self.get_size(), _CHUNK_BYTES):
            chunk = os.pread(descriptor, _CHUNK_BYTES, offset)
            if chunk != (zeros := bytes(len(chunk))):
                if offset == 0:
                    # Otherwise a crash could leave a valid prefix, which would undo later frames.
                    os.pwrite(descriptor, zeros[:_HEADER_BYTES], 0)
                    os.fdatasync(descriptor)
                if os.pwrite(descriptor, zeros, offset) < len(zeros):
                    raise OSError(f"short write at offset={offset} of {self.path.name}")
            elif not may_have_gaps:
                break
        self._may_have_gaps = False

    @contextmanager
    def prevent_deletion(self) -> Iterator[None]:
        """Rename the erased file while the connection closes."""
        renamed_path = self.path.replace(self.path.with_suffix(_RENAMED_SUFFIX))
        yield
        renamed_path.replace(self.path)

    def close(self) -> None:
        self._file.close()
