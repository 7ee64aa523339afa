"""Each mutation removes one rule from the protocol. The simulation must then find a violation."""

from unittest.mock import patch

from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import acceptor, proposer, quorum, reconfiguration, replica
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.records import EMPTY_HEAD, NO_BALLOT, Head, get_last_digest
from stickymoe.turn_log.core.replica import Replica
from tests.turn_log.simulation import memory_store
from tests.turn_log.simulation.process import Process

MUTATIONS = {"erase_tombstone": patch.object(replica, "PURGED_HEAD", EMPTY_HEAD)}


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
def move_home_on_read(original, self, home):
    return original(self, self._environment.name)


@register_mutation(Replica, "__init__")
def trust_nonempty_disk(original, self, name, incarnation, store):
    original(self, name, incarnation, store)
    if store.digests.shards:
        self.catching_up = frozenset()


@register_mutation(Replica, "_get_missing_sources")
def catch_up_from_one_peer(original, self, shard):
    missing = original(self, shard)
    return missing if len(missing) > 1 else set()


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


@register_mutation(quorum, "agree_on_incarnations")
def ignore_incarnations_in_votes(original, first, second):
    return True


@register_mutation(quorum, "agree_on_incarnations")
def compare_third_incarnation(original, first, second):
    return first.incarnations == second.incarnations


@register_mutation(Replica, "register_incarnation")
def register_without_compare_and_swap(original, self, node, incarnation, previous):
    return original(self, node, incarnation, self._incarnations.get(node))


@register_mutation(Replica, "install_shard_map")
def promote_learner_without_catch_up(original, self, shard_map):
    caught_up = self._held_shards - self.catching_up
    original(self, shard_map)
    self.catching_up -= caught_up


@register_mutation(Replica, "_get_missing_sources")
def skip_outgoing_replica(original, self, shard):
    return original(self, shard) - {self.store.shard_map.shards[shard].outgoing}


@register_mutation(reconfiguration, "plan_next_map")
def change_map_without_waiting(original, current, targets, lost, is_caught_up):
    return original(current, targets, lost, True)
