"""Scripted schedules with duplicate processes, operator commands and full disks.

Nodes a, b and c are the replicas, d replaces c, and e runs the clients and the coordinator.
"""

from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import count
from unittest.mock import patch

import pytest
from msgspec.structs import astuple

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core import catch_up, directory_trust, messages, shard_planner
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.messages import (
    Accept,
    ExchangeMaps,
    GetReport,
    ListHeads,
    Prepare,
    Purge,
    Read,
    Register,
    Registration,
)
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.core.reconfiguration import RebalanceGoal, advance_shard_map
from stickymoe.turn_log.core.records import PURGED_HEAD
from stickymoe.turn_log.core.shard_state import ShardReport, ShardState
from tests.support.log_stores import get_shard
from tests.turn_log.simulation.checker import KeyChecker, get_payloads
from tests.turn_log.simulation.cluster import SimulatedCluster, create_locations
from tests.turn_log.simulation.memory_store import DiskState, MemoryStore
from tests.turn_log.simulation.process import CALL_TIMEOUT_MS
from tests.turn_log.simulation.scheduler import Future

KEYS = ("key", "other key")
REQUEST_TIME_MS = 8
REPLACE_C = RebalanceGoal(create_locations("abd"), retiring={"c"})

# Each race, the violation that it shows, the mutations that cause it, and its replica count.
MEMBERSHIP_RACES = {}


def register_race(*mutations, violation="saved turn", replica_count=3):
    def register_function(race):
        MEMBERSHIP_RACES[race] = violation, mutations, replica_count
        return race

    return register_function


class SteppedCluster(SimulatedCluster):
    """Runs no sync but those of the script. Afterwards, all nodes restart and must recover."""

    def __init__(self, seed=0, replica_count=3):
        super().__init__(seed, KEYS, tuple("abcfg"[:replica_count]), ("d", "e"), replica_count)
        self.checker = self.checkers[0]
        self.hold_messages = self.network.hold_messages

    def run_script(self, script):
        async def run_and_read():
            await self._restart_all_nodes()
            self.syncs_in_background = False
            await self.scheduler.sleep(CALL_TIMEOUT_MS)
            await script(self)
            await self._restart_all_nodes()
            await self.assert_available()

        self.run_scenario(run_and_read())

    async def _restart_all_nodes(self):
        self.network.heal_links()
        self.syncs_in_background = True
        for node in self.nodes:
            self.stop_old_process(node)
            self.restart_node(node)
        await self.wait_until_caught_up()

    def create_proposer(self, node="e", key=KEYS[0]):
        return Proposer(self.processes[node], key)

    @contextmanager
    def restrict_votes(self, nodes):
        with ExitStack() as stack:
            for message_type in (Read, Prepare, Accept, Purge):
                stack.enter_context(self.hold_messages(message_type, set(self.nodes) - set(nodes)))
            yield

    async def save_turn_on(self, nodes):
        with self.restrict_votes(nodes):
            proposer = self.create_proposer()
            await self.checker.run_read(proposer)
            await self.checker.run_append(proposer)

    async def assert_available(self, checker=None, node="e"):
        checker = checker or self.checker
        try:
            await checker.run_read(self.create_proposer(node, checker.key))
        except UnavailableError:
            raise AssertionError("unavailable") from None

    async def sync_node(self, node, peers):
        await self.sync_process(self.processes[node], peers)

    async def sync_process(self, process, peers):
        for peer in peers:
            with suppress(UnavailableError):
                await sync_from_peer(process, peer)
            self.checker.check_voters()

    async def start_delayed_sync(self, node, peer, message_type, destination):
        """Return a coroutine function that delivers the withheld message and ends the sync."""
        with self.hold_messages(message_type, destination) as deliveries:
            task = self.scheduler.spawn_task(self.sync_node(node, peer))
            await self.scheduler.sleep(REQUEST_TIME_MS)
            if deliveries and getattr(deliveries[0].args[-1], "required_token", None):
                deliveries.pop()()  # The registration itself follows this exchange.
            if not deliveries:
                await self.scheduler.sleep(REQUEST_TIME_MS)

        async def finish_sync():
            assert not task.ended.is_done, "the script outlasted the call's timeout"
            deliveries[0]()
            await task.ended

        return finish_sync

    async def replace_process(self, node, peers):
        """Start `node` with an empty disk, and return its old process, which keeps running."""
        old_process = self.detach_process(node)
        self.restart_node(node, image_index=0)
        await self.sync_node(node, peers)
        return old_process

    async def advance_map(self, goal=REPLACE_C):
        await advance_shard_map(self.processes["e"], goal)

    async def copy_to_learner(self):
        await self.advance_map()
        await self.sync_node("d", "ab")

    async def enter_transitional_epoch(self, saving_nodes):
        """The last turn of the old epoch is only on `saving_nodes`."""
        await self.copy_to_learner()
        await self.save_turn_on(saving_nodes)
        await self.advance_map()

    async def wipe_and_sync(self, node, peers):
        self.restart_node(node, image_index=0)
        await self.sync_node(node, peers * 2)


@register_race(
    "ignore_fences_in_votes", "register_again_when_superseded", violation="stale read|saved turn"
)
async def reconnect_replaced_process(cluster):
    old_process = await cluster.replace_process("a", "bc")
    await cluster.save_turn_on("ac")
    cluster.network.old_routes = {("e", "a")}
    with cluster.restrict_votes("ab"), suppress(UnavailableError):
        await cluster.checker.run_read(cluster.create_proposer())
    await cluster.sync_process(old_process, "b")
    assert old_process.replica.is_fenced


async def _lose_copy_shared_with_successor(cluster):
    await cluster.replace_process("a", "bc")
    await cluster.save_turn_on("ab")
    cluster.network.old_routes = {("b", "a"), ("c", "a")}
    cluster.restart_node("b", image_index=0)


@register_race("count_superseded_source", "skip_third_fence_in_sync")
async def catch_up_from_replaced_process_first(cluster):
    await _lose_copy_shared_with_successor(cluster)
    await cluster.sync_node("b", "ac")


