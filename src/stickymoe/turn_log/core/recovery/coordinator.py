"""Runs a recovery: freeze every node, compare all files, copy their merge, and commit.

Until the commit, no step removes saved text from a file, so an interrupted recovery is resumed by
running another. See journal/turn-log-recovery.md.
"""

from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.recovery import messages
from stickymoe.turn_log.core.recovery.inventory import Inventory, SourceFile
from stickymoe.turn_log.core.recovery.messages import MAIN_FILE, SEGMENT_COUNT, DiskSummary
from stickymoe.turn_log.core.recovery.segments import (
    RecoveryEnvironment,
    SegmentMerger,
    SilentNodeError,
    describe_damage,
)
from stickymoe.turn_log.core.shard_map import DEFAULT_SHARD_COUNT, Location, ShardMap
from stickymoe.turn_log.core.shard_planner import create_shard_map

CONCURRENT_SEGMENT_COUNT = 16
# Concurrent coordinators may compute the same next timeline, so its low bits are random.
_RANDOM_RANGE = 1 << 20


class RecoveryGoal(NamedTuple):
    """Every node of `targets` takes part, and gets shards."""

    targets: Mapping[str, Location]
    time_us: int
    random_id: int
    excluded_labels: Collection[str] = ()
    accept_conflicts: bool = False
    accept_data_loss: bool = False
    shard_count: int = DEFAULT_SHARD_COUNT
    replica_count: int | None = None
    """None keeps the previous count if the sites allow it."""
    default_replica_count: int = 3
    is_needed: Callable[[Inventory], bool] = lambda _inventory: True


class RecoveryProgress(msgspec.Struct):
    phase: str = "listing files"
    finished_segments: int = 0
    is_frozen: bool = False
    is_upgrade: bool = False
    timeline: int = 0
    """Set once a node has committed, which decides the recovery."""
    late_nodes: list[str] = []
    """They did not confirm the commit, and take it from their peers."""
    findings: list[str] = []
    """The losses and conflicts that were accepted."""


class _Comparison:
    """Counts keys by file."""

    def __init__(self) -> None:
        self.conflicting = Counter[SourceFile]()
        self.unconfirmed = Counter[SourceFile]()
        self.damaged = set[SourceFile]()
        self.unmerged = set[SourceFile]()
        self.underreplicated_count = 0


