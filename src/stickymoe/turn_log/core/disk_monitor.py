"""Decides from the peers' marks and timelines whether this node's file is an old copy.

Marks lag behind the writes, so they never shorten a catch-up. They only keep a stale file from
counting as complete, and from spreading a history that was abandoned.
See journal/turn-log-marks.md.
"""

from contextlib import suppress
from functools import reduce
from operator import xor

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.marks import NO_MARK, DiskMarks, Mark, MarkReport
from stickymoe.turn_log.core.store import DiskFullError, Store

# A later timeline at a single site may be a copy from before a rollback of the whole cluster.
STALE_TIMELINE_SITE_COUNT = 2
_FILE_ID_RANGE = 1 << 31
_MAX_STEP = 1 << 10


class DiskMonitor:
    """`stale_reason` is final: the owner of the replica then quarantines the file."""

    def __init__(self, name: str, site: str, incarnation: int, store: Store) -> None:
        self.store = store
        self.stale_reason = _find_local_stale_reason(store)
        self.is_surveyed = self.marks.own_mark == NO_MARK and not self.marks.peer_marks
        """The other nodes were asked for their marks, or the file has no history to compare."""
        self.checked_peers: set[str] = set()
        """Those whose marks did not outdate the file."""
        self.marked_peers: set[str] = set()
        """Those that have stored this process's start number."""
        self.start_number: int | None = None
        self._name = name
        self.site = site
        self._random_id = incarnation % _FILE_ID_RANGE + 1
        self._first_mark = self.marks.own_mark
        self._was_empty = not (store.digests.shards or self.marks.complete_shards)
        self._has_cold_start = False
        self._reports: dict[str, MarkReport] = {}

    @property
    def marks(self) -> DiskMarks:
        return self.store.metadata.marks

    def describe_refusal(self) -> str | None:
        """Return why the file's keys and map must not be used, or None."""
        if self.store.metadata.is_frozen(self.store.shard_map):
            return "waits for `stickymoe recover`"
        if self.stale_reason is not None:
            return f"is stale: {self.stale_reason}"
        if not self.is_surveyed:
            return "has yet to compare its marks with those of the other nodes"
        if self.has_earlier_timeline():
            return "has an earlier timeline than another site; run `stickymoe recover`"
        return None

    def has_earlier_timeline(self) -> bool:
        """A process that has begun to vote continues until a second site has the later one."""
        return self.start_number is None and bool(self._find_later_sites())

    def _find_later_sites(self) -> set[str]:
        shard_map, metadata = self.store.shard_map, self.store.metadata
        return {
            report.site
            for report in self._reports.values()
            if report.cluster_id
            and (shard_map.shards or metadata.attempt)
            and metadata.is_later_timeline(shard_map, report.timeline)
        }

    def commit_marks(self, **fields: object) -> None:
        marks = replace(self.marks, **fields)
        if marks != self.marks or not marks.file_id:
            file_id = marks.file_id or self._random_id
            marks = replace(marks, directory_id=self.store.directory_id, file_id=file_id)
            self.store.commit_metadata(replace(self.store.metadata, marks=marks))

    def take_start_number(self, time_us: int) -> None:
        """Without the clock, a copy from an abandoned history could look newer.

        The random step separates two clones whose clocks lag.
        """
        number = max(time_us, self.marks.own_mark.start_number + self._random_id % _MAX_STEP + 1)
        self.commit_marks(own_mark=Mark(number), key_digest=self._compute_key_digest())
        self.start_number, self.marked_peers = number, set()

    def record_cold_start(self) -> None:
        """The number is above all known ones, and differs from those of an abandoned history."""
        known_number = max(self.marks.cold_start_number, self.store.shard_map.cold_start_number)
        if not self._has_cold_start:
            minimum_number = known_number + self._random_id % _MAX_STEP + 1
            self.commit_marks(cold_start_number=max(self.start_number or 0, minimum_number))
            self._has_cold_start = True

    def advance_sequence(self) -> None:
        """Without it, two snapshots of one process would look equal."""
        if self.start_number is not None and self.marks.key_digest != self._compute_key_digest():
            mark = Mark(self.start_number, self.marks.own_mark.sequence + 1)
            self._try_commit_marks(own_mark=mark, key_digest=self._compute_key_digest())

    def create_report(self, peer: str) -> MarkReport:
        """A peer gets the new mark only after its check, which that mark would overwrite."""
        shard_map = self.store.shard_map
        is_active = not self.store.metadata.is_frozen(shard_map)
        has_mark = self.start_number is not None and peer in self.checked_peers
        return MarkReport(
            self._name,
            self.site,
            shard_map.cluster_id if is_active else 0,
            shard_map.timeline,
            self.marks.own_mark if has_mark and self.stale_reason is None else NO_MARK,
            self.marks.peer_marks.get(peer, NO_MARK),
            self.marks.cold_start_number,
        )

    def merge_reports(self, reports: list[MarkReport], is_starting: bool) -> None:
        """Only a process that `is_starting` compares its own mark."""
        shard_map = self.store.shard_map
        reports = [report for report in reports if self._has_same_cluster(report)]
        self._reports |= {report.node: report for report in reports}
        if len(sites := self._find_later_sites()) >= STALE_TIMELINE_SITE_COUNT:
            self.stale_reason = f"sites {sorted(sites)} have a later timeline"
        if self.stale_reason is not None or self.store.metadata.is_frozen(shard_map):
            return
        peer_marks, cold_start_number = dict(self.marks.peer_marks), self.marks.cold_start_number
        for report in reports:
            if shard_map.shards and report.cluster_id and report.timeline == shard_map.timeline:
                self._check_own_mark(report, is_starting)
                if report.own_mark > peer_marks.get(report.node, NO_MARK):
                    peer_marks[report.node] = report.own_mark
                cold_start_number = max(cold_start_number, report.cold_start_number)
            elif not shard_map.shards:  # The first map and the catch-up may need no other exchange.
                self._check_own_mark(report, is_starting)
            self.checked_peers.add(report.node)
        known = self.marks.peer_marks, self.marks.cold_start_number
        if self.stale_reason is None and (peer_marks, cold_start_number) != known:
            self._try_commit_marks(peer_marks=peer_marks, cold_start_number=cold_start_number)

    def check_cluster_id(self, cluster_id: int) -> None:
        own_id = self.store.shard_map.cluster_id
        if own_id and cluster_id not in (0, own_id):
            raise UnavailableError(
                f"cluster_id={cluster_id:x} differs from {own_id:x} of node {self._name}: "
                "their turn logs began at different starts on empty disks"
            )

    def _has_same_cluster(self, report: MarkReport) -> bool:
        return self.store.shard_map.cluster_id in (0, report.cluster_id) or not report.cluster_id

    def _check_own_mark(self, report: MarkReport, is_starting: bool) -> None:
        mark = report.known_mark
        if mark.start_number == self.start_number and mark <= self.marks.own_mark:
            self.marked_peers.add(report.node)
        elif not is_starting:
            return
        elif self._was_empty:  # It has nothing to quarantine, and continues above the lost file.
            self.commit_marks(predecessor_mark=max(mark, self.marks.predecessor_mark or NO_MARK))
            if mark > self.marks.own_mark:
                self.commit_marks(own_mark=mark)
                self.start_number, self.marked_peers = None, set()
        elif mark > (
            self.marks.own_mark if report.node in self.checked_peers else self._first_mark
        ):
            self.stale_reason = f"node {report.node} has seen a later state of it"

    def _try_commit_marks(self, **fields: object) -> None:
        """A disk that cannot write must still serve, and apply what it can of a sync."""
        if self.store.write_error is None:
            with suppress(DiskFullError):
                self.commit_marks(**fields)

    def _compute_key_digest(self) -> int:
        return reduce(xor, self.store.digests.shards.values(), 0)


def _find_local_stale_reason(store: Store) -> str | None:
    if store.metadata.is_frozen(store.shard_map):
        return None
    if store.metadata.marks.directory_id not in (None, store.directory_id):
        return "it was written in another directory"
    if store.digests.shards and not store.shard_map.shards:
        return "it has lost its shard map"
    return None
