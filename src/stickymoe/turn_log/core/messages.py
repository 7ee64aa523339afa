"""Requests that a replica answers, and their responses."""

from typing import Any, Generic, TypeVar

import msgspec

from stickymoe.turn_log.core.fences import Fences, Generation
from stickymoe.turn_log.core.marks import MarkReport
from stickymoe.turn_log.core.records import EMPTY_HEAD, Ballot, Entry, Head, Record
from stickymoe.turn_log.core.shard_map import ShardMap
from stickymoe.turn_log.core.shard_state import Role, ShardReport

ResponseT = TypeVar("ResponseT")


class Request(Record, Generic[ResponseT], frozen=True):
    """Every request is idempotent, and may be lost, duplicated or delayed."""


class Vote(Record, frozen=True):
    """A replica's answer to a proposer. `head` is its state before the request.

    `generation` is None if the replica abstains: it is catching up, is not a member, has damaged
    entries for the key, lacks the space that the request needs, or has another timeline or period.
    """

    node: str
    epoch: int
    generation: Generation | None = None
    fences: Fences = msgspec.field(default_factory=dict)
    is_granted: bool = False
    head: Head = EMPTY_HEAD
    entries: tuple[Entry, ...] = ()
    is_full: bool = False
    is_accept_before_promise: bool = False
    """The replica held its last entry's accept before it promised any higher ballot."""


class _VoteOptions(Request[Vote], frozen=True, kw_only=True):
    needs_space: bool = False
    """The request leads to a new payload, so it may not use a replica's reserved disk space."""
    timeline: int = 0
    """The sender's entries and ballot are valid only within this timeline."""
    period: int = 0
    """That of the sender's map. An earlier request may concern a key's expired history."""


class VoteRequest(_VoteOptions, frozen=True):
    key: str


class Read(VoteRequest, frozen=True):
    """Return the head, and the entries from `start_index` on if they fit in MAX_VOTE_BYTES."""

    start_index: int | None


class ReadEntries(VoteRequest, frozen=True):
    """Return the head and one page of the entries from `start_index` on."""

    start_index: int


class Prepare(VoteRequest, frozen=True):
    """Promise `ballot` and answer like Read. `home=None` leaves the home hint unchanged."""

    start_index: int
    ballot: Ballot
    home: str | None


class Accept(VoteRequest, frozen=True):
    """Accept the last of `entries`. The others are decided entries that the replica may lack."""

    start_index: int
    ballot: Ballot
    entries: list[Entry]


class Purge(VoteRequest, frozen=True):
    """A tombstone is decided: erase the entries, and refuse all later proposals."""


class ExchangeMarks(Request[MarkReport], frozen=True):
    """Store the caller's mark, and compare the replica's own with what the caller knows."""

    report: MarkReport


class FindProcess(Request[bool], frozen=True):
    """Return whether `incarnation` answers at the address of `node`. Needs no replica."""

    node: str
    incarnation: int


class Registration(Record, frozen=True):
    """`reports` has the state of each shard after the registration, which needs equal maps."""

    map_version: int
    incarnation: int
    has_other_fences: bool
    reports: dict[int, ShardReport]
    shard_digests: dict[int, int]
    damaged_shards: set[int]
    required_token: int | None = None
    """The generations were not registered. Repeat the request with this `fence_token`."""
    is_replaced: bool = False
    """Another process answers at the caller's address."""
    unverified_shards: frozenset[int] = frozenset()
    """Some source of these has yet to compare its marks with this file, which may be stale."""


class Register(Request[Registration], frozen=True):
    """Begin a sync, and durably raise the fence of `node` in each shard of `generations`.

    `fence_token` makes that a compare-and-swap, which a dead process's delayed request fails.
    """

    node: str
    incarnation: int
    cluster_id: int
    timeline: int
    map_version: int
    fence_digest: int
    generations: dict[int, Generation]
    fence_token: int | None = None


class SyncScope(Record, frozen=True):
    """The process, and the epoch of each shard, with which a sync began."""

    incarnation: int
    epochs: dict[int, int]


class HeadPage(Record, frozen=True):
    heads: list[tuple[str, Head]]
    is_last: bool


class ListHeads(Request[HeadPage], frozen=True):
    """List the heads of the buckets that differ from `bucket_digests[shard][bucket]`.

    The order is by bucket and then by key, starting after `after_key`.
    """

    scope: SyncScope
    bucket_digests: dict[int, dict[int, int]]
    after_key: str | None
    range_digests: frozenset[int] = frozenset()
    """The caller has the heads of the key ranges with these digests, so they are omitted."""


class ListShard(Request[HeadPage], frozen=True):
    """List all heads of `shard`, in the order of ListHeads. Only a voter of `epoch` answers."""

    shard: int
    epoch: int
    after_key: str | None


class LogSuffix(Record, frozen=True):
    key: str
    head: Head
    start_index: int
    entries: list[Entry]


class Fetch(Request[list[LogSuffix]], frozen=True):
    """Return suffixes for as many leading (key, start index) pairs as fit in one page."""

    scope: SyncScope
    positions: list[tuple[str, int]]


class ExchangeMaps(Request[ShardMap], frozen=True):
    """Install `shard_map` if it is newer, and return the replica's map."""

    shard_map: ShardMap


class Progress(Record, frozen=True):
    missing_sources: list[str]
    unblocked_sources: list[str]
    """Those of `missing_sources` whose sync does not wait for a third node's marks."""


class GetProgress(Request[Progress], frozen=True):
    """Report the peers from which the replica has yet to catch up."""


class ReplicaReport(Record, frozen=True):
    node: str
    incarnation: int
    map_version: int
    shards: dict[int, ShardReport]
    missing_sources: list[str]
    is_erased: bool
    write_error: str | None
    damaged_shards: set[int] = msgspec.field(default_factory=set)
    file_id: int = 0
    tombstone_digests: dict[int, int] = msgspec.field(default_factory=dict)
    cold_start_number: int = 0

    def has_intact_voter(self, shard: int) -> bool:
        is_voter = shard in self.shards and self.shards[shard].role is Role.VOTER
        return is_voter and shard not in self.damaged_shards


class GetReport(Request[ReplicaReport], frozen=True):
    """Report all that a coordinator needs to plan the next map."""

    end_period: int = 0
    """`tombstone_digests` cover the unexpired periods before this one."""


RESPONSE_TYPES: dict[type[Request[Any]], Any] = {
    Read: Vote,
    ReadEntries: Vote,
    Prepare: Vote,
    Accept: Vote,
    Purge: Vote,
    ExchangeMarks: MarkReport,
    FindProcess: bool,
    Register: Registration,
    ListHeads: HeadPage,
    ListShard: HeadPage,
    Fetch: list[LogSuffix],
    ExchangeMaps: ShardMap,
    GetProgress: Progress,
    GetReport: ReplicaReport,
}
