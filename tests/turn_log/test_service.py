"""The log's interface on a healthy cluster of real nodes."""

import asyncio
import threading

import pytest

from stickymoe.errors import RequestTooLargeError
from stickymoe.turn_log.dialogue_log import MAX_DIALOGUE_BYTES
from stickymoe.turn_log.sqlite_store import SqliteStore
from tests.support.waiting import wait_until

KEY = "tenant/dialogue"


async def test_saved_turns_are_on_two_sites_and_readable_from_every_node(cluster):
    dialogue = await cluster.nodes[0].append_payloads(KEY, [b"first", b"second"])

    assert len(set(dialogue.saved_on)) == 2
    for node in cluster.nodes:
        if node.site in dialogue.saved_on:
            assert b"second" in node.read_disk_bytes()
    for node in cluster.nodes:
        view = await node.read_dialogue(KEY)
        assert view.payloads == [b"first", b"second"]
        assert len(set(view.saved_on)) == 2


async def test_reading_an_unknown_key_stores_nothing(cluster):
    dialogue = await cluster.nodes[0].read_dialogue(KEY)

    assert (dialogue.payloads, dialogue.is_deleted, dialogue.home) == ([], False, None)
    for node in cluster.nodes:
        assert await node.run_on_store(lambda store: store.digests.shards) == {}


async def test_stale_home_learns_of_a_takeover(cluster):
    old_home = await cluster.nodes[0].append_payloads(KEY, [b"first"])
    assert await old_home.take_over()
    await cluster.nodes[1].append_payloads(KEY, [b"second"])
    assert not await old_home.take_over()
    await cluster.nodes[1].append_payloads(KEY, [b"third"])

    assert not await old_home.append(2, b"conflicting")
    assert await old_home.append(2, b"third")
    assert old_home.payloads == [b"first", b"second", b"third"]


async def test_exactly_one_competing_home_wins_a_slot(cluster):
    views = {node.name.encode(): node.log.open_dialogue(KEY) for node in cluster.nodes}

    results = await asyncio.gather(*(view.append(0, payload) for payload, view in views.items()))

    winners = [payload for payload, is_saved in zip(views, results, strict=True) if is_saved]
    assert len(winners) == 1
    assert all(view.payloads == winners for view in views.values())


async def test_only_a_takeover_moves_the_home_hint(cluster):
    reader = cluster.nodes[-1]
    assert await reader.log.find_home(KEY) is None
    for home in cluster.nodes[:2]:
        dialogue = await home.append_payloads(KEY, [b"turn"])
        for replica in cluster.get_replicas(KEY):
            await replica.wait_until_stored(KEY, dialogue.payloads)

        assert (await reader.read_dialogue(KEY)).home == home.name
        assert await reader.log.find_home(KEY) == home.name


async def test_deletion_is_terminal_and_purges_every_disk(cluster):
    home = await cluster.nodes[0].append_payloads(KEY, [b"confidential" * 50] * 3)

    for node in cluster.nodes[1:3]:
        await node.log.open_dialogue(KEY).delete()

    assert not await home.append(3, b"late")
    assert (home.is_deleted, home.payloads) == (True, [])
    assert not await cluster.nodes[3].log.open_dialogue(KEY).append(0, b"new")
    await wait_until(lambda: all(b"confidential" not in n.read_disk_bytes() for n in cluster.nodes))


async def test_dialogue_size_limit(cluster):
    payload = bytes(MAX_DIALOGUE_BYTES // 2)
    dialogue = await cluster.nodes[0].append_payloads(KEY, [payload, payload])

    with pytest.raises(RequestTooLargeError, match=str(MAX_DIALOGUE_BYTES + 1)):
        await dialogue.append(2, b"x")
    assert (await cluster.nodes[1].read_dialogue(KEY)).payloads == [payload, payload]
    await dialogue.delete()


async def test_invalid_arguments_are_rejected(cluster):
    log = cluster.nodes[0].log
    with pytest.raises(ValueError, match="reserved"):
        log.open_dialogue("#shard-map")
    with pytest.raises(ValueError, match="index=1"):
        await log.open_dialogue(KEY).append(1, b"gap")
    with pytest.raises(ValueError, match="empty"):
        await log.open_dialogue(KEY).append(0, b"")


async def test_appends_wait_for_the_commit_and_share_it(cluster, monkeypatch):
    views = [await cluster.nodes[0].append_payloads(f"key-{index}", []) for index in range(60)]
    commit, commit_allowed, commits = SqliteStore.commit, threading.Event(), []

    def commit_when_allowed(store):
        if store.connection.in_transaction:
            commits.append(store)
            commit_allowed.wait()
        commit(store)

    monkeypatch.setattr(SqliteStore, "commit", commit_when_allowed)
    appends = [asyncio.create_task(view.append(0, b"turn")) for view in views]
    finished_early, _ = await asyncio.wait(appends, timeout=0.5)
    commit_allowed.set()

    assert all(await asyncio.gather(*appends))
    assert not finished_early
    assert len(commits) < 3 * len(views) / 2
