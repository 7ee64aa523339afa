"""Listing and erasing the dialogues of an end user."""

import asyncio
import logging
import math

import openai
import pytest
from yarl import URL

from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.dialogues.storage import user_index
from stickymoe.dialogues.storage.user_index import UserIndex, build_user_keys
from stickymoe.errors import (
    InvalidRequestError,
    NotFoundError,
    TurnConflictError,
    UnavailableError,
)
from stickymoe.schema import PageQuery
from tests.support.dialogue_cluster import verify_history
from tests.support.openai_clients import TurnSender, build_messages
from tests.support.stored_text import count_stored_copies
from tests.support.waiting import wait_until


@pytest.fixture
def small_buckets(monkeypatch):
    monkeypatch.setattr(user_index, "BUCKET_CAPACITY", 2)


async def list_ids(client, user, limit=100, after=None):
    page = await client.list_dialogues(PageQuery(user, limit, after))
    dialogue_ids = [dialogue.id for dialogue in page.data]
    assert page.has_more == (page.next_cursor is not None)
    if not page.has_more:
        return dialogue_ids
    assert len(dialogue_ids) == limit
    return dialogue_ids + await list_ids(client, user, limit, page.next_cursor)


async def create_dialogues(cluster, prefix, count):
    dialogue_ids = [f"{prefix}{index:03}" for index in range(count)]
    nodes = cluster.nodes * count
    await asyncio.gather(
        *(
            node.put_turn(name, 0, user="ann").task
            for node, name in zip(nodes, dialogue_ids, strict=False)
        )
    )
    return dialogue_ids


async def test_erasure_removes_a_trimmed_conversation_and_nothing_else(cluster, caplog):
    caplog.set_level(logging.DEBUG, "stickymoe")
    node, user, texts, expected = cluster.nodes[0], "ann+é &#/@example.com", [], {"d"}
    for index in range(8):
        texts.append(f"private {index}")
        reply = await TurnSender("chat", True).send(node, build_messages(*texts[-5:]), user=user)
        texts.append(reply.text)
        expected.add(reply.dialogue_id)
    await node.put_turn("d", 0, "private")
    await node.put_turn("d", 1, user=user)
    await node.put_turn("d", 0, key="bob", user=user)
    await node.put_turn("other", 0, user="ben")
    assert sorted(await list_ids(cluster.nodes[1].client, user)) == sorted(expected)
    assert count_stored_copies(cluster, "private")
    for _ in range(2):
        await cluster.nodes[2].client.erase_dialogues(user)
        assert await list_ids(node.client, user) == []
    await wait_until(lambda: not count_stored_copies(cluster, "private"))
    assert not count_stored_copies(cluster, "example.com")
    assert "example.com" not in caplog.text
    assert await list_ids(node.connect("bob"), user) == ["d"]
    assert await list_ids(node.client, "ben") == ["other"]
    await node.put_turn("new", 0, user=user)
    assert await list_ids(node.client, user) == ["new"]


@pytest.mark.parametrize("user", ["ann", "🙂" * 512], ids=["user", "safety_identifier"])
async def test_either_identifier_finds_a_dialogue_and_its_branches(cluster, user):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello", user="ann", safety_identifier="🙂" * 512)
    branch = await sender.send(node, "next", previous_response_id=first.id, instructions="new")
    assert await list_ids(node.client, user) == [first.dialogue_id, branch.dialogue_id]
    await node.client.erase_dialogues(user)
    assert await list_ids(node.client, "ann") == []


async def test_user_is_part_of_the_request_but_not_of_the_reply(cluster):
    node = cluster.nodes[0]
    saved = await node.put_turn("d", 0, user="ann")
    assert (await node.put_turn("anonymous", 0)).state_digest == saved.state_digest
    assert (await cluster.nodes[1].put_turn("d", 0, user="ann")).reply == saved.reply
    with pytest.raises(TurnConflictError):
        await node.put_turn("d", 0, user="ben")
    with pytest.raises(InvalidRequestError, match=r"user=.* <= 512"):
        await node.put_turn("d", 1, user="x" * 513)


