"""One process's replica of its node's shards: answers requests, and merges its peers' state."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from copy import copy
from typing import Any, cast

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import acceptor, divergence, messages, ranges
from stickymoe.turn_log.core.accept_order import AcceptOrder
from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.head_cache import NO_VOTERS, VoterSnapshot
from stickymoe.turn_log.core.marks import MarkReport
from stickymoe.turn_log.core.messages import Request, ResponseT, Vote
from stickymoe.turn_log.core.missing_keys import MissingKeys
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.core.shard_map import NO_EPOCH, ShardMap
from stickymoe.turn_log.core.shard_state import (
    CATCH_UP_ROLES,
    VOTING_ROLES,
    Role,
    ShardReport,
    ShardState,
)
from stickymoe.turn_log.core.store import Store


class SyncSession(Record, frozen=True):
    """The local state at the start of one pass over the shards shared with `peer`."""

    peer: str
    shard_map: ShardMap
    request: messages.Register
    shard_digests: dict[int, int]
    damaged_keys: list[str]
    peer_fence_token: int


class Replica:
    """Not thread-safe, except that `peers` and `catching_up` are immutable snapshots.

    `is_fenced` means that another process has taken over this node's name. The replica then only
    follows its peers, so that deletions still reach its disk. Its owner replaces it with a new one
    once it `needs_restart`, and quarantines the file once `monitor` has a `stale_reason`.
    """

    def __init__(
        self,
        name: str,
        incarnation: int,
        store: Store,
        monitor: DiskMonitor,
        intact_shards: Mapping[int, ShardState] | None = None,
    ) -> None:
        """`intact_shards` are this process's earlier states of the shards that lost no write."""
        self.name = name
        self.incarnation = incarnation
        self.store = store
        self.monitor = monitor
        self.is_fenced = False
        self.needs_restart = False
        self.is_frozen = store.metadata.is_frozen(store.shard_map)
        self.shards: dict[int, ShardState] = dict(intact_shards or {})
        self._accept_order = AcceptOrder()
        self._voters: VoterSnapshot | None = None
        self._unverified_shards: dict[str, frozenset[int]] = {}  # By source.
        self._routed_peers: set[str] = set()  # They found this fenced process at the address.
        self._index_shard_map(store.shard_map)

    def _index_shard_map(self, previous: ShardMap) -> None:
        shard_map, shards, shards_by_node = self.store.shard_map, {}, defaultdict(list)
        for shard, replicas in shard_map.shards.items():
            if self.is_frozen or self.name not in replicas.holders:
                continue
            if shard in self.shards and shard_map.has_same_replica(previous, shard, self.name):
                shards[shard] = self.shards[shard]
                shards[shard].adopt_replicas(replicas)
            else:
                fences, marks = self.store.fences.get(shard, {}), self.monitor.marks
                is_complete = shard in marks.complete_shards
                shards[shard] = ShardState(
                    self.name, self.incarnation, replicas, fences, marks.file_id, is_complete
                )
            for node in replicas.holders:
                shards_by_node[node].append(shard)
        shards_by_node.pop(self.name, None)
        self.shards = shards
        self._shared_shards = dict(shards_by_node)
        self.peers = tuple(shards_by_node)
        self._summarize_shards()

    def get_voters(self) -> VoterSnapshot:
        """The result is the same object for as long as no shard's votes may have changed."""
        store = self.store
        has_fault = store.is_full or store.write_error or store.damaged_keys or store.damaged_shards
        if has_fault or self.is_fenced or self.monitor.describe_refusal():
            return NO_VOTERS
        if self._voters is None:
            votes = {
                shard: Vote(self.name, state.replicas.epoch, state.generation, state.fences)
                for shard, state in self.shards.items()
                if state.role is Role.VOTER and self.name in state.replicas.members
            }
            self._voters = VoterSnapshot(store.shard_map, votes)
        return self._voters

    def _summarize_shards(self) -> None:
        self._voters = None
        self.is_fenced |= any(state.is_superseded for state in self.shards.values())
        self.catching_up = frozenset(
            shard
            for shard, state in self.shards.items()
            if state.role is not Role.VOTER and not state.is_ready
        )
        states = [self.shards[shard] for shard in self.catching_up]
        self.needs_recovery = any(state.needs_recovery for state in states)
        awaited = (state.get_useful_sources() for state in self.shards.values())
        self._awaited_peers = set[str]().union(*awaited, self.list_unmarked_sources())

    def _commit_states(self) -> None:
        """The fences come last: the stored own fence says which replica `complete_shards` mean."""
        self._summarize_shards()
        complete_shards = frozenset(
            shard for shard, item in self.shards.items() if item.is_complete
        )
        self.monitor.commit_marks(complete_shards=complete_shards)
        fences = {shard: state.fences for shard, state in self.shards.items()}
        if fences != self.store.fences:
            self.store.commit_fences(fences)

    def check_active(self) -> None:
        if refusal := self.monitor.describe_refusal():
            raise UnavailableError(f"the turn log of {self.name} {refusal}")

    def _check_timeline(self, cluster_id: int, timeline: int) -> None:
        own_map = self.store.shard_map
        self.monitor.check_cluster_id(cluster_id)
        if cluster_id and own_map.shards and timeline != own_map.timeline:
            raise UnavailableError(
                f"timeline={timeline} differs from {own_map.timeline} of node {self.name}"
            )

    def export_shard_map(self) -> ShardMap:
        self.check_active()
        return self.store.shard_map

    def install_shard_map(self, shard_map: ShardMap) -> None:
        """Adopt `shard_map` if it is newer. A new replica of a shard starts empty."""
        previous = self.export_shard_map()
        self._check_timeline(shard_map.cluster_id, shard_map.timeline)
        if shard_map.version <= previous.version:
            return
        retained_shards = {
            shard
            for shard, replicas in shard_map.shards.items()
            if self.name not in replicas.holders
            or shard_map.has_same_replica(previous, shard, self.name)
        }
        self.store.digests.set_shard_count(shard_map.shard_count)
        while ranges.erase_other_shards(self.store, retained_shards):
            self.store.commit()  # One transaction could exceed the disk's reserve.
        self.monitor.commit_marks()  # A copy of a file with a map must be recognized.
        self.store.commit_shard_map(shard_map)
        self._index_shard_map(previous)

    def create_mark_requests(
        self, nodes: Iterable[str], time_us: int
    ) -> dict[str, messages.ExchangeMarks]:
        """A node without shards takes a start number too, since its map can become stale."""
        monitor, states = self.monitor, self.shards.values()
        if monitor.start_number is None and not (self.is_fenced or monitor.describe_refusal()):
            is_idle = self.store.shard_map.shards and not (states or self.store.write_error)
            if is_idle or any(state.needs_mark for state in states):
                monitor.take_start_number(time_us)
        if not self.is_fenced:
            monitor.advance_sequence()
        return {node: messages.ExchangeMarks(monitor.create_report(node)) for node in nodes}

    def merge_mark_reports(self, reports: list[MarkReport]) -> None:
        roles = (self.shards[shard].role for shard in self.catching_up)
        is_starting = not self.shards or any(role not in VOTING_ROLES for role in roles)
        self.monitor.merge_reports(reports, is_starting and not self.is_fenced)
        marked_peers = self.monitor.marked_peers
        states = {shard: self.shards[shard] for shard in self.catching_up}
        if shards := [shard for shard, item in states.items() if item.is_marked(marked_peers)]:
            self._advance_roles(shards)

    def finish_survey(self, monitor: DiskMonitor) -> None:
        self.monitor.is_surveyed |= monitor is self.monitor

    def list_unmarked_sources(self) -> list[str]:
        """Return the peers that must store this process's mark before some shard votes."""
        states = (self.shards[shard] for shard in self.catching_up)
        sources = {node for item in states if item.needs_mark for node in item.merged_sources}
        return sorted(sources - self.monitor.marked_peers)

    def _advance_roles(self, shards: Iterable[int]) -> None:
        if self.is_fenced or self.monitor.describe_refusal():
            return
        states = [(self.shards[shard], copy(self.shards[shard])) for shard in shards]
        for state, _ in states:
            state.advance_role(self.monitor.marked_peers)
        try:
            self._commit_states()
        except Exception:  # A voter's file must still be complete after a restart.
            for state, previous in states:
                vars(state).update(vars(previous))
                # No source may remain to be merged, so the steps that need no write are kept.
                state.advance_role(marked_peers=frozenset())
            self._summarize_shards()
            raise

    def mark_fenced(self, session: SyncSession) -> None:
        self.is_fenced |= session.request.incarnation == self.incarnation

    def record_route(self, peer: str, is_at_address: bool) -> None:
        """A fenced process restarts once the peers that reach it suffice for a catch-up."""
        (self._routed_peers.add if is_at_address else self._routed_peers.discard)(peer)
        has_quorum = any(
            len(self._routed_peers.intersection(state.replicas.sources))
            >= state.replicas.quorum_size
            for state in self.shards.values()
        )
        self.needs_restart = self.is_fenced and (has_quorum if self.shards else is_at_address)

    def list_awaited_peers(self) -> list[str]:
        """Return the peers from which a catch-up, a copy or a seal still needs a sync."""
        return [] if self.is_fenced else sorted(self._awaited_peers)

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
                return self._create_report()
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

    def _create_report(self) -> messages.ReplicaReport:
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
        if state is not None and isinstance(request, messages.Purge):
            acceptor.apply_purge(store, key, request.deletion_time_s)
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
