"""Marks order the states of one node's disk, so that its peers can recognize an old copy."""

from collections.abc import Iterable

import msgspec

from stickymoe.turn_log.core.records import Record


class Mark(Record, frozen=True, order=True):
    """`start_number` orders the processes that have voted, and `sequence` one process's states."""

    start_number: int = 0
    sequence: int = 0


NO_MARK = Mark()


class DiskMarks(Record, frozen=True):
    """What a log file stores about its own age, and about that of its peers' files."""

    directory_id: int | None = None
    """Of the directory in which the file was written. None until the first write."""
    file_id: int = 0
    """Random, or 0. A map that promotes a learner names its file by this."""
    own_mark: Mark = NO_MARK
    key_digest: int = 0
    """Of all keys, when `own_mark` was taken."""
    peer_marks: dict[str, Mark] = msgspec.field(default_factory=dict)
    complete_shards: frozenset[int] = frozenset()
    """Those on which this file holds every vote of the node."""
    predecessor_mark: Mark | None = None
    """The highest mark that peers had of the node's earlier files, if this one began empty."""
    cold_start_number: int = 0
    """Names the latest cold start that the node has heard of. See `core.quarantine`."""


class MarkReport(Record, frozen=True):
    """What `node` tells one other node. `cluster_id` is 0 if it has no map, or is frozen."""

    node: str
    site: str
    cluster_id: int
    timeline: int
    own_mark: Mark
    known_mark: Mark
    """The highest mark of the recipient that `node` has stored."""
    cold_start_number: int = 0


def create_recovered_marks(directory_id: int, shards: Iterable[int]) -> DiskMarks:
    """Return the marks with which a file begins a timeline."""
    return DiskMarks(directory_id, complete_shards=frozenset(shards))


def is_outdated(node: str, marks: DiskMarks, other: DiskMarks) -> bool:
    """Return whether `other`, of the same timeline, has seen a later state of `node`."""
    return other.peer_marks.get(node, NO_MARK) > marks.own_mark