@register_race("sync_from_superseded_source", "keep_fences_in_memory")
async def catch_up_from_replaced_process_after_restart(cluster):
    await _lose_copy_shared_with_successor(cluster)
    cluster.restart_node("c")
    for _ in range(2):
        await cluster.sync_node("c", "ab")
        await cluster.sync_node("b", "ca")


@register_race("count_sync_of_earlier_generation")
async def delay_registration_of_one_duplicate(cluster):
    cluster.restart_node("a")
    finish_sync = await cluster.start_delayed_sync("a", "b", Registration, "a")
    first_process = await cluster.replace_process("a", "bc")
    await cluster.save_turn_on("ab")
    await cluster.sync_process(first_process, "c")
    await finish_sync()


@register_race(
    "forget_process_starts", "merge_response_of_replaced_process", violation="successor is fenced"
)
async def route_address_back_to_unregistered_process(cluster):
    cluster.network.checks_process_order = True
    await _raise_round_without_peers(cluster)
    old_process = await cluster.replace_process("a", "bc")
    await cluster.sync_node("b", "a")
    cluster.network.old_routes = {("b", "a")}
    await cluster.sync_node("b", "a")
    await cluster.sync_process(old_process, "b")
    await cluster.sync_node("a", "b")
    assert not cluster.processes["a"].replica.is_fenced, "the successor is fenced"
    assert old_process.replica.is_fenced


@register_race("order_processes_by_local_clock", violation="only process is fenced")
async def restart_while_clock_of_peer_is_paused(cluster):
    cluster.network.checks_process_order = True
    await cluster.sync_node("b", "a")
    pause_ms = cluster.scheduler.now_ms + 1000
    cluster.restart_node("a")
    await cluster.scheduler.sleep(pause_ms)
    cluster.processes["b"].clock_lag_ms = pause_ms
    await cluster.sync_node("a", "b")
    assert not cluster.processes["a"].replica.is_fenced, "the node's only process is fenced"


@register_race("compare_third_fence", violation="unavailable")
async def crash_after_one_registration(cluster):
    cluster.restart_node("c")
    await cluster.sync_node("c", "a")
    cluster.crash_node("c")
    await cluster.assert_available()


@register_race("keep_fences_at_learner", violation="only process is fenced")
async def lose_disk_after_sync_with_learner(cluster):
    await cluster.copy_to_learner()
    for _ in range(2):
        cluster.restart_node("a")
        await cluster.sync_node("a", "d")
    await cluster.wipe_and_sync("a", "bcbcd")
    assert not cluster.processes["a"].replica.is_fenced, "the node's only process is fenced"


async def _raise_round_without_peers(cluster):
    with cluster.hold_messages(Register, "b"):
        for _ in range(3):
            cluster.restart_node("a")
            await cluster.sync_node("a", "b")


@register_race("raise_fence_without_token", violation="only process is fenced")
async def deliver_registration_of_dead_process(cluster):
    await _raise_round_without_peers(cluster)
    with cluster.hold_messages(Register, "b") as deliveries:
        cluster.processes["a"].spawn_task(cluster.sync_node("a", "b"))
        await cluster.scheduler.sleep(REQUEST_TIME_MS)
    await cluster.wipe_and_sync("a", "bc")
    deliveries[0]()
    await cluster.sync_node("a", "b")
    assert not cluster.processes["a"].replica.is_fenced, "the node's only process is fenced"


@register_race("merge_response_without_token", violation="only process is fenced")
async def deliver_response_of_dead_process(cluster):
    await _raise_round_without_peers(cluster)
    cluster.restart_node("b")
    finish_sync = await cluster.start_delayed_sync("b", "a", Registration, "b")
    await cluster.wipe_and_sync("a", "bc")
    await finish_sync()
    await cluster.sync_node("a", "b")
    assert not cluster.processes["a"].replica.is_fenced, "the node's only process is fenced"


@register_race("trust_disk_that_one_voter_confirms")
async def restore_backup_beside_replaced_process(cluster):
    """The restored a and the old b have exactly their states of a's restart while c is down."""
    cluster.crash_node("a")
    backup_index = len(cluster.disk_images["a"]) - 1
    old_process = await cluster.replace_process("b", "")
    old_image = old_process.store.durable_image
    cluster.start_node("a")
    for node in "abab":
        await cluster.sync_node(node, "abc".replace(node, ""))
    await cluster.save_turn_on("abc")
    assert old_process.store.durable_image is old_image
    cluster.restart_node("a", backup_index)
    cluster.network.old_routes = {("a", "b")}
    await cluster.sync_node("a", "b")


async def _save_turns_beside_two_successors(cluster, image_index):
    """The old a and b reach only each other. Both sides try to save the second turn."""
    await cluster.save_turn_on("ab")
    for node in "ab":
        cluster.detach_process(node)
        cluster.copy_directory(node, image_index)
        cluster.start_node(node)
    cluster.network.old_routes = {("e", "a"), ("e", "b")}
    await cluster.save_turn_on("ab")
    cluster.network.heal_links()
    for restarted_node in "abc":
        cluster.restart_node(restarted_node)
        for node in "abcabc":
            await cluster.sync_node(node, "abc".replace(node, ""))
        with suppress(UnavailableError):
            await cluster.save_turn_on("abc")
    cluster.crash_node("a")
    cluster.disk_images["a"].append(cluster.network.old_processes.pop("a").crash())


@register_race("count_source_in_new_directory")
async def replace_two_nodes_on_empty_disks(cluster):
    await _save_turns_beside_two_successors(cluster, image_index=0)


@register_race("trust_copied_directory")
async def replace_two_nodes_on_copies(cluster):
    await _save_turns_beside_two_successors(cluster, image_index=-1)


def _move_directories(cluster, nodes):
    for node in nodes:
        cluster.crash_node(node)
        cluster.copy_directory(node)
        cluster.start_node(node)


async def _replace_pair_with_former_directory(cluster, members, former_index):
    """The first of `members` returns to that image, and the second starts on an empty disk."""
    moved, wiped, _ = members
    await cluster.save_turn_on([moved, wiped])
    for node, image_index in ((moved, former_index), (wiped, 0)):
        cluster.detach_process(node)
        cluster.restart_node(node, image_index)
    for _ in range(4):  # Each restart raises the generation in the former directory.
        cluster.restart_node(moved)
        await cluster.sync_node(moved, wiped)
    for node in [wiped, moved] * 3:
        await cluster.sync_node(node, members.replace(node, ""))
    assert cluster.processes[wiped].replica.needs_confirmation
    cluster.crash_node(moved)
    cluster.disk_images[moved].append(cluster.network.old_processes.pop(moved).crash())


