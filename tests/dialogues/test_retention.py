"""`retention_days`: idle dialogues are deleted, and no others."""

import asyncio
import math
import time

import pytest

from stickymoe.errors import NotFoundError, UnavailableError
from stickymoe.turn_log.service import DialogueLog
from tests.support.configs import create_topology
from tests.support.dialogue_cluster import run_dialogue_cluster, verify_history
from tests.support.waiting import wait_until

RETENTION_S = 1000


async def expire_turns_before(cluster, cutoff_s):
    for node in cluster.nodes:
        node.dialogues.retention.read_clock = lambda: cutoff_s + RETENTION_S
    for node in cluster.nodes:
        await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)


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


async def test_one_fast_clock_deletes_nothing(cluster):
    node = cluster.nodes[0]
    await node.put_turn("d", 0)
    node.dialogues.retention.read_clock = lambda: time.time() + 100 * RETENTION_S
    await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)
    await verify_history(node, "d", 1)
    node.set_isolated(True)
    with pytest.raises(UnavailableError):
        await node.dialogues.retention.delete_idle_dialogues(RETENTION_S)
