"""When one process may vote on one shard. journal/turn-log-fencing.md has the counterexamples.

A process cannot tell that its disk is old, or that another process has run under its name. So it
abstains until it has merged the shard from a quorum of other voters, or from all the other members.
It registers its generation at a source before it reads from it. Every quorum with an earlier
process then includes such a source: it either had the write before the registration, and the write
is merged, or it names the higher generation in its vote, and the votes form no quorum.

A transitional epoch ends the old membership in the same way. A source that serves a sync in that
epoch casts no more votes in the previous one, so a quorum of old members has all of its
writes.
"""

import enum
from collections.abc import Callable

from msgspec.structs import replace

from stickymoe.turn_log.core.directory_claims import compute_claim_round, get_claim
from stickymoe.turn_log.core.directory_trust import DirectoryTrust, Trust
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
_VOTING_ROLES = (Role.VOTER, Role.PARTIAL_VOTER)


class ShardReport(Record, frozen=True):
    """What a process tells a reading peer, or a coordinator, about one of its shards."""

    role: Role
    is_ready: bool
    generation: Generation
    fences: Fences
    trust: Trust = Trust.ESTABLISHED
    needs_confirmation: bool = False
    caught_up_epoch: int = 0
    """The last recovery epoch in which the disk had a voter. 0 in a report of 21ed652."""


