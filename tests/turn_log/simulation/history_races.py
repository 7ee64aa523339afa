"""Scripted schedules with copied, restored and abandoned disks, recoveries, and moved addresses.

Most run with three replicas (a, b and c) and with five (also f and g).
"""

from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core import catch_up
from stickymoe.turn_log.core.disk_monitor import DiskMonitor
from stickymoe.turn_log.core.expiry import advance_period
from stickymoe.turn_log.core.mark_exchange import exchange_marks_with
from stickymoe.turn_log.core.messages import Accept, ExchangeMarks, Purge
from stickymoe.turn_log.core.quarantine import is_redundant
from stickymoe.turn_log.core.reconfiguration import RebalanceGoal
from tests.turn_log.simulation.checker import KeyChecker
from tests.turn_log.simulation.cluster import create_locations, ignore_marks
from tests.turn_log.simulation.membership_races import KEYS, REPLACE_C, register_race
from tests.turn_log.simulation.memory_store import DiskState
from tests.turn_log.simulation.process import CALL_TIMEOUT_MS

BOTH = (3, 5)
LOSS = "saved turn|stale read|deleted without a request"


def split_members(cluster):
    """Return all members, a quorum of them, and the others."""
    members = "abcfg"[: cluster.network.replica_count]
    size = len(members) // 2 + 1
    return members, members[:size], members[size:]


def move_directories(cluster, nodes):
    for node in nodes:
        cluster.crash_node(node)
        cluster.copy_directory(node)
        cluster.start_node(node)


def assert_waiting(cluster, nodes):
    assert all(cluster.processes[node].replica.needs_recovery for node in nodes), "no wait"


def return_old_process_disks(cluster, nodes):
    old_processes = cluster.network.old_processes
    cluster.restore_images({node: old_processes.pop(node).crash() for node in nodes})


async def catch_up_all_nodes(cluster):
    cluster.syncs_in_background = True
    await cluster.wait_until_caught_up()
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    cluster.syncs_in_background = False
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)


async def _replace_quorum(cluster, image_index):
    """The old processes reach only each other, and save a second turn."""
    members, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    for node in quorum:
        cluster.detach_process(node)
        cluster.copy_directory(node, image_index)
        cluster.start_node(node)
    cluster.network.old_routes = {("e", node) for node in quorum}
    await cluster.save_turn_on(quorum)
    cluster.network.heal_links()
    for restarted_node in members:
        cluster.restart_node(restarted_node)
        await cluster.sync_all_nodes(members)
    assert_waiting(cluster, members)
    return_old_process_disks(cluster, quorum)


@register_race("count_incomplete_disks", replica_counts=BOTH)
async def replace_quorum_on_empty_disks(cluster):
    await _replace_quorum(cluster, image_index=0)


@register_race("trust_copied_directory", replica_counts=BOTH)
async def replace_quorum_on_copies(cluster):
    await _replace_quorum(cluster, image_index=-1)


@register_race("wait_for_any_incomplete_disk", violation="never finished", replica_counts=BOTH)
async def move_minority_while_all_nodes_restart(cluster):
    _, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    move_directories(cluster, quorum[1:])


@register_race(replica_counts=BOTH)
async def recover_moved_cluster_without_flags(cluster):
    _, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    move_directories(cluster, cluster.nodes)
    await cluster.run_recovery()


