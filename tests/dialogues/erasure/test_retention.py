"""`retention_days`: idle dialogues are deleted, and no others."""

import asyncio
import math
import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from stickymoe.errors import NotFoundError, UnavailableError
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.service import SECONDS_PER_DAY, DialogueLog, TurnLog
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until

RETENTION_S = 1000


async def sweep_logs(cluster):
    for node in cluster.nodes:
        await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)


async def expire_turns_before(cluster, cutoff_s):
    for node in cluster.nodes:
        node.dialogues.clock.fetch_confirmed_time = AsyncMock(return_value=cutoff_s + RETENTION_S)
    await sweep_logs(cluster)


async def test_idle_dialogue_and_its_cache_are_deleted_in_the_background(tmp_path):
    assert create_topology().retention_days is None
    topology = create_topology(retention_days=1 / 86_400)
    async with run_dialogue_cluster(tmp_path, topology) as cluster:
        node = cluster.nodes[0]
        await node.log.open_dialogue("alice/#record").append(0, b"not a turn")
        await node.put_turn("d", 0)
        await wait_until(lambda: not any(node.engine.caches for node in cluster.nodes))
        with pytest.raises(NotFoundError):
            await node.client.get_dialogue("d")
        with pytest.raises(NotFoundError):
            await node.put_turn("d", 0)


async def test_age_is_that_of_the_last_turn(cluster):
    node = cluster.nodes[0]
    await asyncio.gather(*(node.put_turn(f"d{number}", 0) for number in range(70)))
    cutoff_s = time.time()
    await node.put_turn("d0", 1)
    await expire_turns_before(cluster, cutoff_s)
    assert sum(node.dialogues.retention.expired_count for node in cluster.nodes) == 69
    await verify_history(node, "d0", 2)


async def test_id_without_a_saved_turn_is_deleted_after_tombstone_days(cluster):
    log = cluster.nodes[0].log
    names = "promised", "revoked", "retried", "saved", "#record"
    views = {name: log.open_dialogue(f"alice/{name}") for name in names}
    for view in views.values():
        await view.take_over()
    await views["revoked"].revoke("label")
    await views["saved"].revoke("label")
    cutoff_s = time.time()
    await cluster.nodes[1].log.open_dialogue("alice/retried").take_over()
    await cluster.nodes[0].put_turn("saved", 0)

    async def list_deleted_names(time_s):
        for node in cluster.nodes:
            node.dialogues.clock.fetch_confirmed_time = AsyncMock(return_value=time_s)
            await node.dialogues.retention.delete_idle_dialogues(lifetime_s)
        await asyncio.gather(*(view.read() for view in views.values()))
        return [name for name, view in views.items() if view.is_deleted]

    lifetime_s = create_topology().tombstone_days * SECONDS_PER_DAY
    assert await list_deleted_names(cutoff_s + lifetime_s / 2) == []
    assert await list_deleted_names(cutoff_s + lifetime_s) == ["promised", "revoked"]


async def test_revocation_outlasts_a_shorter_retention(cluster):
    await (view := cluster.nodes[0].log.open_dialogue("alice/revoked")).revoke("label")

    await expire_turns_before(cluster, time.time())

    await view.read()
    assert view.revoked_labels == ["label"]


async def test_turn_saved_after_the_idle_check_keeps_the_dialogue(cluster, monkeypatch):
    node, delete_if_length = cluster.nodes[1], DialogueLog.delete_if_length

    async def save_turn_first(view, length):
        await node.put_turn("d", 1)
        return await delete_if_length(view, length)

    monkeypatch.setattr(DialogueLog, "delete_if_length", save_turn_first)
    await node.put_turn("d", 0)
    await expire_turns_before(cluster, time.time())
    await node.put_turn("d", 2)
    await verify_history(node, "d", 3)


async def test_running_turn_of_an_expired_dialogue_never_completes(cluster):
    node = cluster.nodes[0]
    await node.put_turn("d", 0)
    cluster.configure_engines(token_limit=5)
    running = node.put_turn("d", 1)
    await running.wait_for_tokens(5)
    await expire_turns_before(cluster, time.time())
    cluster.configure_engines(token_limit=math.inf)
    with pytest.raises(NotFoundError):
        await running


async def test_a_sweep_completes_an_interrupted_deletion(cluster, monkeypatch):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(Proposer, "_try_purge", AsyncMock(side_effect=UnavailableError("crash")))
        await entry.log.open_dialogue("alice/d").delete()
    await sweep_logs(cluster)
    await wait_until(lambda: not home.engine.caches)


@pytest.mark.parametrize("error_s", [-100 * RETENTION_S, 100 * RETENTION_S])
@pytest.mark.parametrize("is_home_wrong", [True, False])
async def test_one_wrong_clock_neither_shortens_nor_extends_retention(
    cluster, error_s, is_home_wrong
):
    home = cluster.nodes[0]
    wrong_node = home if is_home_wrong else cluster.nodes[1]

    def set_elapsed_time(elapsed_s):
        for node in cluster.nodes:
            node.clock_offset_s = elapsed_s + error_s * (node is wrong_node)

    set_elapsed_time(0)
    await home.dialogues.clock.fetch_confirmed_time()
    assert (await home.put_turn("d", 0)).home == home.site
    set_elapsed_time(0.9 * RETENTION_S)
    await sweep_logs(cluster)
    await verify_history(home, "d", 1)
    set_elapsed_time(1.1 * RETENTION_S)
    await sweep_logs(cluster)
    with pytest.raises(NotFoundError):
        await home.client.get_dialogue("d")


