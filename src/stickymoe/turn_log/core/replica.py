"""One process's replica of its node's shards: answers requests, and merges its peers' state."""

from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from typing import Any, cast

import msgspec
from xxhash import xxh3_64_intdigest

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import acceptor, divergence, messages, ranges
from stickymoe.turn_log.core.accept_order import AcceptOrder
from stickymoe.turn_log.core.directory_trust import encode_withheld_copy
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.messages import Request, ResponseT, Vote
from stickymoe.turn_log.core.missing_keys import MissingKeys
from stickymoe.turn_log.core.records import Record
from stickymoe.turn_log.core.shard_map import NO_REPLICAS, UNKNOWN_SHARD_MAP, ShardMap
from stickymoe.turn_log.core.shard_state import CATCH_UP_ROLES, Role, ShardReport, ShardState
from stickymoe.turn_log.core.store import Store


class SyncSession(Record, frozen=True):
    """The local state at the start of one pass over the shards shared with `peer`."""

    peer: str
    shard_map: ShardMap
    request: messages.Register
    shard_digests: dict[int, int]
    damaged_keys: list[str]
    peer_fence_token: int
    withheld_shards: set[int]
    backup_shards: set[int]


class Replica:
    """Not thread-safe, except that `peers` and `catching_up` are immutable snapshots.

    `is_fenced` means that another process has taken over this node's name. It is final: the replica
    then only follows its peers, so that deletions still reach its disk.
    """

    def __init__(
        self,
        name: str,
        incarnation: int,
        store: Store,
        intact_shards: Mapping[int, ShardState] | None = None,
    ) -> None:
        """`intact_shards` are this process's earlier states of the shards that lost no write."""
        self.name = name
        self.incarnation = incarnation
        self.store = store
        self.is_fenced = False
        self.is_frozen = store.metadata.is_frozen(store.shard_map)
        self.shards: dict[int, ShardState] = dict(intact_shards or {})
        self._accept_order = AcceptOrder()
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
                fences = self.store.fences.get(shard, {})
                shards[shard] = ShardState(
                    self.name, self.incarnation, replicas, fences, self.store.directory_id
                )
            for node in replicas.holders:
                shards_by_node[node].append(shard)
        shards_by_node.pop(self.name, None)
        self.shards = shards
        self._shared_shards = dict(shards_by_node)
        self.peers = tuple(shards_by_node)
        self._summarize_shards()

    def _summarize_shards(self) -> None:
        self.is_fenced |= any(state.is_superseded for state in self.shards.values())
        self.catching_up = frozenset(
            shard
            for shard, state in self.shards.items()
            if state.role is not Role.VOTER and not state.is_ready
        )
        self.needs_confirmation = any(
            self.shards[shard].trust.needs_confirmation for shard in self.catching_up
        )
        awaited = (state.get_useful_sources() for state in self.shards.values())
        self._awaited_peers = set[str]().union(*awaited)

    def _commit_fences(self) -> None:
        self._summarize_shards()
        fences = {
            shard: state.fences | state.trust.encode_level() for shard, state in self.shards.items()
        }
        if fences != self.store.fences:
            self.store.commit_fences(fences)

    def install_shard_map(self, shard_map: ShardMap) -> None:
        """Adopt `shard_map` if it is newer.

        A new replica starts empty. One whose disk has missed a recovery withholds its copy, which
        may have another history.
        """
        self._check_frozen()
        self._check_cluster_id(shard_map.cluster_id ^ shard_map.timeline)
        previous = self.store.shard_map
        if shard_map.version <= previous.version:
            return
        retained_shards = {
            shard
            for shard, replicas in shard_map.shards.items()
            if self.name not in replicas.holders
            or shard_map.has_same_replica(previous, shard, self.name)
            # A salvage may lose the map. A holder since version 0 has one replica in all of them.
            or (previous == UNKNOWN_SHARD_MAP and not replicas.get_join_version(self.name))
        }
        self.store.digests.set_shard_count(shard_map.shard_count)
        self._erase_other_shards(retained_shards)
        copy_epochs = {
            shard: self.shards[shard].get_copy_epoch() if shard in self.shards else 0
            for shard, replicas in shard_map.shards.items()
            if self.name in replicas.sources
            and (shard in self.store.digests.shards or shard in self.store.fences)
            and replicas.recovery_epoch > previous.shards.get(shard, NO_REPLICAS).recovery_epoch
        }
        withheld_fences = {
            shard: self.store.fences.get(shard, {})
            | encode_withheld_copy(shard_map.shards[shard].recovery_epoch, copy_epoch)
            for shard, copy_epoch in copy_epochs.items()
        }
        if withheld_fences:
            self.store.commit_fences(self.store.fences | withheld_fences)
        self.store.commit_shard_map(shard_map)
        self._index_shard_map(previous)
        for shard, copy_epoch in copy_epochs.items():
            trust = self.shards[shard].trust
            trust.is_withheld, trust.copy_epoch = True, copy_epoch

    def _erase_other_shards(self, retained_shards: Container[int]) -> None:
        while ranges.erase_other_shards(self.store, retained_shards):
            self.store.commit()  # One transaction could exceed the disk's reserve.

    def _find_withheld_shards(self, shards: Iterable[int]) -> set[int]:
        candidates = self.catching_up.intersection(shards)
        return {shard for shard in candidates if self.shards[shard].trust.is_withheld}

    def _resolve_withheld_shards(self, peer: str, reports: dict[int, ShardReport]) -> None:
        """Erase first: `record_trust` can end the withholding of a copy."""
        shards = self._find_withheld_shards(reports)
        self._erase_withheld_shards(
            {shard for shard in shards if self.shards[shard].is_copy_obsolete(peer, reports[shard])}
        )
        for shard in shards:
            self.shards[shard].record_trust(peer, reports[shard])

    def _find_backup_shards(self, shards: Iterable[int]) -> set[int]:
        withheld_shards = self._find_withheld_shards(shards)
        return {shard for shard in withheld_shards if self.shards[shard].is_recovery_merged}

    def erase_backups(self, session: SyncSession, shards: set[int]) -> None:
        """The peer has keys of `shards`, and has voted on them since their merged recovery.

        This needs no report, so it also covers a fenced process and a peer of 21ed652.
        """
        self._check_session(session, shards)
        self._erase_withheld_shards(self._find_backup_shards(shards))

    def _erase_withheld_shards(self, obsolete_shards: set[int]) -> None:
        if obsolete_shards:
            self._erase_other_shards(self.store.digests.shards.keys() - obsolete_shards)
            self.store.commit()
        for shard in obsolete_shards:
            self.shards[shard].trust.is_withheld = False

    def _check_frozen(self) -> None:
        if self.is_frozen:
            raise UnavailableError(f"the turn log of {self.name} waits for `stickymoe recover`")

    def _check_cluster_id(self, cluster_id: int) -> None:
        own_id = self.store.shard_map.cluster_id ^ self.store.shard_map.timeline
        if cluster_id != own_id and UNKNOWN_SHARD_MAP.cluster_id not in (cluster_id, own_id):
            raise UnavailableError(
                f"cluster_id={cluster_id:x} differs from {own_id:x} of node {self.name}: "
                "their turn logs are of different clusters or timelines"
            )

    def list_awaited_peers(self) -> list[str]:
        """Return the peers from which a catch-up, a copy or a seal still needs a sync."""
        return [] if self.is_fenced else sorted(self._awaited_peers)

    def begin_sync(self, peer: str, has_other_fences: bool) -> SyncSession:
        """Register only where that can change something, so that a repair pass stays small."""
        self._check_frozen()
        self._promote_partial_voters()
        shard_map, shared_shards = self.store.shard_map, self._shared_shards.get(peer, [])
        generations = {}
        if not self.is_fenced and (peer in self._awaited_peers or has_other_fences):
            self._commit_fences()  # The next process on this disk then starts above this one.
            generations = {shard: self.shards[shard].generation for shard in shared_shards}
        return SyncSession(
            peer,
            shard_map,
            messages.Register(
                self.name,
                self.incarnation,
                shard_map.cluster_id ^ shard_map.timeline,
                shard_map.version,
                self._compute_fence_digest(peer),
                generations,
            ),
            self._get_shared_digests(peer),
            sorted(
                key for key in self.store.damaged_keys if shard_map.get_shard(key) in shared_shards
            ),
            self._compute_fence_token(peer),
            set() if self.is_fenced else self._find_withheld_shards(shared_shards),
            self._find_backup_shards(shared_shards),
        )

    def mark_fenced(self) -> None:
        self.is_fenced = True

    def merge_fences(self, session: SyncSession, reports: dict[int, ShardReport]) -> None:
        self._check_session(session, reports)
        generations = {shard: report.generation for shard, report in reports.items()}
        if not self._may_raise_fences(session.peer, generations, session.peer_fence_token):
            raise UnavailableError(f"another process of {session.peer} registered during a sync")
        for shard, report in reports.items():
            self.shards[shard].merge_peer_fences(report.fences)
        if not self.is_fenced:
            self._resolve_withheld_shards(session.peer, reports)
        self._commit_fences()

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
    ) -> None:
        """Count the sync for the shards of `reports`, which are merged but for `missing_heads`."""
        self._check_session(session, reports)
        recovering = [shard for shard in reports if self.shards[shard].role is Role.CATCHING_UP]
        for shard, report in reports.items():
            self.shards[shard].record_sync(session.peer, report, missing_heads[shard])
        try:
            self._commit_fences()
        except Exception:  # A voter's directory must still be established after a restart.
            for shard in recovering:
                self.shards[shard].role = Role.CATCHING_UP
            self._summarize_shards()
            raise

    def _promote_partial_voters(self) -> None:
        states = [self.shards[shard] for shard in self.catching_up]
        if partial_voters := [state for state in states if state.role is Role.PARTIAL_VOTER]:
            self.store.commit()
            for state in partial_voters:
                state.promote_partial_voter(self.store.get_head)
            self._summarize_shards()

    def erase_moved_shards(self) -> bool:
        """Erase some keys of the shards that moved away. Returns whether any may remain."""
        return not self.is_frozen and ranges.erase_other_shards(self.store, self.shards)

    def _check_session(self, session: SyncSession, shards: Iterable[int]) -> None:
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
        shards = [shard for shard in self._shared_shards.get(peer, ()) if shard in digests]
        withheld_shards = self._find_withheld_shards(shards)
        return {shard: digests[shard] for shard in shards if shard not in withheld_shards}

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
        self._check_frozen()
        if self.is_fenced:
            raise UnavailableError(f"another process has taken over the node name {self.name}")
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
                if shards := self._find_withheld_shards(request.scope.epochs):
                    raise UnavailableError(f"shards {shards} of {self.name} predate a recovery")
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
        return sorted({node for state in states for node in state.get_awaited_sources()})

    def _list_unblocked_sources(self) -> list[str]:
        sources = (
            state.get_awaited_sources() - state.trust.find_blocked_sources()
            for state in self.shards.values()
            if state.role in CATCH_UP_ROLES
        )
        return sorted(set[str]().union(*sources))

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
            directory_id=store.directory_id,
        )

    def _find_damaged_shards(self) -> set[int]:
        return self.store.damaged_shards.union(
            map(self.store.shard_map.get_shard, self.store.damaged_keys)
        )

    def _register_peer(self, request: messages.Register) -> messages.Registration:
        self._check_cluster_id(request.cluster_id)
        map_version, reports, required_token = self.store.shard_map.version, {}, None
        if request.generations and request.map_version == map_version:
            if self._may_raise_fences(request.node, request.generations, request.fence_token):
                for shard, generation in request.generations.items():
                    self.shards[shard].merge_peer_fences({request.node: generation})
                    reports[shard] = self.shards[shard].create_report()
                self._commit_fences()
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
            unrecovered_shards=self._find_unrecovered_shards(request.node),
        )

    def _find_unrecovered_shards(self, peer: str) -> frozenset[int]:
        return frozenset(
            shard
            for shard in self._shared_shards.get(peer, ())
            if (state := self.shards[shard]).trust.caught_up_epoch != state.replicas.recovery_epoch
        )

    def _cast_vote(self, request: messages.VoteRequest) -> Vote:
        store, key = self.store, request.key
        state = self.shards.get(store.shard_map.get_shard(key))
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
            and request.recovery_epoch
            == self.store.shard_map.timeline + state.replicas.recovery_epoch
            and request.key not in self.store.damaged_keys
            and not (request.needs_space and self.store.is_full)
        )