@register_race("trust_former_directory", "vote_without_claim", "vote_before_sources_store_claim")
async def replace_two_nodes_on_former_and_empty_directories(cluster):
    former_index = len(cluster.disk_images["a"])
    _move_directories(cluster, "a")
    while cluster.processes["a"].replica.catching_up:
        await cluster.sync_node("a", "bc")
    await _replace_pair_with_former_directory(cluster, "abc", former_index)


@register_race("ignore_claim_of_newcomer")
async def replace_two_nodes_on_former_directory_of_learner(cluster):
    await cluster.copy_to_learner()
    former_index = len(cluster.disk_images["d"])
    _move_directories(cluster, "d")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(REPLACE_C)
    cluster.syncs_in_background = False
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    await _replace_pair_with_former_directory(cluster, "dab", former_index)


@register_race("never_confirm_new_directories", violation="never finished")
async def confirm_two_moved_directories(cluster):
    await cluster.save_turn_on("ab")
    _move_directories(cluster, "ab")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc"), accept_data_loss=True))


@register_race("store_only_established_trust", violation="never finished")
async def restart_moved_cluster_after_its_first_catch_up(cluster):
    await cluster.save_turn_on("bc")
    _move_directories(cluster, "abc")
    for node in "bcaa":
        await cluster.sync_node(node, "abc".replace(node, ""))
    assert not cluster.processes["a"].replica.catching_up


@register_race()
async def fail_disk_at_end_of_first_catch_up(cluster):
    await cluster.save_turn_on("ab")
    cluster.restart_node("a", image_index=0)
    await cluster.sync_node("a", "cc")
    finish_sync = await cluster.start_delayed_sync("a", "b", ListHeads, "b")
    cluster.processes["a"].store.disk_state = DiskState.FAILED
    await finish_sync()
    assert cluster.processes["a"].replica.catching_up, "a voter's directory is not established"


@register_race("wait_for_new_directory_after_restart", violation="unavailable")
async def restart_beside_moved_directory(cluster):
    _move_directories(cluster, "a")
    cluster.restart_node("b")
    await cluster.sync_node("b", "acac")
    await cluster.assert_available()


@register_race("distrust_directory_of_learner", violation="never finished")
async def wipe_member_while_newcomer_restarts(cluster):
    await cluster.enter_transitional_epoch("ac")
    cluster.restart_node("d")
    cluster.restart_node("a", image_index=0)


@register_race("trust_learner_of_earlier_release", violation="never finished")
async def upgrade_cluster_whose_learner_missed_its_promotion(cluster):
    """Releases up to 29e2305 stored no directories, and their maps have no claims."""
    await cluster.copy_to_learner()
    with (
        cluster.hold_messages(ExchangeMaps, "d"),
        patch.object(shard_planner, "compute_claim_round", return_value=0),
    ):
        await cluster.advance_map()
    _move_directories(cluster, "abcd")


async def _promote_learner_and_lose_outgoing_member(cluster):
    """Only a process that recognizes itself in the map can vote without c."""
    await cluster.enter_transitional_epoch("ab")
    cluster.crash_node("c")
    await cluster.sync_node("d", "ab")
    with cluster.restrict_votes("ad"):
        await cluster.assert_available()
    cluster.restart_node("a", image_index=0)


@register_race("claim_default_directory_for_learner", violation="unavailable")
async def promote_learner_that_reports_no_directory(cluster):
    """A report of 21ed652 ends before `directory_id`."""
    _move_directories(cluster, "d")
    report_type = messages.ReplicaReport

    def create_report(*arguments, directory_id, **fields):
        return report_type(*arguments, **fields)

    with patch.object(messages, "ReplicaReport", create_report):
        await _promote_learner_and_lose_outgoing_member(cluster)


@register_race("require_claim_in_promotion", violation="unavailable")
async def promote_learner_without_claim(cluster):
    """A coordinator of 21ed652 writes round 0."""
    with patch.object(shard_planner, "compute_claim_round", return_value=0):
        await _promote_learner_and_lose_outgoing_member(cluster)


@register_race("ignore_epochs_in_votes")
async def propose_in_sealed_epoch(cluster):
    await cluster.copy_to_learner()
    home = cluster.create_proposer("c")
    await cluster.checker.run_take_over(home, "c")
    with cluster.hold_messages(ExchangeMaps, "c"):
        await cluster.advance_map()
    await cluster.sync_node("d", "ab")
    with cluster.restrict_votes("bc"), cluster.hold_messages(ExchangeMaps, "b"):
        for _ in range(5):
            with suppress(UnavailableError):
                await cluster.checker.run_append(home)


@register_race("skip_outgoing_source", "newcomer_votes_before_seal")
async def wipe_member_before_seal(cluster):
    await cluster.enter_transitional_epoch("ac")
    await cluster.wipe_and_sync("a", "bd")


async def _save_turn_on_newcomer(cluster):
    await cluster.enter_transitional_epoch("abc")
    await cluster.sync_node("d", "ab")
    await cluster.save_turn_on("ad")


@register_race("skip_newcomer_source")
async def wipe_member_after_vote_with_newcomer(cluster):
    await _save_turn_on_newcomer(cluster)
    await cluster.wipe_and_sync("a", "bc")


@register_race("exempt_restarted_newcomer")
async def wipe_newcomer_after_its_vote(cluster):
    await _save_turn_on_newcomer(cluster)
    await cluster.wipe_and_sync("d", "bc")


@register_race("continue_sync_at_another_process", "seal_from_restarted_source")
async def wipe_source_during_seal(cluster):
    await cluster.enter_transitional_epoch("bc")
    await cluster.sync_node("d", "a")
    finish_sync = await cluster.start_delayed_sync("d", "b", ListHeads, "b")
    cluster.restart_node("b", image_index=0)
    await cluster.sync_node("b", "a")
    await finish_sync()
    await cluster.sync_node("d", "b")


