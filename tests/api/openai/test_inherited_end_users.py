"""A response that inherits its end user connects no two conversations."""

import pytest

from stickymoe.dialogues import chat
from tests.support.openai_clients import build_messages, get_transcript
from tests.support.paused_responses import run_paused_response
from tests.support.turn_indexes import wait_until_indexed

TEXTS = ["hello", "x" * 50, "next", "x" * 50]


@pytest.fixture
def endpoint():
    return "responses"


async def create_conversation(cluster, sender, first_user, second_user, is_stopped=False):
    cluster.configure_engines(forced_reply=b"x" * 100)
    first = await sender.send(cluster.nodes[0], "hello", 50, user=first_user)
    fields = {"previous_response_id": first.id, "user": second_user}
    if is_stopped:
        async with run_paused_response(cluster, "next", **fields):
            await wait_until_indexed(cluster)
    else:
        await sender.send(cluster.nodes[0], "next", 50, **fields)
    return first.dialogue_id


async def test_only_the_inherited_end_user_continues_by_resending(cluster, sender):
    dialogue_id = await create_conversation(cluster, sender, "ann", None)
    for user in (None, "ann"):
        reply = await sender.send(cluster.nodes[1], build_messages(*TEXTS, "more"), user=user)
        assert (reply.dialogue_id == dialogue_id) == (user == "ann")


@pytest.mark.parametrize("user", [None, "ann"])
@pytest.mark.parametrize("is_stopped", [False, True])
async def test_resent_history_continues_no_equal_conversation(cluster, sender, user, is_stopped):
    other_id = await create_conversation(cluster, sender, user, user)
    await create_conversation(cluster, sender, "ann", None, is_stopped)
    await sender.send(cluster.nodes[1], build_messages(*TEXTS, "secret"), user=user)
    assert await get_transcript(cluster.nodes[1], other_id) == TEXTS


async def test_stopped_branch_continues_no_anonymous_conversation(cluster, streaming_sender):
    node, sender = cluster.nodes[0], streaming_sender
    other_id = await create_conversation(cluster, sender, None, None)
    first = await sender.send(node, "hello", 50, user="ann")
    await sender.send(node, "before the edit", previous_response_id=first.id)
    async with run_paused_response(cluster, "next", previous_response_id=first.id):
        await wait_until_indexed(cluster)
    await sender.send(node, build_messages(*TEXTS, "secret"))
    assert await get_transcript(node, other_id) == TEXTS


async def test_record_of_an_earlier_release_admits_no_anonymous_turn(cluster, sender, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(chat, "resolve_user_keys", lambda user_keys, _: user_keys)
        dialogue_id = await create_conversation(cluster, sender, "ann", None)
    await sender.send(cluster.nodes[1], build_messages(*TEXTS, "secret"))
    assert await get_transcript(cluster.nodes[1], dialogue_id) == TEXTS
