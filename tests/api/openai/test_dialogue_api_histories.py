"""A history that the dialogue API returned continues no other conversation's dialogue."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from stickymoe.dialogues import legacy_index, openai_tenants, turn_indexer
from stickymoe.dialogues.history_index import is_record_key
from stickymoe.dialogues.legacy_index import LegacyIndex
from stickymoe.dialogues.storage.record_keys import build_record_key
from stickymoe.dialogues.suffix_index import StreamSuffixIndex
from stickymoe.dialogues.turn_indexer import TurnIndexer
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.core.proposer import Proposer
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.turn_indexes import wait_until_indexed, wait_until_tenant_is_known
from tests.support.waiting import wait_until

SENDER = TurnSender("chat", is_streamed=False)
IS_UNINDEXED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/dialogue-api-history.md"
)


@pytest.mark.parametrize(
    "steps",
    [
        ("other", "own"),
        ("unrelated put", "unrelated chat", "own", "other"),
        ("own", "other"),
    ],
)
async def test_history_of_the_dialogue_api_continues_no_other(cluster, monkeypatch, steps):
    monkeypatch.setattr(turn_indexer, "WRITE_WAIT_TIMEOUT_S", 600)
    node, texts = cluster.nodes[0], ["hello", "yes", "next", "yes"]
    cluster.configure_engines(forced_reply=b"yes")
    for step in steps:
        for index in range(2):
            if step.endswith(("own", "put")):
                await node.put_turn(step.split()[0], index, texts[2 * index])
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
    monkeypatch.setattr(StreamSuffixIndex, "add_turn", add_after_outage)
    (outcome,) = await asyncio.gather(node.put_turn("own", 0).task, return_exceptions=True)
    assert not isinstance(outcome, Exception)
    is_healed.set()
    await wait_until(lambda: "own" in indexed_ids)
    other = await SENDER.send(node, build_messages("hello"))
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


async def test_home_that_cannot_read_the_tenant_record_indexes_its_turn(cluster, monkeypatch):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes")
    other = await SENDER.send(node, build_messages("hello"))
    monkeypatch.setattr(turn_indexer, "WRITE_WAIT_TIMEOUT_S", 600)
    monkeypatch.setattr(openai_tenants.OpenAiTenants, "has_tenant", AsyncMock(return_value=None))
    monkeypatch.setattr(openai_tenants.OpenAiTenants, "is_known_tenant", lambda *_: False)
    await node.put_turn("own", 0)
    await SENDER.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]


async def refuse_record(*_):
    raise UnavailableError("no quorum")


async def test_openai_tenant_gets_no_text_without_an_index_record(cluster, monkeypatch):
    for node in cluster.nodes:
        await wait_until_tenant_is_known(node)
    with monkeypatch.context() as patch:
        patch.setattr(StreamSuffixIndex, "add_turn", refuse_record)
        turn = cluster.nodes[0].put_turn("own", 0)
        (outcome,) = await asyncio.gather(turn.task, return_exceptions=True)
    assert isinstance(outcome, UnavailableError) and turn.token_count == 0
    assert (await cluster.nodes[0].put_turn("own", 0)).index == 0


@pytest.mark.parametrize("user", [UNSET, "ann"])
@pytest.mark.parametrize("turn_count", [1, 3])
async def test_scan_indexes_turns_that_were_saved_without_a_record(
    cluster, monkeypatch, user, turn_count
):
    """The third turn has its record. The later two inherit the end user of the first."""
    node, texts = cluster.nodes[0], ["hello", "yes", "next", "yes"][: 2 * turn_count]
    cluster.configure_engines(forced_reply=b"yes")
    with monkeypatch.context() as patch:
        patch.setattr(TurnIndexer, "_write_records", AsyncMock(return_value=False))
        for index, message in enumerate(texts[::2]):
            await node.put_turn("own", index, message, user=UNSET if index else user)
    if turn_count == 3:
        await node.put_turn("own", 2, "last")
    for item in cluster.nodes:
        await item.dialogues.legacy_index.index_local_dialogues()
    fields = {"user": user or None}
    other = await SENDER.send(node, build_messages(*texts[:-1]), **fields)
    await SENDER.send(node, build_messages(*texts, "secret"), **fields)
    assert await get_transcript(node, other.dialogue_id) == texts


async def test_each_start_indexes_turns_that_were_saved_without_a_record(cluster, monkeypatch):
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes")
    monkeypatch.setattr(TurnIndexer, "_write_records", AsyncMock(return_value=False))
    for message in ("first", "second"):
        await node.put_turn(message, 0, message)
        for item in cluster.nodes:
            await item.dialogues.legacy_index.index_local_dialogues()
    other = await SENDER.send(node, build_messages("second"))
    await SENDER.send(node, build_messages("second", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["second", "yes"]


@pytest.mark.parametrize("low_node_index", [0, pytest.param(1, marks=IS_UNINDEXED)])
async def test_scan_pauses_while_disk_space_is_low(cluster, monkeypatch, low_node_index):
    """Node 0 scans, and each of the three nodes stores every record."""
    node, check_count = cluster.nodes[0], 0
    monkeypatch.setattr(TurnIndexer, "_write_records", AsyncMock(return_value=False))
    await node.put_turn("own", 0)

    async def has_local_turn():
        return "alice/own" in [key async for key, _ in node.log.scan_last_payloads()]

    while not await has_local_turn():
        await asyncio.sleep(0.05)
    statistics = node.log.get_statistics()

    def get_statistics():
        nonlocal check_count
        check_count += 1
        return statistics

    statistics = replace(statistics, file_bytes=1000, disk_free_bytes=250)
    monkeypatch.setattr(cluster.nodes[low_node_index].log, "get_statistics", get_statistics)
    monkeypatch.setattr(legacy_index, "RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(node.dialogues.legacy_index, "index_prompts", index_prompts := AsyncMock())
    scan = asyncio.create_task(node.dialogues.legacy_index.index_local_dialogues())
    await wait_until(lambda: scan.done() or check_count > 100)
    index_prompts.assert_not_called()
    statistics = replace(statistics, disk_free_bytes=1000)
    await scan
    index_prompts.assert_called_with("alice/own")


async def test_scan_skips_indexed_dialogues(cluster, monkeypatch):
    monkeypatch.setattr(turn_indexer, "WRITE_WAIT_TIMEOUT_S", 600)
    monkeypatch.setattr(LegacyIndex, "index_prompts", index_prompts := AsyncMock())
    for index in range(2):
        await cluster.nodes[0].put_turn("own", index)
    await SENDER.send(cluster.nodes[0], build_messages("question"))
    for node in cluster.nodes:
        await node.dialogues.legacy_index.index_local_dialogues()
    index_prompts.assert_not_called()


@IS_UNINDEXED
@pytest.mark.parametrize(
    "add_turn", [refuse_record, lambda *_: asyncio.Event().wait()], ids=["refused", "silent"]
)
async def test_history_whose_record_outlasts_the_wait_continues_no_other(
    cluster, monkeypatch, add_turn
):
    """The turn precedes its tenant's first OpenAI turn."""
    node = cluster.nodes[0]
    cluster.configure_engines(forced_reply=b"yes")
    monkeypatch.setattr(StreamSuffixIndex, "add_turn", add_turn)
    await node.put_turn("own", 0)
    other = await SENDER.send(node, build_messages("hello"))
    await SENDER.send(node, build_messages("hello", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", "yes"]
