"""Opens a node's log file, and replaces it when it is corrupt or stale."""

import logging
import math
import shutil
import time
from collections import Counter
from collections.abc import Callable, Container, Generator, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from pathlib import Path

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.marks import create_recovered_marks
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.data_directory import (
    COPY_FILE_NAME,
    CORRUPT_FILE_NAME,
    FILE_SUFFIXES,
    LOG_FILE_NAME,
    ORIGINAL_FILE_PREFIX,
    QUARANTINED_COPY_FILE_NAME,
    QUARANTINED_FILE_PREFIX,
    UNREADABLE_FILE_PREFIX,
    compute_database_digest,
    delete_database,
    get_next_path,
    list_numbered_files,
    rename_database,
    sync_directory,
)
from stickymoe.turn_log.log_identity import (
    FORMAT_VERSION,
    LogIdentity,
    check_identity,
    get_acceptance_path,
)
from stickymoe.turn_log.salvage import copy_intact_records, read_identity
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_pages import PageReader, open_pages
from stickymoe.turn_log.sqlite_store import SqliteStore

logger = logging.getLogger(__name__)

ANY_IDENTITY = LogIdentity()
_MAX_FILE_BYTES_PER_USED_BYTE = 3
_NO_IDENTITY_CAUSE = "no page identifies it as a turn log"


def _check_copy_space(path: Path, used_bytes: float) -> None:
    paths = [Path(f"{path}{suffix}") for suffix in FILE_SUFFIXES]
    file_bytes = sum(item.stat().st_size for item in paths if item.exists())
    required_bytes = min(file_bytes, _MAX_FILE_BYTES_PER_USED_BYTE * used_bytes)
    if file_bytes and shutil.disk_usage(path.parent).free < required_bytes:
        raise UnavailableError(f"a copy of {path} needs {required_bytes} free bytes")


