"""What a log file stores about itself, beside its shard map and fences."""

import msgspec

from stickymoe.turn_log.core.marks import DiskMarks
from stickymoe.turn_log.core.shard_map import ShardMap


class ReplicaMetadata(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Encoded by field name, so a release can add fields without a new format."""

    marks: DiskMarks = DiskMarks()
    attempt: int = 0
    """The timeline that the last recovery to reach this file would start."""
    next_map: ShardMap | None = None
    """The first map of that timeline, once the file holds its part of the merge."""
    origin_ids: frozenset[int] | None = None
    """Set by an upgrade. Files that share an item were written by one cluster."""

    def is_frozen(self, shard_map: ShardMap) -> bool:
        """A frozen file takes part in nothing but a recovery."""
        return self.attempt > shard_map.timeline

    def is_later_timeline(self, shard_map: ShardMap, timeline: int) -> bool:
        """Return whether a recovery has started `timeline` without this file."""
        if timeline == self.attempt:
            return self.is_frozen(shard_map) and self.next_map is None
        return timeline > max(self.attempt, shard_map.timeline)
