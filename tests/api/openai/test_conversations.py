"""Conversations with identical text: isolation, retries, seeds and cached tokens."""

import asyncio

import openai
import pytest

from stickymoe.dialogues.keys import (
    parse_dialogue_key,
)
from stickymoe.schema import PageQuery
from stickymoe.turn_log.core.proposer import Proposer
from tests.support.dialogue_cluster import verify_history
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.stored_text import count_stored_copies
from tests.support.waiting import wait_until

HELLO = build_messages("hello")
KEY = {"Idempotency-Key": "key"}


async def start_paused_turn(cluster, sender, messages, **fields):
    """Start a turn of 100 tokens, which pauses after 50. Shorter turns still complete."""
    cluster.configure_engines(token_limit=50)
    generation_count = cluster.count_generations()
    task = asyncio.create_task(sender.send(cluster.nodes[0], messages, 100, **fields))
    await wait_until(lambda: cluster.count_generations() > generation_count)
    return task


@pytest.mark.parametrize("users", [(None, None), ("ann", "ann"), ("ann", "ben")])
@pytest.mark.parametrize("deleted_index", [0, 1])
async def test_identical_conversations_have_separate_handles(
    cluster, streaming_sender, users, deleted_index
):
    node, conversations = cluster.nodes[2], [([], set()), ([], set())]
    for message in ("hello", "again", "secret {}"):
        for index, (texts, dialogue_ids) in enumerate(conversations):
            texts.append(message.format(index))
            messages = build_messages(*texts)
            reply = await streaming_sender.send(cluster.nodes[index], messages, user=users[index])
            texts.append(reply.text)
            dialogue_ids.add(reply.dialogue_id)
    assert conversations[0][0][:4] == conversations[1][0][:4]
    for texts, dialogue_ids in (conversations[deleted_index], conversations[1 - deleted_index]):
        for dialogue_id in dialogue_ids:
            transcript = await get_transcript(node, dialogue_id)
            assert transcript == texts[: len(transcript)]
            await node.client.delete_dialogue(dialogue_id)
    await wait_until(lambda: not count_stored_copies(cluster, "hello"))


@pytest.mark.parametrize("sent_reply", ["yes", "yes ", "no"])
async def test_history_of_another_conversation_never_extends_it(cluster, sender, sent_reply):
    cluster.configure_engines(forced_reply=b"yes")
    other = await sender.send(cluster.nodes[0], HELLO)
    own = await sender.send(cluster.nodes[0], build_messages("hello", sent_reply, "secret"))
    await cluster.nodes[1].client.delete_dialogue(own.dialogue_id)
    assert await get_transcript(cluster.nodes[2], other.dialogue_id) == ["hello", "yes"]


async def test_simultaneous_identical_requests_get_separate_dialogues(cluster):
    sender = TurnSender("chat", is_streamed=False)
    replies = await asyncio.gather(*(sender.send(node, HELLO) for node in cluster.nodes * 10))
    dialogue_ids = {reply.dialogue_id for reply in replies}
    (text,) = {reply.text for reply in replies}
    second = await sender.send(cluster.nodes[0], build_messages("hello", text, "next"))
    assert len(dialogue_ids | {second.dialogue_id}) == 31


async def test_index_writes_outlast_preemption_by_other_nodes(cluster, monkeypatch):
    preempted_keys, append = set(), Proposer.append

    async def fail_once_per_record(proposer, index, payload):
        if not parse_dialogue_key(proposer._key) and proposer._key not in preempted_keys:
            preempted_keys.add(proposer._key)
            raise proposer.create_quorum_error()
        return await append(proposer, index, payload)

    monkeypatch.setattr(Proposer, "append", fail_once_per_record)
    await TurnSender("chat", is_streamed=False).send(cluster.nodes[0], HELLO, user="ann")
    assert len(preempted_keys) == 1


@pytest.mark.parametrize("is_stream_first", [False, True])
@pytest.mark.parametrize("earlier_turn_count", [0, 1])
async def test_text_of_an_unsaved_turn_does_not_continue_another_conversation(
    cluster, streaming_sender, is_stream_first, earlier_turn_count
):
    node, reply_text = cluster.nodes[1], "x" * 50
    texts = ["hello", reply_text] * (earlier_turn_count + 1)
    cluster.configure_engines(forced_reply=b"x" * 100)
    for is_unsaved in (is_stream_first, not is_stream_first):
        for _ in range(earlier_turn_count):
            await streaming_sender.send(node, HELLO, 50)
        streaming_sender.deltas.clear()
        if is_unsaved:
            turn = await start_paused_turn(cluster, streaming_sender, build_messages(*texts[:-1]))
            await wait_until(lambda: "".join(streaming_sender.deltas) == reply_text)
        else:
            other = await streaming_sender.send(node, build_messages(*texts[:-1]), 50)
    await streaming_sender.send(node, build_messages(*texts, "secret"))
    turn.cancel()
    assert await get_transcript(node, other.dialogue_id) == texts


