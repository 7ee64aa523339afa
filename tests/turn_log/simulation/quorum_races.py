"""Scripted schedules with five replicas: a, b, c, f and g. d replaces c, and e runs the clients."""

from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError, UsageError
from stickymoe.turn_log.core.fences import Generation
from stickymoe.turn_log.core.messages import ExchangeMaps
from stickymoe.turn_log.core.reconfiguration import RebalanceGoal, decide_shard_map, read_shard_map
from stickymoe.turn_log.core.shard_planner import _StepPlanner
from tests.support.log_stores import get_shard
from tests.turn_log.simulation import membership_races
from tests.turn_log.simulation.cluster import create_locations
from tests.turn_log.simulation.memory_store import EMPTY_IMAGE, DiskState

REPLACE_C = RebalanceGoal(create_locations("abdfg"), retiring={"c"})

register_race = partial(membership_races.register_race, replica_counts=[5])


def order_votes(process, nodes):
    """Let `process` wait for all votes, and see them in the order of `nodes`."""
    broadcast = process.broadcast

    async def broadcast_in_order(requests, _is_sufficient):
        votes = await broadcast(requests, lambda _: False)
        return sorted(votes, key=lambda vote: nodes.index(vote.node))

    process.broadcast = broadcast_in_order


@register_race("catch_up_from_all_sources", violation="unavailable")
async def restart_each_node_during_outage(cluster):
    await cluster.save_turn_on("abc")
    cluster.crash_node("c")
    for node in "abfg":
        cluster.restart_node(node)
        await cluster.sync_node(node, "abcfg".replace(node, ""))
        await cluster.assert_available()


@register_race("count_abstaining_sources", "catch_up_from_too_few_voters")
async def restore_two_nodes_in_place(cluster):
    snapshots = cluster.take_snapshots("ab")
    await cluster.save_turn_on("abc")
    cluster.restore_images(snapshots)
    await cluster.sync_node("a", "bfgbfg")


@register_race("merge_each_source_once", violation="unavailable")
async def lose_last_source_after_merge_of_starting_node(cluster):
    for node in "ab":
        cluster.restart_node(node)
    await cluster.sync_node("a", "bcf")
    await cluster.sync_node("b", "cfg")
    cluster.crash_node("g")
    await cluster.sync_node("a", "bcf")
    with cluster.restrict_votes("acf"):
        await cluster.assert_available()


@register_race("compare_fences_with_first_vote_only", violation="stale read")
async def clone_two_nodes_beside_their_old_processes(cluster):
    """The clones register only at each other, f and g, so c knows of neither."""
    for node in "ab":
        cluster.detach_process(node)
        cluster.start_node(node)
        await cluster.sync_node(node, "cfg" if node == "a" else "afg")
    await cluster.save_turn_on("abg")
    cluster.network.old_routes = {("e", "a"), ("e", "b")}
    order_votes(cluster.processes["e"], "cbfag")
    for voters in ("abc", "bcf"):
        with cluster.restrict_votes(voters), suppress(UnavailableError):
            await cluster.checker.run_read(cluster.create_proposer())


async def _enter_transitional_epoch(cluster, saving_nodes):
    await cluster.advance_map(REPLACE_C)
    await cluster.sync_node("d", "abf")
    await cluster.save_turn_on(saving_nodes)
    await cluster.advance_map(REPLACE_C)


@register_race()
async def wipe_two_members_before_seal(cluster):
    await _enter_transitional_epoch(cluster, "abc")
    for node in "ab":
        cluster.restart_node(node, image_index=0)
    await cluster.sync_node("d", "fg")
    await cluster.sync_node("a", "dfgbdfgb")


@register_race("finish_with_one_seal_less")
async def wipe_two_sealed_members(cluster):
    with cluster.hold_messages(ExchangeMaps, "d"):
        await _enter_transitional_epoch(cluster, "abc")
        for node in "ab":
            await cluster.sync_node(node, "fg")
        await cluster.advance_map(REPLACE_C)
    for node in "ab":
        cluster.restart_node(node, image_index=0)
    await cluster.sync_node("d", "f")
    await cluster.sync_node("a", "dfgdfg")


