"""Checks `complete` events and deletions against the log files of stopped nodes."""

import contextlib
import math
import re
import shutil
import tempfile
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from benchmarks.audit.openai_checker import OPENAI_METHODS
from benchmarks.audit.record import Finding, Operation
from benchmarks.audit.stored_text import append_decompressed_text
from stickymoe.bench.history import MIN_SAVED_SITES
from stickymoe.dialogues.storage.records import decode_record
from stickymoe.turn_log.core.shard_map import ShardMap
from stickymoe.turn_log.core.store import DamagedEntriesError
from stickymoe.turn_log.data_directory import CORRUPT_FILE_NAME, LOG_FILE_NAME
from stickymoe.turn_log.dialogue_log import REVOCATION_PREFIX
from stickymoe.turn_log.log_identity import LogIdentity
from stickymoe.turn_log.sqlite_database import CorruptLogError, translate_errors
from stickymoe.turn_log.sqlite_store import SqliteStore

# Unlike a dialogue key, which a tombstone keeps between arbitrary bytes, a marker has no slash.
MESSAGE_MARKER_PATTERN = re.compile(rb"<([\w-]+):([0-9a-f]{12})>")


@dataclass
class SiteDisk:
    """The logs of one site's nodes. `turns` has (dialogue id, index, reply, state digest)."""

    turns: set[tuple[str, int, str, str]] = field(default_factory=set)
    damaged_keys: set[str] = field(default_factory=set)
    keys_with_text: set[str] = field(default_factory=set)
    shard_maps: list[ShardMap] = field(default_factory=list)

    @cached_property
    def _turns_without_digests(self) -> set[tuple[str, int, str]]:
        return {turn[:3] for turn in self.turns}

    def has_turn(self, operation: Operation) -> bool:
        event = operation.event
        assert event is not None
        turn = operation.log_key, event.index, event.reply
        if operation.method in OPENAI_METHODS:  # Their responses have no state digest.
            return turn in self._turns_without_digests
        return (*turn, event.state_digest) in self.turns

    def has_shard_moved(self, site: str, dialogue_key: str) -> bool:
        """Return whether a map on this disk shows that `site` has not always held the key."""
        return not all(
            any(
                shard_map.locations[node].site == site and replicas.get_join_version(node) <= 0
                for node in replicas.holders
            )
            for shard_map in self.shard_maps
            for replicas in [shard_map.get_replicas(dialogue_key)]
            if shard_map.version > 0
        )


def read_site_disk(
    data_directories: Iterable[Path],
    dialogue_keys: Collection[str],
    was_corrupted: bool,
) -> SiteDisk:
    """Read copies of the files, so that recovering the write-ahead log is left to the node."""
    disk = SiteDisk()
    for data_directory in data_directories:
        with tempfile.TemporaryDirectory() as copy_directory:
            for path in data_directory.glob("turn-log.*"):
                shutil.copy(path, copy_directory)
                markers = MESSAGE_MARKER_PATTERN.findall(
                    append_decompressed_text(path.read_bytes())
                )
                disk.keys_with_text.update(b"/".join(marker).decode() for marker in markers)
            # A node keeps both files from finding injected damage until it is repaired.
            for name in [LOG_FILE_NAME, CORRUPT_FILE_NAME] if was_corrupted else [LOG_FILE_NAME]:
                if (path := Path(copy_directory, name)).exists():
                    _read_log_file(path, dialogue_keys, disk)
    return disk


def _read_log_file(path: Path, dialogue_keys: Collection[str], disk: SiteDisk) -> None:
    with (
        contextlib.suppress(CorruptLogError),
        translate_errors(),
        contextlib.closing(SqliteStore(path)) as store,
    ):
        store.load_metadata(LogIdentity())
        disk.shard_maps.append(store.shard_map)
        for dialogue_key in dialogue_keys:
            _read_dialogue(store, dialogue_key, disk)


def _read_dialogue(store: SqliteStore, dialogue_key: str, disk: SiteDisk) -> None:
    try:
        with translate_errors():
            entries = store.get_entries(dialogue_key, 0)
    except (CorruptLogError, DamagedEntriesError):
        disk.damaged_keys.add(dialogue_key)
        return
    turn_entries = (entry for entry in entries if not entry.payload.startswith(REVOCATION_PREFIX))
    for index, entry in enumerate(turn_entries):
        if entry.payload:
            record = decode_record(entry.payload)
            disk.turns.add((dialogue_key, index, record.reply, record.state_digest))


def list_completions(operations: Sequence[Operation]) -> list[Operation]:
    """Return the completed turns of the dialogues that no client has tried to delete."""
    deleted_keys = {item.dialogue_key for item in operations if item.method == "DELETE"}
    deleted_users = {
        (item.tenant, item.user) for item in operations if item.method == "DELETE_USER"
    }
    return [
        item
        for item in operations
        if item.event
        and item.dialogue_key not in deleted_keys
        and (item.tenant, item.user) not in deleted_users
    ]


def list_deleted_keys(operations: Iterable[Operation]) -> set[str]:
    return {item.log_key for item in operations if (item.method, item.outcome) == ("DELETE", "ok")}


def check_site_disk(
    site: str,
    disk: SiteDisk,
    completions: Iterable[Operation],
    was_corrupted: bool,
    rebalance_end_s: float = -math.inf,
) -> Iterator[Finding]:
    """A site holds each turn whose `saved_on` names it, except in records that a fault damaged.

    A request from before `rebalance_end_s` may also name a site whose shard has since moved.
    """
    for item in completions:
        if not item.event or site not in item.event.saved_on or disk.has_turn(item):
            continue
        is_damaged = was_corrupted and item.log_key in disk.damaged_keys
        has_moved = item.start_s < rebalance_end_s and disk.has_shard_moved(site, item.log_key)
        if not (is_damaged or has_moved):
            detail = f"index={item.index} has saved_on={item.event.saved_on}, but is not at {site}"
            yield Finding("not_durable", item.dialogue_key, detail)


def check_all_disks(
    disks: Mapping[str, SiteDisk],
    operations: Sequence[Operation],
    corrupted_sites: Collection[str],
    rebalance_end_s: float = -math.inf,
) -> Iterator[Finding]:
    """Check a stopped cluster whose nodes had all caught up after the last operation."""
    completions = list_completions(operations)
    deleted_keys = list_deleted_keys(operations)
    for site, disk in disks.items():
        was_corrupted = site in corrupted_sites
        yield from check_site_disk(site, disk, completions, was_corrupted, rebalance_end_s)
        for dialogue_key in deleted_keys & disk.keys_with_text:
            yield Finding("not_purged", dialogue_key, f"deleted text is in a log file at {site}")
    yield from check_copy_counts(disks, completions)


def check_copy_counts(
    disks: Mapping[str, SiteDisk], completions: Iterable[Operation]
) -> Iterator[Finding]:
    for item in completions:
        sites = [site for site, disk in disks.items() if disk.has_turn(item)]
        if len(sites) < MIN_SAVED_SITES:
            yield Finding(
                "not_durable", item.dialogue_key, f"index={item.index} is only at {sites}"
            )
