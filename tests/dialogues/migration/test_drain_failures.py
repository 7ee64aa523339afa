"""A drain ends, and its node survives, whatever its targets answer."""

import asyncio
import math
from collections import Counter

import pytest

from stickymoe.dialogues.home.cache_copies import CopyCosts
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.migration import drain
from stickymoe.errors import BusyError, ContextLengthExceededError, InvalidRequestError
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def prefer_recomputation(monkeypatch, timeouts):
    timeouts.dialogues.drain_retry_interval_s = 0.02
    monkeypatch.setattr(CopyCosts, "is_copy_faster", lambda *_: False)


async def assert_drain_moves_dialogue(cluster, source):
    """Return the next turn."""
    source.dialogues.drainer.set_draining(True)
    await wait_until(lambda: source.dialogues.drainer.get_status().moved_dialogues == 1)
    cluster.configure_engines(refusal=None)
    turn = await source.put_turn("d", 1)
    assert turn.home != source.site
    return turn


async def test_a_dialogue_over_the_context_limit_moves_without_its_cache(cluster):
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    cluster.configure_engines(refusal=ContextLengthExceededError("too long"))
    await assert_drain_moves_dialogue(cluster, source)


@pytest.mark.parametrize("error_type", [BusyError, InvalidRequestError])
async def test_a_recomputation_is_not_repeated_without_limit(cluster, timeouts, error_type):
    timeouts.dialogues.recompute_retry_s = 0.1
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    cluster.configure_engines(refusal=error_type("refused"))
    await assert_drain_moves_dialogue(cluster, source)


async def test_a_brief_refusal_does_not_lose_the_cache(cluster, monkeypatch):
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    submit, refusals = type(source.engine).submit, [BusyError("full") for _ in range(5)]

    def submit_after_refusals(*arguments):
        if refusals:
            raise refusals.pop()
        return submit(*arguments)

    monkeypatch.setattr(type(source.engine), "submit", submit_after_refusals)
    assert (await assert_drain_moves_dialogue(cluster, source)).usage.cached_tokens > 0


async def test_one_unreadable_dialogue_does_not_end_the_recovery_of_caches(cluster, monkeypatch):
    node, open_view = cluster.nodes[0], Home.open_view

    def open_unless_invalid(home, key):
        if key == "alice/invalid":
            raise InvalidRequestError("invalid")
        return open_view(home, key)

    monkeypatch.setattr(Home, "open_view", open_unless_invalid)
    await node.stop()
    await node.start({"alice/invalid": [1], "alice/unsaved": [1]})
    await wait_until(lambda: not node.engine.caches)


def start_drain_to_overloaded_targets(cluster, source, monkeypatch):
    async def fail_copy(_peer, _key):
        return False

    monkeypatch.setattr(CopyCosts, "is_copy_faster", lambda *_: True)
    monkeypatch.setattr(source.copier, "send_cache", fail_copy)
    cluster.configure_engines(token_limit=0)
    source.dialogues.drainer.set_draining(True)


async def test_slow_recomputations_after_failed_copies_delay_no_other_move(cluster, monkeypatch):
    source, dialogue_count = cluster.nodes[0], 2 * drain.MAX_CONCURRENT_MOVES
    for index in range(dialogue_count):
        await source.put_turn(f"d{index}", 0)
    start_drain_to_overloaded_targets(cluster, source, monkeypatch)
    await wait_until(lambda: cluster.count_generations() == 2 * dialogue_count)


async def test_a_recomputation_after_failed_copies_has_a_time_limit(cluster, monkeypatch, timeouts):
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    timeouts.dialogues.recompute_retry_s = 0.1
    start_drain_to_overloaded_targets(cluster, source, monkeypatch)
    await wait_until(lambda: source.dialogues.drainer.get_status().moved_dialogues == 1)


async def test_a_dialogue_whose_next_turn_always_precedes_its_move_leaves(cluster, monkeypatch):
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    drainer = source.dialogues.drainer
    with monkeypatch.context() as patch:
        patch.setattr(source.dialogues.home, "has_running_turn", lambda _key: True)
        drainer.set_draining(True)
        await wait_until(lambda: not drainer.get_status().remaining_dialogues)
    assert (await source.put_turn("d", 1)).home != source.site


async def test_a_turn_that_starts_during_its_dialogues_move_delays_the_drain(cluster, monkeypatch):
    async def start_turn_during_copy(_peer, _key):
        source.engine.token_limit = 1
        turns.append(source.put_turn("d", 1))
        await turns[0].wait_for_tokens(1)
        return True

    source, turns = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home), []
    drainer = source.dialogues.drainer
    monkeypatch.setattr(CopyCosts, "is_copy_faster", lambda *_: True)
    monkeypatch.setattr(source.copier, "send_cache", start_turn_during_copy)
    drainer.set_draining(True)
    await wait_until(lambda: drainer.get_status().moved_dialogues == 1)
    assert drainer.get_status().remaining_dialogues == 1
    source.engine.token_limit = math.inf
    await turns[0]
    await wait_until(lambda: not drainer.get_status().remaining_dialogues)


async def test_dialogues_without_a_cache_leave_without_waiting_for_a_target(cluster):
    source = cluster.get_node((await cluster.nodes[0].put_turn("d", 0)).home)
    source.engine.drop_cache("alice/d")
    for node in cluster.nodes:
        node.transport.register_stream(drain.ADOPT, lambda *_: asyncio.Event().wait())
    drainer = source.dialogues.drainer
    assert drainer.get_status().remaining_dialogues == 1
    drainer.set_draining(True)
    await wait_until(lambda: not drainer.get_status().remaining_dialogues)
    assert (await source.put_turn("d", 1)).home != source.site


async def test_small_caches_are_copied_to_one_target_concurrently(cluster, monkeypatch):
    async def stall_copy(_peer, key):
        copied_keys.add(key)
        await asyncio.Event().wait()

    source, copied_keys = cluster.nodes[0], set()
    for index in range(drain.MAX_CONCURRENT_MOVES):
        await source.put_turn(f"d{index}", 0)
    monkeypatch.setattr(CopyCosts, "is_copy_faster", lambda *_: True)
    monkeypatch.setattr(source.copier, "send_cache", stall_copy)
    source.dialogues.drainer.set_draining(True)
    await wait_until(lambda: len(copied_keys) == drain.MAX_CONCURRENT_MOVES)


async def test_copies_that_would_fill_a_small_target_run_one_at_a_time(
    tmp_path, monkeypatch, timeouts
):
    async def record_copy(peer, _key):
        running_counts[peer] += 1
        observed_counts.append(running_counts[peer])
        await asyncio.sleep(0.1)
        running_counts[peer] -= 1
        return True

    topology = create_topology(3, site_fields={"kv_memory_mib": 4}, max_context_tokens=4096)
    async with run_dialogue_cluster(tmp_path, topology, timeouts) as cluster:
        source, running_counts, observed_counts = cluster.nodes[0], Counter(), []
        for node in cluster.nodes[1:]:
            node.forecast.meets_slo = False
        await cluster.wait_until_converged()
        for index in range(drain.MAX_CONCURRENT_MOVES):
            await source.put_turn(f"d{index}", 0, message="x" * 1000)
        monkeypatch.setattr(CopyCosts, "is_copy_faster", lambda *_: True)
        monkeypatch.setattr(source.copier, "send_cache", record_copy)
        source.dialogues.drainer.set_draining(True)
        await wait_until(lambda: not source.dialogues.drainer.get_status().remaining_dialogues)
    assert set(observed_counts) == {1}
