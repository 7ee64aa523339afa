"""Each mutation removes one rule from the protocol. The simulation must then find a violation."""

from unittest.mock import patch

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import reopening
from stickymoe.turn_log.core import (
    acceptor,
    catch_up,
    disk_monitor,
    divergence,
    expiry,
    proposer,
    quarantine,
    quorum,
    reconfiguration,
    shard_planner,
)
from stickymoe.turn_log.core.accept_order import AcceptOrder
from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.head_cache import NO_VOTERS, HeadCache
from stickymoe.turn_log.core.marks import NO_MARK
from stickymoe.turn_log.core.messages import Purge
from stickymoe.turn_log.core.missing_keys import KeyFilter, MissingKeys
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.records import EMPTY_HEAD, NO_BALLOT, Head, get_last_digest
from stickymoe.turn_log.core.recovery.inventory import Inventory
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import ReplicaSet
from stickymoe.turn_log.core.shard_planner import _StepPlanner
from stickymoe.turn_log.core.shard_state import Role, ShardState
from tests.turn_log.simulation import memory_store
from tests.turn_log.simulation.process import Process

MUTATIONS = {
    "vote_on_salvaged_shard": patch.object(reopening, "find_changed_shards", lambda *_: set()),
    "erase_tombstone": patch.object(acceptor, "PURGED_HEAD", EMPTY_HEAD),
    "follow_later_timeline_of_one_site": patch.object(disk_monitor, "STALE_TIMELINE_SITE_COUNT", 1),
    "ignore_later_timelines": patch.object(DiskMonitor, "_find_later_sites", lambda _: set()),
    "trust_copied_directory": patch.object(
        disk_monitor, "_find_local_stale_reason", lambda _: None
    ),
    "omit_sequence": patch.object(DiskMonitor, "advance_sequence", lambda _: None),
    "never_rejoin": patch.object(Replica, "record_route", lambda *_: None),
    "merge_unverified_source": patch.object(
        Replica, "_find_unverified_shards", lambda _: frozenset()
    ),
    "merge_diverged_log": patch.object(divergence, "check_suffix", lambda *_: None),
    "vote_with_diverged_log": patch.object(divergence, "check_shorter_log", lambda *_: None),
}


def register_mutation(owner, attribute):
    """Replace `owner.attribute` with the decorated function, which gets the original first."""

    def register_function(function):
        original = getattr(owner, attribute)
        MUTATIONS[function.__name__] = patch.object(
            owner, attribute, lambda *args, **kwargs: function(original, *args, **kwargs)
        )

    return register_function


@register_mutation(acceptor, "apply_accept")
def accept_below_promise(original, store, head, request):
    return original(store, replace(head, promised=NO_BALLOT), request)


@register_mutation(Process, "submit_job")
def respond_before_fsync(original, process, on_outcome, function, *arguments):
    def run_and_respond(*job_arguments):
        outcome = function(*job_arguments)
        process._network.scheduler.call_later(0, on_outcome, outcome)
        return outcome

    original(process, on_outcome, run_and_respond, *arguments)


@register_mutation(Proposer, "_consume_ballot")
def reuse_ballot_after_unknown_outcome(original, self):
    return self._ballot


@register_mutation(Proposer, "_try_take_over")
async def skip_ballot_confirmation(original, self):
    return self._ballot is not None or await original(self)


@register_mutation(Proposer, "_try_learn")
def read_from_one_replica(original, self, votes, ballot):
    if ballot is None and not votes[0].entries:
        votes = (votes[0], votes[0])
    return original(self, votes, ballot)


@register_mutation(proposer, "is_decided")
def return_half_accepted_entry(original, votes):
    return True


@register_mutation(proposer, "is_decided")
def count_copied_accept_as_vote(original, votes):
    return votes[0].head.rank == votes[1].head.rank


@register_mutation(Proposer, "_try_prepare")
def move_home_on_read(original, self, home, needs_space):
    return original(self, self._environment.name, needs_space)


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_one_peer(original, self, voters, copies, incomplete):
    return len(copies) > 1


@register_mutation(Replica, "_register_peer")
def refuse_peers_during_catch_up(original, self, request):
    if self.catching_up:
        raise UnavailableError("catching up")
    return original(self, request)