@register_race("finish_with_one_seal_less", "count_earlier_reports")
async def wipe_only_sealed_member(cluster):
    with cluster.hold_messages(ExchangeMaps, "d"):
        await cluster.enter_transitional_epoch("bc")
        await cluster.sync_node("b", "a")
        await cluster.advance_map()
    await cluster.wipe_and_sync("b", "ad")


@register_race("count_sync_of_earlier_epoch")
async def finish_sync_in_next_epoch(cluster):
    await cluster.copy_to_learner()
    cluster.restart_node("a")
    finish_sync = await cluster.start_delayed_sync("a", "b", Registration, "a")
    await cluster.sync_node("a", "bc")
    await cluster.save_turn_on("bc")
    await cluster.advance_map()
    await finish_sync()
    await cluster.sync_node("b", "a")
    await cluster.advance_map()
    await cluster.wipe_and_sync("b", "ad")


@register_race("overlap_replacements")
async def declare_two_nodes_lost_in_turn(cluster):
    await cluster.enter_transitional_epoch("bc")
    with cluster.hold_messages(GetReport, "b"):
        await cluster.advance_map(RebalanceGoal(create_locations("ade"), lost={"b"}))
    await cluster.sync_node("d", "a")


@register_race("omit_fences_from_map")
async def sync_newcomer_from_replaced_process(cluster):
    await cluster.copy_to_learner()
    await cluster.replace_process("a", "bc")
    await cluster.save_turn_on("ab")
    await cluster.advance_map()
    await cluster.sync_node("a", "b")
    await cluster.sync_node("b", "a")
    await cluster.advance_map()
    cluster.network.old_routes = {("d", "a")}
    await cluster.sync_node("d", "a")


@register_race("promote_without_staying_voters", violation="unavailable")
async def crash_member_during_copy(cluster):
    await cluster.copy_to_learner()
    cluster.crash_node("a")
    await cluster.advance_map()
    await cluster.assert_available()


@register_race("replace_working_node_before_copy", violation="unavailable")
async def declare_working_node_lost(cluster):
    for _ in range(3):
        await cluster.advance_map(RebalanceGoal(REPLACE_C.targets, lost={"c"}))
    cluster.crash_node("a")
    await cluster.assert_available()


@register_race("seal_from_all_old_members", violation="unavailable")
async def crash_member_in_transitional_epoch(cluster):
    await cluster.enter_transitional_epoch("ac")
    cluster.crash_node("a")
    await cluster.sync_node("d", "bc")
    await cluster.assert_available()


@register_race(
    "newcomer_needs_every_source",
    "newcomer_votes_before_its_copy",
    violation="unavailable|before its copy",
)
async def crash_member_before_newcomer_votes(cluster):
    with cluster.hold_messages(ExchangeMaps, "d"):
        await cluster.enter_transitional_epoch("ac")
        await cluster.sync_node("a", "b")
        await cluster.sync_node("b", "a")
        await cluster.advance_map()
    cluster.crash_node("a")
    await catch_up.exchange_maps(cluster.processes["d"], "b")
    vote = await cluster.processes["e"].call("d", Read(KEYS[0], 0))
    assert vote.generation is None, "the newcomer votes before its copy"
    await cluster.sync_node("d", "b")
    await cluster.assert_available()


@register_race("wait_for_failed_disk", violation="never finished")
async def retire_failed_disk(cluster):
    await cluster.save_turn_on("ac")
    cluster.processes["c"].store.disk_state = DiskState.FAILED
    cluster.syncs_in_background = True
    status = await cluster.rebalance_shards(REPLACE_C)
    assert list(status.unerased_nodes) == ["c"]


@register_race("retire_before_erasure", violation="not erased")
async def retire_node_that_erases_slowly(cluster):
    await cluster.enter_transitional_epoch("ac")
    for node in "abd":
        await cluster.sync_node(node, "abc".replace(node, ""))
    await cluster.advance_map()
    status = await advance_shard_map(cluster.processes["e"], REPLACE_C)
    assert (status.moving_shards, status.waiting_for) == (0, ["c"]), "the disk was not erased"


@register_race("keep_old_copy_on_rejoining")
async def add_lost_nodes_after_data_loss(cluster):
    await cluster.save_turn_on("abc")
    for _ in range(3):
        await cluster.save_turn_on("bc")
    for node in "bc":
        cluster.crash_node(node)
    cluster.checker.accept_data_loss([cluster.processes["a"].store.durable_image])
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(lost="bc", accept_data_loss=True))
    await cluster.save_turn_on("ade")
    assert len(cluster.checker.decided) == 2
    goal = cluster.create_goal(retiring="ad")
    await cluster.advance_map(goal)
    for node in "bc":
        cluster.start_node(node)
    await cluster.rebalance_shards(goal)


@register_race("erase_copy_before_recovery_has_voter", violation="never finished")
async def restore_survivor_from_before_data_loss(cluster):
    """The backup of a has three turns, but a had only the first at the recovery."""
    image_indices = []
    for _ in range(3):
        await cluster.save_turn_on("ab")
        image_indices.append(len(cluster.disk_images["a"]))
        cluster.disk_images["a"].append(cluster.processes["a"].store.durable_image)
    for node in "bc":
        cluster.crash_node(node)
    cluster.restart_node("a", image_indices[0])
    await _recover_without_proposers(cluster)
    await cluster.save_turn_on("ade")
    assert len(cluster.checker.decided) == 2
    cluster.restart_node("a", image_indices[-1])
    await cluster.wait_until_caught_up()


@register_race("serve_withheld_copy", "keep_withheld_backup", "erase_withheld_survivor")
async def restore_survivor_after_interrupted_recovery(cluster):
    async def rebalance_until_recovered(goal):
        while not cluster.processes["e"].shard_map.get_recovery_version():
            await cluster.advance_map(goal)
        await cluster.wait_until_caught_up()

    cluster.rebalance_shards = rebalance_until_recovered
    await restore_survivor_from_before_data_loss(cluster)


def _find_backup_index(cluster):
    return [image.get_head(KEYS[0]).length for image in cluster.disk_images["a"]].index(3)