class LogFile:
    """`create_initial_map` supplies the shard map of a file that has none."""

    def __init__(
        self,
        directory: Path,
        identity: LogIdentity = ANY_IDENTITY,
        create_initial_map: Callable[[], ShardMap] = lambda: UNKNOWN_SHARD_MAP,
    ) -> None:
        self.path = directory / LOG_FILE_NAME
        self._directory = directory
        self._corrupt_path = directory / CORRUPT_FILE_NAME
        self._copy_path = directory / COPY_FILE_NAME
        self._identity = identity
        self._create_initial_map = create_initial_map
        self._has_unsynced_rename = False
        self._quarantined_stores: dict[str, SqliteStore] = {}
        self._damaged_names: set[str] = set()  # Of the quarantined files that need a salvage.
        self._salvages: dict[str, Generator[None, None, None]] = {}  # At most one.

    def open_store(self) -> SqliteStore:
        """Raises UnavailableError if the disk fails, and UsageError for a foreign file."""
        # SQLite reports a failed read as corruption, so only a repeated error counts as damage.
        with suppress(CorruptLogError):
            return self._open_verified_store()
        try:
            return self._open_verified_store()
        except CorruptLogError as error:
            if not self.has_earlier_format():
                self.report_damage(str(error))
            self.rename_corrupt_file()
            return self._open_verified_store()

    def has_earlier_format(self) -> bool:
        with translate_errors():
            identity = read_identity(self.path) if self.path.is_file() else None
        return identity is not None and identity.format_version < FORMAT_VERSION

    def report_damage(self, reason: str, name: str = LOG_FILE_NAME) -> None:
        fields = {"path": str(self._directory / name), "reason": reason}
        logger.error("turn log is corrupt", extra=fields)

    def rename_corrupt_file(self) -> None:
        """Move the closed file aside. The next `open_store` salvages its intact dialogues."""
        if self._corrupt_path.exists():
            raise UnavailableError(
                f"{self.path} is corrupt, and {self._corrupt_path} still needs a salvage; "
                "repair the disk, or move the first file away to repeat that salvage"
            )
        delete_database(self._corrupt_path)
        self.path.replace(self._corrupt_path)
        self._rename_corrupt_wal()

    def _rename_corrupt_wal(self) -> None:
        with suppress(FileNotFoundError):
            Path(f"{self.path}-wal").replace(f"{self._corrupt_path}-wal")
        sync_directory(self._directory)

    def classify_corrupt_file(self) -> None:
        """Keep a file that no salvage can read. Raises UsageError for a foreign one."""
        if not self._corrupt_path.exists():
            return
        if not self.path.exists():
            self._rename_corrupt_wal()  # A crash may have interrupted `rename_corrupt_file`.
        identity = read_identity(self._corrupt_path)
        # Format 1 may have its identity only in the WAL, which `rename_database` renames first.
        renamed_wal_path = Path(f"{get_next_path(self._directory, ORIGINAL_FILE_PREFIX)}-wal")
        if identity is None and not renamed_wal_path.exists():
            self._keep_unreadable_file(self._corrupt_path, _NO_IDENTITY_CAUSE)
        elif identity is None or identity.format_version < FORMAT_VERSION:
            path = rename_database(self._corrupt_path, ORIGINAL_FILE_PREFIX)
            logger.info("turn log of an earlier format is kept", extra={"path": str(path)})
        else:
            check_identity(self._corrupt_path, identity, self._identity)
            if self.has_earlier_format():  # An earlier release has refused the renamed file.
                rename_database(self.path, ORIGINAL_FILE_PREFIX)

    def _keep_unreadable_file(self, path: Path, cause: str) -> None:
        kept_path = rename_database(path, UNREADABLE_FILE_PREFIX)
        reason = f"{cause}; no deletion reaches the renamed file: restore, move or delete it"
        logger.error("turn log is unreadable", extra={"path": str(kept_path), "reason": reason})

    def list_files(self, prefix: str) -> list[str]:
        return [path.name for path in list_numbered_files(self._directory, prefix)]

    def list_kept_files(self) -> list[str]:
        prefixes = QUARANTINED_FILE_PREFIX, ORIGINAL_FILE_PREFIX, UNREADABLE_FILE_PREFIX
        return [name for prefix in prefixes for name in self.list_files(prefix)]

    def list_quarantined(self) -> list[str]:
        return self.list_files(QUARANTINED_FILE_PREFIX)

    def quarantine_store(self, store: SqliteStore) -> str:
        """Close `store` and rename its file. The next `open_store` creates an empty one."""
        store.reset_wal()
        store.close()
        path = get_next_path(self._directory, QUARANTINED_FILE_PREFIX)
        self._damaged_names.discard(path.name)  # An operator may have moved its predecessor away.
        self._has_unsynced_rename = True
        self.path.replace(path)
        self._sync_rename()
        return path.name

    def open_quarantined(self, name: str) -> SqliteStore:
        """The store stays open. The caller commits its writes, or rolls them back."""
        self._verify_quarantined(name)
        if name in self._damaged_names:
            raise UnavailableError(f"{self._directory / name} is corrupt; retry after its salvage")
        return self._quarantined_stores[name]

    def _verify_quarantined(self, name: str) -> None:
        """Open the file, or mark it as damaged. As in `open_store`, an error must be repeated."""
        if name in self._quarantined_stores:
            return
        if name not in self.list_quarantined():
            raise UnavailableError(f"{self._directory / name} does not exist")
        for is_repeated in (False, True) if name not in self._damaged_names else ():
            try:
                with translate_errors(), ExitStack() as cleanup:
                    store = cleanup.enter_context(closing(SqliteStore(self._directory / name)))
                    store.load_metadata(self._identity)
                    store.verify_small_log()
                    cleanup.pop_all()
            except CorruptLogError as error:
                if is_repeated:
                    self.mark_quarantined_damaged(name, str(error))
            else:
                self._quarantined_stores[name] = store
                return

    def mark_quarantined_damaged(self, name: str, reason: str) -> None:
        """Close the file until `salvage_quarantined` has replaced it."""
        self.report_damage(reason, name)
        self._damaged_names.add(name)
        if name in self._quarantined_stores:
            self._quarantined_stores.pop(name).close()

    def salvage_quarantined(self, name: str, duration_s: float = math.inf) -> bool:
        """If the file is damaged, salvage it for `duration_s`. Returns whether work remains."""
        self._verify_quarantined(name)
        if name not in self._damaged_names:
            return False
        steps = self._salvages.pop(name, None) or self._replace_quarantined(self._directory / name)
        self._cancel_salvages()
        end_s = time.monotonic() + duration_s
        for _ in steps:
            if time.monotonic() >= end_s:
                self._salvages[name] = steps
                return True
        self._damaged_names.remove(name)
        return False

    def _replace_quarantined(self, path: Path) -> Generator[None, None, None]:
        """The WAL has only erasures, so a crash between its deletion and the rename is safe."""
        copy_path = self._directory / QUARANTINED_COPY_FILE_NAME
        with translate_errors():
            if (identity := read_identity(path)) is None:
                self._keep_unreadable_file(path, _NO_IDENTITY_CAUSE)
                return
            check_identity(path, identity, self._identity)
            head_counts = Counter[bool | None]()
            with self._open_empty_store(copy_path, path) as copy, open_pages(path) as pages:
                for is_intact in copy_intact_records(pages, copy):
                    head_counts[is_intact] += 1
                    yield
                copy.commit_metadata(copy.metadata.mark_salvaged())
                copy.reset_wal()
                copy.close()
                self._keep_unverified_file(path, head_counts)
                Path(f"{path}-wal").unlink(missing_ok=True)
                sync_directory(self._directory)
                copy_path.replace(path)
                self._has_unsynced_rename = True
                self._sync_rename()

    def _cancel_salvages(self) -> None:
        while self._salvages:
            self._salvages.popitem()[1].close()

    def delete_quarantined(self, name: str) -> None:
        self._cancel_salvages()
        self._damaged_names.discard(name)
        if name in self._quarantined_stores:
            self._quarantined_stores.pop(name).close()
        if name in self.list_quarantined():
            delete_database(self._directory / name)

    def close_quarantined(self) -> None:
        self._cancel_salvages()
        while self._quarantined_stores:
            self._quarantined_stores.popitem()[1].close()

    def delete_originals(self, merged_digests: Container[bytes]) -> list[str]:
        """Delete those with `merged_digests`, and return the names of the others."""
        for path in list_numbered_files(self._directory, ORIGINAL_FILE_PREFIX):
            if compute_database_digest(path) in merged_digests:
                delete_database(path)
        return self.list_files(ORIGINAL_FILE_PREFIX)

    def check_free_space(self) -> None:
        """Raise UnavailableError if a second file, with its WAL, would fill the disk."""
        _check_copy_space(self.path, math.inf)

    def open_copy(self, used_bytes: float = math.inf) -> AbstractContextManager[SqliteStore]:
        """Yield an empty store, whose file is deleted unless it has been renamed."""
        return self._open_empty_store(self._copy_path, self.path, used_bytes)

    @contextmanager
    def _open_empty_store(
        self, copy_path: Path, source_path: Path, used_bytes: float = math.inf
    ) -> Iterator[SqliteStore]:
        _check_copy_space(source_path, used_bytes)
        delete_database(copy_path)
        try:
            with closing(SqliteStore(copy_path)) as copy:
                copy_path.chmod(0o600)
                copy.load_metadata(self._identity)
                yield copy
        finally:
            delete_database(copy_path)

    def salvage_open_store(
        self, store: SqliteStore, copy: SqliteStore
    ) -> Generator[None, None, None]:
        """Copy the records that are intact at the first step. `store` may change between steps."""
        store.reset_wal()
        pages = PageReader(store.reserve.fileno())
        with store.suspend_checkpoints(pages.preserve_leaves):
            for _ in copy_intact_records(pages, copy):
                yield
                if store.reserve.allows_checkpoints:
                    raise UnavailableError(f"a failed write interrupted the salvage of {self.path}")

    def install_copy(self, store: SqliteStore, copy: SqliteStore) -> SqliteStore:
        """Close both stores, replace the file atomically with `copy`, and open it."""
        copy.commit_shard_map(store.shard_map)
        copy.commit_fences(store.fences)
        has_lost_keys = copy.digests.shards != store.digests.shards
        is_frozen = store.metadata.is_frozen(store.shard_map)  # Otherwise the replica records it.
        copy.commit_metadata(
            store.metadata.mark_salvaged() if has_lost_keys and is_frozen else store.metadata
        )
        store.reset_wal()  # The old file's WAL must never apply to the new file.
        store.close()
        self.rename_copy(copy)
        with ExitStack() as cleanup:
            installed = cleanup.enter_context(closing(SqliteStore(self.path)))
            installed.load_metadata(self._identity)
            installed.tombstoned_keys = copy.tombstoned_keys
            cleanup.pop_all()
        return installed

    def rename_copy(self, copy: SqliteStore) -> None:
        """Close `copy`, and make it the log. A WAL under the log's name must have no frames."""
        copy.reset_wal()
        copy.close()
        self._has_unsynced_rename = True
        self._copy_path.replace(self.path)
        self._sync_rename()

    def _sync_rename(self) -> None:
        """Otherwise a power loss could bring back the old file, without the later writes."""
        if self._has_unsynced_rename:
            sync_directory(self._directory)
            self._has_unsynced_rename = False

    def _open_verified_store(self) -> SqliteStore:
        self._sync_rename()
        self._directory.mkdir(parents=True, exist_ok=True)
        self._cancel_salvages()
        for copy_path in (self._copy_path, self._directory / QUARANTINED_COPY_FILE_NAME):
            if copy_path.exists():
                delete_database(copy_path)
        with translate_errors(), ExitStack() as cleanup:
            self.classify_corrupt_file()
            store = cleanup.enter_context(closing(SqliteStore(self.path)))
            self.path.chmod(0o600)
            store.load_metadata(self._identity)
            store.verify_small_log()
            is_new = store.shard_map == UNKNOWN_SHARD_MAP and not self.list_quarantined()
            if is_new and (shard_map := self._create_initial_map()) != UNKNOWN_SHARD_MAP:
                if not self._corrupt_path.exists():
                    marks = create_recovered_marks(store.directory_id, shard_map.shards)
                    store.commit_metadata(ReplicaMetadata(marks=marks))
                store.commit_shard_map(shard_map)
            if self._corrupt_path.exists():
                self._salvage_file(store)
            self._accept_authority(store)
            with suppress(UnavailableError):  # Reads work without it.
                store.maintain_files()
            store.roll_back()
            with suppress(UnavailableError, CorruptLogError), translate_errors():
                store.load_tombstoned_keys()  # After an error, the first scan finds them.
            cleanup.pop_all()
        return store

    def _accept_authority(self, store: SqliteStore) -> None:
        if acceptance_paths := list(self._directory.glob(get_acceptance_path(self.path, "*").name)):
            for name in self.list_quarantined():
                self.salvage_quarantined(name)
            for item in (store, *map(self.open_quarantined, self.list_quarantined())):
                item.commit_identity(self._identity)
            for path in acceptance_paths:
                path.unlink()

    def _salvage_file(self, store: SqliteStore) -> None:
        """Copy what still verifies. To the protocol the result is an old disk, which is safe.

        The corrupt file is then deleted, because later deletions could not purge it. After a
        crash or a failed read or write it remains, and the next start continues.
        """
        path = self._corrupt_path
        try:
            with translate_errors(), open_pages(path) as pages:
                head_counts = Counter(copy_intact_records(pages, store))
                store.commit_metadata(store.metadata.mark_salvaged())
        except UnavailableError as error:
            raise UnavailableError(
                f"cannot salvage {path}: {error}; repair the disk or free space on it, "
                "or move that file away to copy its dialogues from the other replicas"
            ) from error
        sync_directory(self._directory)
        self._keep_unverified_file(path, head_counts)
        delete_database(path)
        sync_directory(self._directory)

    def _keep_unverified_file(self, path: Path, head_counts: Counter[bool | None]) -> None:
        if head_counts[False] > max(head_counts[True], 1):  # Media damage is local.
            self._keep_unreadable_file(path, f"{head_counts[False]} of its keys do not verify")
