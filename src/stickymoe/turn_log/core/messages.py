"""Requests that a replica answers, and their responses."""

from typing import Any, Generic, TypeVar

from stickymoe.turn_log.core.records import EMPTY_HEAD, Ballot, Entry, Head, Record
from stickymoe.turn_log.core.shard_map import ShardMap

ResponseT = TypeVar("ResponseT")


class Request(Record, Generic[ResponseT], frozen=True):
    """Every request is idempotent, and may be lost, duplicated or delayed."""


class Vote(Record, frozen=True):
    """A replica's answer to a proposer. `head` is its state before the request.

    `incarnations` lists those that it knows of the shard's members, including its own. It is
    empty if the replica abstains, because it is catching up, has damaged entries for the key,
    or is not a member.
    """

    node: str
    map_version: int
    incarnations: dict[str, int]
    is_granted: bool = False
    head: Head = EMPTY_HEAD
    entries: tuple[Entry, ...] = ()


class VoteRequest(Request[Vote], frozen=True):
    key: str


class Read(VoteRequest, frozen=True):
    """Return the head and the entries from `start_index` on (no entries if it is None)."""

    start_index: int | None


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


class Registration(Record, frozen=True):
    """`registered` is the caller's incarnation as known to the replica after the request."""

    map_version: int
    incarnation: int
    registered: int
    shard_digests: dict[int, int]


class Register(Request[Registration], frozen=True):
    """Compare-and-swap the known incarnation of `node` from `previous` to `incarnation`."""

    node: str
    cluster_id: int
    incarnation: int
    previous: int | None


class HeadPage(Record, frozen=True):
    heads: list[tuple[str, Head]]
    is_last: bool


class ListHeads(Request[HeadPage], frozen=True):
    """List the heads of the buckets that differ from `bucket_digests[shard][bucket]`.

    The order is by bucket and then by key, starting after `after_key`.
    """

    map_version: int
    bucket_digests: dict[int, dict[int, int]]
    after_key: str | None


class LogSuffix(Record, frozen=True):
    key: str
    head: Head
    start_index: int
    entries: list[Entry]


class Fetch(Request[list[LogSuffix]], frozen=True):
    """Return suffixes for as many leading (key, start index) pairs as fit in one page."""

    map_version: int
    positions: list[tuple[str, int]]


class ExchangeMaps(Request[ShardMap], frozen=True):
    """Install `shard_map` if it is newer, and return the replica's map."""

    shard_map: ShardMap


class Progress(Record, frozen=True):
    node: str
    map_version: int
    missing_sources: list[str]


class GetProgress(Request[Progress], frozen=True):
    """Report the peers from which the replica has yet to catch up."""


RESPONSE_TYPES: dict[type[Request[Any]], Any] = {
    Read: Vote,
    Prepare: Vote,
    Accept: Vote,
    Purge: Vote,
    Register: Registration,
    ListHeads: HeadPage,
    Fetch: list[LogSuffix],
    ExchangeMaps: ShardMap,
    GetProgress: Progress,
}
