"""An admitted stream is not silent while its home writes the stream entry."""

import asyncio

from stickymoe.dialogues.home import running_turn
from stickymoe.dialogues.prompt_log import PromptLogs


async def test_keep_alives_but_no_text_precede_the_stream_entry(cluster, monkeypatch):
    may_write = asyncio.Event()
    monkeypatch.setattr(running_turn, "KEEP_ALIVE_INTERVAL_S", 0.05)
    monkeypatch.setattr(PromptLogs, "add_stream", lambda *_: may_write.wait())
    request = asyncio.ensure_future(
        cluster.session.post(
            f"{cluster.nodes[0].url}/v1/responses",
            json={"input": "hello", "stream": True, "max_output_tokens": 4},
            headers={"Authorization": "Bearer alice"},
        )
    )
    try:
        await asyncio.wait([request], timeout=30)
        assert request.done()
        response = await request
        for _ in range(2):
            assert await response.content.readuntil(b"\n\n") == b": keep-alive\n\n"
    finally:
        may_write.set()
    assert b"response.completed" in await response.content.read()
