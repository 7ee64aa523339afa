"""Expected failures. Each reason names the journal entry that explains why it has no fix."""

from contextlib import suppress
from itertools import product

import pytest
from msgspec.structs import replace

from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core import shard_map
from stickymoe.turn_log.core.messages import HeadPage
from stickymoe.turn_log.core.records import PURGED_HEAD
from tests.turn_log.simulation.membership_races import (
    KEYS,
    SteppedCluster,
    restore_survivor_after_interrupted_recovery,
)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restart-during-outage.md"
)
def test_shard_is_available_after_a_restart_while_another_replica_is_down():
    async def restart_during_outage(cluster):
        await cluster.save_turn_on("abc")
        cluster.crash_node("c")
        cluster.restart_node("a")
        await cluster.sync_node("a", "bcbc")
        await cluster.assert_available()

    SteppedCluster().run_script(restart_during_outage)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/two-replaced-nodes.md")
def test_old_processes_of_two_replaced_nodes_save_no_second_turn():
    """The successors run on block-level clones, which keep the directories' identities."""

    async def replace_two_nodes(cluster):
        for node in "ab":
            cluster.detach_process(node)
            cluster.start_node(node)
        for node in "abab":
            await cluster.sync_node(node, "abc".replace(node, ""))
        await cluster.create_proposer().append(0, b"via the successors")
        cluster.network.old_routes = {("d", "a"), ("d", "b")}
        cluster.network.blocked_links = {("d", "c")}
        with suppress(UnavailableError):
            is_saved = await cluster.create_proposer("d").append(0, b"via the old")
            assert not is_saved, "one index has two saved turns"

    SteppedCluster().run_script(replace_two_nodes)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/slow-successor-is-fenced.md"
)
def test_old_process_that_regains_its_address_beside_a_restarted_peer_fences_no_successor():
    async def route_restarted_peer_to_old_process(cluster):
        cluster.network.checks_process_order = True
        cluster.restart_node("a")
        await cluster.scheduler.sleep(100)
        old_process = await cluster.replace_process("a", "bc")
        cluster.network.old_routes = {("b", "a")}
        cluster.restart_node("b")
        await cluster.sync_process(old_process, "b")
        await cluster.sync_node("a", "b")
        assert not cluster.processes["a"].replica.is_fenced

    SteppedCluster().run_script(route_restarted_peer_to_old_process)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/restore-in-place.md")
def test_two_nodes_that_are_restored_into_their_directories_wait():
    async def restore_two_nodes_in_place(cluster):
        snapshots = {node: cluster.processes[node].store.durable_image for node in "ab"}
        await cluster.save_turn_on("ab")
        for node, image in snapshots.items():
            cluster.crash_node(node)
            cluster.disk_images[node].append(image)
            cluster.start_node(node)
        for node in "abab":  # Asserts that every quorum has the turn.
            await cluster.sync_node(node, "abc".replace(node, ""))
        cluster.restart_node("a", image_index=len(cluster.disk_images["a"]) - 2)

    SteppedCluster().run_script(restore_two_nodes_in_place)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/copy-from-abandoned-history.md"
)
def test_abandoned_site_change_loses_no_turn_saved_after_a_rollback():
    async def restore_copy_with_later_map(cluster):
        backups = {node: process.store.durable_image for node, process in cluster.processes.items()}
        cluster.syncs_in_background = True
        await cluster.rebalance_shards(cluster.create_goal(retiring="bc"))
        cluster.syncs_in_background = False
        abandoned_index = len(cluster.disk_images["a"])
        for node, image in backups.items():
            cluster.crash_node(node)
            cluster.disk_images[node].append(image)
            cluster.start_node(node)
        for node in "abcde":
            await cluster.sync_node(node, "abc".replace(node, ""))
        await cluster.save_turn_on("bc")
        cluster.restart_node("a", abandoned_index)
        for node in "bc":
            await cluster.sync_node(node, "a")
            cluster.processes[node].replica.erase_moved_shards()
        assert any(process.store.get_head(KEYS[0]).length for process in cluster.processes.values())

    SteppedCluster().run_script(restore_copy_with_later_map)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/backup-predates-recovery.md"
)
def test_backup_in_an_upgraded_cluster_erases_no_turn_after_a_recovery_by_an_earlier_release():
    """Releases up to 29e2305 stored no `#` items among the fences, and recorded no merge."""

    async def upgrade_cluster_with_backup(cluster):
        backup = cluster.processes["a"].store.durable_image
        await restore_survivor_after_interrupted_recovery(cluster)
        for node in "ade":
            cluster.crash_node(node)
        cluster.disk_images["a"].append(backup._replace(logs={KEYS[0]: (PURGED_HEAD, [])}))
        for node in "ade":
            image = cluster.disk_images[node][-1]
            fences = {
                shard: {key: fence for key, fence in items.items() if not key.startswith("#")}
                for shard, items in image.fences.items()
            }
            cluster.disk_images[node].append(image._replace(fences=fences))

    SteppedCluster().run_script(upgrade_cluster_with_backup)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/paused-peer-fences-node.md"
)
def test_paused_peer_does_not_fence_a_node_that_restarts_with_a_lagging_wall_clock(monkeypatch):
    async def restart_with_lagging_wall_clock(cluster):
        cluster.network.checks_process_order = True
        await cluster.sync_node("b", "a")
        pause_ms = cluster.scheduler.now_ms + 1000
        cluster.restart_node("a")
        process = cluster.processes["a"]
        get_age = process.get_age
        monkeypatch.setattr(process, "get_age", lambda: replace(get_age(), start_time_s=-1))
        await cluster.scheduler.sleep(pause_ms)
        cluster.processes["b"].clock_lag_ms = pause_ms
        await cluster.sync_node("a", "b")
        assert not process.replica.is_fenced, "the node's only process is fenced"

    SteppedCluster().run_script(restart_with_lagging_wall_clock)


def test_catch_up_lists_few_heads_for_one_missing_turn(monkeypatch):
    old_key_count, get_key_hash = 2000, shard_map.xxh3_64_intdigest
    monkeypatch.setattr(
        shard_map, "xxh3_64_intdigest", lambda key: get_key_hash(key.rpartition(b":")[2])
    )

    async def miss_one_turn(cluster):
        for node, index in product("abc", range(old_key_count)):
            cluster.processes[node].store.put_head(f"{index}:{KEYS[0]}", PURGED_HEAD)
        await cluster.save_turn_on("ab")
        responses = []
        cluster.network.response_callbacks.append(lambda *call: responses.append(call[-1]))
        await cluster.sync_node("c", "a")
        head_count = sum(len(page.heads) for page in responses if isinstance(page, HeadPage))
        assert head_count < old_key_count / 2

    SteppedCluster().run_script(miss_one_turn)