class ShardState:
    """`is_ready` means that a learner has its copy, or that a member has sealed the old members."""

    def __init__(
        self, name: str, incarnation: int, replicas: ReplicaSet, fences: Fences, directory_id: int
    ) -> None:
        self.replicas = replicas
        self.fences = fences
        self.role = Role.LEARNER
        self.generation = Generation(replicas.get_join_version(name))
        self.is_ready = False
        self.trust = DirectoryTrust(directory_id, name, replicas, fences)
        self._directory_id = directory_id
        self._name = name
        self._incarnation = incarnation
        self._merged_sources: set[str] = set()
        self._merged_voters: set[str] = set()
        self._missing_heads: dict[str, Head] = {}
        self._overflows: dict[str, KeyFilter] = {}  # By the source that has those keys.
        stored_join_version = fences.get(name, self.generation).join_version
        if self.trust.is_withheld or stored_join_version != self.generation.join_version:
            self._discard_peer_fences()
        self.adopt_replicas(replicas)

    @property
    def is_superseded(self) -> bool:
        return self.fences.get(self._name, NO_GENERATION) > self.generation

    @property
    def is_recovery_merged(self) -> bool:
        return self.replicas.merged_recovery_epoch == self.replicas.recovery_epoch

    def create_report(self) -> ShardReport:
        trust = self.trust.level, self.trust.needs_confirmation, self.trust.caught_up_epoch
        return ShardReport(self.role, self.is_ready, self.generation, self.fences, *trust)

    def adopt_replicas(self, replicas: ReplicaSet) -> None:
        """Follow a newer map, in which this node has the same join version."""
        previous, self.replicas = self.replicas, replicas
        if replicas.epoch != previous.epoch:
            self._restart_syncs()
            if self._overflows:  # Their source may have left the shard.
                self.role, self._overflows = Role.CATCHING_UP, {}
        if replicas.recovery_epoch != previous.recovery_epoch:
            self.role, self._missing_heads = Role.LEARNER, {}
            stored = self.trust.encode_level()
            self.trust = DirectoryTrust(self._directory_id, self._name, replicas, stored)
            self._discard_peer_fences()
        # The stored fence shows it after a crash between the writes of the map and the fences.
        learner_fence = Generation(self.generation.join_version)
        was_learner = previous.learner == self._name or self.fences.get(self._name) == learner_fence
        self._raise_fences(replicas.fences)
        if self.role is Role.LEARNER and self._name in replicas.sources:
            self._join_sources()
        if self.role is not Role.CATCHING_UP:  # A new member has had no earlier voter.
            self.trust.level = Trust.ESTABLISHED
        elif was_learner and not self.trust.has_claim(self.generation):
            self.trust.level = Trust.NEW  # The map promoted a learner in an unknown directory.

    def would_raise_fence(self, node: str, generation: Generation) -> bool:
        return self.role is not Role.LEARNER and generation > self.fences.get(node, NO_GENERATION)

    def merge_peer_fences(self, fences: Fences) -> None:
        """No catch-up reads a learner, so a dead process's fence there would hit its successor."""
        if self.role is not Role.LEARNER:
            self._raise_fences(fences)

    def get_copy_epoch(self) -> int:
        """Return the recovery epoch to which the stored keys belong."""
        return self.trust.copy_epoch if self.trust.is_withheld else self.replicas.recovery_epoch

    def is_copy_obsolete(self, node: str, source: ShardReport) -> bool:
        """A source that has caught up in a later recovery has merged this replica's survivor."""
        if node not in self.get_awaited_sources() or not self._is_current_sync(node, source):
            return False
        epoch = source.caught_up_epoch
        if source.trust is Trust.ESTABLISHED or epoch == self.replicas.recovery_epoch:
            return True
        # An earlier `epoch` may be of an abandoned history, so the map must confirm a merge.
        return min(epoch, self.replicas.merged_recovery_epoch) > self.trust.copy_epoch

    def record_trust(self, node: str, source: ShardReport) -> bool:
        """Return whether `source` is the current report of an awaited source."""
        if node not in self.get_useful_sources() or not self._is_current_sync(node, source):
            return False
        other_sources = set(self.replicas.sources) - {self._name}
        self.trust.record_source(node, source.trust, other_sources, self.is_recovery_merged)
        return True

    def record_sync(self, node: str, source: ShardReport, missing: MissingKeys) -> None:
        """The store has all but the `missing` heads that `node` had at `source`, in this epoch."""
        if not (self.record_trust(node, source) and self.trust.may_count_source(source.trust)):
            return
        if self.role is Role.PARTIAL_VOTER:
            if missing.overflow is None:
                self._record_missing_keys(node, missing)
        elif self.role is Role.CATCHING_UP or (source.role is Role.VOTER and not missing):
            self._record_missing_keys(node, missing)
            self._merged_sources.add(node)
            if source.role is Role.VOTER:
                self._merged_voters.add(node)
            self._advance_role()
            if self.role in _VOTING_ROLES:
                self.trust.caught_up_epoch = self.replicas.recovery_epoch

    def is_caught_up(self, key: str, get_head: Callable[[str], Head]) -> bool:
        if self._overflows and any(keys.may_contain(key) for keys in self._overflows.values()):
            return False
        if self.role is Role.PARTIAL_VOTER and key in self._missing_heads:
            return merge_heads(head := get_head(key), self._missing_heads[key]) == head
        return self.role in _VOTING_ROLES

    def promote_partial_voter(self, get_durable_head: Callable[[str], Head]) -> None:
        if self._overflows:
            return
        if all(self.is_caught_up(key, get_durable_head) for key in self._missing_heads):
            self.role, self._missing_heads = Role.VOTER, {}

    def get_awaited_sources(self) -> set[str]:
        """Return the nodes from which a sync would bring the next role or stage closer."""
        if self.role is Role.PARTIAL_VOTER:
            return set(self._overflows)
        if self.is_ready or (self.role in _VOTING_ROLES and not self._is_sealing()):
            return set()
        sources = self.replicas.old_members if self._is_sealing() else self.replicas.sources
        return set(sources) - self._merged_sources - {self._name}

    def get_useful_sources(self) -> set[str]:
        """Add the sources that did not vote when they were merged: they may replace a dead one."""
        awaited = self.get_awaited_sources()
        other_sources = set(self.replicas.sources) - {self._name}
        if self.role is Role.CATCHING_UP and len(other_sources) > self.replicas.quorum_size:
            return awaited | (other_sources - self._merged_voters)
        return awaited

    def _record_missing_keys(self, node: str, missing: MissingKeys) -> None:
        for key, head in missing.heads.items():
            self._missing_heads[key] = merge_heads(head, self._missing_heads.get(key, head))
        self._overflows.pop(node, None)
        if missing.overflow is not None:
            self._overflows[node] = missing.overflow

    def _discard_peer_fences(self) -> None:
        """Those from before a recovery, or of a former replica, may be of a lost history."""
        self.fences = {node: fence for node, fence in self.fences.items() if node == self._name}

    def _join_sources(self) -> None:
        first_rounds = 0, compute_claim_round(0, self._directory_id)  # 21ed652 writes round 0.
        fence = self.replicas.fences.get(self._name, NO_GENERATION)
        if fence.incarnation == self._incarnation and fence.round in first_rounds:
            self.role, self.generation = Role.NEWCOMER, fence
        else:
            self.role = Role.CATCHING_UP
            self._raise_generation()

    def _raise_fences(self, fences: Fences) -> None:
        """Only a process that is still catching up may answer a higher fence with a new round."""
        holders, merged = self.replicas.holders, merge_fences(self.fences, fences)
        self._discard_syncs({node for node in merged if merged[node] != self.fences.get(node)})
        self.trust.record_own_fence(
            self.fences.get(self._name, NO_GENERATION), merged.get(self._name, NO_GENERATION)
        )
        self.fences = {node: merged[node] for node in holders if node in merged}
        if self.role is Role.CATCHING_UP and self.is_superseded:
            self._raise_generation()

    def _raise_generation(self) -> None:
        fence = self.fences.get(self._name, NO_GENERATION)
        self._take_generation(Generation(fence.join_version, fence.round + 1, self._incarnation))

    def _claim_directory(self) -> None:
        """Only after a catch-up, so that a waiting replacement does not outdate the original."""
        claim_count, _ = get_claim(self.generation)
        claim_round = compute_claim_round(claim_count + 1, self._directory_id)
        self._take_generation(replace(self.generation, round=claim_round))

    def _take_generation(self, generation: Generation) -> None:
        self.generation = generation
        self.fences = self.fences | {self._name: self.generation}
        self._restart_syncs()

    def _restart_syncs(self) -> None:
        self._merged_sources, self._merged_voters, self.is_ready = set(), set(), False

    def _discard_syncs(self, superseded_nodes: set[str]) -> None:
        self._merged_sources -= superseded_nodes
        self._merged_voters -= superseded_nodes

    def _is_current_sync(self, node: str, source: ShardReport) -> bool:
        is_registered = source.fences.get(self._name, NO_GENERATION) == self.generation
        return is_registered and source.generation >= self.fences.get(node, NO_GENERATION)

    def _is_sealing(self) -> bool:
        replicas = self.replicas
        if self.role is Role.NEWCOMER:
            return self._name in replicas.joining
        is_voting = self.role is Role.VOTER and self._name in replicas.members
        return is_voting and replicas.is_transitional

    def _advance_role(self) -> None:
        if self._is_sealing():
            merged = {self._name, *self._merged_sources}.intersection(self.replicas.old_members)
            if len(merged) >= self.replicas.quorum_size:
                self.role, self.is_ready = Role.VOTER, True
        elif self.role is Role.LEARNER:
            self.is_ready = len(self._merged_sources) >= self.replicas.quorum_size
        # After the seal, which any later epoch proves, one voter has all that a newcomer lacks.
        elif self.role is Role.NEWCOMER or self.replicas.can_catch_up(
            self._merged_voters, {self._name, *self._merged_sources}
        ):
            if not self.trust.has_claim(self.generation):
                return self._claim_directory()  # Every source stores it before the first vote.
            self.role = Role.PARTIAL_VOTER if self._missing_heads or self._overflows else Role.VOTER
            self.trust.level = Trust.ESTABLISHED
            self._restart_syncs()
