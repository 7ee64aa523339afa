"""A nearly full home hands a turn, with its dialogue and cache, to a node with room."""

import asyncio
import math
import random

import pytest

from stickymoe.config.policies import Policies
from stickymoe.dialogues.migration import handover
from stickymoe.errors import BusyError, RetryableError, TurnConflictError
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until


async def start_dialogue(cluster, pressures):
    """Home the dialogue "a" on the first node, then give the nodes `pressures`."""
    assert (await cluster.nodes[0].put_turn("a", 0)).home == cluster.nodes[0].site
    for node, pressure in zip(cluster.nodes, pressures, strict=True):
        node.engine.pressure = pressure
    await wait_until(
        lambda: all(
            node.dialogues.balancer.report.pressure >= node.engine.pressure
            for node in cluster.nodes
        )
    )
    await cluster.wait_until_converged()
    return cluster.nodes


@pytest.mark.parametrize("entry_index", range(3))
async def test_a_turn_moves_with_its_cache_and_the_dialogue_stays_there(cluster, entry_index):
    source, _, target = await start_dialogue(cluster, [0.95, 0.95, 0.1])
    event = await cluster.nodes[entry_index].put_turn("a", 1)
    assert event.home == target.site and event.usage.cached_tokens > 12
    await wait_until(lambda: not source.engine.caches)
    assert source.dialogues.get_status()["active_dialogues"] == 0
    source.engine.pressure = 0.0
    assert (await source.put_turn("a", 2)).home == target.site
    await verify_history(source, "a", 3)


@pytest.mark.parametrize(("pressure", "expected_index"), [(0.95, 0), (1.1, 2)])
async def test_a_long_message_moves_only_from_a_full_home(cluster, pressure, expected_index):
    source, *_ = await start_dialogue(cluster, [pressure, 1.1, 0.1])
    event = await source.put_turn("a", 1, message="x" * 1000)
    assert event.home == cluster.nodes[expected_index].site


@pytest.mark.parametrize(("pressure", "expected_index"), [(0.99, 0), (1.1, 2)])
async def test_a_home_short_of_compute_keeps_turns_until_it_is_full(
    cluster, pressure, expected_index
):
    cluster.configure_engines(is_memory_bound=False)
    source, *_ = await start_dialogue(cluster, [pressure, 1.1, 0.1])
    assert (await source.put_turn("a", 1)).home == cluster.nodes[expected_index].site


async def test_a_link_carries_one_handover_at_a_time(cluster, monkeypatch):
    monkeypatch.setattr(handover, "LINK_RESERVATION_FACTOR", math.inf)
    await cluster.nodes[0].put_turn("b", 0)
    source, _, target = await start_dialogue(cluster, [0.95, 0.95, 0.1])
    homes = [(await source.put_turn(dialogue_id, 1)).home for dialogue_id in "ab"]
    assert homes == [target.site, source.site]


async def test_nothing_moves_while_every_node_is_full(cluster):
    source, entry, _ = await start_dialogue(cluster, [1.1, 0.97, 0.97])
    source.engine.refusal = BusyError("full")
    with pytest.raises(BusyError):
        await entry.put_turn("a", 1)
    assert cluster.count_generations() == 1


@pytest.mark.parametrize("change", [{"pressure": 0.99}, {"refusal": BusyError("no memory")}])
async def test_a_target_that_declines_leaves_the_dialogue_at_its_home(cluster, change):
    source, entry, target = await start_dialogue(cluster, [0.95, 0.95, 0.1])
    vars(target.engine).update(change)
    assert (await entry.put_turn("a", 1)).home == source.site
    await wait_until(lambda: not target.engine.caches)
    assert (await entry.put_turn("a", 2)).usage.cached_tokens > 24


async def test_a_saved_turn_is_replayed_or_conflicts_without_a_move(cluster):
    source, entry, _ = await start_dialogue(cluster, [1.1, 1.1, 0.1])
    assert (await entry.put_turn("a", 0)).home == source.site
    with pytest.raises(TurnConflictError):
        await entry.put_turn("a", 0, message="other")
    assert cluster.count_generations() == 1


async def test_the_policy_turns_handover_off(tmp_path):
    topology = create_topology(3, policies=Policies(handover=False))
    async with run_dialogue_cluster(tmp_path, topology) as cluster:
        source, entry, _ = await start_dialogue(cluster, [0.95, 0.1, 0.1])
        assert (await entry.put_turn("a", 1)).home == source.site


@pytest.mark.parametrize("seed", range(2))
async def test_duplicates_apply_once_while_pressures_change(cluster, seed):
    rng, homes = random.Random(seed), set()

    async def send_until_saved(node, index):
        while True:
            try:
                return await node.put_turn("a", index)
            except RetryableError:
                await asyncio.sleep(0.01)

    for index in range(12):
        for node, pressure in zip(cluster.nodes, rng.sample([0.1, 0.95, 1.1], 3), strict=True):
            node.engine.pressure = pressure
            node.dialogues.balancer.set_draining(False)  # Publishes the report at once.
        await cluster.wait_until_converged()
        cluster.configure_engines(token_limit=rng.choice([3, math.inf]))
        turns = asyncio.gather(*(send_until_saved(node, index) for node in cluster.nodes))
        await asyncio.sleep(rng.uniform(0, 0.05))
        cluster.configure_engines(token_limit=math.inf)
        events = await turns
        assert len({event.reply for event in events}) == 1
        homes.add(events[0].home)
    assert len(homes) > 1
    await verify_history(cluster.nodes[0], "a", 12)