@register_mutation(acceptor, "merge_heads")
def skip_promises_in_catch_up(original, head, peer_head):
    return original(head, replace(peer_head, promised=peer_head.accepted))


@register_mutation(acceptor, "merge_suffix")
def skip_undecided_accepts_in_catch_up(original, store, suffix):
    entries = [*store.get_entries(suffix.key, 0)[: suffix.start_index], *suffix.entries[:-1]]
    head = replace(
        suffix.head, accepted=NO_BALLOT, length=len(entries), digest=get_last_digest(entries)
    )
    original(store, replace(suffix, head=head, entries=suffix.entries[:-1]))


@register_mutation(acceptor, "merge_suffix")
def skip_tombstones_in_catch_up(original, store, suffix):
    if not suffix.head.is_purged:
        original(store, suffix)


@register_mutation(acceptor, "is_valid_chain")
def restore_entries_without_digest_check(original, entries, last_digest):
    return True


@register_mutation(memory_store, "compute_head_checksum")
def compare_sequence_numbers(original, key, head):
    return original(key, Head(length=head.length, is_purged=head.is_purged))


@register_mutation(Process, "create_ballot")
def omit_incarnation_from_ballot(original, process, minimum_round):
    return replace(original(process, minimum_round), incarnation=ord(process.name))


@register_mutation(quorum, "is_superseded")
def ignore_fences_in_votes(original, vote, witness):
    return False


@register_mutation(quorum, "is_superseded")
def compare_third_fence(original, vote, witness):
    return vote.fences != witness.fences


@register_mutation(reconfiguration, "read_shard_map")
async def ignore_log_behind_map(original, environment):
    current, log = await original(environment)
    return current, log if log and len(log.entries) >= current.log_index else None


@register_mutation(Replica, "merge_fences")
def skip_third_fence_in_sync(original, self, session, reports):
    def select_fences(report):
        nodes = report.fences.keys() & {self.name, session.peer}
        return replace(report, fences={node: report.fences[node] for node in nodes})

    original(self, session, {shard: select_fences(report) for shard, report in reports.items()})


@register_mutation(ShardState, "merge_peer_fences")
def keep_fences_at_learner(original, self, fences):
    self._raise_fences(fences)


@register_mutation(ShardState, "_raise_fences")
def register_again_when_superseded(original, self, fences):
    original(self, fences)
    if self.is_superseded:
        self._raise_generation()


@register_mutation(ShardState, "_discard_syncs")
def count_superseded_source(original, self, superseded_nodes):
    pass


@register_mutation(ShardState, "_is_current_sync")
def sync_from_superseded_source(original, self, node, source):
    return original(self, node, replace(source, generation=self.fences[node]))


@register_mutation(ShardState, "_is_current_sync")
def count_sync_of_earlier_generation(original, self, node, source):
    fences = source.fences | {self._name: self.generation}
    return original(self, node, replace(source, fences=fences))


@register_mutation(Replica, "_check_scope")
def continue_sync_at_another_process(original, self, scope):
    original(self, replace(scope, incarnation=self.incarnation))


@register_mutation(Replica, "_check_scope")
def count_sync_of_earlier_epoch(original, self, scope):
    original(self, replace(scope, epochs={}))


@register_mutation(quorum, "can_pair_votes")
def ignore_epochs_in_votes(original, first, second):
    return original(first, replace(second, epoch=first.epoch))


@register_mutation(ShardState, "record_sync")
def seal_from_restarted_source(original, self, node, source, missing):
    original(self, node, replace(source, role=Role.VOTER), missing)


@register_mutation(ShardState, "record_sync")
def vote_on_missing_keys(original, self, node, source, missing):
    original(self, node, source, MissingKeys() if self.role is Role.CATCHING_UP else missing)


@register_mutation(ShardState, "record_sync")
def seal_with_missing_keys(original, self, node, source, missing):
    original(self, node, source, missing if self.role is Role.CATCHING_UP else MissingKeys())


@register_mutation(ShardState, "record_sync")
def catch_up_needs_space(original, self, node, source, missing):
    if not missing:
        original(self, node, source, missing)


@register_mutation(ShardState, "record_sync")
def abstain_on_shard_after_overflow(original, self, node, source, missing):
    if missing.overflow is None:
        original(self, node, source, missing)


@register_mutation(KeyFilter, "may_contain")
def vote_on_overflowed_keys(original, self, key):
    return False


