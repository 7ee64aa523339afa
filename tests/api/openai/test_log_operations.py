"""The logs that a turn depends on."""

import pytest

from stickymoe.dialogues.storage.request_ids import parse_public_id
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import build_messages


@pytest.fixture
def operations(monkeypatch):
    """The key of each quorum operation."""
    keys, update_view = [], DialogueLog._update_view

    async def record_key(view, operation):
        keys.append(view._proposer._key)
        return await update_view(view, operation)

    monkeypatch.setattr(DialogueLog, "_update_view", record_key)
    return keys


async def test_request_takes_two_operations_on_its_own_log(cluster, sender, operations):
    texts = []
    for node in cluster.nodes:
        operations.clear()
        reply = await sender.send(node, build_messages(*texts, "next"))
        texts += ["next", reply.text]
        assert operations == [f"alice/{reply.dialogue_id}"] * 2


async def test_keyed_request_needs_only_its_own_log(cluster, sender, operations):
    headers = {"Idempotency-Key": "key"}
    reply = await sender.send(cluster.nodes[0], build_messages("hello"), headers=headers)
    assert operations == [f"alice/{parse_public_id(reply.dialogue_id)[0]}"] * 3


async def test_dialogue_api_writes_no_index_record(cluster, operations):
    for index, node in enumerate(cluster.nodes):
        await node.put_turn("d", index)
    assert set(operations) == {"alice/d"}
