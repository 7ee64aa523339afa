"""A response's `error` event has the SDK's schema."""

import json

import pytest
from openai.types.responses import ResponseErrorEvent

from stickymoe.dialogues.entry.router import TurnRouter
from stickymoe.errors import UnavailableError


@pytest.mark.parametrize("text", ["", "abc"])
async def test_error_event_has_the_next_sequence_number(cluster, monkeypatch, text):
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
    assert error.get("sequence_number") == (events[-1]["sequence_number"] + 1 if text else 0)
    assert ResponseErrorEvent.model_validate(error).code == error["error"]["code"] == "unavailable"