async def _replace_quorum_with_former_directory(cluster, members, former_image):
    """The first of `members` returns to that image. The others of a quorum get empty disks."""
    moved, *wiped = quorum = members[: len(members) // 2 + 1]
    await cluster.save_turn_on(quorum)
    for node in quorum:
        cluster.detach_process(node)
    cluster.network.blocked_links = {(moved, node) for node in cluster.nodes if node not in quorum}
    cluster.network.blocked_links |= {link[::-1] for link in cluster.network.blocked_links}
    cluster.restore_images(dict.fromkeys(wiped, cluster.disk_images[moved][0]))
    for index in range(4):  # Each restart raises the generation in the former directory.
        cluster.restore_images({moved: cluster.disk_images[moved][-1] if index else former_image})
        await cluster.sync_node(moved, wiped)
        cluster.crash_node(moved)
    cluster.start_node(moved)
    for node in wiped * 2:
        await cluster.sync_node(node, members.replace(node, ""))
        assert cluster.processes[node].replica.catching_up, "no wait"
    cluster.network.heal_links()
    await cluster.sync_all_nodes(members)
    assert_waiting(cluster, wiped)
    return_old_process_disks(cluster, quorum)


@register_race(
    "ignore_later_marks",
    "merge_unverified_source",
    "vote_before_sources_store_mark",
    violation="saved turn|no wait",
    replica_counts=BOTH,
)
async def replace_quorum_on_former_and_empty_directories(cluster):
    members, _, _ = split_members(cluster)
    former_image = cluster.processes["a"].store.durable_image
    move_directories(cluster, "a")
    while not cluster.is_caught_up("a"):
        await cluster.sync_node("a", members[:0:-1])
    await _replace_quorum_with_former_directory(cluster, members, former_image)


@register_race()
async def replace_quorum_on_former_directory_of_learner(cluster):
    await cluster.copy_to_learner()
    former_image = cluster.processes["d"].store.durable_image
    move_directories(cluster, "d")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(REPLACE_C)
    await catch_up_all_nodes(cluster)
    await _replace_quorum_with_former_directory(cluster, "dab", former_image)


@register_race("omit_sequence", replica_counts=BOTH)
async def revert_quorum_to_snapshots_of_the_same_processes(cluster):
    """Only d, which holds no shard, has seen marks from after the turn."""
    members, quorum, _ = split_members(cluster)
    snapshots = cluster.take_snapshots(quorum)
    await cluster.save_turn_on(quorum)
    await cluster.sync_node("d", quorum)
    latest_images = cluster.take_snapshots(quorum)
    cluster.restore_images(snapshots)
    await cluster.sync_all_nodes(members)
    assert_waiting(cluster, quorum)
    with pytest.raises(UsageError, match="accept-data-loss"):
        await cluster.run_recovery()
    cluster.restore_images(latest_images)


@register_race("use_only_clock", violation="is stale", replica_counts=BOTH)
async def restart_with_earlier_clocks(cluster):
    members, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(quorum)
    for _ in range(2):
        cluster.restart_node("a")
        cluster.processes["a"].clock_lag_ms = 10**9
        await cluster.sync_all_nodes(members)
        assert not cluster.processes["a"].store.quarantined, "an intact disk is stale"


async def _abandon_history(cluster, write_history, restart_count=2):
    """Roll every node back after `write_history`, and save a turn. Returns the abandoned images."""
    members, _, _ = split_members(cluster)
    await cluster.save_turn_on(members)
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    backups, checker = cluster.take_snapshots(cluster.nodes), cluster.checker
    cluster.network.response_callbacks.clear()
    cluster.checker, cluster.checkers = KeyChecker(KEYS[1], cluster.network), []
    for _ in range(restart_count):  # The abandoned history has more starts than the present one.
        await cluster.restart_all_nodes()
    await write_history()
    await catch_up_all_nodes(cluster)
    abandoned_images = cluster.take_snapshots(cluster.nodes)
    for node in cluster.nodes:
        cluster.crash_node(node)
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    cluster.restore_images(backups)
    cluster.checker, cluster.checkers = checker, [checker]
    await catch_up_all_nodes(cluster)
    cluster.processes["e"].create_ballot(minimum_round=1000)  # Stands for the clock.
    await cluster.save_turn_on(members)
    return abandoned_images


def _delete_key(cluster):
    return lambda: cluster.create_proposer().delete()


@register_race(
    "omit_clock", "merge_stale_disk", violation=f"{LOSS}|never finished", replica_counts=BOTH
)
async def restore_abandoned_deletion(cluster):
    images = await _abandon_history(cluster, _delete_key(cluster))
    cluster.restore_images({"a": images["a"]})
    await catch_up_all_nodes(cluster)


@register_race(replica_counts=BOTH)
async def restore_abandoned_deletion_behind_partition(cluster):
    """a first reaches only b, whose disk is empty."""
    members, _, _ = split_members(cluster)
    images = await _abandon_history(cluster, _delete_key(cluster))
    cluster.network.blocked_links = {("a", node) for node in cluster.nodes if node != "b"}
    cluster.restore_images({"a": images["a"], "b": cluster.disk_images["b"][0]})
    await cluster.sync_node("b", "aa")
    cluster.network.heal_links()
    await cluster.sync_all_nodes(members)
    if len(members) == 3:
        await cluster.run_recovery(accept_data_loss=True, excluded_labels=["a"])


async def _abandon_turn(cluster):
    async def append_turn():
        await (proposer := cluster.create_proposer()).read()
        await proposer.append(1, b"abandoned")

    return await _abandon_history(cluster, append_turn)


async def _end_periods(cluster, count=2):
    await catch_up_all_nodes(cluster)
    await cluster.sync_all_nodes("".join(cluster.nodes))
    coordinator = cluster.processes["a"]
    for _ in range(count):
        time_s = max([coordinator.shard_map.timeline / 1e6, cluster.scheduler.now_ms]) + 1
        assert await advance_period(coordinator, time_s, lifetime_s=0)
    await catch_up_all_nodes(cluster)


def _is_expired_file_redundant(process):
    [image] = process.store.quarantined.values()
    assert image.shard_map.period < process.store.shard_map.first_period
    return is_redundant(process.replica, image.shard_map, KEYS[0], image.get_head(KEYS[0]))


@register_race(replica_counts=BOTH)
async def keep_abandoned_turn_in_quarantine(cluster):
    images = await _abandon_turn(cluster)
    cluster.restore_images({"a": images["a"]})
    await catch_up_all_nodes(cluster)
    process = cluster.processes["a"]
    [image] = process.store.quarantined.values()
    assert not is_redundant(process.replica, image.shard_map, KEYS[0], image.get_head(KEYS[0]))
    assert is_redundant(process.replica, image.shard_map, KEYS[0], process.store.get_head(KEYS[0]))
    await cluster.run_recovery(accept_conflicts=True)
    assert list(process.store.quarantined.values()) == [image]


@register_race("erase_quarantined_file_by_period", violation="an only copy", replica_counts=BOTH)
async def keep_file_from_before_a_recovery_after_an_expiry(cluster):
    await keep_abandoned_turn_in_quarantine(cluster)
    await _end_periods(cluster)
    assert not _is_expired_file_redundant(cluster.processes["a"]), "an only copy is lost"


register_only_copy_race = partial(register_race, violation="an only copy", replica_counts=BOTH)


@register_only_copy_race("ignore_cold_start")
async def keep_abandoned_turn_after_an_expiry(cluster):
    await _end_periods(cluster, 1)
    images = await _abandon_turn(cluster)
    cluster.restore_images({"a": images["a"]})
    await _end_periods(cluster)
    assert not _is_expired_file_redundant(cluster.processes["a"]), "an only copy is lost"


@register_only_copy_race("require_mark_request_for_cold_start")
async def keep_abandoned_turn_if_marks_precede_the_last_sync(cluster):
    """A process whose other shards have caught up needs no further exchange of marks."""

    def take_start_number(replica, time_us):
        if replica.monitor.start_number is None and not replica.monitor.describe_refusal():
            replica.monitor.take_start_number(time_us)

    async def mark_peer(process, peer):
        await cluster.wait_for_surveys()
        await process.run_on_replica(take_start_number, process.read_clock_us())
        for _ in range(3):
            await exchange_marks_with(process, peer)

    with patch.object(catch_up, "exchange_marks_with", mark_peer):
        await keep_abandoned_turn_after_an_expiry(cluster)


@register_only_copy_race("ignore_cold_start", "omit_cold_start_from_marks")
async def return_abandoned_turn_after_new_disks_and_an_expiry(cluster):
    """No file that saw the rollback remains."""
    await _end_periods(cluster, 1)
    images = await _abandon_turn(cluster)
    for node in split_members(cluster)[0]:
        cluster.restart_node(node, image_index=0)
        await catch_up_all_nodes(cluster)
    await _end_periods(cluster)
    cluster.restore_images({"a": images["a"]})
    await catch_up_all_nodes(cluster)
    assert not _is_expired_file_redundant(cluster.processes["a"]), "an only copy is lost"


@register_only_copy_race("delete_abandoned_file_in_recovery")
async def recover_with_an_abandoned_turn_after_an_expiry(cluster):
    await _end_periods(cluster, 1)
    images = await _abandon_turn(cluster)
    cluster.checkers.clear()
    cluster.network.response_callbacks.clear()
    await cluster.create_proposer().delete()
    await _end_periods(cluster)
    cluster.restore_images({"a": images["a"]})
    await catch_up_all_nodes(cluster)
    await cluster.run_recovery()
    assert cluster.processes["a"].store.quarantined, "an only copy is lost"
    cluster.checker = KeyChecker(KEYS[1], cluster.network)


@register_race("count_every_start_as_cold", violation="deleted text", replica_counts=BOTH)
async def erase_deleted_turn_after_rolling_restarts_and_an_expiry(cluster):
    members, _, _ = split_members(cluster)
    await cluster.save_turn_on(members)
    await _end_periods(cluster, 1)
    images = cluster.take_snapshots("a")
    cluster.network.response_callbacks.clear()
    cluster.checker, cluster.checkers = KeyChecker(KEYS[1], cluster.network), []
    await cluster.create_proposer().delete()
    for node in members:
        cluster.restart_node(node)
        await catch_up_all_nodes(cluster)
    await _end_periods(cluster)
    cluster.restore_images(images)
    await catch_up_all_nodes(cluster)
    assert _is_expired_file_redundant(cluster.processes["a"]), "deleted text stays"


@register_only_copy_race("ignore_cold_start_without_mark")
async def keep_abandoned_turn_after_a_rollback_to_the_first_images(cluster):
    """Restore the images that began the timeline, which have no marks, and then the later a."""
    await cluster.save_turn_on(split_members(cluster)[0])
    await catch_up_all_nodes(cluster)
    images = cluster.take_snapshots("a")
    cluster.network.response_callbacks.clear()
    cluster.checker, cluster.checkers = KeyChecker(KEYS[1], cluster.network), []
    for node in cluster.nodes:
        cluster.crash_node(node)
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)
    cluster.restore_images({node: cluster.disk_images[node][1] for node in cluster.nodes})
    await catch_up_all_nodes(cluster)
    cluster.restore_images(images)
    await _end_periods(cluster)
    assert not _is_expired_file_redundant(cluster.processes["a"]), "an only copy is lost"