async def test_pages_neither_skip_nor_repeat_while_dialogues_change(cluster, small_buckets):
    node = cluster.nodes[0]
    old_ids = await create_dialogues(cluster, "old", 60)
    for limit in (1, 7, 60):
        assert sorted(await list_ids(node.client, "ann", limit)) == old_ids
    page = await node.client.list_dialogues(PageQuery("ann", 25))
    await node.client.delete_dialogue(page.data[-1].id)
    await create_dialogues(cluster, "new", 30)
    listed_ids = [dialogue.id for dialogue in page.data]
    listed_ids += await list_ids(cluster.nodes[1].client, "ann", 9, page.next_cursor)
    assert sorted(name for name in listed_ids if name in old_ids) == old_ids
    groups = UserIndex(node.log).read_buckets(*build_user_keys("alice", ["ann"]))
    sizes = [len(bucket.list_dialogue_ids()) async for group in groups for bucket in group]
    assert (max(sizes), sum(sizes)) == (2, 90)


async def test_many_simultaneous_first_turns_are_all_listed(cluster):
    dialogue_ids = await create_dialogues(cluster, "d", 90)
    assert sorted(await list_ids(cluster.nodes[0].client, "ann")) == dialogue_ids


async def test_failed_erasure_is_resumed_at_another_node(cluster, small_buckets, monkeypatch):
    dialogue_ids = await create_dialogues(cluster, "d", 40)
    deleted_keys, delete = [], DialogueDeleter.delete

    async def fail_once(deleter, key):
        deleted_keys.append(key)
        if len(deleted_keys) == 30:
            raise UnavailableError("no quorum")
        await delete(deleter, key)

    monkeypatch.setattr(DialogueDeleter, "delete", fail_once)
    with pytest.raises(UnavailableError):
        await cluster.nodes[0].client.erase_dialogues("ann")
    client = cluster.nodes[1].client
    assert deleted_keys[29].removeprefix("alice/") in await list_ids(client, "ann")
    await client.erase_dialogues("ann")
    assert deleted_keys.count(deleted_keys[0]) == 1
    for dialogue_id in dialogue_ids:
        with pytest.raises(NotFoundError):
            await client.get_dialogue(dialogue_id)


async def test_turn_streams_before_its_indexing_but_is_not_saved_without_it(cluster, monkeypatch):
    may_fail = asyncio.Event()

    async def fail_later(*_arguments):
        await may_fail.wait()
        raise UnavailableError("no quorum")

    monkeypatch.setattr(UserIndex, "add_dialogue", fail_later)
    turn = cluster.nodes[0].put_turn("d", 0, user="ann")
    await turn.wait_for_tokens(12)
    may_fail.set()
    with pytest.raises(UnavailableError):
        await turn
    with pytest.raises(NotFoundError):
        await cluster.nodes[0].client.get_dialogue("d")


async def start_indexed_turn(node):
    node.engine.token_limit = 3
    turn = node.put_turn("d", 0, user="ann")
    root = node.log.open_dialogue(*build_user_keys("alice", ["ann"]))
    await turn.wait_for_tokens(3)
    while not root.payloads:
        await root.read()
    return turn


async def test_first_turn_that_overlaps_an_erasure_is_saved_and_listed(cluster):
    turn, client = await start_indexed_turn(cluster.nodes[0]), cluster.nodes[1].client
    assert await list_ids(client, "ann") == []
    await client.erase_dialogues("ann")
    cluster.configure_engines(token_limit=math.inf)
    await turn
    assert await list_ids(client, "ann") == ["d"]
    await client.erase_dialogues("ann")
    with pytest.raises(NotFoundError):
        await client.get_dialogue("d")


async def test_erasure_ends_a_running_branch(cluster):
    node, sender = cluster.nodes[0], TurnSender("chat", is_streamed=False)
    cluster.configure_engines(token_limit=3)
    turn = asyncio.create_task(sender.send(node, build_messages("a", "b", "c"), user="ann"))
    root = node.log.open_dialogue(*build_user_keys("alice", ["ann"]))
    while not root.payloads:
        await root.read()
    await cluster.nodes[1].client.erase_dialogues("ann")
    cluster.configure_engines(token_limit=math.inf)
    with pytest.raises(openai.NotFoundError):
        await turn


