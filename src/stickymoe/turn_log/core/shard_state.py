"""When one process may vote on one shard. journal/turn-log-fencing.md has the counterexamples.

A process cannot be sure that its disk is current, or that no other process has run under its name.
So it abstains until it has merged the shard from a quorum of other voters, or from all the other
members. It registers its generation at a source before it reads from it. Every quorum with an
earlier process then includes such a source: it either had the write before the registration, and
the write is merged, or it names the higher generation in its vote, and the votes form no quorum.

A transitional epoch ends the old membership in the same way. A source that serves a sync in that
epoch casts no more votes in the previous one, so a quorum of old members has all of its writes.
"""

import enum
from collections.abc import Callable, Set

from stickymoe.turn_log.core.fences import NO_GENERATION, Fences, Generation, merge_fences
from stickymoe.turn_log.core.missing_keys import KeyFilter, MissingKeys
from stickymoe.turn_log.core.records import Head, Record, merge_heads
from stickymoe.turn_log.core.shard_map import ReplicaSet


class Role(enum.IntEnum):
    LEARNER = enum.auto()
    """Copies the shard before it becomes a member."""
    NEWCOMER = enum.auto()
    """The first process of a new member. It has no earlier votes to recover."""
    CATCHING_UP = enum.auto()
    PARTIAL_VOTER = enum.auto()
    """Has caught up, except on the keys whose entries did not fit on its full disk."""
    VOTER = enum.auto()


CATCH_UP_ROLES = (Role.CATCHING_UP, Role.PARTIAL_VOTER)
VOTING_ROLES = (Role.VOTER, Role.PARTIAL_VOTER)


class ShardReport(Record, frozen=True):
    """What a process tells a reading peer, or a coordinator, about one of its shards."""

    role: Role
    is_ready: bool
    generation: Generation
    fences: Fences
    is_complete: bool = True


