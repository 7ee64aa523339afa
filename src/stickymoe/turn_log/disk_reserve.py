"""Disk space that the log allocates in advance, so that it can still delete on a full disk.

The reserve is inside the log's own files, where no other program can take it: rows of zeros, whose
deletion frees pages, and a WAL that has room for the largest deletion. The database file is
extended before the write that needs the pages, so a checkpoint never needs free space.
See journal/turn-log-full-disk.md.
"""

import enum
import errno
import math
import os
import shutil
import sqlite3
from pathlib import Path

from stickymoe.turn_log.core.store import DiskFullError
from stickymoe.turn_log.wal_file import WalFile

PAGE_BYTES = 4096  # SQLite allows 2**32 pages, so a file ends at 17.6 TB.
MIN_RESERVE_BYTES = 512 << 10
MAX_RESERVE_BYTES = 64 << 20
MIN_WAL_BYTES = 1 << 20
# Deleting a dialogue of 16 MiB in 65,535 padded entries writes up to 310 MiB of frames.
MAX_WAL_BYTES = 384 << 20

_RESERVE_FRACTION_OF_LOG = 1 / 16
_MAX_CHECKPOINT_BYTES = 4 << 20
_ROW_BYTES = 32 << 10
_PAGE_SPLIT_BYTES = 16 * PAGE_BYTES  # The most that b-tree splits add to one write.
_GROWTH_STEP_BYTES = 64 << 10
_NO_SPACE_CODES = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


class ReserveFloor(float, enum.Enum):
    """The fraction of the reserve that a kind of write must leave."""

    PAYLOAD = 5 / 16
    NEW_KEY = 3 / 16
    """A promise or a tombstone for a key that is not stored. No deletion frees its row again.

    It is _PAGE_SPLIT_BYTES below PAYLOAD, since a checkpoint truncates the file's unused end.
    """
    ESSENTIAL = 0


