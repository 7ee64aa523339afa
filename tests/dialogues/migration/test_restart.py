"""Recovered caches after a restart, and the drain of dialogues that have a cache but no view."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest

from stickymoe.dialogues.balancing.committed_load import ACTIVE_WINDOW_S
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.dialogues.migration.drain import ADOPT, AdoptRequest
from stickymoe.engine.interface import EngineLoad
from stickymoe.errors import BusyError
from tests.support.fake_engine import FakeEngine
from tests.support.waiting import wait_until

FIRST_TURN_TOKENS = 19


@pytest.fixture(autouse=True)
def shorten_retry_interval(timeouts):
    timeouts.dialogues.drain_retry_interval_s = 0.02


async def restart_node(cluster, node):
    await node.stop()
    await node.start(node.engine.caches)
    await cluster.wait_until_converged()


async def drain_node(node):
    """Return the count of moved dialogues."""
    drainer = node.dialogues.drainer
    drainer.set_draining(True)
    await wait_until(lambda: drainer.get_status().remaining_dialogues == 0)
    return drainer.get_status().moved_dialogues


async def save_old_turn(node, dialogue_id, idle_s, monkeypatch):
    with monkeypatch.context() as patch:
        create_timestamp = AsyncMock(side_effect=lambda: time.time() - idle_s)
        patch.setattr(node.dialogues.clock, "create_timestamp", create_timestamp)
        await node.put_turn(dialogue_id, 0)


async def assert_moved_with_cache(source, dialogue_id):
    turn = await source.put_turn(dialogue_id, 1)
    assert turn.home != source.site and turn.usage.cached_tokens >= FIRST_TURN_TOKENS


async def test_restart_restores_idle_times_and_the_committed_load(cluster, monkeypatch):
    home = cluster.nodes[0]
    await home.put_turn("active", 0)
    await save_old_turn(home, "ended", 2 * ACTIVE_WINDOW_S, monkeypatch)
    await restart_node(cluster, home)
    await wait_until(lambda: len(home.caches.idle_times_s) == 2)
    assert home.caches.idle_times_s["alice/active"] < ACTIVE_WINDOW_S
    assert home.caches.idle_times_s["alice/ended"] >= 2 * ACTIVE_WINDOW_S
    assert home.dialogues.balancer.committed_load.dialogue_count == 1


async def test_restart_drops_the_caches_of_moved_and_deleted_dialogues(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.capacity.selection.select_standby_nodes", lambda *_: [])
    home, entry, _ = cluster.nodes
    for dialogue_id in ("kept", "moved", "deleted"):
        await home.put_turn(dialogue_id, 0)
    await home.stop()
    await entry.put_turn("moved", 1)
    await entry.client.delete_dialogue("deleted")
    await restart_node(cluster, home)
    await wait_until(lambda: list(home.engine.caches) == ["alice/kept"])


async def test_recovered_caches_are_kept_until_the_log_has_a_quorum(cluster):
    home, *others = cluster.nodes
    await home.put_turn("d", 0)
    for node in cluster.nodes:
        await node.stop()
    await home.start(home.engine.caches)
    await asyncio.sleep(1)
    assert home.dialogues.drainer.get_status().remaining_dialogues == 1
    await asyncio.gather(*(node.start() for node in others))
    await wait_until(lambda: home.dialogues.balancer.committed_load.dialogue_count == 1)


async def test_a_recovered_standby_copy_is_kept_but_not_drained(cluster):
    home, *others = cluster.nodes
    await home.put_turn("d", 0, message="x" * MAX_REBUILD_TOKENS)
    await wait_until(lambda: any(node.engine.caches for node in others))
    (standby,) = [node for node in others if node.engine.caches]
    await restart_node(cluster, standby)
    await wait_until(lambda: standby.caches.standby_keys)
    assert await drain_node(standby) == 0
    assert standby.engine.caches
    assert (await standby.put_turn("d", 1)).home == home.site


async def test_drain_after_a_restart_moves_every_cache_with_its_idle_time(cluster, monkeypatch):
    source, *others = cluster.nodes
    await source.put_turn("active", 0)
    await save_old_turn(source, "ended", 2 * ACTIVE_WINDOW_S, monkeypatch)
    await restart_node(cluster, source)
    assert await drain_node(source) == 2
    idle_times_s = others[0].caches.idle_times_s | others[1].caches.idle_times_s
    assert idle_times_s["alice/ended"] >= 2 * ACTIVE_WINDOW_S
    assert sum(node.dialogues.balancer.committed_load.dialogue_count for node in others) == 1
    for dialogue_id in ("active", "ended"):
        await assert_moved_with_cache(source, dialogue_id)


async def test_a_draining_node_serves_a_cache_that_has_no_view(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.state.VIEW_OVERHEAD_BYTES", 1 << 40)
    source = cluster.nodes[0]
    await source.put_turn("d", 0)
    assert not source.dialogues.home.is_home_of("alice/d")
    source.dialogues.balancer.set_draining(True)
    assert (await source.put_turn("d", 1)).home == source.site
    assert await drain_node(source) == 1


async def test_drain_does_not_move_a_dialogue_that_is_homed_elsewhere(cluster):
    source, new_home, other = cluster.nodes
    await source.put_turn("d", 0)
    await new_home.log.open_dialogue("alice/d").take_over()
    assert await drain_node(source) == 0
    assert not any(node.engine.caches for node in cluster.nodes)
    assert (await other.put_turn("d", 1)).home == new_home.site


@pytest.mark.parametrize(("failure_count", "recomputed_count"), [(2, 0), (3, 1)])
async def test_drain_repeats_a_failed_copy_and_then_recomputes(
    cluster, monkeypatch, failure_count, recomputed_count
):
    source = cluster.nodes[0]
    await source.put_turn("d", 0)
    send_cache, failures = source.copier.send_cache, iter([True] * failure_count)

    async def send_after_failures(peer, key):
        return not next(failures, False) and await send_cache(peer, key)

    monkeypatch.setattr(source.copier, "send_cache", send_after_failures)
    assert await drain_node(source) == 1
    assert cluster.count_generations() == 1 + recomputed_count
    await assert_moved_with_cache(source, "d")


async def test_drain_ends_although_no_target_has_room_for_a_cache(cluster, monkeypatch):
    source = cluster.nodes[0]
    await source.put_turn("d", 0)

    async def fail_copy(_peer, _key):
        return False

    monkeypatch.setattr(source.copier, "send_cache", fail_copy)
    cluster.configure_engines(refusal=BusyError("full"))
    assert await drain_node(source) == 1
    cluster.configure_engines(refusal=None)
    assert (await source.put_turn("d", 1)).home != source.site


async def test_a_draining_node_adopts_no_dialogue(cluster):
    source, target, _ = cluster.nodes
    await source.put_turn("d", 0)
    assert await drain_node(target) == 0
    request = AdoptRequest("alice/d", recomputes_cache=False)
    with pytest.raises(BusyError, match="draining"):
        await source.transport.call_stream(target.config.name, ADOPT, request, lambda _item: None)
    assert (await target.put_turn("d", 1)).home == source.site


async def test_drain_fills_the_node_with_the_least_committed_load(cluster):
    source, loaded, empty = cluster.nodes
    for number in range(10):
        await source.put_turn(f"d{number}", 0)
    loaded.dialogues.balancer.committed_load.record("long", 10**6)
    await wait_until(lambda: loaded.dialogues.balancer.report.committed_tokens_per_core)
    await cluster.wait_until_converged()
    assert await drain_node(source) == len(empty.engine.caches) == 10


async def test_a_restarted_node_reports_its_saturation_within_seconds(cluster, monkeypatch):
    node = cluster.nodes[0]
    load = EngineLoad(0.6, 0, 0.0, is_overloaded=False, decode_utilization=0.6)
    await node.stop()
    monkeypatch.setattr(FakeEngine, "get_load", lambda _engine: load)
    await restart_node(cluster, node)
    assert node.dialogues.balancer.report.mean_saturation == pytest.approx(0.6 / 0.8)
