"""The state that a replica keeps per key: a chain of entries and the head that describes it.

A proposer proposes slot `n` only after it knows that slots `0..n-1` are decided, and a replica
stores no entry without its predecessors. So only a replica's last entry can be undecided, and one
accepted ballot per key is enough.
"""

from collections.abc import Iterable, Sequence

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_digest

ROOT_DIGEST = bytes(16)
TOMBSTONE = b""


class Record(msgspec.Struct, frozen=True, array_like=True):
    """Base of the immutable values that are stored or sent."""


class Ballot(Record, frozen=True, order=True):
    """A Paxos ballot. `incarnation` separates equal rounds of different processes."""

    round: int
    incarnation: int

    @property
    def time_s(self) -> float:
        """A node's rounds are at least its Unix time, in microseconds."""
        return self.round / 1e6


NO_BALLOT = Ballot(0, 0)


class BallotFactory:
    """Issues increasing ballots to all the proposers of one process."""

    def __init__(self, incarnation: int) -> None:
        self._incarnation = incarnation
        self._round = 0

    def create_ballot(self, minimum_round: int) -> Ballot:
        self._round = max(self._round + 1, minimum_round)
        return Ballot(self._round, self._incarnation)


class Entry(Record, frozen=True):
    """The value of one slot. `digest` identifies the whole history and is also its checksum."""

    parent_digest: bytes
    digest: bytes
    payload: bytes


def create_entry(parent_digest: bytes, payload: bytes) -> Entry:
    return Entry(parent_digest, xxh3_128_digest(parent_digest + payload), payload)


def get_last_digest(entries: Sequence[Entry]) -> bytes:
    return entries[-1].digest if entries else ROOT_DIGEST


def count_payload_bytes(entries: Sequence[Entry]) -> int:
    return sum(len(entry.payload) for entry in entries)


def is_valid_chain(entries: Sequence[Entry], last_digest: bytes) -> bool:
    """Return whether `entries` are the end of the history that `last_digest` identifies."""
    for entry in reversed(entries):
        if entry.digest != last_digest or entry != create_entry(entry.parent_digest, entry.payload):
            return False
        last_digest = entry.parent_digest
    return True


def link_entries(entries: Iterable[Entry]) -> list[Entry]:
    """Return the longest history that `entries`, all of one log, form without a gap."""
    children, chain = {entry.parent_digest: entry for entry in entries}, list[Entry]()
    while entry := children.pop(get_last_digest(chain), None):
        chain.append(entry)
    return chain


class Head(Record, frozen=True):
    """Acceptor state. `accepted` and `digest` belong to the last of `length` entries.

    `home` is a routing hint, written by the prepare with ballot `home_ballot`.
    """

    promised: Ballot = NO_BALLOT
    accepted: Ballot = NO_BALLOT
    length: int = 0
    digest: bytes = ROOT_DIGEST
    home: str | None = None
    home_ballot: Ballot = NO_BALLOT
    is_purged: bool = False
    deletion_period: int = 0
    """Of the map at the purge. It is the last field, so encoded tombstones sort by period."""

    def is_expired(self, first_period: int) -> bool:
        return self.is_purged and self.deletion_period < first_period

    @property
    def rank(self) -> tuple[int, Ballot]:
        """Of any quorum, the head with the highest rank holds every decided entry."""
        return self.length, self.accepted

    @property
    def decided_length(self) -> int:
        """The number of leading entries that this head alone proves to be decided."""
        return max(self.length - 1, 0)


EMPTY_HEAD = Head()
PURGED_HEAD = Head(is_purged=True)


def merge_heads(first: Head, second: Head) -> Head:
    """Return the least upper bound of two replicas' heads for one key."""
    if first.is_purged or second.is_purged:
        period = min(head.deletion_period for head in (first, second) if head.is_purged)
        return Head(is_purged=True, deletion_period=period)
    hint = first if first.home_ballot >= second.home_ballot else second
    return msgspec.structs.replace(
        first if first.rank >= second.rank else second,
        promised=max(first.promised, second.promised),
        home=hint.home,
        home_ballot=hint.home_ballot,
    )


def compute_head_checksum(key: str, head: Head) -> int:
    """Return a 63-bit hash, which fits SQLite's signed integers."""
    return xxh3_64_intdigest(msgspec.msgpack.encode((key, head))) >> 1
