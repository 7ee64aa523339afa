"""Scripted schedules with duplicate processes, operator commands and full disks.

Nodes a, b and c are the replicas, d replaces c, and e runs the clients and the coordinator.
"""

from contextlib import ExitStack, contextmanager, suppress
from itertools import count
from unittest.mock import patch

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import catch_up
from stickymoe.turn_log.core.catch_up import sync_from_peer
from stickymoe.turn_log.core.mark_exchange import exchange_maps, exchange_marks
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
from tests.support.log_stores import get_shard
from tests.turn_log.simulation.checker import KeyChecker
from tests.turn_log.simulation.cluster import SimulatedCluster, create_locations, ignore_marks
from tests.turn_log.simulation.memory_store import DiskState, MemoryStore
from tests.turn_log.simulation.process import CALL_TIMEOUT_MS

KEYS = ("key", "other key")
REQUEST_TIME_MS = 8
REPLACE_C = RebalanceGoal(create_locations("abd"), retiring={"c"})

# By race and replica count: the violation that it shows, and the mutations that cause it.
MEMBERSHIP_RACES = {}


def register_race(*mutations, violation="saved turn", replica_counts=(3,)):
    def register_function(race):
        MEMBERSHIP_RACES.update({(race, count): (violation, mutations) for count in replica_counts})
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
            await self.restart_all_nodes()
            self.syncs_in_background = False
            await self.scheduler.sleep(CALL_TIMEOUT_MS)
            await script(self)
            await self.restart_all_nodes()
            await self.assert_available()

        self.run_scenario(run_and_read())

    async def restart_all_nodes(self):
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
        await self.wait_for_surveys()
        for peer in peers:
            with suppress(UnavailableError):
                await sync_from_peer(process, peer)
            self.checker.check_voters()

    async def exchange_maps(self, node, peer):
        await self.wait_for_surveys()
        await exchange_maps(self.processes[node], peer)

    def take_snapshots(self, nodes):
        return {node: self.processes[node].store.durable_image for node in nodes}

    def restore_images(self, images):
        for node in images:
            self.crash_node(node)
        for node, image in images.items():
            self.disk_images[node].append(image)
            self.start_node(node)

    async def sync_all_nodes(self, nodes):
        for node in nodes * 3:
            await self.sync_node(node, nodes.replace(node, ""))

    async def start_delayed_sync(self, node, peer, message_type, destination):
        """Return a coroutine function that delivers the withheld message and ends the sync."""
        await self.wait_for_surveys()
        await self.exchange_maps(node, peer)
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


@register_race("keep_cached_fences", violation="stale read")
async def confirm_ballot_at_replaced_process(cluster):
    home = cluster.create_proposer("d")
    await cluster.checker.run_take_over(home, "d")
    await cluster.checker.run_append(home)
    await cluster.scheduler.sleep(REQUEST_TIME_MS)
    await cluster.replace_process("a", "bc")
    await cluster.save_turn_on("ac")
    cluster.network.old_routes = {("d", "a")}
    with cluster.restrict_votes("ab"), suppress(UnavailableError):
        await cluster.checker.run_take_over(home, "d")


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
    with ignore_marks():
        await cluster.sync_process(first_process, "c")
        await finish_sync()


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
    await cluster.wipe_and_sync("a", "bc")
    await cluster.sync_node("a", "d")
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


@register_race()
async def fail_disk_at_end_of_first_catch_up(cluster):
    await cluster.save_turn_on("ab")
    cluster.restart_node("a", image_index=0)
    await cluster.sync_node("a", "cc")
    finish_sync = await cluster.start_delayed_sync("a", "b", ListHeads, "b")
    cluster.processes["a"].store.disk_state = DiskState.FAILED
    await finish_sync()
    assert cluster.processes["a"].replica.catching_up, "a voter's directory is not established"


@register_race("distrust_file_of_learner", violation="never finished")
async def wipe_member_while_newcomer_restarts(cluster):
    await cluster.enter_transitional_epoch("ac")
    cluster.restart_node("d")
    cluster.restart_node("a", image_index=0)


@register_race()
async def promote_learner_and_lose_outgoing_member(cluster):
    """Only a process that recognizes itself in the map can vote without c."""
    await cluster.enter_transitional_epoch("ab")
    cluster.crash_node("c")
    await cluster.sync_node("d", "ab")
    with cluster.restrict_votes("ad"):
        await cluster.assert_available()
    cluster.restart_node("a", image_index=0)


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
    await exchange_marks(cluster.processes["b"], "cd")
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
    await cluster.exchange_maps("d", "b")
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
