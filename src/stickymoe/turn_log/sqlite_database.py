"""Transactions on the log's SQLite file, on a disk that may be full or failing."""

import os
import sqlite3
import traceback
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import msgspec

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.store import DamagedEntriesError, DiskFullError
from stickymoe.turn_log.disk_reserve import PAGE_BYTES, DiskReserve, ReserveFloor
from stickymoe.turn_log.wal_file import WalFile, restore_renamed_wal

# Exclusive locking, if set before any read, needs no -shm file. So a log opens on a full disk.
# DiskReserve raises wal_autocheckpoint once it has allocated the WAL.
_SETTINGS = f"""
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA page_size = {PAGE_BYTES};
PRAGMA max_page_count = 4294967294;
PRAGMA journal_mode = WAL;
PRAGMA wal_autocheckpoint = 1;
PRAGMA synchronous = FULL;
PRAGMA secure_delete = ON;
PRAGMA cell_size_check = ON;
PRAGMA temp_store = MEMORY;
"""
# A damaged schema or index gives the last four. Decoding errors have no code.
_CORRUPTION_CODES = (
    sqlite3.SQLITE_OK,
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_MISMATCH,
    sqlite3.SQLITE_TOOBIG,
)
# By offset: the page size, the WAL format's versions and the reserved bytes, and no auto-vacuum.
# SQLite accepts other values, and then refuses writes or overwrites rows.
# `VACUUM INTO` writes versions 1, which `journal_mode` raises to 2.
_HEADER_VALUES = {
    16: [PAGE_BYTES.to_bytes(2) + bytes([version, version, 0]) for version in (1, 2)],
    52: [bytes(4)],
    64: [bytes(4)],
}


class CorruptLogError(Exception):
    """The file failed a checksum or one of SQLite's structural checks."""


@contextmanager
def translate_errors() -> Iterator[None]:
    """Raise UnavailableError for a disk that refuses I/O, and CorruptLogError for bad contents."""
    try:
        yield
    except sqlite3.ProgrammingError:
        raise
    except OSError as error:
        raise UnavailableError(f"turn log storage failed: {error}") from error
    except (sqlite3.DatabaseError, msgspec.DecodeError, zlib.error, UnicodeDecodeError) as error:
        traceback.clear_frames(error.__traceback__)  # An unfinished cursor blocks checkpoints.
        name = getattr(error, "sqlite_errorname", type(error).__name__)
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_OK)
        if code & 0xFF not in _CORRUPTION_CODES and code != sqlite3.SQLITE_IOERR_SHORT_READ:
            raise UnavailableError(f"turn log storage failed: {error} ({name})") from error
        raise CorruptLogError(name) from error


def has_intact_header(descriptor: int) -> bool:
    """An empty file is a new database."""
    return all(
        os.pread(descriptor, len(values[0]), offset) in (*values, b"")
        for offset, values in _HEADER_VALUES.items()
    )


