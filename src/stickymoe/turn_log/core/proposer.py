"""The Paxos proposer and learner of one key."""

from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.entry_reader import EntryReader, HistoryLostError
from stickymoe.turn_log.core.environment import Environment
from stickymoe.turn_log.core.messages import Accept, Prepare, Purge, Read, VoteRequest
from stickymoe.turn_log.core.quorum import Quorum, is_decided, request_votes
from stickymoe.turn_log.core.records import (
    NO_BALLOT,
    TOMBSTONE,
    Ballot,
    Entry,
    create_entry,
    get_last_digest,
)
from stickymoe.turn_log.core.shard_map import exclude_nodes

MAX_ATTEMPTS = 8
# Applies while a quorum answers, but has promised a competing ballot.
MAX_CONTENDED_ATTEMPTS = 24


class Proposer:
    """Runs one operation at a time. `entries` holds only decided entries.

    An operation may be abandoned at any await. It raises UnavailableError after MAX_ATTEMPTS.
    Each `_try_*` method is one attempt, and returns whether it succeeded.
    With `needs_space=False`, new payloads may use the replicas' reserved disk space.
    """

    def __init__(self, environment: Environment, key: str, needs_space: bool = True) -> None:
        self.entries: list[Entry] = []
        self.is_deleted = False
        self.home: str | None = None
        self.saved_on: list[str] = []
        self.full_replicas: list[str] = []
        shard_map = environment.shard_map
        self.timeline = shard_map.timeline
        self.reset_count = 0  # How often a recovery or an expiry has invalidated `entries`.
        self.reader = EntryReader(environment, key, self.timeline, shard_map.period)
        self.accept_count = 0  # The accepts that were or may be sent, over all replicas.
        self._attempt_map = shard_map  # An attempt's requests all have the period of this map.
        # No tombstone of the known history has an earlier period.
        self._min_deletion_period = shard_map.period
        self._has_quorum = False
        # The minority with an entry that fits on no other disk. The next attempt reads the others.
        self._sole_holders: frozenset[str] = frozenset()
        self._skipped_members: frozenset[str] = frozenset()
        self._environment = environment
        self._key = key
        self._needs_space = needs_space
        self.highest_promise = NO_BALLOT
        self._quorum_sites: list[str] = []
        # A ballot that a quorum promised, and that has no proposal for slot `len(entries)`.
        self._ballot: Ballot | None = None

    async def read(self) -> None:
        """Learn every entry decided before the call, and finish a half-accepted one if seen."""
        await self._retry_operation(self._try_read)

    async def take_over(self) -> None:
        """Read, and hold a ballot with this node as the home hint."""
        await self._retry_operation(self._try_take_over)

    async def append(self, index: int, payload: bytes) -> bool:
        """Decide slot `index`, and return whether it holds `payload`."""
        if not self.is_deleted and not 0 <= index <= len(self.entries):
            raise ValueError(f"index={index} is not in the range 0..{len(self.entries)}")
        if not self.is_deleted and index == len(self.entries):
            await self._retry_operation(partial(self._try_append, index, payload), can_reset=False)
        return not self.is_deleted and self.entries[index].payload == payload

    async def delete(self) -> None:
        await self._retry_operation(self._try_delete)

    def has_current_history(self) -> bool:
        """Return False after a recovery, or if the key may have been deleted and used again."""
        shard_map = self._environment.shard_map
        is_unexpired = shard_map.first_period <= self._min_deletion_period
        return is_unexpired and self.timeline == shard_map.timeline

    def reset_history(self) -> None:
        """Forget the entries and the ballot: the replicas that held them may be lost."""
        self.entries, self.is_deleted, self.home, self.saved_on = [], False, None, []
        self._ballot = None
        shard_map = self._attempt_map = self._environment.shard_map
        self.timeline, self._min_deletion_period = shard_map.timeline, shard_map.period
        self.reader = EntryReader(self._environment, self._key, self.timeline, shard_map.period)
        self.reset_count += 1

    def _begin_attempt(self) -> None:
        if (shard_map := self._environment.shard_map) is self._attempt_map:
            return
        if not self.has_current_history():
            raise HistoryLostError
        if shard_map.period != self._attempt_map.period:  # Its pages may be of a deleted log.
            self.reader = EntryReader(self._environment, self._key, self.timeline, shard_map.period)
        self._attempt_map = shard_map

    async def _retry_operation(
        self, try_operation: Callable[[], Awaitable[bool]], can_reset: bool = True
    ) -> None:
        """With `can_reset=False`, the operation fails if `entries` are lost."""
        for attempt in range(MAX_CONTENDED_ATTEMPTS):
            if attempt >= MAX_ATTEMPTS and not self._has_quorum:
                break
            if attempt > 1:
                await self._environment.back_off(min(attempt, MAX_ATTEMPTS))
            self._skipped_members, self._sole_holders = self._sole_holders, frozenset()
            try:
                self._begin_attempt()
                if await try_operation():
                    if not self.is_deleted:
                        self._min_deletion_period = self._attempt_map.period
                    return
            except HistoryLostError:
                self.reset_history()
                if not can_reset:
                    raise
        raise self.create_quorum_error()

    def create_quorum_error(self) -> UnavailableError:
        members = list(self._environment.shard_map.get_members(self._key))
        cause = f": the disks of {self.full_replicas} are full" if self.full_replicas else ""
        return UnavailableError(f"no quorum among the turn log replicas {members}{cause}")

    async def _try_read(self, needs_space: bool = False) -> bool:
        request = Read(self._key, len(self.entries), needs_space=needs_space)
        if (quorum := await self._send_to_members(request)) is None:
            return False
        return await self._try_learn(quorum, None) or await self._try_prepare(None, needs_space)

    async def _try_take_over(self) -> bool:
        if self._ballot is not None and not await self._try_read(self._needs_space):
            return False
        name = self._environment.name
        is_home = self._ballot is not None and self.home == name
        return is_home or await self._try_prepare(name, self._needs_space)

    async def _try_append(self, index: int, payload: bytes) -> bool:
        needs_space = self._needs_space and payload != TOMBSTONE
        has_ballot = self._ballot is not None or await self._try_prepare(None, needs_space)
        if self.is_deleted or index < len(self.entries):
            return True
        if not has_ballot:
            return False
        ballot = self._consume_ballot()
        entries = [*self.entries, create_entry(get_last_digest(self.entries), payload)]
        if not await self._try_accept(ballot, entries, needs_space):
            return False
        self._ballot = ballot
        return await self._try_adopt(entries)

    def _consume_ballot(self) -> Ballot:
        """Remove the ballot, so that an unknown outcome cannot lead to a second value under it."""
        ballot, self._ballot = self._ballot, None
        assert ballot is not None
        return ballot

    async def _try_delete(self) -> bool:
        if self._ballot is None and not await self._try_prepare(None, needs_space=False):
            return False
        return await self._try_append(len(self.entries), TOMBSTONE)

    async def _try_prepare(self, home: str | None, needs_space: bool) -> bool:
        self._ballot = None
        ballot = self._environment.create_ballot(self.highest_promise.round + 1)
        request = Prepare(self._key, len(self.entries), ballot, home, needs_space=needs_space)
        if (quorum := await self._send_to_members(request)) is None:
            return False
        if not all(vote.is_granted or vote.head.is_purged for vote in quorum):
            if is_decided(quorum):  # The loser of a slot then needs no further ballot.
                await self._try_learn(quorum, None)
            return False
        if not await self._try_learn(quorum, ballot):
            return False
        self._ballot = ballot
        self.home = home or self.home
        return True

    async def _try_learn(self, quorum: Quorum, ballot: Ballot | None) -> bool:
        """Adopt the quorum's latest log, first deciding its last entry under `ballot`.

        `ballot=None` repeats the original proposal, so that a reader does not preempt the home.
        """
        heads = [vote.head for vote in quorum]
        if any(head.is_purged for head in heads):
            return await self._try_purge()
        self.home = max(heads, key=lambda head: head.home_ballot).home
        latest = max(quorum, key=lambda vote: vote.head.rank)
        if latest.head.digest == get_last_digest(self.entries):
            if all(head.digest == latest.head.digest for head in heads):
                self.saved_on = self._quorum_sites
            return True
        self._ballot = None
        if (entries := await self.reader.read_log(self.entries, latest, quorum)) is None:
            return False
        if is_decided(quorum) or await self._try_accept(ballot or latest.head.accepted, entries):
            return await self._try_adopt(entries)
        if not self._has_quorum:  # A disk without `is_full` may still lack space for this entry.
            holders = self._skipped_members | {latest.node}
            self._sole_holders = holders if len(holders) < len(quorum) else frozenset([latest.node])
        return False

    async def _try_accept(
        self, ballot: Ballot, entries: list[Entry], needs_space: bool = False
    ) -> bool:
        """Propose the last of `entries`, resending earlier ones to replicas that lack them."""
        members = self._environment.shard_map.get_members(self._key)
        start_indices = dict.fromkeys(members, len(entries) - 1)
        while True:
            self.accept_count += len(members)
            quorum = await self._send_requests(
                {
                    node: Accept(self._key, index, ballot, entries[index:], needs_space=needs_space)
                    for node, index in start_indices.items()
                }
            )
            if quorum is None:
                return False
            refusals = [vote for vote in quorum if not vote.is_granted]
            if not refusals:
                return True
            for vote in refusals:
                is_lagging = vote.head.decided_length < start_indices[vote.node]
                if vote.head.is_purged or vote.head.promised > ballot or not is_lagging:
                    return False
                start_indices[vote.node] = vote.head.decided_length

    async def _try_adopt(self, entries: list[Entry]) -> bool:
        """Record `entries`, which the latest quorum proved to be decided."""
        if entries[-1].payload == TOMBSTONE:
            return await self._try_purge()
        self.entries, self.saved_on = entries, self._quorum_sites
        return True

    async def _try_purge(self) -> bool:
        self._ballot = None
        holders = self._environment.shard_map.get_replicas(self._key).holders
        if await self._send_requests(dict.fromkeys(holders, Purge(self._key))) is None:
            return False
        self._min_deletion_period = self._attempt_map.first_period
        self.entries, self.reader.decided_entries, self.is_deleted = [], [], True
        return True

    async def _send_to_members(self, request: VoteRequest) -> Quorum | None:
        members = self._environment.shard_map.get_members(self._key)
        members = exclude_nodes(members, self._skipped_members)
        return await self._send_requests(dict.fromkeys(members, request))

    async def _send_requests(self, requests: dict[str, VoteRequest]) -> Quorum | None:
        shard_map = self._environment.shard_map
        replicas = shard_map.get_replicas(self._key)
        timeline, period = self.timeline, self._attempt_map.period
        requests = {
            node: replace(request, timeline=timeline, period=period)
            for node, request in requests.items()
        }
        votes, quorum = await request_votes(self._environment, replicas, requests)
        self.full_replicas = sorted(vote.node for vote in votes if vote.is_full)
        self._has_quorum = quorum is not None
        if quorum is not None:
            self._quorum_sites = [shard_map.locations[vote.node].site for vote in quorum]
            self.highest_promise = max(vote.head.promised for vote in quorum)
            if self._ballot is not None and self._ballot < self.highest_promise:
                self._ballot = None
        return quorum
