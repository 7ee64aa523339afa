"""Scripted schedules in which a tombstone expires and its key is used again.

Nodes a, b and c, or also f and g, are the replicas. d and e run the clients and the coordinator.
"""

from contextlib import suppress
from functools import partial, wraps

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.expiry import advance_period
from stickymoe.turn_log.core.messages import ExchangeMaps, GetReport, Purge
from stickymoe.turn_log.core.reconfiguration import RebalanceGoal
from stickymoe.turn_log.core.shard_map import SHARD_MAP_KEY
from tests.turn_log.simulation import membership_races
from tests.turn_log.simulation.checker import get_payloads
from tests.turn_log.simulation.cluster import create_locations, ignore_marks
from tests.turn_log.simulation.expiry_schedule import use_reused_key_checkers
from tests.turn_log.simulation.membership_races import KEYS, REQUEST_TIME_MS

register_for_all_counts = partial(membership_races.register_race, replica_counts=[3, 5])


def register_race(*mutations, violation="saved turn"):
    """The race also gets the members, and a quorum of them that excludes a."""

    def register_function(race):
        @wraps(race)
        async def run_race(cluster):
            use_reused_key_checkers(cluster)
            cluster.checker = cluster.checkers[0]
            members = "abcfg"[: cluster.network.replica_count]
            await race(cluster, members, members[len(members) // 2 :])

        return register_for_all_counts(*mutations, violation=violation)(run_race)

    return register_function


async def end_period(cluster):
    """Expire the tombstones of all earlier periods. Returns whether the period has ended."""
    process = cluster.processes["e"]
    return await advance_period(process, process.read_clock_us() / 1e6, lifetime_s=0)


async def delete_key(cluster, node="e"):
    await cluster.checker.run_delete(proposer := cluster.create_proposer(node))
    await cluster.scheduler.sleep(REQUEST_TIME_MS)
    return proposer


async def expire_key(cluster, members):
    await cluster.sync_all_nodes(members)
    assert await end_period(cluster) and await end_period(cluster)


async def read_payloads(cluster):
    """A recovery starts a history that the checker does not follow."""
    await (proposer := cluster.create_proposer()).read()
    return get_payloads(proposer.entries)


@register_race("vote_across_periods", violation="saved turn|deleted without")
async def deliver_purge_after_reuse(cluster, members, _quorum):
    await cluster.save_turn_on(members)
    with cluster.hold_messages(Purge, "a") as deliveries:
        await delete_key(cluster)
    await expire_key(cluster, members)
    await cluster.save_turn_on(members)
    deliveries[0]()
    await cluster.sync_all_nodes(members)


@register_race("keep_history_after_expiry", violation="a deleted turn has returned")
async def resume_home_that_missed_the_deletion(cluster, members, _quorum):
    home = cluster.create_proposer("d")
    await cluster.checker.run_take_over(home, "d")
    await cluster.checker.run_append(home)
    await delete_key(cluster)
    await expire_key(cluster, members)
    await cluster.exchange_maps("d", "a")
    with suppress(UnavailableError):
        await cluster.checker.run_append(home)


@register_race("date_tombstone_by_its_reader", violation="saved turn|deleted without")
async def read_old_tombstone_before_reuse(cluster, members, _quorum):
    await delete_key(cluster)
    assert await end_period(cluster)
    await cluster.checker.run_read(reader := cluster.create_proposer())
    assert await end_period(cluster)
    await cluster.save_turn_on(members)
    await cluster.checker.run_read(reader)


@register_race("change_period_within_attempt", violation="saved turn|deleted without")
async def pause_reader_between_read_and_purge(cluster, members, _quorum):
    await delete_key(cluster)
    assert await end_period(cluster)
    await cluster.exchange_maps("d", "a")
    reader = cluster.create_proposer("d")
    try_purge = reader._try_purge

    async def reuse_key_and_purge():
        assert await end_period(cluster)
        await cluster.save_turn_on(members)
        await cluster.exchange_maps("d", "a")
        return await try_purge()

    reader._try_purge = reuse_key_and_purge
    await cluster.checker.run_read(reader)


@register_race("expire_unequal_tombstones", violation="a valid file is stale")
async def end_period_while_a_replica_lacks_the_tombstone(cluster, members, _quorum):
    await cluster.save_turn_on(members)
    with cluster.restrict_votes(members[:-1]):
        await delete_key(cluster)
    assert await end_period(cluster)
    await end_period(cluster)
    await cluster.sync_all_nodes(members)
    assert not cluster.network.request_counts["quarantines"], "a valid file is stale"
    assert await end_period(cluster)
    await cluster.save_turn_on(members)


@register_race("trust_tombstones_of_replaced_process", violation="a valid file is stale")
async def report_tombstones_from_a_replaced_process(cluster, members, quorum):
    await cluster.save_turn_on(members)
    with cluster.hold_messages(Purge, quorum), suppress(UnavailableError):
        await delete_key(cluster)  # Only a minority stores the tombstone.
    holders = cluster.take_snapshots(members[: len(members) // 2])
    assert await end_period(cluster)
    await cluster.replace_process("a", quorum)
    for node in members[1:]:
        cluster.processes[node].store.put_head(KEYS[0], holders["a"].get_head(KEYS[0]))
    cluster.network.old_routes = {("e", "a")}
    await end_period(cluster)
    cluster.network.old_routes = set()
    await cluster.sync_all_nodes(members)
    assert not cluster.network.request_counts["quarantines"], "a valid file is stale"


@register_race("keep_later_tombstone", violation="the tombstone never expires")
async def repeat_purge_in_a_later_period(cluster, members, quorum):
    with cluster.restrict_votes(quorum):
        await delete_key(cluster)
    assert await end_period(cluster)
    await delete_key(cluster)
    await cluster.sync_all_nodes(members)
    assert await end_period(cluster), "the tombstone never expires"
    await cluster.save_turn_on(members)


@register_race("trust_file_that_missed_an_expiry", violation="a deleted turn has returned")
async def restore_disk_from_before_the_deletion(cluster, members, quorum):
    await cluster.save_turn_on(members)
    await cluster.sync_all_nodes(members)
    snapshots = cluster.take_snapshots("a")
    await delete_key(cluster)
    await expire_key(cluster, members)
    with ignore_marks():
        cluster.restore_images(snapshots)
        await cluster.sync_all_nodes(members)
    await cluster.assert_available()
    await cluster.save_turn_on(quorum)


async def _replace_node_and_expire_key(cluster, members):
    await cluster.save_turn_on(members)
    cluster.crash_node("a")
    others, cluster.syncs_in_background = members[1:] + "d", True
    await cluster.rebalance_shards(RebalanceGoal(create_locations(others), lost={"a"}))
    await delete_key(cluster)
    await expire_key(cluster, others)


@register_race()
async def return_after_replacement_and_expiry(cluster, members, _quorum):
    await _replace_node_and_expire_key(cluster, members)
    cluster.start_node("a")
    await cluster.rebalance_shards(RebalanceGoal(create_locations(members), retiring={"d"}))
    await cluster.wait_until_caught_up()
    assert await read_payloads(cluster) == []
    assert not cluster.network.request_counts["quarantines"]


async def _recover_and_read(cluster, members):
    cluster.checkers.clear()
    cluster.network.response_callbacks.clear()
    try:
        await cluster.run_recovery(lost="e", accept_conflicts=True, accept_data_loss=True)
    except UnavailableError as error:
        raise AssertionError(f"no saved turn can be read: {error}") from None
    cluster.syncs_in_background = True
    await cluster.wait_until_caught_up()
    proposer = cluster.create_proposer(members[0])
    await proposer.read()
    cluster.checker = _NoChecker()
    return get_payloads(proposer.entries)


class _NoChecker:
    key = KEYS[0]

    async def run_read(self, proposer):
        await proposer.read()


@register_race("recover_expired_tombstones")
async def recover_with_a_file_from_before_the_expiry(cluster, members, quorum):
    await delete_key(cluster)
    assert await end_period(cluster)
    with cluster.hold_messages(ExchangeMaps, members[: len(members) // 2]):
        assert await end_period(cluster)
        await cluster.save_turn_on(quorum)
    expected = cluster.checker.decided
    cluster.crash_node(quorum[0])
    cluster.restart_node(quorum[0], image_index=0)
    assert await _recover_and_read(cluster, members) == expected, "a saved turn is lost"


@register_race("recover_file_that_missed_an_expiry", violation="a deleted turn has returned")
async def recover_with_a_file_from_before_the_deletion(cluster, members, _quorum):
    await cluster.save_turn_on(members)
    await cluster.sync_all_nodes(members)
    snapshots = cluster.take_snapshots("a")
    await delete_key(cluster)
    await expire_key(cluster, members)
    cluster.restore_images(snapshots)
    assert await _recover_and_read(cluster, members) == [], "a deleted turn has returned"


@register_race("recover_file_that_missed_an_expiry", violation="a deleted turn has returned")
async def recover_before_a_replaced_node_has_erased_its_copy(cluster, members, _quorum):
    await _replace_node_and_expire_key(cluster, members)
    cluster.syncs_in_background = False
    cluster.start_node("a")
    await cluster.exchange_maps("a", "b")
    assert await _recover_and_read(cluster, members) == [], "a deleted turn has returned"


@register_race("keep_finished_map_logs", violation="an old map is stored")
async def coordinate_from_a_deleted_map_log(cluster, members, _quorum):
    with cluster.hold_messages(GetReport, "d"), cluster.hold_messages(ExchangeMaps, "d"):
        for _ in range(10):
            assert await end_period(cluster)
    assert not cluster.processes["b"].store.get_entries(SHARD_MAP_KEY, 0), "an old map is stored"
    coordinator, expected = cluster.processes["d"], cluster.processes["e"].shard_map
    assert coordinator.shard_map.version == 0
    assert await advance_period(coordinator, coordinator.read_clock_us() / 1e6, 0)
    assert coordinator.shard_map.period == expected.period + 1
