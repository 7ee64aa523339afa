"""Opens a node's log file, and replaces it when it is corrupt."""

import logging
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.records import EMPTY_HEAD
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.sqlite_store import CorruptLogError, SqliteStore, translate_errors

logger = logging.getLogger(__name__)

LOG_FILE_NAME = "turn-log.sqlite"
QUARANTINE_FILE_NAME = "turn-log.corrupt"
_FILE_SUFFIXES = ("-wal", "")
_SALVAGE_KEYS_PER_COMMIT = 256


class LogFile:
    """`create_initial_map` supplies the shard map of a file that has none."""

    def __init__(
        self, directory: Path, fingerprint: str, create_initial_map: Callable[[], ShardMap]
    ) -> None:
        self.path = directory / LOG_FILE_NAME
        self._quarantine_path = directory / QUARANTINE_FILE_NAME
        self._fingerprint = fingerprint
        self._create_initial_map = create_initial_map

    def open_store(self) -> SqliteStore:
        """Raises UnavailableError if the disk fails, and UsageError for a foreign file."""
        try:
            return self._open_verified_store()
        except CorruptLogError as error:
            self.quarantine_file(error)
            return self._open_verified_store()

    def quarantine_file(self, error: CorruptLogError) -> None:
        """Move the closed file aside. The next `open_store` salvages its intact dialogues."""
        logger.error("turn log is corrupt", extra={"path": str(self.path), "reason": str(error)})
        self.delete_quarantined_file()
        for suffix in _FILE_SUFFIXES:
            with suppress(FileNotFoundError):
                Path(f"{self.path}{suffix}").replace(f"{self._quarantine_path}{suffix}")

    def delete_quarantined_file(self) -> None:
        """Call once every shard has caught up: deletions cannot purge text from that file."""
        for suffix in _FILE_SUFFIXES:
            Path(f"{self._quarantine_path}{suffix}").unlink(missing_ok=True)

    def _open_verified_store(self) -> SqliteStore:
        self.path.parent.mkdir(parents=True, exist_ok=True)
        with translate_errors(), ExitStack() as cleanup:
            store = cleanup.enter_context(closing(SqliteStore(self.path)))
            self.path.chmod(0o600)
            store.load_metadata(self._fingerprint)
            store.load_digests()
            if store.shard_map == UNKNOWN_SHARD_MAP:
                store.commit_shard_map(self._create_initial_map())
            if self._quarantine_path.exists():
                self._salvage_dialogues(store)
            cleanup.pop_all()
        return store

    def _salvage_dialogues(self, store: SqliteStore) -> None:
        """Copy what still verifies. To the protocol the result is an old disk, which is safe.

        Every start repeats this while the file exists, because a crash may have interrupted it.
        """
        with _ignore_damage(), closing(SqliteStore(self._quarantine_path)) as damaged:
            damaged.load_metadata(self._fingerprint)
            if damaged.shard_map.version >= store.shard_map.version:
                store.commit_shard_map(damaged.shard_map)
            last_id = 0
            while (rows := damaged.list_keys(last_id, _SALVAGE_KEYS_PER_COMMIT)) and (
                rows[-1][0] > last_id
            ):
                last_id = rows[-1][0]
                for _, key in rows:
                    _copy_dialogue(damaged, store, key)
                store.commit()
        store.roll_back()


def _copy_dialogue(source: SqliteStore, destination: SqliteStore, key: str) -> None:
    if destination.get_head(key) != EMPTY_HEAD:
        return
    try:
        with translate_errors():
            head, entries = source.get_head(key), source.get_entries(key, 0)
    except CorruptLogError:
        return
    if head != EMPTY_HEAD:
        destination.put_head(key, head, entries)


@contextmanager
def _ignore_damage() -> Iterator[None]:
    with suppress(CorruptLogError, UnavailableError), translate_errors():
        yield