class SqliteDatabase:
    """Writes accumulate in one transaction until `commit`. Call `roll_back` after an error."""

    def __init__(self, path: Path) -> None:
        restore_renamed_wal(path)
        with suppress(FileNotFoundError), path.open("rb") as file:
            if not has_intact_header(file.fileno()):
                raise CorruptLogError(
                    f"the file header is damaged, or its page size is not {PAGE_BYTES}"
                )
        self.connection = sqlite3.connect(path)
        self.write_error: str | None = None
        # Damaged rows that no deletion can purge. The file stores this flag as its user_version.
        self.has_orphaned_entries = False
        self._path = path
        self._undo_actions: list[Callable[[], None]] = []
        self._uncommitted_bytes = 0
        self._wal_has_erased_entries = True
        self._before_checkpoint: Callable[[Iterable[int]], None] | None = None
        self._cleanup = ExitStack()
        self._cleanup.callback(self.connection.close)

    @property
    def is_full(self) -> bool:
        return self.reserve.is_full

    @property
    def has_residue(self) -> bool:
        """A copy exists only while there are orphaned entries."""
        return self._wal_has_erased_entries or self.has_orphaned_entries

    def _apply_settings(self) -> None:
        self.connection.executescript(_SETTINGS)

    def _prepare_writes(self) -> None:
        """Call once the file has a schema."""
        (user_version,) = self.connection.execute("PRAGMA user_version").fetchone()
        self.has_orphaned_entries = bool(user_version)
        self._wal = WalFile(self._path)
        self._cleanup.callback(self._wal.close)
        self.reserve = DiskReserve(self.connection, self._path, self._wal)
        self._cleanup.callback(self.reserve.close)
        self._cleanup.callback(self._close_connection)
        self._opened_files = {path: path.stat() for path in (self._path, self._wal.path)}

    def check_paths(self) -> None:
        """Raise UnavailableError if a file was deleted, moved or replaced while it is open.

        SQLite would go on writing to the open file, which the next start cannot find.
        """
        with self._record_write_error():
            for path, opened_file in self._opened_files.items():
                if not os.path.samestat(path.stat(), opened_file):
                    raise OSError(f"{path} was replaced while the node ran")

    def maintain_files(self) -> bool:
        """Retry a failed disk, and refill part of the reserve. Returns whether work may remain."""
        with self._record_write_error():
            needs_rows = self.reserve.check_space()
        if needs_rows or self.write_error or self._wal_has_erased_entries:
            with self._write_rows():
                self.connection.execute(f"PRAGMA user_version = {self.has_orphaned_entries:d}")
                if needs_rows:
                    self.reserve.add_rows()
            self.commit()
        return needs_rows

    @contextmanager
    def _write_rows(
        self, byte_count: int = 0, floor: ReserveFloor = ReserveFloor.ESSENTIAL
    ) -> Iterator[None]:
        """Join or begin the transaction, with space for `byte_count` more bytes.

        After a failed fsync, also one of the previous process, the page cache can hold frames that
        the disk lacks. A power loss would discard every later frame, so the WAL is reset first.
        """
        with self._record_write_error():
            if not self.connection.in_transaction:
                if self._wal_has_erased_entries:
                    self.reset_wal()
                self.connection.execute("BEGIN")
            self.reserve.provide_space(byte_count, floor)
            self._uncommitted_bytes += byte_count + PAGE_BYTES
            yield

    @contextmanager
    def _record_write_error(self) -> Iterator[None]:
        try:
            with translate_errors():
                yield
        except (DamagedEntriesError, DiskFullError):
            raise
        except UnavailableError as error:
            self.write_error = error.message
            raise

    def commit(self) -> None:
        """Make all writes durable with one fsync. Without writes, this does no I/O."""
        if not self.connection.in_transaction:
            return
        with self._record_write_error():
            self.reserve.allocate_pages()
            self.connection.commit()
        if self._uncommitted_bytes:
            self.write_error = None
        self._uncommitted_bytes = 0
        self._undo_actions.clear()
        if self._wal_has_erased_entries:
            with suppress(UnavailableError), self._record_write_error():
                self.reset_wal()  # `maintain_files` retries it.

    @contextmanager
    def suspend_checkpoints(
        self, before_checkpoint: Callable[[Iterable[int]], None]
    ) -> Iterator[None]:
        """Let only `reset_wal` change the database file, after it has reported the page numbers.

        A write error ends that, because `before_checkpoint` may be its cause.
        """
        self.reset_wal()
        self.reserve.set_checkpoints(False)
        self._before_checkpoint = before_checkpoint
        try:
            yield
        finally:
            self._before_checkpoint = None
            self.reserve.set_checkpoints(True)

    def reset_wal(self) -> None:
        """Write every page of the WAL to the database file, sync that, and erase the WAL."""
        if self._before_checkpoint is not None and self.write_error is None:
            self._before_checkpoint(self._wal.iterate_page_numbers(PAGE_BYTES))
        elif not self.reserve.allows_checkpoints:
            self.reserve.set_checkpoints(True)
        [(is_blocked, _, _)] = self.connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()
        assert not is_blocked, "no other connection can use the exclusively locked file"
        self._wal.erase_frames()
        self._wal_has_erased_entries = False

    def roll_back(self) -> None:
        self.connection.rollback()
        self._wal_has_erased_entries |= self._uncommitted_bytes > 0
        self._uncommitted_bytes = 0
        while self._undo_actions:
            self._undo_actions.pop()()

    def close(self) -> None:
        self._cleanup.close()

    def _close_connection(self) -> None:
        with closing(self.connection), suppress(sqlite3.DatabaseError, OSError):
            self.connection.rollback()
            self.reset_wal()
            with self._wal.prevent_deletion():
                self.connection.close()
