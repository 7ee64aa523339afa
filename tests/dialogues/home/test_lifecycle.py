"""Ordering, replay, joining, cancellation and deletion, through HTTP."""

import asyncio
import math

import pytest

from stickymoe.errors import (
    BusyError,
    ContextLengthExceededError,
    NotFoundError,
    TurnConflictError,
    TurnOutOfOrderError,
)
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


async def test_turns_from_any_entry_node_reach_the_home_and_its_cache(cluster):
    home = cluster.nodes[0]
    previous = await home.put_turn("d", 0, system="be brief")
    for index in range(1, 7):
        turn = await cluster.nodes[index % 3].put_turn("d", index, seed=index, stream=index < 4)
        assert (turn.index, turn.home) == (index, home.site)
        assert len(set(turn.saved_on)) >= 2
        assert turn.usage.cached_tokens == previous.usage.prompt_tokens + 12
        previous = turn
    for node in cluster.nodes:
        assert (await verify_history(node, "d", 7))[0].system == "be brief"


async def test_saved_turns_replay_at_any_node_under_overload(cluster):
    saved = [await cluster.nodes[0].put_turn("d", index) for index in range(2)]
    cluster.configure_engines(refusal=BusyError("overloaded"))
    for node in cluster.nodes:
        for index, stream in [(0, True), (1, False), (1, True)]:
            replay = await node.put_turn("d", index, stream=stream)
            assert (replay.reply, replay.usage) == (saved[index].reply, saved[index].usage)
        with pytest.raises(BusyError):
            await node.put_turn("d", 2)
    await verify_history(cluster.nodes[1], "d", 2)


async def test_requests_are_compared_after_defaults(cluster):
    node = cluster.nodes[0]
    saved = await node.put_turn("d", 0, max_tokens=None, seed=2**64 - 1)
    fields = {"max_tokens": 256, "temperature": 1, "seed": 2**64 - 1}
    assert (await node.put_turn("d", 0, **fields)).reply == saved.reply
    changes = {"message": "x", "system": "", "max_tokens": 10**6, "temperature": 0.5}
    for name, value in (changes | {"top_p": 0.5, "seed": 1, "ignore_eos": True}).items():
        with pytest.raises(TurnConflictError):
            await cluster.nodes[1].put_turn("d", 0, **(fields | {name: value}))


async def test_index_gap_is_out_of_order_and_leaves_no_state(cluster):
    await cluster.nodes[0].put_turn("d", 0)
    for node in cluster.nodes:
        for dialogue_id, index in [("d", 2), ("unknown", 1)]:
            with pytest.raises(TurnOutOfOrderError):
                await node.put_turn(dialogue_id, index)
    assert sum(len(node.dialogues.home.list_dialogues()) for node in cluster.nodes) == 1


async def test_context_limit_is_exact_and_never_truncates(tmp_path):
    async with run_dialogue_cluster(tmp_path, create_topology(max_context_tokens=128)) as cluster:
        node = cluster.nodes[0]
        message = "x" * 98  # 100 tokens with framing.
        for total in (127, 128):
            await node.put_turn(f"d{total}", 0, message, max_tokens=total - 100)
        assert (await node.put_turn("d", 0, message, max_tokens=None)).usage.completion_tokens == 28
        await node.put_turn("d", 0, message, max_tokens=28)
        for dialogue_id, index, max_tokens in [("d129", 0, 29), ("d", 1, None), ("d", 1, 1)]:
            with pytest.raises(ContextLengthExceededError, match="128"):
                await cluster.nodes[1].put_turn(dialogue_id, index, message, max_tokens=max_tokens)
        await verify_history(node, "d", 1)
        with pytest.raises(NotFoundError):
            await node.client.get_dialogue("d129")


async def test_duplicates_join_and_outlive_the_first_client(cluster):
    cluster.configure_engines(token_limit=5)
    first = cluster.nodes[0].put_turn("d", 0)
    await first.wait_for_tokens(5)
    duplicates = [node.put_turn("d", 0) for node in cluster.nodes]
    for duplicate in duplicates:
        await duplicate.wait_for_tokens(5)
    first.task.cancel()
    await asyncio.sleep(0.05)
    cluster.configure_engines(token_limit=math.inf)
    assert len({turn.reply for turn in await asyncio.gather(*duplicates)}) == 1
    assert cluster.count_generations() == 1