@pytest.mark.parametrize("headers", [None, KEY])
@pytest.mark.parametrize("first_turn_count", [1, 2])
async def test_turn_does_not_wait_for_another_reply(cluster, sender, headers, first_turn_count):
    for _ in range(first_turn_count):
        first = await sender.send(cluster.nodes[0], HELLO)
    paused = await start_paused_turn(cluster, sender, build_messages("hello", first.text, "long"))
    messages = build_messages("hello", first.text, "short")
    reply = await sender.send(cluster.nodes[1], messages, headers=headers)
    assert not paused.done()
    paused.cancel()
    await cluster.wait_until_idle()
    retry = await sender.send(cluster.nodes[2], messages, headers=headers)
    assert retry == reply if headers else retry.text == reply.text


async def test_conversation_is_removed_by_deleting_each_of_its_ids(cluster, streaming_sender):
    texts, dialogue_ids = [], []
    for index, node in enumerate(cluster.nodes * 3):
        texts.append(f"private message {index}")
        headers = {"Idempotency-Key": str(index)} if index % 2 else None
        reply = await streaming_sender.send(node, build_messages(*texts), headers=headers)
        texts.append(reply.text)
        dialogue_ids.append(reply.dialogue_id)
    for dialogue_id in dialogue_ids:
        assert count_stored_copies(cluster, "private message")
        await node.client.delete_dialogue(dialogue_id)
    await wait_until(lambda: not count_stored_copies(cluster, "private message"))


async def test_unkeyed_retry_gets_the_same_reply_after_others_are_deleted(cluster):
    node, sender = cluster.nodes[0], TurnSender("chat", is_streamed=False)
    cluster.configure_engines(forced_reply=b"private \xff")
    first_replies = [await sender.send(node, HELLO) for _ in range(20)]
    cluster.configure_engines(forced_reply=None)
    messages = build_messages("hello", first_replies[-1].text, "next")
    reply = await sender.send(node, messages)
    for first in first_replies:
        await node.client.delete_dialogue(first.dialogue_id)
    retry = await sender.send(cluster.nodes[1], messages)
    assert retry.text == reply.text
    for dialogue_id in (reply.dialogue_id, retry.dialogue_id):
        await node.client.delete_dialogue(dialogue_id)
    await wait_until(lambda: not count_stored_copies(cluster, "private"))


@pytest.mark.parametrize("index", [0, 1])
async def test_keyed_retry_of_a_deleted_turn_is_not_found(cluster, sender, index):
    first = await sender.send(cluster.nodes[0], HELLO)
    messages = build_messages(*["hello", first.text] * index, "next")
    reply = await sender.send(cluster.nodes[0], messages, headers=KEY)
    await cluster.nodes[0].client.delete_dialogue(reply.dialogue_id)
    for node in cluster.nodes:
        with pytest.raises(openai.NotFoundError):
            await sender.send(node, messages, headers=KEY)
    await sender.send(node, messages, headers={"Idempotency-Key": "new key"})


async def test_conversation_survives_the_expiry_of_its_shared_opening(cluster):
    node, sender = cluster.nodes[0], TurnSender("chat", is_streamed=False)
    for _ in range(2):
        first = await sender.send(node, HELLO, user="ann")
    texts = ["hello", first.text, "next"]
    for sweeping_node in cluster.nodes:
        await sweeping_node.dialogues.retention.delete_idle_dialogues(0)
    assert not (await node.client.list_dialogues(PageQuery("ann"))).data
    second = await sender.send(node, build_messages(*texts), user="ann")
    assert await get_transcript(node, second.dialogue_id) == [*texts, second.text]


async def test_fresh_seed_is_saved_with_its_turn(cluster, streaming_sender):
    node, seeds = cluster.nodes[0], []
    for key, seed in [(None, None), ("a", 0), (None, -1), (None, -1), ("b", -1), ("c", None)]:
        fields = {"headers": key and {"Idempotency-Key": key}, "seed": seed}
        reply = await streaming_sender.send(node, HELLO, **fields)
        if key:
            assert await streaming_sender.send(cluster.nodes[1], HELLO, **fields) == reply
        seeds += [turn.seed for turn in await verify_history(node, reply.dialogue_id, 1)]
    assert seeds[:2] == [0, 0]
    assert len(set(seeds)) == 5
    assert all(0 <= seed < 1 << 53 for seed in seeds)


async def test_idempotency_key_of_another_end_user_is_a_conflict(cluster, streaming_sender):
    await streaming_sender.send(cluster.nodes[0], HELLO, headers=KEY, user="ann")
    with pytest.raises(openai.ConflictError):
        await streaming_sender.send(cluster.nodes[0], HELLO, headers=KEY, user="ben")
