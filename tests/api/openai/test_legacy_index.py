"""A trimmed history of turns that 4ef07f7 or 5d0fafb saved continues no other conversation."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from stickymoe.dialogues import legacy_index, openai_tenants, request_claims
from stickymoe.dialogues.legacy_index import LegacyIndex
from stickymoe.dialogues.storage.records import decode_record, encode_record
from stickymoe.dialogues.suffix_index import SuffixIndex
from stickymoe.errors import UnavailableError
from tests.support.openai_clients import TurnSender, build_messages, get_transcript
from tests.support.turn_indexes import wait_until_indexed
from tests.support.waiting import wait_until

SENDER = TurnSender("chat", is_streamed=False)


async def copy_as_legacy_dialogue(node, source_id, dialogue_id):
    source, target = (node.log.open_dialogue(f"alice/{name}") for name in (source_id, dialogue_id))
    await source.read()
    for index, record in enumerate(map(decode_record, source.payloads)):
        await target.append(index, encode_record(replace(record, context_limit=None)))


async def save_legacy_dialogue(cluster, dialogue_id):
    cluster.configure_engines(forced_reply=b"yes")
    for index, message in enumerate(("opening", "question")):
        await cluster.nodes[0].put_turn("source", index, message)
    await wait_until_indexed(cluster)
    await copy_as_legacy_dialogue(cluster.nodes[0], "source", dialogue_id)


async def index_legacy_dialogues(cluster):
    for node in cluster.nodes:
        await node.dialogues.legacy_index.index_local_dialogues()


async def assert_trimmed_history_branches(node, other=None):
    other = other or await SENDER.send(node, build_messages("question"))
    await SENDER.send(node, build_messages("question", "yes", "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["question", "yes"]


@pytest.mark.parametrize("dialogue_id", ["0" * 32, "o" + "0" * 31])
async def test_nodes_index_legacy_turns_when_they_start(cluster, monkeypatch, dialogue_id):
    await save_legacy_dialogue(cluster, dialogue_id)
    finished_indexes, index_dialogues = [], LegacyIndex.index_local_dialogues

    async def record_completion(index):
        await index_dialogues(index)
        finished_indexes.append(index)

    monkeypatch.setattr(LegacyIndex, "index_local_dialogues", record_completion)
    for node in cluster.nodes[1:]:
        await node.stop()
        await node.start()
        await cluster.wait_until_converged()
    await wait_until(lambda: len(finished_indexes) == 2)
    await assert_trimmed_history_branches(cluster.nodes[0])


async def test_indexing_outlasts_an_outage_and_runs_once(cluster, monkeypatch):
    await save_legacy_dialogue(cluster, "0" * 32)
    calls, add_turn = [], SuffixIndex.add_turn

    async def fail_once(*arguments):
        calls.append(arguments)
        if len(calls) == 2:
            raise UnavailableError("no quorum")
        await add_turn(*arguments)

    monkeypatch.setattr(SuffixIndex, "add_turn", fail_once)
    monkeypatch.setattr(legacy_index, "RETRY_INTERVAL_S", 0)
    await index_legacy_dialogues(cluster)
    assert calls[3] == calls[1]
    call_count = len(calls)
    await index_legacy_dialogues(cluster)
    assert len(calls) == call_count
    await assert_trimmed_history_branches(cluster.nodes[0])


async def test_history_that_ends_with_a_turn_of_5d0fafb_branches(cluster, monkeypatch):
    """The sender's own dialogue may be deleted, unfinished or not yet indexed."""
    cluster.configure_engines(forced_reply=b"yes")
    untagged_id = request_claims._append_user_tag("o" + "0" * 23, ())
    with monkeypatch.context() as patch:
        patch.setattr("stickymoe.dialogues.chat.create_request_id", lambda _: untagged_id)
        other = await SENDER.send(cluster.nodes[0], build_messages("question"))
    await assert_trimmed_history_branches(cluster.nodes[0], other)


async def test_scan_records_a_tenant_whose_openai_turns_29e2305_saved(cluster, monkeypatch):
    monkeypatch.setattr(openai_tenants, "MAX_WAIT_S", 60)
    cluster.configure_engines(forced_reply=b"yes")
    with monkeypatch.context() as patch:
        patch.setattr(openai_tenants.OpenAiTenants, "add_tenant", AsyncMock())
        other = await SENDER.send(cluster.nodes[0], build_messages("question"))
    await index_legacy_dialogues(cluster)
    await cluster.nodes[0].put_turn("own", 0, "question")
    await wait_until_indexed(cluster)
    await assert_trimmed_history_branches(cluster.nodes[0], other)