@pytest.mark.parametrize("token_limit", [0, 5], ids=["prefill", "decode"])
async def test_last_disconnect_cancels_local_and_relayed_turns(cluster, token_limit):
    home = cluster.nodes[0]
    await asyncio.gather(*(home.put_turn(f"d{number}", 0) for number in range(25)))
    cluster.configure_engines(token_limit=token_limit)
    turns = [node.put_turn(f"d{number}", 1) for number in range(25) for node in cluster.nodes[:2]]
    await wait_until(lambda: sum(node.engine.running_count for node in cluster.nodes) == 25)
    for turn in turns:
        await turn.wait_for_tokens(token_limit)
        turn.task.cancel()
    await cluster.wait_until_idle()
    cluster.configure_engines(token_limit=math.inf)
    await home.put_turn("d0", 1, "an edited message")
    await verify_history(home, "d0", 2)


async def test_other_requests_wait_for_the_running_turn_but_replays_do_not(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 5
    running = home.put_turn("d", 1)
    await running.wait_for_tokens(5)
    different, following = entry.put_turn("d", 1, "different"), entry.put_turn("d", 2)
    await entry.put_turn("d", 0)
    await verify_history(entry, "d", 1)
    assert not different.task.done() and not following.task.done()
    home.engine.token_limit = math.inf
    await asyncio.gather(running, following)
    with pytest.raises(TurnConflictError):
        await different
    assert not different.events
    await verify_history(entry, "d", 3)


async def test_competing_first_turns_have_one_winner(cluster):
    for number in range(10):
        turns = [node.put_turn(f"d{number}", 0, node.site) for node in cluster.nodes]
        outcomes = await asyncio.gather(*turns, return_exceptions=True)
        (winner,) = [outcome for outcome in outcomes if not isinstance(outcome, TurnConflictError)]
        (saved,) = await verify_history(cluster.nodes[0], f"d{number}", 1)
        assert saved.reply == winner.reply


async def test_delete_fails_the_running_turn_and_purges_the_cache(cluster):
    home, entry, _ = cluster.nodes
    await home.put_turn("d", 0)
    home.engine.token_limit = 5
    running = home.put_turn("d", 1)
    await running.wait_for_tokens(5)
    await entry.client.delete_dialogue("d")
    with pytest.raises(NotFoundError):
        await running
    assert not home.engine.caches
    for node in cluster.nodes:
        await node.client.delete_dialogue("d")
        for request in (
            node.put_turn("d", 0),
            node.put_turn("d", 5),
            node.client.get_dialogue("d"),
        ):
            with pytest.raises(NotFoundError):
                await request
    await cluster.wait_until_idle()
    for node in cluster.nodes:
        assert not node.engine.caches and not node.dialogues.home.list_dialogues()


async def test_tenants_share_neither_dialogues_nor_caches(cluster):
    node = cluster.nodes[0]
    await node.put_turn("d", 0, "x" * 512)
    with pytest.raises(NotFoundError):
        await node.connect("bob").get_dialogue("d")
    assert (await node.put_turn("d", 0, "x" * 512, key="bob")).usage.cached_tokens == 0
    await node.connect("bob").delete_dialogue("d")
    assert (await node.put_turn("d", 1)).usage.cached_tokens > 512


async def test_tenant_limit_refuses_new_turns_but_not_replays(cluster):
    node = cluster.nodes[0]
    await node.put_turn("saved", 0, key="limited")
    node.engine.token_limit = 5
    running = node.put_turn("d", 0, key="limited")
    await running.wait_for_tokens(5)
    with pytest.raises(BusyError, match="max_concurrent_turns=1"):
        await node.put_turn("saved", 1, key="limited")
    await node.put_turn("saved", 0, key="limited")
    await node.put_turn("d", 0, max_tokens=3)
    node.engine.token_limit = math.inf
    await running
    await node.put_turn("saved", 1, key="limited")


async def test_home_state_is_bounded_and_evicted_dialogues_keep_their_home(tmp_path, monkeypatch):
    monkeypatch.setattr("stickymoe.dialogues.home.state.VIEW_CACHE_BYTES_PER_CORE", 10_000)
    async with run_dialogue_cluster(tmp_path) as cluster:
        home = cluster.nodes[0]
        for number in range(6):
            await home.put_turn(f"d{number}", 0)
        keys = home.dialogues.home.list_dialogues()
        assert (len(keys), sum(map(home.dialogues.home.is_home_of, keys))) == (6, 2)
        await home.put_turn("d0", 0)
        turn = await cluster.nodes[1].put_turn("d0", 1)
        assert (turn.home, turn.usage.cached_tokens) == (home.site, 19)
        await verify_history(home, "d0", 2)