@register_race()
async def move_cluster_with_backup_from_before_data_loss(cluster):
    await restore_survivor_from_before_data_loss(cluster)
    cluster.restart_node("a", _find_backup_index(cluster))
    _move_directories(cluster, "ade")


def _omit_caught_up_epochs():
    create_report = ShardState.create_report
    return patch.object(
        ShardState, "create_report", lambda self: ShardReport(*astuple(create_report(self))[:-1])
    )


@register_race("keep_copy_from_before_recovery", violation="saved turn|stale read")
async def move_cluster_of_earlier_release_with_backup(cluster):
    """21ed652 reports no `caught_up_epoch`, so a shard without keys needs a confirmation."""
    with _omit_caught_up_epochs():
        await move_cluster_with_backup_from_before_data_loss(cluster)
        await cluster.scheduler.sleep(10 * CALL_TIMEOUT_MS)
        await cluster.assert_available()
        await cluster.rebalance_shards(cluster.create_goal(lost="bc", accept_data_loss=True))


async def _restore_deletion_and_move_cluster(cluster, recover):
    """The backup of a has a deletion that no survivor saw. No sync runs afterwards."""
    backup = cluster.processes["a"].store.durable_image
    await recover(cluster)
    cluster.syncs_in_background = False
    for node in "ade":
        cluster.crash_node(node)
    cluster.disk_images["a"].append(backup._replace(logs={KEYS[0]: (PURGED_HEAD, [])}))
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    _move_directories(cluster, "ade")


@register_race("omit_caught_up_epoch", violation="deleted without a request")
async def move_cluster_with_backup_after_interrupted_recovery(cluster):
    """The first process in a copied directory replaces the stored level of the original."""
    await _restore_deletion_and_move_cluster(cluster, restore_survivor_after_interrupted_recovery)
    await cluster.sync_node("d", "e")


@register_race("read_caught_up_epoch_only_from_item", violation="deleted without a request")
async def upgrade_moved_cluster_with_backup_after_interrupted_recovery(cluster):
    """21ed652 stores only the level."""

    async def recover_without_item(cluster):
        with patch.object(directory_trust, "_CAUGHT_UP_KEY", "#unknown"):
            await restore_survivor_after_interrupted_recovery(cluster)

    await _restore_deletion_and_move_cluster(cluster, recover_without_item)


async def _recover_all_shards(cluster, nodes):
    goal = RebalanceGoal(create_locations(nodes), accept_data_loss=True, recover_all_shards=True)
    while not (await advance_shard_map(cluster.processes["e"], goal)).recovered_shards:
        pass


@register_race(
    "forget_caught_up_epoch_in_recovery",
    "date_withheld_copy_by_map",
    violation="deleted without a request",
)
async def recover_again_while_backup_is_withheld(cluster):
    await _restore_deletion_and_move_cluster(cluster, restore_survivor_from_before_data_loss)
    await _recover_all_shards(cluster, "ade")
    await catch_up.exchange_maps(cluster.processes["a"], "e")
    await cluster.sync_node("a", "dede")


async def _restore_all_replicas_from_before_recovery(cluster):
    """Only d and e keep the recovery's map. Returns the replaced images."""
    await cluster.save_turn_on("ab")
    backups = {node: cluster.processes[node].store.durable_image for node in "abc"}
    cluster.syncs_in_background = True
    await _recover_all_shards(cluster, "abc")
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc")))
    cluster.syncs_in_background = False
    images = {node: cluster.processes[node].store.durable_image for node in "abc"}
    for node, backup in backups.items():
        cluster.crash_node(node)
        cluster.disk_images[node].append(backup)
        cluster.start_node(node)
        await catch_up.exchange_maps(cluster.processes[node], "e")
    for node in "abcabcabc":
        await cluster.sync_node(node, "abc".replace(node, ""))
    assert all(cluster.processes[node].replica.needs_confirmation for node in "abc"), "no wait"
    return images


@register_race("erase_copy_without_later_source", violation="saved turn")
async def confirm_backups_of_all_replicas_from_before_recovery(cluster):
    await _restore_all_replicas_from_before_recovery(cluster)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc"), accept_data_loss=True))


@register_race("take_any_key_for_later_copy", violation="saved turn")
async def confirm_backups_beside_empty_replica_with_purge(cluster):
    """c has not caught up, but stores the purge of another key of the shard."""
    await _restore_all_replicas_from_before_recovery(cluster)
    cluster.restart_node("c", image_index=0)
    await catch_up.exchange_maps(cluster.processes["c"], "e")
    keys = (f"deleted-{index}" for index in count())
    key = next(key for key in keys if get_shard(key) == get_shard(KEYS[0]))
    await cluster.processes["e"].call("c", Purge(key))
    for node in "ab":
        await cluster.sync_node(node, "c")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc"), accept_data_loss=True))


@register_race()
async def confirm_backups_beside_earlier_release(cluster):
    with _omit_caught_up_epochs():
        await confirm_backups_of_all_replicas_from_before_recovery(cluster)


@register_race("erase_backups_when_fenced", violation="saved turn")
async def fence_nodes_with_backups_of_all_replicas(cluster):
    await _restore_all_replicas_from_before_recovery(cluster)
    for node in "abc":
        cluster.processes[node].replica.mark_fenced()
        await cluster.sync_node(node, "abc".replace(node, ""))
    for node in "abc":
        cluster.restart_node(node)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc"), accept_data_loss=True))


@register_race("read_clock_after_reports", violation="stale plan")
async def resume_coordinator_after_another_recovery(cluster):
    """The map's log has no quorum. d pauses while it collects reports, and e then recovers."""
    _move_directories(cluster, "ab")
    goal = RebalanceGoal(create_locations("abc"), accept_data_loss=True, recover_all_shards=True)

    def create_timed_ballot(factory, minimum_round):
        return factory.create_ballot(max(minimum_round, int(cluster.scheduler.now_ms * 1000)))

    for process in (cluster.processes["d"], cluster.processes["e"]):
        process.create_ballot = partial(create_timed_ballot, process.ballots)
    paused_process, is_resumed = cluster.processes["d"], Future()
    broadcast = paused_process.broadcast

    async def pause_after_reports(requests, is_sufficient):
        responses = await broadcast(requests, is_sufficient)
        if GetReport() in requests.values():
            await is_resumed
        return responses

    paused_process.broadcast = pause_after_reports
    task = paused_process.spawn_task(advance_shard_map(paused_process, goal))
    await cluster.scheduler.sleep(100 * CALL_TIMEOUT_MS)
    status = await advance_shard_map(cluster.processes["e"], goal)
    assert status.recovered_shards
    is_resumed.resolve()
    await task.ended
    version = cluster.processes["a"].shard_map.version
    assert version == status.map_version, "a stale plan has replaced the later map"


