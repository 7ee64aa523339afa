"""Decides from the files' summaries which of them belong to the latest history."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from stickymoe.errors import UsageError
from stickymoe.turn_log.core.fences import NO_GENERATION, Generation
from stickymoe.turn_log.core.marks import is_outdated
from stickymoe.turn_log.core.metadata import create_first_metadata
from stickymoe.turn_log.core.quarantine import has_outlived_tombstones, has_same_history
from stickymoe.turn_log.core.records import Head
from stickymoe.turn_log.core.recovery.messages import MAIN_FILE, DiskSummary, FileSummary
from stickymoe.turn_log.core.shard_map import UNKNOWN_SHARD_MAP, ReplicaSet


@dataclass(eq=False)
class SourceFile:
    node: str
    name: str
    summary: FileSummary
    is_current: bool = False
    """It is of the latest timeline, and no other file proves it to be an old copy."""
    origin: int = 0
    """Current files with equal values are known to have been written by one cluster."""
    expired_shards: set[int] = field(default_factory=set)
    """Those in which it may have the entries of keys whose tombstones have expired."""

    @property
    def label(self) -> str:
        return f"{self.node}/{self.name}" if self.name != MAIN_FILE else self.node

    def find_moved_shards(self) -> set[int]:
        shards = self.summary.shard_map.shards
        return {shard for shard, replicas in shards.items() if self.node not in replicas.holders}


class Inventory:
    """`earlier_disks` supply the marks of peers, which a running node may raise at any time."""

    def __init__(
        self,
        disks: Mapping[str, DiskSummary],
        earlier_disks: Mapping[str, DiskSummary],
        excluded_labels: Collection[str],
    ) -> None:
        self.disks = disks
        files = _list_files(disks)
        if unknown := set(excluded_labels) - {file.label for file in files}:
            raise UsageError(f"--exclude {min(unknown)} names no running node and no log file")
        self.excluded_files = [
            file for file in files if file.node in excluded_labels or file.label in excluded_labels
        ]
        self.files = [file for file in files if file not in self.excluded_files]
        excluded = {file.label for file in self.excluded_files}
        witnesses = [file for file in _list_files(earlier_disks) if file.label not in excluded]
        outdated_files = {file for file in self.files if _is_outdated(file, witnesses)}
        # A predecessor lacks only the votes on those shards for which its successor is complete.
        outdated_files -= {
            file
            for main in self.files
            if main.name == MAIN_FILE and main not in outdated_files
            for file in outdated_files
            if _is_predecessor(file, main)
        }

        def rank_file(file: SourceFile) -> tuple[int, bool, int]:
            shard_map = file.summary.shard_map
            return shard_map.timeline, file not in outdated_files, shard_map.version

        mapped_files = [file for file in self.files if file.summary.shard_map.shards]
        latest = max(mapped_files, key=rank_file, default=None)
        self.shard_map = UNKNOWN_SHARD_MAP if latest is None else latest.summary.shard_map
        for file in mapped_files:
            is_latest = latest is not None and _has_same_timeline(file, latest)
            file.is_current = is_latest and file not in outdated_files
        self.current_files = [file for file in self.files if file.is_current]
        _assign_origins(self.current_files)
        for file in mapped_files:
            file.expired_shards = self._find_expired_shards(file)
        files = [file for file in self.current_files if not file.summary.metadata.is_salvaged()]
        self._incomplete_shards = self._find_shards_without_quorum(files)

    def _find_expired_shards(self, file: SourceFile) -> set[int]:
        file_map, shard_map = file.summary.shard_map, self.shard_map
        if not shard_map.first_period:
            return set()
        moved = file.find_moved_shards()
        if file_map.first_period >= shard_map.first_period:
            return moved
        if (file_map.cluster_id, file_map.timeline) == (shard_map.cluster_id, shard_map.timeline):
            return file_map.find_missed_expiries(shard_map, file.summary.tombstone_digests) | moved
        return set(shard_map.shards) if has_outlived_tombstones(file_map, shard_map) else moved

    def is_obsolete(self, file: SourceFile, key: str, head: Head) -> bool:
        """Return whether `head` has expired, or may have been deleted and cannot be needed."""
        shard = self.shard_map.get_shard(key)
        is_unneeded = shard in file.expired_shards and shard not in self._incomplete_shards
        return is_unneeded or head.is_expired(self.shard_map.first_period)

    def list_abandoned_files(self) -> list[SourceFile]:
        """Return those whose obsolete keys may have been lost in a rollback, and not deleted."""
        return [
            file
            for file in self.files
            if file.expired_shards - file.find_moved_shards() - self._incomplete_shards
            and not has_same_history(file.summary.shard_map, self.shard_map)
        ]

    @property
    def is_empty(self) -> bool:
        """Whether this is a new cluster."""
        return not any(
            disk.unread_files
            or any(file.shard_map.shards or file.segment_digests for file in disk.files)
            for disk in self.disks.values()
        )

    @property
    def is_upgrade(self) -> bool:
        return any(file.summary.metadata.origin_ids is not None for file in self.current_files)

    def get_replicas(self, key: str) -> ReplicaSet:
        return self.shard_map.get_replicas(key)

    def count_incomplete_shards(self) -> int:
        """Count the shards whose acknowledged writes may all be missing from the files."""
        return len(self._incomplete_shards)

    def is_blocked(self) -> bool:
        """Return whether some shard cannot serve again without a recovery."""
        mains = {node: disk.main for node, disk in self.disks.items()}
        active_files = [
            file
            for file in self.current_files
            if file.name == MAIN_FILE
            and not mains[file.node].metadata.is_frozen(mains[file.node].shard_map)
        ]
        return not self.is_empty and bool(self._find_shards_without_quorum(active_files))

    def _find_shards_without_quorum(self, files: list[SourceFile]) -> set[int]:
        if not self.shard_map.shards:
            return set(() if self.is_empty else range(self.shard_map.shard_count))
        nodes_by_shard = {shard: set[str]() for shard in self.shard_map.shards}
        for file in files:
            shard_map = file.summary.shard_map
            complete_shards = file.summary.metadata.marks.complete_shards - file.expired_shards
            for shard in nodes_by_shard.keys() & complete_shards:
                is_same_replica = self.shard_map.has_same_replica(shard_map, shard, file.node)
                if is_same_replica and not self._predates_fence(file, shard):
                    nodes_by_shard[shard].add(file.node)
        return {
            shard
            for shard, replicas in self.shard_map.shards.items()
            for members in replicas.memberships
            if len(nodes_by_shard[shard].intersection(members)) < replicas.quorum_size
        }

    def _predates_fence(self, file: SourceFile, shard: int) -> bool:
        """A process stores its fence before any peer does, so this shows an old upgraded file."""

        def get_fence(witness: SourceFile) -> Generation:
            return witness.summary.released_fences.get(shard, {}).get(file.node, NO_GENERATION)

        witnesses = (other for other in self.current_files if other.origin == file.origin)
        return bool(file.origin) and max(map(get_fence, witnesses)) > get_fence(file)

    def lacks_saved_write(self, key: str, heads: Mapping[SourceFile, Head]) -> bool:
        """Return whether `heads` prove that a quorum had a turn which fewer upgraded files have.

        One of the other files is then an old copy, and nothing shows which.
        """
        replicas = self.get_replicas(key)
        heads = {file: head for file, head in heads.items() if file.is_current and file.origin}
        saved_count = max((head.decided_length for head in heads.values()), default=0)
        if not saved_count or replicas.is_transitional:
            return False
        shard = self.shard_map.get_shard(key)
        complete_nodes = {
            file.node
            for file in self.current_files
            if shard in file.summary.metadata.marks.complete_shards
            and not (file.summary.metadata.is_salvaged() or self._predates_fence(file, shard))
        }
        holders = {
            file.node
            for file, head in heads.items()
            if head.is_purged or head.length >= saved_count
        }
        return len(holders | ({*replicas.members} - complete_nodes)) < replicas.quorum_size

    def has_quorum(self, key: str, files: Iterable[SourceFile]) -> bool:
        """Return whether `files` are at a quorum of the members of `key`."""
        replicas = self.get_replicas(key)
        return len({file.node for file in files} & {*replicas.members}) >= replicas.quorum_size


def _list_files(disks: Mapping[str, DiskSummary]) -> list[SourceFile]:
    """A file that an interrupted commit did not reach counts as one of that timeline.

    It has the whole merge. Otherwise the files that were reached would outdate it.
    """
    files = [
        SourceFile(node, summary.name, summary)
        for node, disk in disks.items()
        for summary in disk.files
    ]
    timelines = {file.summary.shard_map.timeline for file in files}
    for file in files:
        summary, shard_map = file.summary, file.summary.metadata.next_map
        if shard_map and shard_map.timeline in timelines - {summary.shard_map.timeline}:
            metadata = create_first_metadata(file.node, shard_map, directory_id=0)
            if summary.metadata.is_salvaged():
                metadata = metadata.mark_salvaged()
            file.summary = replace(summary, shard_map=shard_map, metadata=metadata)
    return files


def _has_same_timeline(first: SourceFile, second: SourceFile) -> bool:
    maps = first.summary.shard_map, second.summary.shard_map
    return (maps[0].cluster_id, maps[0].timeline) == (maps[1].cluster_id, maps[1].timeline)


def _is_outdated(file: SourceFile, witnesses: Iterable[SourceFile]) -> bool:
    return any(
        is_outdated(file.node, file.summary.metadata.marks, witness.summary.metadata.marks)
        for witness in witnesses
        if _has_same_timeline(file, witness)
    )


def _is_predecessor(file: SourceFile, main: SourceFile) -> bool:
    """Return whether `main` replaced `file` when that was current, as after a directory's move."""
    mark = main.summary.metadata.marks.predecessor_mark
    is_same_node = file.node == main.node and _has_same_timeline(file, main)
    return is_same_node and mark is not None and file.summary.metadata.marks.own_mark >= mark


def _assign_origins(files: list[SourceFile]) -> None:
    """An upgraded file may name no cluster, so only shared `origin_ids` connect it to others."""
    groups: list[tuple[set[int], list[SourceFile]]] = []
    for file in files:
        if (origin_ids := file.summary.metadata.origin_ids) is not None:
            ids, members = set(origin_ids), [file]
            for group in [group for group in groups if group[0] & origin_ids]:
                groups.remove(group)
                ids, members = ids | group[0], members + group[1]
            groups.append((ids, members))
    for origin, (_, members) in enumerate(groups, 1):
        for file in members:
            file.origin = origin