@register_mutation(ShardState, "adopt_replicas")
def newcomer_votes_before_its_copy(original, self, replicas):
    original(self, replicas)
    if self.role is Role.NEWCOMER and self._name not in replicas.joining:
        self.role = Role.VOTER


@register_mutation(ShardState, "_join_sources")
def newcomer_votes_before_seal(original, self):
    original(self)
    if self.role is Role.NEWCOMER:
        self.role = Role.VOTER


@register_mutation(ShardState, "_join_sources")
def newcomer_needs_every_source(original, self):
    self.role = Role.CATCHING_UP
    self._raise_generation()


@register_mutation(ShardState, "_join_sources")
def exempt_restarted_newcomer(original, self):
    original(self)
    if self._name in self.replicas.joining:
        self.role = Role.NEWCOMER


@register_mutation(_StepPlanner, "_finish_replacement")
def finish_with_one_seal_less(original, self, replicas, reports):
    seals = [report for report in reports.values() if report.is_ready]
    return original(self, replicas, reports | dict(enumerate(seals[:1])))


@register_mutation(ReplicaSet, "can_catch_up")
def count_abstaining_sources(original, self, voters, copies, incomplete):
    return original(self, voters, copies, incomplete) or len(copies) > self.quorum_size


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_too_few_voters(original, self, voters, copies, incomplete):
    return original(self, voters, copies, incomplete) or len(voters) >= self.quorum_size - 1


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_all_sources(original, self, voters, copies, incomplete):
    return original(self, set(), copies, incomplete)


@register_mutation(ReplicaSet, "can_catch_up")
def skip_outgoing_source(original, self, voters, copies, incomplete):
    return original(replace(self, outgoing=None), voters, copies, incomplete)


@register_mutation(ReplicaSet, "can_catch_up")
def skip_newcomer_source(original, self, voters, copies, incomplete):
    return original(replace(self, members=self.old_members), voters, copies, incomplete)


@register_mutation(ShardState, "get_useful_sources")
def merge_each_source_once(original, self):
    return self.get_awaited_sources()


@register_mutation(quorum, "find_quorum")
def compare_fences_with_first_vote_only(original, votes, size):
    first, *others = [vote for vote in votes if vote.generation is not None] or [None]
    others = [vote for vote in others if quorum.can_pair_votes(first, vote)]
    return (first, *others[: size - 1]) if len(others) >= size - 1 else original(votes, size)


@register_mutation(Proposer, "_try_learn")
def skip_only_one_holder(original, self, votes, ballot):
    self._skipped_members = frozenset()
    return original(self, votes, ballot)


@register_mutation(_StepPlanner, "_finish_replacement")
def overlap_replacements(original, self, replicas, reports):
    if any(node in self._failed for node in replicas.members):
        return replace(replicas, outgoing=None, joining=(), epoch=self._version)
    return original(self, replicas, reports)


@register_mutation(shard_planner, "merge_fences")
def omit_fences_from_map(original, first, second):
    return first


@register_mutation(_StepPlanner, "_promote_learner")
def promote_without_staying_voters(original, self, replicas, learner, reports):
    voters = {
        node: replace(report, role=Role.VOTER)
        for report in reports.values()
        for node in replicas.members
    }
    return original(self, replicas, learner, reports | voters)


@register_mutation(reconfiguration, "plan_next_map")
def replace_working_node_before_copy(original, current, targets, failed, *arguments):
    return original(current, targets, current.locations.keys() - targets, *arguments)


@register_mutation(reconfiguration, "collect_reports")
async def count_earlier_reports(original, environment, current, nodes, request):
    def has_same_shards(report):
        shards = current.shards.items()
        return report.shards.keys() == {
            shard for shard, item in shards if report.node in item.holders
        }

    return [
        replace(report, map_version=current.version) if has_same_shards(report) else report
        for report in await original(environment, current, nodes, request)
    ]


@register_mutation(Replica, "_create_report")
def retire_before_erasure(original, *arguments):
    return replace(original(*arguments), is_erased=True)


@register_mutation(Replica, "_create_report")
def wait_for_failed_disk(original, *arguments):
    return replace(original(*arguments), write_error=None)


