"""A keyed retry gets its known outcome at a tenant's limit, and while no log accepts writes."""

import asyncio

import openai
import pytest

from stickymoe.dialogues.history_index import HistoryIndex
from stickymoe.dialogues.storage import contended_append
from stickymoe.errors import UnavailableError
from stickymoe.turn_log.service import DialogueLog
from tests.support.openai_clients import TurnSender, build_messages, get_transcript

KEY = {"Idempotency-Key": "key"}


async def raise_unavailable(*_arguments):
    raise UnavailableError("the disks are full")


def refuse_writes(monkeypatch):
    monkeypatch.setattr(contended_append, "OPERATION_TIMEOUT_S", 0)
    for method in ("append", "take_over"):
        monkeypatch.setattr(DialogueLog, method, raise_unavailable)


@pytest.mark.parametrize("context", ["none", "history", "response"])
async def test_retry_of_a_deleted_turn_is_not_found(cluster, monkeypatch, context):
    sender = TurnSender("responses", is_streamed=False, key="metered")  # One turn at each node.
    first = await sender.send(cluster.nodes[0], "hello")
    messages = build_messages("hello", first.text, "next") if context == "history" else "next"
    fields = {"previous_response_id": first.id if context == "response" else None, "headers": KEY}
    saved = await sender.send(cluster.nodes[1], messages, **fields)
    await cluster.nodes[0].connect("metered").delete_dialogue(saved.dialogue_id)
    refuse_writes(monkeypatch)
    retries = (sender.send(node, messages, **fields) for node in cluster.nodes)
    outcomes = await asyncio.gather(*retries, return_exceptions=True)
    assert set(map(type, outcomes)) == {openai.NotFoundError}


async def test_turn_whose_history_is_not_recorded_is_replayed(cluster, monkeypatch):
    node, sender = cluster.nodes[0], TurnSender("responses", is_streamed=False)
    other = await sender.send(node, "hello")
    with monkeypatch.context() as patch, pytest.raises(openai.InternalServerError):
        patch.setattr(HistoryIndex, "add_turn", raise_unavailable)
        await sender.send(node, "hello", headers=KEY, seed=0)
    with monkeypatch.context() as patch:
        refuse_writes(patch)
        retry = sender.send(cluster.nodes[1], "hello", headers=KEY, seed=0)
        (replay,) = await asyncio.gather(retry, return_exceptions=True)
    assert not isinstance(replay, Exception) and replay.text == other.text
    await sender.send(node, build_messages("hello", replay.text, "secret"))
    assert await get_transcript(node, other.dialogue_id) == ["hello", other.text]
