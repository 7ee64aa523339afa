"""Scripted schedules in which the write that would end a replica's wait fails."""

from contextlib import contextmanager
from unittest.mock import patch

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.shard_state import Role, ShardState
from tests.turn_log.simulation.membership_races import register_race
from tests.turn_log.simulation.mutations import register_mutation


@register_mutation(ShardState, "advance_role")
def forget_progress_after_failed_write(original, self, marked_peers):
    if not isinstance(marked_peers, frozenset):
        original(self, marked_peers)


@register_mutation(ShardState, "advance_role")
def keep_progress_only_of_catch_up(original, self, marked_peers):
    if not isinstance(marked_peers, frozenset) or self.role is Role.CATCHING_UP:
        original(self, marked_peers)


@contextmanager
def fail_last_step_of_syncs(process):
    """Only the write that follows a merge fails, and only if it would end the replica's wait."""
    replica = process.replica
    advance_roles, commit_states = replica._advance_roles, replica._commit_states

    def commit_unless_finished():
        if any(replica.shards[shard].is_ready for shard in replica.shards) or any(
            replica.shards[shard].needs_mark or replica.shards[shard].role is Role.VOTER
            for shard in replica.catching_up
        ):
            raise UnavailableError("the write has failed")
        commit_states()

    def advance_with_failure(shards):
        with patch.object(replica, "_commit_states", commit_unless_finished):
            advance_roles(shards)

    with patch.object(replica, "_advance_roles", advance_with_failure):
        yield


async def _sync_with_failed_writes(cluster, node, peers):
    with fail_last_step_of_syncs(cluster.processes[node]):
        await cluster.sync_node(node, peers * 2)
    await cluster.sync_node(node, peers * 2)
    assert not cluster.processes[node].replica.catching_up, "the replica waits forever"


@register_race("forget_progress_after_failed_write", violation="waits forever")
async def fail_last_write_of_catch_up(cluster):
    await cluster.wipe_and_sync("a", "")
    await _sync_with_failed_writes(cluster, "a", "bc")


@register_race()
async def fail_last_write_of_learner(cluster):
    await cluster.advance_map()
    await _sync_with_failed_writes(cluster, "d", "abc")


@register_race("keep_progress_only_of_catch_up", violation="waits forever")
async def fail_last_write_of_newcomer(cluster):
    await cluster.enter_transitional_epoch("ab")
    await _sync_with_failed_writes(cluster, "d", "abc")