@register_mutation(Replica, "install_shard_map")
def keep_old_copy_on_rejoining(original, self, shard_map):
    with patch("stickymoe.turn_log.core.ranges.erase_other_shards", return_value=False):
        original(self, shard_map)


@register_mutation(Proposer, "reset_history")
def keep_history_after_recovery(original, self):
    self._attempt_map = self._environment.shard_map
    self.timeline = self._attempt_map.timeline


@register_mutation(AcceptOrder, "record_head")
def forget_accept_order(original, self, key, head, state):
    pass


@register_mutation(AcceptOrder, "record_head")
def record_copied_accept(original, self, key, head, state):
    original(self, key, replace(head, promised=head.accepted), state)


@register_mutation(Replica, "_may_raise_fences")
def raise_fence_without_token(original, self, peer, generations, fence_token):
    return True


@register_mutation(Replica, "merge_fences")
def merge_response_without_token(original, self, session, reports):
    token = self._compute_fence_token(session.peer)
    original(self, replace(session, peer_fence_token=token), reports)


@register_mutation(ShardState, "record_sync")
def trust_disk_that_one_voter_confirms(original, self, node, source, missing):
    original(self, node, source, missing)
    if self.role is Role.CATCHING_UP and source.role is Role.VOTER and node in self.merged_sources:
        self.role = Role.VOTER


@register_mutation(Process, "remember_shard_map")
def use_only_stored_map(original, self, shard_map):
    pass


@register_mutation(Proposer, "_send_to_members")
def always_read_from_all_members(original, self, request):
    self._skipped_members = frozenset()
    return original(self, request)


@register_mutation(Proposer, "_try_learn")
async def skip_holder_only_beside_full_vote(original, self, votes, ballot):
    is_learned = await original(self, votes, ballot)
    if not any(vote.is_full for vote in votes):
        self._sole_holders = frozenset()
    return is_learned


@register_mutation(Replica, "_can_vote")
def refuse_all_writes_when_full(original, self, state, request):
    return original(self, state, replace(request, needs_space=True))


@register_mutation(Replica, "_can_vote")
def save_new_turns_in_reserve(original, self, state, request):
    return original(self, state, replace(request, needs_space=False))


@register_mutation(catch_up._SyncPass, "_copy_suffixes")
async def abort_sync_on_full_disk(original, self, positions):
    try:
        await original(self, positions)
    except UnavailableError as error:
        raise UnavailableError(error.message) from None


@register_mutation(Replica, "_cast_vote")
def purge_only_at_voters(original, self, request):
    if isinstance(request, Purge) and self.catching_up:
        raise UnavailableError("catching up")
    return original(self, request)


@register_mutation(ShardState, "__init__")
def trust_complete_disk(original, self, *arguments):
    original(self, *arguments)
    if self.is_complete and self.role is Role.CATCHING_UP:
        self.role = Role.VOTER


@register_mutation(memory_store.MemoryStore, "commit_fences")
def keep_fences_in_memory(original, self, fences):
    pass


@register_mutation(ShardState, "_has_copy")
def seal_from_all_old_members(original, self, sources):
    return original(self, sources) and not (self._is_sealing() and self.get_awaited_sources())


@register_mutation(Replica, "_cast_vote")
def vote_across_timelines(original, self, request):
    return original(self, replace(request, timeline=self.store.shard_map.timeline))


@register_mutation(ReplicaSet, "can_catch_up")
def count_incomplete_disks(original, self, voters, copies, incomplete):
    return original(self, voters, copies)


@register_mutation(ReplicaSet, "can_catch_up")
def wait_for_any_incomplete_disk(original, self, voters, copies, incomplete):
    return original(self, voters, copies, copies if incomplete else incomplete)


@register_mutation(DiskMonitor, "_check_own_mark")
def ignore_later_marks(original, self, report, is_starting):
    original(self, report, is_starting and self._was_empty)


@register_mutation(DiskMonitor, "_check_own_mark")
def merge_stale_disk(original, self, report, is_starting):
    with patch.object(self, "_was_empty", True):
        original(self, report, is_starting)


@register_mutation(DiskMonitor, "take_start_number")
def omit_clock(original, self, time_us):
    original(self, 0)


@register_mutation(DiskMonitor, "take_start_number")
def use_only_clock(original, self, time_us):
    self.commit_marks(own_mark=NO_MARK)
    original(self, time_us)