class DiskReserve:
    """The methods that write need an open transaction.

    Close it after `connection`: closing any descriptor of the file releases SQLite's lock.
    """

    def __init__(self, connection: sqlite3.Connection, path: Path, wal: WalFile) -> None:
        self.is_full = False
        self.checkpoint_bytes = 0  # The size of the frames at which SQLite reuses the WAL.
        self.allows_checkpoints = True
        self._connection = connection
        self._wal = wal
        self._is_allocated = False  # The file has room for every page, up to the last write's.
        self._max_wal_bytes = min(MAX_WAL_BYTES, shutil.disk_usage(path).total // 4)
        self._file = path.open("r+b", buffering=0)

    def fileno(self) -> int:
        return self._file.fileno()

    def set_checkpoints(self, is_allowed: bool) -> None:
        self.allows_checkpoints = is_allowed
        page_count = max(self.checkpoint_bytes // PAGE_BYTES, 1) if is_allowed else 0
        self._connection.execute(f"PRAGMA wal_autocheckpoint = {page_count}")

    def count_used_bytes(self) -> int:
        (page_count,) = self._connection.execute("PRAGMA page_count").fetchone()
        (free_count,) = self._connection.execute("PRAGMA freelist_count").fetchone()
        if not 0 <= free_count < page_count:
            raise sqlite3.DatabaseError(f"free_count={free_count} with page_count={page_count}")
        return int(page_count - free_count) * PAGE_BYTES

    def provide_space(self, byte_count: int, floor: ReserveFloor) -> None:
        """Prepare a write. Raises DiskFullError unless it fits above `floor` or is essential."""
        byte_count += _PAGE_SPLIT_BYTES
        self._is_allocated = (
            not self.is_full and self._count_page_bytes() + byte_count <= self._get_file_bytes()
        )
        if self._is_allocated:
            return
        if self._try_allocate(byte_count + self._count_bytes_below_floor(floor)):
            return
        self.is_full = True
        missing_bytes = self.count_used_bytes() + byte_count - self._get_file_bytes()
        row_count = self._count_rows() - math.ceil(missing_bytes / _ROW_BYTES)
        if floor is not ReserveFloor.ESSENTIAL and (
            row_count < self._get_target_row_count() * floor
            or 2 * byte_count > self._wal.get_size()
        ):
            raise DiskFullError(f"the turn log's disk has no space for {byte_count} bytes")
        if self._has_table():
            self._connection.execute("DELETE FROM reserve WHERE rowid > ?", (row_count,))

    def allocate_pages(self) -> None:
        """Call before a commit. Raises OSError if essential writes have exceeded the reserve."""
        if not self._is_allocated:
            self._extend_file(self._count_page_bytes())

    def check_space(self) -> bool:
        """Update `is_full`. Returns whether `add_rows` is both needed and possible."""
        missing_count = self._count_missing_rows()
        self.is_full = not self._try_allocate(missing_count * _ROW_BYTES + _GROWTH_STEP_BYTES)
        return missing_count > 0 and not self.is_full

    def add_rows(self) -> None:
        """Add at most MIN_RESERVE_BYTES of the missing rows."""
        self._is_allocated = False
        row_count = min(self._count_missing_rows(), MIN_RESERVE_BYTES // _ROW_BYTES)
        self._connection.execute("CREATE TABLE IF NOT EXISTS reserve (zeros BLOB)")
        self._connection.executemany(
            "INSERT INTO reserve VALUES (zeroblob(?))", [(_ROW_BYTES,)] * row_count
        )

    def is_row_intact(self, row_id: int) -> bool:
        """A row with a damaged page pointer would free the pages of other rows."""
        rows = self._connection.execute("SELECT zeros FROM reserve WHERE rowid = ?", (row_id,))
        return rows.fetchall() in ([], [(bytes(_ROW_BYTES),)])

    def list_row_ids(self) -> range:
        return range(1, min(self._count_rows(), MAX_RESERVE_BYTES // _ROW_BYTES) + 1)

    def close(self) -> None:
        self._file.close()

    def _count_page_bytes(self) -> int:
        return int(self._connection.execute("PRAGMA page_count").fetchone()[0]) * PAGE_BYTES

    def _has_table(self) -> bool:
        return bool(self._connection.execute("PRAGMA table_info(reserve)").fetchall())

    def _count_rows(self) -> int:
        if not self._has_table():
            return 0
        return self._connection.execute("SELECT max(rowid) FROM reserve").fetchone()[0] or 0

    def _get_target_row_count(self) -> int:
        byte_count = int(self.count_used_bytes() * _RESERVE_FRACTION_OF_LOG)
        return min(max(byte_count, MIN_RESERVE_BYTES), MAX_RESERVE_BYTES) // _ROW_BYTES

    def _count_missing_rows(self) -> int:
        return max(self._get_target_row_count() - self._count_rows(), 0)

    def _count_bytes_below_floor(self, floor: ReserveFloor) -> int:
        """The pages that an essential write has freed below `floor` still belong to the reserve."""
        if not self.is_full:
            return 0
        floor_row_count = math.ceil(self._get_target_row_count() * floor)
        return max(floor_row_count - self._count_rows(), 0) * _ROW_BYTES

    def _get_file_bytes(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def _try_allocate(self, byte_count: int) -> bool:
        """Return whether both files have room for `byte_count` more bytes of rows."""
        required_bytes = self.count_used_bytes() + byte_count
        try:
            self._allocate_wal(required_bytes)
            if required_bytes > self._get_file_bytes():
                self._extend_file(required_bytes + _GROWTH_STEP_BYTES)
        except OSError as error:
            if error.errno not in _NO_SPACE_CODES:
                raise
            return False
        return True

    def _allocate_wal(self, used_bytes: int) -> None:
        """Half of the WAL is for earlier frames, and half for one write or deletion."""
        wal_bytes = min(2 * used_bytes, self._max_wal_bytes)
        wal_bytes = max(wal_bytes // MIN_WAL_BYTES, 1) * MIN_WAL_BYTES
        self._wal.allocate_bytes(wal_bytes)
        checkpoint_bytes = min(wal_bytes // 4, _MAX_CHECKPOINT_BYTES)
        if checkpoint_bytes > self.checkpoint_bytes:
            self.checkpoint_bytes = checkpoint_bytes
            self.set_checkpoints(self.allows_checkpoints)

    def _extend_file(self, byte_count: int) -> None:
        if byte_count > (file_bytes := self._get_file_bytes()):
            os.posix_fallocate(self._file.fileno(), file_bytes, byte_count - file_bytes)
