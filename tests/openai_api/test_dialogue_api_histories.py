"""A history that the dialogue API returned continues no other conversation's dialogue."""

import asyncio

import pytest

from stickymoe.dialogues import openai_tenants
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.record_keys import build_record_key
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.turn_indexes import wait_until_indexed, wait_until_tenant_is_known
from tests.support.waiting import wait_until

SENDER = TurnSender("chat", is_streamed=False)
IS_UNINDEXED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-dialogue-api-history.md"
)


@pytest.mark.parametrize(
    "steps",
    [
        ("other", "own"),
        ("unrelated put", "unrelated chat", "own", "other"),
        pytest.param(("own", "other"), marks=IS_UNINDEXED),
    ],
)
async def test_history_of_the_dialogue_api_continues_no_other(cluster, monkeypatch, steps):
    monkeypatch.setattr(openai_tenants, "ABSENCE_TTL_S", 0)
    monkeypatch.setattr(openai_tenants, "MAX_WAIT_S", 60)
    node, texts = cluster.nodes[0], ["hello", "yes", "next", "yes"]
    cluster.configure_engines(forced_reply=b"yes")
    for step in steps:
        for index in range(2):
            if step.endswith(("own", "put")):
                await node.put_turn(step.split()[0], index, texts[2 * index])
                await wait_until_indexed(cluster)
            elif step == "other":
                other = await SENDER.send(node, build_messages(*texts[: 2 * index + 1]))
            else:
                await SENDER.send(cluster.nodes[1], build_messages("unrelated"))
    await SENDER.send(node, build_messages(*texts, "secret"))
    assert await get_transcript(node, other.dialogue_id) == texts


async def test_tenant_without_openai_turns_needs_no_index_record(cluster, monkeypatch):
    monkeypatch.setattr(openai_tenants, "ABSENCE_TTL_S", 0)
    await SENDER.send(cluster.nodes[0], build_messages("hello"))
    for index, name in enumerate(("append", "read")):
        method = getattr(Proposer, name)

        async def fail_for_records(proposer, *arguments, method=method):
            if is_record_key(proposer._key):
                raise UnavailableError("no quorum")
            return await method(proposer, *arguments)

        monkeypatch.setattr(Proposer, name, fail_for_records)
        assert (await cluster.nodes[0].put_turn("d", index, key="bob")).index == index


@pytest.mark.parametrize("is_silent", [False, True])
async def test_turn_completes_during_an_outage_of_its_index_record(cluster, monkeypatch, is_silent):
    node, is_healed, add_turn = cluster.nodes[0], asyncio.Event(), StreamSuffixIndex.add_turn
    indexed_ids = []

    async def add_after_outage(*arguments):
        if not is_healed.is_set():
            if is_silent:
                await is_healed.wait()
            raise UnavailableError("no quorum")
        await add_turn(*arguments)
        indexed_ids.append(arguments[-1])

    cluster.configure_engines(forced_reply=b"yes")
    other = await SENDER.send(node, build_messages("hello"))
    monkeypatch.setattr(StreamSuffixIndex, "add_turn", add_after_outage)
    (outcome,) = await asyncio.gather(node.put_turn("own", 0).task, return_exceptions=True)
    assert not isinstance(outcome, Exception)
    is_healed.set()
    await wait_until(lambda: "own" in indexed_ids)
    await SENDER.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]


async def test_outage_of_the_tenant_record_holds_no_turn(cluster, monkeypatch):
    node, is_healed, update_view = cluster.nodes[0], asyncio.Event(), DialogueLog._update_view

    async def hold_tenant_record(view, *arguments):
        if view._proposer._key == build_record_key("alice", "openai-v1") and not is_healed.is_set():
            await is_healed.wait()
            raise UnavailableError("no quorum")
        return await update_view(view, *arguments)

    async def send_turns():
        for index in range(2):
            await SENDER.send(node, build_messages("hello"))
            await node.put_turn("d", index)
            monkeypatch.setattr(
                openai_tenants, "MAX_WAIT_S", 600
            )  # Later turns must not wait at all.

    monkeypatch.setattr(DialogueLog, "_update_view", hold_tenant_record)
    turns = asyncio.create_task(send_turns())
    await wait_until(turns.done)
    await turns
    is_healed.set()
    await wait_until(lambda: node.dialogues.home.openai_tenants._open_view("alice").payloads)


async def test_turn_is_indexed_after_an_outage_of_the_tenant_record(cluster, monkeypatch):
    node, is_healed, update_view = cluster.nodes[0], asyncio.Event(), DialogueLog._update_view

    async def fail_for_tenant_record(view, *arguments):
        if view._proposer._key == build_record_key("alice", "openai-v1") and not is_healed.is_set():
            raise UnavailableError("no quorum")
        return await update_view(view, *arguments)

    cluster.configure_engines(forced_reply=b"yes")
    other = await SENDER.send(node, build_messages("hello"))
    await wait_until_tenant_is_known(node)
    homes = [item.dialogues.home for item in cluster.nodes]
    for home in homes:
        home.openai_tenants._views.clear()  # As after a restart.
    monkeypatch.setattr(DialogueLog, "_update_view", fail_for_tenant_record)
    await node.put_turn("own", 0)
    await wait_until(lambda: not any(home._turn_indexer._write_tasks for home in homes))
    is_healed.set()
    await wait_until_indexed(cluster)
    await SENDER.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]


@IS_UNINDEXED
async def test_history_whose_record_outlasts_the_wait_continues_no_other(cluster, monkeypatch):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes")
    other = await SENDER.send(node, build_messages("hello"))
    monkeypatch.setattr(StreamSuffixIndex, "add_turn", lambda *_: asyncio.Event().wait())
    await node.put_turn("own", 0)
    await SENDER.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]