@register_race("merge_backups_without_confirmation", violation="no wait")
async def return_directories_after_backups_of_all_replicas(cluster):
    images = await _restore_all_replicas_from_before_recovery(cluster)
    for node in "ab":
        cluster.crash_node(node)
        cluster.disk_images[node].append(images[node])


@register_race("keep_backup_beside_later_copy", violation="sync is refused")
async def sync_fenced_process_that_missed_recovery(cluster):
    """The old process of a has turns that the recovery loses. A refused sync erases no text."""
    for _ in range(2):
        await cluster.save_turn_on("ab")
    old_process = cluster.detach_process("a")
    old_process.replica.mark_fenced()
    old_process.crash()  # Ends only its background syncs.
    cluster.checker.accept_data_loss([])
    for node in "ab":
        cluster.restart_node(node, image_index=0)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(create_locations("abc"), accept_data_loss=True))
    await cluster.save_turn_on("bc")
    await cluster.sync_process(old_process, "bcbc")
    payloads = get_payloads(old_process.store.get_entries(KEYS[0], 0))
    assert payloads == cluster.checker.decided, "the sync is refused"


@register_race("trust_unconfirmed_caught_up_epoch")
async def restore_abandoned_recovery_during_recovery(cluster):
    """The copy of c has caught up in a recovery that a rollback of all nodes has abandoned."""
    backups = {node: process.store.durable_image for node, process in cluster.processes.items()}
    cluster.syncs_in_background = True
    await _recover_all_shards(cluster, "abc")
    await cluster.wait_until_caught_up()
    abandoned_image = cluster.processes["c"].store.durable_image
    for node, backup in backups.items():
        cluster.crash_node(node)
        cluster.disk_images[node].append(backup)
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    await cluster._restart_all_nodes()
    cluster.syncs_in_background = False
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    await cluster.save_turn_on("ab")
    cluster.processes["e"].create_ballot(minimum_round=10**12)  # Stands for the clock.
    await _recover_all_shards(cluster, "abc")
    cluster.crash_node("c")
    cluster.disk_images["c"].append(abandoned_image)
    cluster.start_node("c")
    for node in "abc":
        await catch_up.exchange_maps(cluster.processes[node], "e")
    for node in "ab":
        await cluster.sync_node(node, "c")


@register_race("withhold_copy_only_in_memory")
async def restart_restored_survivor_that_has_only_the_map(cluster):
    await restore_survivor_after_interrupted_recovery(cluster)
    cluster.syncs_in_background = False
    with cluster.hold_messages(Register, "ade"):
        cluster.restart_node("a", _find_backup_index(cluster))
        await catch_up.exchange_maps(cluster.processes["a"], "e")
        cluster.restart_node("a")
    await cluster.sync_node("d", "a")


@register_race("merge_diverged_log", "vote_with_diverged_log")
async def restore_snapshot_of_abandoned_history(cluster):
    """All snapshots are of the same processes, and return to the same directories."""

    def restore_snapshot(node, image):
        cluster.crash_node(node)
        cluster.disk_images[node].append(image)
        cluster.start_node(node)

    common_images = {node: cluster.processes[node].store.durable_image for node in "abc"}
    for index in range(2):
        with cluster.restrict_votes("ab"):
            await (proposer := cluster.create_proposer()).read()
            await proposer.append(index, b"abandoned")
    abandoned_image = cluster.processes["a"].store.durable_image
    for node, image in common_images.items():
        restore_snapshot(node, image)
    cluster.checker = KeyChecker(KEYS[0], cluster.network)
    for node in "abcabc":
        await cluster.sync_node(node, "abc".replace(node, ""))
    await cluster.save_turn_on("bc")
    restore_snapshot("a", abandoned_image)
    for node in "abcabc":
        await cluster.sync_node(node, "abc".replace(node, ""))
    await cluster.assert_available()
    cluster.restart_node("a", image_index=0)


async def _restore_copy_after_loss_of_all_replicas(cluster, is_finished):
    """The copy of a has a tombstone, and higher fences of b and c."""
    await cluster.create_proposer().delete()
    for node in "bcbc":
        cluster.restart_node(node)
        await cluster.sync_node(node, "abc".replace(node, ""))
    backup_index = len(cluster.disk_images["a"])
    cluster.checker.accept_data_loss([])
    for node in "abc":
        cluster.restart_node(node, image_index=0)
    cluster.syncs_in_background = True
    await cluster.wait_until_caught_up()
    goal = RebalanceGoal(create_locations("abc"), accept_data_loss=True)
    await cluster.advance_map(goal._replace(recover_all_shards=True))
    if is_finished:
        await cluster.rebalance_shards(goal)
    await cluster.wait_until_caught_up()
    await cluster.save_turn_on("abc")
    cluster.syncs_in_background = False
    cluster.restart_node("a", backup_index)
    await catch_up.exchange_maps(cluster.processes["a"], "e")
    if not is_finished:
        cluster.restart_node("a")
    await cluster.sync_node("a", "bcbc")
    for node in "bc":
        await cluster.sync_node(node, "a")
    assert not cluster.processes["b"].replica.is_fenced, "the node's only process is fenced"
    await cluster.assert_available()


@register_race(
    "recover_only_blocked_shards", "keep_fences_from_before_recovery", violation="is fenced"
)
async def restore_copy_after_recovery_of_all_shards(cluster):
    await _restore_copy_after_loss_of_all_replicas(cluster, is_finished=True)


@register_race()
async def restore_copy_after_interrupted_recovery_of_all_shards(cluster):
    await _restore_copy_after_loss_of_all_replicas(cluster, is_finished=False)


