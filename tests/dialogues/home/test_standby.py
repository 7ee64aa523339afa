"""Standby copies of long caches."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from stickymoe.capacity.selection import select_standby_nodes
from stickymoe.dialogues.home.standby import MAX_REBUILD_TOKENS
from stickymoe.dialogues.messages import Redirect, TurnCall
from stickymoe.model.chat_input import ChatInput
from stickymoe.schema import Message
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import MODEL, FakeCopier, verify_history
from tests.support.waiting import wait_until

KEY = "alice/a"


async def start_long_dialogue(cluster):
    """Return the home, the standby node and the remaining node."""
    home, *others = cluster.nodes
    await home.put_turn("a", 0, message="x" * MAX_REBUILD_TOKENS)
    await wait_until(lambda: any(KEY in node.engine.caches for node in others))
    return home, *sorted(others, key=lambda node: KEY not in node.engine.caches)


async def test_a_new_home_restores_the_cache_from_the_standby_node(cluster):
    home, standby, other = await start_long_dialogue(cluster)
    standby.forecast.meets_slo = False
    await cluster.wait_until_converged()
    await home.stop()
    event = await standby.put_turn("a", 1)
    assert event.home == other.site and event.usage.cached_tokens > MAX_REBUILD_TOKENS
    await verify_history(other, "a", 2)


async def test_a_turn_goes_to_a_standby_copy_that_is_slow_to_fetch(cluster, monkeypatch):
    home, standby, other = await start_long_dialogue(cluster)
    monkeypatch.setattr("stickymoe.dialogues.home.standby.MAX_FETCH_S", 0)
    monkeypatch.setattr(other.dialogues.balancer, "select_home", lambda *_: other.config.name)
    await home.stop()
    event = await other.put_turn("a", 1)
    assert event.home == standby.site and event.usage.cached_tokens > MAX_REBUILD_TOKENS
    assert not other.engine.requests


async def test_a_copy_lags_less_if_its_missing_tokens_are_slow_to_compute(cluster, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.cache_copies.PREFILL_MACS_PER_S", 1e9)
    home, standby, _ = await start_long_dialogue(cluster)
    await home.put_turn("a", 1, message="x" * 1000)
    await wait_until(lambda: standby.caches.count_tokens(KEY) > MAX_REBUILD_TOKENS + 1000)


async def test_a_copy_is_extended_only_when_its_missing_tokens_are_costly(cluster):
    home, standby, other = await start_long_dialogue(cluster)
    copied_count = len(standby.engine.caches[KEY])
    await home.put_turn("a", 1, message="x" * 1000)
    await home.put_turn("short", 0, message="x" * 1000)
    await home.put_turn("short", 1)
    assert len(standby.engine.caches[KEY]) == copied_count
    await home.put_turn("a", 2, message="x" * 3500)
    await wait_until(lambda: len(standby.engine.caches[KEY]) > copied_count + 4000)
    assert list(standby.engine.caches) == [KEY] and not other.engine.caches


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_a_copy_outlives_a_home_that_is_lost_while_extending_it(
    cluster, monkeypatch, is_deleted
):
    home, standby, other = await start_long_dialogue(cluster)
    copied_token_ids, copy_tasks = standby.engine.caches[KEY], []

    async def copy_forever(*_arguments, **_options):
        copy_tasks.append(asyncio.current_task())
        await asyncio.Future()

    with monkeypatch.context() as patch:
        patch.setattr(FakeCopier, "send_cache", copy_forever)
        await home.put_turn("a", 1, message="x" * 4500)
        await wait_until(lambda: copy_tasks)
    if is_deleted:
        await other.client.delete_dialogue("a")
        standby.engine.caches[KEY] = copied_token_ids
    await home.stop()
    if is_deleted:
        await wait_until(lambda: not standby.engine.caches)
    else:
        assert (await other.put_turn("a", 2)).usage.cached_tokens > MAX_REBUILD_TOKENS


async def test_deletion_purges_the_copy_even_if_it_arrives_after_the_purge(cluster):
    home, standby, other = await start_long_dialogue(cluster)
    await other.client.delete_dialogue("a")
    await wait_until(lambda: not standby.engine.caches and not home.engine.caches)
    home.engine.caches[KEY] = [1, 2, 3]
    assert await home.copier.send_cache(standby.config.name, KEY, is_standby=True)
    await wait_until(lambda: not standby.engine.caches)


def test_standby_nodes_are_at_different_sites_and_follow_cores():
    small, large, diskless = create_topology(3).sites
    large, diskless = replace(large, cores_per_node=6), replace(diskless, kv_disk_mib=0)
    sites = {"small-0": small, "small-1": small, "large-0": large, "diskless-0": diskless}
    selections = [select_standby_nodes(str(index), sites) for index in range(2000)]
    assert all({sites[node] for node in nodes} == {small, large} for nodes in selections)
    assert 1400 < Counter(nodes[0] for nodes in selections)["large-0"] < 1600
    assert select_standby_nodes("key", {"diskless-0": diskless}) == []


@pytest.mark.parametrize("condition_name", ["is_available", "accepts_copies"])
async def test_a_copy_waits_until_its_target_is_usable(cluster, monkeypatch, condition_name):
    home = cluster.get_node((await cluster.nodes[0].put_turn("a", 0)).home)
    with monkeypatch.context() as patch:
        patch.setattr(
            home.dialogues.balancer, condition_name, lambda node, *_: node == home.config.name
        )
        await home.put_turn("a", 1, message="x" * MAX_REBUILD_TOKENS)
    await wait_until(lambda: sum(KEY in node.engine.caches for node in cluster.nodes) == 2)


async def test_a_lost_copy_is_replaced_after_the_next_turn(cluster):
    home, standby, _ = await start_long_dialogue(cluster)
    standby.engine.drop_cache(KEY)
    await home.put_turn("a", 1)
    await wait_until(lambda: KEY in standby.engine.caches)


async def test_a_home_that_has_lost_its_cache_restores_it(cluster):
    home, *_ = await start_long_dialogue(cluster)
    home.engine.drop_cache(KEY)
    event = await home.put_turn("a", 1)
    assert event.home == home.site and event.usage.cached_tokens > MAX_REBUILD_TOKENS


async def test_a_turn_that_the_standby_node_redirects_keeps_its_copy(cluster):
    home, standby, _ = await start_long_dialogue(cluster)
    call = TurnCall(KEY, 1, ChatInput((Message("user", "hello"),)), is_streamed=False)
    assert await standby.dialogues.home.run_turn(call, None) == Redirect(home.config.name)
    assert KEY in standby.engine.caches


async def test_a_stopping_home_provides_its_cache_before_its_report_arrives(cluster, monkeypatch):
    home = cluster.get_node((await cluster.nodes[0].put_turn("a", 0, message="x" * 300)).home)
    monkeypatch.setattr(home.dialogues.balancer, "set_draining", lambda _is_draining: None)
    await home.dialogues.home.finish_running_turns(0)
    event = await home.put_turn("a", 1)
    assert event.home != home.site and event.usage.cached_tokens > 0


async def test_a_first_turn_that_changes_its_home_reports_no_cached_tokens(cluster):
    old_home, new_home, _ = cluster.nodes
    await old_home.log.open_dialogue(KEY).take_over()
    old_home.engine.caches[KEY] = MODEL.tokenizer.encode_prompt("hello", None, True).tolist()
    call = TurnCall(KEY, 0, ChatInput((Message("user", "hello"),)), is_streamed=False)
    saved = await new_home.dialogues.home.run_turn(call.exclude_node(old_home.config.name), None)
    assert saved.complete.usage.cached_tokens == 0
