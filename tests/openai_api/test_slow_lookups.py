"""A stream whose history lookup is slow, as it is at overloaded log replicas."""

import asyncio

import pytest

from stickymoe.dialogues.chat import ChatService
from tests.support.openai_clients import build_messages

CLIENT_SILENCE_TIMEOUT_S = 15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no byte precedes the lookup's end")
async def test_stream_gets_a_byte_or_a_refusal_during_a_slow_lookup(cluster, monkeypatch):
    may_continue, continue_history = asyncio.Event(), ChatService.continue_history

    async def continue_after_event(*arguments):
        await may_continue.wait()
        return await continue_history(*arguments)

    async def read_status():
        async with cluster.session.post(
            f"{cluster.nodes[0].url}/v1/chat/completions",
            json={"messages": build_messages("a", "b", "c"), "stream": True},
            headers={"Authorization": "Bearer alice"},
        ) as response:
            return response.status

    monkeypatch.setattr(ChatService, "continue_history", continue_after_event)
    request = asyncio.create_task(read_status())
    finished_requests, _ = await asyncio.wait([request], timeout=CLIENT_SILENCE_TIMEOUT_S)
    may_continue.set()
    status = await request
    assert finished_requests and status in (200, 429)
