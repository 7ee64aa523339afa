"""Merges the copies of one key, and tells whether a single history can explain the result."""

from dataclasses import dataclass, field
from functools import reduce
from typing import NamedTuple

from stickymoe.turn_log.core.records import TOMBSTONE, Entry, Head, merge_heads
from stickymoe.turn_log.core.recovery.inventory import Inventory, SourceFile
from stickymoe.turn_log.core.recovery.messages import MAIN_FILE


@dataclass(eq=False)
class Version:
    """The copies of a key that have equal entries. `entries` are read only to compare versions."""

    heads: dict[SourceFile, Head] = field(default_factory=dict)
    entries: list[Entry] = field(default_factory=list)

    @property
    def head(self) -> Head:
        return reduce(merge_heads, self.heads.values())

    @property
    def current_files(self) -> list[SourceFile]:
        return [file for file in self.heads if file.is_current]

    @property
    def is_deleted(self) -> bool:
        return self.head.is_purged or (bool(self.entries) and self.entries[-1].payload == TOMBSTONE)

    def has_prefix(self, entries: list[Entry]) -> bool:
        return self.entries[: len(entries)] == entries

    def contains(self, other: "Version") -> bool:
        """Return whether replacing `other` with this version removes no text and no deletion."""
        if other is self or not (other.head.length or other.head.is_purged):
            return True
        if self.head.is_purged or other.head.is_purged:
            return self.head.is_purged and other.is_deleted
        return self.has_prefix(other.entries) and not self.is_deleted


class KeyMerge(NamedTuple):
    head: Head
    winner: Version
    conflicting_files: list[SourceFile]
    """Those with text or a deletion that is not merged, although it may have been saved."""
    unmerged_files: list[SourceFile]
    """Also includes the quarantined files whose text the served history has superseded."""
    is_confirmed: bool
    """Otherwise the winner may be of an abandoned or foreign history."""
    shows_old_copy: bool
    """Fewer files have one of its turns than had it when it was saved."""


def merge_versions(inventory: Inventory, key: str, versions: list[Version]) -> KeyMerge:
    heads = {file: head for version in versions for file, head in version.heads.items()}
    winner = max(versions, key=_rank_version)
    losers = [version for version in versions if not winner.contains(version)]
    conflicting_files = []
    if not all(_is_superseded(inventory, key, loser, winner, losers) for loser in losers):
        winner = _resolve_conflict(inventory, key, versions)
        losers = [version for version in versions if not winner.contains(version)]
        conflicting_files = [file for loser in losers for file in loser.heads]
        versions = [version for version in versions if version not in losers]
    unmerged_files = [file for loser in losers for file in loser.heads if not file.is_current]
    return KeyMerge(
        reduce(merge_heads, (version.head for version in versions)),
        winner,
        conflicting_files,
        conflicting_files or unmerged_files,
        not winner.head.length or _is_confirmed(inventory, key, winner),
        not conflicting_files and inventory.lacks_saved_write(key, heads),
    )


def _rank_version(version: Version) -> tuple[object, ...]:
    return version.head.is_purged, version.head.rank


def _is_superseded(
    inventory: Inventory, key: str, loser: Version, winner: Version, losers: list[Version]
) -> bool:
    """Return whether the protocol itself would have replaced `loser` with `winner`."""
    is_served = inventory.has_quorum(key, winner.current_files)
    files = [file for file in loser.heads if file.is_current or not is_served or _is_main(file)]
    origins = {file.origin for file in winner.current_files}
    if not all(file.is_current and file.origin in origins for file in files):
        return False
    if not files:
        return True
    if winner.head.is_purged:  # A quorum had the tombstone before any replica purged.
        holders = [file for version in losers for file in version.current_files]
        return not inventory.has_quorum(key, holders)
    if winner.is_deleted and winner.has_prefix(loser.entries):
        return True
    is_decided = any(
        inventory.has_quorum(key, [file for file in files if loser.heads[file].accepted == ballot])
        for ballot in {head.accepted for head in loser.heads.values()}
    )
    is_earlier = loser.head.accepted <= winner.head.accepted
    return is_earlier and not is_decided and winner.has_prefix(loser.entries[:-1])


def _is_main(file: SourceFile) -> bool:
    return file.name == MAIN_FILE


def _resolve_conflict(inventory: Inventory, key: str, versions: list[Version]) -> Version:
    """Prefer the current files, then the version that a quorum has, and then the longest log."""

    def rank_version(version: Version) -> tuple[object, ...]:
        files = [
            file for other in versions if other.contains(version) for file in other.current_files
        ]
        has_value = version.head.length > 0 or version.head.is_purged
        has_quorum = inventory.has_quorum(key, files)
        return has_value, bool(version.current_files), has_quorum, _rank_version(version)

    anchor = max(versions, key=rank_version)
    extensions = [item for item in versions if item.current_files and item.contains(anchor)]
    return max(extensions or [anchor], key=_rank_version)


def _is_confirmed(inventory: Inventory, key: str, winner: Version) -> bool:
    """An undecided entry is in few files, but their cluster has a quorum of the key's files."""
    origins = {file.origin for file in winner.current_files}
    files = [file for file in inventory.current_files if file.origin in origins]
    return inventory.has_quorum(key, files)