async def _restore_abandoned_map(cluster, node, first_peer):
    """In the abandoned history, d and e have replaced b and c."""
    images = await _abandon_history(
        cluster, lambda: cluster.rebalance_shards(cluster.create_goal(retiring="bc"))
    )
    cluster.restore_images({first_peer: cluster.disk_images[first_peer][0]})
    cluster.restore_images({node: images[node]})
    await cluster.sync_node(node, first_peer * 2)
    await catch_up_all_nodes(cluster)
    assert not cluster.processes["b"].shard_map.version, "the abandoned map has spread"


@register_race("skip_survey", violation="has spread|saved turn|never finished", replica_counts=BOTH)
async def restore_abandoned_map_at_member(cluster):
    await _restore_abandoned_map(cluster, "a", first_peer="e")


@register_race(replica_counts=BOTH)
async def restore_abandoned_map_at_node_without_shards(cluster):
    await _restore_abandoned_map(cluster, "d", first_peer="e")


@register_race("merge_diverged_log", "vote_with_diverged_log")
async def restore_abandoned_turns_that_marks_miss(cluster):
    """As with clocks that were set back."""

    async def append_turns():
        await (proposer := cluster.create_proposer()).read()
        for index in (1, 2):
            await proposer.append(index, b"abandoned")

    images = await _abandon_history(cluster, append_turns, restart_count=0)
    with ignore_marks():
        cluster.restore_images({"a": images["a"]})
        await cluster.sync_all_nodes("abc")
    await cluster.assert_available()
    cluster.restart_node("a", image_index=0)


