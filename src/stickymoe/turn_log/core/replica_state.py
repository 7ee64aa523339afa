"""The map, the marks and the roles of one process's replica."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from copy import copy

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import messages, ranges
from stickymoe.turn_log.core.accept_order import AcceptOrder
from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.head_cache import NO_VOTERS, VoterSnapshot
from stickymoe.turn_log.core.marks import MarkReport
from stickymoe.turn_log.core.messages import Vote
from stickymoe.turn_log.core.shard_map import ShardMap
from stickymoe.turn_log.core.shard_state import (
    VOTING_ROLES,
    Role,
    ShardState,
)
from stickymoe.turn_log.core.store import Store


class ReplicaState:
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
        self._check_expired_tombstones(shard_map, retained_shards)
        self.store.digests.set_shard_count(shard_map.shard_count)
        while ranges.erase_other_shards(self.store, retained_shards):
            self.store.commit()  # One transaction could exceed the disk's reserve.
        self.monitor.commit_marks()  # A copy of a file with a map must be recognized.
        self.store.commit_shard_map(shard_map)
        self._index_shard_map(previous)

    def _check_expired_tombstones(self, shard_map: ShardMap, retained_shards: set[int]) -> None:
        """A file that lacks one may hold its entries, and no peer can purge them any more."""
        store = self.store
        if shard_map.first_period == store.shard_map.first_period:
            return
        digests = store.compute_tombstone_digests(shard_map.first_period)
        shards = retained_shards & store.shard_map.find_missed_expiries(shard_map, digests)
        used_shards = shards & store.digests.shards.keys()
        if any(self.name in shard_map.shards[shard].holders for shard in used_shards):
            self.monitor.stale_reason = "it has missed deletions whose tombstones have expired"
            self.check_active()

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
        marked_peers = self.monitor.marked_peers
        is_cold_start = any(state.is_cold_start(marked_peers) for state, _ in states)
        for state, _ in states:
            state.advance_role(marked_peers)
        try:
            if is_cold_start:
                self.monitor.record_cold_start()
            self._commit_states()
        except Exception:  # A voter's file must still be complete after a restart.
            for state, previous in states:
                vars(state).update(vars(previous))
                # No source may remain to be merged, so the steps that need no write are kept.
                state.advance_role(marked_peers=frozenset())
            self._summarize_shards()
            raise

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
