"""A request with a `previous_response_id` does not save the text of a deleted dialogue again."""

import asyncio
import math
from functools import partial

import openai
import pytest

from stickymoe.dialogues.entry.service import DialogueService
from stickymoe.dialogues.erasure.deletion import DialogueDeleter
from stickymoe.dialogues.erasure.end_users import EndUserService
from stickymoe.dialogues.home.turn_saver import TurnSaver
from stickymoe.errors import UnavailableError
from stickymoe.schema import Exchange, PageQuery
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender
from tests.support.paused_responses import wait_until_held
from tests.support.stored_text import count_stored_copies
from tests.support.waiting import wait_until


@pytest.mark.parametrize("headers", [None, {"Idempotency-Key": "key"}], ids=["unkeyed", "keyed"])
@pytest.mark.parametrize("user", [None, "ann"])
async def test_deletion_after_the_import_ends_the_branch(cluster, monkeypatch, headers, user):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=True)
    first, route_turn = await sender.send(node, "secret", user=user), DialogueService.route_turn

    async def route_after_deletion(*arguments):
        client = node.client
        await (client.erase_dialogues(user) if user else client.delete_dialogue(first.dialogue_id))
        return await route_turn(*arguments)

    monkeypatch.setattr(DialogueService, "route_turn", route_after_deletion)
    for _ in range(2):
        with pytest.raises(openai.APIError) as failure:
            await sender.send(
                node, "next", headers=headers, previous_response_id=first.id, instructions="new"
            )
        assert failure.value.code == "not_found"
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_erasure_follows_a_chain_of_branches(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    replies, delete = [await sender.send(node, "secret", user="ann")], DialogueDeleter.delete

    async def delete_after_branch(deleter, key):
        if len(replies) < 4 and key.endswith(replies[-1].dialogue_id):
            fields = {"previous_response_id": replies[-1].id, "instructions": str(len(replies))}
            replies.append(await sender.send(node, "next", **fields))
        await delete(deleter, key)

    monkeypatch.setattr(DialogueDeleter, "delete", delete_after_branch)
    await node.client.erase_dialogues("ann")
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data
    assert len({reply.dialogue_id for reply in replies}) == 4


async def test_erasure_reaches_a_branch_of_a_deleted_branch(cluster, monkeypatch):
    """The first branch is deleted after the second pass has listed it, and before it reads it."""
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    replies = [await sender.send(node, "secret", user="ann")]
    erase_dialogue = EndUserService._erase_dialogue

    async def erase_after_branch(service, tenant, user_key, dialogue_id):
        if len(replies) < 3 and dialogue_id == replies[-1].dialogue_id:
            fields = {"previous_response_id": replies[-1].id, "instructions": str(len(replies))}
            replies.append(await sender.send(node, "next", **fields))
            if len(replies) == 3:
                await node.client.delete_dialogue(dialogue_id)
        return await erase_dialogue(service, tenant, user_key, dialogue_id)

    monkeypatch.setattr(EndUserService, "_erase_dialogue", erase_after_branch)
    await node.client.erase_dialogues("ann")
    assert len({reply.dialogue_id for reply in replies}) == 3
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_erasure_reaches_a_branch_of_one_that_was_saved_and_deleted_during_its_tombstone(
    cluster, monkeypatch
):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first, branches = await sender.send(node, "secret", user="ann"), []
    delete, delete_if_length = DialogueDeleter.delete, DialogueLog.delete_if_length
    index_dialogue, is_source_confirmed = TurnSaver._index_dialogue, asyncio.Event()

    async def report_confirmation(*arguments):
        await index_dialogue(*arguments)
        is_source_confirmed.set()

    async def delete_after_start(deleter, key):
        if not branches:
            cluster.configure_engines(token_limit=1, forced_reply=b"yes")
            fields = {"previous_response_id": first.id, "instructions": "1"}
            branches.append(asyncio.create_task(sender.send(node, "next", **fields)))
            await is_source_confirmed.wait()
        await delete(deleter, key)

    async def write_late_tombstone(view, length):
        if len(branches) == 1 and not view.is_deleted:
            cluster.configure_engines(token_limit=math.inf)
            branch = await branches[0]
            fields = {"previous_response_id": branch.id, "instructions": "2"}
            branches.append(await sender.send(node, "next", **fields))
            await cluster.nodes[1].client.delete_dialogue(branch.dialogue_id)
        return await delete_if_length(view, length)

    await cluster.wait_until_idle()
    monkeypatch.setattr(TurnSaver, "_index_dialogue", report_confirmation)
    monkeypatch.setattr(DialogueDeleter, "delete", delete_after_start)
    monkeypatch.setattr(DialogueLog, "delete_if_length", write_late_tombstone)
    await cluster.nodes[2].client.erase_dialogues("ann")  # The home would know the saved turn.
    assert len(branches) == 2
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_erasure_fails_while_each_pass_finds_a_new_dialogue(cluster, monkeypatch):
    node, erase_buckets = cluster.nodes[0], EndUserService._erase_buckets

    async def erase_after_turn(*arguments):
        await TurnSender("responses", is_streamed=False).send(node, "hello", user="ann")
        await erase_buckets(*arguments)

    await TurnSender("responses", is_streamed=False).send(node, "hello", user="ann")
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="user='ann'"):
        patch.setattr(EndUserService, "_erase_buckets", erase_after_turn)
        await node.client.erase_dialogues("ann")
    await node.client.erase_dialogues("ann")
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


