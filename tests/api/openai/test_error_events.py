"""A response's `error` event has the SDK's schema."""

import json

import pytest
from openai.types.responses import ResponseErrorEvent

from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.dialogues.entry.turn_control import TurnControl
from stickymoe.errors import UnavailableError
from tests.support.openai_clients import TurnSender


@pytest.mark.parametrize("text", ["", "abc"])
async def test_error_event_repeats_the_last_sequence_number(cluster, monkeypatch, text):
    async def fail_after_text(_router, _call, sink, *_):
        sink(text, len(text))
        raise UnavailableError("no quorum")

    monkeypatch.setattr(TurnRouter, "run_turn", fail_after_text)
    async with cluster.session.post(
        f"{cluster.nodes[0].url}/v1/responses",
        json={"input": "hello", "stream": True},
        headers={"Authorization": "Bearer alice"},
    ) as response:
        lines = [line async for line in response.content if line.startswith(b"data: ")]
    *events, error = (json.loads(line.removeprefix(b"data: ")) for line in lines)
    assert error.get("sequence_number") == (events[-1]["sequence_number"] if text else -1)
    assert ResponseErrorEvent.model_validate(error).code == error["error"]["code"] == "unavailable"


async def test_error_event_does_not_rewind_a_resumed_stream(cluster, monkeypatch):
    async def raise_unavailable(*_arguments):
        raise UnavailableError("no quorum")

    saved = await TurnSender("responses", is_streamed=False).send(cluster.nodes[0], "hello")
    monkeypatch.setattr(TurnControl, "follow_turn", raise_unavailable)
    async with cluster.session.get(
        f"{cluster.nodes[0].url}/v1/responses/{saved.id}?stream=true&starting_after=11",
        headers={"Authorization": "Bearer alice"},
    ) as response:
        (line,) = [line async for line in response.content if line.startswith(b"data: ")]
    assert json.loads(line.removeprefix(b"data: "))["sequence_number"] == 11
