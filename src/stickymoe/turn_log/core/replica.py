"""One process's replica of its node's shards: answers requests, and merges its peers' state."""

from collections.abc import Iterable, Mapping
from typing import Any, cast

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import acceptor, divergence, messages, ranges
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.messages import Request, ResponseT, Vote
from stickymoe.turn_log.core.missing_keys import MissingKeys
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.core.replica_state import ReplicaState
from stickymoe.turn_log.core.shard_map import NO_EPOCH, ShardMap
from stickymoe.turn_log.core.shard_state import (
    CATCH_UP_ROLES,
    VOTING_ROLES,
    Role,
    ShardReport,
    ShardState,
)


class SyncSession(Record, frozen=True):
    """The local state at the start of one pass over the shards shared with `peer`."""

    peer: str
    shard_map: ShardMap
    request: messages.Register
    shard_digests: dict[int, int]
    damaged_keys: list[str]
    peer_fence_token: int


class Replica(ReplicaState):
    def mark_fenced(self, session: SyncSession) -> None:
        self.is_fenced |= session.request.incarnation == self.incarnation

    def begin_sync(self, peer: str, has_other_fences: bool) -> SyncSession:
        """Register only where that can change something, so that a repair pass stays small."""
        self.check_active()
        self._check_marks(peer)
        self._promote_partial_voters()
        shard_map, shared_shards = self.store.shard_map, self._shared_shards.get(peer, [])
        generations = {}
        if not self.is_fenced and (peer in self._awaited_peers or has_other_fences):
            self._commit_states()  # The next process on this disk then starts above this one.
            generations = {shard: self.shards[shard].generation for shard in shared_shards}
        return SyncSession(
            peer,
            shard_map,
            messages.Register(
                self.name,
                self.incarnation,
                shard_map.cluster_id,
                shard_map.timeline,
                shard_map.version,
                self._compute_fence_digest(peer),
                generations,
            ),
            self._get_shared_digests(peer),
            sorted(
                key for key in self.store.damaged_keys if shard_map.get_shard(key) in shared_shards
            ),
            self._compute_fence_token(peer),
        )

    def _check_marks(self, peer: str) -> None:
        if peer not in self.monitor.checked_peers:
            raise UnavailableError(f"{self.name} has not compared its marks with those of {peer}")

    def select_skipped_shards(self, peer: str, unverified_shards: frozenset[int]) -> frozenset[int]:
        """Only a voter has the marks with which to judge a source by itself."""
        self._unverified_shards[peer] = frozenset(
            shard
            for shard in unverified_shards & self.shards.keys()
            if self.shards[shard].role not in VOTING_ROLES
        )
        return self._unverified_shards[peer]

    def merge_fences(self, session: SyncSession, reports: dict[int, ShardReport]) -> None:
        self._check_session(session, reports)
        generations = {shard: report.generation for shard, report in reports.items()}
        if not self._may_raise_fences(session.peer, generations, session.peer_fence_token):
            raise UnavailableError(f"another process of {session.peer} registered during a sync")
        for shard, report in reports.items():
            self.shards[shard].merge_peer_fences(report.fences)
        self._commit_states()

    def merge_suffixes(self, session: SyncSession, suffixes: list[messages.LogSuffix]) -> None:
        self._check_session(
            session, {session.shard_map.get_shard(suffix.key) for suffix in suffixes}
        )
        for suffix in suffixes:
            divergence.check_suffix(self.store, suffix)
            acceptor.merge_suffix(self.store, suffix)

    def finish_sync(
        self,
        session: SyncSession,
        reports: dict[int, ShardReport],
        missing_heads: dict[int, MissingKeys],
    ) -> list[str]:
        """Count the sync for the shards of `reports`, which are merged but for `missing_heads`.

        Returns `list_unmarked_sources()`.
        """
        self._check_session(session, reports)
        for shard, report in reports.items():
            self.shards[shard].record_sync(session.peer, report, missing_heads[shard])
        self._advance_roles(reports)
        return self.list_unmarked_sources()

    def _promote_partial_voters(self) -> None:
        states = [self.shards[shard] for shard in self.catching_up]
        if partial_voters := [state for state in states if state.role is Role.PARTIAL_VOTER]:
            self.store.commit()
            for state in partial_voters:
                state.promote_partial_voter(self.store.get_head)
            self._summarize_shards()

    def erase_moved_shards(self) -> bool:
        """Erase some keys of the shards that moved away. Returns whether any may remain."""
        return bool(self.list_moved_shards()) and ranges.erase_other_shards(self.store, self.shards)

    def list_moved_shards(self) -> set[int]:
        if self.monitor.describe_refusal():
            return set()
        return self.store.digests.shards.keys() - self.shards.keys()

    def _check_session(self, session: SyncSession, shards: Iterable[int]) -> None:
        self.check_active()
        shards = list(shards)
        self._check_scope(
            messages.SyncScope(session.request.incarnation, session.shard_map.get_epochs(shards))
        )
        for shard in shards if session.shard_map is not self.store.shard_map else ():
            if not self.store.shard_map.has_same_replica(session.shard_map, shard, self.name):
                raise UnavailableError(f"shard={shard} left {self.name} during a sync")

    def _check_scope(self, scope: messages.SyncScope) -> None:
        """Abort a sync that spans two processes or two epochs, on either side."""
        if scope.incarnation != self.incarnation:
            raise UnavailableError(f"the log of {self.name} was reopened during a sync")
        if scope.epochs != self.store.shard_map.get_epochs(scope.epochs):
            raise UnavailableError(f"a shard of {self.name} changed its epoch during a sync")

    def _get_shared_digests(self, peer: str) -> dict[int, int]:
        digests = self.store.digests.shards
        shards = self._shared_shards.get(peer, ())
        return {shard: digests[shard] for shard in shards if shard in digests}

    def _compute_fence_digest(self, peer: str) -> int:
        fences = [self.shards[shard].fences for shard in self._shared_shards.get(peer, ())]
        return xxh3_64_intdigest(msgspec.msgpack.encode(fences, order="deterministic"))

    def _compute_fence_token(self, peer: str) -> int:
        fences = [
            self.shards[shard].fences.get(peer) for shard in self._shared_shards.get(peer, ())
        ]
        return xxh3_64_intdigest(msgspec.msgpack.encode((self.incarnation, fences)))

    def _may_raise_fences(
        self, peer: str, generations: Mapping[int, Generation], fence_token: int | None
    ) -> bool:
        """A message from before the last change of a peer's fence may be a dead process's."""
        return fence_token == self._compute_fence_token(peer) or not any(
            self.shards[shard].would_raise_fence(peer, generation)
            for shard, generation in generations.items()
        )

    def handle_request(self, request: Request[ResponseT]) -> ResponseT:
        return cast(ResponseT, self._dispatch_request(request))

    def _dispatch_request(self, request: Request[Any]) -> object:
        if self.is_fenced:
            raise UnavailableError(f"another process has taken over the node name {self.name}")
        if isinstance(request, messages.ExchangeMarks):
            self.monitor.check_cluster_id(request.report.cluster_id)
            self.merge_mark_reports([request.report])
            self.monitor.advance_sequence()
            return self.monitor.create_report(request.report.node)
        self.check_active()
        match request:
            case messages.VoteRequest():
                return self._cast_vote(request)
            case messages.Register():
                return self._register_peer(request)
            case messages.ListHeads():
                self._check_scope(request.scope)
                return ranges.list_different_heads(self.store, request)
            case messages.ListShard():
                return self._list_shard(request)
            case messages.Fetch():
                self._check_scope(request.scope)
                return ranges.fetch_suffixes(self.store, request)
            case messages.ExchangeMaps():
                self.install_shard_map(request.shard_map)
                return self.store.shard_map
            case messages.GetProgress():
                return messages.Progress(
                    self._list_missing_sources(), self._list_unblocked_sources()
                )
            case messages.GetReport():
                return self._create_report(request.end_period)
        raise TypeError(f"unknown request type {type(request).__name__}")

    def _list_shard(self, request: messages.ListShard) -> messages.HeadPage:
        scope = messages.SyncScope(self.incarnation, {request.shard: request.epoch})
        self._check_scope(scope)
        if self.shards[request.shard].role is not Role.VOTER:
            raise UnavailableError(f"{self.name} has not caught up on shard={request.shard}")
        listing = messages.ListHeads(scope, {request.shard: {}}, request.after_key)
        return ranges.list_different_heads(self.store, listing)

    def _list_missing_sources(self) -> list[str]:
        states = [state for state in self.shards.values() if state.role in CATCH_UP_ROLES]
        sources = {node for state in states for node in state.get_awaited_sources()}
        return sorted(sources.union(self.list_unmarked_sources()))

    def _list_unblocked_sources(self) -> list[str]:
        sources = {
            node
            for shard, state in self.shards.items()
            if state.role in CATCH_UP_ROLES
            for node in state.get_awaited_sources()
            if shard not in self._unverified_shards.get(node, ())
        }
        return sorted(sources.union(self.list_unmarked_sources()))

    def _create_report(self, end_period: int) -> messages.ReplicaReport:
        store = self.store
        return messages.ReplicaReport(
            self.name,
            self.incarnation,
            store.shard_map.version,
            {shard: state.create_report() for shard, state in self.shards.items()},
            self._list_missing_sources(),
            is_erased=not (store.digests.shards or store.has_residue),
            write_error=store.write_error,
            damaged_shards=self._find_damaged_shards(),
            file_id=self.monitor.marks.file_id,
            tombstone_digests=store.compute_tombstone_digests(end_period),
            cold_start_number=self.monitor.marks.cold_start_number,
        )

    def _find_damaged_shards(self) -> set[int]:
        return self.store.damaged_shards.union(
            map(self.store.shard_map.get_shard, self.store.damaged_keys)
        )

    def _register_peer(self, request: messages.Register) -> messages.Registration:
        self._check_timeline(request.cluster_id, request.timeline)
        self._check_marks(request.node)
        map_version, reports, required_token = self.store.shard_map.version, {}, None
        if request.generations and request.map_version == map_version:
            if self._may_raise_fences(request.node, request.generations, request.fence_token):
                for shard, generation in request.generations.items():
                    self.shards[shard].merge_peer_fences({request.node: generation})
                    reports[shard] = self.shards[shard].create_report()
                self._commit_states()
            else:
                required_token = self._compute_fence_token(request.node)
        return messages.Registration(
            map_version,
            self.incarnation,
            request.fence_digest != self._compute_fence_digest(request.node),
            reports,
            self._get_shared_digests(request.node),
            self._find_damaged_shards(),
            required_token,
            unverified_shards=self._find_unverified_shards(),
        )

    def _find_unverified_shards(self) -> frozenset[int]:
        checked_nodes = {self.name, *self.monitor.checked_peers}
        return frozenset(
            shard
            for shard in self.catching_up
            if (state := self.shards[shard]).role is Role.CATCHING_UP
            and not checked_nodes.issuperset(state.replicas.sources)
        )

    def _cast_vote(self, request: messages.VoteRequest) -> Vote:
        store, key = self.store, request.key
        state = self.shards.get(store.shard_map.get_shard(key))
        if request.timeline != store.shard_map.timeline:
            return Vote(self.name, NO_EPOCH)
        if request.period != store.shard_map.period:
            state = None  # The vote's epoch makes the proposer exchange maps.
        if state is not None and isinstance(request, messages.Purge):
            acceptor.apply_purge(store, key)
        if state is None or not self._can_vote(state, request):
            return Vote(self.name, store.shard_map.get_replicas(key).epoch, is_full=store.is_full)
        head = store.get_head(key)
        is_accept_before_promise = self._accept_order.check_head(key, head, state)
        is_granted, entries = True, []
        match request:
            case messages.Read():
                entries = ranges.get_vote_entries(store, key, request.start_index)
            case messages.ReadEntries():
                entries = store.get_entries(key, request.start_index, ranges.READ_PAGE_BYTES)
            case messages.Prepare():
                is_granted = acceptor.apply_prepare(store, head, request)
                entries = ranges.get_vote_entries(store, key, request.start_index)
                self._accept_order.record_head(key, head, state)
            case messages.Accept():
                is_granted = acceptor.apply_accept(store, head, request)
        return Vote(
            self.name,
            state.replicas.epoch,
            state.generation,
            state.fences,
            is_granted,
            head,
            tuple(entries),
            store.is_full,
            is_accept_before_promise,
        )

    def _can_vote(self, state: ShardState, request: messages.VoteRequest) -> bool:
        return (
            state.is_caught_up(request.key, self.store.get_head)
            and self.name in state.replicas.members
            and request.key not in self.store.damaged_keys
            and not (request.needs_space and self.store.is_full)
        )
