"""What a log file stores about itself, beside its shard map and fences."""

import msgspec
from msgspec.structs import replace

from stickymoe.turn_log.core.marks import DiskMarks, create_recovered_marks
from stickymoe.turn_log.core.shard_map import ShardMap


class ReplicaMetadata(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Encoded by field name, so a release can add fields without a new format."""

    marks: DiskMarks = DiskMarks()
    attempt: int = 0
    """The timeline that the last recovery to reach this file would start."""
    next_map: ShardMap | None = None
    """The first map of the last recovery whose merge the file was verified to hold."""
    salvaged_start_number: int | None = None
    """That of `marks` at the last salvage. Until it changes, the file may lack any vote."""
    origin_ids: frozenset[int] | None = None
    """Set by an upgrade. Files that share an item were written by one cluster."""
    original_digests: frozenset[bytes] = frozenset()
    """Of the originals that this file holds whole, or whose recovery has merged them whole."""

    def is_frozen(self, shard_map: ShardMap) -> bool:
        """A frozen file takes part in nothing but a recovery."""
        return self.attempt > shard_map.timeline

    def is_verified(self) -> bool:
        return self.next_map is not None and self.next_map.timeline == self.attempt

    def is_salvaged(self) -> bool:
        return self.salvaged_start_number == self.marks.own_mark.start_number

    def mark_salvaged(self) -> "ReplicaMetadata":
        return replace(self, salvaged_start_number=self.marks.own_mark.start_number)

    def is_later_timeline(self, shard_map: ShardMap, timeline: int) -> bool:
        """Return whether a recovery has started `timeline` without this file."""
        if timeline == self.attempt:
            return self.is_frozen(shard_map) and not self.is_verified()
        return timeline > max(self.attempt, shard_map.timeline)


def create_first_metadata(node: str, shard_map: ShardMap, directory_id: int) -> ReplicaMetadata:
    """Return the metadata with which the file of `node` begins the timeline of `shard_map`."""
    shards = [shard for shard, replicas in shard_map.shards.items() if node in replicas.members]
    marks = create_recovered_marks(directory_id, shards)
    return ReplicaMetadata(marks=marks, attempt=shard_map.timeline)