@register_mutation(ShardState, "advance_role")
def vote_before_sources_store_mark(original, self, marked_peers):
    original(self, self.merged_sources.keys())


@register_mutation(DiskMonitor, "__init__")
def skip_survey(original, self, *arguments):
    original(self, *arguments)
    self.is_surveyed = True


@register_mutation(ShardState, "_join_sources")
def distrust_file_of_learner(original, self):
    original(self)
    self.is_complete &= self._name not in self.replicas.joining


@register_mutation(Process, "is_at_address")
def accept_process_at_any_address(original, self, request):
    return True


@register_mutation(Replica, "record_route")
def rejoin_after_one_route(original, self, peer, is_at_address):
    self.needs_restart = is_at_address


@register_mutation(HeadCache, "apply_update")
def keep_cached_head_after_write(original, self, voters, heads):
    original(self, voters, [(key, head) for key, head in heads if not self._heads.get(key)])


@register_mutation(HeadCache, "apply_update")
def keep_cached_fences(original, self, voters, heads):
    is_same_map = self._voters.votes.keys() == voters.votes.keys()
    original(self, self._voters if is_same_map and voters is not NO_VOTERS else voters, heads)


@register_mutation(reconfiguration, "_select_targets")
def heal_onto_any_node(original, goal, _target_nodes):
    return original(goal, goal.targets)


@register_mutation(expiry, "_find_common_digest")
def expire_unequal_tombstones(original, shard, replicas, reports):
    return reports[replicas.members[0]].tombstone_digests.get(shard, 0)


@register_mutation(expiry, "_has_replaced_process")
def trust_tombstones_of_replaced_process(original, shard, reports):
    return False


@register_mutation(Replica, "_check_expired_tombstones")
def trust_file_that_missed_an_expiry(original, *_):
    pass


@register_mutation(Replica, "_cast_vote")
def vote_across_periods(original, self, request):
    return original(self, replace(request, period=self.store.shard_map.period))


@register_mutation(Proposer, "has_current_history")
def keep_history_after_expiry(original, self):
    return self.timeline == self._environment.shard_map.timeline


@register_mutation(Proposer, "_try_purge")
async def date_tombstone_by_its_reader(original, self):
    is_purged = await original(self)
    self._min_deletion_period = self._attempt_map.period
    return is_purged


@register_mutation(Proposer, "_send_requests")
def change_period_within_attempt(original, self, requests):
    self._attempt_map = self._environment.shard_map
    return original(self, requests)


@register_mutation(catch_up, "merge_heads")
def keep_later_tombstone(original, first, second):
    return first if first.is_purged else original(first, second)


@register_mutation(Inventory, "is_obsolete")
def recover_expired_tombstones(original, self, file, key, head):
    return original(self, file, key, EMPTY_HEAD)


@register_mutation(Inventory, "_find_expired_shards")
def recover_file_that_missed_an_expiry(original, self, file):
    return set()


@register_mutation(quarantine, "is_superseded")
def erase_quarantined_file_by_period(original, file_map, shard_map):
    return file_map.period < shard_map.first_period


@register_mutation(DiskMonitor, "record_cold_start")
def ignore_cold_start(original, self):
    pass


@register_mutation(DiskMonitor, "__init__")
def ignore_cold_start_without_mark(original, self, *arguments):
    original(self, *arguments)
    self._has_cold_start = not self.marks.own_mark.start_number and bool(self.marks.complete_shards)


@register_mutation(DiskMonitor, "create_report")
def omit_cold_start_from_marks(original, self, peer):
    return replace(original(self, peer), cold_start_number=0)


@register_mutation(ShardState, "is_cold_start")
def count_every_start_as_cold(original, self, marked_peers):
    return True


@register_mutation(ShardState, "is_cold_start")
def require_mark_request_for_cold_start(original, self, marked_peers):
    return self.needs_mark and original(self, marked_peers)


@register_mutation(Inventory, "list_abandoned_files")
def delete_abandoned_file_in_recovery(original, self):
    return []


@register_mutation(expiry, "_delete_finished_logs")
async def keep_finished_map_logs(original, *_):
    pass


@register_mutation(reconfiguration, "find_blocked_shards")
def heal_only_if_every_shard_has_a_quorum(original, shard_map, lost):
    return set(shard_map.shards) if original(shard_map, lost) else set()