@pytest.mark.parametrize("fields", [{}, {"user": "app"}, {"safety_identifier": "ann"}])
async def test_copy_belongs_to_every_end_user_of_its_source(cluster, fields):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "private text", user="app", safety_identifier="ann")
    await sender.send(node, "next", previous_response_id=first.id, **fields)
    await node.client.erase_dialogues("ann")
    await wait_until(lambda: not count_stored_copies(cluster, "private text"))


@pytest.mark.parametrize("fields", [{"user": "ben"}, {"user": "ann", "safety_identifier": "ben"}])
async def test_response_of_another_end_user_is_not_found(cluster, fields):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first, anonymous = [await sender.send(node, "hello", user=user) for user in ("ann", None)]
    with pytest.raises(openai.NotFoundError):
        await sender.send(node, "next", previous_response_id=first.id, **fields)
    copy = await sender.send(node, "next", previous_response_id=anonymous.id, **fields)
    (listed,) = (await node.client.list_dialogues(PageQuery("ben"))).data
    assert listed.id == copy.dialogue_id


def find_streaming_turns(cluster):
    homes = (node.dialogues.home for node in cluster.nodes)
    return [turn for home in homes for turn in home._running.values() if turn.is_streaming]


async def test_retry_of_an_unsaved_branch_does_not_restore_its_deleted_source(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "secret", user="ann")
    await cluster.wait_until_idle()
    cluster.configure_engines(token_limit=1)
    fields = {"previous_response_id": first.id, "instructions": "new"}
    send_branch = partial(sender.send, node, "next", headers={"Idempotency-Key": "key"}, **fields)
    attempt = asyncio.create_task(send_branch())
    await wait_until(lambda: find_streaming_turns(cluster))
    await node.client.delete_dialogue(first.dialogue_id)
    attempt.cancel()
    await cluster.wait_until_idle()
    cluster.configure_engines(token_limit=math.inf)
    with pytest.raises(openai.NotFoundError):
        await send_branch()
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data


async def test_put_that_joins_a_branch_counts_every_token(cluster):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    first = await sender.send(node, "hello")
    cluster.configure_engines(token_limit=1)
    fields = {"previous_response_id": first.id, "max_output_tokens": 12}
    async with cluster.session.post(
        f"{node.url}/v1/responses",
        json={"input": "next", "stream": True} | fields,
        headers={"Authorization": "Bearer alice"},
    ) as response:
        history = (Exchange("hello", first.text),)
        turn = node.put_turn(response.headers["X-Dialogue-Id"], 0, "next", history=history)
        await wait_until_held(cluster)
        cluster.configure_engines(token_limit=math.inf)
        await turn.task
    assert turn.token_count == 12