class Recovery:
    def __init__(self, environment: RecoveryEnvironment, goal: RecoveryGoal) -> None:
        self.progress = RecoveryProgress()
        self._environment = environment
        self._goal = goal

    async def run_phases(self) -> None:
        """Raises UsageError if a flag is needed, and UnavailableError if a node fails."""
        goal, disks = self._goal, await self._list_files()
        inventory = await self._create_inventory(disks)
        if not goal.is_needed(inventory):
            return
        self._create_map(inventory, timeline=0)  # Refuses too few sites.
        mains = [disk.main for disk in inventory.disks.values()]
        if not all(main.metadata.is_frozen(main.shard_map) for main in mains):
            # A refusal here costs no outage. The keys of running replicas would change meanwhile.
            has_other_files = any(
                file.summary.segment_digests and not file.is_current for file in inventory.files
            )
            comparison = await self._compare_files(inventory) if has_other_files else _Comparison()
            self._check_flags(inventory, comparison)

        attempt = self._create_attempt(inventory)
        self.progress.phase, self.progress.is_frozen = "freezing", True
        await self._call_nodes(dict.fromkeys(goal.targets, messages.Freeze(attempt)))
        inventory = await self._create_inventory(None)
        comparison = await self._compare_files(inventory)
        self._check_flags(inventory, comparison)

        self.progress.is_upgrade = inventory.is_upgrade
        kept_files = {*inventory.excluded_files, *comparison.unmerged, *comparison.damaged}
        kept_files.update(inventory.list_abandoned_files())
        await self._quarantine_files(attempt, inventory, kept_files)
        damaged_files = await self._copy_merge(inventory, self._create_map(inventory, attempt))
        if damaged_files - comparison.damaged:
            self.progress.findings.append(describe_damage(damaged_files))
        kept_files |= damaged_files
        merged_files = [file for file in inventory.files if file not in kept_files]
        await self._commit_timeline(attempt, merged_files)

    async def _call_nodes(self, requests: Mapping[str, messages.RecoveryRequest[None]]) -> None:
        await self._environment.gather(map(self._environment.call, requests, requests.values()))

    async def _create_inventory(self, earlier_disks: dict[str, DiskSummary] | None) -> Inventory:
        """The second listing shows which files have all the tombstones that have expired."""
        labels, disks = self._goal.excluded_labels, await self._list_files()
        inventory = Inventory(disks, earlier_disks or disks, labels)
        first_period = inventory.shard_map.first_period
        if all(file.summary.shard_map.first_period >= first_period for file in inventory.files):
            return inventory
        disks = await self._list_files(first_period)
        return Inventory(disks, earlier_disks or disks, labels)

    async def _list_files(self, end_period: int = 0) -> dict[str, DiskSummary]:
        nodes, call = self._goal.targets, self._environment.call
        summaries = await self._environment.gather(
            call(node, messages.ListFiles(end_period)) for node in nodes
        )
        disks = dict(zip(nodes, summaries, strict=True))
        for node, disk in disks.items():
            if disk.write_error is not None:
                raise UsageError(
                    f"node {node} cannot write ({disk.write_error}): repair its disk, "
                    f"or name it with --lost {node}"
                )
        return disks

    def _create_attempt(self, inventory: Inventory) -> int:
        numbers = (
            max(file.metadata.attempt, file.shard_map.timeline, file.shard_map.version)
            for disk in inventory.disks.values()
            for file in disk.files
        )
        highest = max(self._goal.time_us, *numbers)
        return (highest // _RANDOM_RANGE + 1) * _RANDOM_RANGE + self._goal.random_id % _RANDOM_RANGE

    def _create_map(self, inventory: Inventory, timeline: int) -> ShardMap:
        """Its version exceeds all earlier ones, and so do its epochs."""
        goal, previous = self._goal, inventory.shard_map
        site_count = len({location.site for location in goal.targets.values()})
        replica_count = previous.replica_count
        if inventory.is_upgrade or not replica_count:
            replica_count = goal.default_replica_count
        replica_count = goal.replica_count or (replica_count if replica_count <= site_count else 3)
        shard_map = create_shard_map(
            goal.targets, replica_count=replica_count, shard_count=goal.shard_count
        )
        version = 0 if inventory.is_empty else timeline
        return replace(
            shard_map,
            cluster_id=previous.cluster_id or goal.random_id,
            version=version,
            shards={
                shard: replace(item, epoch=version) for shard, item in shard_map.shards.items()
            },
            log_start_version=version,
            timeline=timeline,
            is_recovered=not inventory.is_empty,
            released_model=previous.released_model,
            period=previous.period,
            first_period=previous.first_period,
            period_end_times_s=previous.period_end_times_s,
        )

    async def _visit_segments(
        self, phase: str, inventory: Inventory, visit: Callable[[int], Awaitable[None]]
    ) -> None:
        used = set[int]().union(*(file.summary.segment_digests for file in inventory.files))
        segments, progress = iter(sorted(used)), self.progress
        progress.phase, progress.finished_segments = phase, SEGMENT_COUNT - len(used)

        async def visit_remaining() -> None:
            for segment in segments:
                await visit(segment)
                progress.finished_segments += 1

        await self._environment.gather(visit_remaining() for _ in range(CONCURRENT_SEGMENT_COUNT))

    async def _compare_files(self, inventory: Inventory) -> _Comparison:
        comparison = _Comparison()
        has_one_origin = len({file.origin for file in inventory.current_files}) == 1
        required_count = inventory.shard_map.replica_count // 2 + 1 if inventory.is_upgrade else 1

        async def compare_segment(segment: int) -> None:
            merger = SegmentMerger(self._environment, inventory, segment)
            digests = (file.summary.segment_digests for file in inventory.current_files)
            holder_count = sum(segment in item for item in digests)
            if has_one_origin and merger.is_uniform() and holder_count >= required_count:
                return
            for merge in (await merger.merge_keys()).values():
                comparison.conflicting.update(merge.conflicting_files)
                comparison.unmerged.update(merge.unmerged_files)
                comparison.underreplicated_count += merge.shows_old_copy
                if not merge.is_confirmed:
                    comparison.unconfirmed.update(merge.winner.heads.keys())
            comparison.damaged |= merger.damaged_files

        await self._visit_segments("comparing", inventory, compare_segment)
        return comparison

    def _check_flags(self, inventory: Inventory, comparison: _Comparison) -> None:
        conflicts, losses = [], []
        if comparison.conflicting:
            conflicts.append(
                "these files have turns or deletions that contradict the merge, and would stay in "
                f"quarantine: {_describe_counts(comparison.conflicting)}"
            )
        if shard_count := inventory.count_incomplete_shards():
            losses.append(
                f"{shard_count} shards lack a quorum of up-to-date files, so turns and deletions "
                "that only lost or replaced disks held are gone"
            )
            losses += (
                f"{node}/{name} is unreadable, or needs `stickymoe upgrade`"
                for node, disk in inventory.disks.items()
                for name in disk.unread_files
            )
        if comparison.underreplicated_count:
            losses.append(
                f"{comparison.underreplicated_count} keys have saved turns that less than a quorum "
                "of the originals holds, so some original is an old copy, and its later turns "
                "may be gone"
            )
        if comparison.unconfirmed:
            losses.append(
                "these files would add turns that no quorum has, possibly of an abandoned history "
                f"or another cluster: {_describe_counts(comparison.unconfirmed)}"
            )
        if comparison.damaged:
            losses.append(describe_damage(comparison.damaged))
        self.progress.findings = conflicts + losses
        flags = ["--accept-conflicts"] if conflicts and not self._goal.accept_conflicts else []
        flags += ["--accept-data-loss"] if losses and not self._goal.accept_data_loss else []
        if flags:
            raise UsageError(
                f"{'; '.join(self.progress.findings)}. Restore the missing disks, leave files out "
                f"with --exclude NODE or --exclude NODE/FILE, or add {' '.join(flags)}"
            )

    async def _quarantine_files(
        self, attempt: int, inventory: Inventory, files: Iterable[SourceFile]
    ) -> None:
        """The copy overwrites main files, so those with unmerged text are replaced first.

        So are those of an abandoned history, under whose map some merged tombstones have expired.
        """
        later_files = {
            file
            for file in (*inventory.files, *inventory.excluded_files)
            if file.summary.shard_map.first_period > inventory.shard_map.first_period
        }
        replaced_files = later_files.union(file for file in files if file.summary.segment_digests)
        for file in sorted(replaced_files, key=lambda item: item.label):
            if file.name == MAIN_FILE:
                names = [item.name for item in inventory.disks[file.node].quarantined]
                request = messages.Quarantine(attempt, names)
                file.name = await self._environment.call(file.node, request)

    async def _copy_merge(self, inventory: Inventory, shard_map: ShardMap) -> set[SourceFile]:
        """Return the files with unreadable turns. The comparison reads only those that differ."""
        damaged_files = set[SourceFile]()
        attempt, segments_per_shard = shard_map.timeline, SEGMENT_COUNT // shard_map.shard_count
        digests = {node: dict[int, int]() for node in self._goal.targets}
        for shard, replicas in shard_map.shards.items():
            segments = range(shard * segments_per_shard, (shard + 1) * segments_per_shard)
            for node in replicas.members:
                digests[node] |= dict.fromkeys(segments, 0)

        async def copy_segment(segment: int) -> None:
            members = shard_map.shards[segment // segments_per_shard].members
            merger = SegmentMerger(self._environment, inventory, segment)
            digest = await merger.copy_keys(attempt, members, self._goal.accept_data_loss)
            damaged_files.update(merger.damaged_files)
            for node in members:
                digests[node][segment] = digest

        await self._visit_segments("copying", inventory, copy_segment)
        await self._call_nodes(
            {node: messages.Verify(attempt, shard_map, digests[node]) for node in digests}
        )
        return damaged_files

    async def _commit_timeline(self, attempt: int, merged_files: list[SourceFile]) -> None:
        self.progress.phase = "committing"
        names = {node: list[str]() for node in self._goal.targets}
        for file in merged_files:
            names[file.node] += [file.name] if file.name != MAIN_FILE else []
        errors: dict[str, UnavailableError] = {}

        async def commit_node(node: str) -> None:
            try:
                await self._environment.call(node, messages.Commit(attempt, (*names[node],)))
            except UnavailableError as error:
                errors[node] = error

        await self._environment.gather(map(commit_node, names))
        for error in errors.values():
            if len(errors) == len(names) or not isinstance(error, SilentNodeError):
                raise error
        self.progress.timeline, self.progress.is_frozen = attempt, False
        self.progress.late_nodes = sorted(errors)


def _describe_counts(key_counts: Counter[SourceFile]) -> str:
    return ", ".join(sorted(f"{file.label} ({count} keys)" for file, count in key_counts.items()))