async def _lose_quorum(cluster):
    """Only a and the nodes without shards survive. The proposers of e miss the recovery."""
    members, _, _ = split_members(cluster)
    lost = members[1 : len(members) // 2 + 2]
    for node in lost:
        cluster.crash_node(node)
    survivors = cluster.take_snapshots(node for node in members if node not in lost)
    cluster.checker.accept_data_loss(survivors.values())
    await cluster.run_recovery(lost, accept_data_loss=True)
    await catch_up_all_nodes(cluster)
    await cluster.assert_available()


@register_race("ignore_later_timelines", violation="never finished", replica_counts=BOTH)
async def return_lost_nodes_after_recovery(cluster):
    members, _, _ = split_members(cluster)
    await cluster.save_turn_on(members)
    for _ in range(3):
        await cluster.save_turn_on(members[1 : len(members) // 2 + 2])
    await _lose_quorum(cluster)
    await cluster.save_turn_on(cluster.processes)
    assert len(cluster.checker.decided) == 2
    await cluster.restart_all_nodes()
    await cluster.rebalance_shards(cluster.create_goal(retiring="a"))


@register_race(replica_counts=BOTH)
async def restore_backups_from_before_recovery(cluster):
    members, quorum, _ = split_members(cluster)
    await cluster.save_turn_on(members)
    backups = cluster.take_snapshots(quorum)
    await cluster.run_recovery()
    await catch_up_all_nodes(cluster)
    members = "".join(cluster.processes["e"].shard_map.get_members(KEYS[0]))
    await cluster.save_turn_on(members)
    cluster.restore_images(backups)
    await cluster.sync_all_nodes(members)
    assert_waiting(cluster, quorum)
    await cluster.run_recovery(accept_data_loss=True)


@register_race("follow_later_timeline_of_one_site", violation="unavailable", replica_counts=BOTH)
async def restore_copy_of_abandoned_recovery(cluster):
    images = await _abandon_history(cluster, cluster.run_recovery)
    cluster.restore_images({"c": images["c"]})
    await cluster.sync_all_nodes(split_members(cluster)[0])
    await cluster.assert_available()
    cluster.restart_node("c", image_index=0)


@register_race("keep_history_after_recovery", violation="lost turn")
async def append_to_history_from_before_recovery(cluster):
    home = cluster.create_proposer()
    with cluster.restrict_votes("bc"):
        await cluster.checker.run_append(home)
    (lost_payload,) = cluster.checker.decided
    await _lose_quorum(cluster)
    for _ in range(2):
        with suppress(UnavailableError):
            await cluster.checker.run_append(home)
    assert lost_payload not in cluster.checker.decided, "the lost turn is back"
    assert cluster.checker.decided, "the lost turn blocks the home"


@register_race("vote_across_timelines", violation=LOSS)
async def purge_from_before_recovery(cluster):
    """The deletion was decided only on the lost disks."""
    await cluster.save_turn_on("abc")
    with (
        cluster.hold_messages(Accept, "a"),
        cluster.hold_messages(Purge, "abc") as deliveries,
        suppress(UnavailableError),
    ):
        await cluster.create_proposer().delete()
    await _lose_quorum(cluster)
    await cluster.save_turn_on("ade")
    for deliver in deliveries:
        deliver()
    await cluster.scheduler.sleep(CALL_TIMEOUT_MS)


@register_race("keep_old_copy_on_rejoining", violation="former copy")
async def rejoin_shard_before_its_erasure(cluster):
    await cluster.save_turn_on("abc")
    cluster.crash_node("c")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(RebalanceGoal(REPLACE_C.targets, lost={"c"}))
    await catch_up_all_nodes(cluster)
    await cluster.advance_map(RebalanceGoal(create_locations("abc"), retiring={"d"}))
    cluster.start_node("c")
    await cluster.exchange_maps("c", "e")
    assert not cluster.processes["c"].store.get_head(KEYS[0]).length, "a former copy remains"


@register_race("ignore_log_behind_map", violation="no refusal")
async def restore_log_of_the_map_to_an_earlier_version(cluster):
    """Only e keeps the last map, and it has seen no later marks."""
    images = cluster.take_snapshots("abcd")
    with patch.object(DiskMonitor, "advance_sequence"):
        await cluster.advance_map()
    cluster.restore_images(images)
    await catch_up_all_nodes(cluster)
    with pytest.raises(UsageError, match="stickymoe recover"):
        await cluster.advance_map(RebalanceGoal(create_locations("abc")))
        raise AssertionError("no refusal names the missing map")
    await cluster.run_recovery()


@register_race()
async def recover_newcomer_with_the_only_copy(cluster):
    await cluster.enter_transitional_epoch("abc")
    await cluster.sync_node("d", "ab")
    await cluster.save_turn_on("ad")
    cluster.crash_node("a")
    cluster.restart_node("d")
    await cluster.run_recovery(lost="a")


@register_race()
async def recover_learner_with_the_only_copy(cluster):
    await cluster.save_turn_on("ab")
    await cluster.copy_to_learner()
    for node in "ab":
        cluster.crash_node(node)
    await cluster.run_recovery(lost="ab", accept_data_loss=True)


@register_race()
async def recover_beside_partial_voter(cluster):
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
    await cluster.run_recovery(lost="a")


@register_race(
    "accept_process_at_any_address",
    "rejoin_after_one_route",
    violation="successor is fenced",
    replica_counts=BOTH,
)
async def start_old_process_beside_its_successor(cluster):
    members, _, _ = split_members(cluster)
    cluster.network.checks_addresses = True
    with cluster.hold_messages(ExchangeMarks, cluster.nodes):
        cluster.restart_node("a")
        await cluster.wait_for_surveys()
    old_process = await cluster.replace_process("a", members[1:])
    await cluster.sync_process(old_process, "bbb")
    cluster.network.old_routes = {("b", "a")}
    await cluster.sync_process(old_process, "bbb")
    await cluster.sync_node("a", "b")
    assert not cluster.processes["a"].replica.is_fenced, "the successor is fenced"
    assert old_process.replica.is_fenced


@register_race("never_rejoin", violation="never finished", replica_counts=BOTH)
async def route_address_to_old_process_and_back(cluster):
    members, quorum, _ = split_members(cluster)
    cluster.network.checks_addresses = True
    cluster.restart_node("a")
    old_process = await cluster.replace_process("a", members[1:])
    await cluster.save_turn_on(quorum)
    cluster.network.old_routes = {("b", "a")}
    cluster.restart_node("b")
    await cluster.sync_process(old_process, "bbb")
    await cluster.sync_node("a", "b")
    assert cluster.processes["a"].replica.is_fenced
    cluster.network.heal_links()
    await catch_up_all_nodes(cluster)
    await cluster.assert_available()


@register_race("never_rejoin", violation="never finished", replica_counts=BOTH)
async def fence_every_process(cluster):
    for node in split_members(cluster)[0]:
        cluster.processes[node].replica.is_fenced = True
    await catch_up_all_nodes(cluster)