async def test_a_slow_home_that_reaches_only_one_site_uses_the_later_clock(cluster):
    home, peer, lost = cluster.nodes
    await lost.stop()
    home.dialogues.clock._samples_by_site.clear()
    home.clock_offset_s = -100 * RETENTION_S
    assert (await home.put_turn("d", 0)).home == home.site
    home.clock_offset_s = 0
    await peer.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    await verify_history(home, "d", 1)


@pytest.mark.parametrize("silent_index", [1, 2])
async def test_a_turn_does_not_wait_for_a_second_clock_sample(cluster, silent_index):
    home, silent_site = cluster.nodes[0], cluster.nodes[silent_index].site
    sample_peer = home.dialogues.clock._sample_peer

    async def sample_unless_silent(site, *arguments):
        return await (asyncio.Future() if site == silent_site else sample_peer(site, *arguments))

    home.dialogues.clock._sample_peer = sample_unless_silent
    async with asyncio.timeout(30):
        assert (await home.put_turn("d", 0)).home == home.site


async def test_a_pause_of_both_clocks_during_a_turn_does_not_shorten_retention(cluster):
    home = cluster.nodes[0]
    clock, pause_s = home.dialogues.clock, 2 * RETENTION_S
    await clock.fetch_confirmed_time()
    clock._sample_peers = asyncio.Future  # No background sample follows the pause.
    cluster.configure_engines(token_limit=5)
    running = home.put_turn("d", 0)
    await running.wait_for_tokens(5)
    for node in cluster.nodes[1:]:
        node.clock_offset_s = pause_s
    cluster.configure_engines(token_limit=math.inf)
    assert (await running).home == home.site
    for node in cluster.nodes[1:]:
        await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    await verify_history(home, "d", 1)


async def restart_with_retention(cluster, retention_periods_s):
    for node, retention_s in zip(cluster.nodes, retention_periods_s, strict=True):
        await node.stop()
        topology = replace(
            node.config.topology, retention_days=retention_s and retention_s / 86_400
        )
        node.config = replace(node.config, topology=topology)
    await asyncio.gather(*(node.start() for node in cluster.nodes))
    await cluster.wait_until_converged()


@pytest.mark.parametrize("other_periods_s", [(None, None), (9000, 9000), (RETENTION_S, None)])
async def test_the_longest_retention_of_the_replicas_applies(cluster, other_periods_s):
    stale = cluster.nodes[0]
    await stale.put_turn("d", 0)
    await restart_with_retention(cluster, (RETENTION_S, *other_periods_s))
    for node in cluster.nodes:
        node.clock_offset_s = 2 * RETENTION_S
    await stale.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    await verify_history(stale, "d", 1)


async def test_retention_continues_while_one_replica_is_down(cluster):
    node, _, lost = cluster.nodes
    await restart_with_retention(cluster, [RETENTION_S] * 3)
    await lost.stop()
    await node.put_turn("d", 0)
    await node.dialogues.retention.delete_idle_dialogues(-1)
    assert node.dialogues.retention.expired_count == 1


async def test_a_fenced_process_expires_nothing(cluster, monkeypatch):
    fenced, peer, lost = cluster.nodes
    await lost.stop()
    await fenced.put_turn("d", 0)
    monkeypatch.setattr(TurnLog, "is_fenced", property(lambda log: log is fenced.log))
    await fenced.dialogues.retention.delete_idle_dialogues(-1)
    await verify_history(peer, "d", 1)


async def test_one_fast_clock_deletes_nothing(cluster):
    node = cluster.nodes[0]
    await node.put_turn("d", 0)
    node.clock_offset_s = 100 * RETENTION_S
    await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    await verify_history(node, "d", 1)
    node.set_isolated(True)
    with pytest.raises(UnavailableError):
        await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)


async def test_a_sweep_does_not_wait_for_one_deletion_at_a_time(cluster, monkeypatch):
    node, delete_if_length = cluster.nodes[0], DialogueLog.delete_if_length
    barrier = asyncio.Barrier(8)

    async def delete_together(view, length):
        await barrier.wait()
        return await delete_if_length(view, length)

    await asyncio.gather(*(node.put_turn(f"d{number}", 0) for number in range(barrier.parties)))
    monkeypatch.setattr(DialogueLog, "delete_if_length", delete_together)
    async with asyncio.timeout(30):
        await node.dialogues.retention.delete_idle_dialogues(-1)
    assert node.dialogues.retention.expired_count == barrier.parties


async def test_the_replicas_share_the_expired_dialogues(cluster):
    await asyncio.gather(*(cluster.nodes[0].put_turn(f"d{number}", 0) for number in range(30)))
    for node in cluster.nodes:
        async with asyncio.timeout(60):
            while len([key async for key, _ in node.log.scan_last_payloads()]) < 30:
                await asyncio.sleep(0.05)
    for node in cluster.nodes:
        await node.dialogues.retention.delete_idle_dialogues(-1, rank_delay_s=RETENTION_S)
    counts = [node.dialogues.retention.expired_count for node in cluster.nodes]
    assert sum(counts) == 30 and min(counts) > 0


async def test_a_sweep_does_not_read_purged_dialogues(cluster, monkeypatch):
    node, scanned_keys = cluster.nodes[0], []
    list_last_entries = node.log._worker.list_last_entries

    async def record_page(after_id):
        page = await list_last_entries(after_id)
        scanned_keys.extend(key for _, key, _ in page)
        return page

    await cluster.nodes[2].stop()  # The purge's quorum then includes `node`.
    await node.client.delete_dialogue("d")
    monkeypatch.setattr(node.log._worker, "list_last_entries", record_page)
    await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    assert "alice/d" not in scanned_keys