class ShardState:
    """`is_ready` means that a learner has its copy, or that a member has sealed the old members.

    `is_complete` means that the file has caught up at some time, and is not known to have lost a
    vote since. A quorum of incomplete files may lack a saved turn, and its old processes may run.
    """

    def __init__(
        self,
        name: str,
        incarnation: int,
        replicas: ReplicaSet,
        fences: Fences,
        file_id: int,
        is_complete: bool,
    ) -> None:
        self.replicas = replicas
        self.fences = fences
        self.role = Role.LEARNER
        self.generation = Generation(replicas.get_join_version(name))
        self.is_ready = False
        self.is_complete = is_complete
        self.needs_mark = False
        """It would vote if its merged sources had stored this process's mark."""
        self._file_id = file_id
        self._name = name
        self._incarnation = incarnation
        self.merged_sources: dict[str, ShardReport] = {}
        self._missing_heads: dict[str, Head] = {}
        self._overflows: dict[str, KeyFilter] = {}  # By the source that has those keys.
        if fences.get(name, NO_GENERATION).join_version != self.generation.join_version:
            self.fences, self.is_complete = {}, False  # Both are those of a former replica.
        self.adopt_replicas(replicas)

    @property
    def is_superseded(self) -> bool:
        return self.fences.get(self._name, NO_GENERATION) > self.generation

    @property
    def needs_recovery(self) -> bool:
        """Whether only `stickymoe recover`, or the return of a complete file, ends the wait."""
        is_merged = self.role is Role.CATCHING_UP and not self.get_awaited_sources()
        return is_merged and not self.needs_mark

    def create_report(self) -> ShardReport:
        return ShardReport(self.role, self.is_ready, self.generation, self.fences, self.is_complete)

    def adopt_replicas(self, replicas: ReplicaSet) -> None:
        """Follow a newer map, in which this node has the same join version."""
        previous, self.replicas = self.replicas, replicas
        if replicas.epoch != previous.epoch:
            self._restart_syncs()
            if self._overflows:  # Their source may have left the shard.
                self.role, self._overflows = Role.CATCHING_UP, {}
        self._raise_fences(replicas.fences)
        if self.role is Role.LEARNER and self._name in replicas.sources:
            self._join_sources()

    def would_raise_fence(self, node: str, generation: Generation) -> bool:
        return self.role is not Role.LEARNER and generation > self.fences.get(node, NO_GENERATION)

    def merge_peer_fences(self, fences: Fences) -> None:
        """No catch-up reads a learner, so a dead process's fence there would hit its successor."""
        if self.role is not Role.LEARNER:
            self._raise_fences(fences)

    def record_sync(self, node: str, source: ShardReport, missing: MissingKeys) -> None:
        """The store has all but the `missing` heads that `node` had at `source`, in this epoch."""
        if node not in self.get_useful_sources() or not self._is_current_sync(node, source):
            return
        if self.role is Role.PARTIAL_VOTER:
            if missing.overflow is None:
                self._record_missing_keys(node, missing)
        elif self.role is Role.CATCHING_UP or (source.role is Role.VOTER and not missing):
            self._record_missing_keys(node, missing)
            self.merged_sources[node] = source

    def advance_role(self, marked_peers: Set[str]) -> None:
        """The sources store the mark before the first vote, so that they outdate earlier copies."""
        merged = self.merged_sources.keys()
        if self.role in (Role.LEARNER, Role.VOTER):
            self.is_ready |= self._has_copy(merged)
        elif self.role is not Role.PARTIAL_VOTER:
            self.needs_mark = self._has_copy(merged)
            if self.is_marked(marked_peers):
                is_sealed = self._is_sealing()
                is_partial = self._missing_heads or self._overflows
                self.role = Role.PARTIAL_VOTER if is_partial else Role.VOTER
                self._restart_syncs()
                self.is_ready, self.is_complete = is_sealed, True

    def is_marked(self, marked_peers: Set[str]) -> bool:
        return self.needs_mark and self._has_copy(self.merged_sources.keys() & marked_peers)

    def is_cold_start(self, marked_peers: Set[str]) -> bool:
        """Return whether `advance_role` would begin to vote without a quorum of other voters."""
        marked_sources = self.merged_sources.keys() & marked_peers
        if self.role is not Role.CATCHING_UP or not self._has_copy(marked_sources):
            return False
        voters = {node for node, item in self.merged_sources.items() if item.role is Role.VOTER}
        return not self.replicas.can_catch_up(voters, frozenset(), frozenset())

    def is_caught_up(self, key: str, get_head: Callable[[str], Head]) -> bool:
        if self._overflows and any(keys.may_contain(key) for keys in self._overflows.values()):
            return False
        if self.role is Role.PARTIAL_VOTER and key in self._missing_heads:
            return merge_heads(head := get_head(key), self._missing_heads[key]) == head
        return self.role in VOTING_ROLES

    def promote_partial_voter(self, get_durable_head: Callable[[str], Head]) -> None:
        if self._overflows:
            return
        if all(self.is_caught_up(key, get_durable_head) for key in self._missing_heads):
            self.role, self._missing_heads = Role.VOTER, {}

    def get_awaited_sources(self) -> set[str]:
        """Return the nodes from which a sync would bring the next role or stage closer."""
        if self.role is Role.PARTIAL_VOTER:
            return set(self._overflows)
        if self.is_ready or (self.role is Role.VOTER and not self._is_sealing()):
            return set()
        sources = self.replicas.old_members if self._is_sealing() else self.replicas.sources
        return set(sources) - self.merged_sources.keys() - {self._name}

    def get_useful_sources(self) -> set[str]:
        """Add the sources that did not vote when they were merged: they may replace a dead one."""
        awaited, replicas = self.get_awaited_sources(), self.replicas
        if self.role is Role.CATCHING_UP and len(replicas.sources) > replicas.quorum_size + 1:
            merged = self.merged_sources
            return awaited | {node for node in merged if merged[node].role is not Role.VOTER}
        return awaited

    def _has_copy(self, sources: Set[str]) -> bool:
        """Return whether the syncs from `sources` suffice for the next role or stage."""
        replicas, reports = self.replicas, self.merged_sources
        if self._is_sealing():
            return len({self._name, *sources} & {*replicas.old_members}) >= replicas.quorum_size
        if self.role is Role.CATCHING_UP:
            voters = {node for node in sources if reports[node].role is Role.VOTER}
            incomplete = {node for node in sources if not reports[node].is_complete}
            incomplete |= set() if self.is_complete else {self._name}
            return replicas.can_catch_up(voters, {self._name, *sources}, incomplete)
        # After the seal, which any later epoch proves, a newcomer has no write to recover.
        return len(sources) >= (1 if self.role is Role.NEWCOMER else replicas.quorum_size)

    def _record_missing_keys(self, node: str, missing: MissingKeys) -> None:
        for key, head in missing.heads.items():
            self._missing_heads[key] = merge_heads(head, self._missing_heads.get(key, head))
        self._overflows.pop(node, None)
        if missing.overflow is not None:
            self._overflows[node] = missing.overflow

    def _join_sources(self) -> None:
        """The map that promotes a learner names its process, and in `round` its file."""
        fence = self.replicas.fences.get(self._name, NO_GENERATION)
        self.is_complete |= 0 < fence.round == self._file_id
        if fence.incarnation == self._incarnation:
            self.role, self.generation, self.is_complete = Role.NEWCOMER, fence, True
        else:
            self.role = Role.CATCHING_UP
            self._raise_generation()

    def _raise_fences(self, fences: Fences) -> None:
        """Only a process that is still catching up may answer a higher fence with a new round."""
        holders, merged = self.replicas.holders, merge_fences(self.fences, fences)
        self._discard_syncs({node for node in merged if merged[node] != self.fences.get(node)})
        self.fences = {node: merged[node] for node in holders if node in merged}
        if self.role is Role.CATCHING_UP and self.is_superseded:
            self._raise_generation()

    def _raise_generation(self) -> None:
        fence = self.fences.get(self._name, NO_GENERATION)
        self.generation = Generation(fence.join_version, fence.round + 1, self._incarnation)
        self.fences = self.fences | {self._name: self.generation}
        self._restart_syncs()

    def _restart_syncs(self) -> None:
        self.merged_sources, self.is_ready, self.needs_mark = {}, False, False

    def _discard_syncs(self, superseded_nodes: set[str]) -> None:
        for node in superseded_nodes:
            self.merged_sources.pop(node, None)

    def _is_current_sync(self, node: str, source: ShardReport) -> bool:
        is_registered = source.fences.get(self._name, NO_GENERATION) == self.generation
        return is_registered and source.generation >= self.fences.get(node, NO_GENERATION)

    def _is_sealing(self) -> bool:
        replicas = self.replicas
        if self.role is Role.NEWCOMER:
            return self._name in replicas.joining
        is_voting = self.role is Role.VOTER and self._name in replicas.members
        return is_voting and replicas.is_transitional
