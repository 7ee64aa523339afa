"""The requests of a recovery. A segment is a fixed range of buckets, whatever the shard count."""

from typing import Any, Generic

import msgspec

from stickymoe.turn_log.core.fences import FenceTable
from stickymoe.turn_log.core.messages import HeadPage, LogSuffix, ResponseT
from stickymoe.turn_log.core.metadata import ReplicaMetadata
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.core.shard_map import BUCKET_COUNT, DEFAULT_SHARD_COUNT, ShardMap

SEGMENT_COUNT = DEFAULT_SHARD_COUNT
BUCKETS_PER_SEGMENT = BUCKET_COUNT // SEGMENT_COUNT
MAIN_FILE = ""


class RecoveryRequest(Record, Generic[ResponseT], frozen=True):
    """Every request is idempotent, and may be lost, duplicated or delayed."""


class FileSummary(Record, frozen=True):
    name: str
    shard_map: ShardMap
    metadata: ReplicaMetadata
    segment_digests: dict[int, int]
    released_fences: FenceTable
    """Those of an upgraded file, which has no marks."""
    tombstone_digests: dict[int, int] = msgspec.field(default_factory=dict)
    """By shard, up to `ListFiles.end_period`."""


class DiskSummary(Record, frozen=True):
    main: FileSummary
    quarantined: list[FileSummary]
    unread_files: list[str]
    """Logs that are unreadable or of an earlier format."""
    write_error: str | None

    @property
    def files(self) -> list[FileSummary]:
        return [self.main, *self.quarantined]


class ListFiles(RecoveryRequest[DiskSummary], frozen=True):
    end_period: int = 0


class ListFileHeads(RecoveryRequest[HeadPage], frozen=True):
    file_name: str
    segment: int
    after_key: str | None


class ReadLogs(RecoveryRequest[list[LogSuffix]], frozen=True):
    """Return the logs of as many leading keys as fit in a page, without their damaged entries."""

    file_name: str
    keys: list[str]
    needs_payloads: bool
    """Otherwise each payload is cut to one byte, which tells a turn from a tombstone."""


class Freeze(RecoveryRequest[None], frozen=True):
    """Leave the timeline durably. Only the requests below, of this `attempt`, change the file."""

    attempt: int


class Quarantine(RecoveryRequest[str], frozen=True):
    """Continue on an empty file, and return the new name of the previous one."""

    attempt: int
    known_names: list[str]


class WriteLogs(RecoveryRequest[None], frozen=True):
    """A log without entries changes only the head."""

    attempt: int
    logs: list[LogSuffix]


class Verify(RecoveryRequest[None], frozen=True):
    """Store `shard_map` as `next_map`, if the file has `segment_digests`."""

    attempt: int
    shard_map: ShardMap
    segment_digests: dict[int, int]


class Commit(RecoveryRequest[None], frozen=True):
    """Every member of `next_map` has been verified: start its timeline."""

    attempt: int
    merged_files: tuple[str, ...] = ()


RESPONSE_TYPES: dict[type[RecoveryRequest[Any]], Any] = {
    ListFiles: DiskSummary,
    ListFileHeads: HeadPage,
    ReadLogs: list[LogSuffix],
    Freeze: type(None),
    Quarantine: str,
    WriteLogs: type(None),
    Verify: type(None),
    Commit: type(None),
}