@pytest.mark.parametrize("entry_index", [0, 1])
async def test_erasure_discards_a_paused_first_turn(cluster, entry_index):
    home = cluster.nodes[0]
    turn = await start_indexed_turn(home)
    await wait_until(lambda: home.dialogues.home._running["alice/d"].is_indexed)
    turn.task.cancel()
    await cluster.wait_until_idle()
    assert home.engine.caches
    await cluster.nodes[entry_index].client.erase_dialogues("ann")
    assert not home.engine.caches


async def test_turn_that_no_erasure_would_find_keeps_no_cache(cluster, monkeypatch, timeouts):
    timeouts.dialogues.unsaved_cache_ttl_s = 3600
    monkeypatch.setattr(UserIndex, "add_dialogue", lambda *_: asyncio.Event().wait())
    home = cluster.nodes[0]
    home.engine.token_limit = 3
    turn = home.put_turn("d", 0, user="ann")
    await turn.wait_for_tokens(3)
    turn.task.cancel()
    await wait_until(lambda: not home.engine.caches)


async def test_erasure_keeps_the_first_turn_of_the_next_user_of_an_id(cluster):
    node = cluster.nodes[0]
    (await start_indexed_turn(node)).task.cancel()
    await cluster.wait_until_idle()
    turn = node.put_turn("d", 0, user="ben")
    await turn.wait_for_tokens(3)
    await cluster.nodes[1].client.erase_dialogues("ann")
    node.engine.token_limit = math.inf
    await turn
    assert await list_ids(node.client, "ben") == ["d"]


async def test_erasure_keeps_a_dialogue_in_which_the_users_turn_was_never_saved(cluster):
    node = cluster.nodes[0]
    (await start_indexed_turn(node)).task.cancel()
    await cluster.wait_until_idle()
    node.engine.token_limit = math.inf
    await node.put_turn("d", 0, user="ben")
    await node.client.erase_dialogues("ann")
    assert await list_ids(node.client, "ann") == []
    await node.put_turn("d", 1, user="ann")
    await verify_history(node, "d", 2)
    assert await list_ids(node.client, "ann") == ["d"]


async def test_invalid_query_is_refused_by_name(cluster):
    node = cluster.nodes[0]
    await node.put_turn("d", 0, user="ann")
    for method, query, fragment in [
        ("DELETE", "", "`user`"),
        ("DELETE", "user=", "user=''"),
        ("DELETE", "user=ann&user=ben", "'user'='ben' is repeated"),
        ("DELETE", "user=ann&limit=1", "'limit'='1'"),
        ("DELETE", "user=ann%FF", "user has invalid Unicode"),
        ("GET", "limit=1", "`user`"),
        ("GET", "user=" + "x" * 513, "<= 512"),
        ("GET", "user=ann&limit=0", "limit='0'"),
        ("GET", "user=ann&limit=1001", "limit='1001'"),
        ("GET", "user=ann&limit=many", "limit='many'"),
        ("GET", "user=ann&after=d", "after='d'"),
    ]:
        url = URL(f"{node.url}/v1/dialogues?{query}", encoded=True)
        headers = {"Authorization": "Bearer alice"}
        async with cluster.session.request(method, url, headers=headers) as response:
            assert response.status == 400
            assert fragment in (await response.json())["error"]["message"]
    assert await list_ids(node.client, "ann") == ["d"]


async def test_id_in_a_bucket_and_its_descendant_is_listed_once(cluster, small_buckets):
    node = cluster.nodes[0]
    dialogue_ids = await create_dialogues(cluster, "d", 2)
    (user_key,) = build_user_keys("alice", ["ann"])
    await user_index.propose_entry(node.log.open_dialogue(user_key + "0"), 0, dialogue_ids)
    for limit in (1, 100):
        assert sorted(await list_ids(node.client, "ann", limit)) == dialogue_ids
