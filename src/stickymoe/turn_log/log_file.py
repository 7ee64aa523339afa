"""Opens a node's log file, and replaces it when it is corrupt."""

import logging
import math
import os
import secrets
import shutil
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.shard_map import NO_REPLICAS, UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.log_identity import (
    NO_AUTHORITY_ID,
    LogSummary,
    UnconfirmedLogError,
    check_owner,
    get_acceptance_path,
)
from stickymoe.turn_log.salvage import copy_intact_records, run_steps
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_pages import PageReader, open_pages
from stickymoe.turn_log.sqlite_store import SqliteStore

logger = logging.getLogger(__name__)

LOG_FILE_NAME = "turn-log.sqlite"
QUARANTINE_FILE_NAME = "turn-log.corrupt"
COPY_FILE_NAME = "turn-log.copy"
REJECTED_FILE_PREFIX = "turn-log.rejected-"
UNREADABLE_FILE_PREFIX = "turn-log.unreadable-"
_MAX_FILE_BYTES_PER_USED_BYTE = 3
_FILE_SUFFIXES = ("-wal", "")


class LogFile:
    """`create_initial_map` supplies the shard map of a file that has none.

    `authority_id` identifies the cluster. With None, a file of any cluster is accepted.
    Likewise, `node_name` identifies the node.
    """

    def __init__(
        self,
        directory: Path,
        fingerprint: str,
        create_initial_map: Callable[[], ShardMap],
        authority_id: str | None = None,
        node_name: str | None = None,
    ) -> None:
        self.path = directory / LOG_FILE_NAME
        self.unconfirmed_summary: LogSummary | None = None
        """While it is set, `open_store` fails. `confirm_file` and `reject_file` clear it."""
        self._is_confirmed = False
        self._quarantine_path = directory / QUARANTINE_FILE_NAME
        self._copy_path = directory / COPY_FILE_NAME
        self._fingerprint = fingerprint
        self._create_initial_map = create_initial_map
        self._authority_id = authority_id
        self._node_name = node_name
        self._has_unsynced_rename = False

    def open_store(self) -> SqliteStore:
        """Raises UnavailableError if the disk fails, and UsageError for a foreign file."""
        if self.unconfirmed_summary is not None:
            raise UnconfirmedLogError(self.path)
        # SQLite reports a failed read as corruption, so only a repeated error counts as damage.
        with suppress(CorruptLogError):
            return self._open_verified_store()
        try:
            return self._open_verified_store()
        except CorruptLogError as error:
            self.report_damage(str(error))
            self.quarantine_file()
            return self._open_verified_store()

    def has_acceptance_file(self) -> bool:
        return get_acceptance_path(self.path, NO_AUTHORITY_ID).exists()

    def confirm_file(self) -> None:
        """Let `open_store` bind a file that names no cluster."""
        self._is_confirmed = True
        self.unconfirmed_summary = None

    def reject_file(self) -> None:
        """Rename the unconfirmed file, so that `open_store` creates an empty one."""
        rejected_path = self.path.with_name(REJECTED_FILE_PREFIX + secrets.token_hex(4))
        with translate_errors():
            _rename_database(self.path, rejected_path)
            _sync_directory(self.path.parent)
        reason = (
            "it names no cluster and shares no record with the other sites, so the node starts "
            "empty; no deletion reaches the renamed file: move or delete it"
        )
        logger.error("turn log was rejected", extra={"path": str(rejected_path), "reason": reason})
        self.unconfirmed_summary = None

    def report_damage(self, reason: str) -> None:
        logger.error("turn log is corrupt", extra={"path": str(self.path), "reason": reason})

    def quarantine_file(self) -> None:
        """Move the closed file aside. The next `open_store` salvages its intact dialogues."""
        if self._quarantine_path.exists():
            raise UnavailableError(
                f"{self.path} is corrupt, and {self._quarantine_path} still needs a salvage; "
                "repair the disk, or delete the first file to repeat that salvage"
            )
        _delete_database(self._quarantine_path)
        self.path.replace(self._quarantine_path)
        self._quarantine_wal()

    def _quarantine_wal(self) -> None:
        with suppress(FileNotFoundError):
            Path(f"{self.path}-wal").replace(f"{self._quarantine_path}-wal")
        _sync_directory(self.path.parent)

    def check_free_space(self, used_bytes: float = math.inf) -> None:
        """Raise UnavailableError if a second file, with its WAL, would fill the disk."""
        with suppress(FileNotFoundError):
            sizes = [Path(f"{self.path}{suffix}").stat().st_size for suffix in _FILE_SUFFIXES]
            required_bytes = min(sum(sizes), _MAX_FILE_BYTES_PER_USED_BYTE * used_bytes)
            if shutil.disk_usage(self.path).free < required_bytes:
                raise UnavailableError(f"a copy of {self.path} needs {required_bytes} free bytes")

    @contextmanager
    def open_copy(self, used_bytes: float = math.inf) -> Iterator[SqliteStore]:
        """Yield an empty store, whose file is deleted unless `install_copy` has renamed it."""
        self.check_free_space(used_bytes)
        try:
            with closing(SqliteStore(self._copy_path)) as copy:
                self._copy_path.chmod(0o600)
                copy.load_metadata(self._fingerprint)
                if self._authority_id is not None:
                    copy.commit_cluster(self._authority_id)
                yield copy
        finally:
            _delete_database(self._copy_path)

    def salvage_open_store(
        self, store: SqliteStore, copy: SqliteStore
    ) -> Generator[None, None, None]:
        """Copy the records that are intact at the first step. `store` may change between steps."""
        store.reset_wal()
        pages = PageReader(store.reserve.fileno())
        with store.suspend_checkpoints(pages.preserve_leaves):
            for _ in copy_intact_records(self.path, pages, copy, self._authority_id):
                yield
                if store.reserve.allows_checkpoints:
                    raise UnavailableError(f"a failed write interrupted the salvage of {self.path}")

    def install_copy(self, store: SqliteStore, copy: SqliteStore) -> SqliteStore:
        """Close both stores, replace the file atomically with `copy`, and open it."""
        copy.commit_shard_map(store.shard_map)
        copy.commit_fences(store.fences)
        for closed_store in (copy, store):  # The old file's WAL must never apply to the new file.
            closed_store.reset_wal()
            closed_store.close()
        self._has_unsynced_rename = True
        self._copy_path.replace(self.path)
        self._sync_rename()
        with ExitStack() as cleanup:
            installed = cleanup.enter_context(closing(SqliteStore(self.path)))
            installed.load_metadata(self._fingerprint)
            installed.digests, installed.fences = copy.digests, copy.fences
            installed.key_hashes, installed.tombstoned_keys = copy.key_hashes, copy.tombstoned_keys
            installed.ballot_incarnations = store.ballot_incarnations
            installed.dialogue_row_ids = copy.dialogue_row_ids
            cleanup.pop_all()
        return installed

    def _sync_rename(self) -> None:
        """Otherwise a power loss could bring back the old file, without the later writes."""
        if self._has_unsynced_rename:
            _sync_directory(self.path.parent)
            self._has_unsynced_rename = False

    def _open_verified_store(self) -> SqliteStore:
        self._sync_rename()
        self.path.parent.mkdir(parents=True, exist_ok=True)
        if self._copy_path.exists():
            _delete_database(self._copy_path)
        if self._quarantine_path.exists() and not self.path.exists():
            self._quarantine_wal()  # A crash may have interrupted `quarantine_file`.
        with translate_errors(), ExitStack() as cleanup:
            store = cleanup.enter_context(closing(SqliteStore(self.path)))
            self.path.chmod(0o600)
            store.load_metadata(self._fingerprint)
            authority_id = self._authority_id
            is_bound = authority_id is not None and store.check_cluster(authority_id)
            store.fences = store.read_fences()
            store.load_digests()
            if store.shard_map == UNKNOWN_SHARD_MAP:
                store.commit_shard_map(self._create_initial_map())
            if self._quarantine_path.exists():
                self._salvage_file(store)
            if authority_id is not None and not is_bound:
                self._check_confirmation(store)
            if self._node_name is not None:
                check_owner(self.path, _list_shard_holders(store), self._node_name)
            if authority_id is not None and not is_bound:
                store.commit_cluster(authority_id)
            for path in self.path.parent.glob(get_acceptance_path(self.path, "*").name):
                path.unlink()
            with suppress(UnavailableError):  # Reads work without it.
                store.maintain_files()
            store.roll_back()
            for load_step in (store.create_tombstone_index, store.load_tombstoned_keys):
                with suppress(UnavailableError, CorruptLogError), translate_errors():
                    load_step()  # After an error, the first scan finds the tombstones.
                store.roll_back()
            cleanup.pop_all()
        return store

    def _check_confirmation(self, store: SqliteStore) -> None:
        """Peers would adopt the keys, fences and shard map of another cluster's file."""
        is_empty = not (store.digests.shards or store.fences or store.shard_map.version > 0)
        if is_empty or store.has_cluster() or self._is_confirmed or self.has_acceptance_file():
            return
        self.unconfirmed_summary = store.create_summary()
        raise UnconfirmedLogError(self.path)

    def _salvage_file(self, store: SqliteStore) -> None:
        """Copy what still verifies. To the protocol the result is an old disk, which is safe.

        The quarantined file is then deleted, because later deletions could not purge it. After a
        crash or a failed read or write it remains, and the next start continues. A file that is
        not recognized as a log is kept.
        """
        path = self._quarantine_path
        try:
            with translate_errors(), open_pages(path) as pages:
                is_recognized = run_steps(
                    copy_intact_records(path, pages, store, self._authority_id)
                )
        except UnavailableError as error:
            raise UnavailableError(
                f"cannot salvage {path}: {error}; repair the disk or free space on it, "
                "or delete that file to copy its dialogues from the other replicas"
            ) from error
        _sync_directory(path.parent)
        if is_recognized:
            _delete_database(path)
        else:
            kept_path = path.with_name(UNREADABLE_FILE_PREFIX + secrets.token_hex(4))
            _rename_database(path, kept_path)
            reason = (
                "no page identifies it as a turn log, so it may hold more than was salvaged; "
                "no deletion reaches the renamed file: restore, move or delete it"
            )
            logger.error("turn log is unreadable", extra={"path": str(kept_path), "reason": reason})
        _sync_directory(path.parent)


def _list_shard_holders(store: SqliteStore) -> list[set[str]]:
    """A replica stores its own fence with each shard, and keeps it until the shard has moved.

    4ef07f7 stored no fences, but no shard has moved under map version 0.
    """
    if store.shard_map.version == 0 and not (store.fences or store.has_cluster()):
        shards = store.shard_map.shards
        return [set(shards.get(shard, NO_REPLICAS).holders) for shard in store.digests.shards]
    rows = (store.fences.get(shard, {}) for shard in store.digests.shards)
    return [{name for name in row if not name.startswith("#")} for row in rows]


def _rename_database(path: Path, new_path: Path) -> None:
    for suffix in _FILE_SUFFIXES:
        with suppress(FileNotFoundError):
            Path(f"{path}{suffix}").replace(f"{new_path}{suffix}")


def _delete_database(path: Path) -> None:
    for suffix in _FILE_SUFFIXES:
        Path(f"{path}{suffix}").unlink(missing_ok=True)


def _sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