@register_race()
async def replace_two_lost_nodes_with_a_restart(cluster):
    await cluster.save_turn_on("abc")
    cluster.crash_node("a")
    cluster.restart_node("f")
    await cluster.sync_node("f", "bcg")
    cluster.crash_node("b")
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(lost="ab"))
    await cluster.assert_available()


@register_race("skip_only_one_holder", violation="unavailable")
async def accept_turn_that_fits_on_two_disks(cluster):
    home = cluster.create_proposer()
    await cluster.checker.run_take_over(home, "e")
    for node in "cfg":
        cluster.processes[node].store.disk_state = DiskState.NO_PAYLOAD_SPACE
    with suppress(UnavailableError):
        await cluster.checker.run_append(home)
    order_votes(cluster.processes["e"], "abcfg")
    await cluster.assert_available()
    await cluster.checker.run_delete(home)


def _create_healing_goal(cluster, lost):
    return cluster.create_goal(lost=lost)._replace(is_healing=True)


@register_race()
async def lose_two_nodes_heal_and_lose_two_more(cluster):
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal())
    members = cluster.processes["e"].shard_map.get_members(cluster.checker.key)
    nodes = sorted(set(cluster.nodes) - {"e", "g"}, key=lambda node: node not in members)
    await cluster.save_turn_on(sorted(members, key=lambda node: node not in nodes[:3])[:3])
    for node in nodes[:2]:
        cluster.crash_node(node)
    await cluster.rebalance_shards(_create_healing_goal(cluster, nodes[:2]))
    await cluster.wait_until_caught_up()
    for node in nodes[2:4]:
        cluster.crash_node(node)
    await cluster.assert_available()


@register_race("heal_onto_any_node", violation="a retired node holds a shard")
async def heal_after_a_retirement(cluster):
    cluster.syncs_in_background = True
    await cluster.rebalance_shards(cluster.create_goal(retiring="a"))
    cluster.crash_node("b")
    await cluster.rebalance_shards(_create_healing_goal(cluster, "b"))
    assert "a" not in cluster.processes["g"].shard_map.locations, "a retired node holds a shard"


@membership_races.register_race(
    "heal_only_if_every_shard_has_a_quorum", violation="is not healed", replica_counts=[3, 5]
)
async def heal_beside_a_shard_without_a_quorum(cluster):
    """The key's shard gets d and e, which fail together with one of the map's own members."""
    replica_count, coordinator = cluster.network.replica_count, cluster.processes["a"]
    shard, cluster.syncs_in_background = get_shard(cluster.checker.key), True
    await cluster.save_turn_on("abcfg")
    cluster.nodes.append(spare := "h")
    cluster.disk_images[spare] = [EMPTY_IMAGE]
    cluster.start_node(spare)
    for old, new in zip("ab", "de"[: replica_count // 2], strict=False):
        current, proposer = await read_shard_map(coordinator)
        replicas = current.shards[shard]
        fences = replicas.fences | {new: Generation(current.version + 1)}
        shards = {
            **current.shards,
            shard: replace(replicas, learner=new, outgoing=old, fences=fences),
        }
        planned = current.create_successor(
            current.version + 1, cluster.create_goal().targets, shards
        )
        planned = replace(planned, target_nodes=tuple(cluster.nodes))
        await decide_shard_map(coordinator, proposer, current, planned)
        with patch.object(_StepPlanner, "_add_learner", lambda _planner, shards: shards):
            await cluster.rebalance_shards(cluster.create_goal())
    lost = "c" + "de"[: replica_count // 2]
    blocked_replicas = coordinator.shard_map.shards[shard]
    for node in lost:
        cluster.crash_node(node)
    with pytest.raises(UsageError, match="only copies"):
        await cluster.rebalance_shards(_create_healing_goal(cluster, lost))
    shards = dict(cluster.processes[spare].shard_map.shards)
    assert all("c" not in shards[item].holders for item in shards.keys() - {shard}), "is not healed"
    assert shards.get(shard) == blocked_replicas, "is not healed"