@register_race()
async def recover_all_shards_beside_failed_disk(cluster):
    cluster.processes["c"].store.disk_state = DiskState.FAILED
    goal = RebalanceGoal(create_locations("abc"), accept_data_loss=True, recover_all_shards=True)
    status = await advance_shard_map(cluster.processes["e"], goal)
    assert (status.is_complete, status.waiting_for) == (False, ["c"])
    await cluster.assert_available()


@register_race("ignore_log_behind_map", violation="no refusal")
async def restore_log_of_the_map_to_an_earlier_version(cluster):
    """Only e keeps the last map. The log of the map first ends early, and then is empty."""
    for step_count in (1, 0):
        for _ in range(step_count):
            await cluster.advance_map()
        images = {node: cluster.processes[node].store.durable_image for node in "abcd"}
        goal = RebalanceGoal(create_locations("abc"))
        await cluster.advance_map(goal if step_count else REPLACE_C)
        for node, image in images.items():
            cluster.crash_node(node)
            cluster.disk_images[node].append(image)
            cluster.start_node(node)
        cluster.syncs_in_background = True
        await cluster.wait_until_caught_up()
        with pytest.raises(UsageError, match="accept-data-loss"):
            await cluster.advance_map(goal)
            raise AssertionError("no refusal names the missing map")
        await cluster.rebalance_shards(goal._replace(accept_data_loss=True))


@register_race("recover_without_clock")
async def recover_twice_from_the_same_backups(cluster):
    """A ballot's round stands for the clock. The copy of a is from between the recoveries."""
    backups = {node: process.store.durable_image for node, process in cluster.processes.items()}
    goal, copies = RebalanceGoal(create_locations("abc"), accept_data_loss=True), []
    for time_s, turn_count in ((1_000_000, 2), (1_000_060, 1)):
        for node, image in backups.items():
            cluster.crash_node(node)
            cluster.disk_images[node].append(image)
        await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
        cluster.checker.accept_data_loss([])
        await cluster._restart_all_nodes()
        cluster.processes["e"].create_ballot(minimum_round=time_s * 10**6)
        await cluster.advance_map(goal._replace(recover_all_shards=True))
        await cluster.rebalance_shards(goal)
        for _ in range(turn_count):
            await cluster.save_turn_on("ab")
        copies.append(cluster.processes["a"].store.durable_image)
    cluster.crash_node("a")
    cluster.disk_images["a"].append(copies[0])


@register_race("keep_fences_of_former_replica", violation="never finished")
async def add_lost_node_whose_peers_were_wiped(cluster):
    for node in "bcbcbc":
        cluster.restart_node(node)
        await cluster.sync_node(node, "abc".replace(node, ""))
    cluster.crash_node("a")
    for node in "bc":
        cluster.restart_node(node, image_index=0)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(lost="a", accept_data_loss=True))
    goal = cluster.create_goal(retiring="de")
    await cluster.advance_map(goal)
    cluster.start_node("a")
    await cluster.rebalance_shards(goal)


@register_race("recover_without_catch_up")
async def accept_data_loss_that_loses_nothing(cluster):
    await _save_turn_on_newcomer(cluster)
    cluster.crash_node("a")
    cluster.restart_node("d")
    goal = RebalanceGoal(create_locations("bcd"), lost={"a"}, accept_data_loss=True)
    for _ in range(2):
        await cluster.advance_map(goal)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(goal)
    await cluster.assert_available()


@register_race("recover_without_learner", violation="saved turn|stale read")
async def accept_data_loss_beside_learner(cluster):
    """Only the learner d survives with the turn, and the goal would put the shard on c, e and f."""
    await cluster.save_turn_on("ab")
    await cluster.copy_to_learner()
    for node in "ab":
        cluster.crash_node(node)
    cluster.nodes.append("f")
    cluster.disk_images["f"] = cluster.disk_images["e"][:1]
    for node in "cdef":
        cluster.restart_node(node)
    goal = cluster.create_goal("d", lost="ab", accept_data_loss=True)
    await cluster.advance_map(goal)
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(goal)
    await cluster.assert_available()


async def _recover_without_proposers(cluster):
    """Lose b and c. The existing proposers of e miss the recovery, as behind a partition."""
    cluster.restart_node("e")
    for node in "bc":
        cluster.crash_node(node)
    cluster.checker.accept_data_loss([cluster.processes["a"].store.durable_image])
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(lost="bc", accept_data_loss=True))
    await cluster.assert_available()


@register_race("keep_history_after_recovery", violation="lost turn")
async def append_to_history_from_before_data_loss(cluster):
    home = cluster.create_proposer()
    with cluster.restrict_votes("bc"):
        await cluster.checker.run_append(home)
    (lost_payload,) = cluster.checker.decided
    await _recover_without_proposers(cluster)
    for _ in range(2):
        with suppress(UnavailableError):
            await cluster.checker.run_append(home)
    assert lost_payload not in cluster.checker.decided, "the lost turn is back"
    assert cluster.checker.decided, "the lost turn blocks the home"


@register_race("vote_across_recovery_epochs")
async def use_ballot_from_before_data_loss(cluster):
    home = cluster.create_proposer()
    cluster.processes["e"].create_ballot(minimum_round=1000)
    with cluster.restrict_votes("bc"):
        await cluster.checker.run_take_over(home, "e")
    await _recover_without_proposers(cluster)
    await cluster.save_turn_on("ade")
    with suppress(UnavailableError):
        await cluster.checker.run_append(home)


@register_race("forget_accept_order", violation="reader preempted")
async def read_after_takeover(cluster):
    await cluster.save_turn_on("abc")
    await cluster.scheduler.sleep(REQUEST_TIME_MS)
    await cluster.checker.run_take_over(cluster.create_proposer("d"), "d")
    cluster.network.request_counts.clear()
    await cluster.checker.run_read(cluster.create_proposer("a"))
    assert cluster.network.request_counts.keys() == {"Read"}, "a reader preempted the home"


