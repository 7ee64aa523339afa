"""Each mutation removes one rule from the protocol. The simulation must then find a violation."""

from unittest.mock import patch

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log import reopening
from stickymoe.turn_log.core import (
    acceptor,
    catch_up,
    data_loss,
    directory_trust,
    divergence,
    proposer,
    quorum,
    reconfiguration,
    shard_planner,
)
from stickymoe.turn_log.core.accept_order import AcceptOrder
from stickymoe.turn_log.core.directory_claims import get_claim
from stickymoe.turn_log.core.directory_trust import DirectoryTrust, Trust
from stickymoe.turn_log.core.messages import Purge
from stickymoe.turn_log.core.missing_keys import KeyFilter, MissingKeys
from stickymoe.turn_log.core.process_starts import ProcessStarts
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.records import EMPTY_HEAD, NO_BALLOT, Head, get_last_digest
from stickymoe.turn_log.core.replica import Replica
from stickymoe.turn_log.core.shard_map import ReplicaSet
from stickymoe.turn_log.core.shard_planner import _StepPlanner
from stickymoe.turn_log.core.shard_state import Role, ShardState
from tests.turn_log.simulation import memory_store
from tests.turn_log.simulation.process import Process

MUTATIONS = {
    "vote_on_salvaged_shard": patch.object(reopening, "find_changed_shards", lambda *_: set()),
    "erase_tombstone": patch.object(acceptor, "PURGED_HEAD", EMPTY_HEAD),
    "recover_without_partial_voters": patch.object(data_loss, "CATCH_UP_ROLES", [Role.CATCHING_UP]),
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


@register_mutation(Replica, "__init__")
def trust_nonempty_disk(original, self, name, incarnation, store):
    original(self, name, incarnation, store)
    for state in self.shards.values():
        if store.digests.shards and state.role is Role.CATCHING_UP:
            state.role = Role.VOTER


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_one_peer(original, self, voters, copies):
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


@register_mutation(memory_store.MemoryStore, "commit_fences")
def keep_fences_in_memory(original, self, fences):
    def select_trust(items):
        return {key: value for key, value in items.items() if key.startswith("#")}

    original(self, {shard: select_trust(items) for shard, items in fences.items()})


@register_mutation(DirectoryTrust, "may_count_source")
def count_source_in_new_directory(original, self, level):
    return True


@register_mutation(ProcessStarts, "is_replaced")
def forget_process_starts(original, *_):
    return False


@register_mutation(ProcessStarts, "is_replaced")
def order_processes_by_local_clock(original, self, node, process, now_s):
    return original(self, node, replace(process, start_time_s=0), now_s)


@register_mutation(ProcessStarts, "check_response")
def merge_response_of_replaced_process(original, self, node, response, *times):
    original(self, node, replace(response, reports={}), *times)


@register_mutation(DirectoryTrust, "__init__")
def trust_copied_directory(original, self, directory_id, name, replicas, stored):
    original(self, 0, name, replicas, stored)


@register_mutation(DirectoryTrust, "record_own_fence")
def trust_former_directory(original, self, previous, fence):
    pass


@register_mutation(ShardState, "create_report")
def ignore_claim_of_newcomer(original, self):
    claim_count, tag = get_claim(self.generation)
    report = original(self)
    return replace(report, trust=Trust.ESTABLISHED) if tag and not claim_count else report


@register_mutation(DirectoryTrust, "has_claim")
def vote_without_claim(original, self, generation):
    return True


@register_mutation(ShardState, "_claim_directory")
def vote_before_sources_store_claim(original, self):
    original(self)
    self.role, self.trust.level = Role.VOTER, Trust.ESTABLISHED


@register_mutation(DirectoryTrust, "encode_level")
def store_only_established_trust(original, self):
    return original(self) if self.level is Trust.ESTABLISHED else {}


@register_mutation(DirectoryTrust, "may_count_source")
def wait_for_new_directory_after_restart(original, self, level):
    return level is not Trust.NEW


@register_mutation(ShardState, "adopt_replicas")
def distrust_directory_of_learner(original, self, replicas):
    original(self, replicas)
    if self.role in (Role.LEARNER, Role.NEWCOMER):
        self.trust.level = Trust.NEW


@register_mutation(_StepPlanner, "plan_shard")
def keep_copy_from_before_recovery(original, self, shard, replicas):
    return replace(original(self, shard, replicas), merged_recovery_epoch=0)


@register_mutation(data_loss, "_remove_lost_nodes")
def erase_copy_before_recovery_has_voter(original, replicas, lost, allocator, version):
    return replace(original(replicas, lost, allocator, version), merged_recovery_epoch=version)


@register_mutation(Replica, "_get_shared_digests")
def serve_withheld_copy(original, self, peer):
    for state in self.shards.values():
        state.trust.is_withheld = False
    return original(self, peer)


@register_mutation(Replica, "_resolve_withheld_shards")
def keep_withheld_backup(original, self, peer, reports):
    with patch.object(self, "_erase_other_shards"):
        original(self, peer, reports)


@register_mutation(Replica, "_resolve_withheld_shards")
def erase_withheld_survivor(original, self, peer, reports):
    self._erase_other_shards(self.shards.keys() - self._find_withheld_shards(reports))
    original(self, peer, reports)


@register_mutation(DirectoryTrust, "__init__")
def withhold_copy_only_in_memory(original, self, *arguments):
    original(self, *arguments)
    self.is_withheld = False


@register_mutation(DirectoryTrust, "encode_level")
def omit_caught_up_epoch(original, self):
    with patch.object(self, "caught_up_epoch", 0):
        return original(self)


@register_mutation(directory_trust, "_decode_caught_up_epoch")
def read_caught_up_epoch_only_from_item(original, name, replicas, stored):
    items = {key: item for key, item in stored.items() if not key.startswith("#directory")}
    return original(name, replicas, items)


@register_mutation(ShardState, "adopt_replicas")
def forget_caught_up_epoch_in_recovery(original, self, replicas):
    if replicas.recovery_epoch != self.replicas.recovery_epoch:
        self.trust.caught_up_epoch = 0
    original(self, replicas)


@register_mutation(ShardState, "get_copy_epoch")
def date_withheld_copy_by_map(original, self):
    return self.replicas.recovery_epoch


@register_mutation(ShardState, "is_copy_obsolete")
def erase_copy_without_later_source(original, self, node, source):
    return original(
        self, node, replace(source, caught_up_epoch=self.replicas.merged_recovery_epoch)
    )


@register_mutation(ShardState, "is_copy_obsolete")
def trust_unconfirmed_caught_up_epoch(original, self, node, source):
    return original(self, node, source) or source.caught_up_epoch > self.trust.copy_epoch


@register_mutation(Replica, "erase_backups")
def keep_backup_beside_later_copy(original, self, session, shards):
    pass


@register_mutation(Replica, "_find_unrecovered_shards")
def take_any_key_for_later_copy(original, self, peer):
    return frozenset()


@register_mutation(Replica, "begin_sync")
def erase_backups_when_fenced(original, self, *arguments):
    session = original(self, *arguments)
    if self.is_fenced:
        self.erase_backups(session, session.backup_shards)
    return session


@register_mutation(DirectoryTrust, "record_source")
def merge_backups_without_confirmation(original, self, node, level, other_sources, _):
    original(self, node, level, other_sources, is_recovery_merged=False)


@register_mutation(reconfiguration, "_collect_reports")
async def claim_default_directory_for_learner(original, *arguments):
    reports = await original(*arguments)
    return [replace(report, directory_id=report.directory_id or 0) for report in reports]


@register_mutation(ShardState, "_join_sources")
def require_claim_in_promotion(original, self):
    original(self)
    if self.role is Role.NEWCOMER and not self.trust.has_claim(self.generation):
        self.role = Role.CATCHING_UP
        self._raise_generation()


@register_mutation(ShardState, "adopt_replicas")
def trust_learner_of_earlier_release(original, self, replicas):
    was_learner = self.replicas.learner == self._name
    original(self, replicas)
    if was_learner:
        self.trust.level = Trust.ESTABLISHED


@register_mutation(reconfiguration, "plan_recovery_map")
def recover_only_blocked_shards(original, current, targets, lost, reports, *_):
    return original(current, targets, lost, reports)


@register_mutation(reconfiguration, "plan_recovery_map")
def recover_without_clock(original, *arguments):
    return original(*arguments[:-1], time_us=0)


@register_mutation(reconfiguration, "_recover_shards")
def read_clock_after_reports(original, environment, *arguments):
    return original(environment, *arguments[:-1], environment.create_ballot(0).round)


@register_mutation(reconfiguration, "_read_shard_map")
async def ignore_log_behind_map(original, environment):
    current, log = await original(environment)
    return current, log if log and len(log.entries) >= current.log_index else None


@register_mutation(ShardState, "__init__")
def keep_fences_of_former_replica(original, self, *arguments):
    with patch.object(ShardState, "_discard_peer_fences"):
        original(self, *arguments)


@register_mutation(ShardState, "_discard_peer_fences")
def keep_fences_from_before_recovery(original, self):
    pass


@register_mutation(data_loss, "_needs_confirmation")
def never_confirm_new_directories(original, shard, replicas, reports):
    return False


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


@register_mutation(ShardState, "_advance_role")
def seal_from_all_old_members(original, self):
    if not (self._is_sealing() and self.get_awaited_sources()):
        original(self)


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
def count_abstaining_sources(original, self, voters, copies):
    return original(self, voters, copies) or len(copies) > self.quorum_size


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_too_few_voters(original, self, voters, copies):
    return original(self, voters, copies) or len(voters) >= self.quorum_size - 1


@register_mutation(ReplicaSet, "can_catch_up")
def catch_up_from_all_sources(original, self, voters, copies):
    return original(self, set(), copies)


@register_mutation(ReplicaSet, "can_catch_up")
def skip_outgoing_source(original, self, voters, copies):
    return original(replace(self, outgoing=None), voters, copies)


@register_mutation(ReplicaSet, "can_catch_up")
def skip_newcomer_source(original, self, voters, copies):
    return original(replace(self, members=self.old_members), voters, copies)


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
def replace_working_node_before_copy(original, current, targets, failed, reports):
    return original(current, targets, current.locations.keys() - targets, reports)


@register_mutation(reconfiguration, "_collect_reports")
async def count_earlier_reports(original, environment, current, nodes):
    def has_same_shards(report):
        shards = current.shards.items()
        return report.shards.keys() == {
            shard for shard, item in shards if report.node in item.holders
        }

    return [
        replace(report, map_version=current.version) if has_same_shards(report) else report
        for report in await original(environment, current, nodes)
    ]


@register_mutation(Replica, "_create_report")
def retire_before_erasure(original, self):
    return replace(original(self), is_erased=True)


@register_mutation(Replica, "_create_report")
def wait_for_failed_disk(original, self):
    return replace(original(self), write_error=None)


@register_mutation(Replica, "install_shard_map")
def keep_old_copy_on_rejoining(original, self, shard_map):
    with patch("stickymoe.turn_log.core.ranges.erase_other_shards", return_value=False):
        original(self, shard_map)


@register_mutation(data_loss, "_remove_lost_nodes")
def recover_without_catch_up(original, replicas, lost, allocator, version):
    recovered = original(replicas, lost, allocator, version)
    return replace(recovered, recovery_epoch=replicas.recovery_epoch)


@register_mutation(data_loss, "_remove_lost_nodes")
def recover_without_learner(original, replicas, lost, allocator, version):
    return original(replace(replicas, learner=None, outgoing=None), lost, allocator, version)


@register_mutation(Replica, "_can_vote")
def vote_across_recovery_epochs(original, self, state, request):
    return original(self, state, replace(request, recovery_epoch=state.replicas.recovery_epoch))


@register_mutation(Proposer, "reset_history")
def keep_history_after_recovery(original, self):
    self.recovery_epoch = self.get_current_recovery_epoch()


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
    if self.role is Role.CATCHING_UP and source.role is Role.VOTER and node in self._merged_sources:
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
