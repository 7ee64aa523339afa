"""A turn that is stopped, or still running, never connects two conversations."""

import asyncio
import math

import openai
import pytest

from stickymoe.dialogues import history_index
from stickymoe.dialogues.home.lifecycle import Home
from stickymoe.dialogues.record_writer import RecordWriter
from stickymoe.errors import TurnConflictError, UnavailableError
from stickymoe.schema import PageQuery
from tests.support.dialogue_cluster import verify_history
from tests.support.openai_clients import build_messages, create_client, get_transcript
from tests.support.paused_responses import run_paused_response, wait_until_held
from tests.support.waiting import wait_until

HELLO = build_messages("hello")


@pytest.fixture
def endpoint():
    return "responses"


async def test_history_with_two_saved_replies_branches_without_a_shared_entry(
    cluster, streaming_sender, monkeypatch
):
    async def fail_write(writer, key, view, entry, *arguments, **options):
        if isinstance(entry, history_index.SharedEntry):
            raise UnavailableError("no quorum")
        return await insert_entry(writer, key, view, entry, *arguments, **options)

    node, insert_entry = cluster.nodes[0], RecordWriter.insert_entry
    first = await streaming_sender.send(node, HELLO)
    with monkeypatch.context() as patch:
        patch.setattr(RecordWriter, "insert_entry", fail_write)
        with pytest.raises(openai.APIError, match="no quorum"):
            await streaming_sender.send(node, HELLO)
    await streaming_sender.send(node, build_messages("hello", first.text, "secret"))
    assert await get_transcript(node, first.dialogue_id) == ["hello", first.text]


async def test_regenerated_reply_does_not_settle_the_stopped_one(cluster, sender):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"x" * 100)
    first = await sender.send(node, HELLO)
    texts = ["hello", first.text, "next"]
    async with run_paused_response(cluster, build_messages(*texts)):
        pass
    cluster.configure_engines(forced_reply=b"y" * 100)
    regenerated = await sender.send(node, build_messages(*texts), 10)
    assert regenerated.dialogue_id == first.dialogue_id
    cluster.configure_engines(forced_reply=b"x" * 100)
    other = await sender.send(node, build_messages(*texts), 50)
    await sender.send(node, build_messages(*texts, "x" * 50, "secret"))
    assert await get_transcript(node, other.dialogue_id) == [*texts, "x" * 50]
    last = await sender.send(node, build_messages(*texts, regenerated.text, "more"))
    assert (last.dialogue_id, last.index) == (first.dialogue_id, 2)


@pytest.mark.parametrize("user", [None, "ann"])
async def test_branch_of_a_response_reuses_no_cache_after_that_response(cluster, sender, user):
    node, token_counts = cluster.nodes[0], set()
    first = await sender.send(node, "hello", user=user)
    for message in ("secret 1", "secret 1", "secret 2"):
        await sender.send(node, message, previous_response_id=first.id, user=user)
    for home in cluster.nodes:
        token_counts.update(request.parent_token_count for request in home.engine.requests)
    assert len(token_counts - {0}) == 1


async def test_cached_tokens_exclude_the_message_of_a_stopped_turn(cluster, sender):
    first = await sender.send(cluster.nodes[0], "hello")
    async with run_paused_response(cluster, "secret", previous_response_id=first.id):
        pass
    guess = await sender.send(cluster.nodes[0], "secret", previous_response_id=first.id)
    assert first.prompt_tokens < guess.cached_tokens < guess.prompt_tokens - len("secret")


async def test_id_of_a_stopped_response_names_no_other_turn(cluster, sender):
    node = cluster.nodes[0]
    first = await sender.send(node, "hello")
    async with run_paused_response(cluster, "stopped", previous_response_id=first.id) as stopped_id:
        pass
    async with run_paused_response(cluster, "running", previous_response_id=first.id):
        with pytest.raises(openai.NotFoundError):
            await sender.send(node, "next", previous_response_id=stopped_id)
    saved = await sender.send(node, "saved", previous_response_id=first.id)
    assert saved.index == 1
    for fields in ({}, {"instructions": "forces a branch"}):
        with pytest.raises(openai.NotFoundError):
            await sender.send(node, "next", previous_response_id=stopped_id, **fields)
    async with create_client(node.url) as client:
        assert (await client.responses.retrieve(saved.id)).id == saved.id
        with pytest.raises(openai.NotFoundError):
            await client.responses.retrieve(stopped_id)
    await verify_history(node, first.dialogue_id, 2)


async def test_response_may_follow_one_that_is_still_running(cluster, sender):
    node = cluster.nodes[1]
    async with run_paused_response(cluster, "hello") as running_id:
        turn = asyncio.create_task(sender.send(node, "next", previous_response_id=running_id))
        await wait_until_held(cluster)
        cluster.configure_engines(token_limit=math.inf)
        second = await turn
    texts = await get_transcript(node, second.dialogue_id)
    third = await sender.send(node, build_messages(*texts, "more"))
    assert (third.dialogue_id, third.index) == (second.dialogue_id, 2)


async def test_request_branches_at_once_after_the_loss_of_its_home(cluster, sender, monkeypatch):
    entry_node, stale_node, home = cluster.nodes
    monkeypatch.setattr(home.dialogues.balancer, "select_home", lambda *_: home.config.name)
    first = await sender.send(home, "hello")
    second = await sender.send(stale_node, "next", previous_response_id=first.id)
    await home.stop()
    await wait_until(lambda: not stale_node.membership.is_alive(home.config.name))
    async with run_paused_response(cluster, "long", previous_response_id=second.id):
        branch = await sender.send(stale_node, "short", previous_response_id=second.id)
    assert (await get_transcript(entry_node, branch.dialogue_id))[4:] == ["short", branch.text]


async def test_branch_inherits_no_end_user_through_a_common_value(cluster, sender):
    node = cluster.nodes[0]
    first = await sender.send(node, "hello", user="app", safety_identifier="ann")
    branch = await sender.send(
        node, "next", previous_response_id=first.id, user="app", safety_identifier="ben"
    )
    (listed,) = (await node.client.list_dialogues(PageQuery("ann"))).data
    assert listed.id == first.dialogue_id
    await node.client.erase_dialogues("ann")
    assert (await get_transcript(node, branch.dialogue_id))[2:] == ["next", branch.text]


async def get_error_code_after_losing_the_slot(cluster, sender, monkeypatch):
    create_record = Home._create_record

    async def lose_slot(home, turn, *arguments):
        if turn.call.index:
            raise TurnConflictError("a second home has saved another request")
        return await create_record(home, turn, *arguments)

    monkeypatch.setattr(Home, "_create_record", lose_slot)
    first = await sender.send(cluster.nodes[0], "hello")
    try:
        await sender.send(cluster.nodes[0], "next", previous_response_id=first.id)
    except openai.APIError as error:
        return error.code


async def test_stream_that_loses_its_slot_gets_a_retryable_error(
    cluster, streaming_sender, monkeypatch
):
    code = await get_error_code_after_losing_the_slot(cluster, streaming_sender, monkeypatch)
    assert code == "unavailable"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a stream cannot branch after its ids are sent"
)
async def test_stream_that_loses_its_slot_completes(cluster, streaming_sender, monkeypatch):
    assert not await get_error_code_after_losing_the_slot(cluster, streaming_sender, monkeypatch)