@register_race("record_copied_accept")
async def prepare_after_copied_accept(cluster):
    """A duplicate of the promised prepare reaches b after catch-up has copied the older accept."""
    old_home, new_home = cluster.create_proposer("d"), cluster.create_proposer()
    await cluster.checker.run_take_over(old_home, "d")
    with cluster.restrict_votes("a"):
        append = cluster.scheduler.spawn_task(cluster.checker.run_append(old_home))
        await cluster.scheduler.sleep(REQUEST_TIME_MS)
        append.cancel()
    requests = []
    cluster.network.response_callbacks.append(lambda _, request, __: requests.append(request))
    with cluster.restrict_votes("bc"):
        await cluster.checker.run_take_over(new_home, "e")
    prepare = requests[-1]
    await cluster.sync_node("b", "a")
    await cluster.processes["e"].call("b", prepare)
    with cluster.restrict_votes("ab"):
        await cluster.checker.run_read(cluster.create_proposer("a"))
    await cluster.checker.run_append(new_home)


@register_race("use_only_stored_map", violation="unavailable")
async def propose_at_retired_failed_disk(cluster):
    await retire_failed_disk(cluster)
    cluster.crash_node("a")
    await cluster.assert_available(node="c")


@register_race("refuse_all_writes_when_full", "save_new_turns_in_reserve", violation="unavailable")
async def fill_two_disks_during_append(cluster):
    home = cluster.create_proposer()
    await cluster.checker.run_take_over(home, "e")
    for node in "bc":
        cluster.processes[node].store.disk_state = DiskState.FULL
    with suppress(UnavailableError):
        await cluster.checker.run_append(home)
    assert not cluster.checker.decided, "new turns are not unavailable"
    with cluster.restrict_votes("ab"):
        await cluster.assert_available()
    assert len(cluster.checker.decided) == 1
    await cluster.checker.run_delete(home)


@register_race("always_read_from_all_members", violation="unavailable")
async def accept_turn_that_fits_on_one_disk(cluster):
    home = cluster.create_proposer()
    await cluster.checker.run_take_over(home, "e")
    for node in "bc":
        cluster.processes[node].store.disk_state = DiskState.NO_PAYLOAD_SPACE
    with suppress(UnavailableError):
        await cluster.checker.run_append(home)
    process = cluster.processes["e"]
    broadcast = process.broadcast

    async def receive_vote_of_a_first(requests, _is_sufficient):
        return sorted(await broadcast(requests, lambda _: False), key=lambda vote: vote.node)

    process.broadcast = receive_vote_of_a_first
    await cluster.assert_available()
    await cluster.checker.run_delete(home)


@register_race("skip_holder_only_beside_full_vote", violation="unavailable")
async def accept_turn_that_exceeds_two_nearly_full_disks(cluster):
    """Small writes fit, so no vote has `is_full`."""
    with patch.object(MemoryStore, "is_full", False):
        await accept_turn_that_fits_on_one_disk(cluster)


@register_race("vote_on_missing_keys", "catch_up_needs_space", violation="saved turn|unavailable")
async def restore_old_disk_without_space(cluster):
    await cluster.save_turn_on("ac")
    cluster.restart_node("c", image_index=0)
    replica = cluster.processes["c"].replica
    replica.store.disk_state = DiskState.NO_PAYLOAD_SPACE
    await cluster.sync_node("c", "abab")
    same_shard_key = next(key for key in map(str, count()) if get_shard(key) == get_shard(KEYS[0]))
    with cluster.restrict_votes("bc"):
        await cluster.assert_available(KeyChecker(same_shard_key, cluster.network))
    assert replica.catching_up, "a replica that lacks a saved turn has caught up"
    replica.store.disk_state = DiskState.HEALTHY
    await cluster.sync_node("c", "aa")
    assert not replica.catching_up


@register_race(
    "vote_on_overflowed_keys", "abstain_on_shard_after_overflow", violation="saved turn|unavailable"
)
async def restore_old_disk_with_too_many_missing_keys(cluster):
    with patch.object(catch_up, "MAX_MISSING_HEADS_PER_SHARD", 0):
        await restore_old_disk_without_space(cluster)


@register_race("recover_without_partial_voters", violation="never finished")
async def lose_only_holder_of_missing_key(cluster):
    home = cluster.create_proposer()
    await cluster.checker.run_take_over(home, "e")
    with cluster.hold_messages(Accept, "bc"), suppress(UnavailableError):
        await cluster.checker.run_append(home)
    cluster.restart_node("c")
    store = cluster.processes["c"].store
    store.disk_state = DiskState.NO_PAYLOAD_SPACE
    await cluster.sync_node("c", "abab")
    cluster.crash_node("a")
    store.disk_state = DiskState.HEALTHY
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(lost="a", accept_data_loss=True))


@register_race("seal_with_missing_keys")
async def fill_disk_of_newcomer(cluster):
    await cluster.enter_transitional_epoch("ac")
    cluster.processes["d"].store.disk_state = DiskState.NO_PAYLOAD_SPACE
    await cluster.sync_node("d", "ab")


@register_race("abort_sync_on_full_disk", violation="deleted text")
async def miss_deletion_on_full_disk(cluster):
    """The pass reaches the first key, whose turn does not fit, before the deleted one."""
    deleted = cluster.checkers[1]
    with cluster.restrict_votes("ac"):
        await deleted.run_append(cluster.create_proposer(key=deleted.key))
    store = cluster.processes["c"].store
    store.disk_state = DiskState.NO_PAYLOAD_SPACE
    await cluster.save_turn_on("ab")
    with cluster.restrict_votes("ab"):
        await deleted.run_delete(cluster.create_proposer(key=deleted.key))
    with patch.object(catch_up, "SHARDS_PER_REQUEST", 1):
        await cluster.sync_node("c", "a")
    assert not store.get_entries(deleted.key, 0), "deleted text remains"


@register_race("purge_only_at_voters", violation="deleted text")
async def delete_during_catch_up_and_copy(cluster):
    await cluster.save_turn_on("ac")
    await cluster.copy_to_learner()
    cluster.restart_node("c")
    await cluster.checker.run_delete(cluster.create_proposer())
    await cluster.scheduler.sleep(REQUEST_TIME_MS)
    for process in cluster.processes.values():
        assert not process.store.get_entries(KEYS[0], 0), "deleted text remains"
